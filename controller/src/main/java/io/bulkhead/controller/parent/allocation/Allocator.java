package io.bulkhead.controller.parent.allocation;

import com.google.common.collect.Lists;
import io.bulkhead.allocation.BlockSearch;
import io.bulkhead.allocation.CutLedger;
import io.bulkhead.allocation.RoundSearch;
import io.bulkhead.allocation.Step;
import io.bulkhead.allocation.TopologyView;
import io.bulkhead.controller.parent.allocation.Demand.State;
import io.bulkhead.controller.parent.child.ParentContext;
import io.bulkhead.controller.parent.child.Round;
import io.bulkhead.controller.parent.child.Session;
import io.bulkhead.controller.parent.state.BoundaryLedger;
import io.bulkhead.protocol.Reserve;
import io.bulkhead.routing.Ranks;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Objects;
import java.util.function.IntToLongFunction;
import java.util.function.Supplier;
import java.util.function.ToIntFunction;
import org.jspecify.annotations.Nullable;

/**
 * Gives out the capacity of one ledger. In each step it searches the waiting {@link Demand}s in the order of rank, holds
 * boundary links, asks the children for legs, and grants the demands that have all their legs.
 *
 * <p>A hold can be revoked until its grant. An agreed demand waits for that while more urgent, unresolved demands could
 * fill one of its links, but for one deadline at most. See journal/allocator.md.
 */
public final class Allocator<T extends Demand> {
    /** Its methods run on the controller's thread. */
    public interface Listener<T> {
        /** It is the turn of a submitted demand. Returns its negotiation, or null after ending, parking or refusing it. */
        default @Nullable RoundSearch startDemand(T demand, long nowNs) {
            throw new IllegalStateException("a demand was submitted without a negotiation");
        }

        /**
         * {@code step} is final, and the demand keeps its holds in the children. After {@link Step.Agreed}, the boundary
         * links are free for it only during this call.
         */
        void onFinished(T demand, Step step, long nowNs);

        /** A domain of the candidate has no session, or has ended the hold after the grant or too often. */
        void onDomainAbsent(T demand, int domain, long nowNs);

        /** Returns the negotiation for the first path alone, of a demand that {@link Demand#seeksPairBeforeSinglePath}. */
        default @Nullable RoundSearch startSinglePath(T demand) {
            throw new IllegalStateException("the demand seeks no pair before a single path");
        }

        default void onRoundAnswered(T demand, int lastDomain) {}

        /** The grant that follows has waited {@code waitNs} on the word of a transit domain. */
        default void onGrantDelayed(T demand, int domain, long waitNs) {}

        /** Returns the demand of the flow that has a direction with {@code flowKey}, if there is one. */
        default @Nullable T findDemand(long flowKey) {
            return null;
        }
    }

    /** Keeps a step short, whatever the domains answer. Each search counts as at least one node. */
    private static final int MAX_NODES_PER_STEP = 16_384;

    private static final int DEFERRED_SEARCHES_PER_TASK = 8;

    /** How often a disconnected flow's pair loses its capacity before the flow seeks one path, at its own rank. */
    private static final int MAX_PAIR_LOSS_COUNT = 2;

    final HoldLedger holds;
    final UnresolvedDemand unresolved;

    private final ParentContext parent;
    private final Listener<T> listener;

    /** Has no cuts for the ledger of a plan, whose holds the children's reports do not include. */
    private final CutLedger cuts;

    private final DemandQueue<T> queue = new DemandQueue<>();
    private final List<T> deferred = new ArrayList<>();

    /** Their deferred searches have finished. */
    private final List<T> searched = new ArrayList<>();

    private final GrantQueue<T> agreed;

    /** This allocator and its siblings, whose demands may displace each other. */
    private final List<Allocator<?>> family;

    private IntToLongFunction outsideDemandKbps = rank -> 0;
    private int remainingStartCount;

    public Allocator(ParentContext parent, BoundaryLedger ledger, Listener<T> listener) {
        this(
                parent,
                new HoldLedger(ledger),
                ledger.equals(parent.ledger()) ? parent.rounds().getCuts() : new CutLedger(0),
                new UnresolvedDemand(parent.topology().getDomainCount()),
                new ArrayList<>(),
                listener,
                parent.getSettings().deadlineNs());
    }

