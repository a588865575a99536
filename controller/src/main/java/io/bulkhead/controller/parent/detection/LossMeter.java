package io.bulkhead.controller.parent.detection;

import com.google.common.collect.Iterables;
import io.bulkhead.controller.parent.state.Timing;
import it.unimi.dsi.fastutil.longs.Long2LongMap;
import it.unimi.dsi.fastutil.longs.Long2LongOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongIterator;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.function.BiConsumer;
import java.util.function.LongUnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * Proves packet loss on one route, with no assumption about the age of a counter or the delay of a message. Every pair
 * of observers is compared, so one that lies, resets its counter or stays silent cannot hide a loss from those around it.
 *
 * <p>Counters start at different times, so a pair has an unknown offset. An upstream count minus a downstream count that
 * is certainly older is at least the offset. An upstream count minus a downstream count from after those packets have
 * settled is at most the offset plus the loss. Packets have settled when a probe that followed them has arrived, or after
 * a timeout. So the amount by which a later lower bound exceeds an earlier upper bound was lost.
 */
final class LossMeter {
    /** The least timeout of any class, since a switch may stall. */
    private static final long STALL_TIMEOUT_NS = 2_500 * Timing.MS;

    /** The bounds tolerate the loss of one in this many packets. Their unit is the same fraction of a packet. */
    private static final long SENT_PER_TOLERATED_LOSS = 512;

    private static final long NO_BOUND = Long.MAX_VALUE;
    private static final int MAX_READING_COUNT = 256;
    private static final int MAX_SENT_PER_FORWARDED = 16;

    /** Losses within this time are one burst. */
    private static final long MAX_BURST_NS = 150 * Timing.MS;

    /** Longer than a switch can let a probe overtake data of the same queue. */
    private static final long MIN_SILENCE_NS = 150 * Timing.MS;

    /** A shorter silence that follows deliveries may be a run of losses on a lossy link. */
    private static final long MIN_TOTAL_SILENCE_NS = 750 * Timing.MS;

    /**
     * A counter's value at some instant from {@code asOfNs} to {@code receivedNs}.
     *
     * @param probeCount the probes of all kinds that had been issued for the route at {@code receivedNs}
     * @param inFlightProbeCount those of them that the count may lack: see {@link #countProbesInFlight}
     */
    record Reading(
            long packetCount,
            long asOfNs,
            long requestedNs,
            long receivedNs,
            long probeCount,
            int inFlightProbeCount) {}

    /** Decides when packets between two observers have timed out. */
    interface Timeouts {
        Timeouts NONE = (fromIndex, toIndex, endNs) -> Long.MIN_VALUE;

        /** Returns the latest time at which a packet can have passed {@code fromIndex} and be overdue at {@code endNs}. */
        long findOverdueNs(int fromIndex, int toIndex, long endNs);
    }

    /** The times before which a packet must have passed upstream to count as missing from a reading: see {@link Loss}. */
    private record Cutoffs(long overtakenNs, long timedOutNs, long overdueNs) {
        long getLatestNs() {
            return Math.max(timedOutNs, overdueNs);
        }

        Loss createLoss(
                Loss.Kind kind, Pair pair, LongUnaryOperator countLost, long sentCount, long startNs, long endNs) {
            return new Loss(
                    kind,
                    pair.fromIndex,
                    pair.toIndex,
                    countLost.applyAsLong(overtakenNs),
                    countLost.applyAsLong(timedOutNs),
                    countLost.applyAsLong(overdueNs),
                    sentCount,
                    startNs,
                    endNs);
        }
    }

    private record ProbeArrival(long sentNs, long receivedNs) {}

    private static final class Pair {
        final int fromIndex;
        final int toIndex;

        /** The least upper bound of the offset, and the upstream reading that gave it. */
        long bound = NO_BOUND;

        Reading boundReading = new Reading(0, 0, 0, 0, 0, 0);

        /** The same since the first loss. One burst of losses does not exceed both bounds. */
        long secondBound = NO_BOUND;

        long firstLossNs = Long.MAX_VALUE;

        /** The most packets that were proven lost since {@link #bound}: by now, and by the end of the last measurement. */
        long lostCount;

        long measuredLostCount;

