package io.bulkhead.controller.parent.detection;

import io.bulkhead.controller.parent.state.Route;
import io.bulkhead.controller.parent.state.Timing;
import io.bulkhead.protocol.RouteCounters;
import org.jspecify.annotations.Nullable;

/**
 * Cheaply picks out a route whose counters drift apart. It proves nothing: counts of one round are from different
 * instants. But on a healthy route their difference is bounded, and on a lossy one it keeps reaching new maxima.
 */
final class CounterScreen {
    /** In ascending order. */
    enum Sign {
        NONE,
        /** A difference has reached a new maximum. */
        DRIFT,
        /** In addition, the downstream counter has all but stopped. */
        SILENCE,
        /** In addition, it has missed several packets in the latest rounds. */
        SUDDEN_SILENCE,
        /** In addition, it has missed nearly all. */
        TOTAL_SILENCE
    }

    /** Receives each sign other than {@link Sign#NONE}, with the pair of observers that shows it. */
    interface Listener {
        void onSign(CounterScreen screen, Sign sign, int fromIndex, int toIndex);
    }

    // The cells of an observer.
    private static final int COUNT = 0;
    private static final int INCREMENT = 1;
    private static final int ROUND = 2;
    /** The packets by which a cached count may be too low. */
    private static final int TOLERANCE = 3;
    /** The first round with a count above 0; or while there is none, the latest as-of round. */
    private static final int FIRST_PACKET_ROUND = 4;

    /** The directed link that names the observer, or -1 if two observers share it. */
    private static final int EXIT = 5;

    /** The packets of the time by which the count came later than usual. */
    private static final int LATE_COUNT = 6;

    private static final int OBSERVER_SIZE = 7;

    // The cells of a pair.
    private static final int SAMPLE_COUNT = 0;
    private static final int MAX_DIFFERENCE = 1;
    private static final int LAST_DIFFERENCE = 2;
    /** Until a pair has drifted once, a new maximum counts only if it lasts for two rounds. */
    private static final int HAS_DRIFTED = 3;

    /** The largest recent fall of the difference. No loss causes one, so it measures the skew of the reads. */
    private static final int NOISE = 4;

    private static final int PAIR_SIZE = 5;

    /** A stall's noise must not hide a loss for long. */
    private static final int NOISE_DECAY_DIVISOR = 16;

    private static final double SECOND_NS = 1_000 * Timing.MS;
    private static final long RATE_WINDOW_NS = 1_500 * Timing.MS;

    /** A route this busy is checked at its first new maximum, since only losses after a check can be proven. */
    private static final float BUSY_PACKETS_PER_SECOND = 30;

    /** The flows of one device send together, so a slower route may have this many packets in flight at once. */
    private static final int MAX_BURST_COUNT = 10;

    final Route route;

    /** The sweeps since the route last carried a packet or was given a probe. */
    int idleSweepCount;

    boolean isReached;
    /** The sweeps since its last domain counted a packet. */
    int unobservedSweepCount;
    /** What the route was last reported as; null before that. */
    @Nullable
    Boolean isObserved;

    final LossEstimate loss = new LossEstimate();
    private boolean hasNewArrival;

    /** The observers, and then the pairs. A sweep visits every route, so separate objects would cost cache misses. */
    private final long[] cells;

    private final int observerCount;
    private final boolean isInherited;
    private long unratedPacketCount;
    private float packetsPerSecond;
    private boolean hasShownSign;

    /** The most packets that one round has seen in flight, up to those of two seconds. */
    private long burstCount;

    CounterScreen(Route route, float packetsPerSecond) {
        this.route = route;
        this.packetsPerSecond = packetsPerSecond;
        observerCount = route.domains.length;
        isInherited = route.isInherited;
        cells = new long[getPair(0, observerCount)];
        for (int index = 0; index < observerCount; index++) {
            cells[index * OBSERVER_SIZE + EXIT] = Observers.findExit(route.links, index);
        }
    }

    /** As {@link Observers#findIndex}, without the cache misses of reading the route. */
    int findObserverIndex(int exit) {
        int observerIndex = -1;
        for (int index = 0; index < observerCount; index++) {
            observerIndex = cells[index * OBSERVER_SIZE + EXIT] == exit ? index : observerIndex;
        }
        return observerIndex;
    }

