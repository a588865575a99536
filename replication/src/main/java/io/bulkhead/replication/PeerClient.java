package io.bulkhead.replication;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.bulkhead.replication.PeerConnection.Frame;
import io.bulkhead.replication.PeerConnection.FrameType;
import java.io.IOException;
import java.io.InterruptedIOException;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.net.SocketTimeoutException;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.ReentrantLock;
import java.util.function.Supplier;
import javax.net.ssl.SSLContext;
import org.apache.ratis.proto.RaftProtos.AppendEntriesReplyProto;
import org.apache.ratis.proto.RaftProtos.AppendEntriesRequestProto;
import org.apache.ratis.proto.RaftProtos.InstallSnapshotReplyProto;
import org.apache.ratis.proto.RaftProtos.InstallSnapshotRequestProto;
import org.apache.ratis.proto.RaftProtos.RequestVoteReplyProto;
import org.apache.ratis.proto.RaftProtos.RequestVoteRequestProto;
import org.apache.ratis.thirdparty.com.google.common.primitives.Bytes;
import org.apache.ratis.thirdparty.com.google.common.primitives.Ints;
import org.apache.ratis.thirdparty.com.google.common.primitives.Longs;
import org.jspecify.annotations.Nullable;

/** Makes one call at a time to one peer, on the caller's thread, over a connection that it opens when needed. */
final class PeerClient {
    /** In election timeouts. Generous, since a call may include a handshake in a cold JVM and an fsync. */
    private static final int CALL_TIMEOUT_FACTOR = 5;

    /** In election timeouts. A candidate that lacks a majority waits this long for a silent peer. */
    private static final int VOTE_TIMEOUT_FACTOR = 2;

    /** {@code timeoutNs} limits the time without progress, so that a large request survives a slow link. */
    private record Call(Thread thread, long timeoutNs, long progressNs) {}

    private final Member peer;
    private final long incarnation;
    private final SSLContext sslContext;
    private final Supplier<?> certificate;
    private final FailureDetector failureDetector;
    private final DiskWatchdog watchdog;
    private final ReentrantLock callLock = new ReentrantLock(true);

    // Guarded by callLock.
    private @Nullable PeerConnection connection;
    private Object presentedCertificate;
    private boolean isRenewalRequested;

    // Guarded by this.
    private Socket socket = new Socket();

    /** Stays open until the peer has its replacement, since a follower would take its end for that of the leader. */
    private Socket renewedSocket = new Socket();

    private @Nullable Call currentCall;
    private boolean closed;

    private volatile long lastReplyNs = System.nanoTime();

    /** {@code incarnation} is a random number that names this run of the calling replica. */
    PeerClient(
            Member peer,
            long incarnation,
            SSLContext sslContext,
            Supplier<?> certificate,
            FailureDetector failureDetector,
            DiskWatchdog watchdog) {
        this.peer = peer;
        this.incarnation = incarnation;
        this.sslContext = sslContext;
        this.certificate = certificate;
        presentedCertificate = certificate.get();
        this.failureDetector = failureDetector;
        this.watchdog = watchdog;
    }

    String getPeerId() {
        return peer.id();
    }

    long getLastReplyNs() {
        return lastReplyNs;
    }

    PeerState getState() throws IOException {
        return PeerState.parse(call(FrameType.GET_STATE, Longs.toByteArray(incarnation), CALL_TIMEOUT_FACTOR));
    }

    void recordStop(PeerState state) throws IOException {
        call(
                FrameType.RECORD_STOP,
                Bytes.concat(Longs.toByteArray(incarnation), state.toByteArray()),
                CALL_TIMEOUT_FACTOR);
    }

    /** Throws unless the peer follows the leader of {@code term} and has recovered. */
    void sendHeartbeat(long term) throws IOException {
        call(FrameType.HEARTBEAT, Longs.toByteArray(term), CALL_TIMEOUT_FACTOR);
    }

    void sendPauseWarning() throws IOException {
        call(FrameType.PAUSE_WARNING, new byte[0], CALL_TIMEOUT_FACTOR);
    }

    int sendSurvey(Survey survey) throws IOException {
        return Ints.fromByteArray(call(FrameType.SURVEY, survey.toByteArray(), CALL_TIMEOUT_FACTOR));
    }

    byte[] callListener(long term, byte[] request) throws IOException {
        return call(FrameType.CALL, Bytes.concat(Longs.toByteArray(term), request), CALL_TIMEOUT_FACTOR);
    }