        /** The measurements that raised {@link #lostCount}, and its value after the first of them. */
        int lossyMeasurementCount;

        long firstLostCount;

        /** The measurements since the last of those. */
        int steadyMeasurementCount;

        /** The greatest lower bound since the last steady loss. */
        long maxLowerBound = Long.MIN_VALUE;

        long lastLowerBound = Long.MIN_VALUE;
        /** How many packets have passed since {@link #maxLowerBound}, less what the losses among them outweigh. */
        long lossFreeCount;

        /** The least upper bound of the present measurement. */
        long measuredBound = NO_BOUND;

        final BoundHistory measuredBounds = new BoundHistory();

        boolean hasSettledPackets;

        /** The downstream observer counts no data, and lacks more packets than are likely to be in flight. */
        boolean isSilent;

        Pair(int fromIndex, int toIndex) {
            this.fromIndex = fromIndex;
            this.toIndex = toIndex;
        }

        void resetBounds() {
            bound = NO_BOUND;
            secondBound = NO_BOUND;
            firstLossNs = Long.MAX_VALUE;
            lostCount = 0;
            measuredLostCount = 0;
            lossyMeasurementCount = 0;
        }

        void endMeasurement() {
            if (lostCount > measuredLostCount && lossyMeasurementCount++ == 0) {
                firstLostCount = lostCount;
            }
            steadyMeasurementCount = lostCount > measuredLostCount ? 0 : steadyMeasurementCount + 1;
            measuredLostCount = lostCount;
            measuredBound = NO_BOUND;
        }

        /** Tells steady loss from a burst sooner than {@link #secondBound} does, if the bounds are loose. */
        boolean isLossGrowing() {
            return lossyMeasurementCount >= 2 && lostCount > measuredLostCount && lostCount > 2 * firstLostCount;
        }
    }

    /** By observer, the oldest first. */
    private final List<List<Reading>> readings = new ArrayList<>();

    private final long[] lastCounts;

    /** Nearest to the source first, and the narrowest first among those. */
    private final List<Pair> pairs = new ArrayList<>();

    private final List<ProbeArrival> probeArrivals = new ArrayList<>();

    /** When each probe that has not arrived was sent, by nonce. */
    private final Long2LongMap probeTimesNs = new Long2LongOpenHashMap(2);

    /** A probe that has not arrived counts as in flight for this long, which is twice the latest round trip. */
    private long probeFlightNs;

    /** The probes that the previous measurement left in flight, and until when. */
    private int leftoverProbeCount;

    private long leftoverEndNs = Long.MIN_VALUE;

    /** Earlier data is no evidence that the route still delivers. */
    private long dataStartNs = Long.MIN_VALUE;

    /** A packet with no probe behind it is lost after this time, whatever the {@link Timeouts} say. */
    private long maxTimeoutNs = STALL_TIMEOUT_NS;

    LossMeter(int observerCount) {
        lastCounts = new long[observerCount];
        for (int toIndex = 0; toIndex < observerCount; toIndex++) {
            readings.add(new ArrayList<>());
            for (int fromIndex = toIndex - 1; fromIndex >= 0; fromIndex--) {
                pairs.add(new Pair(fromIndex, toIndex));
            }
        }
    }

    /** Sets how long the route's links and queues may take to deliver a packet, and how much longer its overloaded switches. */
    void setMaxDelayNs(long delayNs, long overloadNs) {
        maxTimeoutNs = Math.max(STALL_TIMEOUT_NS, delayNs) + overloadNs;
    }

    /** Precedes {@link #endMeasurement} on a route whose packets no probe settles, so that {@link #isLossFree} needs no lower bound. */
    void recordUpperBounds(long nowNs) {
        for (Pair pair : pairs) {
            if (pair.measuredBound != NO_BOUND) {
                pair.measuredBounds.addBound(pair.measuredBound, lastCounts[pair.fromIndex], nowNs);
            }
        }
    }

    /** Discards the readings and probes. The bounds stay, so that a slow loss adds up over several measurements. */
    void endMeasurement(long nowNs) {
        leftoverProbeCount = countProbesInFlight(nowNs);
        leftoverEndNs = nowNs + probeFlightNs;
        readings.replaceAll(unused -> new ArrayList<>());
        pairs.forEach(Pair::endMeasurement);
        probeArrivals.clear();
        probeTimesNs.clear();
    }

