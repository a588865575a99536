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
import java.util.Random;

/**
 * Networks small enough to enumerate. Domains can be disconnected, which forces re-entry; latencies often tie; SRLGs
 * span domains; links can be parallel; and a few flows fill a link.
 */
final class RandomNetworks {
    private RandomNetworks() {}

    static Network createNetwork(Random random) {
        return createNetwork(random, random.nextInt(2, 6), 1, 12);
    }

    /** Four of five links have the latency 0, so a path with a loop often ties with the shortest. */
    static Network createNetworkWithZeroLatencies(Random random) {
        Network network = createNetwork(random);
        List<Link> links = network.links().stream()
                .map(link -> random.nextInt(5) == 0
                        ? link
                        : new Link(link.id(), link.a(), link.b(), 0, link.capacityKbps(), link.srlgs()))
                .toList();
        return new Network(network.domains(), network.switches(), links, network.endpoints());
    }

    /** Too large to enumerate. */
    static Network createLargeNetwork(Random random) {
        return createNetwork(random, 20, 3, 60);
    }

    private static Network createNetwork(Random random, int domainCount, int linkFactor, int endpointCount) {
        List<Domain> domains = new ArrayList<>();
        List<Switch> switches = new ArrayList<>();
        List<Link> links = new ArrayList<>();
        while (domains.size() < domainCount) {
            String domain = "d" + domains.size();
            domains.add(new Domain(domain, null, null));
            int firstSwitch = switches.size();
            int switchCount = random.nextInt(1, 6);
            for (int index = 0; index < switchCount; index++) {
                switches.add(new Switch("s" + switches.size(), domain));
            }
            for (int index = random.nextInt(switchCount, 2 * switchCount); index > 0; index--) {
                addLink(random, links, switches.subList(firstSwitch, switches.size()));
            }
        }
        for (int index = linkFactor * random.nextInt(domains.size(), 3 * domains.size() + 1); index > 0; index--) {
            addLink(random, links, switches);
        }
        List<Endpoint> endpoints = new ArrayList<>();
        for (int index = 0; index < endpointCount; index++) {
            endpoints.add(
                    new Endpoint("e" + index, pickElement(random, switches).id(), 0x0a000001 + index));
        }
        return new Network(domains, switches, links, endpoints);
    }

    private static void addLink(Random random, List<Link> links, List<Switch> switches) {
        String a = pickElement(random, switches).id();
        String b = pickElement(random, switches).id();
        List<String> srlgs = random.ints(random.nextInt(3), 0, 30)
                .distinct()
                .mapToObj(srlg -> "g" + srlg)
                .toList();
        if (!a.equals(b)) {
            links.add(new Link("l" + links.size(), a, b, random.nextInt(1, 12), 1000L * random.nextInt(1, 7), srlgs));
        }
    }

    static FlowSpec createFlow(Random random, Network network) {
        FlowSpec.Builder spec = FlowSpec.newBuilder()
                .setSource(pickElement(random, network.endpoints()).id())
                .setDestination(pickElement(random, network.endpoints()).id())
                .setBandwidthKbps(250 * random.nextInt(1, 6))
                .setMaxLatencyUs(random.nextInt(4) == 0 ? 1000 : random.nextInt(5, 45));
        for (Diversity diversity : List.of(Diversity.LINK, Diversity.NODE, Diversity.SRLG, Diversity.DOMAIN)) {
            if (random.nextInt(3) == 0) {
                spec.addDiversity(diversity);
            }
        }
        if (random.nextInt(10) == 0) {
            spec.addExcludeDomains(pickElement(random, network.domains()).id());
        }
        return spec.build();
    }

    static <T> T pickElement(Random random, List<T> elements) {
        return elements.get(random.nextInt(elements.size()));
    }
}
