package io.bulkhead.simulator;

import static com.google.common.base.Preconditions.checkState;
import static io.bulkhead.simulator.ChainFixture.MS;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.ObjectArrays;
import io.bulkhead.adversary.BatchEdits;
import io.bulkhead.model.FlowSpec;
import io.bulkhead.model.FlowState;
import io.bulkhead.model.network.Network;
import io.bulkhead.protocol.Commands;
import io.bulkhead.protocol.FlowHealth;
import io.bulkhead.protocol.Report;
import io.bulkhead.protocol.SurveyedHop;
import io.bulkhead.simulator.ScriptedLiar.Script;
import io.bulkhead.simulator.cluster.Group;
import io.bulkhead.simulator.network.Wire;
import io.bulkhead.simulator.runtime.Conditions;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Domain x harms flows that do not need it. A failed set-up throws no AssertionError. */
class BystanderTest {
    /** What a bystander may lose to scheduling. */
    private static final long TOLERANCE_MS = 100;

    private static final Map<String, String> REGION = Map.of("h", "middle", "x", "middle");

    /** Flows from a to e cross h, and those from b to f cross x. */
    private static ChainFixture createFixture(Map<String, String> regionIds) {
        return new ChainFixture(Conditions.FAST, regionIds, "200 a h e", "200 b x f", "200 x h", "2000 a c e");
    }

    private static long measureInstallationMs(ChainFixture fixture, String destinationId) {
        FlowSpec flow = fixture.putFlow(fixture.createFlow("a", destinationId), 0);
        long elapsedMs = fixture.measureMsUntil(() -> fixture.isForwarding(flow));
        checkState(fixture.isForwarding(flow));
        return elapsedMs;
    }

    @Test
    void slowDomainDelaysNoOtherUpdateOfItsRegion() {
        assertThat(measureMsBesideDomain(550)).isLessThan(measureMsBesideDomain(0) + TOLERANCE_MS);
    }

    private static long measureMsBesideDomain(long acknowledgementDelayMs) {
        ChainFixture fixture = createFixture(REGION);
        Script slow = fixture.liar.getScript("x");
        slow.reportFilter = report -> {
            fixture.scheduler.schedule(
                    acknowledgementDelayMs * MS,
                    () -> slow.sendReport(Report.newBuilder().setAppliedSequence(report.getAppliedSequence())));
            return report.toBuilder().clearAppliedSequence().build();
        };
        fixture.repeatTask(100, () -> fixture.putFlow(fixture.createFlow("b", "f"), 0));
        fixture.runForMs(2_000);
        return measureInstallationMs(fixture, "e");
    }

    @Test
    void absentDomainDelaysNoUpdateOfANewLeader() {
        assertThat(measureMsAfterFailover(Map.of(), true))
                .isLessThan(measureMsAfterFailover(Map.of(), false) + TOLERANCE_MS);
    }

    @Test
    void urgentFlowThatNeedsAnAbsentDomainDelaysNoUnrelatedUpdateOfANewLeader() {
        assertThat(measureMsAfterFailover(Map.of(), true, true))
                .isLessThan(measureMsAfterFailover(Map.of(), false, true) + TOLERANCE_MS);
    }

    @Test
    void absentDomainDelaysNoUpdateThroughANewLeaderOfItsRegion() {
        assertThat(measureMsAfterFailover(REGION, true))
                .isLessThan(measureMsAfterFailover(REGION, false) + TOLERANCE_MS);
    }

    @Test
    void newLeaderRefusesNoFlowThatNeedsALateDomain() {
        ChainFixture fixture = createFixture(Map.of());
        fixture.cluster.getGroup("x").injectFault(Group.Fault.PAUSE, 1_500 * MS, true);
        fixture.cluster.getGroup(Network.PARENT_GROUP).injectFault(Group.Fault.KILL, 500 * MS, true);
        FlowSpec bystander = fixture.putFlow(fixture.createFlow("a", "e"), 0);
        FlowSpec flow = fixture.putFlow(fixture.createFlow("b", "f"), 0);
        fixture.measureMsUntil(() -> fixture.isForwarding(bystander));
        checkState(fixture.isForwarding(bystander) && !fixture.isForwarding(flow));

        fixture.measureMsUntil(
                () -> fixture.isForwarding(flow) || fixture.getRecord(flow).getState() == FlowState.REFUSED);

        assertThat(fixture.isForwarding(flow)).isTrue();
    }

