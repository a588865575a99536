package io.bulkhead.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.hash.HashCode;
import com.google.common.hash.Hasher;
import com.google.common.hash.Hashing;
import com.google.common.util.concurrent.Futures;
import io.bulkhead.model.FlowSpec;
import io.bulkhead.simulator.cluster.ParentMode;
import io.bulkhead.simulator.runtime.Conditions;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** The parent searches within its step, and admits the results in a fixed order. */
class ParallelSearchTest {
    @Test
    void shortSearchWaitsForNoWorker() {
        Conditions fast = Conditions.FAST;
        Conditions slowWorkers = new Conditions(
                fast.maxMessageDelayNs(),
                fast.maxDelaySpikeNs(),
                fast.maxCommitNs(),
                10_000 * ChainFixture.MS,
                0,
                0,
                fast.settings(),
                fast.domainSettings());
        ChainFixture fixture = new ChainFixture(slowWorkers, "200 a b e");

        for (int index = 0; index < 10; index++) {
            FlowSpec flow = fixture.putFlow(fixture.createFlow("a", "e"), 300);

            assertThat(fixture.isForwarding(flow)).isTrue();
        }
    }

    @Test
    void replicasAgreeOnFlowsThatCompeteForLinks() {
        ChainFixture fixture = new ChainFixture(
                Conditions.FAST,
                Map.of(),
                Map.of(),
                ParentMode.REPLICAS,
                "100 a x e",
                "200/5000 a b e",
                "300/5000 a c e",
                "400/5000 a d e");
        List<FlowSpec> flows = putFlows(fixture, 150, 100);

        fixture.cutLink("x");
        fixture.runForMs(1_000);

        assertThat(flows).allMatch(fixture::isForwarding);
        assertThat(fixture.cluster.isHealthy()).isTrue();
    }

    @Test
    void commandsAreTheSameBytesOnAnyNumberOfThreads() {
        assertThat(hashCommandsOfCut(4)).isEqualTo(hashCommandsOfCut(1)).isEqualTo(hashCommandsOfCut(16));
    }

    /** Flows of all priorities compete for boundary links and interior links, and a part is refused. */
    private static HashCode hashCommandsOfCut(int threadCount) {
        ChainFixture fixture = new ChainFixture(
                "0/20000 b", "0/30000 c", "100 a x e", "200 a b e", "300 a c e", "400/25000 a d e", "900/20000 a f e");
        Hasher hasher = Hashing.murmur3_128().newHasher();
        for (String domain : List.of("a", "b", "c", "d", "e", "f", "x")) {
            fixture.liar.getScript(domain).commandFilter = commands -> {
                hasher.putBytes(commands.toByteArray());
                return commands;
            };
        }
        ThreadPoolExecutor threads = (ThreadPoolExecutor) Executors.newFixedThreadPool(threadCount);
        try {
            fixture.scheduler.setTaskForker(task -> {
                Future<?> future = threads.submit(task);
                return () -> Futures.getUnchecked(future);
            });
            List<FlowSpec> flows = IntStream.range(0, 2_000)
                    .mapToObj(index -> fixture.putFlow(
                            fixture.createFlow("a", "e").setPriority(index % 4).setBandwidthKbps(20 + index % 70), 0))
                    .toList();
            fixture.runForMs(2_000);
            fixture.cutLink("x");
            fixture.runForMs(3_000);

            assertThat(flows).filteredOn(fixture::isForwarding).hasSizeBetween(1_500, 1_950);
            assertThat(threads.getTaskCount()).isGreaterThan(32);
        } finally {
            threads.shutdownNow();
        }
        return hasher.hash();
    }

    @Test
    void narrowFlowsAreRepairedBeforeAWideOneOfTheirPriority() {
        ChainFixture fixture = new ChainFixture("100 a x e", "200/1000 a b e");
        putFlows(fixture, 1, 1_000);
        List<FlowSpec> narrowFlows = putFlows(fixture, 10, 100);

        fixture.cutLink("x");
        fixture.runForMs(1_000);

        assertThat(narrowFlows).allMatch(fixture::isForwarding);
    }

    private static List<FlowSpec> putFlows(ChainFixture fixture, int count, int bandwidthKbps) {
        List<FlowSpec> flows = new ArrayList<>();
        for (int index = 0; index < count; index++) {
            flows.add(fixture.putFlow(fixture.createFlow("a", "e").setBandwidthKbps(bandwidthKbps), 0));
        }
        fixture.measureMsUntil(() -> flows.stream().allMatch(fixture::isForwarding));
        return flows;
    }
}
