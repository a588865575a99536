package io.bulkhead.controller.parent.contingency;

import com.google.common.primitives.Longs;
import io.bulkhead.controller.parent.child.ParentContext;
import io.bulkhead.controller.parent.state.Flow;
import io.bulkhead.controller.parent.state.Timing;
import io.bulkhead.controller.parent.update.FailureHandler;
import io.bulkhead.model.FlowState;
import io.bulkhead.protocol.ChangeCause;

/** Gives planning the time that real work leaves. One domain can slow it down, but cannot stop it. */
final class PlanPacer {
    /** Planning yields while flows change more often than this. An update that a domain stalls causes no change, and takes no CPU time. */
    private static final long BUSY_CHANGE_INTERVAL_NS = 200_000;

    private static final long MIN_BACKLOG_NS = 50 * Timing.MS;
    private static final long MAX_BACKLOG_NS = 200 * Timing.MS;

    /** A domain can fail and change its own flows without end, so planning then goes on at its lowest rate. */
    private static final long MAX_YIELD_NS = 5_000 * Timing.MS;

    // As a domain's answers slow down from the first of these delays to the second, the rate falls to its lowest.
    private static final long IDLE_DELAY_NS = 80 * Timing.MS;
    private static final long MAX_DELAY_NS = 200 * Timing.MS;

    private static final long DELAY_DECAY_NS = 250 * Timing.MS;

    /** If most domains acknowledge later than this, their machines are saturated. Dormant hops alone wait 120 ms for their batch. */
    private static final long MAX_LAG_NS = 250 * Timing.MS;

    /** The highest rate negotiates the whole budget of entries in this time. At 15 s, requests took over 1 s at 120,000 flows. */
    private static final int BUDGET_DURATION_SECONDS = 45;

    private static final int MIN_TOP_RATE_PER_SECOND = 1_000;
    private static final int TOP_TO_LOWEST_RATE = 10;

    /** With more real updates, the rate is the lowest. Retries of refused flows change no flow, but need the same threads. */
    private static final int MAX_UPDATE_COUNT = 64;

    /** A failure that finds the parent saturated waits in its queue, so unused time gives no larger burst than this. */
    private static final long MAX_BURST_NS = 50 * Timing.MS;

    private final ParentContext parent;
    private final FailureHandler failures;

    /** Each change of a flow adds to a backlog that drains in real time. */
    private long busyUntilNs;

    /** The same for the changes that operators' requests cause. */
    private long requestsBusyUntilNs;

    /** By domain: how long the rounds of plans wait for it. It rises at once, and decays. */
    private final long[] delaysNs;

    private long yieldStartNs;
    private long allowedNs;
    private double allowance;

    PlanPacer(ParentContext parent, FailureHandler failures) {
        this.parent = parent;
        this.failures = failures;
        delaysNs = new long[parent.topology().getDomainCount()];
        busyUntilNs = parent.getTimeNs();
        requestsBusyUntilNs = busyUntilNs;
        yieldStartNs = busyUntilNs;
        allowedNs = busyUntilNs;
    }

    void onFlowChanged(Flow flow, long nowNs) {
        busyUntilNs = extendBacklog(busyUntilNs, nowNs);
        if (flow.getState() == FlowState.PENDING && flow.getCause() == ChangeCause.REQUEST) {
            requestsBusyUntilNs = extendBacklog(requestsBusyUntilNs, nowNs);
        }
    }

    private static long extendBacklog(long endNs, long nowNs) {
        return Math.min(Math.max(endNs, nowNs) + BUSY_CHANGE_INTERVAL_NS, nowNs + MAX_BACKLOG_NS);
    }

    boolean mayPlan(long nowNs) {
        boolean isIdle = busyUntilNs < nowNs + MIN_BACKLOG_NS && !failures.hasRecentFailure(nowNs);
        if (isIdle || requestsBusyUntilNs >= nowNs + MIN_BACKLOG_NS) {
            yieldStartNs = nowNs;
        }
        return (isIdle || isStarved(nowNs)) && parent.deadlines().getMedianLagNs() < MAX_LAG_NS;
    }

    private boolean isStarved(long nowNs) {
        return nowNs - yieldStartNs > MAX_YIELD_NS;
    }

    void onRoundAnswered(int lastDomain, long durationNs) {
        delaysNs[lastDomain] = Math.max(delaysNs[lastDomain], durationNs);
    }

    /** Returns the number of negotiations that may start now. The slowest domain decides only half of it. */
    int takeAllowance(int updateCount, long nowNs) {
        long durationNs = nowNs - allowedNs;
        allowedNs = nowNs;
        double decay = StrictMath.exp((double) -durationNs / DELAY_DECAY_NS);
        long highestDelayNs = isStarved(nowNs) || updateCount > MAX_UPDATE_COUNT ? MAX_DELAY_NS : 0;
        long secondDelayNs = highestDelayNs;
        for (int domain = 0; domain < delaysNs.length; domain++) {
            delaysNs[domain] = (long) (delaysNs[domain] * decay);
            secondDelayNs = Longs.constrainToRange(delaysNs[domain], secondDelayNs, highestDelayNs);
            highestDelayNs = Math.max(highestDelayNs, delaysNs[domain]);
        }
        long ratePerSecond = (computeRate(highestDelayNs) + computeRate(secondDelayNs)) / 2;
        allowance += ratePerSecond * (double) Math.min(durationNs, MAX_BURST_NS) / (1_000 * Timing.MS);
        int count = (int) allowance;
        allowance -= count;
        return count;
    }

    private long computeRate(long delayNs) {
        long topRate =
                Math.max(MIN_TOP_RATE_PER_SECOND, RiskRanking.computeEntryBudget(parent) / BUDGET_DURATION_SECONDS);
        return Longs.constrainToRange(
                topRate * (MAX_DELAY_NS - delayNs) / (MAX_DELAY_NS - IDLE_DELAY_NS),
                topRate / TOP_TO_LOWEST_RATE,
                topRate);
    }
}