    private static long measureMsAfterFailover(Map<String, String> regionIds, boolean isDomainAbsent) {
        return measureMsAfterFailover(regionIds, isDomainAbsent, false);
    }

    private static long measureMsAfterFailover(
            Map<String, String> regionIds, boolean isDomainAbsent, boolean hasUrgentFlow) {
        ChainFixture fixture = createFixture(regionIds);
        fixture.putFlow(fixture.createFlow("b", "f"), 1_000);
        if (isDomainAbsent) {
            fixture.cluster.getGroup("x").injectFault(Group.Fault.KILL, 60_000 * MS, true);
        }
        Group group = fixture.cluster.getGroup(regionIds.getOrDefault("x", Network.PARENT_GROUP));
        group.injectFault(Group.Fault.KILL, 500 * MS, true);
        // The election takes a random time of up to 400 ms, which is more than the tolerance.
        fixture.measureMsUntil(group::hasReachableLeader);
        if (hasUrgentFlow) {
            fixture.putFlow(fixture.createFlow("b", "f").setPriority(7), 0);
        }
        return measureInstallationMs(fixture, regionIds.isEmpty() ? "e" : "h");
    }

    @Test
    void hiddenLatencyOfOneDomainDivertsNoFlowFromItsRegion() {
        checkState(routesThroughRegion(0));

        assertThat(routesThroughRegion(100)).isTrue();
    }

    @Test
    void newLeaderAvoidsOnlyTheSlowPortsOfASuspectRegion() {
        ChainFixture fixture = createFixtureWithTransitFlows("20000 b d f");
        hideLatency(fixture, 20);
        fixture.cluster.getGroup(Network.PARENT_GROUP).injectFault(Group.Fault.KILL, 500 * MS, true);
        fixture.runForMs(3_000);

        FlowSpec bystander = fixture.putFlow(fixture.createFlow("a", "e"), 500);
        FlowSpec diverted = fixture.putFlow(fixture.createFlow("b", "f"), 500);
        FlowSpec dependent = fixture.putFlow(fixture.createFlow("p", "q"), 500);

        assertThat(fixture.getParentMetric("bulkhead_domains_suspect")).isOne();
        assertThat(fixture.isRoutedThrough(bystander, "h")).isTrue();
        assertThat(fixture.isRoutedThrough(diverted, "d")).isTrue();
        assertThat(fixture.isRoutedThrough(dependent, "x")).isTrue();
    }

    /** To the top group, the region itself may hide the latency of the route from b to e, which ends at the port to e. */
    @ParameterizedTest
    @CsvSource({"0, h", "100, c"})
    void hiddenLatencyOfOneDomainDivertsOnlyNewFlowsThatHaveACompliantDetour(long hiddenLatencyMs, String transitId) {
        ChainFixture fixture = createFixtureWithTransitFlows();
        fixture.startFlow("b", "e");
        FlowSpec existing = fixture.startFlow("a", "e");
        int label = fixture.getRouteLabel(existing);
        fixture.repeatTask(
                1,
                () -> assertThat(fixture.isForwarding(existing) && fixture.isRoutedThrough(existing, "h"))
                        .isTrue());
        hideLatency(fixture, hiddenLatencyMs);

        FlowSpec flexible = fixture.putFlow(fixture.createFlow("a", "e"), 0);
        FlowSpec dependent = fixture.putFlow(fixture.createFlow("a", "e").setMaxLatencyUs(2_000), 2_000);

        assertThat(fixture.isRoutedThrough(flexible, transitId)).isTrue();
        assertThat(fixture.isRoutedThrough(dependent, "h")).isTrue();
        assertThat(fixture.getRouteLabel(existing)).isEqualTo(label);
        for (FlowSpec flow : List.of(existing, flexible, dependent)) {
            assertThat(fixture.isForwarding(flow)).isTrue();
            assertThat(fixture.getRecord(flow).getState()).isEqualTo(FlowState.INSTALLED);
            assertThat(fixture.getRecord(flow).hasHealth()).isFalse();
        }
    }

    @Test
    @ExpectedToFail(withExceptions = AssertionError.class)
    void hiddenLatencyOfOneDomainDivertsNoFlowThatSharesAPortWithASlowRoute() {
        checkState(routesThroughRegionBesideSlowRoute(0));

        assertThat(routesThroughRegionBesideSlowRoute(100)).isTrue();
    }

