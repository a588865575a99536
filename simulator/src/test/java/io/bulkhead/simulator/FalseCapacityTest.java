package io.bulkhead.simulator;

import static io.bulkhead.simulator.ChainFixture.MS;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.bulkhead.adversary.BatchEdits;
import io.bulkhead.adversary.Behavior;
import io.bulkhead.adversary.Lie;
import io.bulkhead.model.FlowSpec;
import io.bulkhead.model.FlowState;
import io.bulkhead.protocol.CapacityCut;
import io.bulkhead.protocol.CostCorrection;
import io.bulkhead.protocol.LegAnswer;
import io.bulkhead.protocol.ReplyBatch;
import io.bulkhead.protocol.Report;
import io.bulkhead.protocol.TrustState;
import io.bulkhead.protocol.allocation.ReserveReader;
import io.bulkhead.simulator.ScriptedLiar.Script;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Domain x lies in the messages about capacity. Each test checks that the lie was sent, and whom it could harm. */
class FalseCapacityTest {
    private static final long DEADLINE_MS = 1_000;

    /** Of an honest reroute. */
    private static final long REROUTE_MS = 300;

    private static final List<Long> ALL_FLOW_KEYS =
            LongStream.range(0, 100).boxed().toList();

    private final AtomicInteger lieCount = new AtomicInteger();

    /** With each answer, x reports all holds as lost or as having no room. */
    private void nameAllFlows(ChainFixture fixture, Consumer<LegAnswer.Builder> forgery) {
        fixture.liar.getScript("x").reportFilter = report -> {
            Report.Builder forged = BatchEdits.editAnswers(report, (answer, requestId) -> {
                        lieCount.incrementAndGet();
                        forgery.accept(answer);
                    })
                    .toBuilder();
            if (report.getRepliesCount() > 0) {
                forged.addAllLostHolds(ALL_FLOW_KEYS);
                ALL_FLOW_KEYS.forEach(flowKey -> forged.putLoweredFreeKbps(flowKey, 0));
            }
            return forged.build();
        };
    }

    private static void rejectRequest(LegAnswer.Builder answer) {
        answer.clear().setCorrection(CostCorrection.newBuilder().setCapacityLimited(true));
    }

    /** Returns a live list of the flow keys of the requests to {@code domain}. */
    private static List<Long> recordRequests(ChainFixture fixture, String domain) {
        List<Long> flowKeys = new ArrayList<>();
        fixture.liar.getScript(domain).commandFilter = commands -> {
            flowKeys.addAll(commands.getReserves().getFlowKeysList());
            return commands;
        };
        return flowKeys;
    }

    /** Keeps the flows that cross {@code domain} revocable for longer. */
    private static void delayReplies(ChainFixture fixture, String domain, long delayMs) {
        Script script = fixture.liar.getScript(domain);
        script.reportFilter = report -> {
            if (report.getRepliesCount() > 0) {
                fixture.scheduler.schedule(
                        delayMs * MS,
                        () -> script.sendReport(Report.newBuilder().addAllReplies(report.getRepliesList())));
            }
            return report.toBuilder().clearReplies().build();
        };
    }

    private static void putUrgentFlows(ChainFixture fixture, int count) {
        for (int index = 0; index < count; index++) {
            fixture.putFlow(fixture.createFlow("a", "x").setPriority(7), 5);
        }
    }

    @Test
    void victimThatAvoidsTheLiarKeepsItsHolds() {
        ChainFixture fixture = new ChainFixture("200 a b e", "200 a x");
        nameAllFlows(fixture, FalseCapacityTest::rejectRequest);
        delayReplies(fixture, "b", 100);
        List<Long> requests = recordRequests(fixture, "e");

        FlowSpec bystander = fixture.putFlow(fixture.createFlow("a", "e"), 0);
        putUrgentFlows(fixture, 20);

        assertThat(fixture.measureMsUntil(() -> fixture.isForwarding(bystander)))
                .isLessThan(REROUTE_MS);
        assertThat(requests).hasSize(1);
        assertThat(lieCount).hasValueGreaterThanOrEqualTo(20);
    }

    @Test
    void committedFlowIsNoVictim() {
        ChainFixture fixture = new ChainFixture("200 a x e", "400 a b e");
        FlowSpec crossing = fixture.putFlow(fixture.createFlow("a", "e"), 500);
        long version = fixture.getRecord(crossing).getPaths(0).getVersion();
        nameAllFlows(fixture, FalseCapacityTest::rejectRequest);

        putUrgentFlows(fixture, 20);
        fixture.runForMs(2 * DEADLINE_MS);

        assertThat(lieCount).hasValueGreaterThanOrEqualTo(20);
        assertThat(fixture.isRoutedThrough(crossing, "x")).isTrue();
        assertThat(fixture.getRecord(crossing).getPaths(0).getVersion()).isEqualTo(version);
    }

    /** The liar gives the transit flow its legs, and reports them as lost with its answers to a stream of urgent flows. */
    @Test
    void repeatedRevocationsDelayATransitFlowByOneDeadline() {
        ChainFixture fixture = new ChainFixture("200 a x e", "400 a b e");
        nameAllFlows(fixture, answer -> {});
        List<Long> requests = recordRequests(fixture, "x");
        delayReplies(fixture, "e", 200);
        fixture.repeatTask(
                150,
                () -> fixture.cluster
                        .getOperator()
                        .putFlow(fixture.createFlow("a", "x").setPriority(7).build()));

        FlowSpec crossing = fixture.putFlow(fixture.createFlow("a", "e"), 0);

        assertThat(fixture.measureMsUntil(() -> fixture.isForwarding(crossing)))
                .isLessThan(DEADLINE_MS + REROUTE_MS + 200);
        assertThat(Collections.frequency(requests, fixture.getRecord(crossing).getKey()))
                .isGreaterThan(1);
    }

