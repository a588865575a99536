package io.bulkhead.attestation;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.InvalidProtocolBufferException;
import com.google.protobuf.StringValue;
import io.bulkhead.agreement.wire.SignedInput;
import io.bulkhead.attestation.wire.Offer;
import io.bulkhead.attestation.wire.Output;
import io.bulkhead.attestation.wire.ReplicaOutput;
import io.bulkhead.attestation.wire.SessionInput;
import io.bulkhead.protocol.Connection;
import io.bulkhead.transport.ConnectionListener;
import io.bulkhead.transport.Identity;
import io.bulkhead.transport.Role;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Queue;
import java.util.Random;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

final class QuorumClientTest implements ConnectionListener<StringValue, StringValue> {
    private static final long GENERATION = 7;

    private final Queue<Runnable> tasks = new ArrayDeque<>();
    private final List<String> events = new ArrayList<>();
    private final QuorumClient<StringValue, StringValue> client = new QuorumClient<>(
            SignedInput.Builder::build,
            new Random(1),
            tasks::add,
            () -> 0,
            new QuorumProtocol<>(StringValue.parser(), tasks::add, this));
    private final FakeReplica first = new FakeReplica("first");
    private final FakeReplica second = new FakeReplica("second");
    private final FakeReplica liar = new FakeReplica("liar");
    private @Nullable Connection<StringValue> session;

    @BeforeEach
    void openSession() {
        client.setEnabled(true);
        List.of(liar, first, second).forEach(replica -> replica.offer(GENERATION, 0));
    }

    @Test
    void deliversAMessageOnceWhenTwoReplicasHaveSentIt() {
        first.sendMessage(0, "a");
        first.sendMessage(1, "b");
        assertThat(events).isEmpty();

        for (FakeReplica replica : List.of(second, liar)) {
            replica.sendMessage(0, "a");
            replica.sendMessage(1, "b");
        }

        assertThat(events).containsExactly("connected", "a", "b");
    }

    @Test
    void ignoresAndReportsAMessageThatOneReplicaInvented() throws InvalidProtocolBufferException {
        liar.sendMessage(0, "forged");
        liar.sendMessage(0, "forged");
        first.sendMessage(0, "a");
        second.sendMessage(0, "a");

        assertThat(events).containsExactly("connected", "a");
        assertThat(SessionInput.parseFrom(first.getLastInput().getBody())
                        .getFalseOutput()
                        .getReplica())
                .isEqualTo("liar");
    }

    @Test
    void countsAReplicaOnceOverSeveralConnections() {
        liar.sendMessage(0, "forged");
        FakeReplica again = new FakeReplica("liar");
        again.offer(GENERATION, 0);
        again.sendMessage(0, "forged");

        assertThat(events).isEmpty();
        assertThat(liar.isClosed).isTrue();
    }

    @Test
    void changesGenerationOnlyWhenTwoReplicasOfferIt() {
        List.of(first, second).forEach(replica -> replica.sendMessage(0, "a"));

        liar.offer(GENERATION + 1, Long.MAX_VALUE);
        assertThat(events).containsExactly("connected", "a");
        first.offer(GENERATION + 1, 1L << 40);

        assertThat(events).endsWith("disconnected");
        assertThat(first.getLastInput().getGeneration()).isEqualTo(GENERATION + 1);
        assertThat(first.getLastInput().getSession()).isStrictlyBetween(1L << 40, 1L << 41);
    }

    @Test
    void replacesASessionThatHasLostAnOutput() {
        long session = first.getLastInput().getSession();
        List.of(first, second).forEach(replica -> replica.sendMessage(0, "a"));
        first.sendMessage(1, "b");
        List.of(first, second).forEach(replica -> replica.sendMessage(2, "c"));

        for (long timeMs = 0; timeMs <= 5_000; timeMs += QuorumClient.TICK_INTERVAL_MS) {
            client.tick();
        }
        runTasks();

        assertThat(events).containsExactly("connected", "a", "disconnected");
        assertThat(first.getLastInput().getSession()).isGreaterThan(session);
    }

    @Test
    void replacesASessionSoonIfOnlyALiarCouldConfirmItsNextOutput() {
        List.of(first, liar).forEach(replica -> replica.sendMessage(0, "a"));
        first.sendMessage(1, "b");
        List.of(first, second, new FakeReplica("third")).forEach(replica -> replica.sendMessage(2, "c"));

        runTicks(500);

        assertThat(events).containsExactly("connected", "a", "disconnected");
    }

    @Test
    void liarAndOneLateReplicaDoNotEndASessionThatTheOthersServe() {
        List.of(liar, new FakeReplica("third")).forEach(replica -> replica.sendMessage(100, "later"));

        for (int sequence = 0; sequence < 10; sequence++) {
            runTicks(300);
            first.sendMessage(sequence, "a");
            second.sendMessage(sequence, "a");
        }

        assertThat(events).hasSize(11).doesNotContain("disconnected");
    }

    @Test
    void endsASessionAtOnceWhenTwoReplicasAreLost() {
        List.of(first, second).forEach(replica -> replica.sendMessage(0, "a"));
        client.onDisconnected(liar);
        new FakeReplica("liar").offer(GENERATION, 0);
        assertThat(events).containsExactly("connected", "a");

        client.onDisconnected(first);
        runTasks();

        assertThat(events).endsWith("disconnected");
    }