    float getPacketsPerSecond() {
        return packetsPerSecond;
    }

    /** Called once for each sweep. */
    void updateRate(long elapsedNs) {
        double weight = Math.min(1, (double) elapsedNs / RATE_WINDOW_NS);
        packetsPerSecond += (float) (weight * (unratedPacketCount * SECOND_NS / elapsedNs - packetsPerSecond));
        idleSweepCount = unratedPacketCount > 0 ? 0 : idleSweepCount + 1;
        unratedPacketCount = 0;
        unobservedSweepCount = hasNewArrival ? 0 : unobservedSweepCount + 1;
        hasNewArrival = false;
    }

    boolean hasLastObserver() {
        return cells[(observerCount - 1) * OBSERVER_SIZE + EXIT] >= 0;
    }

    boolean hasLastObserverCounted() {
        return cells[(observerCount - 1) * OBSERVER_SIZE + COUNT] > 0;
    }

    /** Returns the first observer that reported no packet, two rounds after those before it had counted one; or -1. */
    int findFirstSilentObserver() {
        // The source counts nothing before the commit.
        long reachedRound = 0;
        for (int index = 1; index < observerCount; index++) {
            int observer = index * OBSERVER_SIZE;
            if (cells[observer + COUNT] > 0) {
                reachedRound = cells[observer + FIRST_PACKET_ROUND];
            } else if (cells[observer + ROUND] != 0) {
                return reachedRound == 0 || cells[observer + FIRST_PACKET_ROUND] - reachedRound > 1 ? index : -1;
            }
        }
        return -1;
    }

    /** Compares one of {@code child}'s counts with the others of its round. */
    void addCount(int observerIndex, long packetCount, CounterAnalysis.ChildCounters child, Listener listener) {
        RouteCounters counters = child.counters();
        long ageNs = child.ageNs();
        int observer = observerIndex * OBSERVER_SIZE;
        long round = counters.getRound();
        boolean isFirst = cells[observer + ROUND] == 0;
        if (!isFirst && round - cells[observer + ROUND] <= 0) {
            return;
        }
        long increment = packetCount - cells[observer + COUNT];
        if (cells[observer + COUNT] == 0) {
            cells[observer + FIRST_PACKET_ROUND] = packetCount > 0 ? round : counters.getAsOfRound();
        }
        // A region has no counter for a source outside it.
        unratedPacketCount +=
                observerIndex == (isInherited && cells[ROUND] == 0 ? 1 : 0) && increment > 0 ? increment : 0;
        hasNewArrival |= observerIndex == observerCount - 1 && !isFirst && increment != 0 && packetCount > 0;
        if (increment < 0) {
            loss.resetBaseline();
        }
        cells[observer + COUNT] = packetCount;
        cells[observer + INCREMENT] = increment;
        cells[observer + ROUND] = round;
        cells[observer + TOLERANCE] = ageNs == 0 ? 0 : 2L + (int) (1.25 * packetsPerSecond * ageNs / SECOND_NS);
        cells[observer + LATE_COUNT] = (long) Math.ceil(packetsPerSecond * child.latenessNs() / SECOND_NS);
        for (int index = 0; index < observerCount; index++) {
            int fromIndex = Math.min(index, observerIndex);
            int toIndex = Math.max(index, observerIndex);
            if (index != observerIndex && increment < 0) {
                cells[getPair(fromIndex, toIndex) + SAMPLE_COUNT] = -1;
            }
            if (index != observerIndex && cells[index * OBSERVER_SIZE + ROUND] == round) {
                Sign sign =
                        compareCounts(getPair(fromIndex, toIndex), fromIndex * OBSERVER_SIZE, toIndex * OBSERVER_SIZE);
                if (sign != Sign.NONE) {
                    hasShownSign = true;
                    listener.onSign(this, sign, fromIndex, toIndex);
                }
            }
        }
    }

