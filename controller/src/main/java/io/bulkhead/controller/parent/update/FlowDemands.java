package io.bulkhead.controller.parent.update;

import io.bulkhead.allocation.CapacityDeficit;
import io.bulkhead.allocation.Negotiation;
import io.bulkhead.allocation.Step;
import io.bulkhead.controller.parent.allocation.Allocator;
import io.bulkhead.controller.parent.allocation.RefusalWatch;
import io.bulkhead.controller.parent.allocation.RefusalWatch.Relief;
import io.bulkhead.controller.parent.child.Child;
import io.bulkhead.controller.parent.child.ParentContext;
import io.bulkhead.controller.parent.state.Flow;
import io.bulkhead.controller.parent.state.Path;
import io.bulkhead.controller.parent.state.Timing;
import io.bulkhead.model.Refusal;
import io.bulkhead.model.RefusalReason;
import io.bulkhead.routing.Ranks;
import io.bulkhead.routing.Ranks.Urgency;
import java.util.Objects;

/** Keeps one {@link FlowDemand} in the allocator for each flow that lacks paths: parked, queued, in an update, or refused. */
final class FlowDemands implements RefusalWatch.Listener<FlowDemand> {
    /** A domain that refused falsely sends no notice when it stops, so every refusal is repeated this often. */
    private static final long MIN_REFUSAL_LIFETIME_NS = 60_000 * Timing.MS;

    private static final long UNSUBSCRIBE_INTERVAL_NS = 5_000 * Timing.MS;

    final Allocator<FlowDemand> allocator;

    private final EngineContext context;
    private final ParentContext parent;
    private final RefusalPolicy refusals;
    private final RefusalWatch<FlowDemand> watch;
    private boolean isWarmingUp = true;
    private long linksConfirmedNs = Long.MIN_VALUE;
    private int queuedCount;
    private long retryCount;
    private long nextUnsubscribeNs = Long.MIN_VALUE;

    FlowDemands(EngineContext context, RefusalPolicy refusals, Allocator.Listener<FlowDemand> listener) {
        this.context = context;
        this.refusals = refusals;
        parent = context.parent;
        allocator = new Allocator<>(parent, parent.ledger(), listener);
        watch = new RefusalWatch<>(parent, allocator, this);
    }

    static int computeRank(Flow flow) {
        // A path that is reported as failed stays live, and impaired, until the report is confirmed.
        boolean hasPath = false;
        for (Path path : flow.getPaths()) {
            hasPath |= path.findImpairment() == null;
        }
        FlowTask task = FlowTask.of(flow);
        if (task.relief != null && task.relief.wasFinal() && task.failedUpdateCount > 0 && task.findMove() == null) {
            return Ranks.computeRank(getRefusedUrgency(flow), flow.getPriority());
        }
        return Ranks.computeRank(
                switch (flow.getCause()) {
                    case PATH_FAILURE -> hasPath ? Urgency.DEGRADED : Urgency.DISCONNECTED;
                    case REQUEST -> Urgency.REQUESTED;
                    default -> task.findMove() != null ? Urgency.MOVED : getRefusedUrgency(flow);
                },
                flow.getPriority());
    }

    private static Urgency getRefusedUrgency(Flow flow) {
        return flow.getPaths().isEmpty() ? Urgency.REFUSED : Urgency.REFUSED_DEGRADED;
    }

    int getQueuedCount() {
        return queuedCount;
    }

    long getRetryCount() {
        return retryCount;
    }

    long getRecheckCount() {
        return watch.getRecheckCount();
    }

    boolean isWarmingUp() {
        return isWarmingUp;
    }

    /** The links of a child's new leader are unknown until its neighbours have reported its tokens. */
    void onSessionOpened(long nowNs) {
        linksConfirmedNs = nowNs + context.settings.deadlineNs() / 4;
    }

    void endWarmUp() {
        isWarmingUp = false;
    }

    /** The flow must have no update. */
    void submitFlow(Flow flow, long nowNs) {
        RefusalWatch.Proof proof = context.schedule.plannedRefusals.takeProof(flow);
        if (proof != null) {
            endDemand(flow);
            refuseDemand(
                    new FlowDemand(flow, computeRank(flow)),
                    proof.refused(),
                    proof.seenVersion(),
                    false,
                    Relief.NONE,
                    nowNs);
            return;
        }
        if (context.schedule.plannedRefusals.takeSinglePath(flow)) {
            // Few of these find a standby, so no grant waits for them, and they hold nothing until they do.
            endDemand(flow);
            FlowTask.of(flow).relief = new Relief(CapacityDeficit.NONE, true, true);
        }
        FlowDemand demand = getOrCreateDemand(flow, nowNs);
        if (!demand.isQueued()) {
            demand.queuedNs = nowNs;
            queuedCount++;
            allocator.submitDemand(demand);
        }
    }

    /** Has less urgent flows leave capacity for one that cannot start its update yet. */
    void parkFlow(Flow flow, long nowNs) {
        FlowDemand demand = getOrCreateDemand(flow, nowNs);
        dequeueDemand(demand);
        allocator.parkDemand(demand);
    }

