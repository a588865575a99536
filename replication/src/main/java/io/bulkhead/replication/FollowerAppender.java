package io.bulkhead.replication;

import java.io.IOException;
import java.util.Collection;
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
import org.apache.ratis.proto.RaftProtos.LogEntryProto;
import org.apache.ratis.proto.RaftProtos.RaftRpcRequestProto;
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
import org.apache.ratis.util.ProtoUtils;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The leader's thread for one follower. Unlike Ratis's own appenders, it assumes nothing about the follower's log
 * after a lost connection, and so repairs a follower that returns with an old or empty disk.
 *
 * <p>Only the followers that a majority needs get each entry at once. The others get entries with a later heartbeat,
 * or as soon as a commit is late, which saves a third of the group's work under load.
 */
final class FollowerAppender extends LogAppenderBase {
    private static final Logger LOGGER = LoggerFactory.getLogger(FollowerAppender.class);
    private static final long RETRY_DELAY_MS = 50;

    /** How long an entry may stay uncommitted before it goes to the followers that the majority did not seem to need. */
    private static final long HEDGE_DELAY_NS = TimeUnit.MILLISECONDS.toNanos(30);

    /** A request through Ratis costs five times as much as a heartbeat, so only one heartbeat in this many carries a few changes. */
    private static final int HEARTBEATS_PER_UPDATE = 10;

    private static final int MAX_UNANNOUNCED_ENTRY_COUNT = 16;

    private final PeerClient client;
    private final Collection<FollowerInfo> allFollowers;
    private final long term;
    private final RaftRpcRequestProto header;
    private final Leadership leadership;
    private final long heartbeatIntervalNs;
    private final Consumer<Exception> onFailure;
    private volatile @Nullable Thread thread;

    /** Whether the follower is known to have the entry before the next one to send. */
    private boolean logsMatch = true;

    private boolean reachable = true;

    /** The entries before this index are sent without delay, even if the majority does not need this follower. */
    private long dueIndex;

    private long announcedCommitIndex = RaftLog.INVALID_LOG_INDEX;
    private int heartbeatCount;
    private volatile boolean awaitingEntries;

    /** The commit index in the last request that the follower accepted. */
    private long deliveredCommitIndex = RaftLog.INVALID_LOG_INDEX;

