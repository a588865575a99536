package io.bulkhead.controller.parent.detection;

import io.bulkhead.controller.parent.state.Timing;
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

    /** A bound that shows a loss is kept for this many rounds, which outlast every deadline below. */
    private static final int MAX_LOSS_ROUND_COUNT = 120;

    /** Longer than an honest domain takes to report a cut, or a working switch to forward a packet. */
    private static final long OVERDUE_NS = 300 * Timing.MS;

    /** One route's loss must be surer than a pattern. */
    private static final long CONFIRMED_NS = 600 * Timing.MS;

    /** A switch that does not answer although its controller does is probably stalled, and still has the packets. */
    private static final long STALLED_NS = 3_000 * Timing.MS;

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

    // The cells of an observer.
    private static final int EXIT = 0;
    private static final int COUNT = 1;
    private static final int EARLIER_COUNT = 2;
    private static final int INCREMENT = 3;
    private static final int OBSERVER_SIZE = 4;

    // The cells of a pair. The last three describe consecutive rounds with a loss, and the first of them.
    private static final int OFFSET_BOUND = 0;
    private static final int WINDOW_START_COUNT = 1;
    private static final int WINDOW_ROUNDS = 2;
    private static final int LOSS_ROUNDS = 3;
    private static final int FIRST_MISSED_COUNT = 4;
    private static final int FIRST_MISSED_NS = 5;
    private static final int PAIR_SIZE = 6;

    /**
     * The observers, and then the pairs: nearest to the source first, and the narrowest first among those. A round visits
     * every route, so separate objects would make it ten times as many cache misses.
     */
    private final long[] cells;

    private final int observerCount;

    /** The number of rounds since the first observer last counted a packet or a probe was sent. */
    int idleRoundCount;

    /** A domain on the route has no session, which explains why its counter is missing. */
    boolean hasUnreachableDomain;

    private int unsettledRoundCount;

    /**
     * @param links the route's directed boundary links
     * @param phase differs among routes, so that their bounds do not all expire in the same round
     */
    LossMeter(int[] links, int phase) {
        observerCount = links.length + 1;
        int firstPair = observerCount * OBSERVER_SIZE;
        cells = new long[firstPair + observerCount * links.length / 2 * PAIR_SIZE];
        Arrays.fill(cells, 0, firstPair, UNKNOWN);
        for (int index = 0; index < observerCount && links.length > 0; index++) {
            cells[index * OBSERVER_SIZE + EXIT] = index == 0 ? links[0] : links[index - 1] ^ 1;
        }
        for (int pair = firstPair; pair < cells.length; pair += PAIR_SIZE) {
            cells[pair + OFFSET_BOUND] = NO_BOUND;
            cells[pair + WINDOW_ROUNDS] = -(phase % WINDOW_ROUND_COUNT);
        }
    }

    /** Records the count of the observer at the port that the directed link {@code exit} leaves by, if there is one. */
    void recordCount(int exit, long packetCount) {
        int observer = -1;
        for (int candidate = 0; candidate < observerCount * OBSERVER_SIZE; candidate += OBSERVER_SIZE) {
            if (cells[candidate + EXIT] == exit) {
                if (observer >= 0) {
                    // A route that returns by the link that it left by has two counters under one name.
                    return;
                }
                observer = candidate;
            }
        }
        if (observer >= 0) {
            cells[observer + COUNT] = Math.max(0, Math.min(MAX_COUNT, packetCount));
        }
    }

    /** Open vSwitch restarts a meter's counter when its rate changes, and a small count can hide that by regrowing. */
    void expectRestart() {
        unsettledRoundCount = RESTART_ROUND_COUNT;
    }

    /** Returns the first observer after the source that has counted no packet in two rounds, or -1. */
    int findFirstSilentObserver() {
        for (int index = 1; index < observerCount; index++) {
            if (getCell(index, EARLIER_COUNT) == 0) {
                return getIncrement(index) == 0 ? index : -1;
            }
        }
        return -1;
    }

    boolean hasLastObserverCounted() {
        return getCell(observerCount - 1, EARLIER_COUNT) > 0;
    }

    /** Returns the packets that the observer counted between the last two rounds, or a negative number if unknown. */
    long getIncrement(int observerIndex) {
        return getCell(observerIndex, INCREMENT);
    }

    /** Ends a round, and returns the first of the losses with the highest certainty. */
    @Nullable
    Loss closeRound(RoundTimes times) {
        Loss firstLoss = null;
        int pair = observerCount * OBSERVER_SIZE;
        for (int toIndex = 1; toIndex < observerCount; toIndex++) {
            for (int fromIndex = toIndex - 1; fromIndex >= 0; fromIndex--, pair += PAIR_SIZE) {
                Loss loss = compare(pair, fromIndex, toIndex, times);
                if (loss != null && (firstLoss == null || loss.certainty().compareTo(firstLoss.certainty()) > 0)) {
                    firstLoss = loss;
                }
            }
        }
        unsettledRoundCount = Math.max(0, unsettledRoundCount - 1);
        for (int observer = 0; observer < observerCount * OBSERVER_SIZE; observer += OBSERVER_SIZE) {
            long count = cells[observer + COUNT];
            long earlierCount = cells[observer + EARLIER_COUNT];
            cells[observer + INCREMENT] = earlierCount == UNKNOWN ? UNKNOWN : count - earlierCount;
            cells[observer + EARLIER_COUNT] = count == UNKNOWN ? earlierCount : count;
            cells[observer + COUNT] = UNKNOWN;
        }
        idleRoundCount = getIncrement(0) > 0 ? 0 : idleRoundCount + 1;
        return firstLoss;
    }

    private long getCell(int observerIndex, int field) {
        return cells[observerIndex * OBSERVER_SIZE + field];
    }

    private static boolean isRecreated(long count, long earlierCount) {
        return count != UNKNOWN && count < earlierCount;
    }

    private @Nullable Loss compare(int pair, int fromIndex, int toIndex, RoundTimes times) {
        long upstream = getCell(fromIndex, COUNT);
        long downstream = getCell(toIndex, COUNT);
        long earlierUpstream = getCell(fromIndex, EARLIER_COUNT);
        long earlierDownstream = getCell(toIndex, EARLIER_COUNT);
        if (unsettledRoundCount > 0
                || isRecreated(upstream, earlierUpstream)
                || isRecreated(downstream, earlierDownstream)) {
            cells[pair + OFFSET_BOUND] = NO_BOUND;
            return null;
        }
        if (upstream == UNKNOWN
                || downstream == UNKNOWN
                || earlierUpstream == UNKNOWN
                || earlierDownstream == UNKNOWN) {
            return null;
        }
        long offsetBound = ageOffsetBound(pair);
        long lostCount = offsetBound == NO_BOUND ? 0 : earlierUpstream - downstream - offsetBound;
        if (upstream - earlierDownstream <= offsetBound) {
            offsetBound = upstream - earlierDownstream;
            cells[pair + OFFSET_BOUND] = offsetBound;
            cells[pair + WINDOW_START_COUNT] = upstream;
        }
        if (lostCount <= 0) {
            cells[pair + LOSS_ROUNDS] = 0;
            return null;
        }
        if (cells[pair + LOSS_ROUNDS]++ == 0 || downstream + offsetBound >= cells[pair + FIRST_MISSED_COUNT]) {
            // What was missing has arrived, so it was only late.
            cells[pair + LOSS_ROUNDS] = 1;
            cells[pair + FIRST_MISSED_COUNT] = earlierUpstream;
            cells[pair + FIRST_MISSED_NS] = times.previousStartNs();
        }
        long sentCount = earlierUpstream - cells[pair + WINDOW_START_COUNT];
        return new Loss(
                fromIndex,
                toIndex,
                lostCount,
                sentCount,
                getCertainty(pair, toIndex == fromIndex + 1, lostCount, times));
    }

    /** Counts a round against the pair's bound, and returns the bound unless it has expired. */
    private long ageOffsetBound(int pair) {
        long lossRoundCount = cells[pair + LOSS_ROUNDS];
        if (++cells[pair + WINDOW_ROUNDS] > WINDOW_ROUND_COUNT
                && (lossRoundCount == 0 || lossRoundCount > MAX_LOSS_ROUND_COUNT)) {
            cells[pair + OFFSET_BOUND] = NO_BOUND;
            cells[pair + WINDOW_ROUNDS] = 0;
        }
        return cells[pair + OFFSET_BOUND];
    }

    private Certainty getCertainty(int pair, boolean isAdjacent, long lostCount, RoundTimes times) {
        long lossRoundCount = cells[pair + LOSS_ROUNDS];
        long missingNs = times.startNs() - cells[pair + FIRST_MISSED_NS] - times.congestionNs();
        if (lossRoundCount >= 3 && missingNs >= (isAdjacent || hasUnreachableDomain ? CONFIRMED_NS : STALLED_NS)) {
            return lostCount >= MIN_CONFIRMED_COUNT ? Certainty.CONFIRMED : Certainty.OVERDUE;
        }
        return isAdjacent && lossRoundCount >= 2 && missingNs >= OVERDUE_NS ? Certainty.OVERDUE : Certainty.LATE;
    }
}
