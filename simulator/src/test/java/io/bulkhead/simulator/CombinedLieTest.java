package io.bulkhead.simulator;

import static com.google.common.base.Preconditions.checkState;
import static io.bulkhead.simulator.ChainFixture.MS;
import static org.assertj.core.api.Assertions.assertThat;

import io.bulkhead.adversary.BatchEdits;
import io.bulkhead.model.FlowSpec;
import io.bulkhead.model.FlowState;
import io.bulkhead.protocol.CostCorrection;
import io.bulkhead.protocol.DomainList;
import io.bulkhead.protocol.Report;
import io.bulkhead.protocol.allocation.ReserveReader;
import io.bulkhead.simulator.ScriptedLiar.Script;
import io.bulkhead.simulator.runtime.Conditions;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.BiConsumer;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Liars combine the allocator's messages to delay a reroute. A failed set-up throws no AssertionError. */
class CombinedLieTest {
    private static final long DEADLINE_MS = 1_000;

    /** Of an honest reroute. */
    private static final long REROUTE_MS = 300;

    private static final Map<String, String> REGION = Map.of("x", "middle", "y", "middle", "b", "middle");

    private static ChainFixture createFixture(boolean hasRegion) {
        return new ChainFixture(
                Conditions.FAST, hasRegion ? REGION : Map.of(), "100 a e", "200 a x e", "300 a y e", "900 a b e");
    }

    /**
     * Withholds the replies of {@code domain}. After {@code delayMs}, {@code sender} gets each one for {@code flow} as a report,
     * with the number of the earlier ones.
     */
    private static void interceptReplies(
            ChainFixture fixture,
            String domain,
            FlowSpec flow,
            long delayMs,
            BiConsumer<Report.Builder, Integer> sender) {
        long flowKey = fixture.getRecord(flow).getKey();
        Script script = fixture.liar.getScript(domain);
        Set<Long> requestIds = new HashSet<>();
        AtomicInteger replyCount = new AtomicInteger();
        script.commandFilter = commands -> {
            ReserveReader.listReserves(commands).stream()
                    .filter(reserve -> reserve.getFlowKey() == flowKey)
                    .forEach(reserve -> requestIds.add(reserve.getRequestId()));
            return commands;
        };
        script.reportFilter = report -> {
            Report.Builder replies = Report.newBuilder()
                    .addAllReplies(BatchEdits.filterReplies(report, requestIds::contains)
                            .getRepliesList());
            if (replies.getRepliesList().stream().anyMatch(batch -> batch.getAnswerIndexesCount() > 0)) {
                fixture.scheduler.schedule(delayMs * MS, () -> sender.accept(replies, replyCount.getAndIncrement()));
            }
            return report.toBuilder().clearReplies().build();
        };
    }

    private static long measureRerouteMs(ChainFixture fixture, FlowSpec flow) {
        fixture.cutLink("a-e");
        fixture.runForMs(1);
        return fixture.measureMsUntil(() -> fixture.isForwarding(flow));
    }

