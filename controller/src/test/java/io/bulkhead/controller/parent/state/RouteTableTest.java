package io.bulkhead.controller.parent.state;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import io.bulkhead.model.BoundaryLink;
import io.bulkhead.model.DomainEntry;
import io.bulkhead.model.EndpointEntry;
import io.bulkhead.model.ParentInventory;
import io.bulkhead.protocol.RouteRecord;
import io.bulkhead.routing.BoundaryTopology;
import it.unimi.dsi.fastutil.longs.Long2ObjectMaps;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;

class RouteTableTest {
    private static final int DOMAIN_COUNT = 6;

    /** The fifth tier has 4,095 labels. */
    private static final int DEPTH = 4;

    private final BoundaryTopology topology = createRing();
    private final Counters counters = new Counters(table -> Long2ObjectMaps.emptyMap(), topology);
    private final RouteTable routes = new RouteTable(topology, counters);
    private long lastLegId;

    /** Each domain has one endpoint, and two links to the next. */
    private static BoundaryTopology createRing() {
        ParentInventory.Builder inventory = ParentInventory.newBuilder().setDepth(DEPTH);
        for (int domain = 0; domain < DOMAIN_COUNT; domain++) {
            inventory.addDomains(DomainEntry.newBuilder().setNumber(domain).setId("d" + domain));
            inventory.addEndpoints(EndpointEntry.newBuilder()
                    .setNumber(domain)
                    .setId("e" + domain)
                    .setDomain(domain));
        }
        for (int link = 0; link < 2 * DOMAIN_COUNT; link++) {
            inventory.addBoundaryLinks(BoundaryLink.newBuilder()
                    .setNumber(link)
                    .setId("l" + link)
                    .setDomainA(link / 2)
                    .setDomainB((link / 2 + 1) % DOMAIN_COUNT)
                    .setLatencyUs(100));
        }
        return new BoundaryTopology(inventory.build());
    }

    private RouteRecord createRecord(List<Integer> links, int destination) {
        RouteRecord.Builder record =
                RouteRecord.newBuilder().setEndpoint(destination).setPrefixId(++lastLegId);
        links.forEach(link -> record.addLinks(link).addLegIds(++lastLegId));
        return record.build();
    }

    private Route addDormantRoute() {
        return routes.findOrAddRoute(createRecord(List.of(0), 1), 0, 0);
    }

    private void fillTable() {
        while (!routes.isFull()) {
            routes.wakeRoute(addDormantRoute());
        }
    }

    @Test
    void routesOfDomainsAreThoseThatAScanFinds() {
        Random random = new Random(1);
        for (int count = 0; count < 500; count++) {
            // A walk may have no link, and may enter a domain twice.
            int domain = random.nextInt(DOMAIN_COUNT);
            List<Integer> links = new ArrayList<>();
            for (int step = random.nextInt(6); step > 0; step--) {
                int exit = topology.exits[domain][random.nextInt(topology.exits[domain].length)];
                if (!links.contains(exit)) {
                    links.add(exit);
                    domain = topology.getToDomain(exit);
                }
            }
            Route route = routes.findOrAddRoute(createRecord(links, domain), 0, 0);
            if (random.nextInt(5) > 0) {
                routes.wakeRoute(route);
            }
            if (random.nextInt(5) == 0) {
                routes.removeRoute(route);
            }
        }

        for (long mask = 0; mask < 1 << DOMAIN_COUNT; mask++) {
            BitSet domains = BitSet.valueOf(new long[] {mask});
            assertThat(routes.copyRoutesInDomains(domains))
                    .containsExactlyInAnyOrderElementsOf(routes.getRoutes().stream()
                            .filter(route -> Arrays.stream(route.domains).anyMatch(domains::get))
                            .toList());
        }
    }

    @Test
    void routesMayUseSevenEighthsOfTheLabels() {
        fillTable();

        assertThat(routes.getRoutes()).hasSize(counters.getLabelCount() / 8 * 7);
        routes.removeRoute(routes.getRoutes().iterator().next());
        assertThat(routes.isFull()).isFalse();
    }

    @Test
    void inheritedRoutesTakeNoLabels() {
        for (int label = 100; label < 100 + counters.getLabelCount(); label++) {
            routes.addVerifiedRoute(
                    createRecord(List.of(0), 1).toBuilder().setLabel(label).build(), true, 0);
        }

        assertThat(routes.isFull()).isFalse();
        assertThat(routes.hasRoomForPlans()).isTrue();
    }

    @Test
    void plansAndUnknownHopsLeaveHalfOfTheLabels() {
        while (routes.hasRoomForPlans()) {
            addDormantRoute();
        }
        while (routes.hasRoomForUnknownLabels()) {
            routes.getDeferredRemovalLabels().add(counters.issueRouteLabel());
        }

        fillTable();

        assertThat(routes.getRoutes().size()).isCloseTo(counters.getLabelCount() / 2, within(8));
    }
}
