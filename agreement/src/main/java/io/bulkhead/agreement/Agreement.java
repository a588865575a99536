package io.bulkhead.agreement;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import com.google.protobuf.ByteString;
import io.bulkhead.agreement.wire.ChainRequest;
import io.bulkhead.agreement.wire.DiskState;
import io.bulkhead.agreement.wire.Proposal;
import io.bulkhead.agreement.wire.ReplicaMessage;
import io.bulkhead.agreement.wire.Statement;
import io.bulkhead.agreement.wire.Status;
import io.bulkhead.replication.RecoveryMarkers.Permission;
import io.bulkhead.replication.StoreContents;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * One replica of a group of four. One thread makes every call. The other methods only record an event; {@link #step}
 * acts on the events, and makes all calls to the {@link Application} and the {@link Effects}.
 */
public final class Agreement {
    /**
     * What must be the same in all replicas.
     *
     * @param version names the application's code; a replica ignores the peers that have another
     * @param minChainBytes the chain of entries is not compacted while it is smaller
     */
    public record Settings(String version, long minChainBytes) {
        public Settings(String version) {
            this(version, 256 << 10);
        }
    }

    /** No honest replica's message has more fields, nested ones included. A full reply has 4,096 entries of 7. */
    public static final int MAX_MESSAGE_FIELD_COUNT = 1 << 15;

    private static final long MAX_STEP_INTERVAL_NS = MILLISECONDS.toNanos(10);

    /** A status has at most 20 signatures. Parts of it are retained before they are checked. */
    private static final int MAX_STATUS_BYTES = 64 << 10;

    /** A null {@code message} is the end of the sender's connection. */
    private record Arrival(int sender, @Nullable ReplicaMessage message) {}

    private final Replica replica;
    private final Peers peers;
    private final Store store;
    private final Recovery recovery;
    private final Generations generations;
    private final StatusSender statusSender;
    private final long incarnation;
    private final GroupMonitor monitor;
    private final String version;
    private final List<Arrival> arrivals = new ArrayList<>();
    private final List<Consumer<Generation>> calls = new ArrayList<>();
    private @Nullable Long originNs;

    private boolean isShuttingDown;

    /**
     * @param self this replica's index, from 0 to 3
     * @param incarnation a random number other than 0, which no earlier process of this replica has used
     */
    public Agreement(
            int self,
            IndexedDisk disk,
            Keyring keyring,
            Effects effects,
            Application application,
            long incarnation,
            Settings settings) {
        version = settings.version();
        this.incarnation = incarnation;
        replica = Replica.create(self, disk, keyring, effects, settings.minChainBytes());
        peers = replica.peers();
        store = replica.store();
        recovery = new Recovery(replica, disk);
        generations = new Generations(replica, recovery, application);
        monitor = new GroupMonitor(replica, recovery);
        statusSender = new StatusSender(peers, replica.clock());
    }

    /** Adds an input that has arrived on a connection whose peer is the input's origin. */
    public void submit(HashedInput input) {
        calls.add(generation -> generation.pool.addDirectInput(input));
    }

    /** Adds an input whose origin is this replica, and sends it to the others. */
    public void publish(HashedInput input) {
        submit(input);
        calls.add(generation -> {
            for (Peer peer : peers.getAll()) {
                peers.send(
                        peer.getIndex(),
                        ReplicaMessage.newBuilder()
                                .setGeneration(generation.getNumber())
                                .setPublishedInput(input.getInput()));
            }
        });
    }

    /** Must not be called for a connection of {@code sender} after it was called for a newer one. */
    public void onMessage(int sender, ReplicaMessage message) {
        arrivals.add(new Arrival(sender, message));
    }

    public void onDisconnected(int sender) {
        arrivals.add(new Arrival(sender, null));
    }

    public void onWritten() {
        store.onWritten();
    }

    /** Adds the application's next writes to the store, atomically. Does nothing if {@code generation} has ended. */
    public void append(long generation, EncodedWrites writes) {
        calls.add(current -> {
            Appender appender = current.execution.getAppender();
            if (current.getNumber() == generation && appender != null) {
                appender.append(writes);
            }
        });
    }

    /** Ends this replica's execution of {@code generation}. Once two replicas have done so, a new one starts. */
    public void stopExecuting(long generation, String reason) {
        calls.add(current -> {
            if (current.getNumber() == generation) {
                current.execution.stop(reason);
            }
        });
    }

    /** Asks for the present view to end, if {@code leader} leads it. Two such requests end it. */
    public void suspectLeader(int leader, String reason) {
        calls.add(current -> {
            if (current.views.getLeader() == leader) {
                current.monitor.suspectLeader(reason);
            }
        });
    }

    /**
     * A forced recovery does without an absent peer, and accepts tips that revoked keys have signed. It loses committed
     * writes if a present replica lies or has lost data.
     */
    public void permitRecovery(Permission permission) {
        recovery.setPermission(permission);
    }

    /** Is meaningful only until the recovery is complete. */
    public RecoveryStatus getRecoveryStatus() {
        return recovery.getStatus();
    }

    /** Ends this replica's part in the group, and starts a last write that lets its next process recover from two peers. */
    public void shutDown() {
        isShuttingDown = true;
        recovery.createShutdown(incarnation).ifPresent(store::setShutdown);
    }

    /** Returns whether {@link #shutDown} has finished. */
    public boolean isShutDown() {
        return isShuttingDown && store.getState().equals(store.getDurableState());
    }

    /** Returns the store with the appends up to the last step, or null if this replica is not executing. */
    public @Nullable StoreContents readContents() {
        Appender appender = findAppender();
        return appender == null ? null : appender.copyContents();
    }

    /** Returns whether an input that is submitted now is worth a step of its own. Otherwise it can wait for the next. */
    public boolean isWaitingForInput() {
        Generation current = generations.getCurrent();
        return current != null && current.isWaitingForInput();
    }

    public AgreementStatus getStatus() {
        Generation current = generations.getCurrent();
        Statement tip = store.getDurableState().getTip().getStatement();
        if (current == null || !current.views.hasJoined()) {
            AgreementStatus.Role role =
                    recovery.isComplete() ? AgreementStatus.Role.WAITING : AgreementStatus.Role.RECOVERING;
            return new AgreementStatus(
                    role,
                    store.getState().getGeneration(),
                    0,
                    -1,
                    0,
                    tip.getGeneration(),
                    tip.getIndex(),
                    0,
                    monitor.getFaults());
        }
        Views views = current.views;
        return new AgreementStatus(
                getRole(current),
                current.getNumber(),
                views.getView(),
                views.getLeader(),
                views.getLock().getStatement().getIndex(),
                tip.getGeneration(),
                tip.getIndex(),
                current.execution.countUncommittedAppends(),
                monitor.getFaults());
    }

    /**
     * Acts on the events since the last step.
     *
     * @param nowNs monotonic time
     * @return the nanoseconds after which the next step is due even if there is no event
     */
    public long step(long nowNs, long wallTimeMs) {
        if (originNs == null) {
            originNs = nowNs;
        }
        peers.advanceTime(nowNs - originNs);
        // A shutdown record says that its process sent nothing more, so none may be on disk while this one sends.
        if (isShuttingDown || store.getDurableState().hasShutdown()) {
            store.startWrite();
            return MAX_STEP_INTERVAL_NS;
        }
        replica.clock().step(wallTimeMs);
        arrivals.forEach(this::recordStatus);
        recovery.step(monitor.getFaults());

        generations.step();

        Generation current = generations.getCurrent();
        if (current != null) {
            current.views.followPeers();
            replica.clock().catchUp(current.views.getLock().getStatement().getTimeNs());
            calls.forEach(call -> call.accept(current));
        }
        calls.clear();
        arrivals.forEach(arrival -> handleContents(arrival, current));
        arrivals.clear();
        Proposal proposal = current == null ? null : current.step();
        monitor.step(current);
        Appender appender = findAppender();
        Position copyFloor = appender == null ? Position.START : appender.findLag();
        if (copyFloor != null) {
            store.followPeers(copyFloor, recovery.isForced());
        }
        store.startWrite();
        statusSender.sendStatus(
                createStatus().setCopying(copyFloor != null).build(),
                store.getState().getTip(),
                proposal);

        if (current != null && proposal != null) {
            current.relay.pushInputs(proposal.getBatch());
        }
        long proposalDelayNs = current == null ? 0 : current.getNextStepNs() - peers.getNowNs();
        return proposalDelayNs > 0 ? Math.min(proposalDelayNs, MAX_STEP_INTERVAL_NS) : MAX_STEP_INTERVAL_NS;
    }

    private AgreementStatus.Role getRole(Generation current) {
        if (!monitor.hasQuorum() || monitor.isDiskStalled()) {
            return AgreementStatus.Role.STALLED;
        }
        if (current.execution.isStopped()) {
            return AgreementStatus.Role.WITNESS;
        }
        if (current.execution.getAppender() == null) {
            return AgreementStatus.Role.WAITING;
        }
        return current.views.isLeader() ? AgreementStatus.Role.LEADER : AgreementStatus.Role.FOLLOWER;
    }

    private @Nullable Appender findAppender() {
        Generation current = generations.getCurrent();
        return current == null ? null : current.execution.getAppender();
    }

    private void recordStatus(Arrival arrival) {
        Peer peer = peers.getPeer(arrival.sender);
        if (arrival.message == null) {
            peer.recordDisconnection();
        } else if (arrival.message.hasStatus()
                && !arrival.message.getStatus().getVersion().equals(version)) {
            peer.recordOtherVersion();
        } else if (arrival.message.hasStatus() && arrival.message.getStatus().getSerializedSize() <= MAX_STATUS_BYTES) {
            if (peer.recordStatus(arrival.message.getStatus(), incarnation, peers.getNowNs())) {
                statusSender.requestHeartbeat();
            }
            replica.clock().recordReading(peer);
            recovery.recordAnswer(peer);
            Appender appender = findAppender();
            if (appender != null) {
                appender.recordEndorsements(peer);
            }
        }
    }

    private void handleContents(Arrival arrival, @Nullable Generation current) {
        ReplicaMessage message = arrival.message;
        if (message == null || peers.getPeer(arrival.sender).hasOtherVersion()) {
            return;
        }
        if (message.hasEntryRequest() && peers.mayRequest(arrival.sender)) {
            serveEntries(message.getEntryRequest(), arrival.sender);
        }
        store.onEntries(message.getEntriesList(), arrival.sender);
        replica.base().onEntries(message.getEntriesList(), arrival.sender);
        if (current != null && message.getGeneration() == current.getNumber()) {
            current.onMessage(arrival.sender, message);
        }
    }

    private void serveEntries(ChainRequest request, int requester) {
        ReplicaMessage.Builder reply = ReplicaMessage.newBuilder();
        ByteString digest = request.getDigest();
        long byteCount = 0;
        for (long index = request.getIndex();
                index >= request.getLowestIndex() && byteCount < EntryDownload.MAX_REPLY_BYTES;
                index--) {
            Entry entry = store.getChain().findEntry(index, digest);
            entry = entry != null ? entry : replica.base().findEntry(index, digest);
            if (entry == null) {
                break;
            }
            reply.addEntries(entry.content());
            byteCount += entry.getByteCount();
            digest = entry.content().getParentDigest();
        }
        peers.sendReply(requester, reply, byteCount);
    }

    private Status.Builder createStatus() {
        DiskState state = store.getState();
        Appender appender = findAppender();
        Status.Builder status = Status.newBuilder()
                .setIncarnation(incarnation)
                .setVersion(version)
                .setRecovering(!recovery.isComplete())
                .setRefilling(recovery.isRefilling())
                .setDamaged(recovery.isDamaged())
                .setGeneration(state.getGeneration())
                .setGenerationProof(state.getGenerationProof())
                .setGenerationDurable(store.getDurableState().getGeneration() == state.getGeneration())
                .setGenerationComplaint(generations.getComplaint())
                .setDurableTip(store.getDurableState().getTip().getStatement())
                .setEndorsement(appender != null ? appender.endorseLastEntry() : store.endorseTip());
        Generation current = generations.getCurrent();
        if (current != null) {
            current.addToStatus(status);
        }
        return status;
    }
}
