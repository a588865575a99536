package io.bulkhead.controller.parent.allocation;

import com.google.common.math.IntMath;
import com.google.common.primitives.Longs;
import io.bulkhead.allocation.Negotiation;
import io.bulkhead.allocation.Shortage;
import io.bulkhead.allocation.Step;
import io.bulkhead.controller.parent.allocation.Demand.State;
import io.bulkhead.controller.parent.child.NetworkChanges;
import io.bulkhead.controller.parent.child.ParentContext;
import io.bulkhead.controller.parent.child.Session;
import io.bulkhead.controller.parent.state.Timing;
import io.bulkhead.model.Refusal;
import io.bulkhead.model.RefusalReason;
import io.bulkhead.replication.TokenBucket;
import io.bulkhead.routing.Ranks;
import it.unimi.dsi.fastutil.ints.Int2IntOpenHashMap;
import java.math.RoundingMode;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.function.IntPredicate;
import org.jspecify.annotations.Nullable;

/**
 * The refused demands. Each keeps its failed search as the proof. When a part of that lapses, the search is repeated
 * without it, which needs no round, and the demand is relieved only if that finds a candidate.
 *
 * <p>A refusal is provisional while the holds that it met may still be released. The demand keeps its rank meanwhile.
 */
public final class RefusalWatch<T extends Demand> {
    public interface Listener<T> {
        /** Returns false if a refusal leaves the flow as it is, so that it need not be provisional. */
        boolean lacksPaths(T demand);

        /** Returns whether no search can succeed, whatever else changes. */
        boolean isBlocked(T demand);

        /** Returns whether a child that is expected soon may lift the refusal. */
        boolean isAwaitingChild(T demand, Refusal refusal, long nowNs);

        /** The refusal is no longer provisional. Returns the demand's rank from now on. */
        int onRefusalFinal(T demand, Refusal refusal);

        /** The demand is parked, and may fit. */
        void onRelieved(T demand, Relief relief);
    }

    /**
     * Why a refused demand may fit.
     *
     * @param shortage what is still true of the refusal
     * @param cause see {@link ReliefCauses}
     * @param isCapacity capacity has become free, in the same topology
     */
    public record Relief(Shortage shortage, int cause, boolean isCapacity, boolean wasFinal) {
        public static final Relief NONE = new Relief(Shortage.NONE, ReliefCauses.NONE, false, false);
    }

    private static final long MIN_SCAN_INTERVAL_NS = 50 * Timing.MS;
    private static final long MAX_SCAN_INTERVAL_NS = 500 * Timing.MS;

    /** Testing a refusal takes about 0.25 us, so scans take at most a twentieth of the time up to 100,000 refusals. */
    private static final long SCAN_INTERVAL_PER_REFUSAL_NS = 5_000;

    private static final long UNSUBSCRIBE_INTERVAL_NS = 5_000 * Timing.MS;

    /** With two lags of the children: the time from the release of a hold until a scan has seen its effect. */
    private static final long REPORT_DELAY_NS = 100 * Timing.MS;

    /**
     * Thousands of demands may wait for capacity in a child that is enough for one. They are relieved in batches, each four
     * times the last, and the later ones usually find their conditions true again.
     */
    private static final int FIRST_BATCH_SIZE = 4;

    private static final long BATCH_INTERVAL_NS = 150 * Timing.MS;
    private static final int LAST_BATCH_INDEX = 3;
    /** For all retries after freed capacity together: 512 negotiations at once, and then 1,000 a second. */
    private static final int SHARED_BURST_COUNT = 512 * ReliefCauses.NEGOTIATION_COST;

    private static final long SHARED_INTERVAL_NS = Timing.MS / ReliefCauses.NEGOTIATION_COST;

    /** A longer lag of the children is the parent's own backlog, and lowers that rate in proportion. */
    private static final long MAX_IDLE_LAG_NS = 60 * Timing.MS;

    private static final long NOT_DUE = Long.MAX_VALUE;

    /** One refusal, until its demand ends. */
    static final class Entry<T extends Demand> {
        private final RefusalWatch<T> watch;
        private final T demand;
        private final long refusedNs;
        private final long expiryNs;

        private final Refusal refusal;

        private Shortage shortage;

        /** The {@link NetworkChanges#getVersion} before the search that found {@link #shortage}. */
        private long seenVersion;

        private boolean mayHaveMetHolds;
        private boolean isFinal;
        private int cause = ReliefCauses.NONE;
        private boolean hasCapacityCause;

        /** What each token of its latest retry has cost the shared budget. */
        private long sharedWeight;

        private long dueNs = NOT_DUE;

        private Entry(
                RefusalWatch<T> watch,
                T demand,
                Step.Refused refused,
                long seenVersion,
                long refusedNs,
                long expiryNs) {
            this.watch = watch;
            this.demand = demand;
            this.seenVersion = seenVersion;
            this.refusedNs = refusedNs;
            this.expiryNs = expiryNs;
            refusal = refused.refusal();

            shortage = refused.shortage();
        }

