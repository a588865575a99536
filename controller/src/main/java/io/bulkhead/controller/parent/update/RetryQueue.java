package io.bulkhead.controller.parent.update;

import com.google.common.math.IntMath;
import com.google.common.primitives.Longs;
import io.bulkhead.allocation.RefusalProof;
import io.bulkhead.allocation.Shortage;
import io.bulkhead.controller.parent.child.Child;
import io.bulkhead.controller.parent.child.ParentContext;
import io.bulkhead.controller.parent.child.Session;
import io.bulkhead.controller.parent.state.Flow;
import io.bulkhead.controller.parent.state.FlowLog;
import io.bulkhead.controller.parent.state.Timing;
import io.bulkhead.controller.parent.update.Retry.VersionedProof;
import io.bulkhead.model.FlowState;
import io.bulkhead.model.Refusal;
import io.bulkhead.model.RefusalReason;
import io.bulkhead.protocol.ChangeCause;
import it.unimi.dsi.fastutil.ints.Int2IntOpenHashMap;
import java.math.RoundingMode;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.PriorityQueue;
import org.jspecify.annotations.Nullable;

/** Retries flows whose update failed: after a backoff, or once {@link RetryCauses} finds that a refused flow may fit. */
final class RetryQueue {
    private static final long MIN_DELAY_NS = 25 * Timing.MS;
    private static final long MAX_DELAY_NS = 500 * Timing.MS;

    /** A refusal with a proof needs no backoff, only the time for the children to report on its conditions. */
    private static final long PROVEN_DELAY_NS = 100 * Timing.MS;

    private static final long MIN_SCAN_INTERVAL_NS = 100 * Timing.MS;

    /** Testing a refusal takes about 0.25 us, so scans take at most a twentieth of the time up to 100,000 refusals. */
    private static final long SCAN_INTERVAL_PER_REFUSAL_NS = 5_000;

    private static final long UNSUBSCRIBE_INTERVAL_NS = 5_000 * Timing.MS;

    /**
     * Thousands of flows may wait for capacity that is enough for one. Those with the same cause start in batches, each
     * four times the last, and the later ones usually find their proofs valid again.
     */
    private static final int FIRST_BATCH_SIZE = 4;

    private static final long BATCH_INTERVAL_NS = 150 * Timing.MS;
    private static final int LAST_BATCH_INDEX = 3;

    /** With several proofs, a flow behind two bottlenecks is not retried whenever one of them has room. */
    private static final int MAX_PROOF_COUNT = 3;

    /** A domain that refused falsely sends no notice when it stops, so every refusal is repeated this often. */
    private static final long MIN_REFUSAL_LIFETIME_NS = 60_000 * Timing.MS;

    /** Refused flows take turns, so that each is tested just before its attempt, and none waits for two passes over all. */
    private static final int MAX_REFUSALS_PER_STEP = 512;

    private static final long MAX_BACKLOG_WAIT_NS = 1_000 * Timing.MS;

    /** A released domain opens a new session, and is unavailable until then. */
    private static final long MAX_RETURN_DELAY_NS = 10_000 * Timing.MS;

    private static final Comparator<Retry> BY_DUE_TIME = Comparator.comparingLong(retry -> retry.dueNs);

    private final ParentContext parent;
    private final FlowSchedule schedule;
    private final FlowLog log;
    private final RetryCauses causes;
    private final PriorityQueue<Retry> backoffs = new PriorityQueue<>(BY_DUE_TIME);
    private final PriorityQueue<Retry> refusals = new PriorityQueue<>(BY_DUE_TIME);

    /** Those that have no cause yet, oldest first. */
    private List<Retry> waitingRetries = new ArrayList<>();

    private long nextScanNs;
    private long nextUnsubscribeNs;
    private long retryCount;
    private long lastPassNs;

    RetryQueue(ParentContext parent, FlowSchedule schedule, FlowLog log) {
        this.parent = parent;
        this.schedule = schedule;
        this.log = log;
        causes = new RetryCauses(parent);
        nextScanNs = parent.getTimeNs();
        nextUnsubscribeNs = nextScanNs;
    }

