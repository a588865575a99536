package io.bulkhead.controller.parent.update;

import io.bulkhead.controller.parent.state.Flow;
import io.bulkhead.controller.parent.state.Path;
import io.bulkhead.controller.parent.state.Route;
import io.bulkhead.controller.parent.state.Timing;
import io.bulkhead.routing.BoundaryTopology;
import io.bulkhead.routing.Negotiation.Crossing;
import java.util.BitSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/**
 * The links by which one flow entered and left the regions at which it lost packets. The flow avoids them only if it can: the
 * cause may be a domain in the region, which the region's next leg between the same links avoids.
 */
final class SuspectLinks {
    /** After this many losses the link before the observer is excluded, as it is between domains, and the count restarts. */
    private static final int MAX_LOSS_COUNT = 3;

    private static final long LIFETIME_NS = 5_000 * Timing.MS;

    /** A small loss rate takes minutes to detect, and must not move the flow without end. */
    private static final long COUNT_LIFETIME_NS = 600_000 * Timing.MS;

    private static final int MAX_COMMON_COUNT = 3;

    private BitSet allLinks = new BitSet();
    private BitSet commonLinks = new BitSet();

    /** In the direction of the flow. */
    private final Set<Crossing> crossings = new LinkedHashSet<>();

    private boolean hasRepeatedLoss;
    private int lossCount;
    private long latestLossNs;

    /**
     * Takes a loss between {@code route.domains[fromIndex]} and {@code domains[toIndex]}. Returns false if no region is among them, or
     * if the regions have had their attempts.
     */
    static boolean recordLoss(
            BoundaryTopology topology, Path path, Route route, int fromIndex, int toIndex, long nowNs) {
        BitSet links = IntStream.rangeClosed(fromIndex, toIndex)
                .filter(index -> topology.isRegion(route.domains[index]))
                .flatMap(index -> IntStream.of(index - 1, index))
                .filter(index -> index >= 0 && index < route.links.length)
                .map(route::getPort)
                .collect(BitSet::new, BitSet::set, BitSet::or);
        FlowTask task = FlowTask.of(path.flow);
        SuspectLinks suspects = task.suspectLinks == null || nowNs - task.suspectLinks.latestLossNs > COUNT_LIFETIME_NS
                ? new SuspectLinks()
                : task.suspectLinks;
        if (links.isEmpty() || suspects.lossCount++ == MAX_LOSS_COUNT) {
            task.suspectLinks = null;
            return false;
        }
        List<Crossing> crossings = IntStream.rangeClosed(fromIndex, toIndex)
                .filter(index -> topology.isRegion(route.domains[index]))
                .mapToObj(index -> getCrossing(path, route, index))
                .toList();
        suspects.hasRepeatedLoss = nowNs - suspects.latestLossNs <= LIFETIME_NS && !suspects.allLinks.isEmpty();
        if (!suspects.hasRepeatedLoss) {
            suspects.crossings.clear();
            suspects.allLinks = (BitSet) links.clone();
            suspects.commonLinks = links;
        } else {
            suspects.allLinks.or(links);
            suspects.commonLinks.and(links);
        }
        suspects.crossings.addAll(crossings);
        suspects.latestLossNs = nowNs;
        task.suspectLinks = suspects;
        return true;
    }

    private static Crossing getCrossing(Path path, Route route, int index) {
        int entryLink = index == 0 ? Crossing.ENDPOINT : route.links[index - 1];
        int exitLink = index == route.links.length ? Crossing.ENDPOINT : route.links[index];
        return path.direction == path.flow
                ? new Crossing(route.domains[index], entryLink, exitLink)
                : new Crossing(route.domains[index], reverseLink(exitLink), reverseLink(entryLink));
    }

    private static int reverseLink(int link) {
        return link == Crossing.ENDPOINT ? link : link ^ 1;
    }

    /** Returns the crossings to avoid in successive searches, by region. One that loses packets again may have no other leg between the same ports. */
    static List<List<Crossing>> listAvoidedCrossings(Flow flow, long nowNs) {
        SuspectLinks suspects = FlowTask.of(flow).suspectLinks;
        return suspects == null || !suspects.hasRepeatedLoss || nowNs - suspects.latestLossNs > LIFETIME_NS
                ? List.of()
                : suspects.crossings.stream()
                        .collect(Collectors.groupingBy(Crossing::domain, TreeMap::new, Collectors.toList()))
                        .values()
                        .stream()
                        .limit(MAX_COMMON_COUNT)
                        .toList();
    }

    /**
     * Returns the sets of links to avoid in successive searches, the largest first. A link that had every loss either leads to the faulty
     * domain, or is one that the flow needs, so the later sets have at most one of those.
     */
    static List<BitSet> listAvoidedSets(Flow flow, long nowNs) {
        SuspectLinks suspects = FlowTask.of(flow).suspectLinks;
        if (suspects == null || nowNs - suspects.latestLossNs > LIFETIME_NS) {
            return List.of();
        }
        BitSet otherLinks = (BitSet) suspects.allLinks.clone();
        otherLinks.andNot(suspects.commonLinks);
        Set<BitSet> sets = new LinkedHashSet<>(List.of((BitSet) suspects.allLinks.clone()));
        for (BitSet base : List.of(otherLinks, new BitSet())) {
            suspects.commonLinks.stream().limit(MAX_COMMON_COUNT).forEach(link -> {
                BitSet links = (BitSet) base.clone();
                links.set(link);
                sets.add(links);
            });
            sets.add(base);
        }
        sets.removeIf(BitSet::isEmpty);
        return List.copyOf(sets);
    }
}
