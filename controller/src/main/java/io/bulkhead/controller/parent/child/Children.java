package io.bulkhead.controller.parent.child;

import io.bulkhead.controller.Environment;
import io.bulkhead.controller.parent.state.Flow;
import io.bulkhead.controller.parent.state.FlowTable;
import io.bulkhead.model.DomainEntry;
import io.bulkhead.routing.BoundaryTopology;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** The children, by domain number. */
public final class Children {
    private final @Nullable Child[] childrenByNumber;
    private final List<Child> children = new ArrayList<>();
    /** See {@link Deadlines#getWaitNs}. */
    final ScaledClock clock;

    Children(BoundaryTopology topology, FlowTable flows, Environment environment) {
        clock = new ScaledClock(environment::getTimeNs);
        childrenByNumber = new Child[topology.getDomainCount()];
        for (DomainEntry entry : topology.getInventory().getDomainsList()) {
            Child child = new Child(entry, topology, flows, environment, clock);
            childrenByNumber[child.number] = child;
            children.add(child);
        }
        int outside = topology.getOutsideDomain();
        if (outside != BoundaryTopology.NO_DOMAIN) {
            // Inherited routes visit it. It is not listed, and never has a session.
            childrenByNumber[outside] = new Child(
                    DomainEntry.newBuilder().setNumber(outside).setId("outside").build(),
                    topology,
                    flows,
                    environment,
                    clock);
        }
    }

    public List<Child> getAll() {
        return children;
    }

    public Child getChild(int domain) {
        return Objects.requireNonNull(childrenByNumber[domain]);
    }

    /** Subscribes to the condition. No path can use a child without a session, so its conditions count as true. */
    public boolean isConditionTrue(int domain, long conditionId) {
        Session session = findSession(domain);
        return session == null || session.conditions.isTrue(conditionId);
    }

    public @Nullable Session findSession(int domain) {
        return getChild(domain).getSession();
    }

    public Child getSource(Flow flow) {
        return getChild(flow.source.getDomain());
    }
}
