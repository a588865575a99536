package io.bulkhead.controller.parent.update;

import com.google.common.collect.Lists;
import io.bulkhead.controller.parent.child.Child;
import io.bulkhead.controller.parent.state.DelayQueue;
import io.bulkhead.controller.parent.state.Flow;
import io.bulkhead.controller.parent.state.FlowRules;
import io.bulkhead.controller.parent.state.Path;
import io.bulkhead.controller.parent.state.PinnedPaths;
import io.bulkhead.controller.parent.state.Validity;
import io.bulkhead.model.FlowState;
import io.bulkhead.protocol.ChangeCause;
import it.unimi.dsi.fastutil.objects.ObjectLinkedOpenHashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.function.Predicate;

/** Compares a flow with its request, and starts whatever comes next for it. */
final class Reconciler {
    private enum Need {
        NONE,
        /** It will need an update, so less urgent flows must leave capacity for it. */
        CAPACITY,
        UPDATE
    }

    private static final long COUNTERPART_POLL_INTERVAL_NS = 50_000_000;

    /** A flow that depended on its source domain's answer, in one generation. */
    private record Wait(Flow flow, int generation, long epoch, long startNs) {}

    private final EngineContext context;
    private final ActiveUpdates updates;
    private final FlowDemands demands;
    private final Committer committer;
    private final Retirer retirer;
    private final RefusalPolicy refusals;
    private final HealthTracker health;
    private final RequestValidator requestValidator;
    private final UnknownPaths unknownPaths;
    private final GroupMembers members;
    private final DelayQueue<Wait> waits;

    /** Deletes that their ingress has not confirmed in time. */
    private final Set<Flow> overdueDeletes = new ObjectLinkedOpenHashSet<>();

    Reconciler(
            EngineContext context,
            ActiveUpdates updates,
            FlowDemands demands,
            Committer committer,
            Retirer retirer,
            RefusalPolicy refusals,
            HealthTracker health,
            RequestValidator requestValidator) {
        this.requestValidator = requestValidator;
        this.context = context;
        this.updates = updates;
        this.demands = demands;
        this.committer = committer;
        this.retirer = retirer;
        this.refusals = refusals;
        this.health = health;
        members = new GroupMembers(context);
        unknownPaths = new UnknownPaths(context, committer);
        waits = new DelayQueue<>(context.settings.endpointTimeoutNs());
        context.schedule.setReconciler(flow -> reconcileFlow(flow, context.parent.getTimeNs()));
    }

    void reconcileFlows(long nowNs) {
        unknownPaths.expireWithdrawals(nowNs);
        context.schedule.reconcileFlows();
        context.window.admitWaitingFlows(nowNs);
        context.schedule.reconcileFlows();
        long timeoutNs = context.settings.endpointTimeoutNs();
        waits.drainDue(context.parent.deadlines().findStartNs(timeoutNs) + timeoutNs, this::expireWait);
    }

    private void reconcileFlow(Flow flow, long nowNs) {
        FlowTask task = FlowTask.of(flow);
        if (task.needsRequestCheck) {
            requestValidator.checkRequest(flow);
        }
        health.refreshHealth(flow);
        if (task.update != null && task.update.generation != task.generation) {
            updates.abandonUpdate(task.update, nowNs);
        }
        if (flow.getGroup() != null && flow.getGroup().detectReleasedPath()) {
            context.schedule.retryMembers(flow.getGroup());
        }
        members.wakeWaitingMembers(flow);
        if (task.update != null) {
            return;
        }
        refusals.limitPendingTime(flow, nowNs);
        // The first rejection is usually a race with a failure. More would let an ingress make the parent spin.
        if (task.needsPause && flow.findAwaitedDirection() == null) {
            task.needsPause = false;
            if (task.failedUpdateCount++ > 0) {
                updates.pauseFlow(flow, nowNs);
            }
        }
        Need need = advanceFlow(flow, task, nowNs);
        if (task.isSuspended() && task.resumeNs == FlowTask.NOT_POSTPONED) {
            return;
        }
        if (need == Need.NONE) {
            demands.endDemand(flow);
        } else if (need == Need.CAPACITY || task.isSuspended()) {
            demands.parkFlow(flow, nowNs);
        } else {
            queueFlow(flow, task, nowNs);
        }
    }

