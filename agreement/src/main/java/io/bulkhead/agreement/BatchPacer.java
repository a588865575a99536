package io.bulkhead.agreement;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.bulkhead.agreement.wire.Batch;

/**
 * Limits the rate of batches, each of which costs every replica signatures, messages and a step of its application,
 * whatever its size. A short burst goes out at once. The sustained interval follows the time that the votes take, so
 * the batches of a starved group grow instead of starving it further.
 */
final class BatchPacer {
    private static final long MIN_INTERVAL_NS = MILLISECONDS.toNanos(4);
    private static final long MAX_INTERVAL_NS = MILLISECONDS.toNanos(25);
    private static final int BURST_COUNT = 4;
    private static final int VOTE_DELAY_FACTOR = 3;
    private static final int SMOOTHING_DIVISOR = 8;

    /** This much leader data means that many updates wait for every batch, so latency matters more than CPU. */
    private static final int STORM_LEADER_DATA_BYTES = 1 << 10;

    private static final long STORM_DURATION_NS = MILLISECONDS.toNanos(1_500);
    private static final int STORM_RATE_FACTOR = 4;

    private long stormEndNs;
    private long intervalNs = MIN_INTERVAL_NS;
    private long paidUntilNs;

    /** Returns the earliest time for the next batch. */
    long getAllowedNs() {
        return paidUntilNs - (BURST_COUNT - 1) * intervalNs;
    }

    void recordBatch(Batch batch, long nowNs) {
        if (batch.getLeaderData().size() >= STORM_LEADER_DATA_BYTES) {
            stormEndNs = nowNs + STORM_DURATION_NS;
        }
        paidUntilNs = Math.max(paidUntilNs, nowNs) + (nowNs < stormEndNs ? intervalNs / STORM_RATE_FACTOR : intervalNs);
    }

    void recordVoteDelay(long delayNs) {
        long sampleNs = Math.max(MIN_INTERVAL_NS, Math.min(VOTE_DELAY_FACTOR * delayNs, MAX_INTERVAL_NS));
        intervalNs += (sampleNs - intervalNs) / SMOOTHING_DIVISOR;
    }
}
