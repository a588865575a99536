package io.bulkhead.replication;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.Collection;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Consumer;
import java.util.function.Function;
import org.apache.ratis.proto.RaftProtos.LogEntryProto;
import org.apache.ratis.protocol.Message;
import org.apache.ratis.protocol.RaftGroupId;
import org.apache.ratis.server.RaftServer;
import org.apache.ratis.server.protocol.TermIndex;
import org.apache.ratis.server.storage.RaftStorage;
import org.apache.ratis.statemachine.TransactionContext;
import org.apache.ratis.statemachine.impl.BaseStateMachine;
import org.apache.ratis.statemachine.impl.SingleFileSnapshotInfo;
import org.apache.ratis.thirdparty.com.google.protobuf.ByteString;
import org.apache.ratis.util.LifeCycle;
import org.jspecify.annotations.Nullable;

/** Applies committed entries to the store, on Ratis's updater thread, and takes snapshots on another thread. */
final class StoreStateMachine extends BaseStateMachine {
    private static final long SNAPSHOT_POLL_INTERVAL_MS = 1_000;

    private static final long APPLY_POLL_INTERVAL_NS = 1_000_000;
    private static final CompletableFuture<Message> EMPTY_REPLY = CompletableFuture.completedFuture(Message.EMPTY);

    private final ReplicaDirectory directory;
    private final SnapshotStore snapshots;
    private final Leadership leadership;
    private final SnapshotPolicy snapshotPolicy;
    private final Executor backgroundExecutor;
    private final Consumer<Exception> onFailure;
    private final AtomicBoolean snapshotRunning = new AtomicBoolean();

    /** Guards {@code tables}, {@code tablesPosition} and {@code snapshotPolicy}. */
    private final Object applyLock = new Object();

    private volatile LifeCycle.State state = LifeCycle.State.RUNNING;

    private volatile Tables tables = new Tables();
    private EntryCodec codec = new EntryCodec();

    /** The last entry that {@code tables} includes, or null if the latest snapshot includes it too. */
    private @Nullable TermIndex tablesPosition;

    StoreStateMachine(
            ReplicaDirectory directory,
            Leadership leadership,
            Tuning tuning,
            Executor backgroundExecutor,
            Consumer<Exception> onFailure) {
        this.directory = directory;
        snapshots = new SnapshotStore(directory);
        this.leadership = leadership;
        snapshotPolicy = new SnapshotPolicy(tuning);
        this.backgroundExecutor = backgroundExecutor;
        this.onFailure = onFailure;
    }

    @Override
    public void initialize(RaftServer server, RaftGroupId groupId, RaftStorage storage) throws IOException {
        super.initialize(server, groupId, storage);
        reinitialize();
        scheduleSnapshotPoll();
    }

    @Override
    public void pause() {
        state = LifeCycle.State.PAUSED;
    }

    @Override
    public void reinitialize() throws IOException {
        snapshots.refresh();
        SingleFileSnapshotInfo snapshot = snapshots.getLatestSnapshot();
        if (snapshot != null) {
            synchronized (applyLock) {
                tables = SnapshotStore.read(snapshot.getFile().getPath());
                tablesPosition = null;
                snapshotPolicy.recordSnapshotStart();
                snapshotPolicy.recordSnapshotSize(snapshot.getFile().getFileSize());
            }
            codec = new EntryCodec();
            setLastAppliedTermIndex(snapshot.getTermIndex());
        }
        state = LifeCycle.State.RUNNING;
    }

    @Override
    public LifeCycle.State getLifeCycleState() {
        return state;
    }

    @Override
    public SnapshotStore getStateMachineStorage() {
        return snapshots;
    }

    @Override
    public CompletableFuture<Message> applyTransaction(TransactionContext transaction) {
        LogEntryProto entry = transaction.getLogEntry();
        TermIndex position = TermIndex.valueOf(entry);
        ByteString data = entry.getStateMachineLogEntry().getLogData();
        leadership.onCommitted(position);

        try {
            synchronized (applyLock) {
                snapshotPolicy.recordEntry(data.size());
                if (codec.apply(entry.getTerm(), data, tables)) {
                    tablesPosition = position;
                    if (snapshotPolicy.isOverdue()) {
                        startSnapshot();
                    }
                }
            }
        } catch (IOException e) {
            onFailure.accept(e);
            throw new UncheckedIOException(e);
        }
        updateLastAppliedTermIndex(position);
        return EMPTY_REPLY;
    }

