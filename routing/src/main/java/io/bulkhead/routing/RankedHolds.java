package io.bulkhead.routing;

import com.google.common.collect.Iterables;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntList;
import it.unimi.dsi.fastutil.objects.ObjectLinkedOpenHashSet;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.IntToLongFunction;

/** Revocable holds on directed links, in the order in which they get capacity: by rank, and then the narrowest first. */
public final class RankedHolds<T extends RankedHolds.Hold> implements Iterable<T> {
    /** Its values must not change while it is in the table. */
    public interface Hold {
        /** See {@link RankedHolds#computeOrder}. */
        int getOrder();

        int[] getLinks();

        /** Returns those of its links on which its end would free capacity. */
        default int[] getRevocableLinks() {
            return getLinks();
        }

        long getBandwidthKbps();
    }

    /** While a real flow changes, an overlay briefly counts it twice. So a lower capacity displaces a hold only after this time. */
    private static final long CAPACITY_DELAY_NS = 400_000_000;

    private final NavigableMap<Integer, Set<T>> holdsByOrder = new TreeMap<>();

    /** The revocable sums of those holds, by directed link. */
    private final NavigableMap<Integer, long[]> loadsByOrder = new TreeMap<>();

    private final long[] heldKbps;

    // By directed link: the highest capacity in the present and in the previous period of CAPACITY_DELAY_NS.
    private long[] peaksKbps;
    private long[] previousPeaksKbps;

    private long periodEndNs = Long.MIN_VALUE;

    @SuppressWarnings("UnusedVariable") // Keeps the compiler from removing the reads.
    private int prefetchedSum;

    public RankedHolds(int directedLinkCount) {
        peaksKbps = new long[directedLinkCount];
        previousPeaksKbps = peaksKbps;
        heldKbps = new long[directedLinkCount];
    }

    public static int computeOrder(int rank, long bandwidthKbps) {
        return rank * Integer.SIZE + Ranks.getBandwidthClass(bandwidthKbps);
    }

    public void add(T hold) {
        holdsByOrder
                .computeIfAbsent(hold.getOrder(), unused -> new ObjectLinkedOpenHashSet<>())
                .add(hold);
        addLoad(hold, hold.getBandwidthKbps());
    }

    /** Returns whether the table had {@code hold}. */
    public boolean remove(T hold) {
        Set<T> holds = holdsByOrder.get(hold.getOrder());
        boolean isRemoved = holds != null && holds.remove(hold);
        if (isRemoved) {
            addLoad(hold, -hold.getBandwidthKbps());
        }
        return isRemoved;
    }

    private void addLoad(T hold, long changeKbps) {
        long[] loadsKbps = loadsByOrder.computeIfAbsent(hold.getOrder(), unused -> new long[heldKbps.length]);
        for (int link : hold.getRevocableLinks()) {
            loadsKbps[link] += changeKbps;
        }
        for (int link : hold.getLinks()) {
            heldKbps[link] += changeKbps;
        }
    }

    public long getHeldKbps(int directedLink) {
        return heldKbps[directedLink];
    }

    /** Adds to {@code sumsKbps}, by directed link, the holds that a request of {@code order} may displace. */
    public void addLessUrgentKbps(int order, long[] sumsKbps) {
        for (long[] loadsKbps : loadsByOrder.tailMap(order, false).values()) {
            for (int link = 0; link < sumsKbps.length; link++) {
                sumsKbps[link] += loadsKbps[link];
            }
        }
    }

    /** Returns the least urgent holds without which the others are within the {@code capacityKbps} of each link. */
    public List<T> findExcess(IntToLongFunction capacityKbps, long nowNs) {
        if (nowNs >= periodEndNs) {
            periodEndNs = nowNs + CAPACITY_DELAY_NS;
            previousPeaksKbps = peaksKbps;
            peaksKbps = new long[heldKbps.length];
        }
        long[] excessKbps = new long[heldKbps.length];
        IntList fullLinks = new IntArrayList();
        for (int link = 0; link < excessKbps.length; link++) {
            peaksKbps[link] = Math.max(peaksKbps[link], capacityKbps.applyAsLong(link));
            excessKbps[link] = heldKbps[link] - Math.max(peaksKbps[link], previousPeaksKbps[link]);
            if (excessKbps[link] > 0) {
                fullLinks.add(link);
            }
        }
        List<T> excess = new ArrayList<>();
        loadsByOrder.descendingMap().forEach((order, loadsKbps) -> {
            if (fullLinks.intStream().anyMatch(link -> excessKbps[link] > 0 && loadsKbps[link] > 0)) {
                Objects.requireNonNull(holdsByOrder.get(order)).stream()
                        .filter(hold -> tryRelieve(hold, excessKbps))
                        .forEachOrdered(excess::add);
            }
        });
        return excess;
    }

    private static boolean tryRelieve(Hold hold, long[] excessKbps) {
        boolean isOnFullLink = false;
        int[] links = hold.getRevocableLinks();
        for (int link : links) {
            isOnFullLink |= excessKbps[link] > 0;
        }
        for (int index = 0; isOnFullLink && index < links.length; index++) {
            excessKbps[links[index]] -= hold.getBandwidthKbps();
        }
        return isOnFullLink;
    }

    /** As {@link #iterator}. A loop that only reads the holds overlaps their cache misses, which one with work in it does not. */
    public List<T> listPrefetchedHolds() {
        List<T> holds = new ArrayList<>();
        holdsByOrder.values().forEach(holds::addAll);
        for (int index = 0; index < holds.size(); index++) {
            prefetchedSum += holds.get(index).getLinks().length;
        }
        return holds;
    }

    /** The most urgent hold comes first. */
    @Override
    public Iterator<T> iterator() {
        return Iterables.concat(holdsByOrder.values()).iterator();
    }
}
