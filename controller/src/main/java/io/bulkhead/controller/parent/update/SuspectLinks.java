package io.bulkhead.controller.parent.update;

import io.bulkhead.allocation.Negotiation.Crossing;
import io.bulkhead.controller.parent.state.Flow;
import io.bulkhead.controller.parent.state.Path;
import io.bulkhead.controller.parent.state.Route;
import io.bulkhead.controller.parent.state.Timing;
import io.bulkhead.routing.BoundaryTopology;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collections;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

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
    private static final int MAX_HITTING_SET_COUNT = 12;

    private BitSet allLinks = new BitSet();
    private BitSet commonLinks = new BitSet();

    /** The links of each loss that {@link #allLinks} includes. */
    private final List<BitSet> linksByLoss = new ArrayList<>();

    /** In the direction of the flow. */
    private final Set<Crossing> crossings = new LinkedHashSet<>();

    /** For each loss: every crossing of the regions of {@link #crossings}. A region's report does not say which of them has lost packets. */
    private final List<List<Crossing>> crossingsByLoss = new ArrayList<>();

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
        List<Crossing> crossings = IntStream.rangeClosed(fromIndex, toIndex)
                .filter(index -> topology.isRegion(route.domains[index]))
                .mapToObj(index -> getCrossing(path, route, index))
                .toList();
        // A liar with several ports has as many routes, so a prompt loss at a new crossing does not count.
        boolean isNewCrossing = nowNs - suspects.latestLossNs <= LIFETIME_NS
                && !suspects.crossings.isEmpty()
                && !suspects.crossings.containsAll(crossings)
                && suspects.linksByLoss.size() < 2 * MAX_LOSS_COUNT;
        if (crossings.isEmpty() || (!isNewCrossing && suspects.lossCount++ == MAX_LOSS_COUNT)) {
            task.suspectLinks = null;
            return false;
        }
        if (nowNs - suspects.latestLossNs > LIFETIME_NS || suspects.linksByLoss.isEmpty()) {
            suspects.crossings.clear();
            suspects.linksByLoss.clear();
            suspects.crossingsByLoss.clear();
            suspects.allLinks = (BitSet) links.clone();
            suspects.commonLinks = (BitSet) links.clone();
        } else {
            suspects.allLinks.or(links);
            suspects.commonLinks.and(links);
        }
        suspects.linksByLoss.add(links);
        suspects.crossings.addAll(crossings);
        suspects.crossingsByLoss.add(IntStream.range(0, route.domains.length)
                .mapToObj(index -> getCrossing(path, route, index))
                .filter(crossing -> crossings.stream().anyMatch(lossy -> lossy.domain() == crossing.domain()))
                .toList());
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

    /**
     * Returns the crossings to avoid in successive searches. A region that loses packets again may have no other leg between the same
     * ports. Another path may need some crossings of a lossy route, so the later searches avoid only one of each.
     */
    static List<List<Crossing>> listAvoidedCrossings(Flow flow, long nowNs) {
        SuspectLinks suspects = FlowTask.of(flow).suspectLinks;
        if (suspects == null || suspects.linksByLoss.size() < 2 || nowNs - suspects.latestLossNs > LIFETIME_NS) {
            return List.of();
        }
        Map<Integer, List<Crossing>> crossingsByRegion = suspects.crossings.stream()
                .collect(Collectors.groupingBy(Crossing::domain, TreeMap::new, Collectors.toList()));
        return Stream.concat(
                        crossingsByRegion.values().stream()
                                .filter(avoided -> suspects.crossingsByLoss.stream()
                                        .noneMatch(lossy -> Collections.disjoint(lossy, avoided)))
                                .limit(MAX_COMMON_COUNT),
                        suspects.listHittingSets().stream())
                .distinct()
                .toList();
    }

    /** Returns sets that have a crossing of each loss. */
    private List<List<Crossing>> listHittingSets() {
        List<List<Crossing>> sets = List.of(List.of());
        for (List<Crossing> lossy : crossingsByLoss) {
            sets = sets.stream()
                    .flatMap(set -> Collections.disjoint(set, lossy)
                            ? lossy.stream()
                                    .map(crossing -> Stream.concat(set.stream(), Stream.of(crossing))
                                            .toList())
                            : Stream.of(set))
                    .limit(MAX_HITTING_SET_COUNT)
                    .toList();
        }
        return sets;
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
        // Such a set would find a lossy route again, before the searches that avoid crossings.
        sets.removeIf(links -> !suspects.linksByLoss.stream().allMatch(links::intersects));
        return List.copyOf(sets);
    }
}
