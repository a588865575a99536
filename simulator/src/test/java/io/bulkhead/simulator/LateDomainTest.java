package io.bulkhead.simulator;

import static com.google.common.base.Preconditions.checkState;
import static io.bulkhead.simulator.ChainFixture.MS;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.ObjectArrays;
import io.bulkhead.model.FlowSpec;
import io.bulkhead.model.FlowState;
import io.bulkhead.model.RefusalReason;
import io.bulkhead.model.network.Network;
import io.bulkhead.protocol.FlowRecord;
import io.bulkhead.protocol.Report;
import io.bulkhead.simulator.cluster.Group;
import io.bulkhead.simulator.network.SwitchNode;
import io.bulkhead.simulator.runtime.Conditions;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Transit domain x is honest and late. That costs time, but neither the flows that need it their update, nor x its trust. */
class LateDomainTest {
    private static final long DEADLINE_MS = 1_000;

    /** Domain x then answers a Reserve after two such delays, and confirms a hop after four. */
    private static void delayMessages(ChainFixture fixture, String domainId, long delayMs) {
        fixture.cluster.getGroup(domainId).setMessageDelay(delayMs * MS);
    }

    private static Set<RefusalReason> recordRefusals(ChainFixture fixture, FlowSpec flow) {
        Set<RefusalReason> reasons = new TreeSet<>();
        fixture.repeatTask(5, () -> {
            FlowRecord record = fixture.getRecord(flow);
            if (record != null && record.getState() == FlowState.REFUSED) {
                reasons.add(record.getRefusal().getReason());
            }
        });
        return reasons;
    }

    private static long measureOutageMs(ChainFixture fixture, FlowSpec flow) {
        fixture.cutLink("a-b");
        fixture.runForMs(5);
        return fixture.measureMsUntil(() -> fixture.isForwarding(flow));
    }

    @ParameterizedTest
    @ValueSource(ints = {300, 600})
    void onlyAttemptGoesOnWhileItsFlowShowsAsRefused(int delayMs) {
        ChainFixture fixture = new ChainFixture("100 a b e", "900 a x e", "2000 p q r");
        FlowSpec flow = fixture.putFlow(fixture.createFlow("a", "e"), 2_000);
        delayMessages(fixture, "x", delayMs);
        fixture.runForMs(3_000);
        AtomicInteger requestCount = new AtomicInteger();
        fixture.liar.getScript("x").commandFilter = commands -> {
            requestCount.addAndGet(commands.getReserves().getFlowKeysCount());
            return commands;
        };

        fixture.cutLink("a-b");
        fixture.runForMs(3 * DEADLINE_MS / 2);

        assertThat(fixture.getRecord(flow).getRefusal().getDetail()).isEqualTo("domain x does not answer in time");
        assertThat(fixture.measureMsUntil(() -> fixture.isForwarding(flow)))
                .isLessThan(7 * delayMs - 3 * DEADLINE_MS / 2);
        assertThat(requestCount).hasValue(1);
    }

    /** The late domain is a transit domain of its region, or has the flow's destination. */
    @ParameterizedTest
    @CsvSource({"x, 200", "x, 400", "e, 200", "e, 400"})
    void flowThatNeedsALateDomainOfARegionIsInstalled(String domainId, int delayMs) {
        ChainFixture fixture = new ChainFixture(
                Conditions.FAST,
                Map.of("p", "east", "x", "east", "q", "east", "e", "east"),
                "100 a b e",
                "900 a p x q e",
                "2000 u v w");
        FlowSpec flow = fixture.putFlow(fixture.createFlow("a", "e"), 2_000);
        delayMessages(fixture, domainId, delayMs);
        fixture.runForMs(5_000);

        assertThat(measureOutageMs(fixture, flow)).isLessThan(6 * DEADLINE_MS);
    }

