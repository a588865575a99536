package io.bulkhead.simulator;

import static io.bulkhead.simulator.ChainFixture.MS;
import static org.assertj.core.api.Assertions.assertThat;

import io.bulkhead.controller.Settings;
import io.bulkhead.controller.domain.NeighbourMessage;
import io.bulkhead.model.Diversity;
import io.bulkhead.model.FlowSpec;
import io.bulkhead.model.FlowState;
import io.bulkhead.model.RefusalReason;
import io.bulkhead.protocol.Element;
import io.bulkhead.protocol.GatewayMessage;
import io.bulkhead.protocol.OperationCommand;
import io.bulkhead.protocol.Report;
import io.bulkhead.protocol.Reserve;
import io.bulkhead.protocol.allocation.ReserveReader;
import io.bulkhead.simulator.OperationsClient.Target;
import io.bulkhead.simulator.runtime.Conditions;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A refused flow is retried when it may fit, and hardly ever otherwise. */
class RefusalRetryTest {
    private static final int REFUSED_COUNT = 200;

    /** An interior link has room for ten such flows. */
    private static final int BANDWIDTH_KBPS = 100_000;

    private static final Conditions ALWAYS_BUSY = Conditions.FAST.withSettings(
            new Settings(100 * MS, 5 * MS, 1_000 * MS, 3_000 * MS, 1_500 * MS, 400 * MS, 0, 4_096, 0, 50));

