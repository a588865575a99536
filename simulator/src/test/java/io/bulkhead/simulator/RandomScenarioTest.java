package io.bulkhead.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.bulkhead.simulator.RandomScenario.Result;
import io.bulkhead.simulator.check.Violation;
import io.bulkhead.simulator.cluster.ParentMode;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class RandomScenarioTest {
    @ParameterizedTest
    @CsvSource({"MODEL, 300", "REPLICAS, 5", "LIAR, 15"})
    void keepsInvariantsOnFixedSeeds(ParentMode mode, int seedCount) throws Exception {
        List<Result> results = new ArrayList<>();
        SeedRunner.runSeeds(1, seedCount, mode, 2, results::add);

        assertThat(results)
                .hasSize(seedCount)
                .filteredOn(result -> result.failure() != null)
                .as("failures; replay one with: bulkhead lab simulate --parent %s --seeds SEED --trace", mode)
                .isEmpty();
    }

    @Test
    void findsViolationWithoutAttestation() {
        assertThat(LongStream.rangeClosed(1, 20)
                        .mapToObj(seed -> RandomScenario.run(seed, ParentMode.UNATTESTED_LIAR, null))
                        .anyMatch(result -> result.failure() instanceof Violation))
                .isTrue();
    }

    @ParameterizedTest
    @CsvSource({"MODEL, 1", "MODEL, 2", "MODEL, 3", "MODEL, 4", "MODEL, 5", "LIAR, 1"})
    void replaysSeedExactly(ParentMode mode, long seed) {
        List<String> firstTrace = new ArrayList<>();
        List<String> secondTrace = new ArrayList<>();
        Result traced = RandomScenario.run(seed, mode, firstTrace::add);
        RandomScenario.run(seed, mode, secondTrace::add);

        assertThat(firstTrace).isNotEmpty().isEqualTo(secondTrace);
        assertThat(RandomScenario.run(seed, mode, null)).isEqualTo(traced);
    }
}
