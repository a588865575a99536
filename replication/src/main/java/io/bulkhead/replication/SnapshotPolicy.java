package io.bulkhead.replication;

/**
 * Decides when to take a snapshot. One is due when the log has grown by the last snapshot's size, which bounds the
 * disk use by a multiple of the store and keeps the cost linear in the writes. It then waits for the end of a burst of
 * writes, since a burst is a reroute that needs the processor. Not thread-safe.
 */
final class SnapshotPolicy {
    /** Ratis's header and in-memory index for one entry, so that many empty entries also cause a snapshot. */
    private static final int ENTRY_OVERHEAD_BYTES = 256;

    /** Many small entries are steady load. More payload than this between two polls is a burst. */
    private static final long MAX_STEADY_PAYLOAD_BYTES = 16 << 10;

    private final Tuning tuning;
    private long snapshotBytes;
    private long logBytes;
    private long payloadBytesSincePoll;

    SnapshotPolicy(Tuning tuning) {
        this.tuning = tuning;
    }

    void recordEntry(int payloadBytes) {
        logBytes += ENTRY_OVERHEAD_BYTES + payloadBytes;
        payloadBytesSincePoll += payloadBytes;
    }

    void recordSnapshotStart() {
        logBytes = 0;
    }

    void recordSnapshotSize(long byteCount) {
        snapshotBytes = byteCount;
    }

    /** Returns whether a snapshot is due and no burst is in progress. Call this at a fixed interval. */
    boolean pollIsDue() {
        boolean isBurst = payloadBytesSincePoll > MAX_STEADY_PAYLOAD_BYTES;
        payloadBytesSincePoll = 0;
        return !isBurst && logBytes >= getDueLogBytes();
    }

    /** Returns whether a snapshot must start even in a burst. */
    boolean isOverdue() {
        return logBytes >= getDueLogBytes() + tuning.burstLogBytes();
    }

    private long getDueLogBytes() {
        return Math.max(tuning.snapshotLogBytes(), snapshotBytes);
    }
}
