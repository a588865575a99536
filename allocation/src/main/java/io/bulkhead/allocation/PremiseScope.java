package io.bulkhead.allocation;

import io.bulkhead.protocol.PathRecord;
import io.bulkhead.routing.DiversityRules;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * All of a flow that a child's correction for new paths depends on. Flows with equal scopes can use each other's premises.
 *
 * @param endGroup the group of the flow's endpoint in the child, or the complement of its number; 0 for transit
 * @param credits the ID and the bandwidth of each leg that the flow has in the child
 */
record PremiseScope(
        int domain,
        long bandwidthKbps,
        DiversityRules rules,
        boolean isBidirectional,
        boolean keepsReservations,
        boolean hasSource,
        int endGroup,
        LongList credits,
        List<String> excludedDomains) {
    PremiseScope omitCredits() {
        return new PremiseScope(
                domain,
                bandwidthKbps,
                rules,
                isBidirectional,
                false,
                hasSource,
                endGroup,
                LongList.of(),
                excludedDomains);
    }

    /** Returns this scope with the IDs of its credited legs in place of its load, or null unless it may use those legs at any load. */
    @Nullable
    PremiseScope omitBandwidth() {
        LongList legIds = new LongArrayList(credits.size() / 2);
        for (int index = 0; index < credits.size(); index += 2) {
            if (!keepsReservations || credits.getLong(index + 1) < bandwidthKbps) {
                return null;
            }
            legIds.add(credits.getLong(index));
        }
        return new PremiseScope(
                domain, 0, rules, isBidirectional, keepsReservations, hasSource, endGroup, legIds, excludedDomains);
    }

    /** Returns null if the child's answers depend on other flows' paths, or on paths that it has placed itself. */
    static @Nullable PremiseScope findScope(RequestFactory requests, TopologyView view, int domain) {
        Demand demand = requests.demand();
        boolean hasSource = domain == demand.sourceDomain();
        if (!requests.related().equals(RelatedPaths.NONE)
                || (hasSource && domain == demand.destinationDomain())
                || !view.isAvailable(domain)) {
            return null;
        }
        int endGroup = 0;
        if (demand.isEndDomain(domain)) {
            int endpoint = hasSource ? demand.sourceEndpoint() : demand.destinationEndpoint();
            int group = view.getEnd(domain, endpoint).access().group();
            endGroup = group > 0 ? group : ~endpoint;
        }
        LongList credits = new LongArrayList(0);
        for (PathRecord path : requests.heldPaths()) {
            demand.topology().visitLegs(demand.sourceDomain(), path, domain, legId -> {
                credits.add(legId);
                credits.add(path.getBandwidthKbps());
            });
        }
        return new PremiseScope(
                domain,
                demand.bandwidthKbps(),
                demand.rules(),
                demand.spec().getBidirectional(),
                requests.keepsReservations() && !credits.isEmpty(),
                hasSource,
                endGroup,
                credits,
                demand.topology().isRegion(domain) ? demand.spec().getExcludeDomainsList() : List.of());
    }
}
