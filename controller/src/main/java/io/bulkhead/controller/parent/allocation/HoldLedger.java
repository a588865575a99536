package io.bulkhead.controller.parent.allocation;

import com.google.common.primitives.Ints;
import io.bulkhead.controller.parent.state.BoundaryLedger;
import io.bulkhead.controller.parent.state.FlowRules;
import io.bulkhead.routing.Ranks;
import it.unimi.dsi.fastutil.ints.IntArrays;
import java.util.function.IntToLongFunction;
import org.jspecify.annotations.Nullable;

/**
 * The holds on boundary links, by rank. A demand sees the holds of less urgent ranks as free, so the holds together may
 * exceed a link. Only a grant reaches the {@link BoundaryLedger}, and it is tested against that.
 */
final class HoldLedger {
    private final BoundaryLedger ledger;

    /** By directed link and rank: the holds of that rank and of the more urgent ones. Null for a link without holds so far. */
    private final long[] @Nullable [] heldKbps;

    HoldLedger(BoundaryLedger ledger) {
        this.ledger = ledger;
        heldKbps = new long[ledger.getResidualsKbps().length][];
    }

    /** Returns, by directed link, the residual less the holds of {@code rank} and of the more urgent ranks. */
    long[] copyAvailableKbps(int rank) {
        long[] availableKbps = ledger.copyResidualsKbps();
        for (int link = 0; link < availableKbps.length; link++) {
            availableKbps[link] -= getHeldKbps(link, rank);
        }
        return availableKbps;
    }

    boolean isFor(BoundaryLedger other) {
        return ledger.equals(other);
    }

    int getLinkCount() {
        return heldKbps.length;
    }

    private long getHeldKbps(int link, int rank) {
        long[] byRank = heldKbps[link];
        return byRank == null || rank < 0 ? 0 : byRank[rank];
    }

    /** Replaces the demand's links by {@code links}. If they no longer have room, it returns false, and nothing is held. */
    boolean tryHold(Demand demand, int[] links) {
        release(demand);
        demand.heldLinks = demand.reverseKey == 0 ? links : Ints.concat(links, FlowRules.reverseLinks(links));
        if (!hasRoom(demand, demand.rank, 0)) {
            demand.heldLinks = IntArrays.EMPTY_ARRAY;
            return false;
        }
        addHold(demand, demand.bandwidthKbps);
        return true;
    }

    void release(Demand demand) {
        replaceLinks(demand, IntArrays.EMPTY_ARRAY);
    }

    /** Tests no capacity. */
    void replaceLinks(Demand demand, int[] links) {
        addHold(demand, -demand.bandwidthKbps);
        demand.heldLinks = links;
        addHold(demand, demand.bandwidthKbps);
    }

    private void addHold(Demand demand, long bandwidthKbps) {
        for (int link : demand.heldLinks) {
            long[] byRank = heldKbps[link];
            if (byRank == null) {
                byRank = new long[Ranks.COUNT];
                heldKbps[link] = byRank;
            }
            for (int rank = demand.rank; rank < byRank.length; rank++) {
                byRank[rank] += bandwidthKbps;
            }
        }
    }

    /** Returns whether the demand's links have room for it beside the holds up to {@code maxRank}, and {@code marginKbps} more. */
    boolean hasRoom(Demand demand, int maxRank, long marginKbps) {
        return hasRoom(demand, link -> getHeldKbps(link, maxRank) + marginKbps);
    }

    /** Returns whether each of the demand's links has room for it beside its {@code takenKbps}. */
    boolean hasRoom(Demand demand, IntToLongFunction takenKbps) {
        int[] links = demand.heldLinks;
        int forwardCount = demand.reverseKey == 0 ? links.length : links.length / 2;
        for (int index = 0; index < links.length; index++) {
            int link = links[index];
            long roomKbps = ledger.getResidualsKbps()[link] - takenKbps.applyAsLong(link);
            if (roomKbps < demand.bandwidthKbps
                    && Math.max(0, roomKbps) + demand.getCreditKbps(link, index >= forwardCount)
                            < demand.bandwidthKbps) {
                return false;
            }
        }
        return true;
    }
}
