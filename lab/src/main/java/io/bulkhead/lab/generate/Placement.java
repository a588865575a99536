package io.bulkhead.lab.generate;

import io.bulkhead.lab.flat.FlatNetwork;
import io.bulkhead.lab.flat.FlatSearch;
import io.bulkhead.model.Diversity;
import io.bulkhead.model.FlowSpec;
import io.bulkhead.model.FlowSpecs;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Iterator;
import java.util.List;
import java.util.function.BiFunction;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;

/** A flow and its paths of least latency, regardless of capacity. A flow that cannot be placed has no paths. */
record Placement(FlowSpec flow, List<int[]> paths) {
    private static final int SEARCH_BUDGET = 40;

    /** How much longer than its paths a flow's bound must be, so that most flows survive a cut. */
    private static final double LATENCY_MARGIN = 1.25;

    private static final int LATENCY_STEP_US = 500;

    /** Places each flow, after relaxing those of its rules that the topology cannot meet. */
    static List<Placement> fitFlows(FlatNetwork network, List<FlowSpec> flows) {
        return FlatSearch.mapInParallel(network, flows, flow -> flow, (flow, search) -> fitFlow(network, flow, search));
    }

    /** Returns the placements of {@code flows} after the network of {@code placements} has got more SRLGs. */
    static List<Placement> refitFlows(FlatNetwork network, List<FlowSpec> flows, List<Placement> placements) {
        return replaceSelected(
                network,
                placements,
                index -> flows.get(index).getDiversityList().contains(Diversity.SRLG),
                (index, search) -> fitFlow(network, flows.get(index), search));
    }

    /** Returns the placements after the links fail. */
    static List<Placement> reroute(FlatNetwork network, List<Placement> placements, BitSet failedLinks) {
        return replaceSelected(
                network, placements, index -> placements.get(index).usesAny(failedLinks), (index, search) -> {
                    FlowSpec flow = placements.get(index).flow();
                    FlatSearch.Result result =
                            search.findPaths(flow, arc -> !failedLinks.get(FlatNetwork.getLink(arc)), SEARCH_BUDGET);
                    return new Placement(flow, result.paths());
                });
    }

    private static List<Placement> replaceSelected(
            FlatNetwork network,
            List<Placement> placements,
            IntPredicate isSelected,
            BiFunction<Integer, FlatSearch, Placement> createPlacement) {
        List<Integer> indexes = IntStream.range(0, placements.size())
                .parallel()
                .filter(isSelected)
                .boxed()
                .toList();
        Iterator<Placement> created = FlatSearch.mapInParallel(
                        network, indexes, index -> placements.get(index).flow(), createPlacement)
                .iterator();
        List<Placement> replaced = new ArrayList<>(placements);
        indexes.forEach(index -> replaced.set(index, created.next()));
        return replaced;
    }

    /** Returns the bandwidth on each arc. */
    static long[] sumLoadsKbps(FlatNetwork network, List<Placement> placements) {
        long[] loadsKbps = new long[network.getArcCount()];
        for (Placement placement : placements) {
            for (int[] path : placement.paths()) {
                for (int arc : path) {
                    loadsKbps[arc] += placement.flow().getBandwidthKbps();
                }
            }
        }
        return loadsKbps;
    }

    /** Returns how many paths use each link. */
    static int[] countPaths(FlatNetwork network, List<Placement> placements) {
        int[] counts = new int[network.getLinkCount()];
        placements.forEach(placement -> placement.addPathCounts(counts, 1));
        return counts;
    }

    void addPathCounts(int[] countsByLink, int increment) {
        for (int[] path : paths) {
            for (int arc : path) {
                countsByLink[FlatNetwork.getLink(arc)] += increment;
            }
        }
    }

    boolean usesAny(BitSet links) {
        for (int[] path : paths) {
            for (int arc : path) {
                if (links.get(FlatNetwork.getLink(arc))) {
                    return true;
                }
            }
        }
        return false;
    }

    private static Placement fitFlow(FlatNetwork network, FlowSpec drawn, FlatSearch search) {
        FlowSpec.Builder flow = drawn.toBuilder().setMaxLatencyUs(FlowSpecs.MAX_LATENCY_US);
        List<int[]> paths;
        do {
            paths = search.findPaths(flow.build(), arc -> true, SEARCH_BUDGET).paths();
        } while (paths.isEmpty() && relaxRules(flow));
        long longestUs = paths.stream().mapToLong(network::getLatencyUs).max().orElse(0);
        int boundUs = (int) Math.ceil(LATENCY_MARGIN * longestUs / LATENCY_STEP_US) * LATENCY_STEP_US;
        return new Placement(
                flow.setMaxLatencyUs(Math.max(drawn.getMaxLatencyUs(), boundUs)).build(), paths);
    }

    /** Returns false if no rule is left to relax. */
    private static boolean relaxRules(FlowSpec.Builder flow) {
        if (flow.getExcludeDomainsCount() > 0) {
            flow.clearExcludeDomains();
        } else if (flow.getDiversityList().equals(List.of(Diversity.LINK))) {
            flow.clearDiversity();
        } else if (flow.getDiversityCount() > 0) {
            flow.clearDiversity().addDiversity(Diversity.LINK);
        } else {
            return false;
        }
        return true;
    }
}
