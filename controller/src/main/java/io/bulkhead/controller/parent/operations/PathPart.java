package io.bulkhead.controller.parent.operations;

import io.bulkhead.model.EndpointEntry;
import io.bulkhead.protocol.LegQuery;
import io.bulkhead.protocol.PathRecord;
import io.bulkhead.protocol.RouteRecord;
import io.bulkhead.routing.BoundaryTopology;
import java.util.ArrayList;
import java.util.List;

/**
 * A path, or a region's leg of one.
 *
 * @param sourceEndpoint counts only if {@code record} has a first leg
 */
public record PathPart(PathRecord record, int sourceEndpoint, boolean isPinned) {
    public static final int NO_LINK = -1;

    /**
     * One leg of a child.
     *
     * @param link the directed link before the leg, or {@link #NO_LINK}
     */
    public record Visit(int link, int domain, LegQuery leg) {}

    public List<Visit> listVisits(BoundaryTopology topology) {
        RouteRecord route = record.getRoute();
        List<Visit> visits = new ArrayList<>();
        EndpointEntry source = record.getFirstLegId() == 0 ? null : topology.findEndpoint(sourceEndpoint);
        if (source != null) {
            LegQuery firstLeg = LegQuery.newBuilder()
                    .setLegId(route.getPrefixId())
                    .setFirstLegId(record.getFirstLegId())
                    .setSourceEndpoint(sourceEndpoint)
                    .setIsPinned(isPinned)
                    .build();
            visits.add(new Visit(NO_LINK, source.getDomain(), firstLeg));
        }
        for (int index = 0; index < route.getLinksCount(); index++) {
            int domain = topology.getToDomain(route.getLinks(index));
            if (domain != topology.getOutsideDomain()) {
                LegQuery leg = LegQuery.newBuilder()
                        .setLegId(route.getLegIds(index))
                        .setIsPinned(isPinned)
                        .build();
                visits.add(new Visit(route.getLinks(index), domain, leg));
            }
        }
        return visits;
    }
}
