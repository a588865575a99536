package io.bulkhead.replay;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import com.google.protobuf.StringValue;
import io.bulkhead.agreement.Deposition;
import io.bulkhead.attestation.wire.ConnectionLoss;
import io.bulkhead.attestation.wire.FalseOutput;
import io.bulkhead.attestation.wire.FaultReport;
import io.bulkhead.attestation.wire.SessionInput;
import io.bulkhead.protocol.Alarm;
import io.bulkhead.protocol.Connection;
import io.bulkhead.replay.wire.Completion;
import io.bulkhead.replay.wire.LeaderData;
import io.bulkhead.replication.Write;
import io.bulkhead.transport.Identity;
import io.bulkhead.transport.Role;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

final class ReplayTest {
    private final ReplayFixture fixture = new ReplayFixture();

    @Test
    void holdsAReplyUntilItsWriteIsCommittedWhateverTheLeaderAnnounces() {
        fixture.onRequest = this::storeAndReply;
        fixture.addRequest("put");

        fixture.executeBatch(LeaderData.newBuilder()
                .setCommittedCount(Long.MAX_VALUE)
                .build()
                .toByteString());
        assertThat(fixture.replies).isEmpty();
        fixture.replay.onCommitted(1);

        assertThat(fixture.replies).containsExactly("put");
    }

    /** Steps that take longer than their interval would queue without bound. A lying leader must not stop them. */
    @ParameterizedTest
    @CsvSource({"0, 100", "600, 10", "60000, 3"})
    void forcesOneOmittedStepForEachLag(long lagMs, int expectedStepCount) {
        fixture.lagMs = lagMs;

        for (long timeMs = 0; timeMs < 6_000; timeMs += ReplayFixture.BATCH_INTERVAL_MS) {
            fixture.executeBatch(
                    LeaderData.newBuilder().setOmitsStep(true).build().toByteString());
        }

        assertThat(fixture.stepCount).isEqualTo(expectedStepCount);
    }

    /** One of the waiting batches may have a forced step, which the leader does not know of. */
    @Test
    void omitsItsOwnStepsWhileBatchesWaitForTheController() throws InvalidProtocolBufferException {
        List<Runnable> backlog = new ArrayList<>();
        fixture.controller = backlog::add;
        for (int count = 0; count < 5; count++) {
            fixture.executeBatch(
                    LeaderData.newBuilder().setOmitsStep(true).build().toByteString());
        }
        assertThat(LeaderData.parseFrom(fixture.replay.takeLeaderData()).getOmitsStep())
                .isTrue();

        backlog.forEach(Runnable::run);
        assertThat(LeaderData.parseFrom(fixture.replay.takeLeaderData()).getOmitsStep())
                .isFalse();
    }

    @ParameterizedTest
    @CsvSource({"false, 4", "true, 0"})
    void offersAGenerationOnceItsControllerIsBuiltUnlessItHasEnded(boolean hasEnded, long expectedGeneration) {
        List<Runnable> tasks = new ArrayList<>();
        fixture.controller = tasks::add;
        fixture.restartGeneration();
        assertThat(fixture.offeredGeneration).isZero();
        if (hasEnded) {
            fixture.replay.endGeneration();
        }

        tasks.forEach(Runnable::run);

        assertThat(fixture.offeredGeneration).isEqualTo(expectedGeneration);
    }

    @Test
    void clockWaitsForTheFirstSession() {
        fixture.restartGeneration();
        fixture.advanceTime(3_000);
        assertThat(fixture.getGeneration().getTimeNs()).isEqualTo(200_000_000);

        fixture.addInput(ReplayFixture.GATEWAY, SessionInput.newBuilder());
        fixture.advanceTime(ReplayFixture.BATCH_INTERVAL_MS + 1_000);

        assertThat(fixture.getGeneration().getTimeNs()).isEqualTo(1_200_000_000);
    }

    @Test
    void sendsAMessageThatReliesOnNoCommitAtOnce() {
        fixture.onRequest = (connection, text) -> {
            storeAndReply(connection, text);
            connection.send(StringValue.of("reserve"));
        };
        fixture.addRequest("put");

        fixture.executeBatch(ByteString.copyFromUtf8("malformed"));

        assertThat(fixture.replies).containsExactly("reserve");
    }

    @Test
    void repliesToASmallWriteWithoutAnotherBatch() {
        fixture.onRequest = this::storeAndReply;
        fixture.addRequest("put");
        fixture.executeBatch(ByteString.EMPTY);
        assertThat(fixture.replies).isEmpty();

        fixture.replay.onCommitted(1);

        assertThat(fixture.replies).containsExactly("put");
        assertThat(fixture.replay.hasWork()).isFalse();
    }

