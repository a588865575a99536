package io.bulkhead.controller.parent;

import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * Compares the packet counters along one route. Observer 0 counts what leaves the source domain, and observer {@code i}
 * what enters {@code domains[i]}.
 *
 * <p>Counters are read at different instants and start at different times, so only bounds are known. An upstream count of
 * round {@code r} minus a downstream count of round {@code r - 1} is at least the true offset between the two counters;
 * with the rounds swapped it is at most the offset. When a later lower bound exceeds an earlier upper bound, the
 * difference was lost.
 */
final class LossMeter {
    private static final long UNKNOWN = -1;
    private static final long NO_BOUND = Long.MAX_VALUE;

    /** Bounds are renewed, so that the rare losses of a healthy link do not add up. */
    private static final int WINDOW_ROUND_COUNT = 40;

    private static final int OVERDUE_ROUND_COUNT = 3;

    /**
     * Packets that passed observer {@code fromIndex} and not {@code toIndex}.
     *
     * @param lostCount those that are missing after one round, which a stalled switch can also explain
     * @param overdueCount the same, once one of them has been missing for {@link #OVERDUE_ROUND_COUNT} rounds; else 0
     */
    record Loss(int fromIndex, int toIndex, long lostCount, long overdueCount, long sentCount) {}

    private static final class Observer {
        long count = UNKNOWN;
        long previousCount = UNKNOWN;

        /** The observer that this one is compared with: the nearest upstream that reports. */
        int upstreamIndex = -1;

        long offsetBound = NO_BOUND;
        long windowStartCount;
        int windowRoundCount;
        /** The number of consecutive rounds with a loss, and the upstream count that the first of them missed. */
        int lossRoundCount;

        long firstMissedCount;
    }

    private final Observer[] observers;

    /** The number of rounds since the first observer last counted a packet or a probe was sent. */
    int idleRoundCount;

    LossMeter(int observerCount) {
        observers = new Observer[observerCount];
        Arrays.setAll(observers, index -> new Observer());
    }

    void recordCount(int observerIndex, long packetCount) {
        observers[observerIndex].count = Math.max(0, packetCount);
    }

    /** Returns the first observer after the source that has never counted a packet, or -1. */
    int findFirstSilentObserver() {
        for (int index = 1; index < observers.length; index++) {
            if (observers[index].previousCount == 0) {
                return index;
            }
        }
        return -1;
    }

    /** Ends a round, and returns the loss nearest to the source. */
    @Nullable
    Loss closeRound() {
        Loss firstLoss = null;
        int upstreamIndex = -1;
        idleRoundCount++;
        for (int index = 0; index < observers.length; index++) {
            Observer observer = observers[index];
            if (observer.count == UNKNOWN || observer.previousCount == UNKNOWN) {
                continue;
            }
            if (observer.count < observer.previousCount) {
                // The counter was recreated, which voids every bound.
                Arrays.stream(observers).forEach(any -> any.upstreamIndex = -1);
                break;
            }
            if (upstreamIndex >= 0) {
                Loss loss = compare(upstreamIndex, index);
                firstLoss = firstLoss == null ? loss : firstLoss;
            } else if (observer.count > observer.previousCount) {
                idleRoundCount = 0;
            }
            upstreamIndex = index;
        }
        for (Observer observer : observers) {
            if (observer.count == UNKNOWN) {
                // It may be recreated unseen, so no bound that involves it can be kept.
                voidBounds(observer);
            }
            observer.previousCount = observer.count;
            observer.count = UNKNOWN;
        }
        return firstLoss;
    }

    private void voidBounds(Observer missing) {
        for (Observer observer : observers) {
            if (observer == missing || (observer.upstreamIndex >= 0 && observers[observer.upstreamIndex] == missing)) {
                observer.upstreamIndex = -1;
            }
        }
    }

    private @Nullable Loss compare(int upstreamIndex, int index) {
        Observer upstream = observers[upstreamIndex];
        Observer observer = observers[index];
        if (observer.upstreamIndex != upstreamIndex || ++observer.windowRoundCount > WINDOW_ROUND_COUNT) {
            observer.upstreamIndex = upstreamIndex;
            observer.offsetBound = NO_BOUND;
            observer.windowRoundCount = 0;
        }
        long upperBound = upstream.count - observer.previousCount;
        long lostCount =
                observer.offsetBound == NO_BOUND ? 0 : upstream.previousCount - observer.count - observer.offsetBound;
        if (upperBound <= observer.offsetBound) {
            observer.offsetBound = upperBound;
            observer.windowStartCount = upstream.count;
        }
        if (lostCount <= 0) {
            observer.lossRoundCount = 0;
            return null;
        }
        long arrivedCount = observer.count + observer.offsetBound;
        if (observer.lossRoundCount++ == 0 || arrivedCount >= observer.firstMissedCount) {
            // What was missing has arrived, so it was only late.
            observer.lossRoundCount = 1;
            observer.firstMissedCount = upstream.previousCount;
        }
        long overdueCount = observer.lossRoundCount >= OVERDUE_ROUND_COUNT ? lostCount : 0;
        return new Loss(
                upstreamIndex, index, lostCount, overdueCount, upstream.previousCount - observer.windowStartCount);
    }
}
