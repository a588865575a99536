package io.bulkhead.agreement;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import com.google.protobuf.ByteString;
import io.bulkhead.agreement.wire.Certificate;
import io.bulkhead.agreement.wire.Digests;
import io.bulkhead.agreement.wire.Proposal;
import io.bulkhead.agreement.wire.ReplicaMessage;
import io.bulkhead.agreement.wire.SignedInput;
import io.bulkhead.agreement.wire.Statement.Kind;
import io.bulkhead.agreement.wire.Status;
import java.util.LinkedHashSet;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** One replica's part in one generation: it connects the ordering of batches to their execution. */
final class Generation {
    private static final long OFFER_INTERVAL_NS = MILLISECONDS.toNanos(20);

    /** Several views have failed by then, so too few replicas take part in the generation. */
    private static final long MAX_STALL_NS = SECONDS.toNanos(10);

    /** Bounds the CPU that a peer's forged inputs can use. */
    private static final long FORGERY_PENALTY_NS = MILLISECONDS.toNanos(20);

    final Views views;
    final InputPool pool;
    final Execution execution;
    final LeaderMonitor monitor;
    private final Peers peers;
    private final BatchLog log;
    private final Voter voter;
    private final Proposer proposer;
    private final Certificate promise;
    private final long[] penaltyEndNs = new long[Quorums.REPLICA_COUNT];
    private long offeredNs;
    private long stallNs;
    private long lastCommittedIndex;

    /** The store must have the generation's number on disk. */
    Generation(long number, Replica replica, Application application, boolean isRestarted) {
        peers = replica.peers();
        views = new Views(number, peers, replica.certifier(), isRestarted);
        pool = new InputPool(number, peers, replica.keyring());
        log = new BatchLog(number, peers, pool);
        execution = new Execution(replica, views, pool, log, application, isRestarted);
        voter = new Voter(replica, views, pool, log);
        proposer = new Proposer(replica, views, pool, log, execution);
        monitor = new LeaderMonitor(replica, views, pool, log);
        Position tip = Position.ofTip(replica.store().getDurableState().getTip());
        promise = replica.certifier().sign(Statements.createPromise(Kind.GENERATION_PROMISE, number, 0, tip));
    }

    long getNumber() {
        return views.generation;
    }

    long getNextStepNs() {
        return proposer.getNextStepNs();
    }

    boolean isWaitingForInput() {
        return log.hasUndelivered() || (views.isLeader() ? proposer.isIdle() : voter.isWaitingForInput());
    }

    boolean isStalled() {
        return stallNs > MAX_STALL_NS;
    }

    void onMessage(int sender, ReplicaMessage message) {
        for (SignedInput input : message.getInputsList()) {
            if (peers.getNowNs() >= penaltyEndNs[sender] && !pool.addRelayedInput(new HashedInput(input))) {
                penaltyEndNs[sender] = peers.getNowNs() + FORGERY_PENALTY_NS;
            }
        }
        log.onBatches(message.getBatchesList());
        if (message.hasProposal()) {
            voter.onProposal(message.getProposal(), sender);
        }
        if (message.hasOffer() && views.isLeader() && isWithinLimit(message.getOffer())) {
            List<ByteString> missing = pool.acceptOffer(message.getOffer());
            if (!missing.isEmpty()) {
                peers.send(
                        sender,
                        newMessage().setInputRequest(Digests.newBuilder().addAllDigests(missing)));
            }
        }
        if (message.hasInputRequest() && peers.mayRequest(sender) && isWithinLimit(message.getInputRequest())) {
            serveInputs(message.getInputRequest(), sender);
        }
        if (message.hasBatchRequest() && peers.mayRequest(sender)) {
            log.serveBatches(message.getBatchRequest(), sender);
        }
    }

    /** Returns the proposal to send, if there is one. */
    @Nullable
    Proposal step() {
        voter.step();
        views.countVotes();
        execution.step();
        log.evictBatches();
        offerInputs();
        views.setComplaint(monitor.findComplaint(!execution.isStopped()));
        views.countComplaints();

        boolean isStalled = views.getCommittedIndex() == lastCommittedIndex
                && 1
                                + peers.count(peer ->
                                        peers.isLive(peer) && !peer.getStatus().getRecovering())
                        >= Quorums.QUORUM;
        stallNs = isStalled ? stallNs + peers.getStepNs() : 0;
        lastCommittedIndex = views.getCommittedIndex();
        return views.isLeader() && !execution.isStopped() ? proposer.step(promise) : null;
    }

    void addToStatus(Status.Builder status) {
        if (views.getCommittedIndex() == 0) {
            status.setGenerationPromise(promise);
        }
        if (views.hasJoined()) {
            status.setOrdering(views.createStatus().setExecuting(!execution.isStopped()));
        }
    }

    private void offerInputs() {
        if (views.isLeader()
                || !monitor.isCurrentWithBatches()
                || peers.getNowNs() - offeredNs < peers.extendTimeout(OFFER_INTERVAL_NS)) {
            return;
        }
        List<ByteString> overdue = pool.listOverdue(views.getView());
        if (!overdue.isEmpty()) {
            offeredNs = peers.getNowNs();
            peers.send(
                    views.getLeader(),
                    newMessage()
                            .setOffer(
                                    Digests.newBuilder().addAllDigests(overdue).setBatchIndex(log.getResolvedIndex())));
        }
    }

    private void serveInputs(Digests request, int requester) {
        ReplicaMessage.Builder reply = newMessage();
        long byteCount = 0;
        for (ByteString digest : new LinkedHashSet<>(request.getDigestsList())) {
            SignedInput input = pool.findInput(digest);
            if (input != null && byteCount < Voter.MAX_BATCH_BYTES) {
                reply.addInputs(input);
                byteCount += input.getSerializedSize();
            }
        }
        peers.sendReply(requester, reply, byteCount);
    }

    private static boolean isWithinLimit(Digests digests) {
        return digests.getDigestsCount() <= InputPool.MAX_DIGEST_COUNT;
    }

    private ReplicaMessage.Builder newMessage() {
        return ReplicaMessage.newBuilder().setGeneration(views.generation);
    }
}
