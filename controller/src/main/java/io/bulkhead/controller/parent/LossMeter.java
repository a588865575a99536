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

    /** Longer than an honest domain takes to report a cut, or a working switch to forward a packet. */
    private static final long OVERDUE_NS = 300 * Timing.MS;

    /** A switch that does not answer may only be stalled, and one route's loss must be surer than a pattern. */
    private static final long CONFIRMED_NS = 600 * Timing.MS;

    private static final int MIN_CONFIRMED_COUNT = 3;
    private static final int RESTART_ROUND_COUNT = 2;

    /** In ascending order. */
    enum Certainty {
        /** The packets may still arrive. */
        LATE,
        /** Enough together with other evidence against a domain. */
        OVERDUE,
        /** Enough to fail the route. */
        CONFIRMED
    }

    /** Packets that passed observer {@code fromIndex} and not {@code toIndex}. */
    record Loss(int fromIndex, int toIndex, long lostCount, long sentCount, Certainty certainty) {}

    /** When a round's counters were requested, and those of the round before; and the time to add to each deadline. */
    record RoundTimes(long startNs, long previousStartNs, long congestionNs) {}

    private static final class Pair {
        final int fromIndex;
        final int toIndex;
        long offsetBound = NO_BOUND;
        long windowStartCount;
        int windowRoundCount;

        /** The number of consecutive rounds with a loss, and the upstream count that the first missed, with its time. */
        int lossRoundCount;

        long firstMissedCount;
        long firstMissedNs;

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

    /** By observer: how much its count grew in the latest round, if that and an earlier one had it. */
    private final long[] increments;

    LossMeter(int observerCount) {
        counts = new long[observerCount];
        Arrays.fill(counts, UNKNOWN);
        earlierCounts = counts.clone();
        increments = counts.clone();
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

    boolean hasLastObserverCounted() {
        return earlierCounts[counts.length - 1] > 0;
    }

    /** Returns the packets that the observer counted between the last two rounds, or a negative number if unknown. */
    long getIncrement(int observerIndex) {
        return increments[observerIndex];
    }

    /** Ends a round, and returns the first of the losses with the highest certainty. */
    @Nullable
    Loss closeRound(RoundTimes times) {
        Loss firstLoss = null;
        for (Pair pair : pairs) {
            Loss loss = compare(pair, times);
            if (loss != null && (firstLoss == null || loss.certainty().compareTo(firstLoss.certainty()) > 0)) {
                firstLoss = loss;
            }
        }
        unsettledRoundCount = Math.max(0, unsettledRoundCount - 1);
        for (int index = 0; index < counts.length; index++) {
            increments[index] = earlierCounts[index] == UNKNOWN ? UNKNOWN : counts[index] - earlierCounts[index];
            if (counts[index] != UNKNOWN) {
                earlierCounts[index] = counts[index];
                counts[index] = UNKNOWN;
            }
        }
        idleRoundCount = increments[0] > 0 ? 0 : idleRoundCount + 1;
        return firstLoss;
    }

    private boolean isRecreated(int index) {
        return counts[index] != UNKNOWN && counts[index] < earlierCounts[index];
    }

    private @Nullable Loss compare(Pair pair, RoundTimes times) {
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
            pair.firstMissedNs = times.previousStartNs();
        }
        return new Loss(
                pair.fromIndex,
                pair.toIndex,
                lostCount,
                earlierUpstream - pair.windowStartCount,
                getCertainty(pair, lostCount, times));
    }

    private static Certainty getCertainty(Pair pair, long lostCount, RoundTimes times) {
        long missingNs = times.startNs() - pair.firstMissedNs - times.congestionNs();
        if (pair.lossRoundCount >= 3 && missingNs >= CONFIRMED_NS) {
            return lostCount >= MIN_CONFIRMED_COUNT ? Certainty.CONFIRMED : Certainty.OVERDUE;
        }
        boolean isAdjacent = pair.toIndex == pair.fromIndex + 1;
        return isAdjacent && pair.lossRoundCount >= 2 && missingNs >= OVERDUE_NS ? Certainty.OVERDUE : Certainty.LATE;
    }
}
