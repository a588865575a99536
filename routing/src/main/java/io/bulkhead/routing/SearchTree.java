package io.bulkhead.routing;

import java.util.Arrays;

/**
 * The labels and the queue of one A* search, reusable without allocation. A cost is a latency plus a multiple of
 * {@link #PENALTY}, so that fewer penalties always win.
 */
final class SearchTree {
    static final long PENALTY = 1L << 30;
    static final int NO_NODE = -1;

    /** A queue entry is the estimate above the node, which leaves 13 bits for the penalty count. */
    private static final int NODE_BITS = 20;

    private static final long NO_COST = Long.MAX_VALUE;

    private final LongMinHeap queue = new LongMinHeap();
    private final long[] costs;
    private final int[] predecessors;
    private final boolean[] settled;
    private final int[] visitedNodes;
    private int visitedCount;

    SearchTree(int nodeCount) {
        costs = new long[nodeCount];
        Arrays.fill(costs, NO_COST);
        predecessors = new int[nodeCount];
        settled = new boolean[nodeCount];
        visitedNodes = new int[nodeCount];
    }

    static int getLatencyUs(long cost) {
        return (int) (cost & (PENALTY - 1));
    }

    void clear() {
        for (int index = 0; index < visitedCount; index++) {
            costs[visitedNodes[index]] = NO_COST;
            settled[visitedNodes[index]] = false;
        }
        visitedCount = 0;
        queue.clear();
    }

    long getCost(int node) {
        return costs[node];
    }

    /** Returns the latency of the node's label, or {@link Latency#UNREACHABLE} if it has none. */
    int getDistanceUs(int node) {
        return costs[node] == NO_COST ? Latency.UNREACHABLE : getLatencyUs(costs[node]);
    }

    boolean hasLabel(int node) {
        return costs[node] != NO_COST;
    }

    int getPredecessor(int node) {
        return predecessors[node];
    }

    /** Gives the node a lower cost. {@code remainingUs} is a consistent lower bound on its latency to the target. */
    void setLabel(int node, long cost, int remainingUs, int predecessor) {
        setLabelWithoutQueueing(node, cost, predecessor);
        queue.add((cost + remainingUs) << NODE_BITS | node);
    }

    /** Gives a lower cost to a node that the caller expands at once. */
    void setLabelWithoutQueueing(int node, long cost, int predecessor) {
        if (costs[node] == NO_COST) {
            visitedNodes[visitedCount++] = node;
        }
        costs[node] = cost;
        predecessors[node] = predecessor;
    }

    /** Settles and returns the node with the least estimate, or returns {@link #NO_NODE}. */
    int settleNext() {
        while (!queue.isEmpty()) {
            int node = (int) (queue.removeMin() & ((1 << NODE_BITS) - 1));
            if (!settled[node]) {
                settled[node] = true;
                return node;
            }
        }
        return NO_NODE;
    }
}
