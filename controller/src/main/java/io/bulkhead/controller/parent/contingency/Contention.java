package io.bulkhead.controller.parent.contingency;

import io.bulkhead.controller.parent.allocation.Allocator;
import io.bulkhead.routing.Ranks;
import it.unimi.dsi.fastutil.ints.Int2LongArrayMap;
import it.unimi.dsi.fastutil.ints.Int2LongMap;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.IntStream;

/**
 * The allocator's rule for a grant, applied to the entries of an activation: an entry is contested if more urgent,
 * unresolved demands that have no holds could fill one of its links. Its flow is then negotiated with them.
 */
final class Contention {
    /** The entries that one domain's word has left unresolved count for at most this many of the plan's mean bandwidth. */
    private static final int ENTRIES_PER_DOMAIN = 16;

    /** The entries that a few more rejections would contest. They wait for the last Ready. */
    final BitSet tightSlots = new BitSet();

    private final Plan plan;

    /** By domain: the least free bandwidth of its entries that it has not listed. */
    private final Int2LongMap otherFreeKbps = new Int2LongArrayMap();

    /** By {@link Entry#blamedDomain} and rank. */
    private final Map<Integer, long[]> unresolvedKbps = new TreeMap<>();

    /** By slot: the least that the entry and the more urgent holds leave free on one of its links, as far as is known. */
    private final long[] freeKbps;

    private final BitSet admittedSlots = new BitSet();
    private long admittedKbps;
    private long widestKbps;
    private long tightKbps;

    Contention(Plan plan, Allocator<?> engineAllocator) {
        this.plan = plan;
        freeKbps = new long[plan.getSlotCount()];
        Arrays.setAll(getUnresolvedKbps(Entry.ANY_DOMAIN), engineAllocator::getUnresolvedKbps);
    }

    private long[] getUnresolvedKbps(int blamedDomain) {
        return unresolvedKbps.computeIfAbsent(blamedDomain, unused -> new long[Ranks.REPAIR_COUNT]);
    }

    void addUnresolved(Entry entry, int blamedDomain) {
        widestKbps = Math.max(widestKbps, entry.bandwidthKbps);
        getUnresolvedKbps(blamedDomain)[entry.rank] += entry.bandwidthKbps;
    }

    void addAdmitted(Entry entry, long boundaryFreeKbps) {
        admittedSlots.set(entry.slot);
        freeKbps[entry.slot] = boundaryFreeKbps;
        admittedKbps += entry.bandwidthKbps;
        widestKbps = Math.max(widestKbps, entry.bandwidthKbps);
    }

    private long computeAllowanceKbps() {
        return Math.max(widestKbps, ENTRIES_PER_DOMAIN * admittedKbps / Math.max(1, admittedSlots.cardinality()));
    }

    /** Ends the admission. Returns the free bandwidth with which an entry stays uncontested, whatever one domain rejects. */
    long endAdmission() {
        tightKbps = sumMoreUrgentKbps()[Ranks.REPAIR_COUNT] + computeAllowanceKbps();
        IntStream.range(0, freeKbps.length)
                .filter(slot -> freeKbps[slot] < tightKbps)
                .forEach(tightSlots::set);
        return tightKbps + widestKbps;
    }

    void addFreeBandwidth(int slot, long interiorFreeKbps) {
        freeKbps[slot] = Math.min(freeKbps[slot], interiorFreeKbps);
        if (interiorFreeKbps < tightKbps) {
            tightSlots.set(slot);
        }
    }

    void setOtherFreeBandwidth(int domain, long leastKbps) {
        otherFreeKbps.put(domain, leastKbps);
    }

    /** Returns, for each rank and one more, the unresolved bandwidth of the more urgent ranks. */
    private long[] sumMoreUrgentKbps() {
        long[] sumsKbps = new long[Ranks.REPAIR_COUNT + 1];
        long allowanceKbps = computeAllowanceKbps();
        unresolvedKbps.forEach((cause, ranksKbps) -> {
            long sumKbps = 0;
            for (int rank = 0; rank < ranksKbps.length; rank++) {
                sumKbps += ranksKbps[rank];
                sumsKbps[rank + 1] += cause == Entry.NO_DOMAIN ? sumKbps : Math.min(sumKbps, allowanceKbps);
            }
        });
        return sumsKbps;
    }

    /** Returns the contested ones of {@code slots}. */
    BitSet findContestedSlots(BitSet slots) {
        long[] marginsKbps = sumMoreUrgentKbps();
        long maxMarginKbps = marginsKbps[Ranks.REPAIR_COUNT];
        otherFreeKbps.forEach((domain, leastKbps) -> {
            if (leastKbps < maxMarginKbps) {
                plan.slotsByDomain[domain].stream().forEach(slot -> addFreeBandwidth(slot, leastKbps));
            }
        });
        BitSet contested = new BitSet();
        slots.stream()
                .filter(slot ->
                        freeKbps[slot] < maxMarginKbps && freeKbps[slot] < marginsKbps[plan.getEntry(slot).heldRank])
                .forEach(contested::set);
        return contested;
    }
}
