package io.bulkhead.routing;

import static org.assertj.core.api.Assertions.assertThat;

import io.bulkhead.protocol.AccessCosts;
import io.bulkhead.protocol.CostAdvertisement;
import io.bulkhead.protocol.UplinkCosts;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class AdvertisementTest {
    @Test
    void uplinkRowIsTheRowOfTheNetworkWithoutThatLink() {
        int rowCount = 0;
        for (int seed = 0; seed < 500; seed++) {
            RandomDomain domain = new RandomDomain(seed);
            CostAdvertisement costs = domain.router.computeAdvertisement();
            for (int row = 0; row < costs.getAccessCostsCount(); row++) {
                AccessCosts access = costs.getAccessCosts(row);
                List<UplinkCosts> expected = new ArrayList<>();
                for (int link : domain.graph.outgoingLinks[domain.graph.findEndpointSwitch(access.getEndpoints(0))]) {
                    if (domain.isUsable(link)) {
                        domain.router.setLinkUsable(link >> 1, false);
                        expected.add(UplinkCosts.newBuilder()
                                .setId(domain.graph.uplinkIds[link])
                                .addAllLatenciesUs(domain.router
                                        .computeAdvertisement()
                                        .getAccessCosts(row)
                                        .getLatenciesUsList())
                                .build());
                        domain.router.setLinkUsable(link >> 1, true);
                    }
                }
                assertThat(access.getUplinksList())
                        .as("seed %d", seed)
                        .containsExactlyInAnyOrderElementsOf(expected.size() > 8 ? List.of() : expected);
                rowCount += expected.size();
            }
        }
        assertThat(rowCount).isGreaterThan(2_000);
    }

    /** The parent knows the numbers of ports and endpoints, so this order tells it nothing of the switches' numbers. */
    @Test
    void groupsAreNumberedInTheOrderOfPortsAndThenEndpoints() {
        for (int seed = 0; seed < 100; seed++) {
            CostAdvertisement costs = new RandomDomain(seed).router.computeAdvertisement();
            List<Integer> groups = new ArrayList<>(costs.getPortGroupsList());
            costs.getAccessCostsList().stream()
                    .sorted((first, second) -> Integer.compare(first.getEndpoints(0), second.getEndpoints(0)))
                    .forEach(access -> groups.add(access.getGroup()));

            List<Integer> distinctGroups = groups.stream().distinct().toList();
            assertThat(distinctGroups).isSorted().startsWith(1).endsWith(distinctGroups.size());
        }
    }
}