    private Allocator(
            ParentContext parent,
            HoldLedger holds,
            CutLedger cuts,
            UnresolvedDemand unresolved,
            List<Allocator<?>> family,
            Listener<T> listener,
            long maxGrantWaitNs) {
        this.holds = holds;
        this.unresolved = unresolved;
        this.family = family;
        family.add(this);
        this.parent = parent;
        this.listener = listener;

        this.cuts = cuts;

        agreed = new GrantQueue<>(holds, unresolved, maxGrantWaitNs, this::grantDemand, this::revokeHolds);
    }

    /** Returns an allocator for another kind of demand, which shares this one's holds and order of rank. */
    public <S extends Demand> Allocator<S> createSibling(Listener<S> siblingListener, long siblingMaxGrantWaitNs) {
        return new Allocator<>(parent, holds, cuts, unresolved, family, siblingListener, siblingMaxGrantWaitNs);
    }

    /** In a region: {@code sumMoreUrgentKbps} returns, for a rank, what the group above may ask for at more urgent ones. */
    public void setOutsideDemand(IntToLongFunction sumMoreUrgentKbps) {
        outsideDemandKbps = sumMoreUrgentKbps;
    }

    /** Returns, by directed boundary link, the bandwidth that a demand of {@code rank} may hold. */
    public long[] copyAvailableKbps(int rank) {
        return holds.copyAvailableKbps(rank);
    }

    /** Returns the bandwidth of the demands of {@code rank}, here and above, for which less urgent ones leave capacity. */
    public long getUnresolvedKbps(int rank) {
        return unresolved.getBandwidthKbps(rank)
                + outsideDemandKbps.applyAsLong(rank + 1)
                - outsideDemandKbps.applyAsLong(rank);
    }

    /** Has less urgent demands leave capacity for the new {@code demand}, until one deadline after {@code sinceNs}. */
    public void beginContention(T demand, long sinceNs) {
        unresolved.beginContention(demand, sinceNs + parent.getSettings().deadlineNs());
    }

    /** Queues a demand for {@link Listener#startDemand}. */
    public void submitDemand(T demand) {
        demand.negotiation = null;
        queueDemand(demand);
    }

    /**
     * Has a demand that holds nothing yet take its holds only once the children have agreed on a candidate. When thousands
     * compete for the last capacity, the holds of their bad candidates would make each of them find it taken.
     */
    public void deferHolds(T demand, boolean defersHolds) {
        demand.defersHolds = defersHolds;
    }

    /** Keeps the rank of a demand that has not started, and cannot be submitted yet. */
    public void parkDemand(T demand) {
        setState(demand, State.PARKED);
    }

    /** {@code demand} must be new, or have finished. */
    public void beginNegotiation(T demand, RoundSearch negotiation) {
        releaseHolds(demand);
        demand.setNegotiation(negotiation);
        demand.clearFreeBandwidths();
        queueDemand(demand);
    }

    /** After a refusal, searches again with higher limits, or returns false if the negotiation has them already. */
    public boolean extendLimits(T demand) {
        boolean isExtended = Objects.requireNonNull(demand.negotiation).extendLimits();
        if (isExtended) {
            queueDemand(demand);
        }
        return isExtended;
    }

    /** Releases all that the demand holds, and ignores its searches and rounds from now on. */
    public void endDemand(T demand) {
        releaseHolds(demand);
        demand.round = null;
        demand.refusal = null;
        demand.negotiation = null;
        setState(demand, State.IDLE);
    }

    void setState(Demand demand, State state) {
        unresolved.setState(demand, state, parent.getTimeNs());
    }

    private void queueDemand(T demand) {
        setState(demand, State.QUEUED);
        queue.add(demand);
    }

    private void releaseHolds(Demand demand) {
        holds.release(demand);
        setDomains(demand, Demand.NO_DOMAINS);
    }

    private void setDomains(Demand demand, BitSet domains) {
        BitSet previous = demand.domains;
        demand.domains = domains;
        for (int domain = previous.nextSetBit(0);
                domain >= 0 && !demand.holdsNothing();
                domain = previous.nextSetBit(domain + 1)) {
            Session session = domains.get(domain) ? null : parent.children().findSession(domain);
            if (session != null) {
                session.getOutbox().addReleasedHolds(demand.flowKey);
                if (demand.reverseKey != 0) {
                    session.getOutbox().addReleasedHolds(demand.reverseKey);
                }
            }
        }
    }