    /** Has less urgent flows leave capacity for the standby of a flow that {@code update} reconnects with one path. */
    void expectStandby(Update update) {
        int rank = update.demand.getRank();
        FlowTask task = FlowTask.of(update.flow);
        if (update.isSinglePath
                && update.flow.isDiverse()
                && rank < Ranks.REPAIR_COUNT
                && task.demandedNs != FlowTask.NOT_DEMANDED
                && task.expectedStandby == null) {
            task.expectedStandby = new FlowDemand(update.flow, Ranks.toStandbyRank(rank));
            allocator.beginContention(task.expectedStandby, task.demandedNs);
            allocator.parkDemand(task.expectedStandby);
        }
    }

    private FlowDemand getOrCreateDemand(Flow flow, long nowNs) {
        FlowTask task = FlowTask.of(flow);
        int rank = computeRank(flow);
        if (task.demand != null && task.demand.isCurrent(rank) && !task.demand.isRefused()) {
            return task.demand;
        }
        endDemand(flow);
        if (task.expectedStandby != null) {
            allocator.endDemand(task.expectedStandby);
            task.expectedStandby = null;
        }
        FlowDemand demand = new FlowDemand(flow, rank);
        task.demand = demand;
        task.demandedNs = Math.min(task.demandedNs, nowNs);
        // Most retries of a final refusal fail, so no flow waits for them.
        if (task.relief == null || !task.relief.wasFinal()) {
            allocator.beginContention(demand, task.demandedNs);
        }
        return demand;
    }

    void dequeueDemand(FlowDemand demand) {
        queuedCount -= demand.isQueued() ? 1 : 0;
        demand.queuedNs = FlowDemand.NOT_QUEUED;
    }

    /** Ends the flow's demand, if it has one, and releases its holds. */
    void endDemand(Flow flow) {
        FlowTask task = FlowTask.of(flow);
        FlowDemand demand = task.demand;
        if (demand != null) {
            dequeueDemand(demand);
            allocator.endDemand(demand);
            task.demand = null;
        }
    }

    /**
     * Has a demand without an update wait until it may fit.
     *
     * @param isTemporary the refusal rests on something that ends without a notice
     */
    void refuseDemand(
            FlowDemand demand, Step.Refused refused, long seenVersion, boolean isTemporary, Relief relief, long nowNs) {
        FlowTask.of(demand.flow).demand = demand;
        demand.update = null;
        context.window.releaseSlot(FlowTask.of(demand.flow));
        long lifetimeNs = isTemporary
                ? context.settings.deadlineNs() / 4
                : parent.environment().getRandom().nextLong(MIN_REFUSAL_LIFETIME_NS, MIN_REFUSAL_LIFETIME_NS * 3 / 2);
        if (refused.capacityLimited()) {
            context.shortageListener.run();
        }
        watch.watchRefusal(demand, refused, seenVersion, lifetimeNs, relief, nowNs);
    }

    void lendPremises(Negotiation negotiation, FlowDemand demand) {
        watch.lendPremises(negotiation, demand);
    }

    void scanRefusals(long nowNs) {
        context.schedule.plannedRefusals.expireProofs(nowNs);
        watch.scanRefusals(Integer.MAX_VALUE, nowNs);
        if (nowNs >= nextUnsubscribeNs) {
            nextUnsubscribeNs = nowNs + UNSUBSCRIBE_INTERVAL_NS;
            parent.children().getAll().stream()
                    .map(Child::getSession)
                    .filter(Objects::nonNull)
                    .forEach(session -> session.conditions.removeUnreadConditions());
        }
    }

    @Override
    public boolean isBlocked(FlowDemand demand) {
        return refusals.findAbsentEndDomain(demand.flow) != null;
    }

    @Override
    public boolean isAwaitingChild(FlowDemand demand, Refusal refusal, long nowNs) {
        Child endDomain = refusals.findAbsentEndDomain(demand.flow);
        if (isWarmingUp || endDomain != null) {
            return isWarmingUp || (endDomain != null && endDomain.isFailingOver(nowNs));
        }
        boolean needsAbsentChild = refusal.getReason() == RefusalReason.DOMAIN_UNAVAILABLE
                && parent.children().getAll().stream()
                        .anyMatch(child -> parent.network().isJoining(child, nowNs));
        // A liar can fail over again and again.
        return nowNs - FlowTask.of(demand.flow).demandedNs < context.settings.deadlineNs()
                && (needsAbsentChild || nowNs < linksConfirmedNs);
    }

    @Override
    public boolean lacksPaths(FlowDemand demand) {
        return !demand.flow.isCompliant();
    }

    @Override
    public int onRefusalFinal(FlowDemand demand, Refusal refusal) {
        Flow flow = demand.flow;
        FlowTask task = FlowTask.of(flow);
        if (demand.generation == task.generation) {
            refusals.publishFinalRefusal(flow, refusal, !isBlocked(demand));
            task.demandedNs = FlowTask.NOT_DEMANDED;
        }
        return Ranks.computeRank(getRefusedUrgency(flow), flow.getPriority());
    }

    @Override
    public void onRelieved(FlowDemand demand, Relief relief) {
        if (demand.generation == FlowTask.of(demand.flow).generation) {
            retryCount++;
            if (relief.wasFinal()) {
                endDemand(demand.flow);
            }
            context.schedule.retryFlow(demand.flow, relief);
        }
    }
}
