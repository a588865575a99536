package io.bulkhead.allocation;

import io.bulkhead.model.Diversity;
import io.bulkhead.model.FlowSpec;
import io.bulkhead.model.network.Domain;
import io.bulkhead.model.network.Endpoint;
import io.bulkhead.model.network.Link;
import io.bulkhead.model.network.Network;
import io.bulkhead.model.network.Switch;
import java.util.ArrayList;
import java.util.List;
import java.util.SortedSet;
import java.util.TreeSet;

/**
 * Builds a network from its links. The first letter of a switch ID is its domain, domains are numbered in alphabetical
 * order, and each switch has an endpoint with its own ID.
 */
final class NetworkBuilder {
    static final int CAPACITY_KBPS = 1000;

    private final List<Link> links = new ArrayList<>();
    private final SortedSet<String> switchIds = new TreeSet<>();

    /** Adds the link with the ID {@code a-b}. */
    NetworkBuilder addLink(String a, String b, int latencyUs, String... srlgs) {
        links.add(new Link(a + "-" + b, a, b, latencyUs, CAPACITY_KBPS, List.of(srlgs)));
        switchIds.addAll(List.of(a, b));
        return this;
    }

    SimulatedNetwork build() {
        List<Switch> switches =
                switchIds.stream().map(id -> new Switch(id, id.substring(0, 1))).toList();
        List<Domain> domains = switches.stream()
                .map(node -> new Domain(node.domain(), null, null))
                .distinct()
                .toList();
        List<Endpoint> endpoints = new ArrayList<>();
        switchIds.forEach(id -> endpoints.add(new Endpoint(id, id, 0x0a000001 + endpoints.size())));
        return new SimulatedNetwork(new Network(domains, switches, links, endpoints));
    }

    static FlowSpec createFlow(String source, String destination, int maxLatencyUs, Diversity... diversity) {
        return FlowSpec.newBuilder()
                .setSource(source)
                .setDestination(destination)
                .setBandwidthKbps(CAPACITY_KBPS)
                .setMaxLatencyUs(maxLatencyUs)
                .addAllDiversity(List.of(diversity))
                .build();
    }
}
