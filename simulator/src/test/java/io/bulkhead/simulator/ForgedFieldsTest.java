package io.bulkhead.simulator;

import static io.bulkhead.simulator.ChainFixture.MS;
import static org.assertj.core.api.Assertions.assertThat;

import io.bulkhead.adversary.Behavior;
import io.bulkhead.adversary.Lie;
import io.bulkhead.model.FlowSpec;
import io.bulkhead.protocol.FlowHealth;
import io.bulkhead.protocol.Report;
import io.bulkhead.protocol.TrustState;
import io.bulkhead.simulator.runtime.Conditions;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** A liar's extreme probe waits, overbookings and penalties affect no flow that avoids it. */
class ForgedFieldsTest {
    private static List<Report> recordReports(ChainFixture fixture, String domainId) {
        List<Report> reports = new ArrayList<>();
        fixture.liar.getScript(domainId).reportFilter = report -> {
            reports.add(report);
            return report;
        };
        return reports;
    }

    @Test
    void falseProbeWaitsHideNoLatencyOfAnotherRoute() {
        ChainFixture fixture = new ChainFixture("200 a b x", "200 a c");
        fixture.putFlow(fixture.createFlow("a", "x"), 0);
        FlowSpec healthy = fixture.putFlow(fixture.createFlow("a", "b"), 0);
        FlowSpec slow = fixture.putFlow(fixture.createFlow("a", "c"), 500);
        List<Report> reports = recordReports(fixture, "x");
        fixture.cluster.setLie("x", Optional.of(Lie.of(Behavior.FALSE_COSTS)));

        fixture.fabric.setExtraLatency(fixture.getWire("a-c"), 80 * MS);
        fixture.runForMs(45_000);

        assertThat(reports).anyMatch(report -> report.getProbeWaitsUsList().contains(Integer.MAX_VALUE));
        assertThat(fixture.getRecord(slow).getHealth().getCause()).isEqualTo(FlowHealth.Cause.LATENCY_EXCEEDED);
        assertThat(fixture.getRecord(healthy).hasHealth()).isFalse();
    }

    /** The urgent flow needs two of the bystanders' reservations, unless the liar rejects it. */
    @Test
    void falseOverbookingsDisplaceNoMoreThanTheUrgentFlowNeeds() {
        ChainFixture fixture = new ChainFixture("200 x b", "200 a b", "200/1000 b e");
        List<FlowSpec> bystanders = IntStream.range(0, 10)
                .mapToObj(index -> fixture.putFlow(
                        fixture.createFlow("a", "e").setBandwidthKbps(100).setPreemptible(true), 200))
                .toList();
        fixture.putFlow(fixture.createFlow("x", "b").setPreemptible(true), 500);
        List<Report> reports = recordReports(fixture, "x");
        fixture.cluster.setLie("x", Optional.of(Lie.of(Behavior.FALSE_CAPACITY)));

        fixture.putFlow(fixture.createFlow("x", "e").setBandwidthKbps(200).setPriority(7), 0);

        for (int count = 0; count < 1_000; count++) {
            fixture.runForMs(20);
            assertThat(bystanders).filteredOn(fixture::isForwarding).hasSizeGreaterThanOrEqualTo(8);
        }
        assertThat(reports)
                .flatMap(Report::getInspectionRepliesList)
                .anyMatch(reply -> reply.getLegsList().stream().anyMatch(leg -> leg.getOverbookingsCount() > 1));
    }

    /** The region hands its flow up after the cut, and the only other path crosses the bystander's domain. */
    @Test
    void falsePenaltiesOfAHandedUpFlowDivertNoOtherFlow() {
        ChainFixture fixture = new ChainFixture(
                Conditions.FAST, Map.of("x", "liar", "y", "liar"), "200 x y", "200 x b y", "200 a b e", "900 a c e");
        FlowSpec own = fixture.putFlow(fixture.createFlow("x", "y"), 500);
        fixture.cluster.setLie("liar", Optional.of(new Lie(Behavior.BLACKHOLE, Lie.Costs.HONEST, Map.of())));

        fixture.cutLink("x-y");
        fixture.runForMs(100);
        FlowSpec bystander = fixture.putFlow(fixture.createFlow("a", "e"), 200);

        assertThat(fixture.isRoutedThrough(bystander, "b")).isTrue();
        fixture.runForMs(5_000);
        assertThat(fixture.isRoutedThrough(bystander, "b")).isTrue();
        assertThat(fixture.isRoutedThrough(own, "b")).isTrue();
        assertThat(fixture.getTrustState("b")).isEqualTo(TrustState.HEALTHY);
    }
}
