package io.bulkhead.lab.behavior;

import com.google.common.util.concurrent.ThreadFactoryBuilder;
import com.google.protobuf.UnsafeByteOperations;
import io.bulkhead.agreement.wire.SignedInput;
import io.bulkhead.attestation.InputSigner;
import io.bulkhead.protocol.Connection;
import io.bulkhead.transport.ConnectionListener;
import io.bulkhead.transport.Identity;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;

/** Passes a process's connections to the parent's replicas on to {@code listener}, and floods them from a thread. */
abstract class InputFlood<I, O> implements ConnectionListener<I, O> {
    static final int TICKS_PER_SECOND = 10;

    /** By the name of the replica, and so in the order of the replicas' indexes. */
    private final Map<String, Connection<O>> connections = new ConcurrentSkipListMap<>();

    private final ConnectionListener<I, O> listener;
    private final InputSigner signer;
    private long tickCount;
    private long lastSequence = 1L << 40;

    InputFlood(ConnectionListener<I, O> listener, InputSigner signer) {
        this.listener = listener;
        this.signer = signer;
    }

    /** Reads the generation and the session that make an input valid. */
    abstract void observeMessage(I message);

    /** @param tick counts from 0 at the start of the flood */
    abstract void sendMessages(long tick, List<Connection<O>> replicas);

    /** Floods whenever {@code isActive} is true, until the process exits. */
    final InputFlood<I, O> start(BooleanSupplier isActive) {
        Future<?> unused = Executors.newSingleThreadScheduledExecutor(new ThreadFactoryBuilder()
                        .setNameFormat("input-flood")
                        .setDaemon(true)
                        .build())
                .scheduleWithFixedDelay(
                        () -> {
                            List<Connection<O>> replicas = List.copyOf(connections.values());
                            if (!isActive.getAsBoolean()) {
                                tickCount = 0;
                            } else if (!replicas.isEmpty()) {
                                sendMessages(tickCount++, replicas);
                            }
                        },
                        0,
                        1_000 / TICKS_PER_SECOND,
                        TimeUnit.MILLISECONDS);
        return this;
    }

    /** The sequence follows a gap, so the input is checked and ordered, but never shows the controller a false claim. */
    final SignedInput createInput(long generation, long session, int bodyBytes) {
        return signer.signInput(SignedInput.newBuilder()
                .setGeneration(generation)
                .setSession(session)
                .setSequence(++lastSequence)
                .setBody(UnsafeByteOperations.unsafeWrap(new byte[bodyBytes])));
    }

    @Override
    public final void onConnected(Connection<O> connection, Identity peer) {
        connections.put(peer.name(), connection);
        listener.onConnected(connection, peer);
    }

    @Override
    public final void onMessage(Connection<O> connection, I message) {
        observeMessage(message);
        listener.onMessage(connection, message);
    }

    @Override
    public final void onDisconnected(Connection<O> connection) {
        connections.values().remove(connection);
        listener.onDisconnected(connection);
    }
}
