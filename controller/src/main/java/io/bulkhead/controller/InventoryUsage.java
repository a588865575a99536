package io.bulkhead.controller;

import io.bulkhead.protocol.DrainList;
import java.util.BitSet;
import java.util.Set;
import java.util.TreeSet;

/** The numbers of the inventory elements on which a group's stored flows depend, and the IDs of those that it has drained. */
public record InventoryUsage(
        BitSet domains, BitSet boundaryLinks, BitSet endpoints, BitSet switches, BitSet links, Set<String> drainedIds) {
    public InventoryUsage() {
        this(new BitSet(), new BitSet(), new BitSet(), new BitSet(), new BitSet(), new TreeSet<>());
    }

    public void addDrains(DrainList drains) {
        drains.getDrainsList()
                .forEach(drain -> drainedIds.add(drain.getElement().getId()));
    }
}
