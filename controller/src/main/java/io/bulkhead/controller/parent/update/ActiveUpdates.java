package io.bulkhead.controller.parent.update;

import com.google.common.primitives.Longs;
import io.bulkhead.controller.parent.state.Flow;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.function.Consumer;
import java.util.function.Predicate;

/** The updates in progress, and the one way to end them without leaking what they hold. */
final class ActiveUpdates {
    private final EngineContext context;
    private final Consumer<Flow> demandEnder;

    /** In the order of their start. Ended ones stay until they are the majority. */
    private final List<Update> updates = new ArrayList<>();

    /** Those that no timeout was near at their {@link Update#checkedNs}, in that order. Includes ended ones. */
    private final Queue<Update> timelyUpdates = new ArrayDeque<>();

    /** All others. */
    private List<Update> watchedUpdates = new ArrayList<>();

    private int activeCount;

    ActiveUpdates(EngineContext context, Consumer<Flow> demandEnder) {
        this.context = context;
        this.demandEnder = demandEnder;
    }

    int getCount() {
        return activeCount;
    }

    List<Update> findUpdates(Predicate<Update> predicate) {
        return filterUpdates(updates, predicate);
    }

    /**
     * Returns the updates that satisfy {@code isNearTimeout}. One that did not is tested again only once that test is no later
     * than {@code maxCheckedNs}, so the thousands of a storm are not visited in every call.
     */
    List<Update> findWatchedUpdates(long maxCheckedNs, Predicate<Update> isNearTimeout) {
        List<Update> due = watchedUpdates;
        while (!timelyUpdates.isEmpty() && timelyUpdates.element().checkedNs <= maxCheckedNs) {
            due.add(timelyUpdates.remove());
        }
        watchedUpdates = new ArrayList<>();
        for (Update update : due) {
            if (!update.getPhase().isFinal()) {
                update.checkedNs = context.parent.getTimeNs();
                (isNearTimeout.test(update) ? watchedUpdates : timelyUpdates).add(update);
            }
        }
        return List.copyOf(watchedUpdates);
    }

    /** Returns those that have not ended, and satisfy {@code predicate}. */
    static List<Update> filterUpdates(List<Update> updates, Predicate<Update> predicate) {
        return updates.stream()
                .filter(update -> !update.getPhase().isFinal() && predicate.test(update))
                .toList();
    }

    Update beginUpdate(FlowDemand demand, long nowNs) {
        Flow flow = demand.flow;
        context.timeline.recordPhase(flow, RerouteTimeline.Phase.STARTED, nowNs);
        FlowDamper.chargeFlow(flow, nowNs);
        Update update = new Update(context, demand, nowNs);
        demand.update = update;
        FlowTask.of(flow).update = update;
        updates.add(update);
        (update.hasHistory() ? watchedUpdates : timelyUpdates).add(update);
        activeCount++;

        return update;
    }

    /** Ends an update whose paths now belong to its flow. */
    void commitUpdate(Update update) {
        update.task.lastCommitDelayNs = context.parent.getTimeNs() - update.startNs;
        update.task.demand = null;
        endUpdate(update, Update.Phase.COMMITTED);
    }

    /** Ends an update and releases all that it holds. No traffic has seen it. */
    void cancelUpdate(Update update) {
        demandEnder.accept(update.flow);
        update.newPaths.forEach(context.paths::releasePath);
        if (context.log.takeOffer(update.flow) != null) {
            context.log.markDirty(update.flow);
        }
        endUpdate(update, Update.Phase.CANCELLED);
    }

    /** Cancels an update that a fault has overtaken, and starts another: at once the first time, after a long wait, or around a further domain. */
    void restartUpdate(Update update, long nowNs) {
        restartUpdate(update, false, nowNs);
    }

    private void restartUpdate(Update update, boolean isImmediate, long nowNs) {
        cancelUpdate(update);
        FlowTask task = FlowTask.of(update.flow);
        boolean wasDelayedInTransit =
                task.history != null && nowNs - update.startNs >= context.settings.deadlineNs() / 2;
        if (task.failedUpdateCount++ > 0
                && !isImmediate
                && !wasDelayedInTransit
                && !update.hasPenalizedFurtherDomain()) {
            pauseFlow(update.flow, nowNs);
        }
        context.schedule.scheduleFlow(update.flow);
    }