    @Test
    void flowThatNeedsALateDomainOfAnInnerRegionIsInstalled() {
        ChainFixture fixture = new ChainFixture(
                Conditions.FAST,
                Map.of("p", "inner", "x", "inner", "q", "inner", "inner", "outer"),
                "100 a b e",
                "900 a p x q e",
                "2000 u v w");
        FlowSpec flow = fixture.putFlow(fixture.createFlow("a", "e"), 2_000);
        delayMessages(fixture, "x", 400);
        fixture.runForMs(5_000);

        assertThat(measureOutageMs(fixture, flow)).isLessThan(10 * DEADLINE_MS);
    }

    private static ChainFixture createRegionFixture(String... otherChains) {
        return new ChainFixture(
                Conditions.FAST,
                Map.of("p", "east", "x", "east", "q", "east"),
                ObjectArrays.concat(
                        new String[] {"100 a b e", "900 a p x q e", "2000 u v w"}, otherChains, String.class));
    }

    /** The region reports the hop of x as late after 600 ms. */
    @ParameterizedTest
    @ValueSource(ints = {160, 200})
    void lateHopInARegionCancelsNoOnlyAttempt(int delayMs) {
        ChainFixture fixture = createRegionFixture();
        FlowSpec flow = fixture.putFlow(fixture.createFlow("a", "e"), 2_000);
        delayMessages(fixture, "x", delayMs);
        fixture.runForMs(5_000);
        Set<RefusalReason> reasons = recordRefusals(fixture, flow);

        assertThat(measureOutageMs(fixture, flow)).isLessThan(7 * delayMs);
        assertThat(reasons).isEmpty();
    }

    @Test
    void flowLeavesALateHopForAnotherDomainOfItsRegion() {
        ChainFixture fixture = createRegionFixture("3000 p q");
        FlowSpec flow = fixture.putFlow(fixture.createFlow("a", "e"), 2_000);
        fixture.liar.getScript("x").commandFilter = commands -> {
            if (commands.getHopsCount() > 0) {
                fixture.fabric
                        .getDomainSwitches("x")
                        .forEach(node -> node.getHost().setMessageDelay(1_200 * MS));
            }
            return commands;
        };

        assertThat(measureOutageMs(fixture, flow)).isLessThan(DEADLINE_MS);
        assertThat(fixture.isRoutedThrough(flow, "x")).isFalse();
    }

    /** The region drops x after 500 ms. */
    @Test
    void pauseInARegionShowsNoRefusalOfAFlowThatIsInstalledInTime() {
        ChainFixture fixture = createRegionFixture();
        FlowSpec flow = fixture.putFlow(fixture.createFlow("a", "e"), 2_000);
        Set<RefusalReason> reasons = recordRefusals(fixture, flow);
        fixture.cluster.getGroup("x").injectFault(Group.Fault.PAUSE, 700 * MS, true);

        assertThat(measureOutageMs(fixture, flow)).isLessThan(DEADLINE_MS);
        assertThat(reasons).isEmpty();
    }

    @Test
    void flowThatNeedsALateDomainOfARegionShowsAsRefusedWithinTwoDeadlines() {
        ChainFixture fixture = createRegionFixture();
        FlowSpec flow = fixture.putFlow(fixture.createFlow("a", "e"), 2_000);
        delayMessages(fixture, "x", 600);
        fixture.runForMs(5_000);

        fixture.cutLink("a-b");

        assertThat(fixture.measureMsUntil(() -> fixture.getRecord(flow).getState() == FlowState.REFUSED))
                .isLessThan(2 * DEADLINE_MS);
    }

    @Test
    void flowThatNeedsOneOfTwoLateDomainsIsInstalled() {
        ChainFixture fixture = new ChainFixture("100 a b e", "900 a x e", "1000 a y e", "2000 p q r");
        FlowSpec flow = fixture.putFlow(fixture.createFlow("a", "e"), 2_000);
        List.of("x", "y").forEach(id -> delayMessages(fixture, id, 300));
        fixture.runForMs(3_000);

        assertThat(measureOutageMs(fixture, flow)).isLessThan(4 * DEADLINE_MS);
    }

