package io.bulkhead.simulator;

import static io.bulkhead.simulator.runtime.Scheduler.MILLISECOND_NS;
import static org.assertj.core.api.Assertions.assertThat;

import io.bulkhead.controller.DomainSettings;
import io.bulkhead.controller.Settings;
import io.bulkhead.model.FlowSpec;
import io.bulkhead.model.network.Network;
import io.bulkhead.simulator.network.FlowKey;
import io.bulkhead.simulator.network.Wire;
import io.bulkhead.simulator.runtime.Conditions;
import io.bulkhead.simulator.runtime.Scheduler;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Loss detection with many lossy routes, and with the long round trips of a busy parent. Domain x misbehaves. */
class DetectionScaleTest {
    private static final int LOSSY_ROUTE_COUNT = 1_500;

    /** Each of these routes ends in x, sends 4 packets a second, has no alternative, and now loses all data. */
    private static ChainFixture createLossyRoutes() {
        ChainFixture fixture = new ChainFixture(
                Conditions.FAST, Map.of(), Map.of("x", LOSSY_ROUTE_COUNT), "200 a b e", "600 a c e", "200 s x");
        startSlowFlows(fixture, LOSSY_ROUTE_COUNT, 250);
        fixture.runForMs(500);
        fixture.dropPackets(true, fixture.getWire("s-x")::equals);
        return fixture;
    }

    private static void startSlowFlows(ChainFixture fixture, int flowCount, long packetIntervalMs) {
        for (int index = 0; index < flowCount; index++) {
            FlowKey key = FlowKey.of(fixture.putFlow(
                    fixture.createFlow("s", "x").setDestination(NetworkBuilder.getEndpointId("x", 2 + index)), 1));
            fixture.repeatTask(packetIntervalMs, () -> fixture.fabric.sendPacket(key, (wires, outcome) -> {}));
        }
    }

    private static ChainFixture createBusyTransit(int routeCount) {
        ChainFixture fixture = new ChainFixture(IntStream.range(0, routeCount)
                .mapToObj(index -> "200 s%d x d%d".formatted(index, index))
                .toArray(String[]::new));
        IntStream.range(0, routeCount).forEach(index -> fixture.startFlow("s" + index, "d" + index));
        return fixture;
    }

    @Test
    void sweepsProveLossesBeyondTheActiveChecks() {
        ChainFixture fixture = createLossyRoutes();
        AtomicInteger maxReadCount = new AtomicInteger();
        fixture.liar.getScript("s").commandFilter = commands -> {
            maxReadCount.accumulateAndGet(commands.getCounterRequest().getRouteLabelsCount(), Math::max);
            return commands;
        };

        assertThat(fixture.measureMsUntil(
                        () -> fixture.getParentMetric("bulkhead_lossy_routes_total") >= LOSSY_ROUTE_COUNT))
                .isLessThan(3_000);
        assertThat(maxReadCount).hasValueBetween(1, LOSSY_ROUTE_COUNT / 4);
    }

    /** A worker that is slower than the sweeps, as with 400,000 routes, must not get a backlog that grows without bound. */
    @Test
    void sweepsWaitForAWorkerThatIsBehind() {
        // A smaller sweep is screened without the worker.
        int routeCount = 2_010;
        ChainFixture fixture = new ChainFixture(Conditions.FAST, Map.of(), Map.of("x", routeCount), "200 s x");
        startSlowFlows(fixture, routeCount, 60_000);
        AtomicInteger sweepCount = new AtomicInteger();
        fixture.liar.getScript("s").commandFilter = commands -> {
            sweepCount.addAndGet(commands.getCounterRequest().getIsSweep() ? 1 : 0);
            return commands;
        };
        fixture.scheduler.setMinWorkerDelayNs(10 * Scheduler.SECOND_NS);

        fixture.runForMs(2_500);
        int earlyCount = sweepCount.getAndSet(0);
        fixture.runForMs(1_500);

        assertThat(earlyCount).isPositive();
        assertThat(sweepCount).hasValue(0);
    }

    @Test
    void lossyRoutesOfOneDomainDoNotDelayAnotherCheck() {
        ChainFixture fixture = createLossyRoutes();
        FlowSpec flow = fixture.startFlow("a", "e");
        fixture.runForMs(1_000);

        fixture.dropPackets(true, List.of(fixture.getWire("s-x"), fixture.getWire("b"))::contains);

        assertThat(fixture.measureMsUntil(() -> fixture.isRoutedThrough(flow, "c")))
                .isLessThan(1_000);
    }

    @ParameterizedTest
    @CsvSource({"100, true", "400, true", "200, false"})
    void blackholeIsShutWithinSixRoundTrips(long roundTripMs, boolean passesProbes) {
        ChainFixture fixture = createBusyTransit(6);
        fixture.cluster.getGroup(Network.PARENT_GROUP).setMessageDelay(roundTripMs * MILLISECOND_NS / 2);
        fixture.runForMs(3_000);

        fixture.dropPackets(passesProbes, fixture.getWire("x")::equals);

        assertThat(fixture.measureMsUntil(() -> fixture.getParentMetric("bulkhead_failed_routes_total") >= 6))
                .isLessThan(550 + 6 * roundTripMs);
    }