    /** Returns whether one of the last two measurements has proven a further loss, which is not yet known to be steady. */
    boolean hasRecentLoss() {
        return pairs.stream().anyMatch(pair -> pair.lostCount > 0 && pair.steadyMeasurementCount < 2);
    }

    void addReading(int observerIndex, Reading reading) {
        List<Reading> history = readings.get(observerIndex);
        if (history.size() >= MAX_READING_COUNT
                || (!history.isEmpty() && reading.asOfNs() <= getLast(history).asOfNs())) {
            return;
        }
        if (reading.packetCount() < lastCounts[observerIndex]) {
            history.clear();
            pairs.replaceAll(pair -> pair.fromIndex == observerIndex || pair.toIndex == observerIndex
                    ? new Pair(pair.fromIndex, pair.toIndex)
                    : pair);
        }
        lastCounts[observerIndex] = reading.packetCount();
        history.add(reading);
    }

    void addProbe(long nonce, long sentNs) {
        probeTimesNs.put(nonce, sentNs);
    }

    /** Returns false for an unknown nonce. */
    boolean addProbeArrival(long nonce, long receivedNs) {
        if (!probeTimesNs.containsKey(nonce)) {
            return false;
        }
        long sentNs = probeTimesNs.remove(nonce);
        probeArrivals.add(new ProbeArrival(sentNs, receivedNs));
        probeFlightNs = 2 * (receivedNs - sentNs);
        return true;
    }

    /** Returns how many of the probes so far may have passed an observer after {@code timeNs}. */
    int countProbesInFlight(long timeNs) {
        int probeCount = countMissingProbes(timeNs - probeFlightNs) + (timeNs < leftoverEndNs ? leftoverProbeCount : 0);
        for (ProbeArrival arrival : probeArrivals) {
            probeCount += arrival.receivedNs() > timeNs ? 1 : 0;
        }
        return probeCount;
    }

    /** Counts the probes that were sent after {@code startNs} and have not arrived. */
    private int countMissingProbes(long startNs) {
        int probeCount = 0;
        for (LongIterator timesNs = probeTimesNs.values().iterator(); timesNs.hasNext(); ) {
            probeCount += timesNs.nextLong() > startNs ? 1 : 0;
        }
        return probeCount;
    }

    boolean hasProbeArrived() {
        return !probeArrivals.isEmpty();
    }

    /** Returns whether a probe has arrived although an earlier one has not. */
    boolean losesSomeProbes() {
        return hasProbeArrived()
                && probeTimesNs
                        .values()
                        .longStream()
                        .anyMatch(sentNs -> sentNs < getLast(probeArrivals).sentNs());
    }

    boolean hasProbeArrivedSince(long startNs) {
        return hasProbeArrived() && getLast(probeArrivals).receivedNs() >= startNs;
    }

    /** Returns whether two observers have answered, and each one that has, at least {@code readingCount} times. */
    boolean hasReadings(int readingCount) {
        int observerCount = 0;
        for (List<Reading> history : readings) {
            if (!history.isEmpty() && history.size() < readingCount) {
                return false;
            }
            observerCount += history.isEmpty() ? 0 : 1;
        }
        return observerCount >= 2;
    }

    /** Returns whether each pair of observers that have answered has given an upper and a lower bound. */
    boolean isMeasured() {
        for (Pair pair : pairs) {
            List<Reading> upstream = readings.get(pair.fromIndex);
            List<Reading> downstream = readings.get(pair.toIndex);
            if (!upstream.isEmpty()
                    && !downstream.isEmpty()
                    && (findLastBefore(downstream, getLast(upstream).asOfNs()) == null || !pair.hasSettledPackets)) {
                return false;
            }
        }
        return true;
    }

    /** Returns whether the observer has counted more packets than probes can explain, one of them in flight at first. */
    boolean hasCountedData(int observerIndex) {
        return countDataSince(observerIndex, dataStartNs) > 1;
    }

