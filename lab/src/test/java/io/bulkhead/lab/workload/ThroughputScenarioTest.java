package io.bulkhead.lab.workload;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.bulkhead.lab.generate.TopologyOptions;
import io.bulkhead.lab.generate.TrafficOptions;
import io.bulkhead.lab.generate.WorkloadGenerator;
import io.bulkhead.model.FlowSpec;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class ThroughputScenarioTest {
    @Test
    void sendsEachRateInTurnAndKeepsMostFlows() {
        Workload workload = WorkloadGenerator.generate(new TopologyOptions(4, 32), new TrafficOptions(120, 0, 0), 1)
                .workload();

        List<Change> changes = new ThroughputScenario(List.of(6_000, 60_000), 2)
                .generate(workload, 0, 1)
                .changes();

        assertThat(changes)
                .hasSize(2_200)
                .filteredOn(change -> change.atMs() < 2_000)
                .hasSize(200);
        Map<String, FlowSpec> flows = new HashMap<>();
        workload.flows().forEach(flow -> flows.put(flow.getId(), flow));
        for (Change change : changes) {
            flows.compute(change.flowId(), (id, previous) -> change.flow());
            assertThat(flows).hasSizeBetween(109, 120);
        }
    }

    @Test
    void sendsTheHotShareToOnePercentOfTheFlows() {
        Workload workload = WorkloadGenerator.generate(new TopologyOptions(4, 32), new TrafficOptions(200, 0, 0), 1)
                .workload();
        List<String> hotIds =
                workload.flows().subList(198, 200).stream().map(FlowSpec::getId).toList();
        assertThat(new ThroughputScenario(List.of(60_000), 1)
                        .generate(workload, 0.3, 1)
                        .changes())
                .filteredOn(change -> hotIds.contains(change.flowId()))
                .hasSizeBetween(250, 350);
    }

    @Test
    void rejectsTooManyChanges() {
        assertThatThrownBy(() -> new ThroughputScenario(List.of(1_000_000), 600))
                .hasMessageContaining("10000000 changes");
    }
}
