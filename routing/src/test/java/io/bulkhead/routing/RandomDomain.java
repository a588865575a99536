package io.bulkhead.routing;

import io.bulkhead.model.DomainInventory;
import io.bulkhead.model.network.Domain;
import io.bulkhead.model.network.Endpoint;
import io.bulkhead.model.network.Inventories;
import io.bulkhead.model.network.Link;
import io.bulkhead.model.network.Network;
import io.bulkhead.model.network.Switch;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;

/** A seeded domain with parallel links, equal latencies, failures and reservations. */
final class RandomDomain {
    final Random random;
    final InteriorGraph graph;
    final InteriorRouter router;

    RandomDomain(int seed) {
        random = new Random(seed);
        graph = new InteriorGraph(createInventory(2 + random.nextInt(8)));
        router = new InteriorRouter(graph);
        changeState();
    }

    private DomainInventory createInventory(int switchCount) {
        List<Switch> switches = new ArrayList<>(List.of(new Switch("outside", "b")));
        List<Link> links = new ArrayList<>();
        List<Endpoint> endpoints = new ArrayList<>();
        for (int index = 0; index < switchCount; index++) {
            String id = "a" + index;
            switches.add(new Switch(id, "a"));
            for (int count = index == 0 ? 0 : 1 + random.nextInt(2); count > 0; count--) {
                links.add(createLink(links.size(), id, "a" + random.nextInt(index)));
            }
            for (int count = random.nextInt(3) + (index == 0 ? 0 : -1); count >= 0; count -= 2) {
                endpoints.add(new Endpoint("host" + endpoints.size(), id, 0x0a000001 + endpoints.size()));
            }
        }
        for (int count = 1 + random.nextInt(4); count > 0; count--) {
            links.add(createLink(links.size(), "a" + random.nextInt(switchCount), "outside"));
        }
        List<Domain> domains = List.of(new Domain("a", null, null), new Domain("b", null, null));
        return Inventories.split(new Network(domains, switches, links, endpoints), random)
                .domains()
                .get(0);
    }

    private Link createLink(int number, String a, String b) {
        return new Link("link" + number, a, b, 1 + random.nextInt(4), 1_000 * (1 + random.nextInt(4)), List.of());
    }

    /** Fails or repairs a few elements, and reserves or overbooks a few links. */
    void changeState() {
        for (int link = 0; link < 2 * graph.getLinkCount(); link++) {
            router.setLinkUsable(link >> 1, random.nextInt(10) > 0);
            Leg leg = graph.createLeg(graph.getFromSwitch(link), new int[] {link}, Leg.NO_EXIT_PORT);
            router.getLedger().reserve(leg, 100L * random.nextInt(8));
        }
        for (int node = 0; node < graph.getSwitchCount(); node++) {
            router.setSwitchUsable(node, random.nextInt(20) > 0);
        }
    }

    boolean isUsable(int directedLink) {
        return router.isUsable(
                graph.createLeg(graph.getFromSwitch(directedLink), new int[] {directedLink}, Leg.NO_EXIT_PORT));
    }
}
