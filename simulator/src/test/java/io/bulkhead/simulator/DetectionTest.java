package io.bulkhead.simulator;

import static io.bulkhead.simulator.runtime.Scheduler.MILLISECOND_NS;
import static org.assertj.core.api.Assertions.assertThat;

import io.bulkhead.controller.DomainSettings;
import io.bulkhead.model.FlowSpec;
import io.bulkhead.model.FlowState;
import io.bulkhead.model.RefusalReason;
import io.bulkhead.openflow.pipeline.Frames;
import io.bulkhead.protocol.FlowHealth;
import io.bulkhead.protocol.PortStatus;
import io.bulkhead.protocol.Report;
import io.bulkhead.protocol.RouteCounters;
import io.bulkhead.protocol.TrustState;
import io.bulkhead.simulator.ScriptedLiar.Script;
import io.bulkhead.simulator.cluster.Group;
import io.bulkhead.simulator.network.Wire;
import io.bulkhead.simulator.runtime.Conditions;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** What the parent concludes from counters and probes, and what it must not. Domain x misbehaves. */
class DetectionTest {
    private static final String[] DIAMOND = {"200 a b e", "600 a c e"};

    /** Sources s0 to s3 and destinations d0 to d3, joined through x and, but for the last pair, through c. */
    private static final String[] HUBS = {
        "200 s0 x d0", "200 s1 x d1", "200 s2 x d2", "200 s3 x d3", "600 s0 c d0", "600 s1 c d1", "600 s2 c d2"
    };

    private static void assertNothingIsDetected(ChainFixture fixture) {
        assertThat(List.of("failed_routes_total", "lossy_routes_total", "slow_routes_total", "domains_suspect"))
                .allSatisfy(name -> assertThat(fixture.getParentMetric("bulkhead_" + name))
                        .as(name)
                        .isZero());
    }

    private static List<FlowSpec> startHubFlows(ChainFixture fixture) {
        List<FlowSpec> flows = IntStream.range(0, 4)
                .mapToObj(index -> fixture.startFlow("s" + index, "d" + index))
                .toList();
        fixture.runForMs(2_000);
        return flows;
    }

    @ParameterizedTest
    @CsvSource({"500, 0, 0", "1000, 0, 0", "2000, 0, 0", "0, 20, 20", "0, 1, 60", "2000, 20, 60"})
    void oldCountersAndSlowSwitchConnectionsMoveNoFlow(int counterAgeMs, int minDelayMs, int maxDelayMs) {
        Conditions fast = Conditions.FAST;
        ChainFixture fixture = new ChainFixture(
                new Conditions(
                        fast.maxMessageDelayNs(),
                        fast.maxDelaySpikeNs(),
                        fast.maxCommitNs(),
                        fast.maxWorkerDelayNs(),
                        0,
                        counterAgeMs,
                        fast.settings(),
                        DomainSettings.DEFAULTS),
                DIAMOND);
        fixture.repeatTask(
                7,
                () -> fixture.fabric
                        .getSwitches()
                        .forEach(node -> node.getHost()
                                .setMessageDelay(fixture.scheduler.getRandom().nextLong(minDelayMs, maxDelayMs + 1L)
                                        * MILLISECOND_NS)));
        FlowSpec flow = fixture.putFlow(fixture.createFlow("a", "e").setMaxLatencyUs(2_000), 5_000);
        fixture.startTraffic(flow);
        fixture.runForMs(120_000);
        assertNothingIsDetected(fixture);

        fixture.dropPackets(true, fixture.getWire("b")::equals);

        assertThat(fixture.measureMsUntil(() -> fixture.isRoutedThrough(flow, "c")))
                .isLessThan(2_000L + 6L * counterAgeMs);
    }

