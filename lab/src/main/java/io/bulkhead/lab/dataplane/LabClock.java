package io.bulkhead.lab.dataplane;

/**
 * The clock of all evidence. {@link System#nanoTime} reads CLOCK_MONOTONIC, which the processes of one machine share.
 * A process on another machine sets {@link #OFFSET_PROPERTY} to the coordinator's clock minus its own.
 */
public final class LabClock {
    public static final String OFFSET_PROPERTY = "bulkhead.lab.clockOffsetNs";

    private static final long OFFSET_NS = Long.getLong(OFFSET_PROPERTY, 0);

    private LabClock() {}

    public static long getTimeNs() {
        return System.nanoTime() + OFFSET_NS;
    }

    /** Returns the {@code t_us} of the evidence files for {@code timeNs}. */
    public static long toEvidenceTimeUs(long timeNs, long timeZeroNs) {
        return Math.floorDiv(timeNs - timeZeroNs, 1000);
    }
}
