package io.bulkhead.lab.workload;

import static org.assertj.core.api.Assertions.assertThat;

import io.bulkhead.model.FlowSpec;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

final class TrafficSampleTest {
    @Test
    void omitsFlowsThatAreTooSlowInAnyRevision() {
        List<FlowSpec> flows = List.of(createFlow("slow", 1), createFlow("reduced", 64), createFlow("fast", 16));
        List<Change> changes = List.of(new Change(5, "reduced", createFlow("reduced", 15)));

        assertThat(TrafficSample.selectFlowIds(flows, changes, getIds(flows))).containsExactly("fast");
    }

    @Test
    void addsInstalledFlowsThatNoChangeNames() {
        List<FlowSpec> flows = IntStream.range(0, 10_000)
                .mapToObj(index -> createFlow("f" + index, 64))
                .toList();
        List<Change> deletions = flows.subList(0, 8_000).stream()
                .map(flow -> new Change(5, flow.getId(), null))
                .toList();
        Set<String> steadyIds = getIds(flows.subList(8_000, 9_000));

        Set<String> sample = TrafficSample.selectFlowIds(flows, deletions, getIds(flows.subList(0, 9_000)));

        assertThat(sample)
                .hasSizeBetween(1_400, 1_600)
                .filteredOn(steadyIds::contains)
                .hasSize(600);
        assertThat(TrafficSample.selectFlowIds(flows, List.of(), getIds(flows))).hasSize(1_000);
    }

    private static Set<String> getIds(List<FlowSpec> flows) {
        return flows.stream().map(FlowSpec::getId).collect(Collectors.toSet());
    }

    private static FlowSpec createFlow(String id, int bandwidthKbps) {
        return FlowSpec.newBuilder().setId(id).setBandwidthKbps(bandwidthKbps).build();
    }
}
