package io.bulkhead.controller.parent.operations;

import io.bulkhead.controller.parent.child.ParentContext;
import io.bulkhead.controller.parent.state.Flow;
import io.bulkhead.controller.parent.state.Path;
import io.bulkhead.controller.parent.state.PathState;
import it.unimi.dsi.fastutil.ints.Int2LongMap;
import it.unimi.dsi.fastutil.ints.Int2LongRBTreeMap;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Comparator;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;

/**
 * Chooses flows that should leave the links of the blocked flows' baselines. Returns alone free too little if flows that were
 * first installed during the storm have that capacity, or if two flows would have to exchange full links.
 */
final class LinkClearer {
    /** Some of the chosen flows have no other path. */
    private static final int BANDWIDTH_MARGIN_FACTOR = 2;

    private final ParentContext context;
    private final Baselines baselines;

    /** Each is asked once in a reoptimization, so none moves back and forth. */
    private final Set<Flow> chosenFlows = new HashSet<>();

    LinkClearer(ParentContext context, Baselines baselines) {
        this.context = context;
        this.baselines = baselines;
    }

    void reset() {
        chosenFlows.clear();
    }

    /** Returns the flows to move, each with the numbers of the links that it must avoid. */
    Map<Flow, BitSet> chooseFlows(Predicate<Flow> isMovable) {
        Int2LongMap shortagesKbps = computeShortagesKbps();
        BitSet shortLinks = new BitSet();
        shortagesKbps.keySet().forEach((int link) -> shortLinks.set(link >> 1));
        Map<Flow, BitSet> avoidedLinksByFlow = new LinkedHashMap<>();
        for (Int2LongMap.Entry shortage : shortagesKbps.int2LongEntrySet()) {
            int link = shortage.getIntKey();
            long remainingKbps = BANDWIDTH_MARGIN_FACTOR * shortage.getLongValue();
            for (Flow flow : listFlowsBySlack(link)) {
                if (remainingKbps > 0 && flow.isCompliant() && isMovable.test(flow) && chosenFlows.add(flow)) {
                    remainingKbps -= flow.getSpec().getBandwidthKbps();
                    avoidedLinksByFlow.put(flow, findAvoidedLinks(flow, link, shortLinks));
                }
            }
        }
        return avoidedLinksByFlow;
    }

    /** By directed link. If a flow's boundary links have room, a link inside a child is full, which their flows may share. */
    private Int2LongMap computeShortagesKbps() {
        long[] residualsKbps = context.ledger().copyResidualsKbps();
        Int2LongMap shortagesKbps = new Int2LongRBTreeMap();
        for (Flow flow : baselines.listRecoverableFlows()) {
            Baseline baseline = baselines.findBaseline(flow);
            int[] links = baseline == null ? new int[0] : baseline.listLostLinks(flow);
            long bandwidthKbps = flow.getSpec().getBandwidthKbps();
            boolean hasFullLink = Arrays.stream(links).anyMatch(link -> residualsKbps[link] < bandwidthKbps);
            for (int link : links) {
                long lackingKbps = hasFullLink ? bandwidthKbps - Math.max(0, residualsKbps[link]) : bandwidthKbps;
                residualsKbps[link] -= bandwidthKbps;
                if (lackingKbps > 0) {
                    shortagesKbps.mergeLong(link, lackingKbps, Long::sum);
                }
            }
        }
        return shortagesKbps;
    }

    /** The flows whose latency bounds leave the most room for a longer path come first. */
    private List<Flow> listFlowsBySlack(int directedLink) {
        return context.routes().copyRoutesOnLink(directedLink).stream()
                .flatMap(route -> route.paths.stream())
                .filter(path -> path.getState() == PathState.LIVE)
                .sorted(Comparator.comparingLong(
                                (Path path) -> (long) path.getRecord().getLatencyUs()
                                        - path.flow.getSpec().getMaxLatencyUs())
                        .thenComparingLong(path -> path.flow.key))
                .map(path -> path.flow)
                .toList();
    }

    /** The flow may stay on other short links, and must not move onto one. */
    private static BitSet findAvoidedLinks(Flow flow, int directedLink, BitSet shortLinks) {
        BitSet avoided = (BitSet) shortLinks.clone();
        for (Path path : flow.getPaths()) {
            if (path.route != null) {
                Arrays.stream(path.route.links).forEach(link -> avoided.clear(link >> 1));
            }
        }
        avoided.set(directedLink >> 1);
        return avoided;
    }
}
