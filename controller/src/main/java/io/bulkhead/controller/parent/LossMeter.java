package io.bulkhead.controller.parent;

import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * Compares the packet counters along one route. Observer 0 counts what leaves the source domain, and observer {@code i}
 * what enters {@code domains[i]}. Every pair of observers is compared, so one that lies, resets its counter or stays
 * silent cannot hide a loss from those around it.
 *
 * <p>Counters are read at different instants and start at different times, so only bounds are known. An upstream count
 * minus an earlier round's downstream count is at least the true offset between the two counters; with the rounds
 * swapped it is at most the offset. When a later lower bound exceeds an earlier upper bound, the difference was lost.
 */
final class LossMeter {
    private static final long UNKNOWN = -1;
    private static final long NO_BOUND = Long.MAX_VALUE;

    /** Keeps differences of a liar's counts from overflowing. */
    private static final long MAX_COUNT = 1L << 58;

    /** Bounds are renewed, so that the rare losses of a healthy link do not add up. */
    private static final int WINDOW_ROUND_COUNT = 40;

    private static final int OVERDUE_ROUND_COUNT = 3;
    private static final int RESTART_ROUND_COUNT = 2;

    /**
     * Packets that passed observer {@code fromIndex} and not {@code toIndex}.
     *
     * @param lostCount those that are missing after one round, which a stalled switch can also explain
     * @param overdueCount the same, once one of them has been missing for {@link #OVERDUE_ROUND_COUNT} rounds; else 0
     */
    record Loss(int fromIndex, int toIndex, long lostCount, long overdueCount, long sentCount) {}

    private static final class Pair {
        final int fromIndex;
        final int toIndex;
        long offsetBound = NO_BOUND;
        long windowStartCount;
        int windowRoundCount;

        /** The number of consecutive rounds with a loss, and the upstream count that the first of them missed. */
        int lossRoundCount;

        long firstMissedCount;

        Pair(int fromIndex, int toIndex) {
            this.fromIndex = fromIndex;
            this.toIndex = toIndex;
        }
    }

    private final long[] counts;

    /** The last known count of an earlier round. */
    private final long[] earlierCounts;

    /** Nearest to the source first, and the narrowest first among those. */
    private final Pair[] pairs;

    /** The number of rounds since the first observer last counted a packet or a probe was sent. */
    int idleRoundCount;

    private int unsettledRoundCount;

    LossMeter(int observerCount) {
        counts = new long[observerCount];
        Arrays.fill(counts, UNKNOWN);
        earlierCounts = counts.clone();
        pairs = new Pair[observerCount * (observerCount - 1) / 2];
        int pairIndex = 0;
        for (int toIndex = 1; toIndex < observerCount; toIndex++) {
            for (int fromIndex = toIndex - 1; fromIndex >= 0; fromIndex--) {
                pairs[pairIndex++] = new Pair(fromIndex, toIndex);
            }
        }
    }

    void recordCount(int observerIndex, long packetCount) {
        counts[observerIndex] = Math.max(0, Math.min(MAX_COUNT, packetCount));
    }

    /** Open vSwitch restarts a meter's counter when its rate changes, and a small count can hide that by regrowing. */
    void expectRestart() {
        unsettledRoundCount = RESTART_ROUND_COUNT;
    }

    /** Returns the first observer after the source that has never counted a packet, or -1. */
    int findFirstSilentObserver() {
        for (int index = 1; index < counts.length; index++) {
            if (earlierCounts[index] == 0) {
                return index;
            }
        }
        return -1;
    }

    /** Ends a round, and returns the first loss that is overdue, or else the first. */
    @Nullable
    Loss closeRound() {
        Loss firstLoss = null;
        for (Pair pair : pairs) {
            Loss loss = compare(pair);
            if (loss != null && (firstLoss == null || (firstLoss.overdueCount() == 0 && loss.overdueCount() > 0))) {
                firstLoss = loss;
            }
        }
        unsettledRoundCount = Math.max(0, unsettledRoundCount - 1);
        idleRoundCount = counts[0] > earlierCounts[0] && earlierCounts[0] != UNKNOWN ? 0 : idleRoundCount + 1;
        for (int index = 0; index < counts.length; index++) {
            if (counts[index] != UNKNOWN) {
                earlierCounts[index] = counts[index];
                counts[index] = UNKNOWN;
            }
        }
        return firstLoss;
    }

    private boolean isRecreated(int index) {
        return counts[index] != UNKNOWN && counts[index] < earlierCounts[index];
    }

    private @Nullable Loss compare(Pair pair) {
        long upstream = counts[pair.fromIndex];
        long downstream = counts[pair.toIndex];
        long earlierUpstream = earlierCounts[pair.fromIndex];
        long earlierDownstream = earlierCounts[pair.toIndex];
        if (unsettledRoundCount > 0 || isRecreated(pair.fromIndex) || isRecreated(pair.toIndex)) {
            pair.offsetBound = NO_BOUND;
            return null;
        }
        if (upstream == UNKNOWN
                || downstream == UNKNOWN
                || earlierUpstream == UNKNOWN
                || earlierDownstream == UNKNOWN) {
            return null;
        }
        if (++pair.windowRoundCount > WINDOW_ROUND_COUNT
                && (pair.lossRoundCount == 0 || pair.lossRoundCount > WINDOW_ROUND_COUNT)) {
            pair.offsetBound = NO_BOUND;
            pair.windowRoundCount = 0;
        }
        long lostCount = pair.offsetBound == NO_BOUND ? 0 : earlierUpstream - downstream - pair.offsetBound;
        if (upstream - earlierDownstream <= pair.offsetBound) {
            pair.offsetBound = upstream - earlierDownstream;
            pair.windowStartCount = upstream;
        }
        if (lostCount <= 0) {
            pair.lossRoundCount = 0;
            return null;
        }
        if (pair.lossRoundCount++ == 0 || downstream + pair.offsetBound >= pair.firstMissedCount) {
            // What was missing has arrived, so it was only late.
            pair.lossRoundCount = 1;
            pair.firstMissedCount = earlierUpstream;
        }
        long overdueCount = pair.lossRoundCount >= OVERDUE_ROUND_COUNT ? lostCount : 0;
        return new Loss(pair.fromIndex, pair.toIndex, lostCount, overdueCount, earlierUpstream - pair.windowStartCount);
    }
}
