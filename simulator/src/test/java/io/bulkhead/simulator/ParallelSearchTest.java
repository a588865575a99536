package io.bulkhead.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.bulkhead.model.FlowSpec;
import io.bulkhead.simulator.cluster.ParentMode;
import io.bulkhead.simulator.runtime.Conditions;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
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
