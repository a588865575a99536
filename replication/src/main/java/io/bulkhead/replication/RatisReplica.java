package io.bulkhead.replication;

import static org.apache.ratis.thirdparty.com.google.common.base.Preconditions.checkArgument;

import com.google.protobuf.ByteString;
import io.bulkhead.replication.ReplicaStatus.Role;
import java.io.IOException;
import java.nio.file.AccessDeniedException;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.Executor;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.SynchronousQueue;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Consumer;
import java.util.function.ObjIntConsumer;
import java.util.stream.Stream;
import org.apache.ratis.protocol.RaftGroup;
import org.apache.ratis.protocol.RaftGroupId;
import org.apache.ratis.protocol.RaftPeer;
import org.apache.ratis.server.DivisionInfo;
import org.apache.ratis.server.RaftServer;
import org.apache.ratis.server.impl.RatisInternals;
import org.apache.ratis.server.protocol.TermIndex;
import org.apache.ratis.server.raftlog.RaftLog;
import org.apache.ratis.server.storage.RaftStorage;
import org.apache.ratis.thirdparty.com.google.common.base.Throwables;
import org.apache.ratis.util.ConcurrentUtils;
import org.apache.ratis.util.IOUtils;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Assembles a replica around Apache Ratis, and stops it when any part fails. */
final class RatisReplica implements Replica {
    private static final Logger LOGGER = LoggerFactory.getLogger(RatisReplica.class);

    /** Several times the writes of the largest reroute, and about a second of work. */
    private static final long BACKLOG_WRITE_COUNT = 500_000;

    /** In election timeouts. */
    private static final int STOP_TIMEOUT_FACTOR = 3;

    private final ReplicaConfig config;
    private final Tuning tuning;
    private final ReplicaListener listener;
    private final Executor listenerExecutor;
    private final ExecutorService threads;
    private final ReplicaDirectory directory;
    private final FailureDetector failureDetector;
    private final DiskWatchdog watchdog;
    private final Runnable onDiverged;
    private final long incarnation = new SecureRandom().nextLong();
    private final VoteGate gate = new VoteGate();
    private final Map<String, PeerClient> clients = new LinkedHashMap<>();
    private final Leadership leadership;
    private final PeerServer peerServer;
    private final RaftServer server;
    private final RaftServer.Division division;
    private final ElectionMonitor monitor;
    private final LeadershipTransfer transfer;
    private final AtomicBoolean stopped = new AtomicBoolean();

    /** {@code onDiverged} runs if the replica stops because a leader's log lacks entries that it has applied. */
    static RatisReplica start(
            ReplicaConfig config, Tuning tuning, ReplicaListener listener, Executor executor, Runnable onDiverged)
            throws IOException {
        ReplicaDirectory directory = new ReplicaDirectory(config);
        try {
            RatisReplica replica = new RatisReplica(config, tuning, listener, executor, onDiverged, directory);
            replica.threads.execute(replica::runMonitor);
            replica.threads.execute(() -> replica.watchdog.runProbes(replica.division));
            return replica;
        } catch (IOException | RuntimeException e) {
            directory.close();
            throw e;
        }
    }

    private RatisReplica(
            ReplicaConfig config,
            Tuning tuning,
            ReplicaListener listener,
            Executor listenerExecutor,
            Runnable onDiverged,
            ReplicaDirectory directory)
            throws IOException {
        this.config = config;
        this.tuning = tuning;
        this.listener = listener;
        this.listenerExecutor = listenerExecutor;
        this.onDiverged = onDiverged;
        this.directory = directory;
        // The pool is unbounded, so it rejects a task only after close.
        threads = new ThreadPoolExecutor(
                0,
                Integer.MAX_VALUE,
                10,
                TimeUnit.SECONDS,
                new SynchronousQueue<>(),
                ConcurrentUtils.newThreadFactory("replica-" + config.replicaId()),
                new ThreadPoolExecutor.DiscardPolicy());
        failureDetector = new FailureDetector(tuning);
        watchdog = new DiskWatchdog(failureDetector, tuning);
        for (Member peer : config.peers()) {
            clients.put(peer.id(), createClient(peer));
        }
        leadership = new Leadership(tuning, listener, listenerExecutor, threads, this::fail);
        peerServer = new PeerServer(config, threads);
        try {
            server = startRatisRepairingCorruption();
            division = server.getDivision(RaftGroupId.valueOf(directory.getGroupUuid()));
        } catch (IOException e) {
            peerServer.close();
            throw e;
        }
        monitor = new ElectionMonitor(
                division,
                clients.values(),
                gate,
                failureDetector,
                watchdog,
                leadership,
                directory,
                config.startsAtClockTerm(),
                threads);
        transfer = new LeadershipTransfer(division, clients, monitor, failureDetector, threads);
    }