    @Test
    void largeUncommittedWriteDelaysNoOtherOutput() {
        List<Write> writes = Collections.nCopies(1_000, new Write(0, 1, null));
        fixture.onRequest =
                (connection, text) -> fixture.getGeneration().getLog().append(writes, () -> {});
        fixture.addRequest("import");
        fixture.executeBatch(ByteString.EMPTY);

        fixture.onRequest = (connection, text) -> connection.send(StringValue.of(text));
        fixture.addRequest("reserve");
        fixture.executeBatch(ByteString.EMPTY);
        assertThat(fixture.replies).containsExactly("reserve");

        fixture.replay.onCommitted(1);
        assertThat(fixture.replay.hasWork()).isTrue();
    }

    @Test
    void repliesAtADeadlineAndSuspectsALeaderThatAnnouncesNoCommit() {
        fixture.onRequest = this::storeAndReply;

        for (int count = 1; count <= 12; count++) {
            fixture.addRequest("put");
            fixture.executeBatch(ByteString.EMPTY);
            fixture.replay.onCommitted(count);
            fixture.advanceTime(400);
            assertThat(fixture.replies).hasSize(count);
        }

        assertThat(fixture.events).singleElement().asString().startsWith("suspected 1: it delayed most announcements");
    }

    @Test
    void overloadedReplicaDoesNotSuspectALeaderThatIsAsSlow() {
        fixture.onRequest = this::storeAndReply;
        List<Runnable> backlog = new ArrayList<>();
        fixture.controller = backlog::add;

        for (int count = 1; count <= 12; count++) {
            fixture.addRequest("put");
            fixture.advanceTime(400);
            backlog.forEach(Runnable::run);
            backlog.clear();
            fixture.replay.onCommitted(count);
        }

        assertThat(fixture.replies).hasSize(12);
        assertThat(fixture.events).isEmpty();
    }

    @Test
    void reportsABacklogOnlyForABatchThatHasWaitedSinceThePreviousCheck() {
        List<Runnable> backlog = new ArrayList<>();
        fixture.controller = backlog::add;
        fixture.advanceTime(100);

        fixture.replay.reportBacklog();
        assertThat(fixture.backlogReportCount).isZero();
        fixture.replay.reportBacklog();
        assertThat(fixture.backlogReportCount).isOne();

        backlog.forEach(Runnable::run);
        fixture.advanceTime(100);
        fixture.replay.reportBacklog();
        assertThat(fixture.backlogReportCount).isOne();
    }

    @Test
    void completesATaskOnceAndOnlyInTheOrderedBatch() {
        fixture.onRequest = this::searchAndReply;
        fixture.replay.onLeadershipChanged(true);
        fixture.addRequest("search");
        fixture.executeBatch(ByteString.EMPTY);
        assertThat(fixture.replay.takeLeaderData()).isEqualTo(createCompletion(1));
        assertThat(fixture.replies).isEmpty();

        fixture.executeBatch(createCompletion(1));
        fixture.executeBatch(createCompletion(1));

        assertThat(fixture.replies).containsExactly("search");
    }

    @Test
    void completesAnUnannouncedTaskAtItsDeadline() {
        fixture.onRequest = this::searchAndReply;
        fixture.addRequest("search");

        fixture.advanceTime(500);

        assertThat(fixture.replies).containsExactly("search");
    }

    @Test
    void isOverloadedWhileMoreThan64MibWaitForTheController() {
        List<Runnable> backlog = new ArrayList<>();
        fixture.controller = backlog::add;
        ByteString leaderData = ByteString.copyFrom(new byte[33 << 20]);

        fixture.executeBatch(leaderData);
        assertThat(fixture.replay.isOverloaded()).isFalse();
        fixture.executeBatch(leaderData);
        assertThat(fixture.replay.isOverloaded()).isTrue();

        backlog.forEach(Runnable::run);
        assertThat(fixture.replay.isOverloaded()).isFalse();
        assertThat(fixture.events).noneMatch(event -> event.startsWith("stopped"));
    }

