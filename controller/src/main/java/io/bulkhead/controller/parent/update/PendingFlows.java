package io.bulkhead.controller.parent.update;

import io.bulkhead.controller.parent.child.AbstractNetwork;
import io.bulkhead.controller.parent.child.Child;
import io.bulkhead.controller.parent.child.Children;
import io.bulkhead.controller.parent.child.TrustRegistry;
import io.bulkhead.controller.parent.state.DelayQueue;
import io.bulkhead.controller.parent.state.Flow;
import io.bulkhead.controller.parent.state.FlowTable;
import io.bulkhead.controller.parent.state.Timing;
import io.bulkhead.model.FlowState;
import io.bulkhead.protocol.ChangeCause;
import io.bulkhead.routing.DomainCosts;

/**
 * Gives clients an answer for flows that a faulty region keeps pending. Every flow with an endpoint in a region depends
 * on it, and it can make each update fail or wait without end. The updates go on, and may still install the flow.
 */
public final class PendingFlows {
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

    public PendingFlows(
            FlowTable flows, Children children, AbstractNetwork network, TrustRegistry trust, Refusals refusals) {
        this.flows = flows;
        this.children = children;
        this.network = network;
        this.trust = trust;
        this.refusals = refusals;
    }

    public void watchFlow(Flow flow, long nowNs) {
        if (!isPending(flow)) {
            return;
        }
        if (isProvenLiar(children.getSource(flow)) || isProvenLiar(children.getChild(flow.destination.getDomain()))) {
            (flow.getCause() == ChangeCause.PATH_FAILURE && !flow.isDeleteRequested() ? damagedFlows : liarRequests)
                    .add(flow, nowNs);
        }
        if (!flow.isWatched()) {
            flow.setWatched(true);
            watchedFlows.add(flow, nowNs);
        }
    }

    public void checkFlows(long congestionNs, long nowNs) {
        damagedFlows.drainDue(nowNs, flow -> checkFlow(flow, nowNs));
        liarRequests.drainDue(nowNs, flow -> checkFlow(flow, nowNs));
        watchedFlows.drainDue(nowNs - congestionNs, flow -> {
            flow.setWatched(false);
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
                && (flow.isDelegated() || flow.isDeleteRequested())
                && !source.hasUnreachableDomain()
                && nowNs - source.getLastFlowStatusNs() > CHECK_INTERVAL_NS + congestionNs) {
            trust.markSlow(source.number, nowNs);
        }
    }

    private void checkFlow(Flow flow, long nowNs) {
        if (!isPending(flow)) {
            return;
        }
        if (flow.isDeleteRequested()) {
            if (flow.getDirections().stream()
                    .allMatch(direction ->
                            direction.isRemoved() || ignoresRemovals(children.getSource(direction), nowNs))) {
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
        return flow.getState() == FlowState.PENDING && flow.isVisible();
    }

    /** A transit region is barred for a flow only after several timeouts, and may be the only way. */
    private boolean isDelaying(Child region, Flow flow, long nowNs) {
        if (flow.hasEndpointIn(region.number)) {
            return isSlowOrDistrusted(region, nowNs) || omitsDomains(region);
        }
        boolean isCrossed =
                (flow.getUpdate() != null && flow.getUpdate().domains.get(region.number))
                        || (flow.getStrikes() != null && flow.getStrikes().hasStrike(region.number));
        return isCrossed && isSlowOrDistrusted(region, nowNs);
    }

    /** A region that is absent, or says that one of its domains is, may be honest. Its deletes stay pending. */
    private boolean ignoresRemovals(Child child, long nowNs) {
        if (isProvenLiar(child)) {
            return true;
        }
        return child.isRegion
                && child.getSession() != null
                && child.getSession().getLagNs(nowNs) < Timing.STEP_TIMEOUT_NS / 4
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
