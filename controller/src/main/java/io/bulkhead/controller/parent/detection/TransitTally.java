package io.bulkhead.controller.parent.detection;

import io.bulkhead.controller.parent.state.Route;
import it.unimi.dsi.fastutil.longs.Long2IntOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.ArrayList;
import java.util.List;

/** What became of the packets that its neighbours sent into one domain's transit legs, between two rounds of counters. */
final class TransitTally {
    /** A failure of one link or switch leaves more than this share of a domain's routes working. */
    private static final int MIN_SILENT_PER_DELIVERING_COUNT = 7;

    /** More probes than this are not sent along one route between two rounds. */
    private static final int MAX_PROBE_COUNT = 3;

    private record Delivery(Route route, long legId, long packetCount) {}

    private final List<Delivery> deliveries = new ArrayList<>();
    private final Long2IntOpenHashMap silentCountsByLeg = new Long2IntOpenHashMap();
    private int silentCount;

    /** Adds a route that was sent a packet, or delivered one. */
    void addRoute(Route route, long legId, long deliveredCount) {
        if (deliveredCount > 0) {
            deliveries.add(new Delivery(route, legId, deliveredCount));
        } else {
            silentCountsByLeg.addTo(legId, 1);
            silentCount++;
        }
    }

    /** A domain may forward only probes, so a route proves nothing if it has had one since {@code sinceNs}. */
    void discardProbes(long sinceNs) {
        deliveries.removeIf(
                delivery -> delivery.route().getProbedNs() >= sinceNs && delivery.packetCount() <= MAX_PROBE_COUNT);
    }

    boolean isMostlySilent() {
        return silentCount > MIN_SILENT_PER_DELIVERING_COUNT * deliveries.size();
    }

    /** Returns the IDs of the legs on which more routes delivered than were silent. */
    LongSet findDeliveringLegs() {
        Long2IntOpenHashMap deliveringCounts = new Long2IntOpenHashMap();
        LongSet legIds = new LongOpenHashSet();
        for (Delivery delivery : deliveries) {
            if (deliveringCounts.addTo(delivery.legId(), 1) >= silentCountsByLeg.get(delivery.legId())) {
                legIds.add(delivery.legId());
            }
        }
        return legIds;
    }
}
