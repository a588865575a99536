package io.bulkhead.controller.parent.update;

import io.bulkhead.controller.parent.child.Child;
import io.bulkhead.controller.parent.child.Children;
import io.bulkhead.controller.parent.child.Session;
import io.bulkhead.controller.parent.state.BoundaryLedger;
import io.bulkhead.controller.parent.state.Flow;
import io.bulkhead.controller.parent.state.FlowTable;
import io.bulkhead.controller.parent.state.RouteTable;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.function.Predicate;

/** The updates in progress, and the one way to end them without leaking what they hold. */
public final class ActiveUpdates {
    /** With more updates than this, background work waits. */
    private static final int BUSY_UPDATE_COUNT = 2_000;

    private final BoundaryLedger ledger;
    private final RouteTable routes;
    private final Children children;
    private final FlowTable flows;
    private final RetryQueue retries;
    /** In the order of their start. Ended ones stay until they are the majority. */
    private final List<Update> updates = new ArrayList<>();

    private int activeCount;

    public ActiveUpdates(
            BoundaryLedger ledger, RouteTable routes, Children children, FlowTable flows, RetryQueue retries) {
        this.ledger = ledger;
        this.routes = routes;
        this.children = children;
        this.flows = flows;
        this.retries = retries;
    }

    public boolean isBusy() {
        return getCount() > BUSY_UPDATE_COUNT;
    }

    public int getCount() {
        return activeCount;
    }

    public List<Update> findUpdates(Predicate<Update> predicate) {
        return updates.stream()
                .filter(update -> update.phase != Update.Phase.ENDED && predicate.test(update))
                .toList();
    }

    void recordPhase(Update update, RerouteTimeline.Phase phase, long nowNs) {
        flows.timeline.recordPhase(update.flow, phase, nowNs);
    }

    Update begin(Flow flow, long nowNs) {
        flows.timeline.recordPhase(flow, RerouteTimeline.Phase.STARTED, nowNs);
        FlowDamper.chargeFlow(flow, nowNs);
        Update update = new Update(flow, retries.getVersion());
        flow.setUpdate(update);
        updates.add(update);
        activeCount++;
        return update;
    }

    /** Ends an update whose paths now belong to its flow. */
    void complete(Update update) {
        if (update.phase == Update.Phase.ENDED) {
            return;
        }
        update.phase = Update.Phase.ENDED;
        update.flow.setUpdate(null);
        if (--activeCount < updates.size() / 2) {
            updates.removeIf(candidate -> candidate.phase == Update.Phase.ENDED);
        }
    }

    /** Ends an update and releases all that it holds. No traffic has seen it. */
    void cancel(Update update) {
        releaseHolds(update);
        update.newPaths.forEach(routes::releasePath);

        complete(update);
    }

    /** Cancels an update that a fault has overtaken, and starts another: at once the first time, then later. */
    public void restart(Update update, long nowNs) {
        cancel(update);
        if (update.flow.getFailedUpdateCount() == 0) {
            update.flow.incrementFailedUpdateCount();
            flows.schedule(update.flow);
        } else {
            retries.backOff(update.flow, nowNs);
        }
    }

    void releaseHolds(Update update) {
        ledger.release(update.heldLinks, update.bandwidthKbps);
        update.heldLinks = Update.NO_LINKS;
        update.domains.stream().forEach(domain -> releaseHold(update, domain));
        update.domains = new BitSet();
    }

    void releaseHold(Update update, int domain) {
        if (update.isTrial) {
            return;
        }
        releaseHold(update.flow, domain);
        if (update.flow.getReverse() != null) {
            releaseHold(update.flow.getReverse(), domain);
        }
    }

    /** Releases what the hops replace. The domain of a direction's ingress keeps that hold until the commit. */
    void releaseHopHolds(Update update, int domain) {
        Flow flow = update.flow;
        releaseHopHold(flow, domain);
        if (flow.getReverse() != null) {
            releaseHopHold(flow.getReverse(), domain);
        }
    }

    private void releaseHopHold(Flow direction, int domain) {
        Child child = children.getChild(domain);
        if (domain != direction.source.getDomain()) {
            releaseHold(direction, domain);
        } else if (child.isRegion && child.getSession() != null) {
            child.getSession().getOutbox().addPreparedHolds(direction.key);
        }
    }

    private void releaseHold(Flow direction, int domain) {

        Session session = children.findSession(domain);
        if (session != null) {
            session.getOutbox().addReleasedHolds(direction.key);
        }
    }
}