    @ParameterizedTest
    @CsvSource({"false, costs", "true, costs", "false, tokens", "true, tokens"})
    void unrelatedDomainCausesNoRetries(boolean isQuarantined, String claims) {
        ChainFixture fixture = new ChainFixture("200/100000 a e", "200 x s a");
        ScriptedLiar.Script script = fixture.liar.getScript("x");
        Set<Integer> ports = new TreeSet<>();
        script.getConnection().close("the next Hello lists the ports");
        putFlows(fixture, 1 + REFUSED_COUNT, 3_000);
        script.helloReport.getPortsList().forEach(status -> ports.add(status.getPort()));
        assertThat(ports).isNotEmpty();
        if (isQuarantined) {
            fixture.quarantineDomain("x");
        }
        long retryCount = fixture.getParentMetric("bulkhead_retries_total");

        AtomicLong token = new AtomicLong();
        fixture.repeatTask(200, () -> {
            if (claims.equals("costs")) {
                script.sendReport(Report.newBuilder().setCosts(script.helloReport.getCosts()));
            } else {
                byte[] message = NeighbourMessage.newBuilder()
                        .setToken(token.incrementAndGet())
                        .build()
                        .toByteArray();
                ports.forEach(port -> script.getDataPlane().sendToNeighbour(port, message));
            }
        });
        fixture.runForMs(20_000);

        assertThat(fixture.getParentMetric("bulkhead_retries_total")).isEqualTo(retryCount);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void freedCapacityIsUsedWithinASecondByFewRetries(boolean hasRegions) {
        ChainFixture fixture = new ChainFixture(
                Conditions.FAST,
                hasRegions ? Map.of("a", "west", "b", "west", "c", "east", "e", "east") : Map.of(),
                "200/9000000 a b c e");
        List<FlowSpec> installed = putFlows(fixture, 10, 1_000);
        List<FlowSpec> refused = putFlows(fixture, REFUSED_COUNT, 3_000);
        long retryCount = fixture.getParentMetric("bulkhead_retries_total");

        for (int index = 0; index < installed.size(); index++) {
            fixture.deleteFlow(installed.get(index), 1_000);
            assertThat(refused).filteredOn(fixture::isForwarding).hasSize(index + 1);
        }

        assertThat(fixture.getParentMetric("bulkhead_retries_total") - retryCount)
                .isLessThan(REFUSED_COUNT);
    }

    @Test
    void falseNoticesOfCapacityAreRateLimited() {
        ChainFixture fixture = new ChainFixture("200/9000000 a e");
        putFlows(fixture, 10 + REFUSED_COUNT, 3_000);
        for (String domain : List.of("a", "e")) {
            fixture.quarantineDomain(domain);
            denyConditions(fixture, domain);
        }
        fixture.runForMs(5_000);
        long retryCount = fixture.getParentMetric("bulkhead_retries_total");

        fixture.runForMs(20_000);

        assertThat(fixture.getParentMetric("bulkhead_retries_total") - retryCount)
                .isBetween(1L, 5L * REFUSED_COUNT);
    }

    @Test
    void flowsThatAPlanHasRefusedAreNegotiatedOnlyOnceCapacityIsFreed() {
        ChainFixture fixture = new ChainFixture(
                Conditions.FAST.withSettings(Settings.DEFAULTS.withPlans(20, 1)),
                "100 a x e",
                "200 a b e",
                "200 s b t");
        FlowSpec wide = fixture.putFlow(fixture.createFlow("s", "t").setBandwidthKbps(9 * BANDWIDTH_KBPS), 300);
        List<FlowSpec> flows = putFlows(fixture, 5, 5_000);
        List<Reserve> reserves = recordReserves(fixture, "b");

        fixture.cutLink("a-x");
        fixture.runForMs(2_000);

        assertThat(fixture.getParentMetric("bulkhead_plan_activations_total")).isOne();
        assertThat(flows).filteredOn(fixture::isForwarding).hasSize(1);
        assertThat(reserves).isEmpty();

        fixture.deleteFlow(wide, 1_000);

        assertThat(flows).allMatch(fixture::isForwarding);
    }

    @Test
    void failingRetriesDoNotStarveALowerPriority() {
        ChainFixture fixture = new ChainFixture(ALWAYS_BUSY, "200/9000000 a e", "200 s t");
        for (int index = 0; index < REFUSED_COUNT / 2; index++) {
            fixture.putFlow(
                    fixture.createFlow("a", "e")
                            .setBandwidthKbps(BANDWIDTH_KBPS)
                            .setPriority(7),
                    0);
        }
        FlowSpec.Builder wide = fixture.createFlow("s", "t").setBandwidthKbps(10 * BANDWIDTH_KBPS);
        fixture.putFlow(wide, 500);
        FlowSpec refused = fixture.putFlow(fixture.createFlow("s", "t").setPriority(0), 500);
        denyConditions(fixture, "a");
        denyConditions(fixture, "e");
        fixture.putFlow(wide.setMaxLatencyUs(40_000), 3_000);

        fixture.deleteFlow(wide.build(), 0);

        assertThat(fixture.measureMsUntil(() -> fixture.isForwarding(refused))).isLessThan(10_000);
    }

    @Test
    void flowsThatNeedAReleasedDomainDoNotWaitForEachOther() {
        ChainFixture fixture = new ChainFixture(ALWAYS_BUSY, "200 a x e", "200 e y z");
        fixture.quarantineDomain("x");
        List<FlowSpec> flows = new ArrayList<>();
        for (int index = 0; index < REFUSED_COUNT; index++) {
            flows.add(fixture.putFlow(fixture.createFlow("a", "e"), 5));
        }
        // Their second failure makes each further attempt a retry.
        fixture.liar.getScript("y").getConnection().close("new costs cause an attempt");
        fixture.runForMs(2_000);

        fixture.cluster.getOperator().releaseDomain("x");

        assertThat(fixture.measureMsUntil(() -> flows.stream().allMatch(fixture::isForwarding)))
                .isLessThan(1_000);
    }

    @ParameterizedTest
    @ValueSource(strings = {"drain link", "drain domain", "release domain"})
    void changeOfPolicyKeepsTheProofsThatItDoesNotAffect(String change) {
        ChainFixture fixture = new ChainFixture("100 a b e", "200 s b t", "200 a x y");
        fixture.putFlow(fixture.createFlow("s", "t").setBandwidthKbps(10 * BANDWIDTH_KBPS), 300);
        List<FlowSpec> refused = putFlows(fixture, 5, 1_000);
        List<Reserve> reserves = recordReserves(fixture, "b");

        if (change.equals("release domain")) {
            fixture.quarantineDomain("x");
            fixture.cluster.getOperator().releaseDomain("x");
        } else {
            Target target = change.equals("drain link")
                    ? new Target(
                            Element.Kind.LINK, fixture.getWire("a-x").link().id(), null)
                    : new Target(Element.Kind.DOMAIN, "x", null);
            setDrained(fixture, target, true);
            setDrained(fixture, target, false);
        }
        fixture.runForMs(1_000);

        assertThat(refused).noneMatch(fixture::isForwarding);
        assertThat(reserves).isEmpty();
        assertThat(fixture.getParentMetric("bulkhead_retries_total")).isZero();
    }

    /** The proof from before the release says nothing about x. */
    @Test
    void capacityThatIsFreedInAReleasedDomainIsUsed() {
        ChainFixture fixture = new ChainFixture("100 a b e", "200 s b t", "200 a x e", "200 u x v");
        fixture.putFlow(fixture.createFlow("s", "t").setBandwidthKbps(10 * BANDWIDTH_KBPS), 300);
        FlowSpec wide = fixture.putFlow(fixture.createFlow("u", "v").setBandwidthKbps(10 * BANDWIDTH_KBPS), 300);
        fixture.quarantineDomain("x");
        FlowSpec refused = putFlows(fixture, 1, 1_000).get(0);
        fixture.cluster.getOperator().releaseDomain("x");
        fixture.runForMs(1_000);

        fixture.deleteFlow(wide, 1_000);

        assertThat(fixture.isRoutedThrough(refused, "x")).isTrue();
    }

    private static void setDrained(ChainFixture fixture, Target target, boolean isDrained) {
        OperationCommand.Builder command =
                OperationCommand.newBuilder().setSetDrain(OperationsClient.createChange(target, isDrained));
        fixture.cluster.getOperator().sendRequest(GatewayMessage.newBuilder().setCommand(command), reply -> {});
        fixture.runForMs(500);
    }

    @Test
    void retryDoesNotRepeatRequestsWhoseRejectionsStillHold() {
        ChainFixture fixture = new ChainFixture("100 a b e", "200 a c e", "200 s b t", "200 u c v");
        fixture.putFlow(fixture.createFlow("s", "t").setBandwidthKbps(10 * BANDWIDTH_KBPS), 300);
        FlowSpec wide = fixture.putFlow(fixture.createFlow("u", "v").setBandwidthKbps(10 * BANDWIDTH_KBPS), 300);
        FlowSpec refused = fixture.putFlow(fixture.createFlow("a", "e"), 2_000);
        List<Reserve> reserves = recordReserves(fixture, "b");

        fixture.deleteFlow(wide, 1_000);

        assertThat(fixture.isRoutedThrough(refused, "c")).isTrue();
        assertThat(reserves).isEmpty();
    }

    @Test
    void flowBorrowsTheRejectionOfAnother() {
        ChainFixture fixture = new ChainFixture("100 a b e", "200 s b t");
        FlowSpec wide = fixture.putFlow(fixture.createFlow("s", "t").setBandwidthKbps(10 * BANDWIDTH_KBPS), 300);
        putFlows(fixture, 1, 1_000);
        List<Reserve> reserves = recordReserves(fixture, "b");

        List<FlowSpec> borrowers = putFlows(fixture, 5, 1_000);

        assertThat(reserves).isEmpty();
        assertThat(borrowers)
                .allMatch(flow -> fixture.getRecord(flow).getRefusal().getReason() == RefusalReason.NO_CAPACITY);
        fixture.deleteFlow(wide, 1_000);
        assertThat(borrowers).allMatch(fixture::isForwarding);
    }

    @Test
    void widerFlowBorrowsARejection() {
        ChainFixture fixture = new ChainFixture("100 a b e", "200 s b t");
        fixture.putFlow(fixture.createFlow("s", "t").setBandwidthKbps(10 * BANDWIDTH_KBPS), 300);
        putFlows(fixture, 1, 1_000);
        List<Reserve> reserves = recordReserves(fixture, "b");

        FlowSpec wide = fixture.putFlow(fixture.createFlow("a", "e").setBandwidthKbps(2 * BANDWIDTH_KBPS), 1_000);

        assertThat(fixture.getRecord(wide).getRefusal().getReason()).isEqualTo(RefusalReason.NO_CAPACITY);
        assertThat(reserves).isEmpty();
    }

    @Test
    void narrowerFlowDoesNotBorrowARejection() {
        ChainFixture fixture = new ChainFixture("100 a b e", "200 s b t");
        fixture.putFlow(fixture.createFlow("s", "t").setBandwidthKbps(19 * BANDWIDTH_KBPS / 2), 300);
        FlowSpec refused = putFlows(fixture, 1, 1_000).get(0);

        FlowSpec narrow = fixture.putFlow(fixture.createFlow("a", "e").setBandwidthKbps(BANDWIDTH_KBPS / 4), 1_000);

        assertThat(fixture.isForwarding(refused)).isFalse();
        assertThat(fixture.isForwarding(narrow)).isTrue();
    }

    /** The holds of a retry that fails in c would make every other retry find b full. */
    @Test
    void retryThatFailsHoldsNoCapacity() {
        ChainFixture fixture = new ChainFixture("200/9000000 a b c e", "200 s b t", "200 u c v");
        FlowSpec wide = fixture.putFlow(fixture.createFlow("s", "t").setBandwidthKbps(10 * BANDWIDTH_KBPS), 300);
        FlowSpec refused = fixture.putFlow(fixture.createFlow("a", "e"), 2_000);
        fixture.putFlow(fixture.createFlow("u", "v").setBandwidthKbps(10 * BANDWIDTH_KBPS), 300);
        List<Reserve> reserves = recordReserves(fixture, "b");

        fixture.deleteFlow(wide, 1_000);

        assertThat(fixture.isForwarding(refused)).isFalse();
        assertThat(reserves).isNotEmpty().allMatch(Reserve::getDryRun);
    }

    /** No new path may cross x, so the flow has no new pair even when c has room. */
    @Test
    void survivorThroughAQuarantinedDomainGetsAPartnerWhenCapacityIsFreed() {
        ChainFixture fixture =
                new ChainFixture("100 a x e", "200 a b e", "300 a c e", "400 a d e", "200 s c t", "200 u d v");
        FlowSpec wide = fixture.putFlow(fixture.createFlow("s", "t").setBandwidthKbps(10 * BANDWIDTH_KBPS), 300);
        fixture.putFlow(fixture.createFlow("u", "v").setBandwidthKbps(10 * BANDWIDTH_KBPS), 300);
        FlowSpec flow = fixture.putFlow(
                fixture.createFlow("a", "e")
                        .setSource(NetworkBuilder.getEndpointId("a", 1))
                        .setDestination(NetworkBuilder.getEndpointId("e", 0))
                        .addDiversity(Diversity.LINK),
                300);
        fixture.quarantineDomain("x");
        fixture.cutLink("a-b");
        fixture.runForMs(3_000);
        assertThat(fixture.getRecord(flow).getState()).isEqualTo(FlowState.REFUSED);

        fixture.deleteFlow(wide, 1_000);

        assertThat(fixture.getRecord(flow).getState()).isEqualTo(FlowState.INSTALLED);
    }

    /** Returns a live list of the requests to {@code domain} outside any plan. */
    private static List<Reserve> recordReserves(ChainFixture fixture, String domain) {
        List<Reserve> reserves = new ArrayList<>();
        fixture.liar.getScript(domain).commandFilter = commands -> {
            ReserveReader.listReserves(commands).stream()
                    .filter(reserve -> reserve.getPlan() == 0)
                    .forEach(reserves::add);
            return commands;
        };
        return reserves;
    }

    /** From its next session on, {@code domain} reports each of its conditions as false, every 50 ms. */
    private static void denyConditions(ChainFixture fixture, String domain) {
        ScriptedLiar.Script script = fixture.liar.getScript(domain);
        Report.Builder denial = Report.newBuilder();
        script.commandFilter = commands -> {
            commands.getWatchedConditionsList().forEach(id -> denial.putConditionStates(id, false));
            return commands;
        };
        script.getConnection().close("the parent subscribes to all conditions again");
        fixture.repeatTask(50, () -> script.sendReport(denial));
    }

    private static List<FlowSpec> putFlows(ChainFixture fixture, int count, long durationMs) {
        List<FlowSpec> flows = new ArrayList<>();
        for (int index = 0; index < count; index++) {
            flows.add(fixture.putFlow(fixture.createFlow("a", "e").setBandwidthKbps(BANDWIDTH_KBPS), 5));
        }
        fixture.runForMs(durationMs);
        return flows;
    }
}
