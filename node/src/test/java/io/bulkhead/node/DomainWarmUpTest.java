package io.bulkhead.node;

import static org.assertj.core.api.Assertions.assertThat;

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
        Inventories inventories =
                Inventories.split(NetworkFile.read(Path.of("../examples/three-domains/network.json")), new Random(1));

        Map<String, Double> metrics = DomainWarmUp.run(inventories.domains().get(0));

        assertThat(List.of("adopted_updates", "failed_routes", "switchovers", "local_searches", "rejected_reserves"))
                .allSatisfy(name -> assertThat(metrics.get("bulkhead_domain_" + name + "_total"))
                        .as(name)
                        .isPositive());
    }
}
