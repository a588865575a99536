package io.bulkhead.controller.parent;

import io.bulkhead.model.FlowState;
import io.bulkhead.routing.DomainCosts;
import java.util.List;

/**
 * Gives clients an answer for flows that a faulty region keeps pending. Every flow with an endpoint in a region depends
 * on it, and it can make each update fail or wait without end. The updates go on, and may still install the flow.
 */
final class PendingFlows {
    private static final long CHECK_INTERVAL_NS = Timing.STEP_TIMEOUT_NS;

    private final FlowTable flows;
    private final Children children;
    private final AbstractNetwork network;
    private final TrustRegistry trust;
    private final Refusals refusals;
    private final DelayQueue<Flow> watchedFlows = new DelayQueue<>(CHECK_INTERVAL_NS);

    PendingFlows(FlowTable flows, Children children, AbstractNetwork network, TrustRegistry trust, Refusals refusals) {
        this.flows = flows;
        this.children = children;
        this.network = network;
        this.trust = trust;
        this.refusals = refusals;
    }

    void watchFlow(Flow flow, long nowNs) {
        if (flow.state == FlowState.PENDING && !flow.isWatched && flow.isVisible()) {
            flow.isWatched = true;
            watchedFlows.add(flow, nowNs);
        }
    }

    void checkFlows(long congestionNs, long nowNs) {
        watchedFlows.drainDue(nowNs - congestionNs, flow -> {
            flow.isWatched = false;
            if (flow.state == FlowState.PENDING && flow.isVisible()) {
                checkFlow(flow, nowNs);
                watchFlow(flow, nowNs);
            }
        });
    }

    private void checkFlow(Flow flow, long nowNs) {
        if (flow.isDeleteRequested) {
            if (flow.getDirections().stream()
                    .allMatch(direction ->
                            direction.isRemoved || ignoresRemovals(children.getSource(direction), nowNs))) {
                flows.publishUnconfirmedDelete(flow);
            }
            return;
        }
        for (Child child : List.of(children.getSource(flow), children.getChild(flow.destination.getDomain()))) {
            if (child.isRegion && (isSlowOrDistrusted(child, nowNs) || omitsDomains(child))) {
                refusals.publishUnavailable(flow, child, "is faulty, and completes no update");
                return;
            }
        }
    }

    /** A region that is absent, or says that one of its domains is, may be honest. Its deletes stay pending. */
    private boolean ignoresRemovals(Child child, long nowNs) {
        return child.isRegion
                && child.session != null
                && child.session.getLagNs(nowNs) < Timing.STEP_TIMEOUT_NS / 4
                && isSlowOrDistrusted(child, nowNs)
                && !child.hasUnreachableDomain();
    }

    private boolean isSlowOrDistrusted(Child child, long nowNs) {
        return trust.isSlow(child.number, nowNs) || trust.isSuspect(child.number) || trust.hasMisbehaved(child.number);
    }

    private boolean omitsDomains(Child child) {
        DomainCosts costs = network.findCosts(child.number);
        return costs != null && costs.omitsDomains();
    }
}
