package io.bulkhead.controller;

import java.util.BitSet;

/** The numbers of the inventory elements on which a group's stored flows depend. */
public record InventoryUsage(BitSet domains, BitSet boundaryLinks, BitSet endpoints, BitSet switches, BitSet links) {
    public InventoryUsage() {
        this(new BitSet(), new BitSet(), new BitSet(), new BitSet(), new BitSet());
    }
}
