package io.bulkhead.routing;

import com.google.common.primitives.Ints;
import it.unimi.dsi.fastutil.ints.Int2LongArrayMap;
import it.unimi.dsi.fastutil.ints.Int2LongMap;
import java.util.Arrays;
import java.util.List;
import java.util.function.Supplier;

/** The unreserved capacity of each directed interior link. It admits nothing itself: a residual may be negative. */
public final class CapacityLedger {
    /** Subtracted from the residual of a link that one search must not use. No credit compensates for it. */
    static final long EXCLUSION_KBPS = 1L << 60;

    final long[] residualsKbps;

    /** The number of corrections that have depended on these residuals. */
    long shortageCount;

    /** By switch: the reservations of the legs that start or end there. */
    final long[] terminatedKbps;

    /** The residuals of the ledger that this one follows, when it last did. */
    private final long[] baseResidualsKbps;

    /** By directed link: the paths that a silent switch may still use. They can exceed its capacity. */
    private final int[] stalePathCounts;

    /** By rank and directed link: the reservations of less urgent flows that can still be revoked. */
    private final long[][] revocableKbps;

    CapacityLedger(InteriorGraph graph) {
        revocableKbps = new long[Ranks.COUNT][2 * graph.getLinkCount()];
        terminatedKbps = new long[graph.getSwitchCount()];
        stalePathCounts = new int[2 * graph.getLinkCount()];
        residualsKbps = new long[2 * graph.getLinkCount()];
        Arrays.setAll(residualsKbps, directedLink -> graph.capacitiesKbps[directedLink >> 1]);
        baseResidualsKbps = residualsKbps.clone();
    }

    /** Makes this an overlay of {@code base}: its residuals become those of {@code base}, less its own reservations. */
    public void followBase(CapacityLedger base) {
        if (!Arrays.equals(baseResidualsKbps, base.residualsKbps)) {
            for (int link = 0; link < residualsKbps.length; link++) {
                residualsKbps[link] += base.residualsKbps[link] - baseResidualsKbps[link];
                baseResidualsKbps[link] = base.residualsKbps[link];
            }
        }
    }

    public void reserve(Leg leg, long bandwidthKbps) {
        terminatedKbps[leg.getStartSwitch()] += bandwidthKbps;
        terminatedKbps[leg.getEndSwitch()] += bandwidthKbps;
        for (int link : leg.links) {
            residualsKbps[link] -= bandwidthKbps;
        }
    }

    public void release(Leg leg, long bandwidthKbps) {
        reserve(leg, -bandwidthKbps);
    }

    /** Changes the part of the reservations on {@code leg} that flows more urgent than {@code rank} may displace. */
    public void changeRevocable(Leg leg, int rank, long changeKbps) {
        changeRevocable(leg.links, rank, changeKbps);
    }

    public void changeRevocable(int[] directedLinks, int rank, long changeKbps) {
        for (int urgentRank = 0; urgentRank < rank; urgentRank++) {
            for (int link : directedLinks) {
                revocableKbps[urgentRank][link] += changeKbps;
            }
        }
    }

    /** Returns, by directed link, what a flow of {@code rank} may displace. The caller must not change it. */
    public long[] getRevocableKbps(int rank) {
        return revocableKbps[Ints.constrainToRange(rank, 0, Ranks.COUNT - 1)];
    }

    /** Returns false if {@link #runByRank} would leave every link that lacks {@code bandwidthKbps} as it is. */
    public boolean canDisplaceFor(int rank, long bandwidthKbps) {
        long[] extraKbps = getRevocableKbps(rank);
        for (int link = 0; link < residualsKbps.length; link++) {
            if (residualsKbps[link] < bandwidthKbps && extraKbps[link] > 0) {
                return true;
            }
        }
        return false;
    }

    /** Runs {@code search}, on any router with this ledger, with what a flow of {@code rank} may displace counted as free. */
    public <T> T runByRank(int rank, Supplier<T> search) {
        return runWithExtra(getRevocableKbps(rank), search);
    }

    /** Runs {@code search}, on any router with this ledger, as if each directed link had {@code extraKbps} more. */
    public <T> T runWithExtra(long[] extraKbps, Supplier<T> search) {
        addResiduals(extraKbps, 1);
        try {
            return search.get();
        } finally {
            addResiduals(extraKbps, -1);
        }
    }

    private void addResiduals(long[] changesKbps, int sign) {
        for (int link = 0; link < residualsKbps.length; link++) {
            residualsKbps[link] += sign * changesKbps[link];
        }
    }

    public void changeStalePathCount(Leg leg, int change) {
        for (int link : leg.links) {
            stalePathCounts[link] += change;
        }
    }

    public boolean hasStalePaths(int directedLink) {
        return stalePathCounts[directedLink] > 0;
    }

    /** Runs {@code action} with {@code credits}, which are those of one direction of {@code load}, counted as free. */
    <T> T runWithCredits(InteriorCondition.Load load, List<Reservation> credits, Supplier<T> action) {
        if (credits.isEmpty()) {
            return action.get();
        }
        for (Reservation credit : credits) {
            release(credit.leg(), credit.bandwidthKbps());
        }
        Int2LongMap savedResidualsKbps = new Int2LongArrayMap();
        for (Reservation credit : credits) {
            if (load.keepsReservations() && credit.bandwidthKbps() >= load.bandwidthKbps()) {
                for (int link : credit.leg().links) {
                    if (residualsKbps[link] < load.bandwidthKbps()
                            && residualsKbps[link] > -EXCLUSION_KBPS / 2
                            && !hasStalePaths(link)) {
                        savedResidualsKbps.put(link, residualsKbps[link]);
                        residualsKbps[link] = load.bandwidthKbps();
                    }
                }
            }
        }
        try {
            return action.get();
        } finally {
            for (Int2LongMap.Entry saved : savedResidualsKbps.int2LongEntrySet()) {
                residualsKbps[saved.getIntKey()] = saved.getLongValue();
            }
            for (Reservation credit : credits) {
                reserve(credit.leg(), credit.bandwidthKbps());
            }
        }
    }

    public long getResidualKbps(int directedLink) {
        return residualsKbps[directedLink];
    }
}
