package io.bulkhead.simulator;

import static io.bulkhead.simulator.check.Checker.INTERIOR_MARKER;

import io.bulkhead.model.network.Domain;
import io.bulkhead.model.network.Endpoint;
import io.bulkhead.model.network.Link;
import io.bulkhead.model.network.Network;
import io.bulkhead.model.network.Switch;
import java.util.ArrayList;
import java.util.List;

/** Builds a network with one endpoint on each switch, and with the IDs that the Abstraction check needs. */
final class NetworkBuilder {
    private static final int FIRST_IP = 10 << 24 | 1;

    private final List<Domain> domains = new ArrayList<>();
    private final List<Switch> switches = new ArrayList<>();
    private final List<Link> links = new ArrayList<>();
    private final List<Endpoint> endpoints = new ArrayList<>();

    /** Returns the ID of the endpoint on switch {@code index} of a domain. */
    static String getEndpointId(String domainId, int index) {
        return "host-" + domainId + index;
    }

    List<Switch> addDomain(String domainId, int switchCount) {
        domains.add(new Domain(domainId, null, null));
        List<Switch> added = new ArrayList<>();
        for (int index = 0; index < switchCount; index++) {
            Switch element = new Switch(INTERIOR_MARKER + domainId + index, domainId);
            added.add(element);
            addEndpoint(getEndpointId(domainId, index), element);
        }
        switches.addAll(added);
        return added;
    }

    void addEndpoint(String id, Switch element) {
        endpoints.add(new Endpoint(id, element.id(), FIRST_IP + endpoints.size()));
    }

    /** Returns the link's ID, which names its ends. */
    String addLink(Switch a, Switch b, int latencyUs, long reservableKbps, List<String> srlgs) {
        String prefix = a.domain().equals(b.domain()) ? INTERIOR_MARKER : "";
        String id = prefix + (a.id() + "-" + b.id()).replace(INTERIOR_MARKER, "") + "." + links.size();
        links.add(new Link(id, a.id(), b.id(), latencyUs, reservableKbps, srlgs));
        return id;
    }

    /** Returns the network with links that reserved traffic can fill. */
    Network buildWithoutHeadroom() {
        return build().withLinks(links.stream()
                .map(link -> link.withCapacityKbps(link.reservableKbps()))
                .toList());
    }

    Network build() {
        return new Network(domains, switches, links, endpoints);
    }
}
