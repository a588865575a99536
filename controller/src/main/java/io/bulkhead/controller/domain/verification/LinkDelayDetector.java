package io.bulkhead.controller.domain.verification;

import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.Collections;

/** Finds a lasting latency above the inventory's in one direction of a link, from lower bounds on the excess. */
final class LinkDelayDetector {
    static final long MIN_EXCESS_NS = 2_000_000;

    /** This many consecutive samples set a verdict, or end it. */
    private static final int VERDICT_SAMPLE_COUNT = 8;

    private static final long MIN_CHANGE_NS = 500_000;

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
    private int normalSampleCount;

    /** The latest of the consecutive slow samples. */
    private final LongArrayList excessesNs = new LongArrayList();

    private long verdictNs;

    LinkDelayDetector(NoiseFloor noiseFloor) {
        this.noiseFloor = noiseFloor;
    }

    void addSample(long excessNs, long nowNs) {
        if (excessNs < MIN_EXCESS_NS) {
            if (excessesNs.size() >= MIN_TRANSIENT_SAMPLE_COUNT && verdictNs == 0) {
                noiseFloor.addTransient(Collections.min(excessesNs), nowNs);
            }
            excessesNs.clear();
            if (verdictNs != 0 && ++normalSampleCount == VERDICT_SAMPLE_COUNT) {
                verdictNs = 0;
            }
            return;
        }
        normalSampleCount = 0;
        if (excessesNs.size() == VERDICT_SAMPLE_COUNT) {
            excessesNs.removeLong(0);
        }
        excessesNs.add(excessNs);
        long leastExcessNs = Collections.min(excessesNs);
        long greatestExcessNs = Collections.max(excessesNs);
        // A late ping lowers a bound, so the least one can be far too low.
        long quartileNs = excessesNs.longStream().sorted().toArray()[excessesNs.size() / 4];
        // The bounds vary, and each change of the verdict costs a report. So it falls only when all of them disagree.
        boolean isChanged = quartileNs >= verdictNs + MIN_CHANGE_NS || greatestExcessNs <= verdictNs - MIN_CHANGE_NS;
        if (excessesNs.size() == VERDICT_SAMPLE_COUNT
                && isChanged
                && (verdictNs != 0 || leastExcessNs > 2 * noiseFloor.getLevelNs(nowNs))) {
            verdictNs = quartileNs;
        }
    }

    /** Returns 0 if the latest sample was on time. */
    long getLatestExcessNs() {
        return excessesNs.isEmpty() ? 0 : excessesNs.getLong(excessesNs.size() - 1);
    }

    void restoreExcessUs(int excessUs) {
        verdictNs = excessUs * 1000L;
    }

    boolean isSuspect() {
        return !excessesNs.isEmpty() || verdictNs != 0;
    }

    /** Returns 0 unless the link is slow. */
    int getExcessUs() {
        return (int) (verdictNs / 1000);
    }
}
