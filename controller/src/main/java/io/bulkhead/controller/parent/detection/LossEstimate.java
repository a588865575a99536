package io.bulkhead.controller.parent.detection;

import io.bulkhead.controller.parent.state.Timing;

/**
 * Estimates a route's loss, also far below what a check can prove, from the growth of the difference between its first and
 * its last counter. Packets in flight only raise that difference, so each window counts with its minimum.
 */
final class LossEstimate {
    static final int MILLION = 1_000_000;
    static final int NO_CHANGE = -1;

    private static final long WINDOW_NS = 10_000 * Timing.MS;
    private static final int MIN_SAMPLE_COUNT = 5;
    /** An hour. A loss that is not seen again in a whole period is forgotten. */
    private static final int WINDOWS_PER_PERIOD = 360;
    /** The packets of this time may be in flight, or between the reads of the two counters, for a whole window. */
    private static final double IN_FLIGHT_SECONDS = 0.25;

    private long windowNs;
    private int sampleCount;
    private long minDifference;
    private long maxDifference;
    private long sentCount;

    /** The windows of this period. The one with the least difference is its baseline. */
    private int windowCount;

    private long baseMinDifference;
    private long baseMaxDifference;
    private long baseSentCount;
    private boolean hasLossInPeriod;
    private int reportedPpm;

    /** The difference at one instant was from {@code lowDifference} to {@code highDifference}. */
    void addSample(long lowDifference, long highDifference, long newSentCount) {
        if (highDifference >= sentCount) {
            // The last counter has no more than the packets since the previous sample, so it may have restarted unseen.
            resetBaseline();
        }
        minDifference = sampleCount == 0 ? lowDifference : Math.min(minDifference, lowDifference);
        maxDifference = sampleCount == 0 ? highDifference : Math.max(maxDifference, highDifference);
        sentCount = newSentCount;
        sampleCount++;
    }

    /** A counter has restarted. */
    void resetBaseline() {
        sampleCount = 0;
        windowCount = 0;
    }

    /** Returns the lost packets in a million if that has halved or doubled, since each change rewrites flows' records. */
    int advanceTime(long elapsedNs, float packetsPerSecond) {
        windowNs += elapsedNs;
        if (windowNs < WINDOW_NS || sampleCount < MIN_SAMPLE_COUNT) {
            return NO_CHANGE;
        }
        windowNs = 0;
        sampleCount = 0;
        int lossPpm = reportedPpm;
        if (windowCount++ == 0 || maxDifference < baseMaxDifference) {
            baseMinDifference = minDifference;
            baseMaxDifference = maxDifference;
            baseSentCount = sentCount;
        } else if (minDifference - baseMaxDifference > 2 + IN_FLIGHT_SECONDS * packetsPerSecond) {
            double share = (double) (minDifference - baseMinDifference) / Math.max(1, sentCount - baseSentCount);
            lossPpm = (int) Math.min(MILLION, Math.ceil(share * MILLION));
            hasLossInPeriod = true;
        }
        boolean hasEndedWithoutLoss = windowCount == WINDOWS_PER_PERIOD && !hasLossInPeriod;
        if (windowCount == WINDOWS_PER_PERIOD) {
            windowCount = 0;
            hasLossInPeriod = false;
        }
        if (hasEndedWithoutLoss || lossPpm > 2 * reportedPpm || 2 * lossPpm < reportedPpm) {
            reportedPpm = hasEndedWithoutLoss ? 0 : lossPpm;
            return reportedPpm;
        }
        return NO_CHANGE;
    }
}
