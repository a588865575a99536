package io.bulkhead.lab.generate;

import io.bulkhead.model.network.Domain;
import io.bulkhead.model.network.Link;
import io.bulkhead.model.network.Location;
import io.bulkhead.model.network.Network;
import io.bulkhead.model.network.Switch;
import java.io.IOException;
import java.nio.file.Path;
import java.text.Normalizer;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.stream.IntStream;

/**
 * Turns a GraphML graph into a topology. It reads the Internet Topology Zoo's attributes: {@code label}, {@code Latitude}
 * and {@code Longitude} on nodes, and {@code LinkSpeedRaw} (bit/s) on edges.
 */
public final class TopologyImporter {
    private static final int DEFAULT_LATENCY_US = 1000;
    private static final int MAX_LABEL_LENGTH = 48;

    /** A topology for {@link WorkloadGenerator#addTraffic}, and one sentence for each thing that the file left open. */
    public record Result(Network topology, List<String> assumptions) {}

    private final GraphMl graph;
    private final GraphPartitioner partitioner;
    private final List<String> assumptions = new ArrayList<>();

    private TopologyImporter(GraphMl graph) {
        this.graph = graph;
        partitioner = new GraphPartitioner(graph.edges());
    }

    /** Throws an {@link IllegalArgumentException} that names the file if its content is invalid. */
    public static Result importFile(Path file, int domainCount) throws IOException {
        try {
            return new TopologyImporter(GraphMl.read(file)).convert(domainCount);
        } catch (IllegalArgumentException e) {
            throw new IllegalArgumentException(file + ": " + e.getMessage(), e);
        }
    }

    private Result convert(int domainCount) {
        List<String> nodes = partitioner.findLargestComponent(graph.nodes().keySet());
        if (nodes.size() < 2) {
            throw new IllegalArgumentException("the graph has no edge between two nodes");
        }
        if (domainCount < 1 || domainCount > nodes.size()) {
            throw new IllegalArgumentException(
                    "domains=" + domainCount + "; expected 1 to " + nodes.size() + ", the number of connected nodes");
        }
        noteAssumption(
                "Nodes left out as unreachable from the rest", graph.nodes().size() - nodes.size());
        noteAssumption(
                "Junctions (hyperedge nodes) and external networks treated as switches",
                nodes.stream()
                        .map(this::getAttributes)
                        .filter(node -> "1".equals(node.get("hyperedge")) || "0".equals(node.get("internal")))
                        .count());
        List<Domain> domains = IntStream.rangeClosed(1, domainCount)
                .mapToObj(number -> new Domain("domain-" + number, null, null))
                .toList();
        Map<String, Integer> parts = partitioner.partition(nodes, domainCount);
        Map<String, Location> locations = locateNodes(nodes);
        Map<String, Switch> switches = new LinkedHashMap<>();
        Set<String> switchIds = new HashSet<>();
        for (String node : nodes) {
            String domain = domains.get(parts.getOrDefault(node, 0)).id();
            switches.put(
                    node, new Switch(createSwitchId(node, switchIds), domain, Network.UNASSIGNED, locations.get(node)));
        }
        List<Link> links = createLinks(switches);
        assumptions.add("Domains are " + domainCount + " connected parts of the graph, grown from distant nodes.");
        assumptions.add("Endpoints, flows, operator changes and the SRLG " + WorkloadGenerator.LONG_HAUL_SRLG
                + " are synthetic.");
        return new Result(new Network(domains, List.copyOf(switches.values()), links, List.of()), assumptions);
    }

