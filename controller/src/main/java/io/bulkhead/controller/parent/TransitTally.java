package io.bulkhead.controller.parent;

import it.unimi.dsi.fastutil.longs.Long2IntMap;
import it.unimi.dsi.fastutil.longs.Long2IntOpenHashMap;

/** What became of the packets that its neighbours sent into one domain's transit legs, between two rounds of counters. */
final class TransitTally {
    /** A failure of one link or switch leaves more than this share of a domain's routes working. */
    private static final int MIN_SILENT_PER_DELIVERING_COUNT = 7;

    /** By leg ID: its routes that delivered a packet, less those that were sent one and delivered none. */
    private final Long2IntMap balancesByLeg = new Long2IntOpenHashMap();

    private int deliveringCount;
    private int silentCount;

    void addRoute(long legId, boolean hasDelivered) {
        balancesByLeg.mergeInt(legId, hasDelivered ? 1 : -1, Integer::sum);
        deliveringCount += hasDelivered ? 1 : 0;
        silentCount += hasDelivered ? 0 : 1;
    }

    boolean isMostlySilent() {
        return silentCount > MIN_SILENT_PER_DELIVERING_COUNT * deliveringCount;
    }

    boolean isDelivering(long legId) {
        return balancesByLeg.get(legId) > 0;
    }
}
