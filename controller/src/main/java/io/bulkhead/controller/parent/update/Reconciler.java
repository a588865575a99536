package io.bulkhead.controller.parent.update;

import io.bulkhead.controller.parent.child.Children;
import io.bulkhead.controller.parent.state.DelayQueue;
import io.bulkhead.controller.parent.state.Flow;
import io.bulkhead.controller.parent.state.FlowTable;
import io.bulkhead.controller.parent.state.Timing;
import io.bulkhead.model.FlowState;

/** Compares a flow with its request, and starts whatever comes next for it. */
public final class Reconciler {
    private final FlowTable flows;
    private final Children children;
    private final PlanningQueue queue;
    private final ActiveUpdates updates;
    private final Committer committer;
    private final Refusals refusals;
    private final RetryQueue retries;
    private final DelayQueue<Wait> waits = new DelayQueue<>(Timing.ENDPOINT_TIMEOUT_NS);

    /** A flow that depended on its source domain's answer, in one generation. */
    private record Wait(Flow flow, int generation, long epoch) {}

    public Reconciler(
            FlowTable flows,
            Children children,
            PlanningQueue queue,
            ActiveUpdates updates,
            Committer committer,
            Refusals refusals,
            RetryQueue retries) {
        this.flows = flows;
        this.children = children;
        this.queue = queue;
        this.updates = updates;
        this.committer = committer;
        this.refusals = refusals;
        this.retries = retries;
    }

    public void reconcileFlows(long nowNs) {
        flows.drainScheduled(flow -> reconcile(flow, nowNs));
        waits.drainDue(nowNs, this::expireWait);
    }

    private void reconcile(Flow flow, long nowNs) {
        if (flow.getGroup() != null) {
            flows.groups.checkPaths(flow.getGroup());
        }
        if (flow.getUpdate() != null) {
            if (flow.getUpdate().generation == flow.getGeneration()) {
                return;
            }
            updates.cancel(flow.getUpdate());
        }
        Flow reverse = flow.getReverse();
        if (reverse != null && !flow.isDeleteRequested() && flow.findAwaitedDirection() == null) {
            committer.alignPaths(flow, reverse);
            committer.alignPaths(reverse, flow);
            if (flow.needsBackoff() && flow.findAwaitedDirection() == null) {
                flow.setNeedsBackoff(false);
                committer.backOff(flow, nowNs);
            }
        }
        if (flow.isDeleteRequested()) {
            queue.remove(flow);
            if (flow.getState() != FlowState.DELETED) {
                flow.getDirections().forEach(committer::remove);
            }
        } else if (flow.isCompliant()) {
            queue.remove(flow);
            flow.setCompliantSinceNs(nowNs);
            flows.timeline.recordPhase(flow, RerouteTimeline.Phase.COMMITTED, nowNs);
            flows.publishState(flow, FlowState.INSTALLED, null);
        } else if (!flow.isRoutedHere()) {
            queue.remove(flow);
        } else if (flow.findAwaitedDirection() != null || (flow.isDelegated() && !isRefusedByDomain(flow))) {
            queue.remove(flow);
            awaitSource(flow, nowNs);
        } else if (flow.getSpec().getPinned() && flow.wasPlaced() && flow.findMove() == null) {
            queue.remove(flow);
            refusals.publishPinned(flow);
        } else if (flow.getRetry() == null && FlowDamper.isDamped(flow, nowNs)) {
            queue.remove(flow);
            retries.postpone(flow, flow.getDampedUntilNs());
        } else if (flow.getRetry() == null) {
            queue.add(flow);
        }
    }

    private static boolean isRefusedByDomain(Flow flow) {
        return flow.getOfferedRevision() == flow.getRevision() && flow.getDomainRefusal() != null;
    }

    private void awaitSource(Flow flow, long nowNs) {
        boolean needsDelegation =
                flow.isDelegated() && !flow.isAwaitingIngress() && flow.getOfferedRevision() != flow.getRevision();
        if (needsDelegation && children.getSource(flow).getSession() != null) {
            committer.delegate(flow);
        }
        waits.add(new Wait(flow, flow.getGeneration(), flow.getEpoch()), nowNs);
    }

    /** The flow's paths stay as they are: a timeout says nothing about what its ingress does. */
    private void expireWait(Wait wait) {
        Flow flow = wait.flow();
        boolean isUnchanged = flow.getGeneration() == wait.generation() && flow.getEpoch() == wait.epoch();
        Flow awaited = flow.findAwaitedDirection();
        if (isUnchanged
                && !flow.isCompliant()
                && (awaited != null || (flow.isDelegated() && !isRefusedByDomain(flow)))) {
            refusals.publishUnavailable(flow, children.getSource(awaited == null ? flow : awaited), "has not answered");
        }
    }
}
