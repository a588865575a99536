package io.bulkhead.controller.domain.allocation;

import io.bulkhead.controller.domain.state.Interior;
import io.bulkhead.protocol.Report;
import io.bulkhead.protocol.allocation.ReserveRow;
import io.bulkhead.routing.CapacityLedger;
import io.bulkhead.routing.Leg;
import io.bulkhead.routing.Ranks;
import it.unimi.dsi.fastutil.objects.ObjectArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The holds that more urgent flows may displace, the parent's and the domain's own, in one order for each link: by rank,
 * and then by age. The last is displaced first, and each has the bandwidth of those after it free.
 */
final class RevocableHolds {
    private static final int MIN_COMPACTION_SIZE = 16;

    private final CapacityLedger ledger;

    /** By directed link and rank, oldest first. They may include holds that are no longer revocable. */
    private final @Nullable ObjectArrayList<Hold>[] holders;

    /** By directed link: the least rank that has taken some of it since the last report. */
    private final int[] takenRanks;

    /** For each list of {@link #holders}: an upper bound of its {@link Hold#reportedFreeKbps}, which spares most lists a scan. */
    private final int[] maxReportedKbps;

    /** For each list of {@link #holders}: the size at which it next loses the holds that are no longer revocable. */
    private final int[] compactionSizes;

    private int holdCount;

    @SuppressWarnings("unchecked")
    RevocableHolds(Interior interior) {
        ledger = interior.router.getLedger();
        takenRanks = new int[2 * interior.graph.getLinkCount()];
        Arrays.fill(takenRanks, Ranks.COUNT);
        holders = (ObjectArrayList<Hold>[]) new ObjectArrayList<?>[takenRanks.length * Ranks.COUNT];
        maxReportedKbps = new int[holders.length];
        compactionSizes = new int[holders.length];
    }

    boolean isEmpty() {
        return holdCount == 0;
    }

    /** Returns whether a link that is too full for {@code row} has a less urgent hold. */
    boolean canDisplaceFor(ReserveRow row) {
        return !isEmpty() && ledger.canDisplaceFor(row.rank(), Integer.toUnsignedLong(row.bandwidthKbps()));
    }

    /** Follows the reservation of its legs. */
    void addHold(Hold hold) {
        hold.isRevocable = true;
        holdCount++;
        recordLegs(hold.legs, hold.rank);
        for (Leg leg : hold.legs) {
            ledger.changeRevocable(leg, hold.rank, hold.bandwidthKbps);
            for (int index = 0; index < leg.getLinkCount(); index++) {
                addHolder(leg.getLink(index) * Ranks.COUNT + hold.rank, hold);
            }
        }
    }

    private void addHolder(int listIndex, Hold hold) {
        ObjectArrayList<Hold> list = holders[listIndex];
        if (list == null) {
            list = new ObjectArrayList<>();
            holders[listIndex] = list;
        }
        if (list.size() >= compactionSizes[listIndex]) {
            list.removeIf(holder -> !holder.isRevocable);
            compactionSizes[listIndex] = 2 * list.size() + MIN_COMPACTION_SIZE;
        }
        list.add(hold);
        maxReportedKbps[listIndex] = Math.max(maxReportedKbps[listIndex], hold.reportedFreeKbps);
    }

    void removeHold(Hold hold) {
        if (hold.isRevocable) {
            hold.isRevocable = false;
            holdCount--;
            for (Leg leg : hold.legs) {
                ledger.changeRevocable(leg, hold.rank, -hold.bandwidthKbps);
            }
        }
    }

    /** Returns the last hold on {@code directedLink}, if it is less urgent than {@code rank}. */
    @Nullable
    Hold findVictim(int directedLink, int rank) {
        for (int victimRank = Ranks.COUNT - 1; victimRank > rank; victimRank--) {
            ObjectArrayList<Hold> list = holders[directedLink * Ranks.COUNT + victimRank];
            for (; list != null && !list.isEmpty(); list.pop()) {
                if (list.top().isRevocable) {
                    return list.top();
                }
            }
        }
        return null;
    }

    /** A flow of {@code rank} has reserved {@code legs}. */
    void recordLegs(List<Leg> legs, int rank) {
        for (Leg leg : legs) {
            for (int index = 0; index < leg.getLinkCount(); index++) {
                takenRanks[leg.getLink(index)] = Math.min(takenRanks[leg.getLink(index)], rank);
            }
        }
    }

    /** Keeps the free bandwidth that the parent knows for each hold a lower bound, after more urgent flows have taken its links. */
    void addLoweredFreeBandwidths(Report.Builder report) {
        for (int link = 0; link < takenRanks.length; link++) {
            if (takenRanks[link] < Ranks.COUNT) {
                addLoweredFreeBandwidths(link, takenRanks[link], report);
                takenRanks[link] = Ranks.COUNT;
            }
        }
    }

    private void addLoweredFreeBandwidths(int link, int takenRank, Report.Builder report) {
        for (int rank = takenRank + 1; rank < Ranks.COUNT; rank++) {
            int listIndex = link * Ranks.COUNT + rank;
            List<Hold> list = holders[listIndex];
            long leastFreeKbps = ledger.getResidualKbps(link) + ledger.getRevocableKbps(rank)[link];
            if (list == null || leastFreeKbps >= maxReportedKbps[listIndex]) {
                continue;
            }
            long freeKbps = ledger.getResidualKbps(link) + ledger.getRevocableKbps(rank - 1)[link];
            maxReportedKbps[listIndex] = 0;
            for (Hold hold : list) {
                if (hold.isRevocable) {
                    freeKbps -= hold.bandwidthKbps;
                    if (Math.max(0, freeKbps) < hold.reportedFreeKbps) {
                        hold.reportedFreeKbps = Integer.highestOneBit((int) Math.max(0, freeKbps));
                        report.putLoweredFreeKbps(hold.flowKey, hold.reportedFreeKbps);
                    }
                    maxReportedKbps[listIndex] = Math.max(maxReportedKbps[listIndex], hold.reportedFreeKbps);
                }
            }
        }
    }
}
