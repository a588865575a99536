package io.bulkhead.allocation;

import static org.assertj.core.api.Assertions.assertThat;

import io.bulkhead.allocation.LockstepAllocator.Flow;
import io.bulkhead.model.FlowSpec;
import io.bulkhead.model.network.Network;
import java.util.List;
import java.util.Random;
import java.util.concurrent.ForkJoinPool;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class BlockSearchTest {
    private static final int FLOW_COUNT = 2_000;

    @Test
    void givesTheSameResultsOnAnyNumberOfThreads() {
        for (int seed = 0; seed < 2; seed++) {
            List<String> expected = loadAndReroute(seed, 1);

            assertThat(loadAndReroute(seed, 4)).isEqualTo(expected);
            assertThat(loadAndReroute(seed, 16)).isEqualTo(expected);
        }
    }

    /** Returns each flow's records, refusal and round count. */
    private static List<String> loadAndReroute(int seed, int threadCount) {
        Random random = new Random(seed);
        Network network = RandomNetworks.createLargeNetwork(random);
        List<FlowSpec> specs = Stream.generate(() -> RandomNetworks.createFlow(random, network).toBuilder()
                        .setBandwidthKbps(random.nextInt(1, 200))
                        .setPriority(random.nextInt(8))
                        .build())
                .limit(FLOW_COUNT)
                .toList();
        SimulatedNetwork simulation = new SimulatedNetwork(network);
        ForkJoinPool pool = new ForkJoinPool(threadCount);
        try {
            LockstepAllocator allocator = new LockstepAllocator(simulation, specs, task -> pool.submit(task)::join);
            allocator.allocateFlows(allocator.flows);
            IntStream.range(0, network.links().size())
                    .filter(link -> link % 10 == 0)
                    .forEach(simulation::failLink);
            allocator.allocateFlows(allocator.releaseBrokenPaths());

            assertThat(allocator.contentionCount)
                    .as("searches that lost their capacity")
                    .isPositive();
            assertThat(LongStream.of(simulation.flatResidualsKbps).min().orElseThrow())
                    .isNotNegative();
            return allocator.flows.stream().map(BlockSearchTest::describeFlow).toList();
        } finally {
            pool.shutdown();
        }
    }

    private static String describeFlow(Flow flow) {
        return flow.paths + " " + flow.refusal + " " + flow.roundCount;
    }
}
