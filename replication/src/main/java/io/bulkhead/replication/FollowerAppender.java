package io.bulkhead.replication;

import java.io.IOException;
import java.util.Comparator;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Consumer;
import org.apache.ratis.proto.RaftProtos.AppendEntriesReplyProto;
import org.apache.ratis.proto.RaftProtos.AppendEntriesRequestProto;
import org.apache.ratis.proto.RaftProtos.InstallSnapshotReplyProto;
import org.apache.ratis.proto.RaftProtos.InstallSnapshotRequestProto;
import org.apache.ratis.proto.RaftProtos.InstallSnapshotResult;
import org.apache.ratis.rpc.CallId;
import org.apache.ratis.server.RaftServer;
import org.apache.ratis.server.leader.FollowerInfo;
import org.apache.ratis.server.leader.LeaderState;
import org.apache.ratis.server.leader.LogAppenderBase;
import org.apache.ratis.server.protocol.TermIndex;
import org.apache.ratis.server.raftlog.RaftLog;
import org.apache.ratis.server.raftlog.RaftLogIOException;
import org.apache.ratis.statemachine.SnapshotInfo;
import org.apache.ratis.util.LifeCycle;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The leader's thread for one follower. Unlike Ratis's own appenders, it assumes nothing about the follower's log
 * after a lost connection, and so repairs a follower that returns with an old or empty disk.
 */
final class FollowerAppender extends LogAppenderBase {
    private static final Logger LOGGER = LoggerFactory.getLogger(FollowerAppender.class);
    private static final long RETRY_DELAY_MS = 50;

    private final PeerClient client;
    private final Leadership leadership;
    private final long heartbeatIntervalNs;
    private final Consumer<Exception> onFailure;
    private volatile @Nullable Thread thread;

    /** Whether the follower is known to have the entry before the next one to send. */
    private boolean logsMatch = true;

    private boolean reachable = true;

    FollowerAppender(
            RaftServer.Division division,
            LeaderState leaderState,
            FollowerInfo follower,
            PeerClient client,
            Leadership leadership,
            Tuning tuning,
            Consumer<Exception> onFailure) {
        super(division, leaderState, follower);
        this.client = client;
        this.leadership = leadership;
        this.heartbeatIntervalNs = tuning.heartbeatInterval().toNanos();
        this.onFailure = onFailure;
    }

    @Override
    public void run() throws InterruptedException {
        thread = Thread.currentThread();
        forgetProgress();
        long heartbeatDueNs = System.nanoTime();
        try {
            while (isRunning()) {
                long idleNs = heartbeatDueNs - System.nanoTime();
                if (idleNs > 0 && logsMatch && !hasAppendEntries()) {
                    LockSupport.parkNanos(idleNs);
                } else {
                    heartbeatDueNs = System.nanoTime() + heartbeatIntervalNs;
                    sendNext();
                }
            }
        } catch (RaftLogIOException e) {
            if (isRunning()) {
                onFailure.accept(new IOException("cannot read the log", e));
            }
        }
    }

    /**
     * Ratis calls this after each append and each commit. Its own signals, to this thread and to the thread that
     * applies entries, are lost if they come just before the wait, which would stall a commit for 100 ms or more.
     */
    @Override
    public void notifyLogAppender() {
        RaftLog log = getRaftLog();
        if (!log.isOpened()) {
            return;
        }
        TermIndex committed = log.getTermIndex(log.getLastCommittedIndex());
        if (committed != null) {
            leadership.onCommitted(committed);
        }
        if (hasAppendEntries()) {
            LockSupport.unpark(thread);
        }
    }

    /** Does not wait for the thread: Ratis would wait while holding a lock that the thread may need in order to exit. */
    @Override
    public CompletableFuture<LifeCycle.State> stopAsync() {
        var unused = super.stopAsync();
        client.abortCallBy(thread);
        return CompletableFuture.completedFuture(LifeCycle.State.CLOSED);
    }

