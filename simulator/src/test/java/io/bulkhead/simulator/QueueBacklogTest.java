package io.bulkhead.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.bulkhead.controller.Settings;
import io.bulkhead.model.FlowSpec;
import io.bulkhead.model.FlowState;
import io.bulkhead.protocol.FlowHealth;
import io.bulkhead.protocol.TrustState;
import io.bulkhead.simulator.cluster.Group;
import io.bulkhead.simulator.network.FlowKey;
import io.bulkhead.simulator.network.Wire;
import io.bulkhead.simulator.runtime.Conditions;
import io.bulkhead.softswitch.pipeline.Frame;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A flow of priority 0 from a to e waits in a queue, while one of priority 7 keeps the link busy. */
class QueueBacklogTest {
    private static final String CHAIN = "200/1000 a b c e";
    private static final Map<String, String> REGIONS = Map.of("a", "west", "b", "middle", "c", "middle", "e", "east");
    private static final long BULK_ADDRESS_SUFFIX = 3;

    private static boolean isBulk(Frame frame) {
        byte[] bytes = frame.toByteArray();
        return bytes[4] == 1 && bytes[5] == BULK_ADDRESS_SUFFIX;
    }

    private static void startExpeditedTraffic(ChainFixture fixture, FlowSpec flow, int durationMs) {
        for (int timeMs = 0; timeMs < durationMs; timeMs++) {
            fixture.scheduler.schedule(
                    timeMs * ChainFixture.MS,
                    () -> fixture.fabric.sendPacket(FlowKey.of(flow), (wires, outcome) -> {}));
        }
    }

    private static FlowSpec putExpeditedFlow(ChainFixture fixture, String source, String destination) {
        return fixture.putFlow(
                fixture.createFlow(source, destination).setPriority(7).setBandwidthKbps(700), 500);
    }

    @ParameterizedTest
    @CsvSource({"a,b,false", "b,c,false", "c,e,false", "a,b,true", "b,c,true", "c,e,true"})
    void backlogIsNoLoss(String sender, String receiver, boolean hasRegions) {
        ChainFixture fixture = new ChainFixture(Conditions.FAST, hasRegions ? REGIONS : Map.of(), CHAIN);
        FlowSpec flow = fixture.startFlow("a", "e");
        FlowSpec expedited = putExpeditedFlow(fixture, sender, receiver);
        Wire congested = fixture.getWire(sender + "-" + receiver);
        fixture.runForMs(2_000);

        for (int burst = 0; burst < 3; burst++) {
            List<byte[]> queuedFrames = new ArrayList<>();
            fixture.fabric.setFrameFilter((wire, frame) ->
                    !(wire.equals(congested) && isBulk(frame) && queuedFrames.add(frame.toByteArray())));
            startExpeditedTraffic(fixture, expedited, 2_900);
            fixture.runForMs(2_900);
            assertThat(fixture.getRecord(flow).getHealth().getLevel()).isEqualTo(FlowHealth.Level.OK);
            assertThat(queuedFrames).hasSizeGreaterThan(100);

            fixture.dropPackets(false, wire -> false);
            queuedFrames.forEach(frame -> fixture.fabric.injectFrame(congested, frame));
            fixture.runForMs(3_000);
        }

        assertThat(fixture.getParentMetric("bulkhead_lossy_routes_total")).isZero();
        assertThat(fixture.getParentMetric("bulkhead_domains_suspect")).isZero();
    }

    @Test
    void backlogAtADisconnectedSwitchIsNoLoss() {
        ChainFixture fixture = new ChainFixture(CHAIN);
        fixture.startFlow("a", "e");
        FlowSpec expedited = putExpeditedFlow(fixture, "b", "c");
        fixture.getWire("b-c").from().getHost().setIsolated(true);
        fixture.runForMs(10_000);

        runBacklog(fixture, expedited, () -> {});

        assertThat(fixture.getParentMetric("bulkhead_lossy_routes_total")).isZero();
    }

