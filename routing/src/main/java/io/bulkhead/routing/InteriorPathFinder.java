package io.bulkhead.routing;

import static io.bulkhead.routing.InteriorState.ARC_SIZE;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntSet;
import java.util.Arrays;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Searches for single paths inside a domain, for one bandwidth at a time. */
final class InteriorPathFinder {
    /**
     * @param usedLinks the directed links of the shortest paths, all of which had the capacity
     * @param fullLinks the directed links that the search skipped for their capacity
     */
    @SuppressWarnings("ArrayRecordComponent") // Never compared.
    private record Distances(int[] distancesUs, int[] usedLinks, int[] fullLinks) {}

    private final InteriorGraph graph;
    private final InteriorState state;
    private final CapacityLedger ledger;
    private final long[] residualsKbps;
    private final SearchTree tree;
    private final RiskSet avoidedRisks;
    private final int[] zeroRemainingUs;
    private final int[] pathLinks;

    /** In a storm many flows need the same row of a correction. A key has all that the search depended on, but capacity. */
    private final IntKeyCache<Distances> distanceCache = new IntKeyCache<>(1 << 10);

    private final boolean[] isOnPath;

    /** The directed links that the latest search skipped for their residual capacity, in the direction of traffic. */
    private final IntArrayList skippedLinks = new IntArrayList();

    private RiskList avoidedRiskList = RiskList.EMPTY;
    private long bandwidthKbps;
    /** The directed links that a search since {@link #startFlow} skipped for their residual capacity. */
    private final IntArrayList fullLinks = new IntArrayList();

    /** By directed link: what it lacked, or 0 unless it is in {@link #fullLinks}. */
    private final long[] deficitsKbps;

    private long @Nullable [] reverseResidualsKbps;

    InteriorPathFinder(InteriorGraph graph, InteriorState state, CapacityLedger ledger) {
        this.graph = graph;
        this.state = state;
        this.ledger = ledger;
        residualsKbps = ledger.residualsKbps;
        deficitsKbps = new long[residualsKbps.length];
        tree = new SearchTree(graph.getSwitchCount());
        avoidedRisks = new RiskSet(graph);
        zeroRemainingUs = new int[graph.getSwitchCount()];
        pathLinks = new int[graph.getSwitchCount()];
        isOnPath = new boolean[graph.getSwitchCount()];
    }

    void startFlow(long flowBandwidthKbps) {
        bandwidthKbps = flowBandwidthKbps;
        for (int index = 0; index < fullLinks.size(); index++) {
            deficitsKbps[fullLinks.getInt(index)] = 0;
        }
        fullLinks.clear();
    }

    /** Returns whether a search since {@link #startFlow} skipped a useful link for its residual capacity. */
    boolean isCapacityLimited() {
        return !fullLinks.isEmpty();
    }

    /** Returns what all links of {@code leg} would have free beside the flow, without the holds that are less urgent than {@code rank}. */
    long computeFreeKbps(Leg leg, int rank) {
        long[] revocableKbps = ledger.getRevocableKbps(rank);
        long leastKbps = Long.MAX_VALUE;
        for (int link : leg.links) {
            leastKbps = Math.min(leastKbps, residualsKbps[link] + revocableKbps[link]);
            if (reverseResidualsKbps != null) {
                leastKbps = Math.min(leastKbps, reverseResidualsKbps[link ^ 1] + revocableKbps[link ^ 1]);
            }
        }
        return leastKbps - bandwidthKbps;
    }

    /** Returns what a link has lacked since {@link #startFlow}, or 0. */
    long getDeficitKbps(int directedLink) {
        return deficitsKbps[directedLink];
    }

    /** Runs {@code search} with the credits counted as free. A bidirectional flow also needs each link's opposite direction. */
    <T> T runWithCredits(InteriorCondition.Load load, Supplier<T> search) {
        if (load.reverseCredits() != null) {
            reverseResidualsKbps = ledger.runWithCredits(load, load.reverseCredits(), residualsKbps::clone);
        }
        try {
            return ledger.runWithCredits(load, load.credits(), search);
        } finally {
            reverseResidualsKbps = null;
        }
    }

    /** Sets what the following searches avoid. */
    void setAvoidedRisks(RiskList risks) {
        avoidedRiskList = risks;
        risks.copyTo(avoidedRisks);
    }

    /**
     * Returns the directed links of a path within {@code limitUs}. Without {@code penalizedRisks}, it is a shortest
     * path and null proves that none exists. With them, it has few of them, and none whenever that is possible.
     */
    int @Nullable [] findPath(int source, int target, int limitUs, @Nullable RiskSet penalizedRisks) {
        int[] remainingUs = state.getDistancesUs(target);
        if (remainingUs[source] > limitUs
                || avoidedRisks.containsSwitch(source)
                || avoidedRisks.containsSwitch(target)) {
            return null;
        }
        int[] shortest = followShortestPath(source, target, remainingUs, penalizedRisks);
        if (shortest != null) {
            return shortest;
        }
        return runSearch(source, target, remainingUs, limitUs, penalizedRisks, 0) ? extractPath(source, target) : null;
    }