    /** The liar keeps its own urgent flows unresolved, claims to have no room for them, and then installs nothing. */
    @Test
    void falseLackOfRoomAndAFalseAcknowledgementShareOneDeadline() {
        ChainFixture fixture = new ChainFixture("100 a e", "200 a x e", "400 a b e");
        FlowSpec flow = fixture.putFlow(fixture.createFlow("a", "e"), 500);
        FlowSpec urgent = fixture.putFlow(fixture.createFlow("a", "x").setPriority(7), 500);
        Script liar = fixture.liar.getScript("x");
        List<Long> urgentRequestIds = new ArrayList<>();
        liar.commandFilter = commands -> {
            ReserveReader.listReserves(commands).stream()
                    .filter(reserve ->
                            reserve.getFlowKey() == fixture.getRecord(urgent).getKey())
                    .forEach(reserve -> urgentRequestIds.add(reserve.getRequestId()));
            return commands;
        };
        liar.reportFilter = report -> BatchEdits.editAnswers(
                BatchEdits.filterReplies(report, requestId -> !urgentRequestIds.contains(requestId)),
                (answer, requestId) -> {
                    lieCount.incrementAndGet();
                    answer.setFreeKbps(0);
                });
        liar.withholdsHops = true;

        liar.sendReport(Report.newBuilder().addFailedRoutes(fixture.getRouteLabel(urgent)));
        fixture.cutLink("a-e");
        fixture.runForMs(10);

        assertThat(fixture.measureMsUntil(() -> fixture.isForwarding(flow))).isLessThan(DEADLINE_MS + REROUTE_MS);
        assertThat(fixture.isRoutedThrough(flow, "b")).isTrue();
        assertThat(urgentRequestIds).isNotEmpty();
        assertThat(lieCount).hasPositiveValue();
    }

    static Stream<Report.Builder> listMalformedReports() {
        ReplyBatch.Builder replies = ReplyBatch.newBuilder().addAnswers(LegAnswer.getDefaultInstance());
        return Stream.of(
                Report.newBuilder()
                        .addReplies(replies.clone().addRequestIdDeltas(1).addAnswerIndexes(1)),
                Report.newBuilder().addReplies(replies.clone().addAnswerIndexes(0)),
                Report.newBuilder()
                        .addReplies(replies.clone()
                                .addAllRequestIdDeltas(Collections.nCopies(1_000, 1L))
                                .addAllAnswerIndexes(Collections.nCopies(1_000, 0))),
                Report.newBuilder().addCuts(CapacityCut.newBuilder().setIndex(64)));
    }

    @ParameterizedTest
    @MethodSource("listMalformedReports")
    void malformedColumnsOrCutsQuarantineTheirSenderAlone(Report.Builder report) {
        ChainFixture fixture = new ChainFixture("200 a x e", "400 a b e");

        fixture.liar.getScript("x").sendReport(report);
        fixture.runForMs(200);
        FlowSpec flow = fixture.putFlow(fixture.createFlow("a", "e"), REROUTE_MS);

        assertThat(List.of("a", "x", "e", "b"))
                .filteredOn(id -> fixture.getTrustState(id) == TrustState.QUARANTINED)
                .containsExactly("x");
        assertThat(fixture.isRoutedThrough(flow, "b")).isTrue();
    }

    @Test
    void fullCutsBlockOnlyTheLiarsOwnLegs() {
        ChainFixture fixture = new ChainFixture("200 a x e", "400 a b e");
        Report.Builder report = Report.newBuilder();
        for (int group = 1; group <= 2; group++) {
            report.addCutsBuilder().setIndex(60 + group).setGroups(ByteString.copyFrom(new byte[] {(byte) (1 << group)
            }));
        }
        fixture.liar.getScript("x").sendReport(report);
        fixture.runForMs(50);
        List<Long> requests = recordRequests(fixture, "x");

        FlowSpec flow = fixture.putFlow(fixture.createFlow("a", "e"), REROUTE_MS);

        assertThat(fixture.isRoutedThrough(flow, "b")).isTrue();
        assertThat(requests).isEmpty();
    }

    /** The refused flows need b's interior, and cannot reach the liar. */
    @Test
    void flappingCutsAndConditionsWakeNoRefusalThatAvoidsTheLiar() {
        ChainFixture fixture = new ChainFixture("0/100 b", "200 a b e", "200 g x h");
        List<FlowSpec> flows = IntStream.range(0, 20)
                .mapToObj(index -> fixture.putFlow(fixture.createFlow("a", "e"), 0))
                .toList();
        fixture.runForMs(3 * DEADLINE_MS);
        List<Long> requests = recordRequests(fixture, "a");
        List<Long> liarRequests = recordRequests(fixture, "x");

        fixture.cluster.setLie("x", Optional.of(Lie.of(Behavior.FALSE_CAPACITY)));
        fixture.putFlow(fixture.createFlow("g", "h"), 0);
        int reportCount = fixture.liar.getScript("x").reportCount;
        fixture.runForMs(5 * DEADLINE_MS);

        assertThat(flows)
                .filteredOn(flow -> fixture.getRecord(flow).getState() == FlowState.REFUSED)
                .hasSize(19);
        assertThat(requests).isEmpty();
        assertThat(liarRequests).isNotEmpty();
        assertThat(fixture.liar.getScript("x").reportCount - reportCount).isGreaterThan(100);
    }
}
