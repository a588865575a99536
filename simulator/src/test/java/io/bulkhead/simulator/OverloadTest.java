package io.bulkhead.simulator;

import static com.google.common.base.Preconditions.checkState;
import static io.bulkhead.simulator.ChainFixture.MS;
import static org.assertj.core.api.Assertions.assertThat;

import io.bulkhead.controller.Settings;
import io.bulkhead.model.FlowSpec;
import io.bulkhead.model.FlowState;
import io.bulkhead.model.network.Network;
import io.bulkhead.protocol.FlowHealth;
import io.bulkhead.protocol.TrustState;
import io.bulkhead.simulator.cluster.Group;
import io.bulkhead.simulator.network.SwitchNode;
import io.bulkhead.simulator.runtime.Conditions;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Stalled switches and a backlogged parent cost time, and neither a path nor a domain's trust. */
class OverloadTest {
    /** Each source has only the path through x and y. */
    private static final String[] HUBS = {
        "200 s0 x y d0", "200 s1 x", "200 s2 x", "200 s3 x", "200 y d1", "200 y d2", "200 y d3"
    };

    private static final String[] STAR = {"200 s0 x d0", "200 s1 x d1", "200 s2 x d2", "200 s3 x d3"};

    private static List<FlowSpec> startFlows(ChainFixture fixture) {
        List<FlowSpec> flows = IntStream.range(0, 4)
                .mapToObj(index -> fixture.startFlow("s" + index, "d" + index))
                .toList();
        fixture.runForMs(2_000);
        return flows;
    }

    private static void stallDomain(ChainFixture fixture, String domainId, long durationMs) {
        fixture.fabric.getDomainSwitches(domainId).forEach(node -> fixture.fabric.stallSwitch(node, durationMs * MS));
    }

    private static void assertPathsStay(ChainFixture fixture, List<FlowSpec> flows, long durationMs) {
        for (int elapsedMs = 0; elapsedMs < durationMs; elapsedMs += 10) {
            fixture.runForMs(10);
            assertThat(flows).as("after %d ms", elapsedMs).allMatch(fixture::isForwarding);
        }
    }

    private static void assertRecovered(ChainFixture fixture, List<FlowSpec> flows) {
        assertThat(flows).map(fixture::getRecord).allSatisfy(record -> {
            assertThat(record.getState()).isEqualTo(FlowState.INSTALLED);
            assertThat(record.getHealth().getCause()).isEqualTo(FlowHealth.Cause.NONE);
        });
        assertThat(fixture.getParentMetric("bulkhead_domains_suspect")).isZero();
    }

    @ParameterizedTest
    @ValueSource(ints = {2_000, 4_500, 8_000, 15_000})
    void stalledDomainLosesNoPath(int stallMs) {
        ChainFixture fixture = new ChainFixture(STAR);
        List<FlowSpec> flows = startFlows(fixture);

        for (int count = 0; count < 2; count++) {
            stallDomain(fixture, "x", stallMs);
            assertPathsStay(fixture, flows, stallMs + 15_000);
            assertRecovered(fixture, flows);
        }
    }

    @Test
    void packetsThatGoFromOneStalledDomainToTheNextAreNotLost() {
        ChainFixture fixture = new ChainFixture(HUBS);
        List<FlowSpec> flows = startFlows(fixture);

        stallDomain(fixture, "x", 2_000);
        fixture.runForMs(1_990);
        stallDomain(fixture, "y", 2_500);

        assertPathsStay(fixture, flows, 15_000);
        assertRecovered(fixture, flows);
    }

    /** Every switch stalls again and again, so a packet is seconds late although no domain holds it for that long. */
    @ParameterizedTest
    @ValueSource(ints = {300, 600, 1_000, 1_500, 2_000, 2_400})
    void starvedHostOfAllSwitchesMovesNoFlow(int maxStallMs) {
        ChainFixture fixture = new ChainFixture("200 a b c d f g e", "2000 a y e");
        FlowSpec flow = fixture.startFlow("a", "e");
        Random random = new Random(maxStallMs);

        for (int episode = 0; episode < 4; episode++) {
            fixture.runForMs(12_000);
            for (int elapsedMs = 0; elapsedMs < 20_000; elapsedMs += 10) {
                for (SwitchNode node : fixture.fabric.getSwitches()) {
                    fixture.fabric.stallSwitch(node, random.nextInt(maxStallMs) * MS);
                }
                fixture.runForMs(10);
            }
        }
        fixture.runForMs(12_000);

        assertThat(fixture.getParentMetric("bulkhead_lossy_routes_total")).isZero();
        assertThat(fixture.isRoutedThrough(flow, "c")).isTrue();
    }

