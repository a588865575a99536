package io.bulkhead.controller;

import io.bulkhead.model.QueueModel;

/**
 * The timings and load thresholds of a domain's update path. The simulator varies them, because only {@code legDrainNs} may
 * matter for safety.
 *
 * @param legDrainNs how long an unused leg keeps its entries, beyond its latency: for the packets that are still queued
 * @param batchIntervalNs between batches, after a burst that serves one update
 * @param maxBatchDelayNs for a batch that nobody awaits, and twice the time between the batches of a storm
 * @param stormEventIntervalNs broken paths and commands that are more frequent than this show a storm
 * @param stormDurationNs after a failure or a storm, cleanups and link verification wait this long
 * @param cleanupIntervalNs between the batches of work that no flow waits for, in an idle domain
 * @param maxCleanupIntervalNs the same, in a busy domain
 * @param busyReportIntervalNs between reports while commands are queued
 *
 * @param connectTimeoutNs how long a new leader waits after one switch has connected for the next, before it goes on without the rest
 * @param maxLocalSearchesPerStep keeps steps short, so that a switchover does not wait
 * @param maxReservesPerStep the same, for the parent's searches
 */
public record DomainSettings(
        long legDrainNs,
        long batchIntervalNs,
        long maxBatchDelayNs,
        long stormEventIntervalNs,
        long stormDurationNs,
        long cleanupIntervalNs,
        long maxCleanupIntervalNs,
        long busyReportIntervalNs,

        long connectTimeoutNs,
        int maxLocalSearchesPerStep,
        int maxReservesPerStep) {
    private static final long MS = 1_000_000;

    public static final DomainSettings DEFAULTS = new DomainSettings(
            QueueModel.DRAIN_MS * MS,
            20 * MS,
            100 * MS,
            MS,
            750 * MS,
            250 * MS,
            2_000 * MS,
            25 * MS,
            1_500 * MS,
            32,
            64);
}
