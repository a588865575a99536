package io.bulkhead.replication;

import java.time.Duration;

/**
 * The timeouts and sizes of a replica.
 *
 * @param heartbeatInterval how often an idle leader contacts each follower
 * @param electionTimeout how long followers tolerate a silent leader on a machine that is not overloaded
 * @param batchInterval the least time between two batches that are not full, under sustained load
 * @param snapshotLogBytes the least growth of the log between two snapshots
 * @param burstLogBytes how much further the log may grow while a burst of writes postpones a snapshot
 * @param segmentBytes the size of a log file, which is the unit of purging
 */
record Tuning(
        Duration heartbeatInterval,
        Duration electionTimeout,
        Duration batchInterval,
        long snapshotLogBytes,
        long burstLogBytes,
        long segmentBytes) {
    static final Tuning DEFAULT = new Tuning(
            Duration.ofMillis(250), Duration.ofMillis(1000), Duration.ofMillis(12), 256 << 10, 32 << 20, 128 << 10);
}