    /** Returns the least latency from {@code origin} to each of {@code switches}, or the reverse if {@code inbound}. Read-only. */
    int[] computeDistancesUs(int origin, boolean inbound, int[] switches) {
        if (!state.isSwitchUsable(origin) || avoidedRisks.containsSwitch(origin)) {
            int[] distancesUs = new int[switches.length];
            Arrays.fill(distancesUs, Latency.UNREACHABLE);
            return distancesUs;
        }
        IntArrayList cacheKey = distanceCache.clearKey();
        cacheKey.add(state.getVersion());
        cacheKey.add(inbound ? ~origin : origin);
        cacheKey.add(switches.length);
        cacheKey.addElements(cacheKey.size(), switches);
        avoidedRiskList.appendTo(cacheKey);
        Distances cached = distanceCache.findValue();
        if (cached != null && isCurrent(cached)) {
            return cached.distancesUs();
        }
        int reversal = inbound ? 1 : 0;
        runSearch(origin, SearchTree.NO_NODE, zeroRemainingUs, Latency.UNBOUNDED, null, reversal);
        int[] distancesUs = new int[switches.length];
        for (int index = 0; index < switches.length; index++) {
            distancesUs[index] = tree.getDistanceUs(switches[index]);
        }
        distanceCache.putValue(
                new Distances(distancesUs, collectTreeLinks(origin, switches, reversal), skippedLinks.toIntArray()));
        return distancesUs;
    }

    /**
     * Returns whether {@code row} still holds, and adds the full links without which it would not to {@code cutLinks}. The
     * search also starts from each switch at its distance, because the parent infers bounds between them.
     * If the row does not hold, the links of a path that contradicts it replace {@code cutLinks}.
     */
    boolean findCut(InteriorCondition.Row row, IntSet cutLinks) {
        setAvoidedRisks(row.avoidedRisks());
        tree.clear();
        if (state.isSwitchUsable(row.origin()) && !avoidedRisks.containsSwitch(row.origin())) {
            tree.setLabel(row.origin(), 0, 0, SearchTree.NO_NODE);
        }
        int[] switches = row.switches();
        for (int index = 0; index < switches.length; index++) {
            if (row.distancesUs()[index] < tree.getDistanceUs(switches[index])) {
                tree.setLabel(switches[index], row.distancesUs()[index], 0, SearchTree.NO_NODE);
            }
        }
        int reversal = row.isInbound() ? 1 : 0;
        expandLabels(SearchTree.NO_NODE, zeroRemainingUs, Latency.UNBOUNDED, null, reversal);
        int maxFiniteUs = 0;
        boolean hasUnreachableSwitch = false;
        for (int index = 0; index < switches.length; index++) {
            int distanceUs = row.distancesUs()[index];
            if (tree.getDistanceUs(switches[index]) < distanceUs) {
                cutLinks.clear();
                for (int link = tree.getPredecessor(switches[index]);
                        link != SearchTree.NO_NODE;
                        link = tree.getPredecessor(graph.getFromSwitch(link))) {
                    cutLinks.add(link ^ reversal);
                    if (reverseResidualsKbps != null) {
                        cutLinks.add(link ^ reversal ^ 1);
                    }
                }
                return false;
            }
            hasUnreachableSwitch |= distanceUs == Latency.UNREACHABLE;
            maxFiniteUs = distanceUs == Latency.UNREACHABLE ? maxFiniteUs : Math.max(maxFiniteUs, distanceUs);
        }
        for (int link : skippedLinks) {
            int farUs = tree.getDistanceUs(graph.toSwitches[link ^ reversal]);
            int shortcutUs = tree.getDistanceUs(graph.getFromSwitch(link ^ reversal)) + graph.latenciesUs[link >> 1];
            if ((hasUnreachableSwitch && farUs == Latency.UNREACHABLE) || shortcutUs < Math.min(farUs, maxFiniteUs)) {
                cutLinks.add(residualsKbps[link] < bandwidthKbps ? link : link ^ 1);
            }
        }
        return true;
    }

    /** The distances are the same as long as their paths have the capacity, and the links that lacked it still do. */
    private boolean isCurrent(Distances entry) {
        for (int link : entry.usedLinks()) {
            if (!hasCapacity(link)) {
                return false;
            }
        }
        for (int link : entry.fullLinks()) {
            if (hasCapacity(link)) {
                return false;
            }
        }
        return true;
    }