    /** As {@link #hasCountedData}, but a few packets among many sent may be probes that nothing accounts for. */
    boolean hasForwardedData(int observerIndex, long startNs) {
        long dataCount = countDataSince(observerIndex, startNs);
        return dataCount > 1 && MAX_SENT_PER_FORWARDED * dataCount > countDataSince(observerIndex - 1, startNs);
    }

    private long countDataSince(int observerIndex, long startNs) {
        List<Reading> history = readings.get(observerIndex);
        int firstIndex = Iterables.indexOf(history, reading -> reading.requestedNs() >= startNs);
        return firstIndex < 0 ? 0 : countData(history, firstIndex);
    }

    /** A probe needs at least as long as a read. */
    void addReadRoundTrip(long roundTripNs) {
        probeFlightNs = Math.max(probeFlightNs, roundTripNs);
    }

    void ignoreDataBefore(long startNs) {
        dataStartNs = Math.max(dataStartNs, startNs);
    }

    /** Returns whether {@code packetCount} packets have crossed the span since it last lost any beyond the tolerance. */
    boolean isLossFree(int fromIndex, int toIndex, long packetCount) {
        return pairs.stream()
                .anyMatch(pair -> pair.fromIndex <= fromIndex
                        && pair.toIndex >= toIndex
                        && Math.max(pair.lossFreeCount, pair.measuredBounds.countLossFreePackets()) >= packetCount);
    }

    /** Starts the count of {@link #isLossFree} anew. A missing packet that arrives after all counts for many. */
    void resetLossFreeCounts() {
        for (Pair pair : pairs) {
            pair.maxLowerBound = pair.lastLowerBound;
            pair.lossFreeCount = 0;
            pair.measuredBounds.clear();
        }
    }

    /**
     * Updates the bounds from the latest readings, and returns the losses that are proven, in the order of the pairs.
     *
     * @param silenceTimeouts is asked only about pairs whose downstream observer misses all data
     * @param steadyTimeouts is asked about every pair
     */
    List<Loss> findLosses(Timeouts silenceTimeouts, Timeouts steadyTimeouts) {
        List<Loss> losses = new ArrayList<>(0);
        for (Pair pair : pairs) {
            List<Reading> upstream = readings.get(pair.fromIndex);
            List<Reading> downstream = readings.get(pair.toIndex);
            pair.isSilent = false;
            if (!upstream.isEmpty() && !downstream.isEmpty()) {
                Loss steadyLoss = findSteadyLoss(pair, upstream, getLast(downstream), steadyTimeouts);
                updateUpperBounds(pair, getLast(upstream), downstream);
                Loss totalLoss = findTotalLoss(pair, upstream, downstream, silenceTimeouts);
                if (totalLoss != null || steadyLoss != null) {
                    losses.add(
                            steadyLoss == null || (totalLoss != null && totalLoss.isConfirmed())
                                    ? totalLoss
                                    : steadyLoss);
                }
            }
        }
        return losses;
    }

    /** Starts the count of {@link #isLossFree} from the packets that {@code timeouts} settles. It proves no loss by them. */
    void raiseRecoveryBounds(Timeouts timeouts) {
        for (Pair pair : pairs) {
            List<Reading> downstream = readings.get(pair.toIndex);
            if (!downstream.isEmpty()) {
                Reading received = getLast(downstream);
                Reading sent = findLastBefore(
                        readings.get(pair.fromIndex),
                        findCutoffs(pair, received, timeouts).getLatestNs());
                if (sent != null) {
                    pair.maxLowerBound = Math.max(pair.maxLowerBound, getOffset(sent, received));
                }
            }
        }
    }

    /** Passes the pairs in which the latest {@link #findLosses} saw a silence, proven or not. */
    void forEachSilentPair(BiConsumer<Integer, Integer> consumer) {
        for (Pair pair : pairs) {
            if (pair.isSilent) {
                consumer.accept(pair.fromIndex, pair.toIndex);
            }
        }
    }