    /**
     * Starts up to {@code maxStartCount} submitted demands, runs the searches, and grants. Returns whether the next step
     * has more to search. No hold may be released later in this step, since children release before they reserve.
     */
    public boolean advanceDemands(Supplier<TopologyView> view, int maxStartCount, long nowNs) {
        // The parent's own backlog takes no rank away, but a refusal must be shown within two deadlines.
        unresolved.expireDemands(nowNs
                - Math.min(
                        parent.deadlines().getCongestionNs(),
                        parent.getSettings().deadlineNs() * 3 / 4));
        remainingStartCount = maxStartCount;
        searched.forEach(demand -> applyStep(demand, nowNs));
        searched.clear();
        new BlockSearch<>(new StepDriver(view, nowNs), parent.environment()::forkTask).runSearches(MAX_NODES_PER_STEP);
        startDeferredSearches();
        agreed.decideGrants(outsideDemandKbps, nowNs);
        return queue.peek(maxStartCount > 0) != null;
    }

    private void startDeferredSearches() {
        for (List<T> demands : Lists.partition(List.copyOf(deferred), DEFERRED_SEARCHES_PER_TASK)) {
            parent.environment()
                    .runUrgently(
                            () -> demands.forEach(
                                    demand -> demand.step = ((Step.Deferred) Objects.requireNonNull(demand.step))
                                            .search()
                                            .get()),
                            () -> searched.addAll(demands));
        }
        deferred.clear();
    }

    private void applyStep(T demand, long nowNs) {
        if (demand.state != State.SEARCHING) {
            return;
        }
        Step step = Objects.requireNonNull(demand.step);
        if (demand.hasLostHolds) {
            queueDemand(demand);
        } else if (step instanceof Step.Deferred) {
            deferred.add(demand);
        } else if (demand.refusal != null) {
            demand.refusal.onRechecked(step, nowNs);
        } else if (step instanceof Step.Ask ask) {
            sendRequests(demand, ask, nowNs);
        } else if (hasLegs(step) && demand.defersHolds) {
            releaseHolds(demand);
            demand.defersHolds = false;
            demand.hasLostHolds = true;
            queueDemand(demand);
        } else if (hasLegs(step) && !demand.isDryRun()) {
            setState(demand, State.AGREED);
            agreed.add(demand, nowNs);
        } else {
            setState(demand, State.IDLE);
            listener.onFinished(demand, step, nowNs);
        }
    }

    private static boolean hasLegs(Step step) {
        return step instanceof Step.Agreed
                || (step instanceof Step.Answered answered && answered.answer().getLegsCount() > 0);
    }

    private void sendRequests(T demand, Step.Ask ask, long nowNs) {
        if (!demand.holdsNothing() && !(holds.tryHold(demand, ask.directedLinks()) && cuts.hasRoom(ask.charge()))) {
            RoundSearch negotiation = Objects.requireNonNull(demand.negotiation);
            holds.release(demand);
            demand.capacityLossCount++;
            negotiation.discardHolds();
            negotiation.recordContention(holds.copyAvailableKbps(demand.holdRank));
            queueDemand(demand);
            return;
        }
        setDomains(demand, ask.domains());
        demand.dropFreeBandwidthsOutsideDomains();
        for (Step.DomainRequest request : ask.requests()) {
            if (parent.children().findSession(request.domain()) == null) {
                setState(demand, State.IDLE);
                listener.onDomainAbsent(demand, request.domain(), nowNs);
                return;
            }
        }
        Reserve.Builder template = Reserve.newBuilder()
                .setFlowKey(demand.flowKey)
                .setReverseFlowKey(demand.reverseKey)
                .setDryRun(demand.holdsNothing());
        demand.configureReserve(template.setRank(demand.holdRank));
        setState(demand, State.ASKED);
        demand.roundStartNs = nowNs;
        demand.round = parent.rounds()
                .beginRound(
                        template, ask.requests(), (round, lastDomain) -> onAnswered(demand, round, lastDomain), nowNs);
        if (!demand.holdsNothing()) {
            cuts.addCharge(ask.charge(), parent.rounds().getRoundCount());
        }
    }

    private void onAnswered(T demand, Round round, int lastDomain) {
        if (round.equals(demand.round)) {
            demand.round = null;
            demand.answeredRound = round;
            demand.lastRoundNs = parent.deadlines().getWaitNs(demand.roundStartNs);
            queueDemand(demand);
            listener.onRoundAnswered(demand, lastDomain);
        }
    }

