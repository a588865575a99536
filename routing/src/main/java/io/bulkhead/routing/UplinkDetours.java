package io.bulkhead.routing;

import static io.bulkhead.routing.InteriorState.ARC_SIZE;

import java.util.Arrays;

/**
 * Every switch's least latency to one origin without any one of its own links, from a single search. Only the loss of its
 * link in the shortest-path tree matters, and the best detour then leaves its subtree by one link that is not in the tree.
 */
final class UplinkDetours {
    private final InteriorGraph graph;
    private final int[] distancesUs;

    /** By switch: its directed link towards the origin, or a negative number. */
    private final int[] treeLinks;

    private final int[] depths;
    private final int[] detoursUs;

    UplinkDetours(InteriorGraph graph, InteriorState state, int origin) {
        this.graph = graph;
        SearchTree tree = state.searchTree(origin);
        distancesUs = new int[graph.getSwitchCount()];
        Arrays.setAll(distancesUs, tree::getDistanceUs);
        treeLinks = new int[distancesUs.length];
        Arrays.setAll(treeLinks, node -> tree.hasLabel(node) ? tree.getPredecessor(node) ^ 1 : SearchTree.NO_NODE);
        depths = new int[distancesUs.length];
        detoursUs = new int[distancesUs.length];
        Arrays.fill(detoursUs, Latency.UNREACHABLE);
        int[][] allArcs = state.getArcs();
        for (int node = 0; node < allArcs.length; node++) {
            int[] arcs = allArcs[node];
            for (int arc = 0; distancesUs[node] != Latency.UNREACHABLE && arc < arcs.length; arc += ARC_SIZE) {
                int link = arcs[arc];
                int next = arcs[arc + 1];
                if (link % 2 == 0
                        && distancesUs[next] != Latency.UNREACHABLE
                        && treeLinks[node] != link
                        && treeLinks[next] != (link ^ 1)) {
                    addCycle(node, next, distancesUs[node] + arcs[arc + 2] + distancesUs[next]);
                }
            }
        }
    }

    /** Offers a link between two switches to each switch on their tree paths, below the first that they share. */
    private void addCycle(int first, int second, int cycleUs) {
        while (first != second) {
            boolean isFirstDeeper = getDepth(first) >= getDepth(second);
            int node = isFirstDeeper ? first : second;
            detoursUs[node] = Math.min(detoursUs[node], cycleUs - distancesUs[node]);
            first = isFirstDeeper ? getParent(first) : first;
            second = isFirstDeeper ? second : getParent(second);
        }
    }

    private int getParent(int node) {
        return graph.toSwitches[treeLinks[node]];
    }

    private int getDepth(int node) {
        int stepCount = 0;
        int ancestor = node;
        for (; depths[ancestor] == 0 && treeLinks[ancestor] >= 0; ancestor = getParent(ancestor)) {
            stepCount++;
        }
        for (int descendant = node; stepCount > 0; descendant = getParent(descendant)) {
            depths[descendant] = depths[ancestor] + stepCount--;
        }
        return depths[node];
    }

    int getDistanceUs(int node) {
        return distancesUs[node];
    }

    /** Returns the least latency from the switch that {@code uplink} leaves, without that link. */
    int getDistanceWithoutUs(int uplink) {
        int node = graph.getFromSwitch(uplink);
        return treeLinks[node] == uplink ? detoursUs[node] : distancesUs[node];
    }
}
