package io.bulkhead.controller.parent.state;

import io.bulkhead.routing.BoundaryTopology;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntArrays;
import it.unimi.dsi.fastutil.ints.IntLinkedOpenHashSet;
import it.unimi.dsi.fastutil.ints.IntList;
import it.unimi.dsi.fastutil.ints.IntOpenHashSet;
import it.unimi.dsi.fastutil.ints.IntSet;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.stream.IntStream;

/**
 * The domains that one route visits, by {@linkplain BoundaryTopology#getLeafCount leaf number}. Faults are charged to
 * these, so that a domain in a region is contained as one without a region is. A region that has named none of its
 * domains stands for them.
 */
public final class RouteLeaves {
    public static final int NO_LINK = -1;

    /** Longer than the interval at which a region repeats an impairment. */
    private static final long LOCATION_LIFETIME_NS = 2_500 * Timing.MS;

    private final BoundaryTopology topology;
    private final Route route;
    private final long nowNs;
    private final IntArrayList leaves = new IntArrayList();

    /** By index in {@link Route#domains}, and one more: the position of that visit's first domain in {@link #leaves}. */
    private final int[] starts;

    public RouteLeaves(BoundaryTopology topology, Route route, long nowNs) {
        this.topology = topology;
        this.route = route;
        this.nowNs = nowNs;
        starts = new int[route.domains.length + 1];
        int[] named = route.record.getDomainsCount() == 0
                ? IntArrays.EMPTY_ARRAY
                : route.record.getDomainsList().stream()
                        .mapToInt(topology::findLeaf)
                        .filter(leaf -> leaf != BoundaryTopology.NO_DOMAIN)
                        .toArray();
        for (int index = 0, position = 0; index < route.domains.length; index++) {
            while (position < named.length && topology.getOwner(named[position]) == route.domains[index]) {
                leaves.add(named[position++]);
            }
            if (leaves.size() == starts[index]) {
                leaves.add(route.domains[index]);
            }
            starts[index + 1] = leaves.size();
        }
    }

    public IntList getLeaves() {
        return leaves;
    }

    /** Records that {@code region} has located a fault at {@code ids}. Returns whether that names a further domain. */
    public boolean addLocation(int region, List<String> ids) {
        IntSet located = new IntOpenHashSet(getLocatedLeaves());
        boolean hasGrown = false;
        for (String id : ids) {
            int leaf = topology.findLeaf(id);
            hasGrown |= leaves.contains(leaf) && topology.getOwner(leaf) == region && located.add(leaf);
        }
        route.locatedLeaves = located;
        route.locatedNs = nowNs;
        return hasGrown;
    }

    private IntSet getLocatedLeaves() {
        return route.locatedNs > nowNs - LOCATION_LIFETIME_NS ? route.locatedLeaves : IntSet.of();
    }

    private boolean isLocated(int position) {
        return getLocatedLeaves().contains(leaves.getInt(position));
    }

    /**
     * Returns the domains to charge with a fault from {@code route.domains[fromIndex]} to {@code domains[toIndex]}. A
     * region sees a fault between two of its domains, so if it has located none, the fault is next to its port.
     */
    public int[] listSuspects(int fromIndex, int toIndex) {
        IntSet suspects = new IntLinkedOpenHashSet();
        for (int index = fromIndex; !getLocatedLeaves().isEmpty() && index <= toIndex; index++) {
            addLocatedLeaves(route.domains[index], suspects);
            if (index < toIndex && (isLocated(starts[index + 1] - 1) || isLocated(starts[index + 1]))) {
                suspects.addAll(leaves.subList(starts[index + 1] - 1, starts[index + 1] + 1));
            }
        }
        if (suspects.isEmpty()) {
            suspects.addAll(
                    toIndex == fromIndex + 1
                            ? leaves.subList(starts[toIndex] - 1, starts[toIndex] + 1)
                            : leaves.subList(starts[fromIndex], starts[toIndex + 1]));
        }
        return suspects.toIntArray();
    }

    private void addLocatedLeaves(int region, IntSet suspects) {
        IntStream.range(0, leaves.size())
                .filter(this::isLocated)
                .map(leaves::getInt)
                .filter(leaf -> topology.getOwner(leaf) == region)
                .forEach(suspects::add);
    }

    /** Returns the link into {@code route.domains[index]}, or {@link #NO_LINK} if {@code suspects} lacks the domain after it. */
    public int findSuspectLink(int index, int[] suspects) {
        return index > 0 && IntList.of(suspects).contains(leaves.getInt(starts[index]))
                ? route.getPort(index - 1)
                : NO_LINK;
    }

    /**
     * Returns the children and the domains in them that could have caused or invented a loss that {@code
     * route.domains[toIndex]} has observed: any upstream of the observer may have shaped the packets.
     */
    public BitSet findPossibleCauses(int toIndex) {
        BitSet causes = new BitSet();
        Arrays.stream(route.domains, 0, toIndex + 1).forEach(causes::set);
        leaves.subList(0, starts[toIndex + 1]).forEach((int leaf) -> causes.set(leaf));
        if (route.record.getDomainsCount() == 0) {
            // The route is from 0.4.0 or was adopted, so its regions have had no chance to name their domains.
            IntStream.range(topology.getDomainCount(), topology.getLeafCount())
                    .filter(member -> causes.get(topology.getOwner(member)))
                    .forEach(causes::set);
        }
        return causes;
    }
}