    /** The route from b to e crosses x, and leaves the region by the same port as the bystander. */
    private static boolean routesThroughRegionBesideSlowRoute(long hiddenLatencyMs) {
        ChainFixture fixture = createFixtureWithTransitFlows();
        fixture.startFlow("b", "e");
        return routesThroughRegion(fixture, hiddenLatencyMs);
    }

    private static boolean routesThroughRegion(long hiddenLatencyMs) {
        return routesThroughRegion(createFixtureWithTransitFlows(), hiddenLatencyMs);
    }

    private static boolean routesThroughRegion(ChainFixture fixture, long hiddenLatencyMs) {
        hideLatency(fixture, hiddenLatencyMs);
        FlowSpec bystander = fixture.putFlow(fixture.createFlow("a", "e"), 2_000);
        checkState(fixture.isForwarding(bystander));
        return fixture.isRoutedThrough(bystander, "h");
    }

    private static ChainFixture createFixtureWithTransitFlows(String... otherChains) {
        String[] chains = {"200 a h e", "2000 a c e", "200 x h", "200 b x f", "200 p x q", "200 r x s", "200 t x u"};
        ChainFixture fixture =
                new ChainFixture(Conditions.FAST, REGION, ObjectArrays.concat(chains, otherChains, String.class));
        fixture.startFlow("b", "f");
        fixture.startFlow("p", "q");
        fixture.startFlow("r", "s");
        fixture.startFlow("t", "u");
        return fixture;
    }

    private static void hideLatency(ChainFixture fixture, long hiddenLatencyMs) {
        fixture.fabric.setExtraLatency(fixture.getWire("x"), hiddenLatencyMs * MS);
        fixture.runForMs(20_000);
    }

    @Test
    void inventedHopInterruptsNoRouteThatTheRegionHasLost() {
        checkState(measureOutageMsAfterLossOfDisks(false, false) == 0);

        assertThat(measureOutageMsAfterLossOfDisks(true, false)).isZero();
    }

    @Test
    void failureOfInventedHopInterruptsNoRouteThatTheRegionHasLost() {
        assertThat(measureOutageMsAfterLossOfDisks(true, true)).isZero();
    }

    /** The liar lists its own flow under the label of a route that starts in h. */
    @ParameterizedTest
    @CsvSource({"h, x", "x, h"})
    void inventedPrefixInterruptsNoRouteThatTheRegionHasLost(String honestId, String liarId) {
        ChainFixture fixture = createFixture(REGION);
        FlowSpec own = fixture.putFlow(fixture.createFlow(liarId, liarId.equals("x") ? "f" : "e"), 1_000);
        FlowSpec bystander = fixture.putFlow(fixture.createFlow(honestId, honestId.equals("x") ? "f" : "e"), 1_000);
        int ownLabel = fixture.getRouteLabel(own);
        int label = fixture.getRouteLabel(bystander);
        fixture.liar.getScript(liarId).helloFilter = message -> {
            var forged = message.toBuilder();
            forged.getHelloBuilder().getSurveyBuilder().getFlowsBuilderList().stream()
                    .flatMap(flow -> flow.getPathsBuilderList().stream())
                    .filter(path -> path.getRouteLabel() == ownLabel)
                    .forEach(path -> path.setRouteLabel(label));
            return forged.build();
        };
        fixture.repeatTask(1, () -> assertThat(fixture.isForwarding(bystander)).isTrue());

        fixture.cluster.getGroup("middle").loseDisks(false, 500 * MS);
        fixture.runForMs(8_000);

        assertThat(fixture.getRouteLabel(bystander)).isEqualTo(label);
        assertThat(fixture.getRecord(bystander).hasHealth()).isFalse();
    }

