package io.bulkhead.controller.parent.allocation;

import io.bulkhead.allocation.CapacityDeficit;
import io.bulkhead.allocation.Cut;
import io.bulkhead.allocation.Negotiation;
import io.bulkhead.allocation.PremisePool;
import io.bulkhead.allocation.Step;
import io.bulkhead.controller.parent.allocation.Demand.State;
import io.bulkhead.controller.parent.child.NetworkChanges;
import io.bulkhead.controller.parent.child.ParentContext;
import io.bulkhead.controller.parent.state.Timing;
import io.bulkhead.model.Refusal;
import io.bulkhead.model.RefusalReason;
import io.bulkhead.routing.Ranks;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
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
     * @param isCapacity the retry competes for the last capacity, so it {@linkplain Allocator#deferHolds defers its holds}
     */
    public record Relief(CapacityDeficit shortage, boolean isCapacity, boolean wasFinal) {
        public static final Relief NONE = new Relief(CapacityDeficit.NONE, false, false);
    }

    /** A refusal that holds in any ledger in which its cut does, and in the network of {@code seenVersion}. */
    public record Proof(Step.Refused refused, long seenVersion) {}

    private static final long MIN_SCAN_INTERVAL_NS = 50 * Timing.MS;

    /** Keeps the scans at a few percent of the controller's time. */
    private static final long SCAN_INTERVAL_PER_ENTRY_NS = 8_000;

    /** With two rounds of the refused demand: the time from the release of a hold until a scan has seen its effect. */
    private static final long REPORT_DELAY_NS = 100 * Timing.MS;

    /**
     * The retries of flows that have a path only fill the allocator up to this many demands. More would meet each other's
     * holds, and lengthen every step and round of the repairs.
     */
    private static final int MAX_ACTIVE_DEMAND_COUNT = 1_024;

    /** In each scan, so that no liar stops the retries by keeping the allocator busy. */
    private static final int MIN_RETRY_COUNT = 32;

    private static final long MAX_TRUSTED_AGE_NS = 10_000 * Timing.MS;

    private static final long NOT_LAPSED = Long.MAX_VALUE;

    /** Final refusals take turns, or those that fail again and again would starve the less urgent ones. */
    private static final Comparator<Entry<?>> RETRY_ORDER = Comparator.<Entry<?>>comparingLong(
                    entry -> entry.isFinal ? entry.lapsedNs : Long.MIN_VALUE)
            .thenComparingInt(entry -> entry.rank)
            .thenComparingInt(entry -> entry.bandwidthKbps);

    /** One refusal, until its demand ends. It has all that a scan reads, which saves a cache miss for each field of another object. */
    static final class Entry<T extends Demand> {
        private final RefusalWatch<T> watch;
        private final T demand;
        private final Refusal refusal;
        private final int bandwidthKbps;
        private final long refusedNs;
        private final long expiryNs;
        private final long reportDelayNs;
        private int rank;
        private CapacityDeficit shortage = CapacityDeficit.NONE;
        private Cut cut = Cut.NONE;

        /** The {@link NetworkChanges#getVersion} before the search that found {@link #shortage}. */
        private long seenVersion;

        private boolean mayHaveMetHolds;
        private boolean isFinal;
        private boolean hasCapacityCause;

        /** Since when its proof has been incomplete. */
        private long lapsedNs = NOT_LAPSED;

        private Entry(RefusalWatch<T> watch, T demand, Refusal refusal, long refusedNs, long expiryNs) {
            this.watch = watch;
            this.demand = demand;
            this.refusal = refusal;
            this.refusedNs = refusedNs;
            this.expiryNs = expiryNs;
            bandwidthKbps = demand.bandwidthKbps;
            rank = demand.rank;
            reportDelayNs = REPORT_DELAY_NS + 2 * demand.lastRoundNs;
        }

        void onRechecked(Step step, long nowNs) {
            watch.applyRecheck(this, step, nowNs);
        }

        private boolean hasEnded() {
            return demand.refusal != this;
        }
    }

    private final ParentContext parent;
    private final NetworkChanges changes;
    private final Cut.ConditionTest conditions;
    private final Allocator<T> allocator;
    private final Listener<T> listener;
    private final RetryLimits limits;
    private final PremisePool pool = new PremisePool();

    /** Oldest first. */
    private final List<Entry<T>> entries = new ArrayList<>();

    /** By rank, for one scan. */
    private final long[] @Nullable [] availableKbps = new long[Ranks.COUNT][];

    private long nextScanNs;
    private long recheckCount;

    public RefusalWatch(ParentContext parent, Allocator<T> allocator, Listener<T> listener) {
        this.parent = parent;
        this.allocator = allocator;
        this.listener = listener;
        changes = parent.changes();
        conditions = parent.children()::isConditionTrue;
        limits = new RetryLimits(parent);
        nextScanNs = parent.getTimeNs();
    }

    public long getRecheckCount() {
        return recheckCount;
    }

    /** Returns null unless {@code demand} is refused, and is not being searched again. */
    public @Nullable Proof findProof(T demand) {
        Entry<?> entry = demand.refusal;
        return entry == null || demand.state != State.REFUSED
                ? null
                : new Proof(new Step.Refused(entry.refusal, entry.shortage, false), entry.seenVersion);
    }

    /** Lets a new negotiation of {@code demand} use what the refusals have learned. */
    public void lendPremises(Negotiation negotiation, T demand) {
        negotiation.borrowPremises(pool, demand.rank);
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
        Entry<T> entry = new Entry<>(this, demand, refused.refusal(), nowNs, nowNs + lifetimeNs);
        entry.seenVersion = seenVersion;
        entry.mayHaveMetHolds =
                (refused.capacityLimited() || refused.refusal().getReason() == RefusalReason.SEARCH_LIMIT)
                        && !relief.wasFinal()
                        && listener.lacksPaths(demand)
                        && allocator.unresolved.hadCompetitor(demand);
        entries.add(entry);
        demand.wasRefused = true;
        demand.refusal = entry;
        demand.isAwaitingChild = listener.isAwaitingChild(demand, entry.refusal, nowNs);
        suspendDemand(entry, refused.shortage(), nowNs);
    }

    private void suspendDemand(Entry<T> entry, CapacityDeficit shortage, long nowNs) {
        T demand = entry.demand;
        entry.shortage = shortage;
        entry.cut = shortage.cut;
        demand.negotiation = null;
        allocator.setState(demand, State.REFUSED);
        // This subscribes to the conditions.
        entry.cut.findLapses(conditions, parent.ledger().getResidualsKbps(), null);
        // The requests of a flow that has its paths exclude the impaired links.
        if (listener.lacksPaths(demand)) {
            pool.addPremises(shortage, Math.min(demand.rank, Ranks.FIRST_BACKGROUND));
        }
        finalizeIfSettled(entry, true, nowNs);
    }

    private void finalizeIfSettled(Entry<T> entry, boolean mayHoldsChange, long nowNs) {
        T demand = entry.demand;
        if (!entry.isFinal
                && !(entry.mayHaveMetHolds && demand.isContending && mayHoldsChange)
                && !listener.isAwaitingChild(demand, entry.refusal, nowNs)) {
            entry.isFinal = true;
            allocator.unresolved.endContention(demand);
            demand.rank = listener.onRefusalFinal(demand, entry.refusal);
            entry.rank = demand.rank;
        }
    }

    /** Tests the refusals, if that is due, and searches up to {@code maxCount} again. It must precede the step's searches. */
    public void scanRefusals(int maxCount, long nowNs) {
        if (nowNs < nextScanNs) {
            return;
        }
        entries.removeIf(Entry::hasEnded);
        nextScanNs = nowNs + Math.max(MIN_SCAN_INTERVAL_NS, entries.size() * SCAN_INTERVAL_PER_ENTRY_NS);
        if (pool.hasPremises()) {
            allocator.awaitSearches();
            pool.publishPremises(conditions, nowNs);
        }
        long[] lastActiveNs = allocator.unresolved.listLastActiveTimesNs(nowNs);
        Arrays.fill(availableKbps, null);
        List<Entry<T>> lapsed = new ArrayList<>();
        for (Entry<T> entry : entries) {
            if (entry.demand.state != State.REFUSED) {
                continue;
            }
            if (nowNs >= entry.expiryNs || (hasLapsed(entry) && !isBlocked(entry.demand))) {
                entry.lapsedNs = Math.min(entry.lapsedNs, nowNs);
                lapsed.add(entry);
            } else {
                entry.lapsedNs = NOT_LAPSED;
                // Requests never stop arriving, so only a repair waits for all that are as urgent.
                long changedNs = Math.max(
                        entry.refusedNs, entry.rank < Ranks.REPAIR_COUNT ? lastActiveNs[entry.rank] : Long.MIN_VALUE);
                finalizeIfSettled(entry, changedNs >= nowNs - entry.reportDelayNs, nowNs);
            }
        }
        startRechecks(lapsed, maxCount, nowNs);
    }

    private boolean isBlocked(T demand) {
        return !(parent.network().isAvailable(demand.sourceDomain)
                        && parent.network().isAvailable(demand.destinationDomain))
                && listener.isBlocked(demand);
    }

    /** It reads every condition, which keeps them subscribed. */
    private boolean hasLapsed(Entry<T> entry) {
        return entry.cut.findLapses(conditions, getAvailableKbps(entry.rank), null)
                || changes.getTopologyVersion() > entry.seenVersion;
    }

    private long[] getAvailableKbps(int rank) {
        long[] rankKbps = availableKbps[rank];
        if (rankKbps == null) {
            rankKbps = allocator.copyAvailableKbps(rank);
            availableKbps[rank] = rankKbps;
        }
        return rankKbps;
    }

    private void startRechecks(List<Entry<T>> lapsed, int maxCount, long nowNs) {
        lapsed.sort(RETRY_ORDER);
        limits.beginScan(maxCount, nowNs);
        int remainingCount = Math.max(MIN_RETRY_COUNT, MAX_ACTIVE_DEMAND_COUNT - allocator.countActiveDemands());
        for (Entry<T> entry : lapsed) {
            boolean isLimited = isLimited(entry, nowNs);
            if (limits.isExhausted() || (isLimited && remainingCount == 0) || !tryStartRetry(entry, nowNs)) {
                finalizeIfSettled(entry, true, nowNs);
            } else if (isLimited) {
                remainingCount--;
            }
        }
    }

    /** A refusal that has expired, has met no shortage, or may have got its domain back is likely to be false. It waits a deadline at most. */
    private boolean isLimited(Entry<T> entry, long nowNs) {
        boolean mayHaveDomain = entry.refusal.getReason() == RefusalReason.DOMAIN_UNAVAILABLE
                && changes.getTopologyVersion() > entry.seenVersion;
        boolean isOverdue = (nowNs >= entry.expiryNs || entry.shortage.isEmpty() || mayHaveDomain)
                && nowNs - entry.lapsedNs >= parent.getSettings().deadlineNs();
        return !Ranks.lacksPath(entry.rank) && !isOverdue;
    }

    private boolean tryStartRetry(Entry<T> entry, long nowNs) {
        if (nowNs >= entry.expiryNs && limits.tryAdmitExpiry()) {
            limits.admitSearch(-1);
            // A child that has lied may never report the end of its conditions.
            boolean isTrusted = nowNs - entry.refusedNs < MAX_TRUSTED_AGE_NS;
            entry.hasCapacityCause = false;
            relieveDemand(entry, isTrusted ? entry.shortage.retainPremises(conditions, false) : CapacityDeficit.NONE);
            return true;
        }
        int element = changes.findChangedElement(entry.seenVersion, limits::hasShare);
        if (element >= 0) {
            limits.admitSearch(element);
        } else if (!limits.tryAdmitSearch(entry.cut, conditions, getAvailableKbps(entry.rank))) {
            return false;
        }
        startRecheck(entry);
        return true;
    }

    private void startRecheck(Entry<T> entry) {
        entry.lapsedNs = NOT_LAPSED;
        entry.hasCapacityCause = changes.getTopologyVersion() <= entry.seenVersion;
        entry.shortage = entry.shortage
                .retainPremises(conditions, entry.hasCapacityCause)
                .admitDomains(domain -> changes.isAdmittedSince(domain, entry.seenVersion));
        entry.seenVersion = changes.getVersion();
        Negotiation recheck = entry.shortage.createRecheck();
        if (recheck == null) {
            relieveDemand(entry, entry.shortage);
        } else {
            recheckCount++;
            lendPremises(recheck, entry.demand);
            allocator.beginNegotiation(entry.demand, recheck);
        }
    }

    /** A new reason needs a negotiation too, since the premises that have lapsed may explain it. */
    private void applyRecheck(Entry<T> entry, Step step, long nowNs) {
        if (step instanceof Step.Refused refused && refused.refusal().equals(entry.refusal)) {
            suspendDemand(entry, refused.shortage(), nowNs);
        } else {
            relieveDemand(entry, entry.shortage);
        }
    }

    private void relieveDemand(Entry<T> entry, CapacityDeficit shortage) {
        entry.demand.refusal = null;
        entry.demand.negotiation = null;
        allocator.parkDemand(entry.demand);
        // In a large shortage, few changes of the topology help, and few expired refusals were false.
        boolean isInLargeShortage = entries.size() > MAX_ACTIVE_DEMAND_COUNT
                && entry.isFinal
                && !Ranks.lacksPath(entry.rank)
                && !entry.shortage.isEmpty();
        listener.onRelieved(
                entry.demand, new Relief(shortage, entry.hasCapacityCause || isInLargeShortage, entry.isFinal));
    }
}
