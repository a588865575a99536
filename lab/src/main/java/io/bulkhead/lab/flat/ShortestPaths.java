package io.bulkhead.lab.flat;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntArrays;
import it.unimi.dsi.fastutil.longs.LongHeapPriorityQueue;
import java.util.Arrays;
import java.util.function.IntPredicate;
import org.jspecify.annotations.Nullable;

/** A* searches toward one destination, guided by the latencies of the intact network. Not thread-safe. */
final class ShortestPaths {
    /** Above any latency bound, and small enough that the sum of two fits an int. */
    private static final int UNREACHABLE = Integer.MAX_VALUE / 2;

    private final FlatNetwork network;
    private final int destination;
    private final int[] remainingUs;
    private final int[] latenciesUs;
    private final int[] incomingArcs;
    private final IntArrayList visited = new IntArrayList();
    private final LongHeapPriorityQueue queue = new LongHeapPriorityQueue();

    ShortestPaths(FlatNetwork network, int destination) {
        this.network = network;
        this.destination = destination;
        remainingUs = new int[network.getSwitchCount()];
        incomingArcs = new int[network.getSwitchCount()];
        latenciesUs = new int[network.getSwitchCount()];
        Arrays.fill(latenciesUs, UNREACHABLE);
        // Latency is symmetric, so a full search from the destination gives the latency to it.
        search(destination, -1, UNREACHABLE - 1, arc -> true);
        System.arraycopy(latenciesUs, 0, remainingUs, 0, remainingUs.length);
    }

    /** Returns the path of least latency over usable arcs, or null if none is within the bound. */
    int @Nullable [] findPath(int source, int maxLatencyUs, IntPredicate isUsable) {
        if (!search(source, destination, maxLatencyUs, isUsable)) {
            return null;
        }
        IntArrayList arcs = new IntArrayList();
        for (int node = destination; node != source; node = network.getTail(incomingArcs[node])) {
            arcs.add(incomingArcs[node]);
        }
        return IntArrays.reverse(arcs.toIntArray());
    }

    private boolean search(int source, int target, int maxLatencyUs, IntPredicate isUsable) {
        visited.forEach(node -> latenciesUs[node] = UNREACHABLE);
        visited.clear();
        queue.clear();
        visit(source, 0);
        while (!queue.isEmpty()) {
            long entry = queue.dequeueLong();
            int node = (int) entry;
            if (node == target) {
                return true;
            }
            if (entry >> Integer.SIZE > latenciesUs[node] + remainingUs[node]) {
                continue;
            }
            for (int arc : network.getOutgoingArcs(node)) {
                int head = network.getHead(arc);
                int latencyUs = latenciesUs[node] + network.getLatencyUs(arc);
                if (latencyUs < latenciesUs[head]
                        && latencyUs + remainingUs[head] <= maxLatencyUs
                        && isUsable.test(arc)) {
                    incomingArcs[head] = arc;
                    visit(head, latencyUs);
                }
            }
        }
        return false;
    }

    private void visit(int node, int latencyUs) {
        latenciesUs[node] = latencyUs;
        visited.add(node);
        queue.enqueue((long) (latencyUs + remainingUs[node]) << Integer.SIZE | node);
    }
}