    /** Returns a location for every node, or for none. */
    private Map<String, Location> locateNodes(List<String> nodes) {
        Map<String, Location> locations = new LinkedHashMap<>();
        for (String node : nodes) {
            Map<String, String> attributes = getAttributes(node);
            if (attributes.containsKey("latitude") && attributes.containsKey("longitude")) {
                locations.put(
                        node,
                        new Location(
                                parseNumber("node " + node, attributes, "latitude", -90, 90),
                                parseNumber("node " + node, attributes, "longitude", -180, 180)));
            }
        }
        if (locations.isEmpty()) {
            assumptions.add("No node has coordinates, so every link has a latency of " + DEFAULT_LATENCY_US + " us.");
            return locations;
        }
        assumptions.add("Latencies are those of fiber 1.2 times as long as the great circle.");
        noteAssumption("Nodes without coordinates, put between their neighbors", nodes.size() - locations.size());
        for (String node : partitioner.listByDistance(List.copyOf(locations.keySet()))) {
            List<Location> known = partitioner.getNeighbors(node).stream()
                    .distinct()
                    .map(locations::get)
                    .filter(Objects::nonNull)
                    .toList();
            locations.computeIfAbsent(
                    node,
                    unused -> new Location(
                            known.stream().mapToDouble(Location::latitude).sum() / known.size(),
                            known.stream().mapToDouble(Location::longitude).sum() / known.size()));
        }
        return locations;
    }

    private List<Link> createLinks(Map<String, Switch> switches) {
        List<Link> links = new ArrayList<>();
        int selfLoopCount = 0;
        for (GraphMl.Edge edge : graph.edges()) {
            Switch a = switches.get(edge.source());
            Switch b = switches.get(edge.target());
            if (edge.source().equals(edge.target())) {
                selfLoopCount++;
            } else if (a != null && b != null) {
                links.add(new Link(
                        "l" + (links.size() + 1),
                        a.id(),
                        b.id(),
                        getLatencyUs(a, b),
                        getCapacityKbps(edge),
                        List.of(),
                        Network.UNASSIGNED,
                        Network.UNASSIGNED));
            }
        }
        noteAssumption("Self-loops left out", selfLoopCount);
        noteAssumption(
                "Links without a speed, sized for their load",
                links.stream()
                        .filter(link -> link.reservableKbps() == WorkloadGenerator.UNKNOWN_CAPACITY)
                        .count());
        assumptions.add("Every edge is one full-duplex link, and parallel edges are separate links.");
        return links;
    }

    private String createSwitchId(String node, Set<String> usedIds) {
        String label = Normalizer.normalize(getAttributes(node).getOrDefault("label", node), Normalizer.Form.NFKD)
                .toLowerCase(Locale.ROOT)
                .replaceAll("\\p{M}", "")
                .replaceAll("[^a-z0-9]+", "-")
                .replaceAll("^-|-$", "");
        String base = label.isEmpty() ? "switch" : label.substring(0, Math.min(label.length(), MAX_LABEL_LENGTH));
        String id = base;
        for (int number = 2; !usedIds.add(id); number++) {
            id = base + "-" + number;
        }
        return id;
    }

    private Map<String, String> getAttributes(String node) {
        return graph.nodes().getOrDefault(node, Map.of());
    }

    private void noteAssumption(String description, long count) {
        if (count > 0) {
            assumptions.add(description + ": " + count + ".");
        }
    }

    private static int getLatencyUs(Switch a, Switch b) {
        Location from = a.location();
        Location to = b.location();
        return from == null || to == null
                ? DEFAULT_LATENCY_US
                : Geography.getLatencyUs(Geography.getDistanceKm(from, to));
    }

    private static long getCapacityKbps(GraphMl.Edge edge) {
        if (!edge.attributes().containsKey("linkspeedraw")) {
            return WorkloadGenerator.UNKNOWN_CAPACITY;
        }
        String owner = "edge " + edge.source() + "-" + edge.target();
        return Math.round(parseNumber(owner, edge.attributes(), "linkspeedraw", 0, 1_000_000_000_000_000L) / 1000);
    }

    private static double parseNumber(String owner, Map<String, String> attributes, String name, long min, long max) {
        String text = attributes.getOrDefault(name, "");
        String error = owner + ": " + name + "=\"" + text + "\"; expected a number from " + min + " to " + max;
        try {
            double value = Double.parseDouble(text);
            if (value >= (double) min && value <= (double) max) {
                return value;
            }
        } catch (NumberFormatException e) {
            throw new IllegalArgumentException(error, e);
        }
        throw new IllegalArgumentException(error);
    }
}
