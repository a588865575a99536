package io.bulkhead.controller.domain.verification;

/**
 * Finds steady loss in one direction of a link, from the port counters at its ends. Their difference also varies with
 * their ages, so it only raises suspicion. The proof is that fewer packets arrived in one interval than were sent in a
 * shorter one inside it.
 */
final class LinkLossDetector {
    /** Counters may lag by 2 s, and packets be in flight for the rest. */
    private static final long MIN_SAMPLE_GAP_NS = 2_250_000_000L;

    /** Above the variation that the tokens themselves cause. */
    private static final int MIN_DEFICIT_INCREASE = 3;

    /** Loss below 0.2% is ignored. */
    private static final int MAX_PACKETS_PER_LOSS = 500;

    /** A single burst of loss is over, and no reason to move a flow. */
    private static final int MIN_INCREASE_COUNT = 5;

    /** A series ends after this many samples without an increase, if they have enough packets to show a loss of 0.2%. */
    private static final int MAX_STEADY_SAMPLE_COUNT = 8;

    /** With fewer packets, random losses can pause for longer. This is five minutes. */
    private static final int MAX_SPARSE_SAMPLE_COUNT = 120;

    private static final int MIN_LOST_PACKET_COUNT = 8;

    /** A link that its flows have left gives no evidence, so it is tried again after a delay that doubles each time. */
    private static final long INITIAL_HOLD_DOWN_NS = 60_000_000_000L;

    private static final long MAX_HOLD_DOWN_NS = 32 * INITIAL_HOLD_DOWN_NS;

    /** The interval in which an outage ends has loss, and so may the next one, since counters lag. */
    private static final int OUTAGE_END_INCREASE_COUNT = 2;

    // What ends the first hold-down after an outage.
    private static final int RECOVERY_SAMPLE_COUNT = 3;
    private static final int RECOVERY_PACKET_COUNT = 16;

    private boolean hasSample;
    private long previousSentCount;
    private long previousReceivedCount;
    private long previousReplyNs;

    /** The deficit, which is the packets sent less those received, at its latest increase. */
    private long referenceDeficit;

    private long referenceSentCount;

    /** An upper bound on the true deficit before the present series of increases. */
    private long initialDeficitBound;

    private int increaseCount;
    private int steadySampleCount;

    /** Positive while all recent loss belongs to an outage, in which nothing arrived. Each increase with arrivals lowers it. */
    private int outageScore;

    private boolean isLossy;
    private long provenAtNs;
    private long holdDownNs;

    /** Both counters were read between {@code requestNs} and {@code replyNs}. */
    void addSample(long sentCount, long receivedCount, long requestNs, long replyNs, boolean hasTokenArrived) {
        if (!hasSample || sentCount < previousSentCount || receivedCount < previousReceivedCount) {
            hasSample = true;
            increaseCount = 0;
            initialDeficitBound = Long.MAX_VALUE;
            setReference(sentCount, receivedCount);
        } else if (requestNs - previousReplyNs < MIN_SAMPLE_GAP_NS
                || sentCount == previousSentCount
                || (hasTokenArrived && receivedCount == previousReceivedCount)) {
            // The tokens advance both counters, so one that has not changed has not been refreshed.
            return;
        } else {
            compareWithPrevious(sentCount, receivedCount, replyNs);
        }
        previousSentCount = sentCount;
        previousReceivedCount = receivedCount;
        previousReplyNs = replyNs;
    }

    private void compareWithPrevious(long sentCount, long receivedCount, long nowNs) {
        long increase = sentCount - receivedCount - referenceDeficit;
        if (increase >= MIN_DEFICIT_INCREASE && increase * MAX_PACKETS_PER_LOSS >= sentCount - referenceSentCount) {
            increaseCount++;
            outageScore = receivedCount == previousReceivedCount
                    ? OUTAGE_END_INCREASE_COUNT + 1
                    : Math.max(0, outageScore - 1);
            setReference(sentCount, receivedCount);
            long leastDeficit = previousSentCount - receivedCount;
            if (increaseCount >= MIN_INCREASE_COUNT && leastDeficit - MIN_LOST_PACKET_COUNT >= initialDeficitBound) {
                recordProof(nowNs);
            }
        } else if (++steadySampleCount >= getMaxSteadySampleCount(sentCount)) {
            increaseCount = 0;
            setReference(sentCount, receivedCount);
        }
        long greatestDeficit = sentCount - previousReceivedCount;
        initialDeficitBound = increaseCount == 0 ? greatestDeficit : Math.min(initialDeficitBound, greatestDeficit);
    }

    private int getMaxSteadySampleCount(long sentCount) {
        boolean isSparse = sentCount - referenceSentCount < MIN_DEFICIT_INCREASE * MAX_PACKETS_PER_LOSS;
        return isSparse && increaseCount > 0 ? MAX_SPARSE_SAMPLE_COUNT : MAX_STEADY_SAMPLE_COUNT;
    }

    private void setReference(long sentCount, long receivedCount) {
        referenceDeficit = sentCount - receivedCount;
        referenceSentCount = sentCount;
        steadySampleCount = 0;
    }

    void recordProof(long nowNs) {
        if (!isLossy) {
            boolean isRepeated = holdDownNs != 0 && nowNs - provenAtNs < 2 * MAX_HOLD_DOWN_NS;
            holdDownNs = isRepeated ? Math.min(2 * holdDownNs, MAX_HOLD_DOWN_NS) : INITIAL_HOLD_DOWN_NS;
        }
        isLossy = true;
        provenAtNs = nowNs;
    }

    /** An outage of the link or a restart of a switch makes the earlier samples incomparable. */
    void discardSamples() {
        hasSample = false;
        increaseCount = 0;
        outageScore = 0;
    }

    /** The verdict outlasts the hold-down while the deficit grows, since a new proof of slight loss takes longer. */
    void expireHoldDown(long nowNs) {
        isLossy &= nowNs - provenAtNs < holdDownNs
                || (increaseCount >= MIN_INCREASE_COUNT && steadySampleCount < MAX_STEADY_SAMPLE_COUNT);
        isLossy &= !hasFirstOutageEnded();
    }

    private boolean hasFirstOutageEnded() {
        return holdDownNs == INITIAL_HOLD_DOWN_NS
                && outageScore > 0
                && steadySampleCount >= RECOVERY_SAMPLE_COUNT
                && previousSentCount - referenceSentCount >= RECOVERY_PACKET_COUNT;
    }

    boolean hasJustIncreased() {
        return increaseCount > 0 && steadySampleCount == 0;
    }

    boolean isSuspect() {
        return increaseCount > 0;
    }

    boolean isLossy() {
        return isLossy;
    }
}