    @Test
    void switchThatStallsWithItsPacketsMovesNoFlow() {
        ChainFixture fixture = new ChainFixture(HUBS);
        startHubFlows(fixture);
        Wire stalled = fixture.getWire("x");
        List<byte[]> heldFrames = new ArrayList<>();
        stalled.to().getHost().setPaused(true);
        fixture.fabric.setFrameFilter((wire, frame) -> !(wire.equals(stalled) && heldFrames.add(frame.toByteArray())));
        fixture.runForMs(2_000);

        stalled.to().getHost().setPaused(false);
        fixture.dropPackets(false, wire -> false);
        heldFrames.forEach(frame -> fixture.fabric.injectFrame(stalled, frame));
        fixture.runForMs(5_000);

        assertNothingIsDetected(fixture);
    }

    @ParameterizedTest
    @CsvSource({"1, 2000", "10, 2000", "100, 20000"})
    void flowLeavesLinkThatLosesOnePacketIn(int packetCount, long maxDurationMs) {
        ChainFixture fixture = new ChainFixture(DIAMOND);
        FlowSpec flow = fixture.startFlow("a", "e");
        fixture.runForMs(2_000);

        dropOnePacketIn(fixture, packetCount, "b-e");

        assertThat(fixture.measureMsUntil(() -> fixture.isRoutedThrough(flow, "c")))
                .isLessThan(maxDurationMs);
    }

    /** Each change modifies the route's hop meters, which restarts their counters. */
    @ParameterizedTest
    @ValueSource(ints = {1, 10})
    void rateChangesDoNotHideALinkThatLosesOnePacketIn(int packetCount) {
        ChainFixture fixture = new ChainFixture(DIAMOND);
        fixture.fabric.getSwitches().forEach(node -> node.getTables().enableMeterCounterRestarts());
        FlowSpec flow = fixture.startFlow("a", "e");
        FlowSpec.Builder changing = fixture.createFlow("a", "e");
        fixture.repeatTask(
                100,
                () -> fixture.cluster
                        .getOperator()
                        .putFlow(changing.setBandwidthKbps(changing.getBandwidthKbps() + 2)
                                .build()));
        fixture.runForMs(20_000);
        assertNothingIsDetected(fixture);

        dropOnePacketIn(fixture, packetCount, "b-e");

        assertThat(fixture.measureMsUntil(() -> fixture.isRoutedThrough(flow, "c")))
                .isLessThan(2_000);
    }

    @ParameterizedTest
    @ValueSource(ints = {3, 30, 70})
    void flowWithoutAnotherPathKeepsItsLossyLink(int lossPercent) {
        ChainFixture fixture = new ChainFixture(HUBS);
        FlowSpec flow = startHubFlows(fixture).get(3);
        int label = fixture.getRouteLabel(flow);

        fixture.fabric.setFrameFilter((wire, frame) -> !wire.from().getDomain().equals("x")
                || wire.to().getDomain().equals("x")
                || !fixture.scheduler.drawChance(lossPercent / 100.0));
        fixture.runForMs(120_000);
        assertThat(fixture.getRouteLabel(flow)).isEqualTo(label);
        assertThat(fixture.getRecord(flow).getHealth().getCause()).isEqualTo(FlowHealth.Cause.PACKET_LOSS);

        fixture.dropPackets(false, wire -> false);
        fixture.runForMs(60_000);
        assertThat(fixture.getRouteLabel(flow)).isEqualTo(label);
        assertThat(fixture.getRecord(flow).getHealth().getLevel()).isEqualTo(FlowHealth.Level.OK);
    }

    private static void dropOnePacketIn(ChainFixture fixture, int packetCount, String linkName) {
        AtomicInteger sentCount = new AtomicInteger();
        Wire lossy = fixture.getWire(linkName);
        fixture.fabric.setFrameFilter((wire, frame) ->
                !wire.equals(lossy) || ChainFixture.isProbe(frame) || sentCount.incrementAndGet() % packetCount != 0);
    }

