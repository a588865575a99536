package io.bulkhead.controller.parent;

import io.bulkhead.controller.parent.child.Child;
import io.bulkhead.controller.parent.child.Children;
import io.bulkhead.controller.parent.child.Session;
import io.bulkhead.controller.parent.child.TrustRegistry;
import io.bulkhead.controller.parent.inspection.PathInspector;
import io.bulkhead.controller.parent.state.Counters;
import io.bulkhead.controller.parent.state.LogBatch;
import io.bulkhead.model.DomainEntry;
import io.bulkhead.protocol.SetQuarantine;
import io.bulkhead.replication.StoreContents;
import io.bulkhead.routing.BoundaryTopology;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** Applies operators' quarantines and releases. One that concerns a region is logged until the region has it. */
public final class Quarantines {
    private static final class Delivery {
        final SetQuarantine request;

        @Nullable
        Session session;

        Delivery(SetQuarantine request) {
            this.request = request;
        }
    }

    private final BoundaryTopology topology;
    private final LogBatch batch;
    private final Counters counters;
    private final Children children;
    private final TrustRegistry trust;
    private final ChildSessions sessions;
    private final PathInspector inspector;

    /** By key, which is in the order of the requests. */
    private final Map<Long, Delivery> deliveries = new TreeMap<>();

    Quarantines(
            BoundaryTopology topology,
            StoreContents store,
            LogBatch batch,
            Counters counters,
            Children children,
            TrustRegistry trust,
            ChildSessions sessions,
            PathInspector inspector) {
        this.inspector = inspector;
        this.topology = topology;
        this.batch = batch;
        this.counters = counters;
        this.children = children;
        this.trust = trust;
        this.sessions = sessions;
        store.getTable(LogBatch.QUARANTINE_TABLE)
                .forEach((key, value) ->
                        deliveries.put(key, new Delivery(LogBatch.parseValue(SetQuarantine.parser(), value))));
    }

    /** Ignores a request that names no child and no domain in one. */
    public void applyRequest(SetQuarantine request) {
        DomainEntry child = topology.findDomain(request.getDomain());
        if (child == null) {
            addDelivery(request);
        } else if (request.getQuarantined()) {
            trust.quarantine(child.getNumber(), TrustRegistry.OPERATOR_EVIDENCE, request.getReason());
        } else {
            trust.release(child.getNumber());
            resynchronizeChild(children.getChild(child.getNumber()));
        }
    }

    /** For a region that has been released: it may have told its children lies, ignored them, or blamed them for its faults. */
    public void resynchronizeChildren() {
        for (Child child : children.getAll()) {
            trust.discardEvidence(child.number);
            resynchronizeChild(child);
        }
    }

    /** What the child has claimed may be false or damped. A new session replaces all of it. */
    private void resynchronizeChild(Child child) {
        inspector.onChildReleased(child);
        sessions.endSession(child, "an operator released it or its region");
        if (child.isRegion) {
            addDelivery(SetQuarantine.newBuilder().setDomain(child.id).build());
        }
    }

    private void addDelivery(SetQuarantine request) {
        deliveries.entrySet().stream()
                .filter(entry -> entry.getValue().request.getDomain().equals(request.getDomain()))
                .map(Map.Entry::getKey)
                .toList()
                .forEach(this::removeDelivery);
        long key = counters.issueKey();
        batch.put(LogBatch.QUARANTINE_TABLE, key, request);
        deliveries.put(key, new Delivery(request));
    }

    private void removeDelivery(long key) {
        deliveries.remove(key);
        batch.delete(LogBatch.QUARANTINE_TABLE, key);
    }

    /** Sends each undelivered request once in each session of its region. */
    void sendRequests() {
        for (long key : List.copyOf(deliveries.keySet())) {
            Delivery delivery = Objects.requireNonNull(deliveries.get(key));
            DomainEntry region = topology.findDomain(delivery.request.getDomain());
            int owner = region != null ? region.getNumber() : topology.findOwner(delivery.request.getDomain());
            if (owner == BoundaryTopology.NO_DOMAIN) {
                removeDelivery(key);
                continue;
            }
            Session session = children.findSession(owner);
            if (session != null && session != delivery.session) {
                delivery.session = session;
                if (region != null) {
                    session.getOutbox().setIsReleased(true);
                } else {
                    session.getOutbox().addQuarantines(delivery.request);
                }
                session.runWhenApplied(() -> removeDelivery(key));
            }
        }
    }
}