    /** Keeps a domain that fails each update at once from making the parent spin. */
    void pauseFlow(Flow flow, long nowNs) {
        context.schedule.postponeFlow(
                flow, nowNs + context.settings.deadlineNs() / (FlowTask.of(flow).failedUpdateCount > 2 ? 2 : 10));
    }

    /** Cancels an update of an earlier generation. The domain that it has long waited for is charged, or it could stall every attempt. */
    void abandonUpdate(Update update, long nowNs) {
        int domain = findStallingDomain(update, nowNs);
        if (domain >= 0) {
            FailureHistory.recordInterruption(
                    update.flow, domain, computePenalty(nowNs - update.getRoundStartNs()), nowNs);
        }
        cancelUpdate(update);
    }

    /** Returns a domain for which the update has waited long enough to make it a last resort, or -1. */
    int findStallingDomain(Update update, long nowNs) {
        return computePenalty(nowNs - update.getRoundStartNs()) < FailureHistory.LAST_RESORT_PENALTY
                ? -1
                : update.findOutstandingDomain(domain -> true);
    }

    /** Makes {@code domain} a last resort for all flows, if it has done no work for {@code minPenalty} of the update's present wait. */
    void markIfIdle(Update update, int domain, int minPenalty, long nowNs) {
        long idleNs = context.parent.deadlines().getIdleNs(context.children.getChild(domain), update.getRoundStartNs());
        if (convertToPenalty(idleNs) >= minPenalty) {
            context.parent.trust().markSlow(domain, nowNs);
        }
    }

    /**
     * Restarts an update that the word or the absence of {@code child} has ended. It or its domains are charged the rounds that must be repeated, and not
     * the time in the parent's queues: an honest child ends a hold for a more urgent flow.
     */
    void interruptUpdate(Update update, int child, long nowNs) {
        boolean isLocated = update.locatedDomains.length > 0
                && context.parent.topology().getOwner(update.locatedDomains[0]) == child;
        int roundsPenalty = convertToPenalty(update.demand.getTotalChargeNs()
                + (update.isWaiting() ? context.parent.deadlines().getExcessWaitNs(update.getRoundStartNs()) : 0));
        for (int domain : isLocated ? update.locatedDomains : new int[] {child}) {
            int agePenalty = context.faultScores.isImplicated(domain, nowNs)
                    ? computeFailurePenalty(domain, nowNs - update.startNs, nowNs)
                    : 0;
            FailureHistory.recordInterruption(update.flow, domain, Math.max(roundsPenalty, agePenalty), nowNs);
        }
        FailureHistory history = update.task.history;
        if (history != null) {
            history.grantWaitsNs.put(child, update.demand.getGrantWaitNs(child));
        }
        int penalty = FailureHistory.getPenalty(update.flow, child);
        // The penalty bounds the restarts without a pause.
        restartUpdate(update, penalty > 0 && penalty < FailureHistory.LAST_RESORT_PENALTY, nowNs);
    }

    /** Returns the part of a wait, which ends now, that congestion does not explain, in the unit of {@link FailureHistory}. */
    int computePenalty(long waitNs) {
        return convertToPenalty(context.parent.deadlines().getExcessWaitNs(context.parent.getTimeNs() - waitNs));
    }

    /** As {@link #computePenalty}, but a domain at which routes lose their probes gets no allowance for the usual round trip. */
    int computeFailurePenalty(int domain, long lostNs, long nowNs) {
        return context.faultScores.isImplicated(domain, nowNs)
                ? convertToPenalty(context.parent.deadlines().getWaitNs(nowNs - lostNs))
                : computePenalty(lostNs);
    }

    int convertToPenalty(long waitNs) {
        long penalty = FailureHistory.DEADLINE_PENALTY * waitNs / context.settings.deadlineNs();
        return (int) Longs.constrainToRange(penalty, 0, FailureHistory.DEADLINE_PENALTY);
    }

    private void endUpdate(Update update, Update.Phase phase) {
        update.enterPhase(phase, context.parent.getTimeNs());
        update.task.update = null;
        update.task.updateEndNs = context.parent.getTimeNs();

        if (--activeCount < updates.size() / 2) {
            updates.removeIf(candidate -> candidate.getPhase().isFinal());
        }
    }
}