    @Test
    void overdueAttemptYieldsItsCapacityToAFlowThatAvoidsTheDomain() {
        ChainFixture fixture = new ChainFixture("100/100 a h", "100 h x e", "100 h f", "2000 p q r");
        delayMessages(fixture, "x", 600);
        fixture.runForMs(3_000);
        fixture.putFlow(fixture.createFlow("a", "e"), 1_300);

        FlowSpec bystander = fixture.putFlow(fixture.createFlow("a", "f"), 0);

        assertThat(fixture.measureMsUntil(() -> fixture.isForwarding(bystander)))
                .isLessThan(DEADLINE_MS / 2);
    }

    /** Each round of the region takes 1.4 s. Until 6 s after the cut, a flow is refused for capacity at a every 500 ms. */
    @Test
    void retryThroughALateRegionOutlastsRefusalsOfOtherFlows() {
        ChainFixture fixture = createRegionFixture("100/50 a f");
        FlowSpec flow = fixture.putFlow(fixture.createFlow("a", "e"), 2_000);
        delayMessages(fixture, "east", 350);
        fixture.runForMs(5_000);
        fixture.cutLink("a-b");
        for (int count = 0; count < 12; count++) {
            fixture.putFlow(fixture.createFlow("a", "f"), 500);
        }

        delayMessages(fixture, "east", 0);

        assertThat(fixture.measureMsUntil(() -> fixture.isForwarding(flow))).isLessThan(3 * DEADLINE_MS / 2);
    }

    @Test
    void overdueAttemptEndsOnceAnotherPathExists() {
        ChainFixture fixture = new ChainFixture("100 a b e", "900 a x e", "2000 p q r");
        fixture.cutLink("a-b");
        delayMessages(fixture, "x", 1_400);
        fixture.runForMs(8_000);
        FlowSpec flow = fixture.putFlow(fixture.createFlow("a", "e"), 1_500);

        fixture.repairLink("a-b");

        assertThat(fixture.measureMsUntil(() -> fixture.isRoutedThrough(flow, "b")))
                .isLessThan(3 * DEADLINE_MS);
    }

    @Test
    void domainThatAnswersInOrderIsNoLastResort() {
        ChainFixture fixture = new ChainFixture("100 a x e", "900 a y e", "2000 p q r");
        for (int delayMs = 50; delayMs <= 700; delayMs += 50) {
            delayMessages(fixture, "x", delayMs);
            fixture.runForMs(500);
        }

        FlowSpec flow = fixture.putFlow(fixture.createFlow("a", "e"), 3 * DEADLINE_MS / 2);

        assertThat(fixture.isRoutedThrough(flow, "y")).isTrue();
        assertThat(fixture.getParentMetric("bulkhead_slow_domains_total")).isZero();
    }

    /** The flow waits for its grant, because a more urgent one waits for the paused domain s. */
    @Test
    void waitForAGrantCountsAgainstNoDomain() {
        ChainFixture fixture = new ChainFixture(
                "0/1000 x", "100 a b e", "900 a x e", "100 u v w", "900 u s w", "2000 p q", "2000 q r");
        FlowSpec flow = fixture.putFlow(fixture.createFlow("a", "e").setPriority(3), 500);
        fixture.putFlow(fixture.createFlow("u", "w").setPriority(7).setBandwidthKbps(2_000), 1_500);
        fixture.fabric.getDomainSwitches("x").forEach(node -> node.getHost().setMessageDelay(200 * MS));
        fixture.cluster.getGroup("s").injectFault(Group.Fault.PAUSE, 5_000 * MS, true);
        Set<RefusalReason> reasons = recordRefusals(fixture, flow);

        fixture.cutLink("u-v");

        assertThat(measureOutageMs(fixture, flow)).isLessThan(3 * DEADLINE_MS / 2);
        assertThat(reasons).isEmpty();
    }

