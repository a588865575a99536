package io.bulkhead.controller.domain;

/** Finds a lasting latency above the inventory's in one direction of a link, from lower bounds on the excess. */
final class LinkDelayDetector {
    static final long MIN_EXCESS_NS = 2_000_000;

    /** This many consecutive samples set a verdict, or end it. */
    private static final int VERDICT_SAMPLE_COUNT = 8;

    private static final int MIN_TRANSIENT_SAMPLE_COUNT = 2;

    /** The largest recent excess on any link of the domain that did not last. Overloaded switches cause those. */
    static final class NoiseFloor {
        private static final long DURATION_NS = 30_000_000_000L;

        private long levelNs;
        private long raisedAtNs;

        private void addTransient(long excessNs, long nowNs) {
            if (excessNs >= getLevelNs(nowNs)) {
                levelNs = excessNs;
                raisedAtNs = nowNs;
            }
        }

        /** The level halves after each {@link #DURATION_NS}. */
        private long getLevelNs(long nowNs) {
            return levelNs >> Math.min((nowNs - raisedAtNs) / DURATION_NS, Long.SIZE - 1);
        }
    }

    private final NoiseFloor noiseFloor;
    private int slowSampleCount;
    private int normalSampleCount;
    private long leastExcessNs;
    private long verdictNs;

    LinkDelayDetector(NoiseFloor noiseFloor) {
        this.noiseFloor = noiseFloor;
    }

    void addSample(long excessNs, long nowNs) {
        if (excessNs < MIN_EXCESS_NS) {
            if (slowSampleCount >= MIN_TRANSIENT_SAMPLE_COUNT && verdictNs == 0) {
                noiseFloor.addTransient(leastExcessNs, nowNs);
            }
            slowSampleCount = 0;
            if (verdictNs != 0 && ++normalSampleCount == VERDICT_SAMPLE_COUNT) {
                verdictNs = 0;
            }
            return;
        }
        normalSampleCount = 0;
        leastExcessNs = slowSampleCount == 0 ? excessNs : Math.min(leastExcessNs, excessNs);
        if (++slowSampleCount == VERDICT_SAMPLE_COUNT) {
            slowSampleCount = 0;
            // The bounds vary, and each change of the verdict costs a report.
            if (leastExcessNs > 2 * noiseFloor.getLevelNs(nowNs)
                    && Math.abs(leastExcessNs - verdictNs) > verdictNs / 4) {
                verdictNs = leastExcessNs;
            }
        }
    }

    void restoreExcessUs(int excessUs) {
        verdictNs = excessUs * 1000L;
    }

    boolean isSuspect() {
        return slowSampleCount > 0 || verdictNs != 0;
    }

    /** Returns 0 unless the link is slow. */
    int getExcessUs() {
        return (int) (verdictNs / 1000);
    }
}
