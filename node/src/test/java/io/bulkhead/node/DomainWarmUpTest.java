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
        Map<String, Double> metrics = DomainWarmUp.run(readInventory());

        assertThat(List.of(
                        "adopted_updates",
                        "planned_commits",
                        "failed_routes",
                        "switchovers",
                        "local_searches",
                        "rejected_reserves"))
                .allSatisfy(name -> assertThat(metrics.get("bulkhead_domain_" + name + "_total"))
                        .as(name)
                        .isPositive());
    }

    @Test
    void exercisesTransitDomainWithoutEndpoints() throws IOException {
        Map<String, Double> metrics =
                DomainWarmUp.run(readInventory().toBuilder().clearEndpoints().build());

        assertThat(metrics.get("bulkhead_domain_failed_routes_total")).isPositive();
    }

    private static DomainInventory readInventory() throws IOException {
        Path file = Path.of("../examples/three-domains/network.json");
        return Inventories.split(NetworkFile.read(file), new Random(1))
                .domains()
                .get(0);
    }
}
