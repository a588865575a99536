package io.bulkhead.lab.generate;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.bulkhead.lab.flat.FlatNetwork;
import io.bulkhead.lab.flat.FlatSearch;
import io.bulkhead.lab.workload.Scenario;
import io.bulkhead.lab.workload.Workload;
import io.bulkhead.lab.workload.WorkloadFiles;
import io.bulkhead.model.FlowSpec;
import io.bulkhead.model.FlowSpecs;
import io.bulkhead.model.network.Domain;
import io.bulkhead.model.network.Network;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Collections;
import java.util.List;
import java.util.function.ToIntFunction;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class WorkloadGeneratorTest {
    @ParameterizedTest
    @CsvSource({"1, 4, 1", "2, 8, 50", "3, 13, 100", "4, 32, 200", "13, 52, 300", "40, 400, 1000"})
    void writesAValidWorkloadOfTheRequestedSize(
            int domainCount, int switchCount, int flowCount, @TempDir Path directory) throws IOException {
        GeneratedWorkload generated = generate(domainCount, switchCount, flowCount, 0, 1);

        generated.write(directory);

        Workload workload = WorkloadFiles.read(directory);
        assertThat(workload.network().domains()).hasSize(domainCount);
        assertThat(workload.network().switches()).hasSize(switchCount);
        assertThat(workload.flows()).hasSize(flowCount).allSatisfy(FlowSpecs::validate);
        assertThat(workload.flows())
                .extracting(flow -> List.of(flow.getSource(), flow.getDestination(), flow.getPort()))
                .doesNotHaveDuplicates();
        for (Scenario scenario : generated.scenarios()) {
            assertThat(WorkloadFiles.readScenario(directory, scenario.name(), workload.network()))
                    .isEqualTo(scenario);
        }
        assertThatThrownBy(() -> generated.write(directory)).hasMessageContaining("is not empty");
    }

    @Test
    void givesEachAreaItsOwnRegionsAndCut() {
        GeneratedWorkload generated =
                WorkloadGenerator.generate(new TopologyOptions(15, 150, 3, 6), new TrafficOptions(1500, 60, 0), 1);
        Network network = generated.workload().network();
        ToIntFunction<String> getArea =
                switchId -> network.getDomainIndex(network.getSwitch(switchId).domain()) / 5;

        assertThat(network.switches()).hasSize(150);
        assertThat(network.domains().subList(5, 10)).extracting(Domain::region).containsOnly("region-3", "region-4");
        assertThat(network.getSrlgLinks("long-haul-3")).allMatch(link -> getArea.applyAsInt(link.a()) == 2);
        assertThat(generated.getScenario("fiber-cut-all").events()).hasSize(3);
        assertThat(generated.workload().flows())
                .filteredOn(flow ->
                        getArea.applyAsInt(network.getEndpoint(flow.getSource()).switchId())
                                != getArea.applyAsInt(network.getEndpoint(flow.getDestination())
                                        .switchId()))
                .hasSizeBetween(30, 150);
    }

    @Test
    void seedDeterminesTheWorkload() {
        GeneratedWorkload first = generate(8, 120, 500, 0, 1);
        GeneratedWorkload second = generate(8, 120, 500, 0, 1);

        assertThat(second.workload().flows()).isEqualTo(first.workload().flows());
        assertThat(second.workload().network().links())
                .isEqualTo(first.workload().network().links());
        assertThat(second.scenarios()).isEqualTo(first.scenarios());
        assertThat(generate(8, 120, 500, 0, 2).workload().flows())
                .isNotEqualTo(first.workload().flows());
    }

    @Test
    void flowsFitAndTheLongHaulCutAffectsAThird() {
        GeneratedWorkload generated = generate(40, 800, 4000, 0, 1);
        FlatNetwork network = new FlatNetwork(generated.workload().network());
        List<FlowSpec> flows = generated.workload().flows();

        List<Placement> placements = FlatSearch.mapInParallel(
                network,
                flows,
                flow -> flow,
                (flow, search) -> new Placement(
                        flow, search.findPaths(flow, arc -> true, 100).paths()));

        assertThat(placements)
                .filteredOn(placement -> placement.paths().isEmpty())
                .hasSizeBetween(1, 4);
        long[] loadsKbps = Placement.sumLoadsKbps(network, placements);
        assertThat(IntStream.range(0, loadsKbps.length))
                .allMatch(arc -> loadsKbps[arc] <= network.getCapacityKbps(arc));
        assertThat(generated.countCutDomains()).isBetween(23L, 25L);
        assertThat(generated.affectedFlowCount()).isBetween(1200, 1500);
    }

    @Test
    void skewEndsAThirdOfTheFlowsOnOneSwitch() {
        Workload workload = generate(40, 400, 3000, 1.0 / 3, 1).workload();

        long busiestCount = Collections.max(workload.flows().stream()
                .collect(Collectors.groupingBy(
                        flow -> workload.network()
                                .getEndpoint(flow.getDestination())
                                .switchId(),
                        Collectors.counting()))
                .values());

        assertThat(busiestCount).isBetween(900L, 1100L);
    }

    @Test
    void rejectsImpossibleOptions() {
        assertThatThrownBy(() -> new TopologyOptions(10, 39)).hasMessageContaining("switches=39; expected 40");
        assertThatThrownBy(() -> new TrafficOptions(10, 0, 1.5)).hasMessageContaining("skew=1.5");
    }

    private static GeneratedWorkload generate(int domainCount, int switchCount, int flowCount, double skew, long seed) {
        return WorkloadGenerator.generate(
                new TopologyOptions(domainCount, switchCount), new TrafficOptions(flowCount, 60, skew), seed);
    }
}