    /** {@code domain} has ended its hold for {@code flowKey}. That affects only a demand that crosses it. */
    public void onHoldLost(long flowKey, int domain, long nowNs) {
        family.forEach(allocator -> allocator.revokeLostHold(flowKey, domain, nowNs));
    }

    private void revokeLostHold(long flowKey, int domain, long nowNs) {
        T demand = listener.findDemand(flowKey);
        // A request that the domain has yet to answer replaces the lost hold.
        if (demand == null
                || !demand.hasDomain(domain)
                || demand.findOutstandingDomain(other -> other == domain) >= 0) {
            return;
        }
        // A loss costs the flow a round. The time in the parent's queues is not the domain's fault.
        long deadlineNs = parent.getSettings().deadlineNs();
        long roundNs =
                demand.round == null ? demand.lastRoundNs : parent.deadlines().getWaitNs(demand.roundStartNs);
        if (demand.state == State.IDLE
                || demand.addLostTime(domain, Math.max(roundNs, deadlineNs / 16)) > deadlineNs * 3 / 4) {
            setState(demand, State.IDLE);
            listener.onDomainAbsent(demand, domain, nowNs);
        } else {
            revokeHolds(demand);
        }
    }

    /** {@code domain} has less free beside the flow's hold than it answered. That delays only a demand that crosses it. */
    void lowerFreeBandwidth(long flowKey, int domain, long freeKbps) {
        for (Allocator<?> allocator : family) {
            Demand demand = allocator.listener.findDemand(flowKey);
            if (demand != null && demand.hasDomain(domain)) {
                demand.addFreeBandwidth(domain, freeKbps);
            }
        }
    }

    /** Releases the holds of a demand that has not been granted, and has it searched again with what it has learned. */
    private void revokeHolds(T demand) {
        releaseHolds(demand);
        demand.capacityLossCount++;
        demand.hasLostHolds = true;
        demand.round = null;
        if (demand.state == State.ASKED || demand.state == State.AGREED) {
            queueDemand(demand);
        }
    }

    private void grantDemand(T demand) {
        Step step = Objects.requireNonNull(demand.step);
        holds.release(demand);
        setState(demand, State.IDLE);
        demand.negotiation = null;
        demand.step = null;
        if (demand.transitWaitEndNs > demand.agreedNs) {
            listener.onGrantDelayed(demand, demand.tightestTransitDomain, demand.transitWaitEndNs - demand.agreedNs);
        }
        listener.onFinished(demand, step, parent.getTimeNs());
    }

    /** The searches of one step. */
    private final class StepDriver implements BlockSearch.Driver<T> {
        private final Supplier<TopologyView> view;
        private final long nowNs;

        StepDriver(Supplier<TopologyView> view, long nowNs) {
            this.view = view;
            this.nowNs = nowNs;
        }

        /** The demands of one block have one rank. */
        @Override
        public List<T> pollDemands(int maxCount) {
            List<T> demands = new ArrayList<>(maxCount);
            for (T demand = queue.peek(remainingStartCount > 0);
                    demand != null
                            && demands.size() < maxCount
                            && (demands.isEmpty() || demand.rank == demands.get(0).rank);
                    demand = queue.peek(remainingStartCount > 0)) {
                queue.removeFirst(remainingStartCount > 0);
                setState(demand, State.SEARCHING);
                if (demand.negotiation == null) {
                    remainingStartCount--;
                    demand.setNegotiation(listener.startDemand(demand, nowNs));
                } else if (demand.holdRank != demand.rank && demand.capacityLossCount >= MAX_PAIR_LOSS_COUNT) {
                    releaseHolds(demand);
                    demand.setNegotiation(listener.startSinglePath(demand));
                }
                if (demand.negotiation != null) {
                    demands.add(demand);
                }
            }
            return demands;
        }

        @Override
        public ToIntFunction<T> createSearcher(List<T> demands) {
            TopologyView blockView = view.get();
            long[][] availableKbps = new long[Ranks.COUNT][];
            for (T demand : demands) {
                if (availableKbps[demand.holdRank] == null) {
                    availableKbps[demand.holdRank] = holds.copyAvailableKbps(demand.holdRank);
                }
            }
            CutLedger.Snapshot snapshot = cuts.createSnapshot();
            return demand -> demand.search(blockView, availableKbps[demand.holdRank], snapshot);
        }

        @Override
        public void admitDemand(T demand) {
            applyStep(demand, nowNs);
        }
    }
}