    private Sign compareCounts(int pair, int upstream, int downstream) {
        long difference = cells[upstream + COUNT] - cells[downstream + COUNT];
        long minDifference = difference - cells[downstream + TOLERANCE];
        long maxDifference = difference + cells[upstream + TOLERANCE];
        // A late count may have been read that much later, or come from a switch that is as late with its packets.
        long skewCount = Math.max(cells[upstream + LATE_COUNT], cells[downstream + LATE_COUNT]);
        long excess = minDifference - skewCount - cells[pair + MAX_DIFFERENCE];
        long lastDifference = cells[pair + LAST_DIFFERENCE];
        cells[pair + LAST_DIFFERENCE] = minDifference;
        if (upstream == 0 && downstream == (observerCount - 1) * OBSERVER_SIZE) {
            loss.addSample(minDifference, maxDifference, cells[upstream + COUNT]);
        }
        long sentCount = cells[upstream + INCREMENT];
        // The counters of a new route start equal, and those of a restarted one do not.
        long sampleCount = ++cells[pair + SAMPLE_COUNT];
        if (sampleCount > 1) {
            burstCount = Math.max(burstCount, Math.min(lastDifference - minDifference, (long) (2 * packetsPerSecond)));
            long decayedNoise = cells[pair + NOISE] * (NOISE_DECAY_DIVISOR - 1) / NOISE_DECAY_DIVISOR;
            cells[pair + NOISE] = Math.max(decayedNoise, Math.min(lastDifference - minDifference, burstCount));
        }
        long noise = cells[pair + NOISE];
        long expectedMaximum = Math.max(maxDifference, lastDifference) + 2 + noise;
        long minJumpCount =
                burstCount * 5 / 4 + (packetsPerSecond < MAX_BURST_COUNT ? MAX_BURST_COUNT : Loss.MIN_CONFIRMED_COUNT);
        // The tolerance of a cached count follows a change of the rate only after a sweep.
        boolean isJump = sampleCount > 0
                && cells[downstream + TOLERANCE] == 0
                && excess >= minJumpCount
                && 2 * excess > sentCount;
        boolean isBusy = packetsPerSecond >= BUSY_PACKETS_PER_SECOND;
        // A flow whose period is that of the sweeps has equally many packets in flight in successive ones.
        // The skew of two reads adds one more, so while packets arrive, an excess of two must last.
        boolean isGrowing = cells[downstream + INCREMENT] == 0
                ? minDifference > lastDifference
                : Math.min(minDifference, lastDifference) > cells[pair + MAX_DIFFERENCE] + 1;
        boolean isLasting = lastDifference > cells[pair + MAX_DIFFERENCE] && (isBusy || sentCount == 0 || isGrowing);
        boolean isDrift = sampleCount > 2
                && excess > noise / 2
                && (isLasting || cells[pair + HAS_DRIFTED] != 0 || (isBusy && !hasShownSign));
        if (isJump || sampleCount <= 1) {
            cells[pair + MAX_DIFFERENCE] = maxDifference;
        } else if (sampleCount == 2) {
            cells[pair + MAX_DIFFERENCE] = Math.max(cells[pair + MAX_DIFFERENCE], maxDifference);
        } else if (isDrift) {
            cells[pair + MAX_DIFFERENCE] = minDifference;
            cells[pair + HAS_DRIFTED] = 1;
        } else if (expectedMaximum < cells[pair + MAX_DIFFERENCE]) {
            // A maximum from a stall would otherwise hide as many lost packets.
            cells[pair + MAX_DIFFERENCE] = expectedMaximum;
            cells[pair + HAS_DRIFTED] = 0;
        }
        if (!isJump && !isDrift) {
            return Sign.NONE;
        }
        if (2 * cells[downstream + INCREMENT] > sentCount) {
            return Sign.DRIFT;
        }
        if (!isJump && (excess < MAX_BURST_COUNT || cells[downstream + TOLERANCE] != 0)) {
            return Sign.SILENCE;
        }
        return 8 * cells[downstream + INCREMENT] <= sentCount ? Sign.TOTAL_SILENCE : Sign.SUDDEN_SILENCE;
    }

    private int getPair(int fromIndex, int toIndex) {
        return observerCount * OBSERVER_SIZE + (toIndex * (toIndex - 1) / 2 + fromIndex) * PAIR_SIZE;
    }
}
