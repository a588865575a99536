package io.bulkhead.routing;

import it.unimi.dsi.fastutil.ints.Int2LongLinkedOpenHashMap;
import it.unimi.dsi.fastutil.ints.Int2LongMap;
import it.unimi.dsi.fastutil.ints.Int2LongMaps;
import java.util.Iterator;

/**
 * The interior links that lacked capacity for a request of the parent, so that a domain can say when a retry may succeed
 * without naming them. It has at most one entry for each directed link and {@link #getBandwidthClass}.
 */
public final class ShortageWatch {
    private final CapacityLedger ledger;

    /** By link and class: the least residual at which one of the requests would have fitted. */
    private final Int2LongMap thresholdsKbps = new Int2LongLinkedOpenHashMap();

    long correctionCount;

    ShortageWatch(CapacityLedger ledger) {
        this.ledger = ledger;
    }

    /** Records that a request for {@code bandwidthKbps} needs {@code deficitKbps} more than the link has now. */
    void watchLink(int directedLink, long bandwidthKbps, long deficitKbps) {
        if (deficitKbps > CapacityLedger.EXCLUSION_KBPS / 2) {
            // The link was excluded for a full switch, which the caller watches.
            return;
        }
        int key = directedLink * Integer.SIZE + getBandwidthClass(bandwidthKbps);
        thresholdsKbps.mergeLong(key, ledger.getResidualKbps(directedLink) + deficitKbps, Math::min);
    }

    /** Removes the entries whose link has room, and returns their classes as a bit mask. */
    int takeUnblockedClasses() {
        int classes = 0;
        for (Iterator<Int2LongMap.Entry> entries = Int2LongMaps.fastIterator(thresholdsKbps); entries.hasNext(); ) {
            Int2LongMap.Entry entry = entries.next();
            if (ledger.getResidualKbps(entry.getIntKey() / Integer.SIZE) >= entry.getLongValue()) {
                classes |= 1 << (entry.getIntKey() % Integer.SIZE);
                entries.remove();
            }
        }
        return classes;
    }

    /** Returns the bit that stands for {@code bandwidthKbps} in a child's {@code unblocked_bandwidths}. */
    public static int getBandwidthClass(long bandwidthKbps) {
        return Math.min(Integer.SIZE - 1, Long.SIZE - 1 - Long.numberOfLeadingZeros(bandwidthKbps | 1));
    }
}
