package io.bulkhead.controller.parent;

import io.bulkhead.model.FlowState;
import io.bulkhead.protocol.ChangeCause;
import io.bulkhead.routing.DomainCosts;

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

    /** Flows that lost a path and have an endpoint in a proven liar, which can fail each repair again. */
    private final DelayQueue<Flow> damagedFlows = new DelayQueue<>(0);

    /** Requests with an endpoint in a proven liar. Its answer proves nothing, so it gets less time for it. */
    private final DelayQueue<Flow> liarRequests = new DelayQueue<>(CHECK_INTERVAL_NS / 4);

    PendingFlows(FlowTable flows, Children children, AbstractNetwork network, TrustRegistry trust, Refusals refusals) {
        this.flows = flows;
        this.children = children;
        this.network = network;
        this.trust = trust;
        this.refusals = refusals;
    }

    void watchFlow(Flow flow, long nowNs) {
        if (!isPending(flow)) {
            return;
        }
        if (isProvenLiar(children.getSource(flow)) || isProvenLiar(children.getChild(flow.destination.getDomain()))) {
            (flow.cause == ChangeCause.PATH_FAILURE && !flow.isDeleteRequested ? damagedFlows : liarRequests)
                    .add(flow, nowNs);
        }
        if (!flow.isWatched) {
            flow.isWatched = true;
            watchedFlows.add(flow, nowNs);
        }
    }

    void checkFlows(long congestionNs, long nowNs) {
        damagedFlows.drainDue(nowNs, flow -> checkFlow(flow, nowNs));
        liarRequests.drainDue(nowNs, flow -> checkFlow(flow, nowNs));
        watchedFlows.drainDue(nowNs - congestionNs, flow -> {
            flow.isWatched = false;
            if (isPending(flow)) {
                markUnresponsiveRegion(flow, congestionNs, nowNs);
                checkFlow(flow, nowNs);
                watchFlow(flow, nowNs);
            }
        });
    }

    /** A delegated flow or a delete has no update, and thus no other deadline. An overloaded region still reports some flows. */
    private void markUnresponsiveRegion(Flow flow, long congestionNs, long nowNs) {
        Child source = children.getSource(flow);
        if (source.isRegion
                && (flow.isDelegated() || flow.isDeleteRequested)
                && !source.hasUnreachableDomain()
                && nowNs - source.lastFlowStatusNs > CHECK_INTERVAL_NS + congestionNs) {
            trust.markSlow(source.number, nowNs);
        }
    }

    private void checkFlow(Flow flow, long nowNs) {
        if (!isPending(flow)) {
            return;
        }
        if (flow.isDeleteRequested) {
            if (flow.getDirections().stream()
                    .allMatch(direction ->
                            direction.isRemoved || ignoresRemovals(children.getSource(direction), nowNs))) {
                flows.publishUnconfirmedDelete(flow);
            }
            return;
        }
        for (Child child : children.getAll()) {
            if (child.isRegion && isDelaying(child, flow, nowNs)) {
                refusals.publishUnavailable(flow, child, "is faulty, and completes no update");
                return;
            }
        }
    }

    private static boolean isPending(Flow flow) {
        return flow.state == FlowState.PENDING && flow.isVisible();
    }

    /** A transit region is barred for a flow only after several timeouts, and may be the only way. */
    private boolean isDelaying(Child region, Flow flow, long nowNs) {
        if (flow.hasEndpointIn(region.number)) {
            return isSlowOrDistrusted(region, nowNs) || omitsDomains(region);
        }
        boolean isCrossed = (flow.update != null && flow.update.domains.get(region.number))
                || (flow.strikes != null && flow.strikes.hasStrike(region.number));
        return isCrossed && isSlowOrDistrusted(region, nowNs);
    }

    /** A region that is absent, or says that one of its domains is, may be honest. Its deletes stay pending. */
    private boolean ignoresRemovals(Child child, long nowNs) {
        if (isProvenLiar(child)) {
            return true;
        }
        return child.isRegion
                && child.session != null
                && child.session.getLagNs(nowNs) < Timing.STEP_TIMEOUT_NS / 4
                && isSlowOrDistrusted(child, nowNs)
                && !child.hasUnreachableDomain();
    }

    private boolean isSlowOrDistrusted(Child child, long nowNs) {
        return trust.isSlow(child.number, nowNs) || trust.isSuspect(child.number) || trust.hasMisbehaved(child.number);
    }

    private boolean isProvenLiar(Child child) {
        return child.isRegion && trust.hasMisbehaved(child.number);
    }

    private boolean omitsDomains(Child child) {
        DomainCosts costs = network.findCosts(child.number);
        return costs != null && costs.omitsDomains();
    }
}
