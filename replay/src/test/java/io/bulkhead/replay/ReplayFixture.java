package io.bulkhead.replay;

import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import com.google.protobuf.StringValue;
import io.bulkhead.agreement.Deposition;
import io.bulkhead.agreement.GenerationStart;
import io.bulkhead.agreement.HashedInput;
import io.bulkhead.agreement.OrderedBatch;
import io.bulkhead.agreement.wire.SignedInput;
import io.bulkhead.attestation.wire.ReplicaOutput;
import io.bulkhead.attestation.wire.SessionInput;
import io.bulkhead.controller.PeerHandler;
import io.bulkhead.model.network.Endpoint;
import io.bulkhead.protocol.Connection;
import io.bulkhead.replication.StoreContents;
import io.bulkhead.replication.Write;
import io.bulkhead.transport.Identity;
import io.bulkhead.transport.PeerLimits;
import io.bulkhead.transport.Role;
import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.function.BiConsumer;
import java.util.function.ObjDoubleConsumer;
import org.jspecify.annotations.Nullable;

/** One replica's {@link Replay} on one thread. The test is its leader, and {@link #onRequest} its controller. */
final class ReplayFixture
        implements Ordering, StateMachine, StateMachine.Factory, PeerHandler<StringValue, StringValue> {
    static final Identity GATEWAY = new Identity(Role.GATEWAY, Identity.PARENT_GROUP, "gateway-1");
    static final List<String> REPLICAS = List.of("r0", "r1", "r2", "r3");
    static final long GENERATION = 3;
    static final long SESSION = 5;
    static final long BATCH_INTERVAL_MS = 20;

    /** The calls to the agreement and to the handler, other than those with messages. */
    final List<String> events = new ArrayList<>();

    /** The messages that have reached {@link #GATEWAY}. */
    final List<String> replies = new ArrayList<>();

    final Replay replay;
    Executor controller = Runnable::run;
    Executor helpers = Runnable::run;
    long lagMs;
    int stepCount;
    int backlogReportCount;
    long offeredGeneration;

    BiConsumer<Connection<StringValue>, String> onRequest = (connection, text) -> {};

    private final Map<Identity, Long> inputCounts = new HashMap<>();
    private final List<SignedInput> inputs = new ArrayList<>();
    private @Nullable Generation generation;
    private long batchIndex;

    ReplayFixture() {
        Executor direct = Runnable::run;
        PeerEndpoint peers = new PeerEndpoint(this, SignedInput.Builder::build, 1, 0, () -> GENERATION, () -> 0);
        replay = new Replay(
                new ReplayContext(
                        REPLICAS,
                        this,
                        this,
                        new ReplayExecutors(
                                task -> controller.execute(task),
                                List.of(direct),
                                direct,
                                task -> helpers.execute(task))),
                peers);
        peers.onConnected(new GatewayConnection(), GATEWAY);
        Long2ObjectMap<ByteString> table = new Long2ObjectOpenHashMap<>();
        table.put(9, StringValue.of("stored").toByteString());
        replay.startGeneration(
                new GenerationStart(GENERATION, 0, 0, ByteString.copyFrom(new byte[32])), unused -> table);
        replay.onCommitted(0);
        addInput(GATEWAY, SessionInput.newBuilder());
    }

    /** Begins the next generation, in which no peer has a session. */
    void restartGeneration() {
        inputs.clear();
        inputCounts.clear();
        batchIndex = 0;
        replay.endGeneration();
        replay.startGeneration(
                new GenerationStart(GENERATION + 1, 0, 0, ByteString.copyFrom(new byte[32])),
                unused -> new Long2ObjectOpenHashMap<>());
    }

    Generation getGeneration() {
        return Objects.requireNonNull(generation);
    }

    void addInput(Identity origin, SessionInput.Builder body) {
        inputs.add(SignedInput.newBuilder()
                .setOrigin(origin.toString())
                .setSession(SESSION)
                .setSequence(inputCounts.merge(origin, 1L, Long::sum) - 1)
                .setBody(body.build().toByteString())
                .build());
    }

    void addRequest(String text) {
        addInput(
                GATEWAY,
                SessionInput.newBuilder().setMessage(StringValue.of(text).toByteString()));
    }

    void executeBatch(ByteString leaderData, Deposition... depositions) {
        long timeMs = ++batchIndex * BATCH_INTERVAL_MS;
        replay.executeBatch(new OrderedBatch(
                batchIndex,
                TimeUnit.MILLISECONDS.toNanos(timeMs),
                timeMs,
                1,
                List.copyOf(inputs),
                leaderData,
                List.of(depositions)));
        inputs.clear();
    }

    /** Executes batches without leader data for {@code durationMs}. */
    void advanceTime(long durationMs) {
        for (long timeMs = 0; timeMs < durationMs; timeMs += BATCH_INTERVAL_MS) {
            executeBatch(ByteString.EMPTY);
        }
    }

    @Override
    public StateMachine createMachine(StoreContents store, Generation started) {
        generation = started;
        return this;
    }

    @Override
    public void onPeerFailure(Identity peer) {
        events.add("failure of " + peer.name());
    }

    @Override
    public Endpoint<?, ?> findEndpoint(Identity peer) {
        return new Endpoint<>(
                StringValue.parser(),
                peer.equals(GATEWAY) ? new PeerLimits(100, 1 << 20, 1 << 20, 1_000, 10_000) : PeerLimits.CHILD,
                this);
    }

    @Override
    public long getLagNs() {
        return TimeUnit.MILLISECONDS.toNanos(lagMs);
    }

    @Override
    public boolean step() {
        stepCount++;
        return false;
    }

    @Override
    public void collectMetrics(ObjDoubleConsumer<String> collector) {}

    @Override
    public void onConnected(Connection<StringValue> connection, String peerName) {}

    @Override
    public void onMessage(Connection<StringValue> connection, StringValue message) {
        onRequest.accept(connection, message.getValue());
    }

    @Override
    public void onDisconnected(Connection<StringValue> connection) {
        events.add("disconnected");
    }

    @Override
    public void submit(HashedInput input) {}

    @Override
    public void publish(HashedInput input) {}

    @Override
    public void append(long appendGeneration, List<Write> writes) {}

    @Override
    public void stopExecuting(long stoppedGeneration, String reason) {
        events.add("stopped: " + reason);
    }

    @Override
    public void suspectLeader(int replica, String reason) {
        events.add("suspected " + replica + ": " + reason);
    }

    @Override
    public void requestStep() {}

    private final class GatewayConnection implements Connection<ReplicaOutput> {
        @Override
        public void send(ReplicaOutput message) {
            offeredGeneration = message.hasOffer() ? message.getOffer().getGeneration() : offeredGeneration;
            backlogReportCount += message.getHasBacklog() ? 1 : 0;
            try {
                if (message.getOutput().hasMessage()) {
                    replies.add(StringValue.parseFrom(message.getOutput().getMessage())
                            .getValue());
                }
            } catch (InvalidProtocolBufferException e) {
                throw new AssertionError(e);
            }
        }

        @Override
        public boolean isWritable() {
            return true;
        }

        @Override
        public void close(String reason) {}
    }
}