    private void updateUpperBounds(Pair pair, Reading sent, List<Reading> downstream) {
        Reading received = findLastBefore(downstream, sent.asOfNs());
        if (received == null) {
            return;
        }
        long bound = getOffset(sent, received);
        if (bound < pair.bound) {
            pair.resetBounds();
            pair.bound = bound;
            pair.boundReading = sent;
        } else if (received.receivedNs() - MAX_BURST_NS >= pair.firstLossNs) {
            pair.secondBound = Math.min(pair.secondBound, bound);
        }
        // A packet between the two readings counts as lost, and a measurement ends on just such a packet.
        pair.lossFreeCount = Math.max(
                pair.measuredBound == NO_BOUND ? 0 : pair.lossFreeCount,
                bound < pair.maxLowerBound ? pair.maxLowerBound - bound : 0);
        pair.measuredBound = Math.min(pair.measuredBound, bound);
    }

    private @Nullable Loss findSteadyLoss(Pair pair, List<Reading> upstream, Reading received, Timeouts timeouts) {
        Cutoffs cutoffs = findCutoffs(pair, received, timeouts);
        Reading sent = findLastBefore(upstream, cutoffs.getLatestNs());
        pair.hasSettledPackets = sent != null;
        if (sent == null) {
            return null;
        }
        long lowerBound = getOffset(sent, received);
        pair.lastLowerBound = lowerBound;
        pair.maxLowerBound = Math.max(pair.maxLowerBound, lowerBound);
        if (lowerBound <= pair.bound) {
            return null;
        }
        if (received.packetCount() <= getLast(upstream).packetCount() - pair.boundReading.packetCount()) {
            // The counter may have restarted unseen, as Open vSwitch's does when the rate changes.
            pair.resetBounds();
            return null;
        }
        pair.firstLossNs = Math.min(pair.firstLossNs, received.receivedNs());
        long lostCount = countLost(lowerBound, pair.bound);
        pair.lostCount = Math.max(pair.lostCount, lostCount);
        boolean isSteady = pair.isLossGrowing() || countLost(lowerBound, pair.secondBound) >= 2;
        if (lostCount < Loss.MIN_CONFIRMED_COUNT || !isSteady) {
            return null;
        }
        long bound = pair.bound;
        pair.resetBounds();
        LongUnaryOperator countLostBefore = cutoffNs -> {
            Reading settled = findLastBefore(upstream, cutoffNs);
            return settled == null ? 0 : countLost(getOffset(settled, received), bound);
        };
        return cutoffs.createLoss(
                Loss.Kind.STEADY,
                pair,
                countLostBefore,
                sent.packetCount() - pair.boundReading.packetCount(),
                pair.boundReading.asOfNs(),
                sent.receivedNs());
    }

    private @Nullable Loss findTotalLoss(
            Pair pair, List<Reading> upstream, List<Reading> downstream, Timeouts timeouts) {
        int firstIndex = downstream.size() - 1;
        while (firstIndex > 0 && countData(downstream, firstIndex - 1) <= 0) {
            firstIndex--;
        }
        Reading first = downstream.get(firstIndex);
        Reading last = getLast(downstream);
        long receivedCount = last.packetCount() - first.packetCount();
        long missingCount = countSent(upstream, first.receivedNs(), last.asOfNs()) - receivedCount;
        if (missingCount <= 0) {
            return null;
        }
        Cutoffs cutoffs = findCutoffs(pair, last, timeouts);
        Loss nearlyTotal = measureSilence(pair, Loss.Kind.NEARLY_TOTAL, first, last, cutoffs);
        pair.isSilent = nearlyTotal != null || missingCount >= Loss.MIN_CONFIRMED_COUNT;
        if (nearlyTotal == null) {
            return null;
        }
        pair.lastLowerBound = getOffset(Objects.requireNonNull(findLastBefore(upstream, cutoffs.getLatestNs())), last);
        while (!hasOnlyProbes(downstream, firstIndex)) {
            firstIndex++;
        }
        Loss total = measureSilence(pair, Loss.Kind.TOTAL, downstream.get(firstIndex), last, cutoffs);
        long startNs = Math.max(dataStartNs, downstream.get(0).receivedNs());
        long minSilenceNs = Math.min(MIN_TOTAL_SILENCE_NS, (last.asOfNs() - startNs) * 2 / 3);
        return total != null
                        && total.isConfirmed() == nearlyTotal.isConfirmed()
                        && total.endNs() - total.startNs() >= minSilenceNs
                ? total
                : nearlyTotal;
    }