    /** Installs 2,100 flows that end in x, which then answers for them after 2.7 s and fails each new route. */
    private static void beginStorm(ChainFixture fixture) {
        FlowSpec last = null;
        for (int count = 0; count < 2_100; count++) {
            last = fixture.putFlow(fixture.createFlow("s", "x").setBandwidthKbps(10), 1);
        }
        fixture.runForMs(3_000);
        Script liar = fixture.liar.getScript("x");
        liar.reportFilter = report -> {
            if (report.getRepliesCount() > 0) {
                fixture.scheduler.schedule(
                        2_700 * MILLISECOND_NS,
                        () -> liar.sendReport(Report.newBuilder().addAllReplies(report.getRepliesList())));
            }
            return report.toBuilder().clearReplies().build();
        };
        liar.commandFilter = commands -> {
            commands.getHopsList().stream()
                    .filter(hop -> hop.getRateKbps() > 0)
                    .forEach(hop -> liar.sendReport(Report.newBuilder().addFailedRoutes(hop.getRouteLabel())));
            return commands;
        };
        liar.sendReport(Report.newBuilder().addFailedRoutes(fixture.getRouteLabel(Objects.requireNonNull(last))));
    }

    private static void startStorm(ChainFixture fixture) {
        beginStorm(fixture);
        fixture.runForMs(10_000);
    }

    /** The sweeps yield to the start of a storm. */
    @ParameterizedTest
    @ValueSource(ints = {0, 300, 900})
    void newStormOfOwnFlowsDelaysDetectionByOneDeadlineAtMost(int stormAgeMs) {
        ChainFixture fixture = new ChainFixture("200 a b e", "600 a c e", "200 s x");
        FlowSpec flow = fixture.startFlow("a", "e");
        beginStorm(fixture);
        fixture.runForMs(stormAgeMs);

        dropOnePacketIn(fixture, 10, "b-e");

        assertThat(fixture.measureMsUntil(() -> fixture.isRoutedThrough(flow, "c")))
                .isLessThan(3_000);
    }

    @ParameterizedTest
    @ValueSource(strings = {"cut without controllers", "total loss"})
    void stormOfOwnFlowsDoesNotDelayDetection(String fault) {
        assertThat(measureDetectionInStormMs(fault, 0)).isLessThan(2_000);
    }

    /** The time depends on the phase of the counters' reads, so one start time proves little. */
    @Test
    void stormOfOwnFlowsDoesNotDelayDetectionOfSteadyLoss() {
        for (int index = 0; index < 60; index++) {
            assertThat(measureDetectionInStormMs("steady loss", 37 * index)).isLessThan(2_000);
        }
    }

    @Test
    void stormOfOwnFlowsDelaysDetectionOfSteadyLossByOneDeadlineAtMost() {
        assertThat(measureDetectionInStormMs("steady loss", 0)).isLessThan(3_000);
    }

    private static long measureDetectionInStormMs(String fault, int startMs) {
        ChainFixture fixture = new ChainFixture("200 a b e", "600 a c e", "200 s x");
        fixture.runForMs(startMs);
        FlowSpec flow = fixture.startFlow("a", "e");
        startStorm(fixture);

        switch (fault) {
            case "total loss" ->
                fixture.dropPackets(false, wire -> wire.from().getDomain().equals("b"));
            case "steady loss" -> dropOnePacketIn(fixture, 10, "b-e");
            default -> {
                fixture.cluster.getGroup("b").injectFault(Group.Fault.KILL, 900_000 * MILLISECOND_NS, true);
                fixture.runForMs(3_000);
                fixture.cutLink("b");
            }
        }

        return fixture.measureMsUntil(() -> fixture.isRoutedThrough(flow, "c"));
    }