    @Override
    public ReplicaStatus getStatus() {
        DivisionInfo info = division.getInfo();
        TermLog log = leadership.getLog();
        long writeCount = log == null ? 0 : log.getUncommittedWriteCount();
        String leaderId = log == null ? failureDetector.getLiveLeaderId(System.nanoTime()) : config.replicaId();
        TermIndex lastEntry = monitor.getRecentLastEntry();
        return new ReplicaStatus(
                getRole(log != null),
                info.getCurrentTerm(),
                leaderId.isEmpty() ? null : leaderId,
                log == null ? 0 : monitor.countLiveReplicas(),
                clients.size() + 1,
                lastEntry.getTerm(),
                lastEntry.getIndex(),
                info.getLastAppliedIndex(),
                writeCount,
                writeCount >= BACKLOG_WRITE_COUNT);
    }

    @Override
    public StoreContents readContents() {
        return ((StoreStateMachine) division.getStateMachine()).copyTables(division);
    }

    @Override
    public @Nullable ByteString findAppliedValue(int table, long key) {
        return ((StoreStateMachine) division.getStateMachine())
                .readTables(store -> Optional.ofNullable(store.getTable(table).get(key)))
                .orElse(null);
    }

    @Override
    public void stepDown() {
        TermLog log = leadership.getLog();
        if (log != null) {
            threads.execute(() -> {
                try {
                    RatisInternals.becomeFollower(division, log.getTerm());
                } catch (IOException e) {
                    fail(e);
                }
            });
        }
    }

    @Override
    public void callFollower(
            String replicaId,
            long term,
            ByteString request,
            Consumer<ByteString> onReply,
            Consumer<Exception> onError) {
        transfer.callFollower(replicaId, term, request, onReply, onError);
    }

    @Override
    public void sendSurvey(Survey survey, ObjIntConsumer<String> onScore) {
        transfer.sendSurvey(survey, (peerId, score) -> listenerExecutor.execute(() -> onScore.accept(peerId, score)));
    }

    @Override
    public void transferLeadership(String replicaId) {
        checkArgument(clients.containsKey(replicaId), "replicaId %s is not one of %s", replicaId, clients.keySet());
        TermLog log = leadership.endTerm();
        if (log != null) {
            threads.execute(() -> {
                try {
                    transfer.transferTerm(log.getTerm(), replicaId);
                } catch (IOException | RuntimeException e) {
                    fail(e);
                }
            });
        }
    }

    @Override
    public void close() {
        stopRatis();
        IOUtils.cleanup(LOGGER, directory);
    }

    void closeAndDiscardLog() throws IOException {
        try (directory) {
            stopRatis();
            LOGGER.warn(
                    "A forced recovery or a restore has gone on without writes that this replica has. Moved its files to {}, and will copy the data from the leader",
                    directory.quarantine());
        }
    }

    private void stopRatis() {
        boolean wasRunning = !stopped.getAndSet(true);
        disconnect();
        monitor.close();
        watchdog.close();
        if (wasRunning && !clients.isEmpty()) {
            recordStop();
        }
        threads.shutdown();
        try {
            if (!threads.awaitTermination(10, TimeUnit.SECONDS)) {
                LOGGER.warn("Some threads of replica {} have not stopped", config.replicaId());
            }
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
        }
        RatisInternals.stopCacheEviction(division);
        IOUtils.cleanup(LOGGER, server);
    }

    private PeerClient createClient(Member peer) {
        return new PeerClient(peer, incarnation, config.sslContext(), config.certificate(), failureDetector, watchdog);
    }

    /** Uses new connections: the state is final only because Raft's own are closed. */
    private void recordStop() {
        try {
            StopRecords.sendRecord(
                    monitor.getOwnState(),
                    gate.isOpen(),
                    config.peers().stream().map(this::createClient).toList(),
                    threads,
                    STOP_TIMEOUT_FACTOR * failureDetector.getTimeoutNs());
        } catch (IllegalStateException e) {
            LOGGER.warn("The log has failed during this stop, so the next start needs all replicas", e);
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
        }
    }

    private Role getRole(boolean elected) {
        if (stopped.get()) {
            return Role.STOPPED;
        } else if (watchdog.isStalled()) {
            return Role.STALLED;
        } else if (elected) {
            return Role.LEADER;
        } else if (!gate.isOpen()) {
            return Role.RECOVERING;
        }
        return division.getInfo().isFollower() ? Role.FOLLOWER : Role.CANDIDATE;
    }

