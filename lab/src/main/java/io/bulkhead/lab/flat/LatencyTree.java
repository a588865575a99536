package io.bulkhead.lab.flat;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.longs.LongHeapPriorityQueue;
import java.util.Arrays;

/**
 * The least latencies to one root switch in the intact network. Dijkstra's algorithm advances only as far as a query needs,
 * so a short flow costs the same in a network of any size. Not thread-safe.
 */
final class LatencyTree {
    /** Above any latency bound, and small enough that the sum of two fits an int. */
    static final int UNREACHABLE = Integer.MAX_VALUE / 2;

    private final FlatNetwork network;
    private final int[] latenciesUs;
    private final IntArrayList visited = new IntArrayList();
    private final LongHeapPriorityQueue queue = new LongHeapPriorityQueue();

    /** Latencies up to this one are final. */
    private int radiusUs;

    LatencyTree(FlatNetwork network) {
        this.network = network;
        latenciesUs = new int[network.getSwitchCount()];
        Arrays.fill(latenciesUs, UNREACHABLE);
    }

    void setRoot(int root) {
        visited.forEach(node -> latenciesUs[node] = UNREACHABLE);
        visited.clear();
        queue.clear();
        radiusUs = 0;
        visit(root, 0);
    }

    /** Returns the latency from {@code node} if it is known, and otherwise a lower bound. */
    int getLowerBoundUs(int node) {
        return queue.isEmpty() ? latenciesUs[node] : Math.min(latenciesUs[node], radiusUs);
    }

    /** Returns the latency from {@code node}, or a lower bound that exceeds {@code limitUs}. */
    int computeLowerBoundUs(int node, int limitUs) {
        while (latenciesUs[node] > radiusUs && radiusUs <= limitUs && !queue.isEmpty()) {
            expandNearest();
        }
        return getLowerBoundUs(node);
    }

    /** Latency is symmetric, so a search from the root gives the latency to it. */
    private void expandNearest() {
        long entry = queue.dequeueLong();
        int node = (int) entry;
        radiusUs = (int) (entry >> Integer.SIZE);
        if (radiusUs == latenciesUs[node]) {
            for (int arc : network.getOutgoingArcs(node)) {
                int latencyUs = radiusUs + network.getLatencyUs(arc);
                if (latencyUs < latenciesUs[network.getHead(arc)]) {
                    visit(network.getHead(arc), latencyUs);
                }
            }
        }
    }

    private void visit(int node, int latencyUs) {
        latenciesUs[node] = latencyUs;
        visited.add(node);
        queue.enqueue((long) latencyUs << Integer.SIZE | node);
    }
}
