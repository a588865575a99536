package io.bulkhead.controller.region;

import io.bulkhead.allocation.RegionLeg;
import io.bulkhead.controller.parent.state.LogBatch;
import io.bulkhead.model.BoundaryLink;
import io.bulkhead.protocol.RouteRecord;
import io.bulkhead.replication.StoreContents;
import it.unimi.dsi.fastutil.longs.Long2ObjectLinkedOpenHashMap;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.TreeMap;

/** The region's legs that pinned flows of its parent were given. They outlast a failure, so that such a flow can return to them. */
final class PinnedRegionLegs {
    /** A region does not learn of a transit flow's end, so the legs that were asked for least recently are dropped. */
    private static final int MAX_LEG_COUNT = 1 << 15;

    /** {@code childLegIds} is the children's {@code Reserve.pinned_leg_ids}. */
    record Confinement(BitSet avoidedLinks, List<Long> childLegIds) {}

    private final RegionContext context;
    private final Long2ObjectLinkedOpenHashMap<RouteRecord> routesByLegId = new Long2ObjectLinkedOpenHashMap<>();

    PinnedRegionLegs(RegionContext context, StoreContents store) {
        this.context = context;
        new TreeMap<>(store.getTable(LogBatch.PINNED_LEG_TABLE))
                .forEach((id, value) -> routesByLegId.put((long) id, LogBatch.parseValue(RouteRecord.parser(), value)));
    }

    void addLeg(RegionLeg leg) {
        if (routesByLegId.putAndMoveToLast(leg.id(), leg.route()) == null) {
            context.batch().put(LogBatch.PINNED_LEG_TABLE, leg.id(), leg.route());
        }
        if (routesByLegId.size() > MAX_LEG_COUNT) {
            context.batch().delete(LogBatch.PINNED_LEG_TABLE, routesByLegId.firstLongKey());
            routesByLegId.removeFirst();
        }
    }

    /** Confines a search to the links of {@code legIds}, unless it knows none of them. A first leg's ID is a child's. */
    Confinement confineSearch(List<Long> legIds) {
        BitSet usedLinks = new BitSet(0);
        List<Long> childLegIds = new ArrayList<>(legIds);
        for (long legId : legIds) {
            RouteRecord route = routesByLegId.getAndMoveToLast(legId);
            if (route != null) {
                route.getLinksList().forEach(directedLink -> usedLinks.set(directedLink >> 1));
                childLegIds.addAll(route.getLegIdsList());
                childLegIds.add(route.getPrefixId());
            }
        }
        BitSet avoidedLinks = new BitSet(0);
        // A first leg, followed only by the prefix ID 0, is a whole path.
        boolean staysInOneDomain = legIds.size() == 2 && legIds.get(1) == 0;
        if (!usedLinks.isEmpty() || staysInOneDomain) {
            for (BoundaryLink link : context.topology().getInventory().getBoundaryLinksList()) {
                int number = link.getNumber();
                avoidedLinks.set(
                        number, !usedLinks.get(number) && !context.topology().isOuterLink(number));
            }
        }
        return new Confinement(avoidedLinks, childLegIds);
    }
}
