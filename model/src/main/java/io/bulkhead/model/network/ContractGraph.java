package io.bulkhead.model.network;

import io.bulkhead.model.Contract;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.ToLongBiFunction;

/** An undirected graph with ports on some of its nodes, from which a {@link Contract} follows. */
final class ContractGraph {
    private record Edge(int target, long latencyUs, long capacityKbps) {}

    private record Label(int node, long cost) {}

    private final Map<Integer, List<Edge>> edgesByNode = new HashMap<>();
    private final SortedMap<String, Integer> nodesByLinkId = new TreeMap<>();

    void addPort(String linkId, int node) {
        nodesByLinkId.put(linkId, node);
    }

    void addEdge(int nodeA, int nodeB, long latencyUs, long capacityKbps) {
        edgesByNode.computeIfAbsent(nodeA, unused -> new ArrayList<>()).add(new Edge(nodeB, latencyUs, capacityKbps));
        edgesByNode.computeIfAbsent(nodeB, unused -> new ArrayList<>()).add(new Edge(nodeA, latencyUs, capacityKbps));
    }

    Contract computeContract() {
        Contract.Builder contract = Contract.newBuilder().addAllLinkIds(nodesByLinkId.keySet());
        for (int source : nodesByLinkId.values()) {
            Map<Integer, Long> latenciesUs = computeCosts(source, 0, (label, edge) -> label.cost + edge.latencyUs);
            // Negated, so that the widest path has the least cost.
            Map<Integer, Long> negatedWidthsKbps = computeCosts(
                    source, -Contracts.UNLIMITED_KBPS, (label, edge) -> Math.max(label.cost, -edge.capacityKbps));
            for (int target : nodesByLinkId.values()) {
                contract.addLatencyFloorsUs(
                                (int) Math.min(Integer.MAX_VALUE, latenciesUs.getOrDefault(target, Long.MAX_VALUE)))
                        .addBandwidthCeilingsKbps(-negatedWidthsKbps.getOrDefault(target, 0L));
            }
        }
        return contract.build();
    }

    /** Dijkstra's algorithm. {@code extender} returns the cost of a path with one more edge, which is never lower. */
    private Map<Integer, Long> computeCosts(int source, long initialCost, ToLongBiFunction<Label, Edge> extender) {
        Map<Integer, Long> costs = new HashMap<>(Map.of(source, initialCost));
        Queue<Label> queue = new PriorityQueue<>(Comparator.comparingLong(Label::cost));
        queue.add(new Label(source, initialCost));
        for (Label label = queue.poll(); label != null; label = queue.poll()) {
            if (label.cost > costs.getOrDefault(label.node, Long.MAX_VALUE)) {
                continue;
            }
            for (Edge edge : edgesByNode.getOrDefault(label.node, List.of())) {
                long cost = extender.applyAsLong(label, edge);
                if (cost < costs.getOrDefault(edge.target, Long.MAX_VALUE)) {
                    costs.put(edge.target, cost);
                    queue.add(new Label(edge.target, cost));
                }
            }
        }
        return costs;
    }
}