    private static long measureOutageMsAfterLossOfDisks(boolean inventsHop, boolean reportsFailure) {
        ChainFixture fixture = createFixture(REGION);
        fixture.putFlow(fixture.createFlow("b", "f"), 0);
        FlowSpec bystander = fixture.putFlow(fixture.createFlow("a", "e"), 1_000);
        int label = fixture.getRouteLabel(bystander);
        fixture.liar.getScript("x").helloFilter = message -> {
            var forged = message.toBuilder();
            if (inventsHop && message.getHello().getSurvey().getHopsCount() > 0) {
                SurveyedHop.Builder invented = message.getHello().getSurvey().getHops(0).toBuilder();
                forged.getHelloBuilder().addHops(invented.getHopBuilder().setRouteLabel(label));
                forged.getHelloBuilder().getSurveyBuilder().addHops(invented);
                if (reportsFailure) {
                    forged.getHelloBuilder().getReportBuilder().addFailedRoutes(label);
                }
            }
            return forged.build();
        };
        List<Boolean> forwardingSamples = new ArrayList<>();
        fixture.repeatTask(1, () -> forwardingSamples.add(fixture.isForwarding(bystander)));
        fixture.cluster.getGroup("middle").loseDisks(false, 500 * MS);
        fixture.runForMs(8_000);
        return Collections.frequency(forwardingSamples, false);
    }

    /**
     * The contract gives x the 1,000,000 kbit/s of its only interior link, and each flow has boundary links of its own. An honest
     * domain with two such links has the same contract, and confirms both legs too.
     */
    @Test
    void legsWhoseSumExceedsTheContractHarmOnlyFlowsThatCrossTheLiar() {
        ChainFixture fixture = new ChainFixture("200 a x e", "200 b x f", "2000 b c f");
        ignoreCapacity(fixture);
        FlowSpec captive = fixture.putFlow(fixture.createFlow("a", "e").setBandwidthKbps(600_000), 1_000);
        FlowSpec movable = fixture.putFlow(fixture.createFlow("b", "f").setBandwidthKbps(600_000), 1_000);
        FlowSpec bystander = fixture.putFlow(fixture.createFlow("b", "f").addExcludeDomains("x"), 1_000);
        List.of(captive, movable, bystander).forEach(fixture::startTraffic);
        fixture.runForMs(1_000);
        assertThat(List.of(captive, movable)).allMatch(flow -> fixture.isRoutedThrough(flow, "x"));
        int label = fixture.getRouteLabel(bystander);
        fixture.repeatTask(1, () -> assertThat(List.of(movable, bystander)).allMatch(fixture::isForwarding));

        // The link has no capacity for a sixth of the 1,200,000 kbit/s.
        Wire overbooked = fixture.getWire("x");
        fixture.dropPackets(true, wire -> wire.equals(overbooked) && fixture.scheduler.drawChance(1.0 / 6));
        long rerouteMs = fixture.measureMsUntil(() -> fixture.isRoutedThrough(movable, "c"));
        fixture.runForMs(2_000);

        assertThat(rerouteMs).isLessThan(2_000);
        assertThat(fixture.getRecord(captive).getHealth().getCause()).isEqualTo(FlowHealth.Cause.PACKET_LOSS);
        assertThat(fixture.getRouteLabel(bystander)).isEqualTo(label);
        assertThat(fixture.getRecord(bystander).hasHealth()).isFalse();
    }

    @Test
    @ExpectedToFail(withExceptions = AssertionError.class)
    void liarCannotConfirmLegsWhoseSumExceedsItsInterior() {
        checkState(countWideFlowsThroughX(false) == 1);

        assertThat(countWideFlowsThroughX(true)).isOne();
    }

    /** The only interior link of x has capacity for one of the two flows. */
    private static long countWideFlowsThroughX(boolean isLying) {
        ChainFixture fixture = new ChainFixture("200 a x e", "200 b x f", "2000 b c f");
        if (isLying) {
            ignoreCapacity(fixture);
        }
        List<FlowSpec> flows = List.of(
                fixture.putFlow(fixture.createFlow("a", "e").setBandwidthKbps(600_000), 1_000),
                fixture.putFlow(fixture.createFlow("b", "f").setBandwidthKbps(600_000), 3_000));
        checkState(flows.stream().allMatch(fixture::isForwarding));
        return flows.stream().filter(flow -> fixture.isRoutedThrough(flow, "x")).count();
    }

    private static void ignoreCapacity(ChainFixture fixture) {
        fixture.liar.getScript("x").commandFilter = commands -> {
            Commands.Builder relaxed =
                    BatchEdits.editReserves(
                            commands, reserve -> reserve.getRequestBuilder().setBandwidthKbps(1))
                            .toBuilder();
            relaxed.getHopsBuilderList().forEach(hop -> hop.setRateKbps(Math.min(1, hop.getRateKbps())));
            return relaxed.build();
        };
    }
}
