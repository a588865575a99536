package io.bulkhead.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.bulkhead.simulator.RandomScenario.Result;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class RandomScenarioTest {
    private static final int SEED_COUNT = 300;

    @Test
    void keepsInvariantsOnFixedSeeds() throws Exception {
        List<Result> results = new ArrayList<>();
        SeedRunner.runSeeds(1, SEED_COUNT, 2, results::add);

        assertThat(results)
                .hasSize(SEED_COUNT)
                .filteredOn(result -> result.failure() != null)
                .as("failures; replay one with: bulkhead lab simulate --seeds SEED --trace")
                .isEmpty();
    }

    @ParameterizedTest
    @ValueSource(longs = {1, 2, 3, 4, 5})
    void replaysSeedExactly(long seed) {
        List<String> firstTrace = new ArrayList<>();
        List<String> secondTrace = new ArrayList<>();
        Result traced = RandomScenario.run(seed, firstTrace::add);
        RandomScenario.run(seed, secondTrace::add);

        assertThat(firstTrace).isNotEmpty().isEqualTo(secondTrace);
        assertThat(RandomScenario.run(seed, null)).isEqualTo(traced);
    }
}