    private Need advanceFlow(Flow flow, FlowTask task, long nowNs) {
        if (flow.isDeleteRequested()) {
            context.window.releaseSlot(task);
            if (context.parent.flows().findAwaitedCounterpart(flow) != null) {
                context.schedule.postponeFlow(flow, nowNs + COUNTERPART_POLL_INTERVAL_NS);
            } else if (flow.getState() != FlowState.DELETED) {
                flow.getDirections().forEach(committer::sendRemoval);
                confirmUnsentRemovals(flow, task);
                waits.add(new Wait(flow, task.generation, flow.getEpoch(), nowNs), nowNs);
                // It may have been superseded while it waited only for its own predecessor.
                retirer.completeDelete(flow);
            }
            return Need.NONE;
        }
        if (flow.isPreemptible() && context.preemptionListener != null) {
            context.preemptionListener.onPreemptibleFlow(flow);
        }
        if (task.isYielding || flow.isInvalid()) {
            return Need.NONE;
        }
        if (FlowTask.findUnsurveyedChild(flow) != null) {
            waits.add(new Wait(flow, task.generation, flow.getEpoch(), nowNs), nowNs);
            return Need.NONE;
        }
        if (!flow.isAligned() && flow.findAwaitedDirection() == null && !task.isSuspended()) {
            alignDirections(flow, task);
        }
        unknownPaths.withdrawIfDue(flow, nowNs);
        if (flow.isCompliant()) {
            context.window.releaseSlot(task);
            task.compliantSinceNs = nowNs;
            task.hasLostUpdateToRequest = false;
            task.demandedNs = FlowTask.NOT_DEMANDED;
            context.timeline.recordPhase(flow, RerouteTimeline.Phase.COMMITTED, nowNs);
            context.log.publishState(flow, FlowState.INSTALLED, null);
            return leaveImpairedPaths(flow, task) && !members.mustWait(flow) ? Need.UPDATE : Need.NONE;
        }
        if (!flow.isRoutedHere() || (flow.hasInvalidPath() && withdrawOverbookedPaths(flow, task))) {
            return Need.NONE;
        }
        if (!context.window.admitFlow(flow, task, nowNs)) {
            return Need.NONE;
        }
        if (isAwaitingSource(flow)) {
            awaitSource(flow, task, nowNs);
            // A commit that this leader has sent has its capacity already.
            boolean isRepairLater =
                    flow.getCause() == ChangeCause.PATH_FAILURE && !flow.isDelegated() && task.keptPaths == null;
            return isRepairLater ? Need.CAPACITY : Need.NONE;
        }
        if (members.mustWait(flow)) {
            waits.add(new Wait(flow, task.generation, flow.getEpoch(), nowNs), nowNs);
            return Need.NONE;
        }
        if (PinnedPaths.isPinned(flow) && task.findMove() == null) {
            refusals.publishPinned(flow);
            return PinnedPaths.listLostPaths(flow).isEmpty() ? Need.NONE : Need.UPDATE;
        }
        return Need.UPDATE;
    }

    /**
     * A replaced flow that no source was ever sent needs no confirmation. Otherwise one absent source would keep a flow for
     * each change of a match, until they fill the limit of all domains.
     */
    private void confirmUnsentRemovals(Flow flow, FlowTask task) {
        if (flow.isVisible() || !task.isCreatedByThisLeader) {
            return;
        }
        for (Flow direction : flow.getDirections()) {
            if (direction.getEpoch() == 0
                    && direction.getPathsRevision() == 0
                    && !direction.isRemoved()
                    && !FlowTask.of(direction).isIngressUnread
                    && !StateRecovery.isUnsurveyed(direction)) {
                context.paths.confirmRemoval(direction);
            }
        }
    }

    private void queueFlow(Flow flow, FlowTask task, long nowNs) {
        if (FlowDamper.isDamped(flow, nowNs) || nowNs < task.pausedUntilNs) {
            demands.endDemand(flow);
            context.schedule.postponeFlow(flow, Math.max(task.dampedUntilNs, task.pausedUntilNs));
        } else {
            demands.submitFlow(flow, nowNs);
        }
    }

    /**
     * Takes from each direction a path that the other has lost. If an ingress disobeys, this alternates with updates that
     * replace all paths.
     */
    private void alignDirections(Flow flow, FlowTask task) {
        List<Path> commonPaths = FlowRules.findCommonPaths(flow, Objects.requireNonNull(flow.getReverse()));
        task.isAligning = !task.isAligning && !commonPaths.isEmpty();
        if (task.isAligning) {
            committer.selectPaths(flow, commonPaths);
        }
    }