    @Test
    void lagOfAllChildrenRefusesNoLocalFlow() {
        ChainFixture fixture = new ChainFixture("100 a b e", "900 a x e");
        delayMessages(fixture, Network.PARENT_GROUP, 1_600);
        fixture.runForMs(8_000);
        FlowSpec flow = fixture.putFlow(fixture.createFlow("a", "a"), 0);
        Set<RefusalReason> reasons = recordRefusals(fixture, flow);

        fixture.runForMs(20_000);

        assertThat(reasons).isEmpty();
        assertThat(fixture.getRecord(flow).getState()).isEqualTo(FlowState.INSTALLED);
    }

    @Test
    @ExpectedToFail(withExceptions = AssertionError.class)
    void flowThatNeedsVeryLateSwitchesIsInstalled() {
        checkState(isInstalledThroughLateSwitches(500));

        assertThat(isInstalledThroughLateSwitches(1_200)).isTrue();
    }

    /** A switch of x answers its controller after two such delays. */
    private static boolean isInstalledThroughLateSwitches(long delayMs) {
        ChainFixture fixture = new ChainFixture("100 a b e", "900 a x e", "2000 p q r");
        FlowSpec flow = fixture.putFlow(fixture.createFlow("a", "e"), 2_000);
        fixture.fabric.getDomainSwitches("x").forEach(node -> node.getHost().setMessageDelay(delayMs * MS));
        fixture.runForMs(5_000);
        fixture.cutLink("a-b");
        fixture.runForMs(20_000);
        return fixture.isForwarding(flow);
    }

    /** A first probe waits at every switch of its route. */
    @ParameterizedTest
    @ValueSource(ints = {400, 800})
    void stallsOfAllSwitchesFailNoNewRoute(int maxStallMs) {
        ChainFixture fixture = new ChainFixture("200 a b c d f g e", "2000 a y e");
        fixture.startFlow("a", "e");
        Random random = new Random(maxStallMs);
        fixture.repeatTask(10, () -> {
            for (SwitchNode node : fixture.fabric.getSwitches()) {
                fixture.fabric.stallSwitch(node, random.nextInt(maxStallMs) * MS);
            }
        });
        fixture.runForMs(10_000);

        List<FlowSpec> flows = new ArrayList<>();
        for (String sourceId : List.of("a", "b", "c")) {
            flows.add(fixture.putFlow(fixture.createFlow(sourceId, "g"), 2_000));
        }
        fixture.runForMs(15_000);

        assertThat(fixture.getParentMetric("bulkhead_failed_routes_total")).isZero();
        assertThat(flows).allMatch(fixture::isForwarding);
    }

    /** Domain x gives the hold to a more urgent flow of its own, after the flow has waited for its grant. */
    @Test
    void displacementAfterAWaitForTheGrantMakesNoDomainALastResort() {
        ChainFixture fixture = new ChainFixture(
                "0/1000 x", "100 a b e", "900 a x e", "1500 a y e", "100 u v w", "900 u s w", "2000 p q", "2000 q r");
        FlowSpec flow = fixture.putFlow(fixture.createFlow("a", "e").setPriority(3), 500);
        fixture.putFlow(fixture.createFlow("u", "w").setPriority(7).setBandwidthKbps(2_000), 1_500);
        fixture.cluster.getGroup("s").injectFault(Group.Fault.PAUSE, 5_000 * MS, true);
        long flowKey = fixture.getRecord(flow).getKey();
        ScriptedLiar.Script script = fixture.liar.getScript("x");
        AtomicInteger hopCount = new AtomicInteger();
        script.commandFilter = commands -> {
            if (commands.getHopsCount() > 0 && hopCount.getAndIncrement() == 0) {
                script.sendReport(Report.newBuilder().addLostHolds(flowKey));
            }
            return commands;
        };

        fixture.cutLink("u-v");

        assertThat(measureOutageMs(fixture, flow)).isBetween(DEADLINE_MS / 2, DEADLINE_MS);
        assertThat(fixture.isRoutedThrough(flow, "x")).isTrue();
    }
}