    @ParameterizedTest
    @ValueSource(ints = {300})
    void surveyJustBeforeABlackholeDoesNotDelayItsExclusion(int deliveryMs) {
        ChainFixture fixture = createBusyTransit(6);
        fixture.runForMs(3_000);
        fixture.dropPackets(true, fixture.getWire("x")::equals);
        fixture.measureMsUntil(() -> fixture.getParentMetric("bulkhead_route_checks_active") >= 6);
        fixture.dropPackets(true, wire -> false);
        fixture.runForMs(deliveryMs);

        // This reference route can never correct its delivery.
        fixture.cutLink("x-d5");
        fixture.dropPackets(true, fixture.getWire("x")::equals);

        assertThat(fixture.measureMsUntil(() -> fixture.getParentMetric("bulkhead_failed_routes_total") >= 6))
                .isLessThan(700);
    }

    /** The busy flows leave the region from x, so only the top group sees their losses. */
    @Test
    void idleFlowLeavesBlackholeThatItsRegionCannotSurvey() {
        Map<String, String> regionIds = new HashMap<>(Map.of("x", "middle", "y", "middle"));
        List<String> chains = new ArrayList<>();
        for (int index = 0; index < 4; index++) {
            regionIds.putAll(Map.of("s" + index, "west-" + index, "d" + index, "east-" + index));
            chains.addAll(List.of("200 s%d x d%1$d".formatted(index), "600 s%d y d%1$d".formatted(index)));
        }
        ChainFixture fixture = new ChainFixture(Conditions.FAST, regionIds, chains.toArray(String[]::new));
        IntStream.range(0, 4).forEach(index -> fixture.startFlow("s" + index, "d" + index));
        fixture.startTraffic(fixture.putFlow(fixture.createFlow("s2", "d3").addExcludeDomains("x"), 300));
        FlowSpec idle = fixture.putFlow(fixture.createFlow("s0", "d1"), 2_000);

        fixture.dropPackets(true, fixture.getWire("x")::equals);

        assertThat(fixture.measureMsUntil(() -> fixture.isRoutedThrough(idle, "y")))
                .isBetween(1L, 2_000L);
    }

    @Test
    void slowFlowsInPhaseWithTheSweepsStartFewChecks() {
        ChainFixture fixture = new ChainFixture(Conditions.FAST, Map.of(), Map.of("x", 200), "30000 s x");
        startSlowFlows(fixture, 200, 205);

        fixture.runForMs(10_000);

        assertThat(fixture.getParentMetric("bulkhead_route_checks_total")).isLessThan(20);
    }

    @Test
    void skewedReadsOfBusyRoutesStartFewChecks() {
        Conditions noisy = new Conditions(
                60 * MILLISECOND_NS,
                250 * MILLISECOND_NS,
                5 * MILLISECOND_NS,
                3 * MILLISECOND_NS,
                0,
                0,
                Settings.DEFAULTS,
                DomainSettings.DEFAULTS);
        ChainFixture fixture = new ChainFixture(
                noisy,
                IntStream.range(0, 6)
                        .mapToObj(index -> "200 s%d x y d%1$d".formatted(index))
                        .toArray(String[]::new));
        for (int index = 0; index < 6; index++) {
            FlowSpec flow = fixture.putFlow(fixture.createFlow("s" + index, "d" + index), 2_000);
            IntStream.range(0, 3).forEach(unused -> fixture.startTraffic(flow));
        }
        fixture.runForMs(10_000);
        double initialCount = fixture.getParentMetric("bulkhead_route_checks_total");

        fixture.runForMs(60_000);

        assertThat(fixture.getParentMetric("bulkhead_route_checks_total") - initialCount)
                .isLessThan(150);
    }

    @Test
    void blackholeThatSpreadsIsExcludedWithoutASecondSurvey() {
        ChainFixture fixture = createBusyTransit(10);
        fixture.runForMs(3_000);
        Wire lastExit = fixture.getWire("x-d9");
        fixture.dropPackets(
                true,
                wire -> wire.to().getDomain().startsWith("d")
                        && wire.from().getDomain().equals("x")
                        && !wire.equals(lastExit));
        fixture.measureMsUntil(() -> fixture.getParentMetric("bulkhead_route_checks_active") >= 10);
        fixture.runForMs(130);

        fixture.cutLink("x-d9");

        assertThat(fixture.measureMsUntil(() -> fixture.getParentMetric("bulkhead_failed_routes_total") >= 10))
                .isLessThan(400);
    }

    @Test
    void burstsInFlightStartFewChecks() {
        ChainFixture fixture = new ChainFixture("30000 s x");
        FlowKey key = FlowKey.of(fixture.putFlow(fixture.createFlow("s", "x").setBandwidthKbps(50_000), 500));
        fixture.repeatTask(
                990,
                () -> IntStream.range(0, 20).forEach(index -> fixture.fabric.sendPacket(key, (wires, outcome) -> {})));

        fixture.runForMs(120_000);

        assertThat(fixture.getParentMetric("bulkhead_route_checks_total")).isLessThan(4);
    }
}