    /** Makes a healthy standby active, and returns whether the flow should search for better paths. */
    private boolean leaveImpairedPaths(Flow flow, FlowTask task) {
        task.isAligning = false;
        List<Path> paths = flow.getPaths();
        boolean isEscalated = task.history != null
                && context.parent.getTimeNs() < task.history.inheritedUntilNs
                && paths.get(0).isPlacedByChild();
        List<Path> unimpairedPaths = isEscalated ? List.of() : FlowRules.listUnimpairedPaths(flow);
        if (unimpairedPaths.size() == paths.size()
                || !flow.isRoutedHere()
                || flow.findAwaitedDirection() != null
                || task.isSuspended()) {
            return false;
        }
        context.log.setCause(flow, task.failedUpdateCount > 1 ? ChangeCause.RETRY : ChangeCause.PATH_FAILURE);
        if (!unimpairedPaths.isEmpty() && unimpairedPaths.get(0) != paths.get(0)) {
            committer.selectPaths(flow, Lists.reverse(paths));
            return false;
        }
        return !flow.getSpec().getPinned();
    }

    /** Returns whether it has withdrawn a path, which it does only once the flow has failed to move. */
    private boolean withdrawOverbookedPaths(Flow flow, FlowTask task) {
        Predicate<Path> isOverbooked = path -> path.getValidity() == Validity.OVERBOOKED;
        boolean isDue = FlowRules.hasLivePath(flow, isOverbooked)
                && flow.findAwaitedDirection() == null
                && (task.lacksReplacement || (flow.getSpec().getPinned() && !task.isSuspended()));
        if (isDue) {
            task.lacksReplacement = false;
            // An ingress that disobeys must not make the parent spin.
            task.needsPause = true;
            for (Flow direction : flow.getDirections()) {
                List<Path> keptPaths = FlowRules.omitPaths(direction, isOverbooked);
                if (keptPaths.size() < direction.getPaths().size()) {
                    committer.keepPaths(direction, keptPaths);
                }
            }
        }
        return isDue;
    }

    private static boolean isAwaitingSource(Flow flow) {
        boolean isRefusedByDomain = flow.getOfferedRevision() == flow.getRevision() && flow.isRefusedByDomain();
        return flow.findAwaitedDirection() != null
                || (flow.isDelegated() && !isRefusedByDomain && !flow.hasInvalidPath());
    }

    private void awaitSource(Flow flow, FlowTask task, long nowNs) {
        boolean needsDelegation =
                flow.isDelegated() && !flow.isAwaitingIngress() && flow.getOfferedRevision() != flow.getRevision();
        if (needsDelegation && context.children.getSource(flow).getSession() != null) {
            if (!refusals.admitToSource(flow, nowNs)) {
                return;
            }
            committer.delegateFlow(flow);
        }
        waits.add(new Wait(flow, task.generation, flow.getEpoch(), nowNs), nowNs);
    }

    /** The flow's paths stay as they are: a timeout says nothing about what its ingress does. */
    private void expireWait(Wait wait) {
        Flow flow = wait.flow();
        if (flow.isDeleteRequested()) {
            overdueDeletes.add(flow);
            health.setFinding(flow, flow.source.getDomain(), HealthTracker.REMOVAL_UNCONFIRMED);
            return;
        }
        boolean isUnchanged = !StateRecovery.isSuperseded(flow)
                && FlowTask.of(flow).generation == wait.generation()
                && flow.getEpoch() == wait.epoch();
        Child unsurveyed = FlowTask.findUnsurveyedChild(flow) != null
                ? FlowTask.findUnsurveyedChild(flow)
                : members.awaitMembers(flow);
        if (isUnchanged && !flow.isCompliant() && unsurveyed != null) {
            refusals.publishUnavailable(flow, unsurveyed, "has not described its paths since a loss of state");
        } else if (isUnchanged && !flow.isCompliant() && isAwaitingSource(flow)) {
            Flow awaited = flow.findAwaitedDirection();
            Child source = context.children.getSource(awaited == null ? flow : awaited);
            if (context.parent.deadlines().getEndpointWaitNs(source, wait.startNs()) > refusals.getSilenceLimitNs()) {
                refusals.publishUnavailable(flow, source, "has not answered");
            } else {
                waits.add(wait, context.parent.getTimeNs());
            }
        }
    }

    /** A quarantined source cannot keep a deleted flow's capacity: the next domains lower their meters. The delete stays pending. */
    void enforceDeletes() {
        overdueDeletes.removeIf(flow -> flow.getState() == FlowState.DELETED);
        for (Flow flow : overdueDeletes) {
            for (Flow direction : flow.getDirections()) {
                if (context.parent.trust().isQuarantined(direction.source.getDomain())) {
                    context.paths.drainAllPaths(direction);
                }
            }
        }
    }
}
