package io.bulkhead.agreement;

import static java.util.concurrent.TimeUnit.SECONDS;

import io.bulkhead.agreement.wire.Certificate;
import io.bulkhead.agreement.wire.Proposal;
import io.bulkhead.agreement.wire.ReplicaMessage;
import io.bulkhead.agreement.wire.Statement.Kind;
import io.bulkhead.agreement.wire.Status;
import org.jspecify.annotations.Nullable;

/** One replica's part in one generation: it connects the ordering of batches to their execution. */
final class Generation {

    /** Several views have failed by then, so too few replicas take part in the generation. */
    private static final long MAX_STALL_NS = SECONDS.toNanos(10);

    /** A restarted replica cannot join a generation while a peer is lost, but it can take part in the next. */
    private static final long MAX_STALL_WITHOUT_QUORUM_NS = SECONDS.toNanos(1);

    final Views views;
    final InputPool pool;
    final Execution execution;
    final LeaderMonitor monitor;
    final InputRelay relay;
    private final Peers peers;
    private final Certifier certifier;
    private final BatchLog log;
    private final Voter voter;
    private final Proposer proposer;
    private final Certificate promise;
    private final InputOffers offers;
    private long stallNs;
    private long lastCommittedIndex;

    /** The store must have the generation's number on disk. */
    Generation(long number, Replica replica, Application application, boolean isRestarted) {
        peers = replica.peers();
        certifier = replica.certifier();
        views = new Views(number, peers, replica.certifier(), isRestarted);
        pool = new InputPool(number, peers, replica.keyring());
        log = new BatchLog(number, peers, pool);
        execution = new Execution(replica, views, pool, log, application, isRestarted);
        voter = new Voter(replica, views, pool, log);
        proposer = new Proposer(replica, views, pool, log, execution);
        relay = new InputRelay(replica, views, pool, voter);
        offers = new InputOffers(peers, views, pool, log);
        monitor = new LeaderMonitor(replica, views, offers, log);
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
        return log.hasUndelivered()
                || (views.isLeader() ? proposer.isIdle() : (voter.isWaitingForInput() || offers.isForwarding()));
    }

    boolean isStalled() {
        boolean lacksVoters = lastCommittedIndex > 0 && !views.isQuorumInView();
        return stallNs > (lacksVoters ? peers.extendTimeout(MAX_STALL_WITHOUT_QUORUM_NS) : MAX_STALL_NS);
    }

    void onMessage(int sender, ReplicaMessage message) {
        log.onBatches(message.getBatchesList(), sender);
        if (message.hasProposal()) {
            voter.onProposal(message.getProposal(), sender);
        }
        relay.onMessage(sender, message);
        if (message.hasBatchRequest() && peers.mayRequest(sender)) {
            log.serveBatches(message.getBatchRequest(), sender);
        }
    }

    /** Returns the proposal to send, if there is one. */
    @Nullable
    Proposal step() {
        // Withheld votes slow the group to the speed of its executions, and are not the leader's fault.
        boolean isOverloaded = execution.isOverloaded();
        voter.step(!isOverloaded);
        views.countVotes();
        execution.step();
        log.evictBatches();
        offers.step(!execution.isStopped());
        views.setComplaint(monitor.findComplaint(!execution.isStopped(), isOverloaded));
        views.countComplaints();

        boolean isStalled = views.getCommittedIndex() == lastCommittedIndex
                && 1
                                + peers.count(peer ->
                                        peers.isLive(peer) && !peer.getStatus().getRecovering())
                        >= Quorums.QUORUM;
        stallNs = isStalled ? stallNs + peers.getStepNs() : 0;
        if (views.getCommittedIndex() > lastCommittedIndex) {
            certifier.creditBatch();
        }
        lastCommittedIndex = views.getCommittedIndex();
        return views.isLeader() && !execution.isStopped() ? proposer.step(promise) : null;
    }

    void addToStatus(Status.Builder status) {
        status.setFailed(execution.hasFailed());
        if (views.getCommittedIndex() == 0) {
            status.setGenerationPromise(promise);
        }
        if (views.hasJoined()) {
            status.setOrdering(views.createStatus().setExecuting(!execution.isStopped()));
        }
    }
}