    @Test
    void decodesTheFirst4MibOfABacklogBeforeTheControllerReachesThem() {
        List<String> received = new ArrayList<>();
        fixture.onRequest = (connection, text) -> received.add(text.strip());
        Identity child = new Identity(Role.CONTROLLER, "north", "north-1");
        fixture.addInput(child, SessionInput.newBuilder());
        fixture.executeBatch(ByteString.EMPTY);
        List<Runnable> backlog = new ArrayList<>();
        List<Runnable> decodings = new ArrayList<>();
        fixture.controller = backlog::add;
        fixture.helpers = decodings::add;
        List<String> texts = List.of("a", "b", "c", "d", "e", "f");

        for (String text : texts) {
            fixture.addInput(
                    child,
                    SessionInput.newBuilder()
                            .setMessage(
                                    StringValue.of(text + " ".repeat(900 << 10)).toByteString()));
            fixture.executeBatch(ByteString.EMPTY);
        }
        assertThat(decodings).hasSize(4);

        decodings.subList(1, 3).forEach(Runnable::run);
        assertThat(received).isEmpty();
        backlog.forEach(Runnable::run);
        assertThat(received).isEqualTo(texts);
        assertThat(decodings).hasSize(6);
    }

    @Test
    void largeMessageOfAChildDelaysOnlyItsOwnSession() {
        List<String> received = new ArrayList<>();
        fixture.onRequest = (connection, text) -> received.add(text.strip());
        Identity child = new Identity(Role.CONTROLLER, "north", "north-1");
        fixture.addInput(child, SessionInput.newBuilder());
        for (String text : List.of("large" + " ".repeat(7 << 20), "next")) {
            fixture.addInput(
                    child,
                    SessionInput.newBuilder().setMessage(StringValue.of(text).toByteString()));
        }
        fixture.addRequest("request");

        fixture.executeBatch(ByteString.EMPTY);
        assertThat(received).containsExactly("request");

        fixture.advanceTime(300);
        assertThat(received).containsExactly("request", "large", "next");
    }

    @Test
    void endsASessionOnlyWhenTwoReplicasHaveLostItsPeer() {
        reportLoss("r0");
        reportLoss("r0");
        assertThat(fixture.events).isEmpty();

        reportLoss("r2");

        assertThat(fixture.events).containsExactly("disconnected");
    }

    @Test
    void faultOfAReplicaIsAnAlarmWhileTwoOthersReportIt() {
        reportFaults("r0", Map.of(3, "UNREACHABLE"));
        reportFaults("r1", Map.of(2, "UNREACHABLE", 3, "unknown"));
        assertThat(fixture.getGeneration().listReplicaAlarms()).isEmpty();

        reportFaults("r1", Map.of(3, "UNREACHABLE"));
        assertThat(fixture.getGeneration().listReplicaAlarms())
                .map(alarm -> alarm.getKind() + " " + alarm.getSubject())
                .containsExactly("replica_unreachable r3");

        reportFaults("r0", Map.of());
        assertThat(fixture.getGeneration().listReplicaAlarms()).isEmpty();
    }

    @Test
    void endsTheSessionOfAnOversizedMessage() {
        fixture.onRequest = (connection, text) -> connection.send(StringValue.of(text));
        fixture.addRequest("x".repeat(200));
        fixture.addRequest("next");

        fixture.executeBatch(ByteString.EMPTY);

        assertThat(fixture.replies).isEmpty();
        assertThat(fixture.events).containsExactly("disconnected");
    }

    @Test
    void stopsAndSendsNothingAfterAnException() {
        fixture.onRequest = (connection, text) -> {
            connection.send(StringValue.of(text));
            throw new IllegalStateException("a bug");
        };
        fixture.addRequest("put");

        fixture.advanceTime(100);

        assertThat(fixture.replies).isEmpty();
        assertThat(fixture.events).containsExactly("failure of gateway-1", "stopped: its controller has failed");
    }

    @Test
    void raisesAnAlarmOnlyWhenTwoDomainsAccuseAReplica() {
        reportFalseOutput("west", "west-1");
        reportFalseOutput("west", "west-2");
        assertThat(fixture.getGeneration().listReplicaAlarms()).isEmpty();

        reportFalseOutput("east", "east-1");

        assertThat(fixture.getGeneration().listReplicaAlarms())
                .extracting(Alarm::getSubject)
                .containsExactly("r3");
    }

    @Test
    void namesADeposedLeaderAndTheEvidence() {
        fixture.executeBatch(
                ByteString.EMPTY, new Deposition(2, 0, List.of(new Deposition.Complaint(3, "it is silent"))));

        Alarm alarm = fixture.getGeneration().listReplicaAlarms().get(0);
        assertThat(alarm.getSubject()).isEqualTo("r2");
        assertThat(alarm.getDetail()).contains("r3: it is silent");
    }

