package io.bulkhead.replication;

import com.google.protobuf.ByteString;
import io.bulkhead.replication.PeerConnection.Frame;
import java.io.IOException;
import java.net.ProtocolException;
import java.util.Arrays;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.apache.ratis.proto.RaftProtos.AppendEntriesReplyProto;
import org.apache.ratis.proto.RaftProtos.AppendEntriesRequestProto;
import org.apache.ratis.proto.RaftProtos.InstallSnapshotReplyProto;
import org.apache.ratis.proto.RaftProtos.InstallSnapshotRequestProto;
import org.apache.ratis.proto.RaftProtos.RaftRpcRequestProto;
import org.apache.ratis.proto.RaftProtos.RequestVoteReplyProto;
import org.apache.ratis.proto.RaftProtos.RequestVoteRequestProto;
import org.apache.ratis.server.RaftServer;
import org.apache.ratis.server.impl.RatisInternals;
import org.apache.ratis.server.protocol.RaftServerProtocol;
import org.apache.ratis.server.protocol.TermIndex;
import org.apache.ratis.thirdparty.com.google.common.primitives.Ints;
import org.apache.ratis.thirdparty.com.google.common.primitives.Longs;
import org.apache.ratis.util.function.CheckedSupplier;

/** Answers the requests of authenticated peers, and passes to Ratis those that the vote gate permits. */
final class PeerService {
    private final RaftServer.Division division;
    private final RaftServerProtocol ratis;
    private final ReplicaDirectory directory;
    private final SnapshotStore snapshots;
    private final VoteGate gate;
    private final FailureDetector failureDetector;
    private final DiskWatchdog watchdog;
    private final ElectionMonitor monitor;
    private final Leadership leadership;
    private final Consumer<Exception> onFailure;
    private final Runnable onDiverged;
    private final StopRecords stopRecords = new StopRecords();

    /** Held until a leader's request is on disk, so that no reply vouches for an entry that is only in memory. */
    private final Object logLock = new Object();

    /** Guarded by logLock. */
    private long syncedTerm;

    PeerService(
            RaftServer.Division division,
            ReplicaDirectory directory,
            SnapshotStore snapshots,
            VoteGate gate,
            FailureDetector failureDetector,
            DiskWatchdog watchdog,
            ElectionMonitor monitor,
            Leadership leadership,
            Consumer<Exception> onFailure,
            Runnable onDiverged) {
        this.division = division;
        // The division runs a request on the calling thread, while the server would hand it to a pool.
        this.ratis = (RaftServerProtocol) division;
        this.directory = directory;
        this.snapshots = snapshots;
        this.gate = gate;
        this.failureDetector = failureDetector;
        this.watchdog = watchdog;
        this.monitor = monitor;
        this.leadership = leadership;
        this.onFailure = onFailure;
        this.onDiverged = onDiverged;
    }

    byte[] handle(String peerId, Frame request) throws IOException {
        byte[] body = request.body();
        return switch (request.type()) {
            case GET_STATE ->
                monitor.getOwnState()
                        .withCallerAtStop(stopRecords.claimRecord(peerId, Longs.fromByteArray(body)))
                        .toByteArray();
            case RECORD_STOP -> recordStop(peerId, body);
            case HEARTBEAT -> acceptHeartbeat(peerId, Longs.fromByteArray(body));
            case SURVEY -> answerSurvey(Survey.parse(body));
            case CALL -> answerCall(body);
            case PAUSE_WARNING -> acceptPauseWarning(peerId);
            case START_ELECTION -> startElection(Longs.fromByteArray(body));
            case REQUEST_VOTE ->
                requestVote(peerId, RequestVoteRequestProto.parseFrom(body)).toByteArray();
            case APPEND_ENTRIES ->
                appendEntries(peerId, AppendEntriesRequestProto.parseFrom(body)).toByteArray();
            case INSTALL_SNAPSHOT ->
                installSnapshot(peerId, InstallSnapshotRequestProto.parseFrom(body))
                        .toByteArray();
            case REPLY, REFUSAL, PROGRESS, RENEW -> throw new ProtocolException(request.type() + " is not a request");
        };
    }

    void onProgress(String peerId) {
        failureDetector.recordProgress(peerId, System.nanoTime());
    }

    void onDisconnected(String peerId) {
        failureDetector.recordDisconnection(peerId);
        monitor.wake();
    }

    /** A refusal makes the leader send a full request, whose reply tells it what has changed. */
    private byte[] acceptHeartbeat(String peerId, long term) throws IOException {
        checkRecoveredInTerm(term);
        failureDetector.recordContact(peerId, System.nanoTime());
        RatisInternals.resetElectionTimer(division);
        return new byte[0];
    }

    private byte[] acceptPauseWarning(String peerId) {
        failureDetector.recordPauseWarning(peerId);
        return new byte[0];
    }

    private byte[] recordStop(String peerId, byte[] body) throws IOException {
        stopRecords.addRecord(
                peerId, Longs.fromByteArray(body), PeerState.parse(Arrays.copyOfRange(body, Long.BYTES, body.length)));
        return new byte[0];
    }

