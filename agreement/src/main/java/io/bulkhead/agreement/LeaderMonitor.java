package io.bulkhead.agreement;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Decides when to complain about the leader. The leader is late while the ordered time lags the clock, or an offered
 * input waits, by more than the tolerance. Time spent late adds to a debt, which time spent on schedule pays off four
 * times more slowly. So a leader that recovers just before each timeout is deposed like one that stalls.
 */
final class LeaderMonitor {
    private static final long TOLERANCE_NS = MILLISECONDS.toNanos(100);
    private static final long MAX_DEBT_NS = MILLISECONDS.toNanos(250);
    private static final int REPAYMENT_DIVISOR = 4;

    /** The first batch waits for the replicas to exchange their stores. */
    private static final int START_FACTOR = 8;

    /** Each timeout doubles the limits, up to this factor, so that an overloaded group settles on a leader. */
    private static final int MAX_BACKOFF_FACTOR = 8;

    private static final long BACKOFF_HALF_LIFE_NS = SECONDS.toNanos(10);

    private final Replica replica;
    private final Peers peers;
    private final Views views;
    private final InputOffers offers;
    private final BatchLog log;
    private long view;
    private long viewStartNs;
    private long debtNs;
    private int backoffFactor = 1;
    private long backoffChangedNs;
    private @Nullable String lateness;
    private @Nullable String suspicion;

    LeaderMonitor(Replica replica, Views views, InputOffers offers, BatchLog log) {
        this.replica = replica;
        this.views = views;
        this.offers = offers;
        this.log = log;
        peers = replica.peers();
        viewStartNs = peers.getNowNs();
    }

    /** Records the application's reason to depose the leader of the present view. */
    void suspectLeader(String reason) {
        resetIfViewChanged();
        suspicion = reason;
    }

    /** Returns why the view should end, or null. */
    @Nullable
    String findComplaint(boolean isExecuting, boolean isOverloaded) {
        resetIfViewChanged();
        if (views.isLeader()) {
            return isExecuting ? null : Deposition.NOT_EXECUTING;
        }
        Peer leader = peers.getPeer(views.getLeader());
        measureLateness(isOverloaded);
        String accusation = replica.accusation().findReason(leader.getIndex());
        if (accusation != null || suspicion != null) {
            return accusation != null ? accusation : suspicion;
        }
        if (!peers.isLive(leader)) {
            return leader.isConnected() ? "it is silent" : "its connection is closed";
        }
        if (leader.getStatus().getRecovering()
                || (leader.isOrdering(views.generation)
                        && !views.getStatus(leader).getExecuting())) {
            return Deposition.NOT_EXECUTING;
        }
        return lateness;
    }

    private void resetIfViewChanged() {
        if (view != views.getView()) {
            if (debtNs > getMaxDebtNs() / 2) {
                setBackoffFactor(Math.min(2 * backoffFactor, MAX_BACKOFF_FACTOR));
            }
            view = views.getView();
            viewStartNs = peers.getNowNs();
            debtNs = 0;
            lateness = null;
            suspicion = null;
        }
    }

    private void measureLateness(boolean isOverloaded) {
        if (peers.getNowNs() - backoffChangedNs > BACKOFF_HALF_LIFE_NS) {
            setBackoffFactor(Math.max(backoffFactor / 2, 1));
        }
        long toleranceNs = peers.extendTimeout(TOLERANCE_NS);
        long lagNs = Math.min(
                replica.clock().getTimeNs() - views.getLock().getStatement().getTimeNs(),
                peers.getNowNs() - viewStartNs);
        InputOffers.Omission omission = log.isCurrent(views.getCommittedIndex()) ? offers.findOldestOmission() : null;
        boolean isOmitting = omission != null && omission.ageNs() > toleranceNs;
        if (isOverloaded || !views.isQuorumInView() || (lagNs <= toleranceNs && !isOmitting)) {
            debtNs = Math.max(0, debtNs - peers.getStepNs() / REPAYMENT_DIVISOR);
            lateness = debtNs < getMaxDebtNs() / 2 ? null : lateness;
            return;
        }
        debtNs = Math.min(debtNs + peers.getStepNs(), getMaxDebtNs());
        if (debtNs == getMaxDebtNs() && lateness == null) {
            lateness = omission != null && lagNs <= toleranceNs
                    ? "it omitted input %d of %s for %d ms after the input was offered to it"
                            .formatted(
                                    omission.input().getSequence(),
                                    omission.input().getOrigin(),
                                    TimeUnit.NANOSECONDS.toMillis(omission.ageNs()))
                    : "it was late for too long; its last batch, %d, is %d ms old"
                            .formatted(views.getLock().getStatement().getIndex(), TimeUnit.NANOSECONDS.toMillis(lagNs));
        }
    }

    private long getMaxDebtNs() {
        return MAX_DEBT_NS * Math.max(backoffFactor, Certifier.isPresent(views.getLock()) ? 1 : START_FACTOR);
    }

    private void setBackoffFactor(int factor) {
        backoffFactor = factor;
        backoffChangedNs = peers.getNowNs();
    }
}
