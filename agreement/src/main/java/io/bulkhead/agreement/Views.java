package io.bulkhead.agreement;

import io.bulkhead.agreement.wire.Certificate;
import io.bulkhead.agreement.wire.OrderingStatus;
import io.bulkhead.agreement.wire.Statement;
import io.bulkhead.agreement.wire.Statement.Kind;
import java.util.ArrayDeque;
import java.util.Collection;
import java.util.Deque;
import java.util.Objects;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One replica's view, vote and lock in one generation: the state on which the safety of the order rests.
 *
 * <p>A quorum of votes for a batch is a lock. A replica votes once for an index in a view, and only for the child of a
 * lock, so the locks of one view form one chain. A batch is committed when a quorum holds locks on it or its
 * descendants in their present view. Every later view starts from such a lock: see {@link Promises}.
 */
final class Views {
    private static final Logger LOG = LoggerFactory.getLogger(Views.class);
    private static final Certificate NONE = Certificate.getDefaultInstance();

    final long generation;
    private final Peers peers;
    private final Certifier certifier;
    private final Deque<Certificate> recentProofs = new ArrayDeque<>();
    private long view;
    private Certificate proof = NONE;
    private Certificate promise = NONE;
    private Certificate complaint = NONE;
    private Certificate vote = NONE;
    private Certificate lock = NONE;
    private long committedIndex;
    private boolean hasJoined;
    private boolean isAbstaining;

    /** {@code isRestarted} means that an earlier process of this replica may have voted in the generation. */
    Views(long generation, Peers peers, Certifier certifier, boolean isRestarted) {
        this.generation = generation;
        this.peers = peers;
        this.certifier = certifier;
        hasJoined = !isRestarted;
        isAbstaining = isRestarted;
    }

    long getView() {
        return view;
    }

    int getLeader() {
        return Quorums.getLeader(generation, view);
    }

    boolean isLeader() {
        return getLeader() == peers.getSelf();
    }

    boolean hasJoined() {
        return hasJoined;
    }

    boolean isAbstaining() {
        return isAbstaining;
    }

    Certificate getLock() {
        return lock;
    }

    Certificate getVote() {
        return vote;
    }

    Certificate getPromise() {
        return promise;
    }

    Collection<Certificate> getRecentProofs() {
        return recentProofs;
    }

    long getCommittedIndex() {
        return committedIndex;
    }

    /** Returns the peer's status in this generation, or an empty one. */
    OrderingStatus getStatus(Peer peer) {
        return peer.isOrdering(generation) ? peer.getStatus().getOrdering() : OrderingStatus.getDefaultInstance();
    }

    /** {@code leaderVote} is the verified vote of the view's leader, and is absent if this replica is the leader. */
    void castVote(Statement statement, Certificate leaderVote) {
        vote = certifier.sign(statement).toBuilder()
                .addAllSignatures(leaderVote.getSignaturesList())
                .build();
    }

    /** Ignores {@code claimed} unless it is higher than the lock, and valid. */
    void adoptLock(Certificate claimed, int sender) {
        if (claimed.getStatement().getGeneration() == generation
                && Position.ofLock(claimed).isAfter(Position.ofLock(lock))) {
            Certificate verified = certifier.verify(claimed, Kind.VOTE, Quorums.QUORUM, sender);
            lock = verified != null ? verified : lock;
        }
    }

    /**
     * Asks for the view to end, or withdraws that request if {@code reason} is null. A complaint needs a quorum in the
     * view, so that one honest replica and a liar cannot get two views ahead of the others.
     */
    void setComplaint(@Nullable String reason) {
        if (reason == null) {
            complaint = NONE;
        } else if (!Certifier.isPresent(complaint) && isQuorumInView()) {
            LOG.info("Complaining about replica {}, the leader of view {}: {}", getLeader(), view, reason);
            complaint = certifier.sign(Statements.createViewComplaint(generation, view), reason);
        }
    }

    boolean isQuorumInView() {
        return hasJoined
                && 1
                                + peers.count(peer -> peers.isLive(peer)
                                        && peer.isOrdering(generation)
                                        && getStatus(peer).getView() >= view)
                        >= Quorums.QUORUM;
    }