    /** May be called on any thread. Commit callbacks do not wait for their entries to be applied, so this does. */
    Tables copyTables(RaftServer.Division division) {
        long commitIndex = division.getRaftLog().getLastCommittedIndex();
        while (getLastAppliedTermIndex().getIndex() < commitIndex) {
            if (!division.getInfo().isAlive()) {
                throw new IllegalStateException("the replica stopped before it applied entry " + commitIndex);
            }
            LockSupport.parkNanos(APPLY_POLL_INTERVAL_NS);
        }
        synchronized (applyLock) {
            return tables.copy();
        }
    }

    /** May be called on any thread. */
    <T> T readTables(Function<StoreContents, T> reader) {
        synchronized (applyLock) {
            return reader.apply(tables);
        }
    }

    /** Called for the entry that starts each term, so all entries of earlier terms have been applied. */
    @Override
    public void notifyTermIndexUpdated(long term, long index) {
        super.notifyTermIndexUpdated(term, index);
        try {
            leadership.startTermIfLeader(getDivision(), term, tables);
        } catch (IOException e) {
            onFailure.accept(e);
        }
    }

    /** Ratis's log writer calls this before it counts the entries up to {@code logIndex} as durable. */
    @Override
    public CompletableFuture<Void> flush(long logIndex) {
        try {
            directory.syncNewSegments();
            return CompletableFuture.completedFuture(null);
        } catch (IOException e) {
            return CompletableFuture.failedFuture(e);
        }
    }

    @Override
    public CompletableFuture<Void> truncate(long logIndex) {
        directory.recordTruncation();
        return CompletableFuture.completedFuture(null);
    }

    @Override
    public void notifyNotLeader(Collection<TransactionContext> pendingEntries) {
        leadership.endTerm();
    }

    @Override
    public void notifyLogFailed(Throwable cause, @Nullable LogEntryProto entry) {
        onFailure.accept(new IOException("cannot write the log", cause));
    }

    /** The polls end when {@code backgroundExecutor} shuts down. */
    private void scheduleSnapshotPoll() {
        CompletableFuture.delayedExecutor(SNAPSHOT_POLL_INTERVAL_MS, TimeUnit.MILLISECONDS, backgroundExecutor)
                .execute(() -> {
                    synchronized (applyLock) {
                        if (snapshotPolicy.pollIsDue()) {
                            startSnapshot();
                        }
                    }
                    scheduleSnapshotPoll();
                });
    }

    private void startSnapshot() {
        TermIndex position = tablesPosition;
        if (position != null && snapshotRunning.compareAndSet(false, true)) {
            tablesPosition = null;
            snapshotPolicy.recordSnapshotStart();
            Tables copy = tables.copy();
            backgroundExecutor.execute(() -> saveSnapshot(copy, position));
        }
    }

    private void saveSnapshot(Tables contents, TermIndex position) {
        try {
            long snapshotBytes = snapshots.write(contents);
            synchronized (applyLock) {
                snapshotPolicy.recordSnapshotSize(snapshotBytes);
            }
            RaftServer.Division division = getDivision();
            SingleFileSnapshotInfo previous;
            // Ratis holds this lock while it replaces the snapshot directory with one from the leader.
            synchronized (division) {
                previous = snapshots.getLatestSnapshot();
                snapshots.publish(position);
                if (previous != null) {
                    // The entries between the two snapshots stay, so that a slow follower rarely needs a snapshot.
                    var unused = division.getRaftLog().purge(previous.getIndex());
                }
            }
            snapshotRunning.set(false);
        } catch (IOException | RuntimeException e) {
            onFailure.accept(new IOException("cannot write the snapshot at index " + position.getIndex(), e));
        }
    }

    private RaftServer.Division getDivision() throws IOException {
        return getServer().join().getDivision(getGroupId());
    }
}
