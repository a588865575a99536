package io.bulkhead.routing;

import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** Which of a domain's links and switches are usable, and the least latencies over them whatever the bandwidth. */
final class InteriorState {
    private final InteriorGraph graph;
    private final boolean[] failedLinks;
    private final boolean[] failedSwitches;
    private final int[] @Nullable [] distancesUs;
    private final SearchTree tree;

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
        Arrays.fill(distancesUs, null);
        return true;
    }

    boolean isLinkUsable(int directedLink) {
        return !failedLinks[directedLink >> 1];
    }

    boolean isSwitchUsable(int switchNumber) {
        return !failedSwitches[switchNumber];
    }

    /** Returns each switch's least latency to or from {@code origin}; an unusable switch is unreachable. Read-only. */
    int[] getDistancesUs(int origin) {
        int[] distances = distancesUs[origin];
        if (distances == null) {
            distances = computeDistancesUs(origin);
            distancesUs[origin] = distances;
        }
        return distances;
    }

    private int[] computeDistancesUs(int origin) {
        tree.clear();
        if (isSwitchUsable(origin)) {
            tree.setLabel(origin, 0, 0, SearchTree.NO_NODE);
        }
        for (int node = tree.settleNext(); node != SearchTree.NO_NODE; node = tree.settleNext()) {
            for (int link : graph.outgoingLinks[node]) {
                int next = graph.toSwitches[link];
                long cost = tree.getCost(node) + graph.latenciesUs[link >> 1];
                if (cost < tree.getDistanceUs(next) && isLinkUsable(link) && isSwitchUsable(next)) {
                    tree.setLabel(next, cost, 0, link);
                }
            }
        }
        int[] distances = new int[graph.getSwitchCount()];
        Arrays.setAll(distances, tree::getDistanceUs);
        return distances;
    }
}