    /** The source sends the first probe late, or the destination reports it late. A switch's round trip grows as much. */
    @ParameterizedTest
    @CsvSource({"a, 1100", "a, 1400", "e, 1100", "e, 1400"})
    void slowEndDomainCostsANewFlowOnlyTime(String domainId, int delayMs) {
        ChainFixture fixture = new ChainFixture("200 a b c e", "2000 a y e", "200 b f", "200 b g");
        fixture.cluster.getGroup(domainId).setMessageDelay(delayMs * MS / 2);
        fixture.runForMs(5_000);

        FlowSpec flow = fixture.putFlow(fixture.createFlow("a", "e"), 6 * delayMs);

        assertThat(fixture.getParentMetric("bulkhead_failed_routes_total")).isZero();
        assertThat(fixture.isRoutedThrough(flow, "c")).isTrue();
        assertThat(fixture.getRecord(flow).getState()).isEqualTo(FlowState.INSTALLED);
    }

    @Test
    @ExpectedToFail(withExceptions = AssertionError.class)
    void domainIsNoLastResortAfterItsPause() {
        checkState(takesShortestPathAfterPause(600));

        assertThat(takesShortestPathAfterPause(1_800)).isTrue();
    }

    /** The first flow makes x owe an answer. The second is put 1 s after x has resumed. */
    private static boolean takesShortestPathAfterPause(long pauseMs) {
        ChainFixture fixture = new ChainFixture("200 a x e", "2000 a y e");
        fixture.cluster.getGroup("x").injectFault(Group.Fault.PAUSE, pauseMs * MS, true);
        fixture.putFlow(fixture.createFlow("a", "e"), pauseMs + 1_000);
        FlowSpec flow = fixture.putFlow(fixture.createFlow("a", "e"), 1_000);
        checkState(fixture.isForwarding(flow));
        return fixture.isRoutedThrough(flow, "x");
    }

    @Test
    void flowOnAStalledDomainShowsDownAndLaterOk() {
        ChainFixture fixture = new ChainFixture(STAR);
        FlowSpec flow = fixture.startFlow("s0", "d0");
        fixture.runForMs(2_000);

        stallDomain(fixture, "x", 8_000);
        fixture.runForMs(6_000);

        assertThat(fixture.getRecord(flow).getHealth().getLevel()).isEqualTo(FlowHealth.Level.DOWN);
        assertThat(fixture.getTrustState("x")).isEqualTo(TrustState.HEALTHY);
        assertPathsStay(fixture, List.of(flow), 15_000);
        assertRecovered(fixture, List.of(flow));
    }

    /** Every switch answers its pings, so the packets seem lost until they arrive. */
    @Test
    void linkThatHoldsPacketsWithinTheTimeoutOfTheirClassLosesNoPath() {
        ChainFixture fixture = new ChainFixture(STAR);
        List<FlowSpec> flows = startFlows(fixture);

        fixture.fabric.setExtraLatency(fixture.getWire("x-d0"), 2_500 * MS);
        assertPathsStay(fixture, flows, 2_500);
        fixture.fabric.setExtraLatency(fixture.getWire("x-d0"), 0);

        assertPathsStay(fixture, flows, 20_000);
        assertRecovered(fixture, flows);
    }

    @Test
    void lateProbesShutNoRouteOfAnActivatedPlan() {
        ChainFixture fixture = new ChainFixture(
                Conditions.FAST.withSettings(Settings.DEFAULTS.withPlans(3, 1)), "100 a x e", "200 a b c e");
        FlowSpec flow = fixture.startFlow("a", "e");
        fixture.runForMs(20_000);

        fixture.fabric.setExtraLatency(fixture.getWire("b-c"), 2_500 * MS);
        fixture.cutLink("a-x");
        fixture.runForMs(200);
        assertThat(fixture.getParentMetric("bulkhead_plan_activations_total")).isOne();
        assertPathsStay(fixture, List.of(flow), 2_300);
        fixture.fabric.setExtraLatency(fixture.getWire("b-c"), 0);

        assertPathsStay(fixture, List.of(flow), 20_000);
        assertRecovered(fixture, List.of(flow));
    }

    @ParameterizedTest
    @ValueSource(ints = {1_200, 3_500, 12_000})
    void stallOfTheParentCountsAgainstNoChild(int stallMs) {
        ChainFixture fixture = new ChainFixture(STAR);
        List<FlowSpec> flows = new ArrayList<>(startFlows(fixture));
        List<String> complaints = recordComplaints(fixture, flows);

        // Each stall begins at another step of an update.
        for (int offsetMs = 1; offsetMs < 16; offsetMs += 2) {
            flows.add(fixture.putFlow(fixture.createFlow("s0", "d1"), offsetMs));
            fixture.cluster.getGroup(Network.PARENT_GROUP).injectFault(Group.Fault.PAUSE, stallMs * MS, true);
            fixture.runForMs(stallMs + 3_000);
        }

        assertNoChildIsPenalized(fixture, flows, complaints);
    }