    long getRetryCount() {
        return retryCount;
    }

    /** Counts a failure, and has the flow reconciled again after a delay that grows with the failures. */
    void backOff(Flow flow, long nowNs) {
        postpone(flow, nowNs + countFailure(flow));
    }

    /** Has the flow reconciled again at {@code dueNs}, without counting a failure. */
    void postpone(Flow flow, long dueNs) {
        long nowNs = parent.getTimeNs();
        Retry retry = new Retry(flow, null, parent.changes().getVersion());
        retry.dueNs = nowNs + addJitter(Math.max(0, dueNs - nowNs));
        FlowTask.of(flow).retry = retry;
        enqueue(retry);
    }

    /**
     * Like {@link #backOff}, but also waits for a change since {@code seenVersion} that may relieve {@code shortage}.
     *
     * @param failedRetry the retry that led to this failure, if any
     */
    void awaitChange(Flow flow, Shortage shortage, long seenVersion, @Nullable Retry failedRetry, long nowNs) {
        Retry retry = new Retry(flow, shortage, seenVersion);
        long delayNs = countFailure(flow);
        RefusalProof proof = shortage.findProof();
        if (proof != null) {
            delayNs = Math.min(delayNs, PROVEN_DELAY_NS);
            retry.proofs = mergeProofs(new VersionedProof(proof, proof.cut().computeId(), seenVersion), failedRetry);
        }
        if (failedRetry != null) {
            causes.chargeFailure(failedRetry.cause, nowNs);
        }
        retry.dueNs = nowNs + addJitter(delayNs);
        retry.expiryNs = nowNs + addJitter(MIN_REFUSAL_LIFETIME_NS);
        FlowTask.of(flow).retry = retry;
        enqueue(retry);
    }

    /** Has the flow reconciled at a change that may relieve {@code shortage}, or else after the longest backoff. */
    void awaitChangeBriefly(Flow flow, Shortage shortage, long seenVersion, long nowNs) {
        Retry retry = new Retry(flow, shortage, seenVersion);
        retry.dueNs = nowNs + addJitter(Math.min(countFailure(flow), PROVEN_DELAY_NS));
        retry.expiryNs = nowNs + addJitter(MAX_DELAY_NS);
        FlowTask.of(flow).retry = retry;
        enqueue(retry);
    }

    private List<VersionedProof> mergeProofs(VersionedProof latest, @Nullable Retry failedRetry) {
        List<VersionedProof> proofs = new ArrayList<>(List.of(latest));
        if (failedRetry != null && failedRetry.cause != RetryCauses.OBSOLETE) {
            failedRetry.proofs.stream()
                    .filter(earlier -> earlier.cutId() != latest.cutId()
                            && earlier.seenVersion() >= parent.changes().getPolicyVersion()
                            && earlier.proof().hasSameConclusion(latest.proof()))
                    .limit(MAX_PROOF_COUNT - 1)
                    .forEach(proofs::add);
        }
        return List.copyOf(proofs);
    }

    /** With {@code hasBacklog}, earlier retries still wait. No flow is tried again before them, whatever its priority. */
    void scheduleDue(boolean hasBacklog, long nowNs) {
        if (nowNs >= nextScanNs) {
            scanWaitingRetries(nowNs);
            unsubscribeConditions(nowNs);
            nextScanNs = nowNs
                    + Longs.constrainToRange(
                            waitingRetries.size() * SCAN_INTERVAL_PER_REFUSAL_NS, MIN_SCAN_INTERVAL_NS, MAX_DELAY_NS);
        }
        scheduleDue(backoffs, Integer.MAX_VALUE, nowNs);
        // A liar can fail the flows that cross it so fast that the backlog never ends.
        if (!hasBacklog || nowNs - lastPassNs > MAX_BACKLOG_WAIT_NS) {
            lastPassNs = nowNs;
            scheduleDue(refusals, MAX_REFUSALS_PER_STEP, nowNs);
        }
    }

