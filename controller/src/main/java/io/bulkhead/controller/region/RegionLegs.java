package io.bulkhead.controller.region;

import io.bulkhead.allocation.RegionLeg;
import io.bulkhead.controller.parent.operations.PathPart;
import io.bulkhead.protocol.HeldLeg;
import io.bulkhead.protocol.LegQuery;
import io.bulkhead.protocol.PathRecord;
import io.bulkhead.protocol.RouteRecord;
import it.unimi.dsi.fastutil.longs.Long2IntOpenHashMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The legs of a region that are held or in use, by the IDs that its parent knows them by. */
final class RegionLegs {
    private final Long2ObjectMap<RegionLeg> legsById = new Long2ObjectOpenHashMap<>();
    private final Long2IntOpenHashMap referenceCounts = new Long2IntOpenHashMap();

    /** The least latency that this leader has offered for each leg, so that a child cannot raise it later. */
    private final Long2IntOpenHashMap latenciesUsById = new Long2IntOpenHashMap();

    @Nullable
    RegionLeg findLeg(long id) {
        return legsById.get(id);
    }

    /** A leg that the region does not have is empty. */
    PathPart resolveQuery(LegQuery query) {
        RegionLeg leg = findLeg(query.getLegId());
        PathRecord record = PathRecord.newBuilder()
                .setFirstLegId(query.getFirstLegId())
                .setRoute(leg == null ? RouteRecord.getDefaultInstance() : leg.route())
                .build();
        return new PathPart(record, query.getSourceEndpoint(), query.getIsPinned());
    }

    void acquireLegs(List<RegionLeg> legs) {
        for (RegionLeg leg : legs) {
            if (referenceCounts.addTo(leg.id(), 1) == 0) {
                legsById.put(leg.id(), leg);
            }
        }
    }

    void releaseLegs(List<RegionLeg> legs) {
        for (RegionLeg leg : legs) {
            if (referenceCounts.addTo(leg.id(), -1) == 1) {
                referenceCounts.remove(leg.id());
                legsById.remove(leg.id());
                latenciesUsById.remove(leg.id());
            }
        }
    }

    /** Requires the legs that {@code offer} names to be acquired. */
    void recordLatencies(HeldLeg offer) {
        recordLatency(offer.getId(), offer.getLatencyUs());
        recordLatency(offer.getReverseId(), offer.getLatencyUs());
        recordLatency(offer.getPrefixId(), offer.getPrefixLatencyUs());
        recordLatency(offer.getReversePrefixId(), offer.getReversePrefixLatencyUs());
    }

    private void recordLatency(long id, int latencyUs) {
        if (legsById.containsKey(id)) {
            latenciesUsById.mergeInt(id, latencyUs, Math::min);
        }
    }

    /** A leg that only an earlier leader has offered counts as 0. */
    long sumLatenciesUs(List<RegionLeg> legs) {
        return legs.stream().mapToLong(leg -> latenciesUsById.get(leg.id())).sum();
    }

    int getCount() {
        return legsById.size();
    }
}
