package io.bulkhead.routing;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** Which of a domain's links and switches are usable. */
final class InteriorState {
    /** An arc is three consecutive values: a directed link, the switch at its far end, and its latency. */
    static final int ARC_SIZE = 3;

    private final InteriorGraph graph;
    private final boolean[] failedLinks;
    private final boolean[] failedSwitches;
    private final int[] @Nullable [] distancesUs;
    private final SearchTree tree;
    private int @Nullable [][] arcs;
    private int version;

    InteriorState(InteriorGraph graph) {
        this.graph = graph;
        failedLinks = new boolean[graph.getLinkCount()];
        failedSwitches = new boolean[graph.getSwitchCount()];
        distancesUs = new int[graph.getSwitchCount()][];
        tree = new SearchTree(graph.getSwitchCount());
    }

    boolean setLinkUsable(int link, boolean usable) {
        return setFailed(failedLinks, link, !usable);
    }

    boolean setSwitchUsable(int switchNumber, boolean usable) {
        return setFailed(failedSwitches, switchNumber, !usable);
    }

    private boolean setFailed(boolean[] flags, int index, boolean failed) {
        if (flags[index] == failed) {
            return false;
        }
        flags[index] = failed;
        version++;
        arcs = null;
        Arrays.fill(distancesUs, null);
        return true;
    }

    /** Returns a number that changes with the usable links and switches. */
    int getVersion() {
        return version;
    }

    /** Returns whether the link and the switch at its far end are usable. */
    boolean isHopUsable(int directedLink) {
        return !failedLinks[directedLink >> 1] && !failedSwitches[graph.toSwitches[directedLink]];
    }

    boolean isSwitchUsable(int switchNumber) {
        return !failedSwitches[switchNumber];
    }

    /** Returns, by switch, the usable arcs that leave it. Read-only. */
    int[][] getArcs() {
        if (arcs == null) {
            arcs = new int[graph.getSwitchCount()][];
            Arrays.setAll(arcs, this::collectArcs);
        }
        return arcs;
    }

    private int[] collectArcs(int switchNumber) {
        IntArrayList values = new IntArrayList();
        for (int link : graph.outgoingLinks[switchNumber]) {
            if (isHopUsable(link)) {
                values.add(link);
                values.add(graph.toSwitches[link]);
                values.add(graph.latenciesUs[link >> 1]);
            }
        }
        return values.toIntArray();
    }

    /**
     * Returns each switch's least latency to or from {@code origin}, whatever the bandwidth. An unusable switch is
     * unreachable. Read-only.
     */
    int[] getDistancesUs(int origin) {
        int[] distances = distancesUs[origin];
        if (distances == null) {
            distances = new int[graph.getSwitchCount()];
            Arrays.setAll(distances, searchTree(origin)::getDistanceUs);
            distancesUs[origin] = distances;
        }
        return distances;
    }

    /** Returns the shortest paths from {@code origin}, whose predecessors are directed links. Valid until the next call. */
    SearchTree searchTree(int origin) {
        int[][] allArcs = getArcs();
        tree.clear();
        if (isSwitchUsable(origin)) {
            tree.setLabel(origin, 0, 0, SearchTree.NO_NODE);
        }
        for (int node = tree.settleNext(); node != SearchTree.NO_NODE; node = tree.settleNext()) {
            int[] nodeArcs = allArcs[node];
            for (int arc = 0; arc < nodeArcs.length; arc += ARC_SIZE) {
                long cost = tree.getCost(node) + nodeArcs[arc + 2];
                if (cost < tree.getDistanceUs(nodeArcs[arc + 1])) {
                    tree.setLabel(nodeArcs[arc + 1], cost, 0, nodeArcs[arc]);
                }
            }
        }
        return tree;
    }
}
