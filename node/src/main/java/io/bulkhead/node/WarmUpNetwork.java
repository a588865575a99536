package io.bulkhead.node;

import io.bulkhead.model.Diversity;
import io.bulkhead.model.FlowSpec;
import io.bulkhead.model.network.Domain;
import io.bulkhead.model.network.Endpoint;
import io.bulkhead.model.network.Inventories;
import io.bulkhead.model.network.Link;
import io.bulkhead.model.network.Network;
import io.bulkhead.model.network.Switch;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;

/** The synthetic input of {@link ParentWarmUp}: rings with chords, with links that a few dozen flows fill. */
final class WarmUpNetwork {
    private static final int DOMAIN_COUNT = 12;
    private static final int RING_SIZE = 16;
    private static final int SWITCH_COUNT = DOMAIN_COUNT * RING_SIZE;
    private static final int CHORD_COUNT = 3;
    private static final int BOUNDARY_LINK_COUNT = 60;
    private static final int SRLG_COUNT = 40;
    /** These SRLGs share a third of the boundary links, so each gets a large contingency plan. */
    private static final int TRUNK_COUNT = 4;

    private static final int FIRST_IP = 0x0a000001;

    private WarmUpNetwork() {}

    static Inventories createInventories(Random random) {
        List<Domain> domains = new ArrayList<>();
        List<Switch> switches = new ArrayList<>();
        List<Endpoint> endpoints = new ArrayList<>();
        List<Link> links = new ArrayList<>();
        for (int domain = 0; domain < DOMAIN_COUNT; domain++) {
            domains.add(new Domain("d" + domain, null, null));
            int first = domain * RING_SIZE;
            for (int index = first; index < first + RING_SIZE; index++) {
                switches.add(new Switch("s" + index, "d" + domain));
                endpoints.add(new Endpoint("e" + index, "s" + index, FIRST_IP + index));
                addLink(random, links, index, first + (index + 1) % RING_SIZE);
            }
            for (int chord = 0; chord < CHORD_COUNT; chord++) {
                addLink(random, links, first + random.nextInt(RING_SIZE), first + random.nextInt(RING_SIZE));
            }
        }
        for (int index = 0; index < BOUNDARY_LINK_COUNT; index++) {
            int from = random.nextInt(SWITCH_COUNT);
            addLink(random, links, from, (from + random.nextInt(RING_SIZE, 3 * RING_SIZE)) % SWITCH_COUNT);
        }
        return Inventories.split(new Network(domains, switches, links, endpoints), random);
    }

    private static void addLink(Random random, List<Link> links, int from, int to) {
        int srlgCount = from / RING_SIZE == to / RING_SIZE ? SRLG_COUNT : TRUNK_COUNT;
        List<String> srlgs = random.nextInt(3) == 0 ? List.of("g" + random.nextInt(srlgCount)) : List.of();
        if (from != to) {
            int latencyUs = random.nextInt(20, 300);
            long capacityKbps = 1000L * random.nextInt(2, 20);
            links.add(new Link("l" + links.size(), "s" + from, "s" + to, latencyUs, capacityKbps, srlgs));
        }
    }

    static FlowSpec createFlow(Random random) {
        FlowSpec.Builder spec = FlowSpec.newBuilder()
                .setSource("e" + random.nextInt(SWITCH_COUNT))
                .setDestination("e" + random.nextInt(SWITCH_COUNT))
                .setBandwidthKbps(16 << random.nextInt(5))
                .setMaxLatencyUs(random.nextBoolean() ? 100_000 : random.nextInt(1000, 5000));
        for (Diversity diversity : List.of(Diversity.LINK, Diversity.NODE, Diversity.SRLG, Diversity.DOMAIN)) {
            if (random.nextInt(4) == 0) {
                spec.addDiversity(diversity);
            }
        }
        if (random.nextInt(16) == 0) {
            spec.addExcludeDomains("d" + random.nextInt(DOMAIN_COUNT));
        }
        return spec.build();
    }
}