    private @Nullable Loss measureSilence(Pair pair, Loss.Kind kind, Reading first, Reading last, Cutoffs cutoffs) {
        LongUnaryOperator countLostBefore =
                cutoffNs -> countSent(readings.get(pair.fromIndex), first.receivedNs(), cutoffNs)
                        - (last.packetCount() - first.packetCount());
        long sentCount = countSent(readings.get(pair.fromIndex), first.receivedNs(), cutoffs.getLatestNs());
        Loss loss = cutoffs.createLoss(kind, pair, countLostBefore, sentCount, first.receivedNs(), last.asOfNs());
        return loss.getLostCount() <= 0 || last.asOfNs() - first.receivedNs() < MIN_SILENCE_NS ? null : loss;
    }

    /** A probe that is missing at the destination explains no count, except the latest ones, which may be in flight. */
    private boolean hasOnlyProbes(List<Reading> history, int firstIndex) {
        Reading first = history.get(firstIndex);
        Reading last = getLast(history);
        int lostProbeCount = countMissingProbes(first.asOfNs() - probeFlightNs)
                - Math.max(1, countMissingProbes(last.receivedNs() - probeFlightNs));
        return first.packetCount() == last.packetCount()
                || ((hasProbeArrived() || probeTimesNs.isEmpty())
                        && countData(history, firstIndex) + Math.max(0, lostProbeCount) <= 0);
    }

    private Cutoffs findCutoffs(Pair pair, Reading reading, Timeouts timeouts) {
        long overtakenNs = Long.MIN_VALUE;
        for (ProbeArrival arrival : probeArrivals) {
            if (arrival.receivedNs() < reading.asOfNs()) {
                overtakenNs = Math.max(overtakenNs, arrival.sentNs());
            }
        }
        return new Cutoffs(
                overtakenNs,
                Math.max(overtakenNs, timeouts.findOverdueNs(pair.fromIndex, pair.toIndex, reading.asOfNs())),
                Math.max(overtakenNs, reading.asOfNs() - maxTimeoutNs));
    }

    /** Returns the packets counted after {@code history.get(firstIndex)}, less the probes that can be among them. */
    private static long countData(List<Reading> history, int firstIndex) {
        Reading first = history.get(firstIndex);
        Reading last = getLast(history);
        long countedProbeCount = Math.min(
                first.probeCount() - first.inFlightProbeCount(),
                history.get(Math.max(0, firstIndex - 1)).probeCount());
        return last.packetCount() - first.packetCount() - (last.probeCount() - countedProbeCount);
    }

    /** Returns a lower bound of the packets counted from {@code startNs} to {@code endNs}. */
    private static long countSent(List<Reading> history, long startNs, long endNs) {
        Reading last = findLastBefore(history, endNs);
        for (Reading first : history) {
            if (last != null && first.asOfNs() > startNs) {
                return last.packetCount() - first.packetCount();
            }
        }
        return 0;
    }

    /** Corrects for the probes that crossed the whole route between the two readings, which only the later one has. */
    private long getOffset(Reading sent, Reading received) {
        long receivedCount =
                received.packetCount() + countProbesBetween(received, sent) - countProbesBetween(sent, received);
        return sent.packetCount() * (SENT_PER_TOLERATED_LOSS - 1) - receivedCount * SENT_PER_TOLERATED_LOSS;
    }

    private int countProbesBetween(Reading earlier, Reading later) {
        int probeCount = 0;
        for (ProbeArrival arrival : probeArrivals) {
            probeCount += arrival.sentNs() > earlier.receivedNs() && arrival.receivedNs() < later.asOfNs() ? 1 : 0;
        }
        return probeCount;
    }

    private static long countLost(long lowerBound, long upperBound) {
        return lowerBound <= upperBound ? 0 : 1 + (lowerBound - upperBound - 1) / SENT_PER_TOLERATED_LOSS;
    }

    private static @Nullable Reading findLastBefore(List<Reading> history, long endNs) {
        for (int index = history.size() - 1; index >= 0; index--) {
            if (history.get(index).receivedNs() < endNs) {
                return history.get(index);
            }
        }
        return null;
    }

    private static <T> T getLast(List<T> list) {
        return list.get(list.size() - 1);
    }
}