    @Test
    void raisesNoAlarmWhenAWitnessPassesOnTheLeadership() {
        fixture.executeBatch(
                ByteString.EMPTY,
                new Deposition(
                        2,
                        0,
                        List.of(
                                new Deposition.Complaint(2, Deposition.NOT_EXECUTING),
                                new Deposition.Complaint(3, Deposition.NOT_EXECUTING))));

        assertThat(fixture.getGeneration().listReplicaAlarms()).isEmpty();
    }

    @Test
    void readsTheStoreWithItsAppendsInKeyOrder() {
        StringValue value = StringValue.of("new");

        fixture.getGeneration()
                .getLog()
                .append(List.of(new Write(0, 70, value), new Write(0, 2, value), new Write(0, 9, null)), () -> {});

        assertThat(fixture.getGeneration().readContents().getTable(0).keySet().toLongArray())
                .containsExactly(2, 70);
    }

    /** Each parent replica reads one allowance from a child, which can send each of them another session. */
    @Test
    void appliesOneAllowanceToAllSessionsOfAChild() {
        List<String> texts = new ArrayList<>();
        fixture.onRequest = (connection, text) -> texts.add(text);
        List<Identity> origins = List.of(openSession("west", 1), openSession("west", 2), openSession("west", 3));
        Identity bystander = openSession("east", 1);

        for (int second = 0; second < 60; second++) {
            origins.forEach(origin -> addMessages(origin, "west", 1_000));
            addMessages(bystander, "east", 1_000);
            fixture.advanceTime(1_000);
        }

        assertThat(Collections.frequency(texts, "west")).isLessThanOrEqualTo(20_000 + 60_000);
        assertThat(Collections.frequency(texts, "east")).isEqualTo(60_000);
    }

    @Test
    void defersNoAnswerOfAChild() {
        List<Integer> lengths = new ArrayList<>();
        String text = "x".repeat(1_000);
        fixture.onRequest = (connection, received) -> {
            lengths.add(received.length());
            connection.send(StringValue.of(text));
        };

        addMessages(openSession("west", 1), text, 40_000);
        fixture.executeBatch(ByteString.EMPTY);

        assertThat(lengths.size()).isEqualTo(40_000);
    }

    private Identity openSession(String domain, int replicaNumber) {
        Identity origin = new Identity(Role.CONTROLLER, domain, domain + "-" + replicaNumber);
        fixture.addInput(origin, SessionInput.newBuilder());
        return origin;
    }

    private void addMessages(Identity origin, String text, int count) {
        for (int index = 0; index < count; index++) {
            fixture.addInput(
                    origin,
                    SessionInput.newBuilder().setMessage(StringValue.of(text).toByteString()));
        }
    }

    private void storeAndReply(Connection<StringValue> connection, String text) {
        StringValue value = StringValue.of(text);
        fixture.getGeneration().getLog().append(List.of(new Write(0, 1, value)), () -> connection.send(value));
    }

    private void searchAndReply(Connection<StringValue> connection, String text) {
        StringBuilder result = new StringBuilder();
        fixture.getGeneration()
                .runUrgently(() -> result.append(text), () -> connection.send(StringValue.of(result.toString())));
    }

    private void reportLoss(String replica) {
        ConnectionLoss.Builder loss = ConnectionLoss.newBuilder()
                .setOrigin(ReplayFixture.GATEWAY.toString())
                .setSession(ReplayFixture.SESSION);
        fixture.addInput(
                new Identity(Role.CONTROLLER, Identity.PARENT_GROUP, replica),
                SessionInput.newBuilder().setConnectionLoss(loss));
        fixture.executeBatch(ByteString.EMPTY);
    }

    private void reportFalseOutput(String domain, String name) {
        Identity accuser = new Identity(Role.CONTROLLER, domain, name);
        fixture.addInput(accuser, SessionInput.newBuilder());
        fixture.addInput(
                accuser,
                SessionInput.newBuilder()
                        .setFalseOutput(FalseOutput.newBuilder().setReplica("r3")));
        fixture.executeBatch(ByteString.EMPTY);
    }

    private static ByteString createCompletion(long task) {
        return LeaderData.newBuilder()
                .addCompletions(Completion.newBuilder().setTask(task))
                .build()
                .toByteString();
    }

    private void reportFaults(String replica, Map<Integer, String> faults) {
        fixture.addInput(
                new Identity(Role.CONTROLLER, Identity.PARENT_GROUP, replica),
                SessionInput.newBuilder()
                        .setFaultReport(FaultReport.newBuilder().putAllFaults(faults)));
        fixture.executeBatch(ByteString.EMPTY);
    }
}