    /** The liar sends 100,000 probes a second, within its reservation, on a route that shares the link from c to e. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void probeFloodDelaysRerouteByOneDeadlineAtMost(boolean hasStorm) {
        ChainFixture fixture = new ChainFixture("200 a b e", "600 a c e", "200 s x c");
        FlowSpec flow = fixture.putFlow(fixture.createFlow("a", "e").addExcludeDomains("x"), 500);
        FlowSpec own = fixture.putFlow(fixture.createFlow("x", "e").setBandwidthKbps(50_000), 500);
        if (hasStorm) {
            startStorm(fixture);
        }
        byte[] probe = Frames.encodeProbe(fixture.getRouteLabel(own), 0);
        Wire exit = fixture.getWire("x-c");
        fixture.repeatTask(
                1,
                () -> IntStream.range(0, 100)
                        .forEach(index -> fixture.scheduler.schedule(
                                index * 10_000L, () -> fixture.fabric.injectFrame(exit, probe.clone()))));
        fixture.runForMs(1_500 + fixture.scheduler.getRandom().nextLong(2_000));

        fixture.cutLink("b");

        assertThat(fixture.measureMsUntil(() -> fixture.isRoutedThrough(flow, "c")))
                .isLessThan(2_000);
    }

    /** The liar keeps overstating the counters of three idle routes of its own by two packets. */
    @Test
    void falseCountersDoNotHideAnotherDomainsLoss() {
        ChainFixture fixture = new ChainFixture("200 a b e", "600 a c e", "200 x t", "200 x u", "200 x v");
        FlowSpec flow = fixture.startFlow("a", "e");
        fixture.startTraffic(fixture.putFlow(fixture.createFlow("a", "e").setDestination("host-e0"), 300));
        List.of("t", "u", "v").forEach(id -> fixture.putFlow(fixture.createFlow("x", id), 300));
        Script liar = fixture.liar.getScript("x");
        liar.commandFilter = commands -> commands.toBuilder().clearProbes().build();
        liar.reportFilter = report -> {
            Report.Builder lie = report.toBuilder();
            for (RouteCounters.Builder counters : lie.getCountersBuilderList()) {
                for (int index = 0; index < counters.getPacketCountsCount(); index++) {
                    boolean isOverstated = (counters.getRound() + 10L * counters.getRouteLabels(index)) % 30 >= 4;
                    counters.setPacketCounts(index, counters.getPacketCounts(index) + (isOverstated ? 2 : 0));
                }
            }
            return lie.build();
        };
        fixture.runForMs(5_000 + fixture.scheduler.getRandom().nextLong(3_000));

        fixture.dropPackets(false, wire -> wire.from().getDomain().equals("b"));

        assertThat(fixture.measureMsUntil(() -> fixture.isRoutedThrough(flow, "c")))
                .isLessThan(2_000);
    }

