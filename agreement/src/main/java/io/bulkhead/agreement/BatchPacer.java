package io.bulkhead.agreement;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

/**
 * Limits the rate of batches, each of which costs every replica signatures, messages and a step of its application,
 * whatever its size. A short burst goes out at once. The sustained interval follows the time that the votes take, so
 * the batches of a starved group grow instead of starving it further.
 */
final class BatchPacer {
    private static final long MIN_INTERVAL_NS = MILLISECONDS.toNanos(10);
    private static final long MAX_INTERVAL_NS = MILLISECONDS.toNanos(25);
    private static final int BURST_COUNT = 4;
    private static final int VOTE_DELAY_FACTOR = 2;
    private static final int SMOOTHING_DIVISOR = 8;

    private long intervalNs = MIN_INTERVAL_NS;
    private long paidUntilNs;

    /** Returns the earliest time for the next batch. */
    long getAllowedNs() {
        return paidUntilNs - (BURST_COUNT - 1) * intervalNs;
    }

    /** A batch that was exempt from the limit delays no later one. */
    void recordBatch(long nowNs) {
        if (nowNs >= getAllowedNs()) {
            paidUntilNs = Math.max(paidUntilNs, nowNs) + intervalNs;
        }
    }

    void recordVoteDelay(long delayNs) {
        long sampleNs = Math.max(MIN_INTERVAL_NS, Math.min(VOTE_DELAY_FACTOR * delayNs, MAX_INTERVAL_NS));
        intervalNs += (sampleNs - intervalNs) / SMOOTHING_DIVISOR;
    }
}