    @Test
    void eachStallDoublesTheTimeoutUntilTheParentKeepsUp() {
        for (long expectedMs : List.of(5_000L, 10_000L, 20_000L, 40_000L, 40_000L)) {
            List.of(first, second).forEach(replica -> replica.sendMessage(0, "opened"));
            List.of(first, second).forEach(replica -> replica.sendMessage(1, "caught up"));
            assertThat(measureStallTimeoutMs()).isEqualTo(expectedMs);
        }

        for (int sequence = 0; sequence < 400; sequence++) {
            first.sendMessage(sequence, "keep-alive");
            second.sendMessage(sequence, "keep-alive");
            client.tick();
        }

        assertThat(measureStallTimeoutMs()).isLessThanOrEqualTo(5_000);
    }

    @Test
    void backlogOfTwoReplicasGivesASessionTheLongestTimeout() {
        assertThat(measureStallTimeoutMs(first, second)).isEqualTo(40_000);
    }

    @Test
    void backlogOfOneReplicaGivesASessionNoMoreTime() {
        assertThat(measureStallTimeoutMs(liar)).isEqualTo(5_000);
    }

    @Test
    void reconnectionOfTwoReplicasResetsTheTimeout() {
        measureStallTimeoutMs();

        new FakeReplica("liar").offer(GENERATION, 0);
        assertThat(measureStallTimeoutMs()).isEqualTo(10_000);

        new FakeReplica("liar").offer(GENERATION, 0);
        new FakeReplica("second").offer(GENERATION, 0);
        assertThat(measureStallTimeoutMs()).isEqualTo(5_000);
    }

    @Test
    void dropsConnectionsThatHoldTheBacklogOfAnEndedSession() {
        List.of(first, second).forEach(replica -> replica.sendMessage(0, "a"));
        for (int count = 0; count < 2_000; count++) {
            Objects.requireNonNull(session).send(StringValue.of("flood"));
        }
        runTasks();
        assertThat(first.isClosed).isFalse();

        Objects.requireNonNull(session).close("test");
        runTasks();

        assertThat(List.of(first, second, liar)).allMatch(replica -> replica.isClosed);
    }

    @Test
    void isNotWritableWhileManyMessagesAwaitTheirSignature() {
        List.of(first, second).forEach(replica -> replica.sendMessage(0, "a"));
        Connection<StringValue> connection = Objects.requireNonNull(session);

        for (int count = 0; count < 1_000; count++) {
            connection.send(StringValue.of("flood"));
        }

        assertThat(connection.isWritable()).isFalse();
        runTasks();
        assertThat(connection.isWritable()).isTrue();
    }

    @Test
    void acknowledgesLargeMessages() throws InvalidProtocolBufferException {
        List.of(first, second).forEach(replica -> replica.sendMessage(0, "x".repeat(1 << 20)));

        assertThat(SessionInput.parseFrom(first.getLastInput().getBody()).getAcknowledgedBytes())
                .isGreaterThan(1 << 20);
    }

    @Override
    public void onConnected(Connection<StringValue> connection, Identity peer) {
        events.add("connected");
        session = connection;
    }

    @Override
    public void onMessage(Connection<StringValue> connection, StringValue message) {
        events.add(message.getValue());
    }

    @Override
    public void onDisconnected(Connection<StringValue> connection) {
        events.add("disconnected");
    }

    private long measureStallTimeoutMs(FakeReplica... backloggedReplicas) {
        long number = first.getLastInput().getSession();
        long tickCount = 0;
        for (; first.getLastInput().getSession() == number; tickCount++) {
            for (FakeReplica replica : backloggedReplicas) {
                replica.deliver(ReplicaOutput.newBuilder().setHasBacklog(true));
            }
            client.tick();
            runTasks();
        }
        return (tickCount - 1) * QuorumClient.TICK_INTERVAL_MS;
    }

    private void runTasks() {
        while (!tasks.isEmpty()) {
            tasks.remove().run();
        }
    }

    private void runTicks(long durationMs) {
        for (long timeMs = 0; timeMs < durationMs; timeMs += QuorumClient.TICK_INTERVAL_MS) {
            client.tick();
        }
        runTasks();
    }

    private final class FakeReplica implements Connection<SignedInput> {
        private final List<SignedInput> inputs = new ArrayList<>();
        private boolean isClosed;

        FakeReplica(String name) {
            client.onConnected(this, new Identity(Role.CONTROLLER, Identity.PARENT_GROUP, name));
        }

        void offer(long generation, long lastSession) {
            deliver(ReplicaOutput.newBuilder()
                    .setOffer(Offer.newBuilder().setGeneration(generation).setLastSession(lastSession)));
        }

        void sendMessage(long sequence, String text) {
            deliver(ReplicaOutput.newBuilder()
                    .setOutput(Output.newBuilder()
                            .setGeneration(GENERATION)
                            .setSession(first.getLastInput().getSession())
                            .setSequence(sequence)
                            .setInputCount(1)
                            .setMessage(StringValue.of(text).toByteString())));
        }

        SignedInput getLastInput() {
            return inputs.get(inputs.size() - 1);
        }

        private void deliver(ReplicaOutput.Builder message) {
            client.onMessage(this, message.build());
            runTasks();
        }

        @Override
        public void send(SignedInput input) {
            inputs.add(input);
        }

        @Override
        public boolean isWritable() {
            return true;
        }

        @Override
        public void close(String reason) {
            isClosed = true;
        }
    }
}