    private void scheduleDue(PriorityQueue<Retry> retries, int maxCount, long nowNs) {
        long endCount = retryCount + maxCount;
        while (retryCount < endCount && !retries.isEmpty() && retries.element().dueNs <= nowNs) {
            Retry retry = retries.remove();
            if (!reviewRetry(retry, nowNs)) {
                continue;
            }
            FlowTask task = FlowTask.of(retry.flow);
            task.retry = null;
            task.dueRetry = retry;
            if (mayNeedReleasedDomain(retry.flow, Math.max(task.resumedNs, nowNs - MAX_RETURN_DELAY_NS))) {
                task.isResumed = true;
                task.resumedNs = nowNs;
            }
            retryCount++;
            if (retry.flow.getState() == FlowState.REFUSED && task.failedUpdateCount > 1) {
                log.setCause(retry.flow, ChangeCause.RETRY);
            }
            schedule.scheduleFlow(retry.flow);
        }
    }

    /** Most such flows fit, so a trial, or a wait for other retries, would only delay them. */
    private boolean mayNeedReleasedDomain(Flow flow, long sinceNs) {
        Refusal refusal = flow.getRefusal();
        for (Child child : parent.children().getAll()) {
            if (parent.trust().getReleasedNs(child.number) > sinceNs
                    && parent.network().isAvailable(child.number)
                    && refusal != null
                    && (refusal.getReason() == RefusalReason.DOMAIN_UNAVAILABLE || flow.hasEndpointIn(child.number))) {
                return true;
            }
        }
        return false;
    }

    private void scanWaitingRetries(long nowNs) {
        causes.refillBudgets(nowNs);
        List<Retry> ready = waitingRetries;
        waitingRetries = new ArrayList<>(ready.size());
        ready.removeIf(retry -> !reviewRetry(retry, nowNs));
        ready.sort(Comparator.comparingInt(retry -> -retry.flow.getPriority()));
        Int2IntOpenHashMap countsByCause = new Int2IntOpenHashMap();
        for (Retry retry : ready) {
            int rank = countsByCause.addTo(retry.cause, 1);
            // Without a proof the cause cannot lapse, so waiting would save no attempt.
            int batchIndex = retry.proofs.isEmpty()
                    ? 0
                    : IntMath.log2(Math.max(1, 4 * rank / FIRST_BATCH_SIZE), RoundingMode.FLOOR) / 2;
            // The rank keeps the order within a batch.
            retry.dueNs = nowNs + Math.min(batchIndex, LAST_BATCH_INDEX) * BATCH_INTERVAL_NS + rank - FIRST_BATCH_SIZE;
            enqueue(retry);
        }
    }

    /** Returns whether the attempt is worthwhile now. If not, the retry waits for the next scan, unless it is cancelled. */
    private boolean reviewRetry(Retry retry, long nowNs) {
        if (!retry.equals(FlowTask.of(retry.flow).retry)) {
            return false;
        }
        if (retry.shortage == null) {
            return true;
        }
        retry.cause = causes.findCause(retry, retry.shortage, nowNs);
        if (retry.cause == RetryCauses.NONE) {
            waitingRetries.add(retry);
        }
        return retry.cause != RetryCauses.NONE;
    }

    private void unsubscribeConditions(long nowNs) {
        if (nowNs >= nextUnsubscribeNs) {
            nextUnsubscribeNs = nowNs + UNSUBSCRIBE_INTERVAL_NS;
            for (Child child : parent.children().getAll()) {
                Session session = child.getSession();
                if (session != null) {
                    session.conditions.removeUnreadConditions();
                }
            }
        }
    }

    /** Returns the delay before the next attempt. */
    private static long countFailure(Flow flow) {
        return Math.min(MAX_DELAY_NS, MIN_DELAY_NS << Math.min(2 * FlowTask.of(flow).failedUpdateCount++, 8));
    }

    private void enqueue(Retry retry) {
        (retry.flow.getState() == FlowState.REFUSED ? refusals : backoffs).add(retry);
    }

    /** The jitter keeps two flows from blocking each other with their holds in every retry. */
    private long addJitter(long delayNs) {
        return delayNs + parent.environment().getRandom().nextLong(1 + delayNs / 2);
    }
}
