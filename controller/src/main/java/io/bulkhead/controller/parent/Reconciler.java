package io.bulkhead.controller.parent;

import io.bulkhead.model.FlowState;

/** Compares a flow with its request, and starts whatever comes next for it. */
final class Reconciler {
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

    Reconciler(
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

    void reconcileFlows(long nowNs) {
        flows.drainScheduled(flow -> reconcile(flow, nowNs));
        waits.drainDue(nowNs, this::expireWait);
    }

    private void reconcile(Flow flow, long nowNs) {
        if (flow.group != null) {
            flows.groups.checkPaths(flow.group);
        }
        if (flow.update != null) {
            if (flow.update.generation == flow.generation) {
                return;
            }
            updates.cancel(flow.update);
        }
        Flow reverse = flow.reverse;
        if (reverse != null && !flow.isDeleteRequested && flow.findAwaitedDirection() == null) {
            committer.alignPaths(flow, reverse);
            committer.alignPaths(reverse, flow);
            if (flow.needsBackoff && flow.findAwaitedDirection() == null) {
                flow.needsBackoff = false;
                committer.backOff(flow, nowNs);
            }
        }
        if (flow.isDeleteRequested) {
            queue.remove(flow);
            if (flow.state != FlowState.DELETED) {
                flow.getDirections().forEach(committer::remove);
            }
        } else if (flow.isCompliant()) {
            queue.remove(flow);
            flow.compliantSinceNs = nowNs;
            flows.timeline.recordPhase(flow, RerouteTimeline.Phase.COMMITTED, nowNs);
            flows.publishState(flow, FlowState.INSTALLED, null);
        } else if (!flow.isRoutedHere()) {
            queue.remove(flow);
        } else if (flow.findAwaitedDirection() != null || (flow.isDelegated() && !isRefusedByDomain(flow))) {
            queue.remove(flow);
            awaitSource(flow, nowNs);
        } else if (flow.spec.getPinned() && flow.wasPlaced() && flow.findMove() == null) {
            queue.remove(flow);
            refusals.publishPinned(flow);
        } else if (flow.retry == null && FlowDamper.isDamped(flow, nowNs)) {
            queue.remove(flow);
            retries.postpone(flow, flow.dampedUntilNs);
        } else if (flow.retry == null) {
            queue.add(flow);
        }
    }

    private static boolean isRefusedByDomain(Flow flow) {
        return flow.offeredRevision == flow.revision && flow.domainRefusal != null;
    }

    private void awaitSource(Flow flow, long nowNs) {
        boolean needsDelegation =
                flow.isDelegated() && !flow.isAwaitingIngress && flow.offeredRevision != flow.revision;
        if (needsDelegation && children.getSource(flow).session != null) {
            committer.delegate(flow);
        }
        waits.add(new Wait(flow, flow.generation, flow.epoch), nowNs);
    }

    /** The flow's paths stay as they are: a timeout says nothing about what its ingress does. */
    private void expireWait(Wait wait) {
        Flow flow = wait.flow();
        boolean isUnchanged = flow.generation == wait.generation() && flow.epoch == wait.epoch();
        Flow awaited = flow.findAwaitedDirection();
        if (isUnchanged
                && !flow.isCompliant()
                && (awaited != null || (flow.isDelegated() && !isRefusedByDomain(flow)))) {
            refusals.publishUnavailable(flow, children.getSource(awaited == null ? flow : awaited), "has not answered");
        }
    }
}
