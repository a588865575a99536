package io.bulkhead.routing;

import org.jspecify.annotations.Nullable;

/** Searches for single paths inside a domain, for one bandwidth at a time. */
final class InteriorPathFinder {
    private final InteriorGraph graph;
    private final InteriorState state;
    private final long[] residualsKbps;
    private final SearchTree tree;
    private final RiskSet avoidedRisks;
    private long bandwidthKbps;
    private boolean capacityLimited;

    InteriorPathFinder(InteriorGraph graph, InteriorState state, CapacityLedger ledger) {
        this.graph = graph;
        this.state = state;
        residualsKbps = ledger.residualsKbps;
        tree = new SearchTree(graph.getSwitchCount());
        avoidedRisks = new RiskSet(graph);
    }

    void startFlow(long flowBandwidthKbps) {
        bandwidthKbps = flowBandwidthKbps;
        capacityLimited = false;
    }

    /** Returns whether a search since {@link #startFlow} skipped a useful link for its residual capacity. */
    boolean isCapacityLimited() {
        return capacityLimited;
    }

    /** Sets what the following searches avoid. */
    void setAvoidedRisks(RiskList risks) {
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
        tree.clear();
        tree.setLabel(source, 0, remainingUs[source], SearchTree.NO_NODE);
        for (int node = tree.settleNext(); node != SearchTree.NO_NODE; node = tree.settleNext()) {
            if (node == target) {
                return extractPath(source, target);
            }
            long nodeCost = tree.getCost(node);
            int slackUs = limitUs - SearchTree.getLatencyUs(nodeCost);
            for (int link : graph.outgoingLinks[node]) {
                int next = graph.toSwitches[link];
                int latencyUs = graph.latenciesUs[link >> 1];
                long cost = nodeCost + latencyUs;
                if (penalizedRisks != null && penalizedRisks.containsHop(link, next)) {
                    cost += SearchTree.PENALTY;
                }
                if (cost < tree.getCost(next) && latencyUs + remainingUs[next] <= slackUs && canUse(link, next)) {
                    tree.setLabel(next, cost, remainingUs[next], link);
                }
            }
        }
        return null;
    }

    /** Returns the least latency from {@code origin} to each of {@code switches}, or the reverse if {@code inbound}. */
    int[] computeDistancesUs(int origin, boolean inbound, int[] switches) {
        tree.clear();
        if (state.isSwitchUsable(origin) && !avoidedRisks.containsSwitch(origin)) {
            tree.setLabel(origin, 0, 0, SearchTree.NO_NODE);
        }
        int reversal = inbound ? 1 : 0;
        for (int node = tree.settleNext(); node != SearchTree.NO_NODE; node = tree.settleNext()) {
            for (int link : graph.outgoingLinks[node]) {
                int next = graph.toSwitches[link];
                long cost = tree.getCost(node) + graph.latenciesUs[link >> 1];
                if (cost < tree.getDistanceUs(next) && state.isSwitchUsable(next) && canUse(link ^ reversal, next)) {
                    tree.setLabel(next, cost, 0, link);
                }
            }
        }
        int[] distancesUs = new int[switches.length];
        for (int index = 0; index < switches.length; index++) {
            distancesUs[index] = tree.getDistanceUs(switches[index]);
        }
        return distancesUs;
    }

    private boolean canUse(int directedLink, int next) {
        if (!state.isLinkUsable(directedLink) || avoidedRisks.containsHop(directedLink, next)) {
            return false;
        }
        boolean fits = residualsKbps[directedLink] >= bandwidthKbps;
        capacityLimited |= !fits;
        return fits;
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
