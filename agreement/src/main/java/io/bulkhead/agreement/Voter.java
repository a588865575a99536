package io.bulkhead.agreement;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.MINUTES;

import com.google.protobuf.ByteString;
import io.bulkhead.agreement.wire.Batch;
import io.bulkhead.agreement.wire.Certificate;
import io.bulkhead.agreement.wire.Digests;
import io.bulkhead.agreement.wire.Proposal;
import io.bulkhead.agreement.wire.ReplicaMessage;
import io.bulkhead.agreement.wire.Statement;
import io.bulkhead.agreement.wire.Statement.Kind;
import java.util.HashSet;
import java.util.HexFormat;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** A follower's part of the ordering: it checks the leader's proposals, and votes for those that it can execute. */
final class Voter {
    /** The digests and the certificates need less than 128 KiB. */
    static final int MAX_BATCH_BYTES = Application.MAX_LEADER_DATA_BYTES + (128 << 10);

    private static final long MAX_CLOCK_LEAD_NS = MILLISECONDS.toNanos(50);
    static final long MAX_WALL_CLOCK_ERROR_MS = MINUTES.toMillis(5);

    private final Replica replica;
    private final Views views;
    private final InputPool pool;
    private final BatchLog log;
    private final Retry inputRetry;
    private boolean isWaitingForInput;
    private Set<ByteString> proposedDigests = Set.of();

    /** The latest valid proposal. Its vote is the leader's verified signature alone. */
    private Proposal proposal = Proposal.getDefaultInstance();

    Voter(Replica replica, Views views, InputPool pool, BatchLog log) {
        this.replica = replica;
        this.views = views;
        this.pool = pool;
        this.log = log;
        inputRetry = new Retry(replica.peers());
    }

    void onProposal(Proposal next, int sender) {
        Batch batch = next.getBatch();
        if (sender != views.getLeader() || batch.getView() != views.getView()) {
            return;
        }
        Certificate vote = next.getVote();
        if (isCurrent() && batch.getIndex() <= proposal.getBatch().getIndex()) {
            detectEquivocation(vote, sender);
            return;
        }
        String defect = findDefect(next);
        if (defect != null) {
            replica.accusation().accuse(sender, "its proposal of batch " + batch.getIndex() + " is invalid: " + defect);
            return;
        }
        // A signature that fails proves nothing: its key may have been revoked since the leader checked it.
        Certificate leaderVote = replica.certifier().verifySigner(vote, sender, sender);
        if (leaderVote != null && hasValidSignatures(next, sender)) {
            views.adoptLock(next.getParent(), sender);
            log.addBatch(vote.getStatement().getDigest(), batch);
            proposal = next.toBuilder().setVote(leaderVote).build();
            proposedDigests = new HashSet<>(batch.getInputDigestsList());
            inputRetry.reset();
        }
    }

    boolean isWaitingForInput() {
        return isWaitingForInput;
    }

    boolean isProposed(ByteString digest) {
        return isCurrent() && proposedDigests.contains(digest);
    }

    /** Lets the request for the rest of the batch's inputs go at once. */
    void recordInputReply() {
        inputRetry.recordReply();
    }

    void step(boolean mayVote) {
        isWaitingForInput = false;
        if (!isCurrent()) {
            return;
        }
        for (Peer peer : replica.peers().getAll()) {
            detectEquivocation(views.getStatus(peer).getVote(), peer.getIndex());
            detectEquivocation(views.getStatus(peer).getLock(), peer.getIndex());
        }
        Position position = Position.ofLock(proposal.getVote());
        boolean isNeeded = position.isAfter(Position.ofLock(views.getLock()))
                && position.isAfter(Position.ofLock(views.getVote()));
        // A view has one root, since a replica votes for a root only as its first vote.
        boolean isAllowed = !views.isAbstaining() && !(isRoot(proposal) && Certifier.isPresent(views.getVote()));
        if (isNeeded) {
            pool.pinInputs(proposal.getBatch());
        }
        if (mayVote && isNeeded && isAllowed && hasContents(proposal.getBatch()) && isTimely()) {
            views.castVote(proposal.getVote().getStatement(), proposal.getVote());
        }
    }

    private boolean isCurrent() {
        return proposal.hasBatch() && proposal.getBatch().getView() == views.getView();
    }

    private static boolean isRoot(Proposal proposal) {
        return proposal.getBatch().getIndex() == 1
                || proposal.getParent().getStatement().getView()
                        != proposal.getBatch().getView();
    }

