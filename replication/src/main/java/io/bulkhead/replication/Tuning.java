package io.bulkhead.replication;

import java.time.Duration;

/**
 * The timeouts and sizes of a replica.
 *
 * @param heartbeatInterval how often an idle leader contacts each follower
 * @param electionTimeout the longest that followers tolerate a silent leader on a machine that is not overloaded
 * @param ratisTimeout that of Ratis's own elections, which {@link ElectionMonitor} replaces
 * @param batchInterval the least time between two batches that are not full, under sustained load
 * @param snapshotLogBytes the least growth of the log between two snapshots
 * @param burstLogBytes how much further the log may grow while a burst of writes postpones a snapshot
 * @param segmentBytes the size of a log file, which is the unit of purging
 */
record Tuning(
        Duration heartbeatInterval,
        Duration electionTimeout,
        Duration ratisTimeout,
        Duration batchInterval,
        long snapshotLogBytes,
        long burstLogBytes,
        long segmentBytes) {
    /** Ratis's timers cannot be turned off, and must fit an int in milliseconds. */
    static final Duration MAX_RATIS_TIMEOUT = Duration.ofDays(20);

    private static final long MIN_SEGMENT_BYTES = 128 << 10;
    private static final long MAX_SEGMENT_BYTES = 4 << 20;

    static final Tuning DEFAULT = createForStore(0);

    /** A new segment costs a commit three more fsyncs, and a large one wastes the disk of a small store. */
    static Tuning createForStore(long expectedStoreBytes) {
        long segmentBytes = Math.max(MIN_SEGMENT_BYTES, Math.min(expectedStoreBytes, MAX_SEGMENT_BYTES));
        return new Tuning(
                Duration.ofMillis(100),
                Duration.ofMillis(1000),
                MAX_RATIS_TIMEOUT,
                Duration.ofMillis(12),
                2 * segmentBytes,
                32 << 20,
                segmentBytes);
    }
}
