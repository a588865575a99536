package io.bulkhead.lab.generate;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/** Divides an undirected graph into connected parts of similar size. */
final class GraphPartitioner {
    private final Map<String, List<String>> neighbors = new HashMap<>();

    GraphPartitioner(List<GraphMl.Edge> edges) {
        for (GraphMl.Edge edge : edges) {
            neighbors.computeIfAbsent(edge.source(), id -> new ArrayList<>()).add(edge.target());
            neighbors.computeIfAbsent(edge.target(), id -> new ArrayList<>()).add(edge.source());
        }
    }

    List<String> getNeighbors(String node) {
        return neighbors.getOrDefault(node, List.of());
    }

    /** Returns the largest connected component, in breadth-first order. */
    List<String> findLargestComponent(Set<String> nodes) {
        Set<String> seen = new HashSet<>();
        List<String> largest = List.of();
        for (String node : nodes) {
            if (!seen.contains(node)) {
                List<String> component = listByDistance(List.of(node));
                seen.addAll(component);
                largest = component.size() > largest.size() ? component : largest;
            }
        }
        return largest;
    }

    /** Grows the parts in turn, one node at a time, from seeds that are far apart. Returns each node's part. */
    Map<String, Integer> partition(List<String> component, int partCount) {
        List<String> seeds = new ArrayList<>(List.of(component.get(0)));
        while (seeds.size() < partCount) {
            seeds.add(listByDistance(seeds).get(component.size() - 1));
        }
        Map<String, Integer> parts = new HashMap<>();
        List<Deque<String>> frontiers = new ArrayList<>();
        for (String seed : seeds) {
            parts.put(seed, frontiers.size());
            frontiers.add(new ArrayDeque<>(getNeighbors(seed)));
        }
        while (parts.size() < component.size()) {
            for (int part = 0; part < partCount; part++) {
                Deque<String> frontier = frontiers.get(part);
                while (!frontier.isEmpty()) {
                    String node = frontier.remove();
                    if (parts.putIfAbsent(node, part) == null) {
                        frontier.addAll(getNeighbors(node));
                        break;
                    }
                }
            }
        }
        return parts;
    }

    /** Returns the nodes that {@code starts} reach, nearest first. */
    List<String> listByDistance(List<String> starts) {
        List<String> nodes = new ArrayList<>(starts);
        Set<String> seen = new HashSet<>(starts);
        for (int i = 0; i < nodes.size(); i++) {
            for (String neighbor : getNeighbors(nodes.get(i))) {
                if (seen.add(neighbor)) {
                    nodes.add(neighbor);
                }
            }
        }
        return nodes;
    }
}