    private @Nullable String findDefect(Proposal next) {
        Batch batch = next.getBatch();
        Statement parent = next.getParent().getStatement();
        boolean isFirst = batch.getIndex() == 1;
        if (batch.getSerializedSize() > MAX_BATCH_BYTES
                || batch.getInputDigestsCount() > InputPool.MAX_DIGEST_COUNT
                || batch.getDepositionsCount() > Quorums.REPLICA_COUNT) {
            return "it exceeds a size limit";
        }
        if (!next.getVote().getStatement().equals(Statements.createVote(views.generation, batch))) {
            return "the leader's vote is for another batch";
        }
        if (batch.getIndex() != parent.getIndex() + 1
                || !batch.getParentDigest().equals(parent.getDigest())
                || parent.getView() > batch.getView()
                || (isFirst ? Certifier.isPresent(next.getParent()) : parent.getGeneration() != views.generation)) {
            return "it is not the child of the lock that it names";
        }
        if (batch.getTimeNs() < parent.getTimeNs()) {
            return "its time is before its parent's";
        }
        if (needsViewPromises(next) && !createViewRule(next).isWellFormedQuorum(next.getViewPromisesList())) {
            return "no quorum of promises allows the view to start from its parent";
        }
        if (isFirst && !isWellFormedStart(batch)) {
            return "no quorum of promises allows the generation to start from its store";
        }
        for (Certificate deposition : batch.getDepositionsList()) {
            long view = deposition.getStatement().getView();
            if (!deposition.getStatement().equals(Statements.createViewComplaint(views.generation, view))) {
                return "one of its depositions is not a complaint in this generation";
            }
        }
        return null;
    }

    private static boolean needsViewPromises(Proposal next) {
        return isRoot(next) && next.getBatch().getView() > 0;
    }

    private Promises createViewRule(Proposal next) {
        return new Promises(
                replica.certifier(),
                Kind.VIEW_PROMISE,
                views.generation,
                views.getView(),
                Position.ofLock(next.getParent()));
    }

    private boolean isWellFormedStart(Batch batch) {
        Position base = Position.ofTip(batch.getBase());
        return base.round() < views.generation
                && batch.getInputDigestsCount() == 0
                && new Promises(replica.certifier(), Kind.GENERATION_PROMISE, views.generation, 0, base)
                        .isWellFormedQuorum(batch.getGenerationPromisesList());
    }

    private boolean hasValidSignatures(Proposal next, int sender) {
        Certifier certifier = replica.certifier();
        Batch batch = next.getBatch();
        boolean hasValidOrigin;
        if (batch.getIndex() == 1) {
            hasValidOrigin = replica.store().proveTip(batch.getBase(), sender) != null
                    && areValid(batch.getGenerationPromisesList(), Kind.GENERATION_PROMISE, 1, sender);
        } else {
            hasValidOrigin =
                    next.getParent().getStatement().equals(views.getLock().getStatement())
                            || certifier.verify(next.getParent(), Kind.VOTE, Quorums.QUORUM, sender) != null;
        }
        return hasValidOrigin
                && (!needsViewPromises(next) || areValid(next.getViewPromisesList(), Kind.VIEW_PROMISE, 1, sender))
                && areValid(batch.getDepositionsList(), Kind.VIEW_COMPLAINT, Quorums.WEAK_QUORUM, sender);
    }

    /** Requires that the certificates have nothing but valid signatures. */
    private boolean areValid(List<Certificate> certificates, Kind kind, int signatureCount, int sender) {
        return certificates.stream()
                .allMatch(certificate -> Objects.equals(
                        certificate, replica.certifier().verify(certificate, kind, signatureCount, sender)));
    }

    /** A vote promises that this replica can supply what the batch names. */
    private boolean hasContents(Batch batch) {
        if (batch.getIndex() == 1) {
            return replica.base().loadChain(batch.getBase().getStatement(), views.getLeader()) != null;
        }
        List<ByteString> missing = pool.findMissing(batch.getInputDigestsList());
        isWaitingForInput = !missing.isEmpty();
        if (isWaitingForInput && inputRetry.takeAttempt()) {
            replica.peers()
                    .send(
                            views.getLeader(),
                            ReplicaMessage.newBuilder()
                                    .setGeneration(views.generation)
                                    .setInputRequest(Digests.newBuilder().addAllDigests(missing)));
        }
        return !isWaitingForInput;
    }

    /** A time stamp in the future would expire honest domains' deadlines, so the vote waits until that time. */
    private boolean isTimely() {
        Batch batch = proposal.getBatch();
        GroupClock clock = replica.clock();
        long latestNs = Math.max(
                clock.getTimeNs() + MAX_CLOCK_LEAD_NS,
                proposal.getParent().getStatement().getTimeNs());
        return batch.getTimeNs() <= latestNs
                && batch.getWallTimeMs() >= clock.getWallTimeMs() - MAX_WALL_CLOCK_ERROR_MS
                && batch.getWallTimeMs() <= clock.getWallTimeMs() + MAX_WALL_CLOCK_ERROR_MS;
    }

    private void detectEquivocation(Certificate other, int sender) {
        Statement own = proposal.getVote().getStatement();
        Statement theirs = other.getStatement();
        if (theirs.getKind() == Kind.VOTE
                && theirs.getGeneration() == own.getGeneration()
                && Position.ofLock(other).equals(Position.ofLock(proposal.getVote()))
                && !theirs.equals(own)
                && replica.certifier().verifySigner(other, views.getLeader(), sender) != null) {
            replica.accusation()
                    .accuse(
                            views.getLeader(),
                            "it signed two batches with index %d in view %d: %s and %s"
                                    .formatted(own.getIndex(), own.getView(), formatDigest(own), formatDigest(theirs)));
        }
    }

    private static String formatDigest(Statement statement) {
        return HexFormat.of().formatHex(statement.getDigest().toByteArray());
    }
}
