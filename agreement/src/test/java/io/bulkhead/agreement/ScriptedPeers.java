package io.bulkhead.agreement;

import static io.bulkhead.agreement.ScriptedPeers.PEERS;
import static java.util.concurrent.TimeUnit.MILLISECONDS;

import com.google.protobuf.ByteString;
import io.bulkhead.agreement.wire.Certificate;
import io.bulkhead.agreement.wire.Proposal;
import io.bulkhead.agreement.wire.ReplicaMessage;
import io.bulkhead.agreement.wire.SignedInput;
import io.bulkhead.agreement.wire.Statement;
import io.bulkhead.agreement.wire.Status;
import io.bulkhead.agreement.wire.Timing;
import io.bulkhead.replication.StoreContents;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/** Replica 0, whose peers send only what a test tells them to. It records what the replica sends and executes. */
final class ScriptedPeers implements Keyring, Effects, Application {
    static final List<Integer> PEERS = List.of(1, 2, 3);

    private static final long INCARNATION = 7;

    final List<ReplicaMessage> sent = new ArrayList<>();
    boolean hasStarted;
    /** The replica whose key was revoked at time 1, after the last write of replica 0. */
    int revokedReplica = -1;

    long committedAppendCount = -1;

    private final Agreement agreement = new Agreement(
            0, new IndexedDisk(DiskContents.EMPTY), this, this, this, INCARNATION, new Agreement.Settings(""));
    private final Map<Integer, Status.Builder> statuses = new TreeMap<>();
    private Status ownStatus = Status.getDefaultInstance();
    private boolean isWriting;
    private long nowNs;

    ScriptedPeers() {
        PEERS.forEach(peer -> statuses.put(peer, Status.newBuilder().setIncarnation(peer)));
    }

    static Certificate sign(Statement statement, int... signers) {
        Certificate.Builder certificate = Certificate.newBuilder().setStatement(statement);
        for (int signer : signers) {
            certificate
                    .addSignaturesBuilder()
                    .setReplica(signer)
                    .setValue(createSignature(signer, Statements.computeDigest(statement, "")));
        }
        return certificate.build();
    }

    Status.Builder editStatus(int peer) {
        return statuses.get(peer);
    }

    AgreementStatus getAgreementStatus() {
        return agreement.getStatus();
    }

    /** Returns the last status that replica 0 sent. */
    Status getOwnStatus() {
        return ownStatus;
    }

    void sendProposal(int leader, Proposal proposal) {
        agreement.onMessage(
                leader,
                ReplicaMessage.newBuilder()
                        .setGeneration(1)
                        .setProposal(proposal)
                        .build());
        exchangeStatuses();
    }

    /** Runs for 120 ms, in which every peer repeats its status and every write completes. */
    void exchangeStatuses() {
        for (int count = 0; count < 12; count++) {
            nowNs += MILLISECONDS.toNanos(10);
            Timing timing = Timing.newBuilder()
                    .setEchoedIncarnation(INCARNATION)
                    .setEchoedSentNs(nowNs)
                    .setGroupTimeNs(nowNs)
                    .build();
            statuses.forEach((peer, status) -> agreement.onMessage(
                    peer,
                    ReplicaMessage.newBuilder()
                            .setStatus(status.mergeTiming(timing))
                            .build()));
            if (isWriting) {
                isWriting = false;
                agreement.onWritten();
            }
            agreement.step(nowNs, 0);
        }
    }

    private static ByteString createSignature(int signer, ByteString digest) {
        return ByteString.copyFromUtf8(signer + ":").concat(digest);
    }

    @Override
    public ByteString sign(ByteString digest) {
        return createSignature(0, digest);
    }

    @Override
    public boolean wasSignedByReplica(int replica, ByteString digest, ByteString signature) {
        return isSignedByReplica(replica, digest, signature);
    }

    @Override
    public boolean isSignedWithCurrentKey(ByteString ownSignature) {
        return true;
    }

    @Override
    public boolean isSignedByReplica(int replica, ByteString digest, ByteString signature) {
        return signature.equals(createSignature(replica, digest)) && replica != revokedReplica;
    }

    @Override
    public boolean isAuthentic(SignedInput input, ByteString digest) {
        return false;
    }

    @Override
    public void send(int replica, ReplicaMessage message) {
        sent.add(message);
        ownStatus = message.hasStatus() ? message.getStatus() : ownStatus;
    }

    @Override
    public void write(DiskWrite write) {
        isWriting = true;
    }

    @Override
    public void startGeneration(GenerationStart start, StoreContents store) {
        hasStarted = true;
    }

    @Override
    public void executeBatch(OrderedBatch batch) {}

    @Override
    public void onCommitted(long appendCount) {
        committedAppendCount = appendCount;
    }

    @Override
    public void endGeneration() {}

    @Override
    public void onLeadershipChanged(boolean isLeader) {}

    @Override
    public boolean isReadyForBatch() {
        return true;
    }

    @Override
    public boolean isOverloaded() {
        return false;
    }

    @Override
    public boolean hasWork() {
        return false;
    }

    @Override
    public ByteString takeLeaderData() {
        return ByteString.EMPTY;
    }
}