        void onRechecked(Step step, long nowNs) {
            watch.applyRecheck(this, step, nowNs);
        }

        private boolean hasEnded() {
            return demand.refusal != this;
        }
    }

    private final ParentContext parent;
    private final Allocator<T> allocator;
    private final Listener<T> listener;
    private final ReliefCauses causes;

    /** Oldest first. */
    private final List<Entry<T>> entries = new ArrayList<>();

    /** By rank, for one scan. */
    private final long[] @Nullable [] availableKbps = new long[Ranks.COUNT][];

    private final TokenBucket sharedBudget = new TokenBucket(SHARED_BURST_COUNT, SHARED_INTERVAL_NS);
    private long nextScanNs;
    private long scannedPolicyVersion;
    private long nextUnsubscribeNs;
    private long recheckCount;

    public RefusalWatch(ParentContext parent, Allocator<T> allocator, Listener<T> listener) {
        this.parent = parent;
        this.allocator = allocator;
        this.listener = listener;
        causes = new ReliefCauses(parent);
        nextScanNs = parent.getTimeNs();
        nextUnsubscribeNs = nextScanNs;
    }

    public long getRecheckCount() {
        return recheckCount;
    }

    /**
     * Releases the demand's holds, and watches {@code refused}.
     *
     * @param seenVersion the {@link NetworkChanges#getVersion} before the negotiation
     * @param lifetimeNs after this time the demand is relieved in any case
     * @param relief what had led to the negotiation
     */
    public void watchRefusal(
            T demand, Step.Refused refused, long seenVersion, long lifetimeNs, Relief relief, long nowNs) {
        allocator.endDemand(demand);

        Entry<T> entry = new Entry<>(this, demand, refused, seenVersion, nowNs, nowNs + lifetimeNs);
        entry.mayHaveMetHolds =
                (refused.capacityLimited() || refused.refusal().getReason() == RefusalReason.SEARCH_LIMIT)
                        && !relief.wasFinal()
                        && listener.lacksPaths(demand)
                        && allocator.unresolved.hadCompetitor(demand);
        entries.add(entry);
        demand.refusal = entry;
        demand.isAwaitingChild = listener.isAwaitingChild(demand, entry.refusal, nowNs);
        suspendDemand(demand);
        // This subscribes to the conditions.
        int unused = entry.shortage.findRelievedDomain(parent.children()::isConditionTrue);
        finalizeIfSettled(entry, true, nowNs);
    }

    /** The negotiation that {@code relief} has led to was not in vain. */
    public void recordSuccess(Relief relief) {
        causes.refundNegotiation(relief.cause());
        sharedBudget.addTokens(relief.isCapacity() ? ReliefCauses.NEGOTIATION_COST : 0);
    }

    private void suspendDemand(T demand) {
        demand.negotiation = null;
        demand.step = null;
        allocator.setState(demand, State.REFUSED);
    }

    private void finalizeIfSettled(Entry<T> entry, boolean mayHoldsChange, long nowNs) {
        T demand = entry.demand;
        if (!entry.isFinal
                && !(entry.mayHaveMetHolds && demand.isContending && mayHoldsChange)
                && !listener.isAwaitingChild(demand, entry.refusal, nowNs)) {
            entry.isFinal = true;
            allocator.unresolved.endContention(demand);
            demand.rank = listener.onRefusalFinal(demand, entry.refusal);
        }
    }

    /** Tests the refusals, if that is due. It must precede the step's searches. */
    public void scanRefusals(long nowNs) {
        if (nowNs < nextScanNs && scannedPolicyVersion == parent.changes().getPolicyVersion()) {
            return;
        }
        scannedPolicyVersion = parent.changes().getPolicyVersion();

        entries.removeIf(Entry::hasEnded);
        long settledNs = nowNs - REPORT_DELAY_NS - 2 * parent.deadlines().getMedianLagNs();
        int activeRank = allocator.unresolved.findActiveRank(settledNs);
        Arrays.fill(availableKbps, null);
        List<Entry<T>> relieved = new ArrayList<>();
        for (Entry<T> entry : entries) {
            T demand = entry.demand;
            if (demand.state != State.REFUSED) {
                continue;
            }
            entry.cause = nowNs >= entry.expiryNs ? ReliefCauses.OBSOLETE : findCause(entry, element -> true);
            if (entry.cause == ReliefCauses.OBSOLETE
                    || (entry.cause != ReliefCauses.NONE && !listener.isBlocked(demand))) {
                relieved.add(entry);
            } else {
                entry.dueNs = NOT_DUE;
                // Requests never stop arriving, so only a repair waits for all that are as urgent.
                finalizeIfSettled(
                        entry,
                        entry.refusedNs >= settledNs || (demand.rank < Ranks.REPAIR_COUNT && activeRank <= demand.rank),
                        nowNs);
            }
        }
        startRechecks(relieved, nowNs);
        unsubscribeConditions(nowNs);
        nextScanNs = nowNs
                + Longs.constrainToRange(
                        entries.size() * SCAN_INTERVAL_PER_REFUSAL_NS, MIN_SCAN_INTERVAL_NS, MAX_SCAN_INTERVAL_NS);
    }

