package io.bulkhead.controller.parent.child;

import io.bulkhead.controller.Environment;
import io.bulkhead.controller.parent.state.Flow;
import io.bulkhead.controller.parent.state.FlowTable;
import io.bulkhead.controller.parent.state.Route;
import io.bulkhead.model.DomainEntry;
import io.bulkhead.routing.BoundaryTopology;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** The children, by domain number. */
public final class Children {
    /** Where all switches stall, a packet waits at several in each domain, and a read at only one. */
    private static final int STALLS_PER_DOMAIN = 2;

    private long sharedStallNs;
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

    /** Sets for how long the switches of most children have recently stalled, which a minority cannot raise. */
    public void setSharedStallNs(long stallNs) {
        sharedStallNs = stallNs;
    }

    /** Returns the time that those stalls may add to a packet on {@code route}. */
    public long getQueueingNs(Route route) {
        return sharedStallNs * STALLS_PER_DOMAIN * route.domains.length;
    }
}
