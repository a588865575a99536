package io.bulkhead.agreement;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.bulkhead.agreement.wire.Batch;
import io.bulkhead.agreement.wire.Certificate;
import io.bulkhead.agreement.wire.Proposal;
import io.bulkhead.agreement.wire.Statement;
import io.bulkhead.agreement.wire.Statement.Kind;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The leader's part of the ordering. It proposes a batch when the one before has its quorum of votes. */
final class Proposer {
    /** The application's timers run only when a batch carries the time. */
    private static final long IDLE_INTERVAL_NS = MILLISECONDS.toNanos(20);

    /** When no batch has had contents for {@link #QUIET_PERIOD_NS}, only retries and clean-ups are due. */
    private static final long QUIET_INTERVAL_NS = MILLISECONDS.toNanos(50);

    private static final long QUIET_PERIOD_NS = MILLISECONDS.toNanos(40);

    private static final long MAX_HOLD_NS = MILLISECONDS.toNanos(50);
    private static final long RESEND_INTERVAL_NS = MILLISECONDS.toNanos(100);

    /**
     * A batch takes this many inputs of each account, and one more for each {@link #CHECK_INTERVAL_NS} since the last
     * batch. A signature check takes 0.1 ms, so a flood delays a batch by 0.8 ms plus a tenth of its interval.
     */
    private static final int MIN_CHECK_COUNT = 8;

    private static final long CHECK_INTERVAL_NS = MILLISECONDS.toNanos(1);

    private final Replica replica;
    private final Views views;
    private final InputPool pool;
    private final BatchLog log;
    private final Execution execution;
    private final BatchPacer pacer = new BatchPacer();
    private Proposal proposal = Proposal.getDefaultInstance();
    private long proposedNs;
    private long contentsProposedNs;
    private long sentNs;
    private long nextStepNs;
    private boolean isAwaitingVotes;
    private boolean isIdle;

    Proposer(Replica replica, Views views, InputPool pool, BatchLog log, Execution execution) {
        this.replica = replica;
        this.views = views;
        this.pool = pool;
        this.log = log;
        this.execution = execution;
    }

    /** Returns when the next proposal is due, which is in the past if only a message or a call can change that. */
    long getNextStepNs() {
        return nextStepNs;
    }

    /** Returns whether the last step found nothing to propose. */
    boolean isIdle() {
        return isIdle;
    }

    /** Returns the proposal to send now, if there is one. */
    @Nullable
    Proposal step(Certificate generationPromise) {
        long nowNs = replica.peers().getNowNs();
        isIdle = false;
        boolean isRoot = !Certifier.isPresent(views.getVote());
        if (Position.ofLock(views.getVote()).isAfter(Position.ofLock(views.getLock()))) {
            if (nowNs - sentNs < replica.peers().extendTimeout(RESEND_INTERVAL_NS)) {
                return null;
            }
            sentNs = nowNs;
            return proposal;
        }
        if (isAwaitingVotes) {
            isAwaitingVotes = false;
            pacer.recordVoteDelay(nowNs - proposedNs);
        }
        Proposal.Builder next = Proposal.newBuilder();
        if (!(isRoot ? addJustification(next, generationPromise) : isBatchDue(nowNs))) {
            return null;
        }
        proposal = completeProposal(next);
        proposedNs = nowNs;
        pacer.recordBatch(nowNs);
        isAwaitingVotes = true;
        if (proposal.getBatch().getInputDigestsCount() > 0
                || !proposal.getBatch().getLeaderData().isEmpty()) {
            contentsProposedNs = nowNs;
        }
        sentNs = nowNs;
        return proposal;
    }

    private boolean isBatchDue(long nowNs) {
        if (nowNs < pacer.getAllowedNs() && !execution.isUrgent()) {
            nextStepNs = pacer.getAllowedNs();
            return false;
        }
        long intervalNs;
        if (!execution.isReadyForBatch()) {
            intervalNs = MAX_HOLD_NS;
        } else if (pool.hasUnproposed(views.getView()) || execution.hasWork()) {
            intervalNs = 0;
        } else {
            intervalNs = proposedNs - contentsProposedNs >= QUIET_PERIOD_NS ? QUIET_INTERVAL_NS : IDLE_INTERVAL_NS;
            isIdle = nowNs - proposedNs < intervalNs;
        }
        nextStepNs = proposedNs + intervalNs;
        return nowNs >= nextStepNs;
    }

    /** Adds what the first proposal of a view needs, or returns false if the promises are not all there yet. */
    private boolean addJustification(Proposal.Builder next, Certificate generationPromise) {
        Peers peers = replica.peers();
        if (views.getView() > 0) {
            Position lock = Position.ofLock(views.getLock());
            next.addAllViewPromises(
                    new Promises(replica.certifier(), Kind.VIEW_PROMISE, views.generation, views.getView(), lock)
                            .collect(
                                    views.getPromise(),
                                    peers,
                                    peer -> views.getStatus(peer).getViewPromise()));
            if (next.getViewPromisesCount() == 0) {
                return false;
            }
            next.getBatchBuilder().addAllDepositions(views.getRecentProofs());
        }
        if (Certifier.isPresent(views.getLock())) {
            return true;
        }
        Certificate base = replica.store().proveTip(replica.store().getState().getTip(), peers.getSelf());
        if (base == null || Position.ofTip(base).round() >= views.generation) {
            return false;
        }
        List<Certificate> promises = new Promises(
                        replica.certifier(), Kind.GENERATION_PROMISE, views.generation, 0, Position.ofTip(base))
                .collect(generationPromise, peers, peer -> peer.getStatus().getGenerationPromise());
        next.getBatchBuilder().setBase(base).addAllGenerationPromises(promises);
        return !promises.isEmpty() && replica.base().loadChain(base.getStatement(), peers.getSelf()) != null;
    }

    private Proposal completeProposal(Proposal.Builder next) {
        Statement parent = views.getLock().getStatement();
        Batch.Builder builder = next.getBatchBuilder()
                .setIndex(parent.getIndex() + 1)
                .setParentDigest(parent.getDigest())
                .setView(views.getView())
                .setTimeNs(Math.max(replica.clock().getTimeNs(), parent.getTimeNs()))
                .setWallTimeMs(replica.clock().getWallTimeMs());
        if (parent.getIndex() > 0) {
            long elapsedNs = Math.min(replica.peers().getNowNs() - proposedNs, MAX_HOLD_NS);
            pool.takeUnproposed(views.getView(), MIN_CHECK_COUNT + elapsedNs / CHECK_INTERVAL_NS)
                    .forEach(slot -> builder.addInputDigests(slot.digest));
            builder.setLeaderData(execution.takeLeaderData());
        }
        Batch batch = builder.build();
        Statement vote = Statements.createVote(views.generation, batch);
        views.castVote(vote, Certificate.getDefaultInstance());
        log.addBatch(vote.getDigest(), batch);
        pool.pinInputs(batch);
        return next.setBatch(batch)
                .setVote(views.getVote())
                .setParent(views.getLock())
                .build();
    }
}
