package io.bulkhead.controller.parent.allocation;

import io.bulkhead.allocation.Step;
import io.bulkhead.protocol.PathRecord;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Overlaps the cache misses of a block of demands, which a round trip or another thread has taken out of this core's cache.
 * Each loop follows one reference of all of them. See journal/flat-work.md.
 */
final class DemandPrefetcher {
    /** Keeps the compiler from removing the loads. */
    @SuppressWarnings("unused")
    private long checksum;

    void loadDemands(List<? extends Demand> demands) {
        long sum = 0;
        for (int index = 0; index < demands.size(); index++) {
            sum += loadFields(demands.get(index));
        }
        for (int index = 0; index < demands.size(); index++) {
            sum += demands.get(index).heldLinks.length;
        }
        checksum = sum;
    }

    void loadSearches(List<? extends Search<?>> searches) {
        long sum = 0;
        for (int index = 0; index < searches.size(); index++) {
            sum += searches.get(index).rank;
        }
        for (int index = 0; index < searches.size(); index++) {
            Search<?> search = searches.get(index);
            sum += loadFields(search.demand) + (search.getStep() instanceof Step.Ask ? 1 : 0);
        }
        for (int index = 0; index < searches.size(); index++) {
            Search<?> search = searches.get(index);
            sum += search.demand.heldLinks.length;
            if (search.getStep() instanceof Step.Ask ask) {
                sum += ask.directedLinks().length
                        + ask.requests().size()
                        + ask.domains().size()
                        + ask.charge().legCuts().length;
            }
        }
        for (int index = 0; index < searches.size(); index++) {
            if (searches.get(index).getStep() instanceof Step.Ask ask) {
                for (int request = 0; request < ask.requests().size(); request++) {
                    sum += ask.requests().get(request).domain();
                }
            }
        }
        checksum = sum;
    }

    void loadAgreedPaths(List<? extends Demand> demands) {
        long sum = 0;
        for (int index = 0; index < demands.size(); index++) {
            sum += demands.get(index).step instanceof Step.Agreed ? 1 : 0;
        }
        for (int index = 0; index < demands.size(); index++) {
            sum += getFirstPath(demands.get(index).step).getRoute().getEndpoint();
        }
        for (int index = 0; index < demands.size(); index++) {
            sum += getFirstPath(demands.get(index).step).getRoute().getLegIdsCount();
        }
        checksum = sum;
    }

    private static PathRecord getFirstPath(@Nullable Step step) {
        return step instanceof Step.Agreed agreed && !agreed.newPaths().isEmpty()
                ? agreed.newPaths().get(0)
                : PathRecord.getDefaultInstance();
    }

    /** Reads a field from each cache line. */
    private static long loadFields(Demand demand) {
        return demand.rank + demand.sourceFreeKbps + demand.departureCount + (demand.negotiation == null ? 0 : 1);
    }
}
