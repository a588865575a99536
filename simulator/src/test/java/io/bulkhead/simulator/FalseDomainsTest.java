package io.bulkhead.simulator;

import static com.google.common.base.Preconditions.checkState;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Maps;
import io.bulkhead.adversary.BatchEdits;
import io.bulkhead.adversary.Behavior;
import io.bulkhead.adversary.Lie;
import io.bulkhead.model.FlowSpec;
import io.bulkhead.protocol.DomainList;
import io.bulkhead.protocol.FaultLocation;
import io.bulkhead.protocol.HeldLeg;
import io.bulkhead.protocol.Report;
import io.bulkhead.simulator.runtime.Conditions;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** A region lies about the domains on its legs, the locations of faults and its last resorts. */
class FalseDomainsTest {
    private static final long MAX_REROUTE_MS = 2_000;

    private static ChainFixture createFixtureWithFourNames(String... chains) {
        return new ChainFixture(Conditions.FAST, Maps.toMap(List.of("w", "x", "y", "z"), id -> "middle"), chains);
    }

    private static void startLie(ChainFixture fixture, Behavior behavior) {
        fixture.cluster.setLie("middle", Optional.of(new Lie(behavior, Lie.Costs.HONEST, Map.of())));
    }

    @ParameterizedTest
    @EnumSource(names = {"BLACKHOLE", "SELECTIVE_BLACKHOLE", "FALSE_ACK"})
    void regionGainsNoTimeByNamingAnotherDomainForEachAttempt(Behavior behavior) {
        ChainFixture fixture =
                createFixtureWithFourNames("200 a w e", "300 a x e", "400 a y e", "500 a z e", "900 a c e");
        startLie(fixture, behavior);
        FlowSpec flow = fixture.startFlow("a", "e");

        assertThat(300 + fixture.measureMsUntil(() -> fixture.isRoutedThrough(flow, "c")))
                .isLessThan(MAX_REROUTE_MS);
    }

    @Test
    void regionThatLosesPacketsUnderSeveralNamesBecomesSuspect() {
        ChainFixture fixture = createFixtureWithFourNames("200 a w x y z e", "200 b w", "200 z f");
        startLie(fixture, Behavior.SELECTIVE_BLACKHOLE);
        for (String source : List.of("a", "b")) {
            List.of("e", "f").forEach(destination -> fixture.startFlow(source, destination));
        }

        assertThat(fixture.measureMsUntil(() -> fixture.getParentMetric("bulkhead_domains_suspect") == 1))
                .isLessThan(10_000);
    }

    @Test
    void legThroughAnExcludedDomainQuarantinesItsRegion() {
        ChainFixture fixture = createFixtureWithFourNames("200 a w e", "300 a x y z e", "2000 a c e");
        fixture.liar.getScript("middle").commandFilter = commands -> BatchEdits.editReserves(
                commands, reserve -> reserve.getRequestBuilder().clearExcludedDomains());
        FlowSpec flow = fixture.putFlow(fixture.createFlow("a", "e").addExcludeDomains("w"), 1_000);

        assertThat(fixture.isRoutedThrough(flow, "c")).isTrue();
        assertThat(fixture.getParentMetric("bulkhead_domains_quarantined")).isOne();
    }

    @Test
    void flowLeavesAnExcludedDomainAfterItsRegionIsReleased() {
        ChainFixture fixture = createFixtureWithFourNames("200 a w e", "300 a x y z e");
        ScriptedLiar.Script liar = fixture.liar.getScript("middle");
        liar.commandFilter = commands -> BatchEdits.editReserves(
                commands, reserve -> reserve.getRequestBuilder().clearExcludedDomains());
        liar.reportFilter = report -> BatchEdits.editAnswers(
                report, (answer, requestId) -> answer.getLegsBuilderList().forEach(HeldLeg.Builder::clearDomains));
        FlowSpec flow = fixture.putFlow(fixture.createFlow("a", "e").addExcludeDomains("w"), 1_000);
        checkState(fixture.isRoutedThrough(flow, "w"));

        liar.commandFilter = commands -> commands;
        liar.reportFilter = report -> report;
        fixture.cluster.getOperator().releaseDomain("middle");
        fixture.runForMs(5_000);

        assertThat(fixture.isRoutedThrough(flow, "x")).isTrue();
    }

    @Test
    void namesOfAnotherRegionsDomainsDivertNoFlow() {
        ChainFixture fixture = new ChainFixture(
                Conditions.FAST,
                Map.of("x", "liar", "h", "honest", "k", "honest"),
                "200 a h e",
                "900 a k e",
                "200 b x h",
                "200 p x",
                "200 h f");
        FlowSpec bystander = fixture.startFlow("a", "e");
        int label = fixture.getRouteLabel(bystander);
        fixture.liar.getScript("liar").reportFilter = report -> BatchEdits.editAnswers(
                report,
                (answer, requestId) -> answer.getLegsBuilderList()
                        .forEach(leg -> leg.clearDomains().addDomains("h")));
        fixture.repeatTask(
                100,
                () -> fixture.liar
                        .getScript("liar")
                        .sendReport(Report.newBuilder()
                                .setLastResorts(DomainList.newBuilder().addDomains("h"))
                                .addFaultLocations(FaultLocation.newBuilder()
                                        .setRouteLabel(label)
                                        .addDomains("h"))));
        for (String source : List.of("b", "p")) {
            List.of("e", "f").forEach(destination -> fixture.startFlow(source, destination));
        }
        fixture.dropPackets(true, wire -> wire.from().getDomain().equals("x"));
        fixture.runForMs(5_000);
        checkState(fixture.getParentMetric("bulkhead_lossy_routes_total") >= 4);

        FlowSpec added = fixture.putFlow(fixture.createFlow("a", "e"), 500);

        assertThat(fixture.getRouteLabel(bystander)).isEqualTo(label);
        assertThat(fixture.isRoutedThrough(added, "h")).isTrue();
    }
}