    @Test
    void backlogInADomainThatItsRegionHasLostShutsNoRoute() {
        ChainFixture fixture = new ChainFixture(Conditions.FAST, REGIONS, CHAIN);
        FlowSpec flow = fixture.startFlow("a", "e");
        FlowSpec expedited = putExpeditedFlow(fixture, "b", "c");
        fixture.cluster.getGroup("b").injectFault(Group.Fault.KILL, 60_000 * ChainFixture.MS, true);
        fixture.runForMs(10_000);

        runBacklog(fixture, expedited, () -> {});

        assertThat(fixture.isForwarding(flow)).isTrue();
    }

    /** A domain without controllers reports neither a cut nor a backlog, and flows must leave a cut quickly. */
    @Test
    void backlogInADomainWithoutControllersIsNoLoss() {
        ChainFixture fixture = new ChainFixture(CHAIN);
        fixture.startFlow("a", "e");
        FlowSpec expedited = putExpeditedFlow(fixture, "b", "c");
        fixture.cluster.getGroup("b").injectFault(Group.Fault.KILL, 60_000 * ChainFixture.MS, true);
        fixture.runForMs(10_000);

        runBacklog(fixture, expedited, () -> {});

        assertThat(fixture.getParentMetric("bulkhead_lossy_routes_total")).isZero();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void saturatedLinkShutsNoRouteUntilItIsIdle(boolean hasRegions) {
        ChainFixture fixture = new ChainFixture(Conditions.FAST, hasRegions ? REGIONS : Map.of(), CHAIN);
        FlowSpec flow = fixture.startFlow("a", "e");
        FlowSpec expedited =
                fixture.putFlow(fixture.createFlow("b", "c").setPriority(7).setBandwidthKbps(900), 500);
        startExpeditedTraffic(fixture, expedited, 20_000);
        startExpeditedTraffic(fixture, expedited, 20_000);

        Wire congested = fixture.getWire("b-c");
        fixture.fabric.setFrameFilter((wire, frame) -> !(wire.equals(congested) && isBulk(frame)));

        assertThat(fixture.measureMsUntil(() -> !fixture.isForwarding(flow))).isBetween(20_000L, 25_000L);
    }

    /** The domain delivers no packet of the class within its timeout, and a blackhole could claim a saturated link too. */
    @Test
    void saturatedLinkMakesItsDomainALastResortOnlyWhileItLasts() {
        ChainFixture fixture = new ChainFixture("100/2000 b", "200 v b x", "200 w b y");
        List<FlowSpec> flows = new ArrayList<>();
        List.of("v", "w")
                .forEach(source -> List.of("x", "y").forEach(target -> flows.add(fixture.startFlow(source, target))));
        FlowSpec expedited =
                fixture.putFlow(fixture.createFlow("b", "b").setPriority(7).setBandwidthKbps(1_600), 500);
        for (int count = 0; count < 3; count++) {
            startExpeditedTraffic(fixture, expedited, 10_000);
        }

        Wire congested = fixture.getWire("b");
        List<byte[]> queuedFrames = new ArrayList<>();
        fixture.fabric.setFrameFilter(
                (wire, frame) -> !(wire.equals(congested) && isBulk(frame) && queuedFrames.add(frame.toByteArray())));

        fixture.runForMs(2_900);
        assertThat(fixture.getTrustState("b")).isEqualTo(TrustState.HEALTHY);
        fixture.runForMs(2_100);
        assertThat(fixture.getTrustState("b")).isEqualTo(TrustState.SUSPECT);
        assertThat(flows).allMatch(fixture::isForwarding);

        fixture.dropPackets(false, wire -> false);
        queuedFrames.forEach(frame -> fixture.fabric.injectFrame(congested, frame));
        fixture.repeatTask(20, () -> assertThat(flows).allMatch(fixture::isForwarding));
        fixture.runForMs(15_000);
        assertThat(fixture.getTrustState("b")).isEqualTo(TrustState.HEALTHY);
        assertThat(flows).allMatch(flow -> fixture.getRecord(flow).getState() == FlowState.INSTALLED);
    }

    /** A new route has 750 ms for its first probe, which bounds the time for which a liar can hold up a flow. */
    @Test
    void backlogOnlyDelaysANewFlow() {
        ChainFixture fixture = new ChainFixture(CHAIN);
        FlowSpec flow = fixture.createFlow("a", "e").build();

        runBacklog(fixture, putExpeditedFlow(fixture, "b", "c"), () -> {
            fixture.putFlow(flow.toBuilder(), 0);
            fixture.scheduler.schedule(2_400 * ChainFixture.MS, () -> {
                assertThat(fixture.getRecord(flow).getPathsList()).isEmpty();
                assertThat(fixture.getParentMetric("bulkhead_domains_suspect")).isZero();
            });
        });

        assertThat(fixture.getRecord(flow).getState()).isEqualTo(FlowState.INSTALLED);
        assertThat(fixture.isForwarding(flow)).isTrue();
        assertThat(fixture.getParentMetric("bulkhead_lossy_routes_total")).isZero();
        assertThat(fixture.getParentMetric("bulkhead_domains_suspect")).isZero();
    }

    /** Holds the frames of priority 0 on the link from b to c for 2.5 s, from before {@code action}. */
    private static void runBacklog(ChainFixture fixture, FlowSpec expedited, Runnable action) {
        Wire congested = fixture.getWire("b-c");
        startExpeditedTraffic(fixture, expedited, 2_500);
        List<byte[]> queuedFrames = new ArrayList<>();
        fixture.fabric.setFrameFilter(
                (wire, frame) -> !(wire.equals(congested) && isBulk(frame) && queuedFrames.add(frame.toByteArray())));
        action.run();
        fixture.runForMs(2_500);
        fixture.dropPackets(false, wire -> false);
        queuedFrames.forEach(frame -> fixture.fabric.injectFrame(congested, frame));
        fixture.runForMs(3_000);
    }

    @Test
    void backlogShutsNoRouteOfAnActivatedPlan() {
        ChainFixture fixture =
                new ChainFixture(Conditions.FAST.withSettings(Settings.DEFAULTS.withPlans(3, 1)), "100 a x e", CHAIN);
        FlowSpec flow = fixture.startFlow("a", "e");
        AtomicInteger outageSampleCount = new AtomicInteger();
        fixture.runForMs(20_000);

        runBacklog(fixture, putExpeditedFlow(fixture, "b", "c"), () -> {
            fixture.cutLink("a-x");
            fixture.repeatTask(20, () -> outageSampleCount.addAndGet(fixture.isForwarding(flow) ? 0 : 1));
        });

        assertThat(fixture.getParentMetric("bulkhead_plan_activations_total")).isOne();
        assertThat(outageSampleCount).hasValueLessThan(10);
    }

    @Test
    void busyLinkHidesTotalLossOnlyForTheLongestQueueDelay() {
        ChainFixture fixture = new ChainFixture(CHAIN);
        FlowSpec flow = fixture.startFlow("a", "e");
        startExpeditedTraffic(fixture, putExpeditedFlow(fixture, "b", "c"), 10_000);
        fixture.runForMs(2_000);

        Wire congested = fixture.getWire("b-c");
        fixture.fabric.setFrameFilter((wire, frame) -> !(wire.equals(congested) && isBulk(frame)));

        assertThat(fixture.measureMsUntil(
                        () -> fixture.getRecord(flow).getHealth().getLevel() == FlowHealth.Level.DOWN))
                .isBetween(3_000L, 4_500L);
        fixture.runForMs(2_000);
        assertThat(fixture.getRecord(flow).getState()).isEqualTo(FlowState.REFUSED);
        // The queue may still have the packets, so the entries stay until the link has been idle.
        assertThat(fixture.isForwarding(flow)).isTrue();
        assertThat(fixture.measureMsUntil(() -> !fixture.isForwarding(flow))).isLessThan(5_000L);
    }
}
