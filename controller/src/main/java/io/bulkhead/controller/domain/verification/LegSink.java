package io.bulkhead.controller.domain.verification;

import io.bulkhead.openflow.RuleId;
import io.bulkhead.routing.Leg;
import java.util.EnumSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * An access port or a route's exit counter, with the meters at the starts of the legs that end there. Only a meter that two
 * successive readings have counts as a sender, so a change of the senders can hide a loss for a while, but cannot invent one.
 */
final class LegSink {
    static final long NO_COUNT = -1;

    /** Even a loss of half of all packets hardly takes this many in a row. */
    private static final int MIN_OUTAGE_PACKET_COUNT = 16;

    enum Delivery {
        SOME,
        NONE,
        UNKNOWN
    }

    private record Sender(Leg leg, long packetCount) {}

    final LinkLossDetector loss = new LinkLossDetector();

    final DeficitTrend trend = new DeficitTrend();

    final SinkComparison comparison = new SinkComparison();

    /** The latest result of {@link #listDoubtfulLegs}. */
    List<Leg> doubtfulLegs = List.of();

    /** The legs that the present verdict is about. */
    List<Leg> suspectLegs = List.of();

    /** A flow's counter may be older than its move to this exit, so its first reading is ignored. */
    private final boolean isExit;

    private Map<RuleId, Sender> senders = Map.of();
    private Map<RuleId, Sender> nextSenders = new LinkedHashMap<>();
    private final Map<Leg, Long> latestCountsByLeg = new LinkedHashMap<>();

    /** Those that have carried packets during the present series of the {@link #trend}. */
    private final Set<Leg> seriesLegs = new LinkedHashSet<>();

    /** Both counters cover the whole of the latest interval. */
    private boolean isComparable;

    private long previousRequestNs;
    private long sentCount;
    private long receivedCount;
    private long latestReceivedCount;
    private long previousReading = NO_COUNT;
    private long probeCount;

    /** The data packets that were sent since the counter last advanced. */
    private long undeliveredCount;

    /** The counter has advanced in the latest round. */
    private boolean hasDelivered;

    LegSink(boolean isExit) {
        this.isExit = isExit;
    }

    void addSender(RuleId id, Leg leg, long packetCount) {
        nextSenders.put(id, new Sender(leg, isExit && !senders.containsKey(id) ? NO_COUNT : packetCount));
    }

    /** A last hop's meter has counted probes, which go to the controller instead. */
    void addProbes(long count) {
        probeCount += count;
    }

    /** Ends a round, with the sink's own counter. Returns false if it has no sender. */
    boolean addReading(long reading, long requestNs, long replyNs) {
        latestCountsByLeg.clear();
        long previousSentCount = sentCount;
        isComparable = haveSameSenders() && previousReading != NO_COUNT && reading >= previousReading;
        nextSenders.forEach((id, sender) -> {
            Sender previous = senders.get(id);
            if (previous != null && previous.packetCount != NO_COUNT) {
                // A change of its rate may restart a meter's count.
                latestCountsByLeg.merge(sender.leg, Math.max(0, sender.packetCount - previous.packetCount), Long::sum);
            }
        });
        senders = nextSenders;
        nextSenders = new LinkedHashMap<>();
        if (latestCountsByLeg.isEmpty() || previousReading == NO_COUNT || reading < previousReading) {
            loss.discardSamples();
        } else {
            latestReceivedCount = reading - previousReading + probeCount;
            receivedCount += latestReceivedCount;
            sentCount += countLatestSent();
        }
        hasDelivered = previousReading != NO_COUNT && reading > previousReading;
        undeliveredCount = previousReading == NO_COUNT || reading != previousReading
                ? 0
                : undeliveredCount + sentCount - previousSentCount - probeCount;
        if (reading != NO_COUNT) {
            loss.addSample(sentCount, receivedCount, requestNs, replyNs, false);
        }
        if (!isComparable) {
            trend.discardSeries();
        }
        if (!isComparable
                || !trend.addInterval(
                        sentCount - previousSentCount, latestReceivedCount, requestNs - previousRequestNs)) {
            seriesLegs.clear();
        } else {
            seriesLegs.addAll(listActiveLegs());
        }
        previousRequestNs = requestNs;
        previousReading = reading;
        probeCount = 0;
        return !senders.isEmpty();
    }

    /** Returns whether the senders' counts cover the whole interval. Packets that a cut has lost thus end a trend. */
    private boolean haveSameSenders() {
        return !senders.isEmpty()
                && senders.size() == nextSenders.size()
                && nextSenders.entrySet().stream().allMatch(next -> {
                    Sender previous = senders.get(next.getKey());
                    return previous != null
                            && previous.leg.getId() == next.getValue().leg.getId()
                            && previous.packetCount != NO_COUNT
                            && previous.packetCount <= next.getValue().packetCount;
                });
    }

    boolean isComparable() {
        return isComparable;
    }

    long getLatestCount(Leg leg) {
        return latestCountsByLeg.getOrDefault(leg, 0L);
    }

    long countLatestSent() {
        return latestCountsByLeg.values().stream().mapToLong(Long::longValue).sum();
    }

    long countLatestMissing() {
        return countLatestSent() - latestReceivedCount;
    }

    Delivery getDelivery() {
        if (hasDelivered) {
            return Delivery.SOME;
        }
        return undeliveredCount >= MIN_OUTAGE_PACKET_COUNT ? Delivery.NONE : Delivery.UNKNOWN;
    }

    /** Adds what this sink has seen to the set of each of its senders' legs. */
    void collectDeliveries(Map<Leg, Set<Delivery>> deliveriesByLeg) {
        senders.values()
                .forEach(sender -> deliveriesByLeg
                        .computeIfAbsent(sender.leg, unused -> EnumSet.noneOf(Delivery.class))
                        .add(getDelivery()));
    }

    /** Any sender during a {@link #trend} may have the loss, since a fast route may contain a slow flow. */
    List<Leg> listDoubtfulLegs() {
        return trend.showsLoss() ? List.copyOf(seriesLegs) : List.of();
    }

    /** Returns the legs that have carried packets since the previous reading. */
    List<Leg> listActiveLegs() {
        return latestCountsByLeg.keySet().stream()
                .filter(leg -> getLatestCount(leg) > 0)
                .toList();
    }

    boolean hasSenderOn(Leg leg) {
        return senders.values().stream().anyMatch(sender -> sender.leg.getId() == leg.getId());
    }

    /** Returns whether {@code leg} has lost packets even if the other legs have delivered none. */
    boolean hasLostPackets(Leg leg) {
        return listActiveLegs().size() == 1 || getLatestCount(leg) > latestReceivedCount;
    }
}
