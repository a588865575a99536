package io.bulkhead.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.bulkhead.simulator.RandomScenario.Result;
import io.bulkhead.simulator.check.Violation;
import io.bulkhead.simulator.cluster.ParentMode;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvFileSource;
import org.junit.jupiter.params.provider.CsvSource;

@Execution(ExecutionMode.CONCURRENT)
class RandomScenarioTest {
    @ParameterizedTest
    @CsvSource({
        "BASIC, MODEL, 2, 300",
        "BASIC, REPLICAS, 2, 5",
        "BASIC, LIAR, 2, 15",
        "BASIC, MODEL, 3, 80",
        "BASIC, LIAR, 3, 3",
        "BASIC, MODEL, 4, 40",
        "FULL, MODEL, 2, 300",
        "FULL, REPLICAS, 2, 5",
        "FULL, LIAR, 2, 15",
        "FULL, MODEL, 3, 80",
        "FULL, LIAR, 3, 3",
        "FULL, MODEL, 4, 40",
        "MAINTENANCE, MODEL, 2, 20",
        "MAINTENANCE, MODEL, 3, 10",
        "SUBSTATION, MODEL, 2, 60",
        "SUBSTATION, MODEL, 3, 20",
        "PREEMPTION, MODEL, 2, 40",
        "PREEMPTION, MODEL, 3, 15"
    })
    void keepsInvariantsOnFixedSeeds(Profile profile, ParentMode mode, int tierCount, int seedCount) throws Exception {
        List<Result> results = new ArrayList<>();
        RunOptions options = new RunOptions(profile, mode, tierCount);
        SeedRunner.runSeeds(1, seedCount, options, 2, results::add);

        assertThat(results)
                .hasSize(seedCount)
                .filteredOn(result -> result.failure() != null)
                .as(
                        "failures; replay one with: bulkhead lab simulate --profile %s --parent %s --tiers %d --seeds SEED --trace",
                        profile, mode, tierCount)
                .isEmpty();
    }

    @ParameterizedTest
    @CsvFileSource(resources = "/pinned-seeds.csv")
    void keepsInvariantsOnPinnedSeed(Profile profile, ParentMode mode, int tierCount, long seed, String fault) {
        assertThat(RandomScenario.run(seed, new RunOptions(profile, mode, tierCount), null)
                        .failure())
                .as(fault)
                .isNull();
    }

    @ParameterizedTest
    @CsvSource({"3, 3746", "3, 40559", "3, 7001949", "3, 7010451", "3, 7011111", "4, 7003077"})
    void keepsDirectionsAlignedOverRegions(int tierCount, long seed) {
        assertThat(RandomScenario.run(seed, new RunOptions(Profile.BASIC, ParentMode.MODEL, tierCount), null)
                        .failure())
                .isNull();
    }

    @Test
    void passesSeed88100433() {
        assertThat(RandomScenario.run(88_100_433, new RunOptions(Profile.FULL, ParentMode.MODEL, 2), null)
                        .failure())
                .isNull();
    }

    @Test
    void findsViolationWithoutAttestation() {
        assertThat(LongStream.rangeClosed(1, 20)
                        .mapToObj(seed -> RandomScenario.run(
                                seed, new RunOptions(Profile.BASIC, ParentMode.UNATTESTED_LIAR, 2), null))
                        .anyMatch(result -> result.failure() instanceof Violation))
                .isTrue();
    }

    @ParameterizedTest
    @CsvSource({
        "MODEL, 2, 1",
        "MODEL, 2, 2",
        "MODEL, 2, 3",
        "MODEL, 2, 4",
        "MODEL, 2, 5",
        "LIAR, 2, 1",
        "MODEL, 3, 1",
        "MODEL, 4, 1"
    })
    void replaysSeedExactly(ParentMode mode, int tierCount, long seed) {
        List<String> firstTrace = new ArrayList<>();
        List<String> secondTrace = new ArrayList<>();
        Result traced = RandomScenario.run(seed, new RunOptions(Profile.FULL, mode, tierCount), firstTrace::add);
        RandomScenario.run(seed, new RunOptions(Profile.FULL, mode, tierCount), secondTrace::add);

        assertThat(firstTrace).isNotEmpty().isEqualTo(secondTrace);
        assertThat(RandomScenario.run(seed, new RunOptions(Profile.FULL, mode, tierCount), null))
                .isEqualTo(traced);
    }
}