    private int findCause(Entry<T> entry, IntPredicate filter) {
        int rank = entry.demand.rank;
        long[] rankKbps = availableKbps[rank];
        if (rankKbps == null) {
            rankKbps = allocator.copyAvailableKbps(rank);
            availableKbps[rank] = rankKbps;
        }
        return causes.findCause(entry.shortage, entry.seenVersion, entry.demand.bandwidthKbps, rankKbps, filter);
    }

    private void startRechecks(List<Entry<T>> relieved, long nowNs) {
        relieved.sort(Comparator.<Entry<T>>comparingInt(entry -> entry.demand.rank)
                .thenComparingInt(entry -> entry.demand.bandwidthKbps));
        Int2IntOpenHashMap countsByCause = new Int2IntOpenHashMap();
        for (Entry<T> entry : relieved) {
            entry.hasCapacityCause = entry.cause != ReliefCauses.OBSOLETE && !causes.isTopologyNewer(entry.seenVersion);
            if (entry.dueNs == NOT_DUE) {
                int position = entry.hasCapacityCause ? countsByCause.addTo(entry.cause, 1) : 0;
                int batchIndex = IntMath.log2(Math.max(1, 4 * position / FIRST_BATCH_SIZE), RoundingMode.FLOOR) / 2;
                entry.dueNs = nowNs + Math.min(batchIndex, LAST_BATCH_INDEX) * BATCH_INTERVAL_NS;
            }
        }
        // When a budget is short, final refusals take turns, or those that fail again and again would starve the lower
        // ranks.
        relieved.sort(Comparator.comparingLong(entry -> entry.isFinal ? entry.dueNs : Long.MIN_VALUE));
        long weight = Math.max(1, parent.deadlines().getMedianLagNs() / MAX_IDLE_LAG_NS);
        for (Entry<T> entry : relieved) {
            boolean isDue = entry.dueNs <= nowNs && (!entry.hasCapacityCause || sharedBudget.hasToken(nowNs));
            if (isDue && !causes.hasBudget(entry.cause, nowNs)) {
                entry.cause = findCause(entry, element -> causes.hasBudget(element, nowNs));
            }
            if (isDue && entry.cause != ReliefCauses.NONE) {
                entry.dueNs = NOT_DUE;
                entry.sharedWeight = entry.hasCapacityCause ? weight : 0;
                sharedBudget.chargeTokens(entry.sharedWeight * ReliefCauses.NEGOTIATION_COST, nowNs);
                causes.chargeRetry(entry.cause, nowNs);
                startRecheck(entry);
            } else {
                finalizeIfSettled(entry, true, nowNs);
            }
        }
    }

    private void startRecheck(Entry<T> entry) {
        entry.shortage = entry.cause == ReliefCauses.OBSOLETE
                ? Shortage.NONE
                : entry.shortage.retainPremises(
                        parent.children()::isConditionTrue, !causes.isTopologyNewer(entry.seenVersion));
        entry.seenVersion = parent.changes().getVersion();
        Negotiation recheck = entry.shortage.createRecheck();
        if (recheck == null) {
            relieveDemand(entry);
        } else {
            recheckCount++;
            allocator.beginNegotiation(entry.demand, recheck);
        }
    }

    /** A new reason needs a negotiation too, since the premises that have lapsed may explain it. */
    private void applyRecheck(Entry<T> entry, Step step, long nowNs) {
        if (step instanceof Step.Refused refused && refused.refusal().equals(entry.refusal)) {
            causes.refundNegotiation(entry.cause);
            sharedBudget.addTokens(entry.sharedWeight * (ReliefCauses.NEGOTIATION_COST - 1));
            entry.shortage = refused.shortage();
            suspendDemand(entry.demand);
            finalizeIfSettled(entry, true, nowNs);
        } else {
            relieveDemand(entry);
        }
    }

    private void relieveDemand(Entry<T> entry) {
        entry.demand.refusal = null;
        entry.demand.negotiation = null;
        allocator.parkDemand(entry.demand);
        listener.onRelieved(
                entry.demand, new Relief(entry.shortage, entry.cause, entry.hasCapacityCause, entry.isFinal));
    }

    private void unsubscribeConditions(long nowNs) {
        if (nowNs >= nextUnsubscribeNs) {
            nextUnsubscribeNs = nowNs + UNSUBSCRIBE_INTERVAL_NS;
            parent.children().getAll().forEach(child -> {
                Session session = child.getSession();
                if (session != null) {
                    session.conditions.removeUnreadConditions();
                }
            });
        }
    }
}
