package io.bulkhead.controller.domain;

/** Notices that the process has stalled. Its input is then old, and a loss of signal may have its repair queued behind it. */
final class StallDetector {
    private static final long MIN_STALL_NS = 400_000_000;

    /** For the I/O threads to read what the switches have sent meanwhile. */
    private static final long CATCH_UP_NS = 20_000_000;

    private long lastStepNs;
    private long resumedNs;

    StallDetector(long nowNs) {
        lastStepNs = nowNs;
        resumedNs = nowNs - CATCH_UP_NS;
    }

    /** Returns whether old input may still be queued. A stall counts once until {@link #recordStep}, so that steps go on. */
    boolean isCatchingUp(long nowNs) {
        if (nowNs - lastStepNs > MIN_STALL_NS && resumedNs <= lastStepNs) {
            resumedNs = nowNs;
        }
        return nowNs - resumedNs < CATCH_UP_NS;
    }

    void recordStep(long nowNs) {
        lastStepNs = nowNs;
    }
}
