package io.bulkhead.controller.domain.verification;

import io.bulkhead.openflow.RuleId;
import io.bulkhead.routing.Leg;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/**
 * An access port or a route's exit counter, with the meters at the starts of the legs that end there. Only a meter that two
 * successive readings have counts as a sender, so a change of the senders can hide a loss for a while, but cannot invent one.
 */
final class LegSink {
    static final long NO_COUNT = -1;

    private record Sender(Leg leg, long packetCount) {}

    final LinkLossDetector loss = new LinkLossDetector();

    /** The legs that the present verdict is about. */
    List<Leg> suspectLegs = List.of();

    /** A flow's counter may be older than its move to this exit, so its first reading is ignored. */
    private final boolean isExit;

    private Map<RuleId, Sender> senders = Map.of();
    private Map<RuleId, Sender> nextSenders = new LinkedHashMap<>();
    private final Map<Leg, Long> latestCountsByLeg = new LinkedHashMap<>();
    private long sentCount;
    private long receivedCount;
    private long latestReceivedCount;
    private long previousReading = NO_COUNT;
    private long probeCount;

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
            sentCount += latestCountsByLeg.values().stream()
                    .mapToLong(Long::longValue)
                    .sum();
        }
        if (reading != NO_COUNT) {
            loss.addSample(sentCount, receivedCount, requestNs, replyNs, false);
        }
        previousReading = reading;
        probeCount = 0;
        return !senders.isEmpty();
    }

    /** Returns the legs that have carried packets since the previous reading. */
    List<Leg> listActiveLegs() {
        return latestCountsByLeg.keySet().stream()
                .filter(leg -> latestCountsByLeg.getOrDefault(leg, 0L) > 0)
                .toList();
    }

    boolean hasSenderOn(Leg leg) {
        return senders.values().stream().anyMatch(sender -> sender.leg.getId() == leg.getId());
    }

    /** Returns whether {@code leg} has lost packets even if the other legs have delivered none. */
    boolean hasLostPackets(Leg leg) {
        return listActiveLegs().size() == 1 || latestCountsByLeg.getOrDefault(leg, 0L) > latestReceivedCount;
    }
}
