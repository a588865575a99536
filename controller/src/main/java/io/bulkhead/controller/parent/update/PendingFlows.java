package io.bulkhead.controller.parent.update;

import io.bulkhead.allocation.DomainCosts;
import io.bulkhead.controller.parent.child.AbstractNetwork;
import io.bulkhead.controller.parent.child.Child;
import io.bulkhead.controller.parent.child.Children;
import io.bulkhead.controller.parent.child.Deadlines;
import io.bulkhead.controller.parent.child.ParentContext;
import io.bulkhead.controller.parent.child.TrustRegistry;
import io.bulkhead.controller.parent.state.DelayQueue;
import io.bulkhead.controller.parent.state.Flow;
import io.bulkhead.model.FlowState;
import io.bulkhead.protocol.ChangeCause;
import java.util.Comparator;

/**
 * Gives clients an answer for flows that a faulty region keeps pending. Every flow with an endpoint in a region depends
 * on it, and it can make each update fail or wait without end. The updates go on, and may still install the flow.
 */
final class PendingFlows {
    private final long checkIntervalNs;
    private final Children children;
    private final Deadlines deadlines;
    private final AbstractNetwork network;
    private final TrustRegistry trust;
    private final RefusalPolicy refusals;
    private final DelayQueue<Flow> watchedFlows;

    /** Flows that lost a path and have an endpoint in a proven liar, which can fail each repair again. */
    private final DelayQueue<Flow> damagedFlows = new DelayQueue<>(0);

    /** Requests with an endpoint in a proven liar. Its answer proves nothing, so it gets less time for it. */
    private final DelayQueue<Flow> liarRequests;

    /** At a check, a flow's attempt to avoid a late transit region may only just have begun. */
    private final DelayQueue<Flow> secondChecks;

    PendingFlows(ParentContext parent, RefusalPolicy refusals) {
        children = parent.children();
        deadlines = parent.deadlines();
        network = parent.network();
        trust = parent.trust();
        checkIntervalNs = parent.getSettings().deadlineNs();
        watchedFlows = new DelayQueue<>(checkIntervalNs);
        liarRequests = new DelayQueue<>(checkIntervalNs / 4);
        secondChecks = new DelayQueue<>(checkIntervalNs / 4);
        this.refusals = refusals;
    }

    void watchFlow(Flow flow, long nowNs) {
        if (!isPending(flow)) {
            return;
        }
        if (isProvenLiar(children.getSource(flow)) || isProvenLiar(children.getChild(flow.destination.getDomain()))) {
            (flow.getCause() == ChangeCause.PATH_FAILURE && !flow.isDeleteRequested() ? damagedFlows : liarRequests)
                    .add(flow, nowNs);
        }
        if (!FlowTask.of(flow).isWatched) {
            FlowTask.of(flow).isWatched = true;
            watchedFlows.add(flow, nowNs);
        }
    }

    void checkFlows(long nowNs) {
        damagedFlows.drainDue(nowNs, flow -> checkFlow(flow, nowNs));
        liarRequests.drainDue(nowNs, flow -> checkFlow(flow, nowNs));
        secondChecks.drainDue(
                deadlines.findStartNs(checkIntervalNs / 4) + checkIntervalNs / 4, flow -> checkFlow(flow, nowNs));
        watchedFlows.drainDue(deadlines.findStartNs(checkIntervalNs) + checkIntervalNs, flow -> {
            FlowTask.of(flow).isWatched = false;
            if (isPending(flow)) {
                markUnresponsiveRegion(flow, nowNs);
                checkFlow(flow, nowNs);
                secondChecks.add(flow, nowNs);
                watchFlow(flow, nowNs);
            }
        });
    }

    /** A delegated flow or a delete has no update, and thus no other deadline. An overloaded region still reports some flows. */
    private void markUnresponsiveRegion(Flow flow, long nowNs) {
        Child source = children.getSource(flow);
        FlowTask task = FlowTask.of(flow);
        // A region that has handed the flow up has nothing to report until this group's update ends.
        if (source.isRegion
                && task.update == null
                && !task.awaitsWindow
                && (flow.isDeleteRequested() ? !flow.isRemoved() && !task.isIngressSilent : flow.isDelegated())
                && !source.hasUnreachableDomain()
                && !network.isJoining(source, nowNs)
                && !StateRecovery.isUnsurveyed(flow)
                && deadlines.getWaitNs(Math.max(source.getLastFlowStatusNs(), task.updateEndNs)) > checkIntervalNs) {
            trust.markSlow(source.number, nowNs);
        }
    }

    private void checkFlow(Flow flow, long nowNs) {
        if (!isPending(flow) || flow.isDeleteRequested()) {
            return;
        }
        // A liar's losses make its neighbours last resorts in their own regions, so the strongest evidence names the
        // cause.
        children.getAll().stream()
                .filter(child -> child.isRegion && isDelaying(child, flow, nowNs))
                .max(Comparator.comparing(this::isProvenLiar).thenComparing(child -> isSlowOrDistrusted(child, nowNs)))
                .ifPresent(child -> refusals.publishUnavailable(
                        flow,
                        child,
                        isSlowOrDistrusted(child, nowNs)
                                ? "is faulty, and completes no update"
                                : "has a domain that is at or next to a fault, and no update has completed"));
    }

    private static boolean isPending(Flow flow) {
        return flow.getState() == FlowState.PENDING && flow.isVisible();
    }

    /** A transit region is excluded for a flow only after several timeouts. It is the cause once an attempt to avoid it has failed. */
    private boolean isDelaying(Child region, Flow flow, long nowNs) {
        if (flow.hasEndpointIn(region.number)) {
            return isSlowOrDistrusted(region, nowNs)
                    || (omitsDomains(region) && !network.isJoining(region, nowNs) && isFailingAtLastResort(flow));
        }
        FlowTask task = FlowTask.of(flow);
        Update update = task.update;
        boolean isNeeded = update == null
                ? task.failedUpdateCount > 1 && FailureHistory.getPenalty(flow, region.number) > 0
                : update.hasDomain(region.number) && update.exclusions.isLastResort(region.number);
        return isNeeded && isSlowOrDistrusted(region, nowNs);
    }

    /** In a storm most flows are pending for over a deadline, and a faulty domain that they can avoid is not the cause. */
    private static boolean isFailingAtLastResort(Flow flow) {
        FlowTask task = FlowTask.of(flow);
        return task.update == null
                ? task.failedUpdateCount > 1 && task.resumeNs != FlowTask.NOT_POSTPONED
                : task.failedUpdateCount > 0 && task.update.exclusions.admitsDistrustedDomain();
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
