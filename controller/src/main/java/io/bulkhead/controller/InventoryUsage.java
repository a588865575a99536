package io.bulkhead.controller;

import it.unimi.dsi.fastutil.ints.Int2LongOpenHashMap;
import java.util.BitSet;
import java.util.List;

/**
 * The numbers of the inventory elements on which a group's stored flows depend.
 *
 * @param reservedKbps by directed link: a parent's boundary links, or a domain's interior ones
 */
public record InventoryUsage(
        BitSet domains,
        BitSet boundaryLinks,
        BitSet endpoints,
        BitSet switches,
        BitSet links,
        Int2LongOpenHashMap reservedKbps) {
    public InventoryUsage() {
        this(new BitSet(), new BitSet(), new BitSet(), new BitSet(), new BitSet(), new Int2LongOpenHashMap());
    }

    public void addReservation(List<Integer> directedLinks, long bandwidthKbps) {
        directedLinks.forEach(link -> reservedKbps.addTo(link, bandwidthKbps));
    }

    /** Returns the reservation of the link's busier direction. */
    public long getReservedKbps(int linkNumber) {
        return Math.max(reservedKbps.get(2 * linkNumber), reservedKbps.get(2 * linkNumber + 1));
    }
}