    FollowerAppender(
            RaftServer.Division division,
            LeaderState leaderState,
            FollowerInfo follower,
            Collection<FollowerInfo> allFollowers,
            PeerClient client,
            Leadership leadership,
            Tuning tuning,
            Consumer<Exception> onFailure) {
        super(division, leaderState, follower);
        this.client = client;
        this.allFollowers = allFollowers;
        this.term = division.getInfo().getCurrentTerm();
        this.header = RaftRpcRequestProto.newBuilder()
                .setRaftGroupId(ProtoUtils.toRaftGroupIdProtoBuilder(
                        division.getMemberId().getGroupId()))
                .setRequestorId(division.getId().toByteString())
                .setReplyId(follower.getId().toByteString())
                .build();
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
                if (idleNs <= 0) {
                    heartbeatDueNs = System.nanoTime() + heartbeatIntervalNs;
                    updateDueIndexes();
                    sendNext(HeapMonitor.isFullCollectionNear());
                } else if (!logsMatch || getFollower().getNextIndex() < dueIndex) {
                    sendNext(false);
                } else {
                    awaitDueEntries(idleNs);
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
        if (awaitingEntries && hasAppendEntries()) {
            LockSupport.unpark(thread);
        }
    }

    /** Does not wait for the thread: Ratis would wait while holding a lock that the thread may need in order to exit. */
    @Override
    public CompletableFuture<LifeCycle.State> stopAsync() {
        var unused = super.stopAsync();
        client.abortCallBy(thread);
        // The term's event thread notices the end of the term only with its next event, and would otherwise leak.
        getLeaderState().onFollowerSuccessAppendEntries(getFollower());
        return CompletableFuture.completedFuture(LifeCycle.State.CLOSED);
    }

    @Override
    public long getCallId() {
        return CallId.get();
    }

    @Override
    public Comparator<Long> getCallIdComparator() {
        return CallId.getComparator();
    }

    /** A follower applies entries when it learns of their commit, which is cheaper in bulk. */
    private void updateDueIndexes() {
        if (heartbeatCount++ % HEARTBEATS_PER_UPDATE == 0
                || getRaftLog().getNextIndex() - announcedCommitIndex > MAX_UNANNOUNCED_ENTRY_COUNT) {
            announcedCommitIndex = getRaftLog().getLastCommittedIndex();
            dueIndex = getRaftLog().getNextIndex();
        }
    }

    private void awaitDueEntries(long timeoutNs) {
        awaitingEntries = true;
        long endIndex = getRaftLog().getNextIndex();
        if (getFollower().getNextIndex() >= endIndex) {
            LockSupport.parkNanos(timeoutNs);
            awaitingEntries = false;
            return;
        }
        awaitingEntries = false;
        // A leader that has ended its term is waiting for its successor to catch up.
        if (!isNeededForMajority() && leadership.getLog() != null) {
            long deadlineNs = System.nanoTime() + Math.min(timeoutNs, HEDGE_DELAY_NS);
            while (deadlineNs - System.nanoTime() > 0 && isRunning()) {
                LockSupport.parkNanos(deadlineNs - System.nanoTime());
            }
            if (getRaftLog().getLastCommittedIndex() >= endIndex - 1) {
                return;
            }
        }
        dueIndex = endIndex;
    }

    /** The followers with the longest logs are needed, and of equal ones those with the lowest IDs. */
    private boolean isNeededForMajority() {
        long matchIndex = getFollower().getMatchIndex();
        int betterCount = 0;
        for (FollowerInfo other : allFollowers) {
            long lead = other.getMatchIndex() - matchIndex;
            if (lead > 0 || (lead == 0 && other.getId().toString().compareTo(client.getPeerId()) < 0)) {
                betterCount++;
            }
        }
        return matchIndex == RaftLog.INVALID_LOG_INDEX || betterCount < (allFollowers.size() + 1) / 2;
    }

    private void sendNext(boolean expectsPause) throws RaftLogIOException, InterruptedException {
        try {
            if (expectsPause) {
                client.sendPauseWarning();
            }
            SnapshotInfo snapshot = shouldInstallSnapshot();
            if (logsMatch
                    && deliveredCommitIndex == announcedCommitIndex
                    && getFollower().getMatchIndex() >= dueIndex - 1) {
                // With nothing new to tell, a heartbeat can bypass Ratis on both sides.
                client.sendHeartbeat(term);
            } else if (snapshot == null) {
                sendEntries();
            } else {
                sendSnapshot(snapshot);
            }
            // Ratis deposes a leader whose followers seem not to answer.
            getFollower().updateLastRpcResponseTime();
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
            dueIndex = getRaftLog().getNextIndex();
            TimeUnit.MILLISECONDS.sleep(RETRY_DELAY_MS);
        }
    }

    private void sendEntries() throws IOException {
        FollowerInfo follower = getFollower();
        long firstIndex = follower.getNextIndex();
        AppendEntriesRequestProto request = createRequest(firstIndex);
        AppendEntriesReplyProto reply = client.appendEntries(request);
        switch (reply.getResult()) {
            case SUCCESS -> {
                logsMatch = true;
                deliveredCommitIndex = request.getLeaderCommit();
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

    /** The request has no entries until the logs are known to match. */
    private AppendEntriesRequestProto createRequest(long firstIndex) throws IOException {
        AppendEntriesRequestProto.Builder request =
                AppendEntriesRequestProto.newBuilder().setServerRequest(header).setLeaderTerm(term);
        if (firstIndex > RaftLog.LEAST_VALID_LOG_INDEX) {
            request.setPreviousLog(
                    requirePresent(getPrevious(firstIndex), firstIndex - 1).toProto());
        }
        long endIndex = logsMatch ? getRaftLog().getNextIndex() : firstIndex;
        long byteCount = 0;
        for (long index = firstIndex; index < endIndex && byteCount < EntryCodec.MAX_PAYLOAD_BYTES; index++) {
            LogEntryProto entry = requirePresent(getRaftLog().get(index), index);
            byteCount += entry.getSerializedSize();
            request.addEntries(entry);
        }
        // Only a later leader truncates this log, so what was read before this check belongs to this term's log.
        if (getServer().getInfo().getCurrentTerm() != term) {
            throw new IOException("term " + term + " has ended");
        }
        return request.setLeaderCommit(Math.min(announcedCommitIndex, firstIndex + request.getEntriesCount() - 1))
                .build();
    }

    private static <T> T requirePresent(@Nullable T entry, long index) throws IOException {
        if (entry == null) {
            throw new IOException("entry " + index + " was purged");
        }
        return entry;
    }

    private void sendSnapshot(SnapshotInfo snapshot) throws IOException {
        LOGGER.info("Sending the snapshot at index {} to {}", snapshot.getIndex(), getFollowerId());
        for (InstallSnapshotRequestProto chunk :
                newInstallSnapshotRequests(UUID.randomUUID().toString(), snapshot)) {
            InstallSnapshotReplyProto reply = client.installSnapshot(chunk);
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
