package io.bulkhead.allocation;

import com.google.common.hash.Hasher;
import com.google.common.hash.Hashing;
import io.bulkhead.protocol.PathRecord;
import io.bulkhead.protocol.RouteRecord;
import io.bulkhead.routing.BoundaryTopology;
import java.util.ArrayList;
import java.util.List;

/**
 * A leg through a region, or the prefix of a route that starts in it.
 *
 * @param id a hash of {@code route}, and so as opaque as the children's IDs in it; never 0
 * @param route the links and the children's legs. It begins with the entry port unless it is a prefix, and ends with
 *     the exit port, followed by leg ID 0, unless it leads to an endpoint. It has no label and no endpoint.
 */
public record RegionLeg(long id, RouteRecord route) {
    private static RegionLeg create(RouteRecord route) {
        return new RegionLeg(computeId(route), route);
    }

    /** A prefix that stays in one child region keeps its ID, so it is the same in every tier. */
    public static long computeId(RouteRecord route) {
        if (route.getLinksCount() == 0 && route.getPrefixId() != 0) {
            return route.getPrefixId();
        }
        Hasher hasher = Hashing.sipHash24().newHasher().putLong(route.getPrefixId());
        for (int index = 0; index < route.getLinksCount(); index++) {
            hasher.putInt(route.getLinks(index)).putLong(route.getLegIds(index));
        }
        long hash = hasher.hash().asLong();
        return hash == 0 ? 1 : hash;
    }

    /** Returns the ID under which a region's parent knows a path that the region has placed. */
    public static long computePathId(PathRecord path) {
        return path.getFirstLegId() + (path.hasRoute() ? computeId(path.getRoute()) : 0);
    }

    /** Divides all of a route's visits to this region into one leg for each. */
    public static List<RegionLeg> splitRoute(BoundaryTopology topology, RouteRecord route) {
        List<RegionLeg> legs = new ArrayList<>(1);
        RouteRecord.Builder leg = RouteRecord.newBuilder().setPrefixId(route.getPrefixId());
        for (int index = 0; index < route.getLinksCount(); index++) {
            if (index > 0 && topology.getFromDomain(route.getLinks(index)) == topology.getOutsideDomain()) {
                legs.add(create(leg.build()));
                leg = RouteRecord.newBuilder();
            }
            leg.addLinks(route.getLinks(index)).addLegIds(route.getLegIds(index));
        }
        legs.add(create(leg.build()));
        return legs;
    }
}