    /** The liar drops its own packets towards h, and h's one other route loses its packets for a second. */
    @Test
    void oneDomainCannotGetItsNeighbourExcluded() {
        ChainFixture fixture = new ChainFixture("200 a b e", "600 a h e", "200 p h q", "200 x h");
        FlowSpec flow = fixture.putFlow(fixture.createFlow("a", "e").addExcludeDomains("x"), 300);
        fixture.startFlow("p", "q");
        List.of("a", "e", "p", "q").forEach(id -> fixture.startFlow("x", id));
        fixture.dropPackets(true, fixture.getWire("x-h")::equals);
        fixture.runForMs(20_000 + fixture.scheduler.getRandom().nextLong(6_000));
        assertThat(fixture.getTrustState("h")).isEqualTo(TrustState.HEALTHY);
        fixture.dropPackets(true, List.of(fixture.getWire("x-h"), fixture.getWire("h-q"))::contains);
        fixture.runForMs(1_000);
        fixture.dropPackets(true, fixture.getWire("x-h")::equals);

        fixture.cutLink("b");

        assertThat(fixture.measureMsUntil(() -> fixture.isRoutedThrough(flow, "h")))
                .isLessThan(1_000);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void blackholeIsExcludedUntilItDeliversAgain(boolean passesProbes) {
        ChainFixture fixture = new ChainFixture(HUBS);
        List<FlowSpec> flows = startHubFlows(fixture);
        // Through c and other flows' domains, it could go around the interior link of x.
        FlowSpec captive = fixture.putFlow(flows.get(3).toBuilder().addExcludeDomains("c"), 2_000);
        AtomicInteger deliveredCount = fixture.startTraffic(captive);

        fixture.dropPackets(passesProbes, fixture.getWire("x")::equals);

        assertThat(fixture.measureMsUntil(() -> flows.subList(0, 3).stream()
                                .allMatch(flow -> fixture.isRoutedThrough(flow, "c"))
                        && fixture.getRecord(captive).getRefusal().getReason() == RefusalReason.DOMAIN_UNAVAILABLE))
                .isLessThan(1_000);
        for (int count = 0; count < 400; count++) {
            fixture.runForMs(250);
            assertThat(fixture.getTrustState("x")).isEqualTo(TrustState.SUSPECT);
        }
        assertThat(fixture.getRecord(captive).getState()).isEqualTo(FlowState.REFUSED);
        assertThat(fixture.getParentMetric("bulkhead_domains_suspect")).isEqualTo(1);

        fixture.dropPackets(false, wire -> false);
        deliveredCount.set(0);
        fixture.runForMs(150_000);
        assertThat(deliveredCount).hasPositiveValue();
        assertThat(fixture.getTrustState("x")).isEqualTo(TrustState.HEALTHY);
    }

    @Test
    void domainThatDropsItsOnlyTransitRouteDoesNotShowHealthy() {
        ChainFixture fixture = new ChainFixture(DIAMOND);
        fixture.startFlow("a", "e");
        fixture.runForMs(2_000);

        fixture.dropPackets(true, fixture.getWire("b")::equals);

        for (int count = 0; count < 100; count++) {
            fixture.runForMs(2_000);
            assertThat(fixture.getTrustState("b")).isEqualTo(TrustState.SUSPECT);
        }
    }

    /** The cut is after the route's last counter, and the source's report of it is lost. */
    @Test
    void trueFailureReportOfQuarantinedDomainTakesEffect() {
        ChainFixture fixture = new ChainFixture("200 a b x");
        FlowSpec flow = fixture.putFlow(fixture.createFlow("a", "x"), 500);
        fixture.liar
                .getScript("x")
                .sendReport(Report.newBuilder().addPorts(PortStatus.newBuilder().setPort(99)));
        fixture.liar.getScript("a").reportFilter = report -> report.toBuilder()
                .clearFailedRoutes()
                .clearBrokenPaths()
                .clearIngresses()
                .build();
        fixture.runForMs(500);

        fixture.cutLink("x");

        assertThat(fixture.measureMsUntil(() -> fixture.getRecord(flow).getState() != FlowState.INSTALLED))
                .isLessThan(2_000);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void churningDomainKeepsItsFlowsWhileTheirChecksPass(boolean isAlsoQuarantinedByOperator) {
        ChainFixture fixture = new ChainFixture(HUBS);
        List<FlowSpec> flows = startHubFlows(fixture);
        List<Integer> labels = flows.stream().map(fixture::getRouteLabel).toList();
        Script liar = fixture.liar.getScript("x");
        IntStream.range(0, 2_000)
                .forEach(count -> liar.sendReport(Report.newBuilder().setCosts(liar.helloReport.getCosts())));
        fixture.runForMs(1_000);
        assertThat(fixture.getTrustState("x")).isEqualTo(TrustState.QUARANTINED);
        if (isAlsoQuarantinedByOperator) {
            fixture.quarantineDomain("x");
            fixture.runForMs(500);
        }

        fixture.repeatTask(100, () -> liar.sendReport(Report.newBuilder().addAllFailedRoutes(labels)));
        fixture.runForMs(10_000);
        assertThat(flows).allMatch(flow -> fixture.isRoutedThrough(flow, "x"));

        fixture.cutLink("x");
        assertThat(fixture.measureMsUntil(() -> fixture.isRoutedThrough(flows.get(0), "c")))
                .isLessThan(500);
    }
}
