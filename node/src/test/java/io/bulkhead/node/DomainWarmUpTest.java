package io.bulkhead.node;

import static org.assertj.core.api.Assertions.assertThat;

import io.bulkhead.model.DomainInventory;
import io.bulkhead.model.network.Inventories;
import io.bulkhead.model.network.NetworkFile;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Random;
import org.junit.jupiter.api.Test;

final class DomainWarmUpTest {
    @Test
    void exercisesFailuresAndRepairs() throws IOException {
        List<Map<String, Double>> terms = DomainWarmUp.run(readInventory());

        assertThat(terms).hasSize(2);
        for (String name : List.of(
                "adopted_updates",
                "planned_commits",
                "failed_routes",
                "switchovers",
                "local_searches",
                "rejected_reserves")) {
            assertThat(terms).as(name).allMatch(metrics -> metrics.get("bulkhead_domain_" + name + "_total") > 0);
        }
    }

    @Test
    void exercisesTransitDomainWithoutEndpoints() throws IOException {
        List<Map<String, Double>> terms =
                DomainWarmUp.run(readInventory().toBuilder().clearEndpoints().build());

        assertThat(terms).hasSize(2).allMatch(metrics -> metrics.get("bulkhead_domain_failed_routes_total") > 0);
    }

    private static DomainInventory readInventory() throws IOException {
        Path file = Path.of("../examples/three-domains/network.json");
        return Inventories.split(NetworkFile.read(file), new Random(1))
                .domains()
                .get(0);
    }
}