    /** The liar keeps its own urgent flow unresolved. Its late rejection says that it has no free bandwidth. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void freeBandwidthOfALiarDelaysNoGrantOfAPathThatAvoidsIt(boolean isLowered) {
        ChainFixture fixture = createFixture(false);
        FlowSpec flow = fixture.putFlow(fixture.createFlow("a", "e"), 500);
        FlowSpec urgent = fixture.putFlow(fixture.createFlow("a", "x").setPriority(7), 500);
        Script liar = fixture.liar.getScript("x");
        long flowKey = fixture.getRecord(flow).getKey();
        interceptReplies(fixture, "x", flow, 680, (replies, index) -> {
            Report.Builder rejection = BatchEdits.editAnswers(replies.build(), (answer, requestId) -> {
                        answer.clear().setCorrection(CostCorrection.newBuilder().setCapacityLimited(true));
                        if (!isLowered) {
                            answer.setFreeKbps(0);
                        }
                    })
                    .toBuilder();
            liar.sendReport(rejection
                    .putAllLoweredFreeKbps(isLowered ? Map.of(flowKey, 0) : Map.of())
                    .addFailedRoutes(fixture.getRouteLabel(urgent)));
        });

        assertThat(measureRerouteMs(fixture, flow)).isLessThan(DEADLINE_MS + REROUTE_MS);
        assertThat(fixture.isRoutedThrough(flow, "y")).isTrue();
    }

    @Test
    void lateAnswerAndAWaitForTheGrantShareOneDeadline() {
        assertOneDeadlineWithAWaitForTheGrant(680, false);
    }

    @Test
    void waitForTheGrantALostHoldAndAStallShareOneDeadline() {
        assertOneDeadlineWithAWaitForTheGrant(5, true);
    }

    /** The liar keeps its own urgent flow unresolved, and gives the other flow legs without free bandwidth. */
    private static void assertOneDeadlineWithAWaitForTheGrant(long delayMs, boolean endsHold) {
        ChainFixture fixture = createFixture(false);
        FlowSpec flow = fixture.putFlow(fixture.createFlow("a", "e"), 500);
        FlowSpec urgent = fixture.putFlow(fixture.createFlow("a", "x").setPriority(7), 500);
        Script liar = fixture.liar.getScript("x");
        long flowKey = fixture.getRecord(flow).getKey();
        interceptReplies(fixture, "x", flow, delayMs, (replies, index) -> {
            if (index > 0) {
                return;
            }
            liar.sendReport(replies.putLoweredFreeKbps(flowKey, 0).addFailedRoutes(fixture.getRouteLabel(urgent)));
            if (endsHold) {
                fixture.scheduler.schedule(
                        700 * MS, () -> liar.sendReport(Report.newBuilder().addLostHolds(flowKey)));
            }
        });

        assertThat(measureRerouteMs(fixture, flow)).isLessThan(DEADLINE_MS + REROUTE_MS);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void lostHoldsAndAStallShareOneDeadline(boolean answersLastRequest) {
        assertOneDeadlineForLostHoldsAndAStall(false, answersLastRequest);
    }

    @Test
    void lostHoldsAndAStallInARegionShareOneDeadline() {
        assertOneDeadlineForLostHoldsAndAStall(true, false);
    }

    @Test
    void lostHoldsAndMissingHopsInARegionShareOneDeadline() {
        assertOneDeadlineForLostHoldsAndAStall(true, true);
    }

    /** The liar ends holds for almost as long as it may, and then answers no more, or installs no hop. */
    private static void assertOneDeadlineForLostHoldsAndAStall(boolean hasRegion, boolean answersLastRequest) {
        ChainFixture fixture = createFixture(hasRegion);
        FlowSpec flow = fixture.putFlow(fixture.createFlow("a", "e"), 500);
        Script liar = fixture.liar.getScript("x");
        long flowKey = fixture.getRecord(flow).getKey();
        liar.withholdsHops = true;
        interceptReplies(fixture, "x", flow, 240, (replies, index) -> {
            if (index < 3) {
                liar.sendReport(replies.addLostHolds(flowKey));
            } else if (answersLastRequest) {
                liar.sendReport(replies);
            }
        });

        assertThat(measureRerouteMs(fixture, flow)).isLessThan(DEADLINE_MS + REROUTE_MS);
        assertThat(fixture.isRoutedThrough(flow, "y")).isTrue();
    }

    @ParameterizedTest
    @CsvSource({"false, 240", "false, 680", "true, 5", "true, 240", "true, 680"})
    void twoLiarsThatEndHoldsGetOneDeadlineEach(boolean hasRegion, long delayMs) {
        assertOneDeadlineForEachOfTwoLiars(hasRegion, delayMs);
    }

    @Test
    void twoLiarsThatEndHoldsAtOnceGetOneDeadlineEach() {
        assertOneDeadlineForEachOfTwoLiars(false, 5);
    }

    private static void assertOneDeadlineForEachOfTwoLiars(boolean hasRegion, long delayMs) {
        ChainFixture fixture = createFixture(hasRegion);
        FlowSpec flow = fixture.putFlow(fixture.createFlow("a", "e"), 500);
        long flowKey = fixture.getRecord(flow).getKey();
        for (String id : List.of("x", "y")) {
            interceptReplies(
                    fixture,
                    id,
                    flow,
                    delayMs,
                    (replies, index) -> fixture.liar.getScript(id).sendReport(replies.addLostHolds(flowKey)));
        }

        assertThat(measureRerouteMs(fixture, flow)).isLessThan(DEADLINE_MS * 5 / 4 + REROUTE_MS);
        assertThat(fixture.isRoutedThrough(flow, "b")).isTrue();
    }

    @ParameterizedTest
    @CsvSource({"false, 400", "false, 680", "true, 400", "true, 680"})
    void liarThatAnswersLateAndEndsEachHoldGetsOneDeadline(boolean hasRegion, long delayMs) {
        ChainFixture fixture = createFixture(hasRegion);
        FlowSpec flow = fixture.putFlow(fixture.createFlow("a", "e"), 500);
        long flowKey = fixture.getRecord(flow).getKey();
        Script liar = fixture.liar.getScript("x");
        interceptReplies(
                fixture, "x", flow, delayMs, (replies, index) -> liar.sendReport(replies.addLostHolds(flowKey)));

        assertThat(measureRerouteMs(fixture, flow)).isLessThan(DEADLINE_MS + REROUTE_MS);
    }

    /** The checkers see each phase of the update that the loss meets. */
    @ParameterizedTest
    @CsvSource({"false, a", "false, x", "false, e", "true, x", "true, middle"})
    void lossOfAHoldAtAnyInstantLeavesAModifiedFlowForwarding(boolean hasRegion, String liarId) {
        ChainFixture fixture =
                new ChainFixture(Conditions.FAST, hasRegion ? Map.of("x", "middle") : Map.of(), "200 a x e");
        FlowSpec.Builder spec = fixture.createFlow("a", "e").setBidirectional(true);
        FlowSpec flow = fixture.putFlow(spec, 500);
        long flowKey = fixture.getRecord(flow).getKey();
        fixture.repeatTask(1, () -> assertThat(fixture.isForwarding(flow)).isTrue());

        for (int offsetMs = 0; offsetMs < 40; offsetMs++) {
            // The flow's penalties expire, since a liar that fails it often may have it refused.
            fixture.runForMs(5_000);
            fixture.scheduler.schedule(
                    offsetMs * MS,
                    () -> fixture.liar
                            .getScript(liarId)
                            .sendReport(Report.newBuilder().addLostHolds(flowKey)));
            fixture.putFlow(spec.setBandwidthKbps(spec.getBandwidthKbps() + 10), 500);

            assertThat(fixture.getRecord(flow).getState()).isEqualTo(FlowState.INSTALLED);
        }
    }

    /** The refused flows need the interior of b, and cannot reach the liar. */
    @Test
    void flappingLastResortsWakeNoRefusalThatAvoidsTheLiar() {
        ChainFixture fixture = new ChainFixture(
                Conditions.FAST, Map.of("x", "middle", "y", "middle"), "0/100 b", "200 a b e", "200 g x y h");
        List<FlowSpec> flows = IntStream.range(0, 20)
                .mapToObj(index -> fixture.putFlow(fixture.createFlow("a", "e"), 0))
                .toList();
        fixture.runForMs(3 * DEADLINE_MS);
        checkState(flows.stream().filter(fixture::isForwarding).count() == 1);
        List<Long> requestedKeys = new ArrayList<>();
        fixture.liar.getScript("a").commandFilter = commands -> {
            requestedKeys.addAll(commands.getReserves().getFlowKeysList());
            return commands;
        };

        for (int index = 0; index < 100; index++) {
            fixture.liar
                    .getScript("middle")
                    .sendReport(Report.newBuilder()
                            .setLastResorts(DomainList.newBuilder().addDomains(index % 2 == 0 ? "x" : "unknown")));
            fixture.runForMs(50);
        }

        assertThat(requestedKeys).isEmpty();
    }
}