    /** Returns the directed links by which the latest search reached any of {@code switches}. */
    private int[] collectTreeLinks(int origin, int[] switches, int reversal) {
        Arrays.fill(isOnPath, false);
        isOnPath[origin] = true;
        int linkCount = 0;
        for (int target : switches) {
            for (int node = target; !isOnPath[node] && tree.getDistanceUs(node) != Latency.UNREACHABLE; ) {
                isOnPath[node] = true;
                int link = tree.getPredecessor(node);
                pathLinks[linkCount++] = link ^ reversal;
                node = graph.getFromSwitch(link);
            }
        }
        return Arrays.copyOf(pathLinks, linkCount);
    }

    /** Returns the shortest path of the empty network if nothing is in its way, which is usual and needs no search. */
    private int @Nullable [] followShortestPath(
            int source, int target, int[] remainingUs, @Nullable RiskSet penalizedRisks) {
        int[][] allArcs = state.getArcs();
        int linkCount = 0;
        for (int node = source; node != target; ) {
            int[] arcs = allArcs[node];
            int arc = 0;
            while (arc < arcs.length
                    && (arcs[arc + 2] == 0 || arcs[arc + 2] + remainingUs[arcs[arc + 1]] != remainingUs[node])) {
                arc += ARC_SIZE;
            }
            if (arc == arcs.length) {
                return null;
            }
            int link = arcs[arc];
            node = arcs[arc + 1];
            if ((penalizedRisks != null && penalizedRisks.containsHop(link, node)) || !canUse(link, node)) {
                return null;
            }
            pathLinks[linkCount++] = link;
        }
        return Arrays.copyOf(pathLinks, linkCount);
    }

    /** Returns whether it reached {@code target}. If {@code reversal} is 1, traffic runs against the search. */
    private boolean runSearch(
            int source, int target, int[] remainingUs, int limitUs, @Nullable RiskSet penalizedRisks, int reversal) {
        tree.clear();
        tree.setLabel(source, 0, remainingUs[source], SearchTree.NO_NODE);
        return expandLabels(target, remainingUs, limitUs, penalizedRisks, reversal);
    }

    private boolean expandLabels(
            int target, int[] remainingUs, int limitUs, @Nullable RiskSet penalizedRisks, int reversal) {
        int[][] allArcs = state.getArcs();
        skippedLinks.clear();
        for (int node = tree.settleNext(); node != SearchTree.NO_NODE; node = tree.settleNext()) {
            if (node == target) {
                return true;
            }
            for (int firstArc = 0; firstArc < allArcs[node].length; firstArc += ARC_SIZE) {
                int[] arcs = allArcs[node];
                int arc = firstArc;
                long cost = tree.getCost(node);
                // Most switches of a ring have two links. The search follows such a chain without the queue.
                while (true) {
                    int link = arcs[arc];
                    int next = arcs[arc + 1];
                    cost += arcs[arc + 2];
                    if (penalizedRisks != null && penalizedRisks.containsHop(link, next)) {
                        cost += SearchTree.PENALTY;
                    }
                    if (cost >= tree.getCost(next)
                            || SearchTree.getLatencyUs(cost) + remainingUs[next] > limitUs
                            || !canUse(link ^ reversal, next)) {
                        break;
                    }
                    arcs = allArcs[next];
                    if (arcs.length != 2 * ARC_SIZE || next == target) {
                        tree.setLabel(next, cost, remainingUs[next], link);
                        break;
                    }
                    tree.setLabelWithoutQueueing(next, cost, link);
                    arc = arcs[0] == (link ^ 1) ? ARC_SIZE : 0;
                }
            }
        }
        return false;
    }

    private boolean canUse(int directedLink, int next) {
        if (avoidedRisks.containsHop(directedLink, next)) {
            return false;
        }
        if ((reverseResidualsKbps == null && residualsKbps[directedLink] >= bandwidthKbps)
                || hasCapacity(directedLink)) {
            return true;
        }
        skippedLinks.add(directedLink);
        return false;
    }

    private boolean hasCapacity(int directedLink) {
        return hasCapacity(residualsKbps, directedLink)
                && (reverseResidualsKbps == null || hasCapacity(reverseResidualsKbps, directedLink ^ 1));
    }

    private boolean hasCapacity(long[] creditedResidualsKbps, int directedLink) {
        long deficitKbps = bandwidthKbps - creditedResidualsKbps[directedLink];
        if (deficitKbps <= 0) {
            return true;
        }
        if (deficitsKbps[directedLink] == 0) {
            fullLinks.add(directedLink);
        } else {
            deficitKbps = Math.min(deficitKbps, deficitsKbps[directedLink]);
        }
        deficitsKbps[directedLink] = deficitKbps;
        return false;
    }

    private int[] extractPath(int source, int target) {
        int linkCount = 0;
        for (int node = target; node != source; node = graph.getFromSwitch(tree.getPredecessor(node))) {
            linkCount++;
        }
        int[] links = new int[linkCount];
        for (int node = target; node != source; node = graph.getFromSwitch(links[linkCount])) {
            links[--linkCount] = tree.getPredecessor(node);
        }
        return links;
    }
}