    @Test
    void backlogOfTheParentCountsAgainstNoChild() {
        ChainFixture fixture = new ChainFixture(STAR);
        List<FlowSpec> flows = new ArrayList<>(startFlows(fixture));
        List<String> complaints = recordComplaints(fixture, flows);

        // The round trip grows to 4 s, and returns.
        for (int step = 0; step <= 80; step++) {
            fixture.cluster
                    .getGroup(Network.PARENT_GROUP)
                    .setMessageDelay(Math.min(20, Math.min(step, 80 - step)) * 100 * MS);
            flows.add(fixture.putFlow(fixture.createFlow("s" + step % 4, "d" + step / 4 % 4), 400));
        }
        fixture.runForMs(5_000);

        assertNoChildIsPenalized(fixture, flows, complaints);
    }

    @ParameterizedTest
    @ValueSource(ints = {2_000, 6_000, 9_000})
    void suddenBacklogOfTheParentRefusesNoFlowAndPenalizesNoChild(int backlogMs) {
        ChainFixture fixture = new ChainFixture(HUBS);
        List<FlowSpec> flows = new ArrayList<>(startFlows(fixture));
        List<String> complaints = recordComplaints(fixture, flows);
        Group parent = fixture.cluster.getGroup(Network.PARENT_GROUP);

        // Each backlog begins at another step of an update.
        for (int offsetMs = 1; offsetMs < 16; offsetMs++) {
            flows.add(fixture.putFlow(fixture.createFlow("s" + offsetMs % 4, "d" + offsetMs / 4), offsetMs));
            parent.setMessageDelay(backlogMs / 2 * MS);
            fixture.runForMs(backlogMs);
            parent.setMessageDelay(0);
            fixture.runForMs(backlogMs + 5_000);
        }

        // The parent has heard nothing of the flows for seconds, and so shows their health as unknown.
        complaints.removeAll(
                List.of(FlowHealth.Cause.SOURCE_DOMAIN_UNREACHABLE.name(), FlowHealth.Cause.PATH_UNVERIFIED.name()));
        assertNoChildIsPenalized(fixture, flows, complaints);
    }

    /** The parent's stall is exempted once. */
    @Test
    void stallOfTheParentGivesASilentDomainNoMoreTime() {
        ChainFixture fixture = new ChainFixture("200 a b e", "400 a x e", "600 a c e");
        FlowSpec flow = fixture.startFlow("a", "e");
        fixture.cluster.getGroup("x").injectFault(Group.Fault.ISOLATE, 60_000 * MS, true);
        FlowSpec other = fixture.putFlow(fixture.createFlow("a", "e"), 1);
        fixture.cluster.getGroup(Network.PARENT_GROUP).injectFault(Group.Fault.PAUSE, 1_200 * MS, true);
        fixture.cutLink("a-b");
        fixture.runForMs(1_200);

        assertThat(fixture.measureMsUntil(
                        () -> fixture.isRoutedThrough(flow, "c") && fixture.isRoutedThrough(other, "c")))
                .isLessThan(1_200);
    }

    /** The first flow's entry crosses x, so the activation waits for that domain, and all updates with it. */
    @Test
    void stallOfTheParentDelaysNoActivationAfterIt() {
        ChainFixture fixture = new ChainFixture(
                Conditions.FAST.withSettings(Settings.DEFAULTS.withPlans(3, 1)), "200 a b e", "400 a x e", "600 a c e");

        fixture.putFlow(fixture.createFlow("a", "e"), 20_000);
        Group parent = fixture.cluster.getGroup(Network.PARENT_GROUP);

        // Each child has an unanswered command when the stall begins.
        parent.setMessageDelay(150 * MS);
        fixture.runForMs(300);
        parent.injectFault(Group.Fault.PAUSE, 1_200 * MS, true);
        parent.setMessageDelay(0);
        fixture.runForMs(1_300);
        fixture.cluster.getGroup("x").injectFault(Group.Fault.ISOLATE, 60_000 * MS, true);
        fixture.cutLink("a-b");
        fixture.runForMs(20);
        FlowSpec bystander = fixture.putFlow(fixture.createFlow("a", "e").addExcludeDomains("x"), 0);

        assertThat(fixture.measureMsUntil(() -> fixture.isRoutedThrough(bystander, "c")))
                .isLessThan(2_000);

        assertThat(fixture.getParentMetric("bulkhead_plan_activations_total")).isOne();
    }

    private static List<String> recordComplaints(ChainFixture fixture, List<FlowSpec> flows) {
        List<String> complaints = new ArrayList<>();
        fixture.repeatTask(
                10,
                () -> flows.stream()
                        .map(fixture::getRecord)
                        .filter(record -> record != null && (record.hasRefusal() || record.hasHealth()))
                        .forEach(record -> complaints.add(record.getRefusal().getDetail()
                                + record.getHealth().getCause())));
        return complaints;
    }

    private static void assertNoChildIsPenalized(ChainFixture fixture, List<FlowSpec> flows, List<String> complaints) {
        assertThat(complaints.stream().distinct()).isEmpty();
        assertThat(fixture.getParentMetric("bulkhead_slow_domains_total")).isZero();
        assertThat(fixture.getParentMetric("bulkhead_failed_routes_total")).isZero();
        assertRecovered(fixture, flows);
    }
}