    /** Keeps Ratis from sending a heartbeat in place of entries, since {@link #run} schedules the heartbeats. */
    @Override
    public long getHeartbeatWaitTimeMs() {
        return Integer.MAX_VALUE;
    }

    @Override
    public long getCallId() {
        return CallId.get();
    }

    @Override
    public Comparator<Long> getCallIdComparator() {
        return CallId.getComparator();
    }

    private void sendNext() throws RaftLogIOException, InterruptedException {
        try {
            SnapshotInfo snapshot = shouldInstallSnapshot();
            if (snapshot == null) {
                sendEntries();
            } else {
                sendSnapshot(snapshot);
            }
            if (!reachable) {
                reachable = true;
                LOGGER.info("Replicating to {} again", getFollowerId());
            }
        } catch (RaftLogIOException e) {
            throw e;
        } catch (IOException | RuntimeException e) {
            // Ratis throws unchecked exceptions when a purge or the end of the term overtakes a read of the log.
            if (reachable && isRunning()) {
                reachable = false;
                LOGGER.warn("Cannot replicate to {}: {}", getFollowerId(), e.toString());
            }
            forgetProgress();
            // Probing from the end of the log finds the follower's position without reading a snapshot for nothing.
            getFollower().setNextIndex(getRaftLog().getLastCommittedIndex() + 1);
            logsMatch = false;
            TimeUnit.MILLISECONDS.sleep(RETRY_DELAY_MS);
        }
    }

    private void sendEntries() throws IOException {
        FollowerInfo follower = getFollower();
        long firstIndex = follower.getNextIndex();
        AppendEntriesRequestProto request =
                newAppendEntriesRequest(CallId.getAndIncrement(), !logsMatch || !hasAppendEntries());
        if (request == null || (!request.hasPreviousLog() && firstIndex > RaftLog.LEAST_VALID_LOG_INDEX)) {
            throw new IOException("the entry before index " + firstIndex + " was purged");
        }
        AppendEntriesReplyProto reply = client.appendEntries(request);
        follower.updateLastRpcResponseTime();
        switch (reply.getResult()) {
            case SUCCESS -> {
                logsMatch = true;
                long nextIndex = firstIndex + request.getEntriesCount();
                follower.updateNextIndex(nextIndex);
                if (follower.updateMatchIndex(nextIndex - 1)) {
                    getLeaderState().onFollowerSuccessAppendEntries(follower);
                }
            }
            case INCONSISTENCY -> {
                logsMatch = false;
                forgetProgress();
                follower.setNextIndex(
                        Math.min(reply.getNextIndex(), getRaftLog().getNextIndex()));
            }
            default -> rejectReply(reply.getResult(), reply.getTerm());
        }
    }

    private void sendSnapshot(SnapshotInfo snapshot) throws IOException {
        LOGGER.info("Sending the snapshot at index {} to {}", snapshot.getIndex(), getFollowerId());
        for (InstallSnapshotRequestProto chunk :
                newInstallSnapshotRequests(UUID.randomUUID().toString(), snapshot)) {
            InstallSnapshotReplyProto reply = client.installSnapshot(chunk);
            getFollower().updateLastRpcResponseTime();
            if (reply.getResult() != InstallSnapshotResult.SUCCESS
                    && reply.getResult() != InstallSnapshotResult.ALREADY_INSTALLED) {
                rejectReply(reply.getResult(), reply.getTerm());
            }
        }
        getFollower().setNextIndex(snapshot.getIndex() + 1);
        logsMatch = false;
    }

    private void rejectReply(Object result, long followerTerm) throws IOException {
        onFollowerTerm(followerTerm);
        throw new IOException("it answered " + result + " in term " + followerTerm);
    }

    /** Setting the snapshot index is the only way to lower the match index. It overwrites the next index too. */
    private void forgetProgress() {
        long nextIndex = getFollower().getNextIndex();
        getFollower().setSnapshotIndex(RaftLog.INVALID_LOG_INDEX);
        getFollower().setNextIndex(nextIndex);
    }
}
