package io.bulkhead.lab.flat;

import static io.bulkhead.lab.flat.LatencyTree.UNREACHABLE;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntArrays;
import it.unimi.dsi.fastutil.longs.LongHeapPriorityQueue;
import java.util.Arrays;
import java.util.function.IntPredicate;
import org.jspecify.annotations.Nullable;

/** A* searches toward one root switch at a time, guided by the latencies of the intact network. Not thread-safe. */
final class ShortestPaths {
    /** The backward search takes one step for this many of the forward search. */
    private static final int BACKWARD_STEP_INTERVAL = 8;

    private final FlatNetwork network;
    private final LatencyTree remaining;
    private final int[] latenciesUs;
    private final int[] incomingArcs;
    private final IntArrayList visited = new IntArrayList();
    private final LongHeapPriorityQueue queue = new LongHeapPriorityQueue();

    /** The switches that are known to reach the root, in breadth-first order. */
    private final IntArrayList upstream = new IntArrayList();

    private final boolean[] isUpstream;
    private int root;

    ShortestPaths(FlatNetwork network) {
        this.network = network;
        remaining = new LatencyTree(network);
        incomingArcs = new int[network.getSwitchCount()];
        latenciesUs = new int[network.getSwitchCount()];
        isUpstream = new boolean[network.getSwitchCount()];
        Arrays.fill(latenciesUs, UNREACHABLE);
    }

    void setRoot(int rootSwitch) {
        root = rootSwitch;
        remaining.setRoot(rootSwitch);
    }

    /** Returns the path of least latency over usable arcs, or null if none is within the bound. One end must be the root. */
    int @Nullable [] findPath(int source, int destination, int maxLatencyUs, IntPredicate isUsable) {
        boolean isReversed = destination != root;
        int start = isReversed ? destination : source;
        if (!search(start, maxLatencyUs, isReversed ? arc -> isUsable.test(arc ^ 1) : isUsable)) {
            return null;
        }
        IntArrayList arcs = new IntArrayList();
        for (int node = root; node != start; node = network.getTail(incomingArcs[node])) {
            arcs.add(isReversed ? incomingArcs[node] ^ 1 : incomingArcs[node]);
        }
        return isReversed ? arcs.toIntArray() : IntArrays.reverse(arcs.toIntArray());
    }

    /** A backward search detects a root that is cut off, which the forward one would only after visiting every switch. */
    private boolean search(int source, int maxLatencyUs, IntPredicate isUsable) {
        clearSearch();
        visit(source, 0);
        addUpstream(root);
        int upstreamIndex = 0;
        for (int stepCount = 1; !queue.isEmpty(); stepCount++) {
            long entry = queue.dequeueLong();
            int node = (int) entry;
            if (node == root) {
                return true;
            }
            // A switch is queued by a lower bound, since the search never needs the exact latency of most.
            int queuedUs = (int) (entry >> Integer.SIZE) - latenciesUs[node];
            int remainingUs = remaining.computeLowerBoundUs(node, queuedUs + queuedUs / 4);
            if (remainingUs == queuedUs) {
                expandForward(node, maxLatencyUs, isUsable);
            } else if (remainingUs > queuedUs && latenciesUs[node] + remainingUs <= maxLatencyUs) {
                visit(node, latenciesUs[node]);
            }
            if (stepCount % BACKWARD_STEP_INTERVAL == 0 && !isUpstream[source]) {
                if (upstreamIndex == upstream.size()) {
                    return false;
                }
                expandBackward(upstream.getInt(upstreamIndex++), isUsable);
            }
        }
        return false;
    }

    private void clearSearch() {
        visited.forEach(node -> latenciesUs[node] = UNREACHABLE);
        visited.clear();
        upstream.forEach(node -> isUpstream[node] = false);
        upstream.clear();
        queue.clear();
    }

    private void expandForward(int node, int maxLatencyUs, IntPredicate isUsable) {
        for (int arc : network.getOutgoingArcs(node)) {
            int head = network.getHead(arc);
            int latencyUs = latenciesUs[node] + network.getLatencyUs(arc);
            if (latencyUs < latenciesUs[head]
                    && latencyUs + remaining.getLowerBoundUs(head) <= maxLatencyUs
                    && isUsable.test(arc)) {
                incomingArcs[head] = arc;
                visit(head, latencyUs);
            }
        }
    }

    private void expandBackward(int node, IntPredicate isUsable) {
        for (int arc : network.getOutgoingArcs(node)) {
            if (!isUpstream[network.getHead(arc)] && isUsable.test(arc ^ 1)) {
                addUpstream(network.getHead(arc));
            }
        }
    }

    private void addUpstream(int node) {
        isUpstream[node] = true;
        upstream.add(node);
    }

    private void visit(int node, int latencyUs) {
        latenciesUs[node] = latencyUs;
        visited.add(node);
        queue.enqueue((long) (latencyUs + remaining.getLowerBoundUs(node)) << Integer.SIZE | node);
    }
}
