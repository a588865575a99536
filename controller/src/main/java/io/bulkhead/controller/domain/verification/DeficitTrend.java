package io.bulkhead.controller.domain.verification;

/**
 * Finds a deficit between two counters that keeps growing, long before a {@link LinkLossDetector} can prove a loss, and at any
 * share of the packets. The proof allows for the greatest age that a counter may have. This measures the counters' skew instead:
 * no loss lowers a deficit, so each fall is skew. That is no proof, so it changes the health of flows, and moves none.
 */
final class DeficitTrend {
    /** Random skew gives this many rises without a fall once in 4e7 series. */
    private static final int MIN_STEP_COUNT = 10;

    private static final int MIN_GROWTH_PER_SKEW = 5;

    /** A stall's skew must not hide a loss for good. */
    private static final double SKEW_DECAY = 63.0 / 64;

    /** A counter that lags by a constant time shows each increase of the rate as a deficit. */
    private static final long MAX_LAG_NS = 2_000_000_000L;

    private static final int MAX_INTERVALS_BEFORE_STEP = 120;

    // What makes an outage: this many successive intervals, each with this many packets, of which none arrives.
    private static final int OUTAGE_INTERVAL_COUNT = 2;
    private static final int OUTAGE_PACKET_COUNT = 8;

    private double skewCount;
    private int silentIntervalCount;

    // The present series, in which the deficit has stayed above its first value.
    private double initialPacketsPerNs = Double.NaN;
    private long growthCount;
    private long growthCountAtStep;
    private int intervalCount;
    private int intervalCountAtStep;
    private int stepCount;
    private boolean isGrowing;

    /** Adds the packets between two readings. Returns false if a new series starts after them. */
    boolean addInterval(long sentCount, long receivedCount, long durationNs) {
        double packetsPerNs = (double) sentCount / Math.max(1, durationNs);
        skewCount = Math.max(skewCount * SKEW_DECAY, (double) (receivedCount - sentCount));
        silentIntervalCount = receivedCount == 0 && sentCount >= OUTAGE_PACKET_COUNT ? silentIntervalCount + 1 : 0;
        growthCount += sentCount - receivedCount;
        intervalCount++;
        if (growthCount - growthCountAtStep > skewCount) {
            stepCount++;
            growthCountAtStep = growthCount;
            intervalCountAtStep = intervalCount;
        }
        if (Double.isNaN(initialPacketsPerNs) || growthCount <= 0 || isStepOverdue()) {
            startSeries(packetsPerNs);
            return false;
        }
        double lagCount = MAX_LAG_NS * Math.max(0, packetsPerNs - initialPacketsPerNs);
        isGrowing |= stepCount >= MIN_STEP_COUNT && growthCount > MIN_GROWTH_PER_SKEW * skewCount + lagCount;
        return true;
    }

    /** A step may take three times as long as the series has needed for one, or would need at the present skew. */
    private boolean isStepOverdue() {
        if (stepCount == 0) {
            return intervalCount > MAX_INTERVALS_BEFORE_STEP;
        }
        double intervalsPerStep = intervalCountAtStep * Math.max(1.0 / stepCount, skewCount / growthCountAtStep);
        return intervalCount - intervalCountAtStep > 1 + 3 * intervalsPerStep;
    }

    /** The counters are not comparable with their previous readings. */
    void discardSeries() {
        silentIntervalCount = 0;
        startSeries(Double.NaN);
    }

    private void startSeries(double packetsPerNs) {
        initialPacketsPerNs = packetsPerNs;
        growthCount = 0;
        growthCountAtStep = 0;
        intervalCount = 0;
        intervalCountAtStep = 0;
        stepCount = 0;
        isGrowing = false;
    }

    boolean isSuspect() {
        return stepCount > 1;
    }

    /**
     * Returns a delay for the next reading. Readings in step with a switch's cache of counters would show the drift of their phase
     * as growth. Multiples of the golden ratio are in step with no period.
     */
    long getJitterNs() {
        boolean mayBeSkew = isSuspect() && !isGrowing && growthCount < MAX_LAG_NS * initialPacketsPerNs;
        return mayBeSkew ? intervalCount * 618_033_989L % 1_000_000_000 : 0;
    }

    boolean showsLoss() {
        return isGrowing || silentIntervalCount >= OUTAGE_INTERVAL_COUNT;
    }
}