    /** Makes a follower in {@code term} a candidate in the next term. */
    void requestElection(long term) throws IOException {
        call(FrameType.START_ELECTION, Longs.toByteArray(term), VOTE_TIMEOUT_FACTOR);
    }

    RequestVoteReplyProto requestVote(RequestVoteRequestProto request) throws IOException {
        return RequestVoteReplyProto.parseFrom(
                call(FrameType.REQUEST_VOTE, request.toByteArray(), VOTE_TIMEOUT_FACTOR));
    }

    AppendEntriesReplyProto appendEntries(AppendEntriesRequestProto request) throws IOException {
        return AppendEntriesReplyProto.parseFrom(
                call(FrameType.APPEND_ENTRIES, request.toByteArray(), CALL_TIMEOUT_FACTOR));
    }

    InstallSnapshotReplyProto installSnapshot(InstallSnapshotRequestProto request) throws IOException {
        return InstallSnapshotReplyProto.parseFrom(
                call(FrameType.INSTALL_SNAPSHOT, request.toByteArray(), CALL_TIMEOUT_FACTOR));
    }

    /** Enforces the timeout of the current call. A socket's own timeout would not cover a blocked write. */
    synchronized void abortOverdueCall() {
        if (currentCall != null && System.nanoTime() - currentCall.progressNs() > currentCall.timeoutNs()) {
            PeerConnection.abort(socket);
        }
    }

    synchronized void abortCallBy(@Nullable Thread thread) {
        if (currentCall != null && currentCall.thread().equals(thread)) {
            PeerConnection.abort(socket);
        }
    }

    synchronized void close() {
        closed = true;
        PeerConnection.abort(socket);
    }

    private byte[] call(FrameType type, byte[] body, int timeoutFactor) throws IOException {
        long timeoutNs = timeoutFactor * failureDetector.getTimeoutNs();
        Call call = new Call(Thread.currentThread(), timeoutNs, System.nanoTime());
        try {
            if (!callLock.tryLock(timeoutNs, TimeUnit.NANOSECONDS)) {
                throw new SocketTimeoutException(peer.id() + " has not answered an earlier request");
            }
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
            throw new InterruptedIOException("interrupted while waiting to call " + peer.id());
        }
        Frame reply;
        try {
            reply = exchange(startCall(call), type, body);
        } finally {
            synchronized (this) {
                currentCall = null;
                PeerConnection.abort(renewedSocket);
            }
            callLock.unlock();
        }
        if (reply.type() != FrameType.REPLY) {
            throw new IOException(peer.id() + " refused " + type + ": " + new String(reply.body(), UTF_8));
        }
        lastReplyNs = System.nanoTime();
        return reply.body();
    }

    private synchronized Socket startCall(Call call) throws IOException {
        if (closed) {
            throw new IOException("the replica has stopped");
        }
        if (watchdog.isStalled()) {
            // A follower looks for a new leader as soon as the connection closes.
            PeerConnection.abort(socket);
            throw new IOException("this replica's disk is stalled");
        }
        if (socket.isClosed() || isRenewalRequested || !presentedCertificate.equals(certificate.get())) {
            renewedSocket = socket;
            socket = new Socket();
            connection = null;
            presentedCertificate = certificate.get();
            isRenewalRequested = false;
        }
        currentCall = call;
        return socket;
    }

    private synchronized void recordProgress() {
        lastReplyNs = System.nanoTime();
        if (currentCall != null) {
            currentCall = new Call(currentCall.thread(), currentCall.timeoutNs(), lastReplyNs);
        }
    }

    private Frame exchange(Socket callSocket, FrameType type, byte[] body) throws IOException {
        try {
            if (connection == null) {
                // Resolved on each attempt, since a replacement may have the same name and a new address.
                InetSocketAddress address = peer.address().get();
                callSocket.connect(new InetSocketAddress(address.getHostString(), address.getPort()));
                connection = new PeerConnection(callSocket, sslContext, true, Set.of(peer.id()));
            }
            connection.write(type, body, this::recordProgress);
            Frame frame = connection.read(this::recordProgress);
            while (frame.type() == FrameType.PROGRESS || frame.type() == FrameType.RENEW) {
                isRenewalRequested |= frame.type() == FrameType.RENEW;
                recordProgress();
                frame = connection.read(this::recordProgress);
            }
            return frame;
        } catch (IOException | RuntimeException e) {
            PeerConnection.abort(callSocket);
            throw e;
        }
    }
}