    private byte[] answerSurvey(Survey survey) throws IOException {
        checkRecoveredInTerm(survey.term());
        return Ints.toByteArray(leadership.answerSurvey(survey));
    }

    private byte[] answerCall(byte[] body) throws IOException {
        checkRecoveredInTerm(Longs.fromByteArray(body));
        return leadership
                .answerCall(ByteString.copyFrom(body).substring(Long.BYTES))
                .toByteArray();
    }

    private byte[] startElection(long term) throws IOException {
        checkRecoveredInTerm(term);
        return writeToDisk(() -> {
            directory.checkWritable();
            RatisInternals.startElection(division, term);
            return new byte[0];
        });
    }

    private void checkRecoveredInTerm(long term) throws IOException {
        watchdog.checkNotStalled();
        if (!gate.isOpen() || term != division.getInfo().getCurrentTerm()) {
            throw new IOException("the replica is recovering, or is not in term " + term);
        }
    }

    private RequestVoteReplyProto requestVote(String peerId, RequestVoteRequestProto request) throws IOException {
        checkSender(peerId, request.getServerRequest());
        gate.checkVote(request);
        return writeToDisk(() -> {
            RequestVoteReplyProto reply = ratis.requestVote(request);
            if (reply.getServerReply().getSuccess()) {
                directory.syncLogDirectory();
                failureDetector.recordContact(peerId, System.nanoTime());
            }
            // Ratis ignores a voter with an empty log. The gate is the stronger rule, and lets one survivor lead.
            return reply.toBuilder().clearLastEntry().build();
        });
    }

    private AppendEntriesReplyProto appendEntries(String peerId, AppendEntriesRequestProto request) throws IOException {
        checkSender(peerId, request.getServerRequest());
        Stream<TermIndex> entries = Stream.concat(
                request.hasPreviousLog() ? Stream.of(TermIndex.valueOf(request.getPreviousLog())) : Stream.empty(),
                request.getEntriesList().stream().map(TermIndex::valueOf));
        return serveLeader(peerId, request.getLeaderTerm(), entries, () -> ratis.appendEntries(request));
    }

    private InstallSnapshotReplyProto installSnapshot(String peerId, InstallSnapshotRequestProto request)
            throws IOException {
        checkSender(peerId, request.getServerRequest());
        TermIndex lastEntry = TermIndex.valueOf(request.getSnapshotChunk().getTermIndex());
        return serveLeader(peerId, request.getLeaderTerm(), Stream.of(lastEntry), () -> {
            if (request.getSnapshotChunk().getRequestIndex() == 0
                    && request.getLeaderTerm() >= division.getInfo().getCurrentTerm()) {
                directory.deletePartialSnapshots();
            }
            InstallSnapshotReplyProto reply = ratis.installSnapshot(request);
            if (request.getSnapshotChunk().getDone()) {
                snapshots.refresh();
            }
            return reply;
        });
    }

    /** {@code entries} are those of the leader's log that the request names. */
    private <T> T serveLeader(
            String peerId, long term, Stream<TermIndex> entries, CheckedSupplier<T, IOException> handler)
            throws IOException {
        gate.checkLeader(term);
        return writeToDisk(() -> serveLeaderInOrder(peerId, term, entries, handler));
    }

    private <T> T serveLeaderInOrder(
            String peerId, long term, Stream<TermIndex> entries, CheckedSupplier<T, IOException> handler)
            throws IOException {
        synchronized (logLock) {
            // Before the term, so that it has no entry of a later term than the request's.
            CommittedPrefix committed = CommittedPrefix.read(division);
            if (term < division.getInfo().getCurrentTerm()) {
                return handler.get();
            }
            if (entries.anyMatch(committed::contradicts)) {
                onDiverged.run();
                throw new IOException("the leader's log lacks the committed entry " + committed.lastEntry());
            }
            failureDetector.recordContact(peerId, System.nanoTime());
            failureDetector.setRequestRunning(true);
            try {
                T reply = handler.get();
                if (term != syncedTerm) {
                    directory.syncLogDirectory();
                    syncedTerm = term;
                }
                return reply;
            } finally {
                failureDetector.recordContact(peerId, System.nanoTime());
                failureDetector.setRequestRunning(false);
            }
        }
    }

    /** Ratis throws alike for a request that is out of order and for a full disk, which must stop the replica. */
    private <T> T writeToDisk(CheckedSupplier<T, IOException> operation) throws IOException {
        watchdog.checkNotStalled();
        try {
            return watchdog.watchOperation(operation);
        } catch (IOException | RuntimeException e) {
            try {
                directory.checkWritable();
            } catch (IOException diskFailure) {
                onFailure.accept(diskFailure);
            }
            throw e;
        }
    }

    private static void checkSender(String peerId, RaftRpcRequestProto header) throws ProtocolException {
        String senderId = header.getRequestorId().toStringUtf8();
        if (!senderId.equals(peerId)) {
            throw new ProtocolException("the request names " + senderId + ", but the certificate names " + peerId);
        }
    }
}
