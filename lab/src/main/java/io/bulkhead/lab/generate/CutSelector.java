package io.bulkhead.lab.generate;

import io.bulkhead.lab.flat.FlatNetwork;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Comparator;
import java.util.List;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;

/** Chooses links whose failure has a given effect on the placed flows of one area. */
final class CutSelector {
    /** The customer's case: a cut of 64 links in 25 of 40 domains, which affects a third of the flows. */
    private static final double CUT_DOMAIN_FRACTION = 25.0 / 40;

    private static final double CUT_LINKS_PER_DOMAIN = 64.0 / 25;
    private static final int SWITCHES_PER_CUT_LINK = 8;

    private final FlatNetwork network;
    private final Areas areas;
    private final int area;
    private final List<Placement> placements;

    /** {@code placements} are those of the flows that start in {@code area}. */
    CutSelector(Areas areas, int area, List<Placement> placements) {
        network = areas.network();
        this.areas = areas;
        this.area = area;
        this.placements = placements;
    }

    /**
     * Returns links, spread over the domains around {@code centerDomain}, that affect about {@code flowFraction} of the
     * flows. They leave the network connected, unless it is a tree.
     */
    BitSet selectLinks(int centerDomain, double flowFraction, IntPredicate isEligible) {
        List<Integer> domains = listDomainsAround(centerDomain);
        int linkCount = (int) Math.max(
                1,
                Math.min(
                        domains.size() * CUT_LINKS_PER_DOMAIN,
                        network.getSwitchCount() / (double) SWITCHES_PER_CUT_LINK));
        BitSet isInside = new BitSet();
        domains.forEach(isInside::set);
        int[] pathCounts = Placement.countPaths(network, placements);
        int[][] placementsByLink = indexPlacements(pathCounts);
        BitSet affected = new BitSet();
        BitSet cut = new BitSet();
        for (int i = 0; i < linkCount; i++) {
            int domain = domains.get(i % domains.size());
            double share = (placements.size() - affected.cardinality() - (1 - flowFraction) * placements.size())
                    / (linkCount - i);
            IntStream.range(0, network.getArcCount())
                    .filter(arc -> network.getDomain(network.getTail(arc)) == domain
                            && isInside.get(network.getDomain(network.getHead(arc))))
                    .mapToObj(FlatNetwork::getLink)
                    .filter(link -> !cut.get(link) && isEligible.test(link))
                    .sorted(Comparator.comparingDouble(link -> Math.abs(pathCounts[link] - share)))
                    .filter(link -> hasDetour(link, cut))
                    .findFirst()
                    .ifPresent(link -> {
                        cut.set(link);
                        for (int index : placementsByLink[link]) {
                            if (!affected.get(index)) {
                                affected.set(index);
                                placements.get(index).addPathCounts(pathCounts, -1);
                            }
                        }
                    });
        }
        if (cut.isEmpty()) {
            cut.set(selectBusiestLink(link -> true));
        }
        return cut;
    }

    /** Returns the indexes of the placements on each link. */
    private int[][] indexPlacements(int[] pathCounts) {
        int[][] indexes = IntStream.of(pathCounts).mapToObj(int[]::new).toArray(int[][]::new);
        int[] counts = new int[pathCounts.length];
        for (int index = 0; index < placements.size(); index++) {
            for (int[] path : placements.get(index).paths()) {
                for (int arc : path) {
                    int link = FlatNetwork.getLink(arc);
                    indexes[link][counts[link]++] = index;
                }
            }
        }
        return indexes;
    }

    /** Prefers eligible links, and then those whose failure leaves the network connected. */
    int selectBusiestLink(IntPredicate isEligible) {
        int[] pathCounts = Placement.countPaths(network, placements);
        List<Integer> links = IntStream.range(0, network.getLinkCount())
                .boxed()
                .sorted(Comparator.<Integer, Boolean>comparing(link -> !isEligible.test(link))
                        .thenComparingInt(link -> -pathCounts[link]))
                .toList();
        return links.stream()
                .filter(link -> hasDetour(link, new BitSet()))
                .findFirst()
                .orElse(links.get(0));
    }

    /** Returns the interior links between two halves of a domain. */
    BitSet selectBisection(int domain) {
        int start = findFirstSwitch(domain);
        IntPredicate isInterior = arc -> network.getDomain(network.getHead(arc)) == domain;
        List<Integer> switches = listReachableSwitches(start, isInterior);
        BitSet half = new BitSet();
        switches.subList(0, switches.size() / 2).forEach(half::set);
        BitSet cut = new BitSet();
        half.stream()
                .flatMap(index -> IntStream.of(network.getOutgoingArcs(index)))
                .filter(arc -> isInterior.test(arc) && !half.get(network.getHead(arc)))
                .forEach(arc -> cut.set(FlatNetwork.getLink(arc)));
        return cut;
    }

    private List<Integer> listDomainsAround(int centerDomain) {
        int start = findFirstSwitch(centerDomain);
        return listReachableSwitches(start, arc -> areas.getAreaOfSwitch(network.getHead(arc)) == area).stream()
                .map(network::getDomain)
                .distinct()
                .limit((long) Math.ceil(CUT_DOMAIN_FRACTION * areas.getDomainCountPerArea()))
                .toList();
    }

    private int findFirstSwitch(int domain) {
        return IntStream.range(0, network.getSwitchCount())
                .filter(index -> network.getDomain(index) == domain)
                .findFirst()
                .orElseThrow();
    }

    private boolean hasDetour(int link, BitSet cut) {
        return listReachableSwitches(network.getTail(2 * link), arc -> {
                    int other = FlatNetwork.getLink(arc);
                    return other != link && !cut.get(other);
                })
                .contains(network.getHead(2 * link));
    }

    /** Returns the switches in breadth-first order. */
    private List<Integer> listReachableSwitches(int start, IntPredicate isUsable) {
        List<Integer> switches = new ArrayList<>(List.of(start));
        BitSet seen = new BitSet();
        seen.set(start);
        for (int i = 0; i < switches.size(); i++) {
            for (int arc : network.getOutgoingArcs(switches.get(i))) {
                if (!seen.get(network.getHead(arc)) && isUsable.test(arc)) {
                    seen.set(network.getHead(arc));
                    switches.add(network.getHead(arc));
                }
            }
        }
        return switches;
    }
}
