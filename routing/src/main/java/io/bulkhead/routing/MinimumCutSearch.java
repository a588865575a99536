package io.bulkhead.routing;

import static io.bulkhead.routing.InteriorState.ARC_SIZE;

import java.util.Arrays;
import java.util.BitSet;

/** Finds minimum cuts in a domain's free bandwidth, by shortest augmenting paths. */
final class MinimumCutSearch {
    private static final int UNVISITED = -2;
    private static final int ROOT = -1;

    private final InteriorGraph graph;
    private final InteriorState state;
    private final CapacityLedger ledger;
    private final long[] residualsKbps;
    private final int[] predecessorLinks;
    private final int[] queue;
    private int visitedCount;

    MinimumCutSearch(InteriorGraph graph, InteriorState state, CapacityLedger ledger) {
        this.graph = graph;
        this.state = state;
        this.ledger = ledger;
        residualsKbps = new long[2 * graph.getLinkCount()];
        predecessorLinks = new int[graph.getSwitchCount()];
        queue = new int[graph.getSwitchCount()];
    }

    /** Returns the switches on the sending side of a cut between {@code root} and {@code others}, which must not have it. */
    BitSet findSendingSide(int root, BitSet others, boolean isRootReceiver) {
        int reversal = isRootReceiver ? 1 : 0;
        for (int link = 0; link < residualsKbps.length; link++) {
            residualsKbps[link] = Math.max(0, ledger.residualsKbps[link ^ reversal]);
        }
        for (int end = findPath(root, others); end >= 0; end = findPath(root, others)) {
            augmentPath(end);
        }
        BitSet side = new BitSet(queue.length);
        for (int index = 0; index < visitedCount; index++) {
            side.set(queue[index]);
        }
        if (isRootReceiver) {
            side.flip(0, queue.length);
        }
        return side;
    }

    /** Returns the nearest of {@code targets} over links with a residual, or -1. */
    private int findPath(int root, BitSet targets) {
        int[][] allArcs = state.getArcs();
        Arrays.fill(predecessorLinks, UNVISITED);
        predecessorLinks[root] = ROOT;
        queue[0] = root;
        visitedCount = 1;
        for (int index = 0; index < visitedCount; index++) {
            int[] arcs = allArcs[queue[index]];
            for (int arc = 0; arc < arcs.length; arc += ARC_SIZE) {
                int next = arcs[arc + 1];
                if (residualsKbps[arcs[arc]] > 0 && predecessorLinks[next] == UNVISITED) {
                    predecessorLinks[next] = arcs[arc];
                    if (targets.get(next)) {
                        return next;
                    }
                    queue[visitedCount++] = next;
                }
            }
        }
        return -1;
    }

    private void augmentPath(int end) {
        long amountKbps = Long.MAX_VALUE;
        for (int link = predecessorLinks[end]; link != ROOT; link = predecessorLinks[graph.getFromSwitch(link)]) {
            amountKbps = Math.min(amountKbps, residualsKbps[link]);
        }
        for (int link = predecessorLinks[end]; link != ROOT; link = predecessorLinks[graph.getFromSwitch(link)]) {
            residualsKbps[link] -= amountKbps;
            residualsKbps[link ^ 1] += amountKbps;
        }
    }
}