    /** Takes the view and the lock that the peers' statuses prove. */
    void followPeers() {
        for (Peer peer : peers.getAll()) {
            adoptLock(getStatus(peer).getLock(), peer.getIndex());
        }
        for (Peer peer : peers.getAll()) {
            OrderingStatus status = getStatus(peer);
            if (status.getView() > view) {
                enterIfProven(
                        status.getView(),
                        startComplaintTally(status.getView() - 1).add(status.getViewProof(), peer.getIndex()));
            }
        }
        long claimedView = Quorums.findHighestReachedBy(
                Quorums.WEAK_QUORUM,
                peers.getAll().stream().mapToLong(peer -> getStatus(peer).getView()));
        if (claimedView > view) {
            enterView(claimedView, NONE);
        }
        countComplaints();
        joinIfCurrent();
    }

    void countComplaints() {
        Certifier.Tally tally = startComplaintTally(view).add(complaint, peers.getSelf());
        for (Peer peer : peers.getAll()) {
            if (peers.isLive(peer)) {
                tally.add(getStatus(peer).getViewComplaint(), peer.getIndex());
            }
        }
        enterIfProven(view + 1, tally);
    }

    /** Makes a lock of the votes, and commits what the locks allow. */
    void countVotes() {
        if (Position.ofLock(vote).isAfter(Position.ofLock(lock))) {
            Certifier.Tally tally =
                    certifier.startTally(vote.getStatement(), Quorums.QUORUM).add(vote, peers.getSelf());
            peers.getAll().forEach(peer -> tally.add(getStatus(peer).getVote(), peer.getIndex()));
            lock = Objects.requireNonNullElse(tally.toCertificate(), lock);
        }
        Statement locked = lock.getStatement();
        LongStream.Builder indexes = LongStream.builder();
        if (!isAbstaining && view == locked.getView()) {
            indexes.add(locked.getIndex());
        }
        for (Peer peer : peers.getAll()) {
            OrderingStatus status = getStatus(peer);
            Statement theirs = status.getLock().getStatement();
            if (!status.getAbstaining()
                    && status.getView() == locked.getView()
                    && theirs.getView() == locked.getView()) {
                indexes.add(Math.min(theirs.getIndex(), locked.getIndex()));
            }
        }
        committedIndex = Math.max(committedIndex, Quorums.findHighestReachedBy(Quorums.QUORUM, indexes.build()));
    }

    OrderingStatus.Builder createStatus() {
        return OrderingStatus.newBuilder()
                .setView(view)
                .setViewProof(proof)
                .setViewPromise(lock.getStatement().getView() == view ? NONE : promise)
                .setViewComplaint(complaint)
                .setVote(Position.ofLock(vote).isAfter(Position.ofLock(lock)) ? vote : NONE)
                .setLock(lock)
                .setAbstaining(isAbstaining);
    }

    /**
     * An earlier process voted only in views that another honest replica had entered, and helped to commit only what
     * another had locked. Since any one peer may lie, this needs the views and locks of all three.
     */
    private void joinIfCurrent() {
        hasJoined = hasJoined
                || peers.getAll().stream()
                        .allMatch(peer -> peer.isOrdering(generation)
                                && getStatus(peer).getView() <= view
                                && !Position.ofLock(getStatus(peer).getLock()).isAfter(Position.ofLock(lock)));
    }

    private Certifier.Tally startComplaintTally(long endedView) {
        return certifier.startTally(Statements.createViewComplaint(generation, endedView), Quorums.WEAK_QUORUM);
    }

    private void enterIfProven(long newView, Certifier.Tally complaints) {
        Certificate newProof = complaints.toCertificate();
        if (newProof != null) {
            recentProofs.add(newProof);
            if (recentProofs.size() > Quorums.REPLICA_COUNT) {
                recentProofs.remove();
            }
            enterView(newView, newProof);
        }
    }

    private void enterView(long newView, Certificate newProof) {
        view = newView;
        proof = newProof;
        complaint = NONE;
        vote = NONE;
        isAbstaining = !hasJoined;
        promise = isAbstaining
                ? NONE
                : certifier.sign(Statements.createPromise(Kind.VIEW_PROMISE, generation, view, Position.ofLock(lock)));
        LOG.info("Entered view {} of generation {}, which replica {} leads", view, generation, getLeader());
    }
}
