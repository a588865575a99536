package io.bulkhead.controller.parent.update;

import io.bulkhead.controller.Environment;
import io.bulkhead.controller.parent.child.NetworkChanges;
import io.bulkhead.controller.parent.child.ParentContext;
import io.bulkhead.controller.parent.state.BoundaryLedger;
import io.bulkhead.controller.parent.state.Flow;
import io.bulkhead.controller.parent.state.FlowLog;
import io.bulkhead.controller.parent.state.Timing;
import io.bulkhead.model.FlowState;
import io.bulkhead.protocol.ChangeCause;
import io.bulkhead.routing.Shortage;
import java.util.Comparator;
import java.util.PriorityQueue;
import org.jspecify.annotations.Nullable;

/**
 * Retries flows whose update failed, once something has changed that could make it succeed. A saturated network has
 * thousands of refused flows, and testing one's {@link Shortage} costs a thousandth of another search.
 */
final class RetryQueue {
    private static final long MIN_DELAY_NS = 25 * Timing.MS;

    /** With the jitter, freed capacity is offered to each flow that lacked it within a second. */
    private static final long MAX_DELAY_NS = 500 * Timing.MS;

    /** A longer negotiation delays its next attempt, or a few such flows would take half of the time of all retries. */
    private static final int ORDINARY_ROUND_COUNT = 20;

    private static final long DELAY_PER_ROUND_NS = 200 * Timing.MS;

    /** A domain that refused falsely sends no notice when it stops, so every refusal is repeated this often. */
    private static final long MIN_REFUSAL_LIFETIME_NS = 60_000 * Timing.MS;

    /** Refused flows take turns, so that each is tested just before its attempt, and none waits for two passes over all. */
    private static final int MAX_REFUSALS_PER_STEP = 512;

    private static final long MAX_BACKLOG_WAIT_NS = 1_000 * Timing.MS;

    private static final Comparator<Retry> BY_DUE_TIME = Comparator.comparingLong(retry -> retry.dueNs);

    private final Environment environment;
    private final BoundaryLedger ledger;
    private final NetworkChanges changes;
    private final FlowSchedule schedule;
    private final FlowLog log;
    private final PriorityQueue<Retry> backoffs = new PriorityQueue<>(BY_DUE_TIME);
    private final PriorityQueue<Retry> refusals = new PriorityQueue<>(BY_DUE_TIME);

    private long retryCount;
    private long lastPassNs;

    RetryQueue(ParentContext parent, FlowSchedule schedule, FlowLog log) {
        environment = parent.environment();
        ledger = parent.ledger();
        changes = parent.changes();
        this.schedule = schedule;
        this.log = log;
    }

    long getRetryCount() {
        return retryCount;
    }

    /** Counts a failure, and has the flow reconciled again after a delay that grows with the failures. */
    void backOff(Flow flow, long nowNs) {
        enqueue(flow, null, changes.getVersion(), countFailure(flow), nowNs);
    }

    /** Like {@link #backOff}, but also waits until {@code shortage} or the topology differs from {@code seenVersion}. */
    void awaitChange(Flow flow, Shortage shortage, long seenVersion, int roundCount, long nowNs) {
        long delayNs = countFailure(flow) + Math.max(0, roundCount - ORDINARY_ROUND_COUNT) * DELAY_PER_ROUND_NS;
        enqueue(flow, shortage, seenVersion, delayNs, nowNs);
    }

    /** Has the flow reconciled again at {@code dueNs}, without counting a failure. */
    void postpone(Flow flow, long dueNs) {
        long nowNs = environment.getTimeNs();
        enqueue(flow, null, changes.getVersion(), Math.max(0, dueNs - nowNs), nowNs);
    }

    /** With {@code hasBacklog}, earlier retries still wait. No flow is tried again before them, whatever its priority. */
    void scheduleDue(boolean hasBacklog, long nowNs) {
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
            Flow flow = retry.flow;
            if (!retry.equals(FlowTask.of(flow).retry)) {
                continue;
            }
            boolean isObsolete = nowNs >= retry.expiryNs || changes.hasTopologyChanged(flow, retry.seenVersion);
            if (isObsolete || retry.shortage == null || isRelieved(retry, retry.shortage)) {
                FlowTask.of(flow).retry = null;
                FlowTask.of(flow).shortage = isObsolete || retry.shortage == null ? Shortage.NONE : retry.shortage;
                retryCount++;
                if (flow.getState() == FlowState.REFUSED && FlowTask.of(flow).failedUpdateCount > 1) {
                    log.setCause(flow, ChangeCause.RETRY);
                }
                schedule.scheduleFlow(flow);
            } else {
                retry.dueNs = nowNs + MAX_DELAY_NS;
                retries.add(retry);
            }
        }
    }

    private boolean isRelieved(Retry retry, Shortage shortage) {
        int bandwidthClass = Shortage.getBandwidthClass(
                Integer.toUnsignedLong(retry.flow.getSpec().getBandwidthKbps()));
        return shortage.isRelieved(
                ledger.getResidualsKbps(), domain -> changes.isUnblocked(domain, bandwidthClass, retry.seenVersion));
    }

    /** Returns the delay before the next attempt. */
    private static long countFailure(Flow flow) {
        return Math.min(MAX_DELAY_NS, MIN_DELAY_NS << Math.min(2 * FlowTask.of(flow).failedUpdateCount++, 8));
    }

    private void enqueue(Flow flow, @Nullable Shortage shortage, long seenVersion, long delayNs, long nowNs) {
        Retry retry = new Retry(flow, shortage, seenVersion, nowNs + addJitter(MIN_REFUSAL_LIFETIME_NS));
        retry.dueNs = nowNs + addJitter(delayNs);
        FlowTask.of(flow).retry = retry;
        (flow.getState() == FlowState.REFUSED ? refusals : backoffs).add(retry);
    }

    /** The jitter keeps two flows from blocking each other with their holds in every retry. */
    private long addJitter(long delayNs) {
        return delayNs + environment.getRandom().nextLong(1 + delayNs / 2);
    }
}