    private void runMonitor() {
        try {
            if (directory.isRestored()) {
                monitor.skipUnknownTerms();
            }
            SnapshotStore snapshots = (SnapshotStore) division.getStateMachine().getStateMachineStorage();
            peerServer.start(new PeerService(
                    division,
                    directory,
                    snapshots,
                    gate,
                    failureDetector,
                    watchdog,
                    monitor,
                    leadership,
                    this::fail,
                    this::stopDiverged));
            monitor.run();
        } catch (IOException | InterruptedException | RuntimeException e) {
            fail(e);
        }
    }

    private RaftServer startRatisRepairingCorruption() throws IOException {
        try {
            return startRatis();
        } catch (IOException | RuntimeException e) {
            // The peers of a restored replica are empty, so they cannot repair it.
            boolean corrupt = !config.peers().isEmpty()
                    && !directory.isRestored()
                    && Throwables.getCausalChain(e).stream()
                            .noneMatch(cause -> cause instanceof UnsupportedFormatException
                                    || cause instanceof AccessDeniedException
                                    || cause instanceof Error);
            if (!corrupt) {
                throw new IOException("cannot load directory " + config.directory() + ": " + getRootMessage(e), e);
            }
            Path quarantine = directory.quarantine();
            LOGGER.error("Moved unreadable files to {}, and will copy the data from a peer", quarantine, e);
            return startRatis();
        }
    }

    private RaftServer startRatis() throws IOException {
        List<RaftPeer> members = Stream.concat(Stream.of(config.replicaId()), clients.keySet().stream())
                .map(id -> RaftPeer.newBuilder().setId(id).build())
                .toList();
        PeerTransport transport = new PeerTransport(
                config.listenAddress(), clients, gate, directory, watchdog, leadership, tuning, this::fail);
        RaftServer newServer = RaftServer.newBuilder()
                .setServerId(members.get(0).getId())
                .setGroup(RaftGroup.valueOf(RaftGroupId.valueOf(directory.getGroupUuid()), members))
                .setOption(RaftStorage.StartupOption.RECOVER)
                .setProperties(RatisSettings.create(directory.getRaftDirectory(), tuning, !clients.isEmpty()))
                .setParameters(transport.toParameters())
                .setStateMachine(new StoreStateMachine(directory, leadership, tuning, threads, this::fail))
                .build();
        try {
            newServer.start();
            directory.syncDirectories();
            RatisInternals.stopPauseMonitor(newServer);
            checkContiguous(newServer
                    .getDivision(RaftGroupId.valueOf(directory.getGroupUuid()))
                    .getRaftLog());
            return newServer;
        } catch (IOException | RuntimeException e) {
            newServer.close();
            throw e;
        }
    }

    /**
     * Ratis accepts a directory that lacks a snapshot or a segment, and then waits forever for the missing entry. It also
     * keeps an open segment that ends below the snapshot, and then rejects every append.
     */
    private static void checkContiguous(RaftLog log) throws IOException {
        TermIndex lastEntry = log.getLastEntryTermIndex();
        if (lastEntry != null && lastEntry.getIndex() < log.getSnapshotIndex()) {
            throw new IOException("the log ends at entry " + lastEntry.getIndex() + ", below the snapshot's index "
                    + log.getSnapshotIndex());
        }
        for (long index = log.getSnapshotIndex() + 1; index < log.getNextIndex(); index++) {
            if (log.getTermIndex(index) == null) {
                throw new IOException("entry " + index + " is in neither the log nor a snapshot");
            }
        }
    }

    /** May run on any thread, with Ratis's locks held, so it leaves Ratis itself to {@link #close}. */
    private void fail(Exception cause) {
        if (stopped.compareAndSet(false, true)) {
            IOException failure = new IOException(
                    "replica " + config.replicaId() + " in directory " + config.directory() + " failed: "
                            + getRootMessage(cause),
                    cause);
            disconnect();
            listenerExecutor.execute(() -> listener.onFailed(failure));
        }
    }

    private void stopDiverged() {
        if (stopped.compareAndSet(false, true)) {
            disconnect();
            onDiverged.run();
        }
    }

    private void disconnect() {
        leadership.close();
        peerServer.close();
        clients.values().forEach(PeerClient::close);
    }

    private static String getRootMessage(Exception exception) {
        return String.valueOf(Throwables.getRootCause(exception).getMessage());
    }
}
