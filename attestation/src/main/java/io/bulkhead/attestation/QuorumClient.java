package io.bulkhead.attestation;

import com.google.protobuf.Message;
import com.google.protobuf.MessageLite;
import io.bulkhead.agreement.wire.SignedInput;
import io.bulkhead.attestation.wire.ReplicaOutput;
import io.bulkhead.protocol.Connection;
import io.bulkhead.transport.Address;
import io.bulkhead.transport.ConnectionListener;
import io.bulkhead.transport.Credentials;
import io.bulkhead.transport.Identity;
import io.bulkhead.transport.MessageProtocol;
import io.bulkhead.transport.PeerLimits;
import io.bulkhead.transport.RedundantPeers;
import io.bulkhead.transport.Role;
import io.bulkhead.transport.Transport;
import java.io.IOException;
import java.security.SecureRandom;
import java.util.Collection;
import java.util.concurrent.Executor;
import java.util.function.LongSupplier;
import java.util.function.UnaryOperator;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/**
 * Keeps one session with the parent group open, over connections to all its replicas. It has no I/O or clock of its own.
 * Unless a method is thread-safe, it must run on the client's executor.
 */
public final class QuorumClient<I extends Message, O extends MessageLite>
        implements ConnectionListener<ReplicaOutput, SignedInput> {
    public static final int REPLICA_COUNT = 4;

    /** The replicas that a session needs: one more than may lie. */
    public static final int QUORUM_SIZE = 2;

    public static final long TICK_INTERVAL_MS = 100;

    /** A restarted process must not repeat the number of a session that it signed and no replica has executed. */
    private static final long MAX_SESSION_STEP = 1 << 24;

    /** A replica's message has at most 9 fields, since its payload is opaque until two replicas have sent it. */
    private static final int MAX_FIELD_COUNT = 32;

    /** A replica may be hostile. A larger message travels in parts. */
    private static final PeerLimits LIMITS_AT_CHILD =
            new PeerLimits(32 << 20, 16 << 20, 64 << 20, 2_000, 20_000, MAX_FIELD_COUNT);

    /** A gateway receives the changes of all flows. */
    private static final PeerLimits LIMITS_AT_GATEWAY =
            new PeerLimits(32 << 20, 128 << 20, 128 << 20, 20_000, 20_000, MAX_FIELD_COUNT);

    private final ReplicaLinks links = new ReplicaLinks();
    private final StallTimer stallTimer = new StallTimer();
    private final InputSigner signer;
    private final RandomGenerator random;
    private final Executor executor;
    private final LongSupplier clock;
    private final QuorumProtocol<I, O> protocol;
    private @Nullable ClientSession<I, O> session;
    private long lastSession;
    private boolean isEnabled;

    /** @param executor runs tasks in order, and never on the caller's stack */
    public QuorumClient(
            InputSigner signer,
            RandomGenerator random,
            Executor executor,
            LongSupplier clock,
            QuorumProtocol<I, O> protocol) {
        this.signer = signer;
        this.random = random;
        this.executor = executor;
        this.clock = clock;
        this.protocol = protocol;
    }

    /** Returns a disabled client that runs on an I/O thread of {@code transport}, and ends with it. */
    public static <I extends Message, O extends MessageLite> QuorumClient<I, O> connect(
            Transport transport, Credentials credentials, Collection<Address> replicas, QuorumProtocol<I, O> protocol)
            throws IOException {
        return connect(transport, credentials, replicas, protocol, UnaryOperator.identity());
    }

    /** Returns a disabled client whose listener of the replicas is wrapped by {@code decorator}. */
    public static <I extends Message, O extends MessageLite> QuorumClient<I, O> connect(
            Transport transport,
            Credentials credentials,
            Collection<Address> replicas,
            QuorumProtocol<I, O> protocol,
            UnaryOperator<ConnectionListener<ReplicaOutput, SignedInput>> decorator)
            throws IOException {
        Executor executor = transport.createExecutor();
        QuorumClient<I, O> client = new QuorumClient<>(
                new CertificateSigner(credentials), new SecureRandom(), executor, System::nanoTime, protocol);
        var replicaProtocol = new MessageProtocol<>(
                ReplicaOutput.parser(),
                peer -> peer.isControllerOf(Identity.PARENT_GROUP),
                credentials.getIdentity().role() == Role.CONTROLLER ? LIMITS_AT_CHILD : LIMITS_AT_GATEWAY,
                executor,
                decorator.apply(client),
                new RedundantPeers());
        for (Address address : replicas) {
            transport.connect(address, replicaProtocol);
        }
        transport.repeat(TICK_INTERVAL_MS, () -> executor.execute(client::tick));
        return client;
    }

    /** Thread-safe. A disabled client has no session, and keeps its connections. */
    public void setEnabled(boolean enabled) {
        executor.execute(() -> {
            isEnabled = enabled;
            updateSession();
        });
    }

    /** Thread-safe. */
    public int getConnectionCount() {
        return links.getConnectionCount();
    }

    /** Thread-safe. Returns the heap limit that all replicas but one have at least, or 0 before the first session. */
    public long getMaxHeapBytes() {
        return links.getMaxHeapBytes();
    }

    /** Must be called every {@link #TICK_INTERVAL_MS}. A session that has ended is replaced only here. */
    public void tick() {
        if (session != null) {
            session.checkProgress();
            session = session.hasEnded() ? null : session;
        }
        updateSession();
    }

    @Override
    public void onConnected(Connection<SignedInput> connection, Identity peer) {
        links.addConnection(connection, peer.name());
        stallTimer.recordConnection(peer.name());
    }

    @Override
    public void onMessage(Connection<SignedInput> connection, ReplicaOutput message) {
        String replica = links.findReplica(connection);
        if (replica != null && message.hasOffer()) {
            links.setOffer(connection, message.getOffer());
            updateSession();
        } else if (replica != null && message.getHasBacklog()) {
            stallTimer.recordBacklog(replica);
        } else if (replica != null && session != null) {
            session.clocks.recordTimes(replica, message);
            session.addOutput(replica, message.getOutput());
        }
    }

    @Override
    public void onDisconnected(Connection<SignedInput> connection) {
        String replica = links.findReplica(connection);
        links.removeConnection(connection);
        if (replica != null && session != null && stallTimer.recordConnectionLoss(replica)) {
            session.end("the connections to two replicas were lost");
        }
        updateSession();
    }

    private void updateSession() {
        long generation = isEnabled ? links.getGeneration() : 0;
        if (session != null && session.getGeneration() != generation) {
            session.end(isEnabled ? "two replicas now offer generation " + generation : "the client is disabled");
            session = null;
        }
        if (session == null && generation != 0) {
            lastSession =
                    Math.max(lastSession, links.findLastSession(generation)) + random.nextLong(1, MAX_SESSION_STEP);
            session = new ClientSession<>(
                    generation, lastSession, links, stallTimer, new ReplicaClocks(clock), signer, executor, protocol);
            session.open();
        }
    }
}
