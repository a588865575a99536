package io.bulkhead.controller.region;

import io.bulkhead.model.BoundaryLink;
import io.bulkhead.routing.BoundaryTopology;
import io.bulkhead.routing.ShortageWatch;
import java.util.stream.IntStream;

/** The links of a region that were too full for a request of its parent, which waits for news of them. */
final class BlockedLinks {
    /** The directed links between the region's children. */
    private final int[] links;

    /** By index in {@link #links}: a bit for each {@link ShortageWatch.getBandwidthClass} that did not fit. */
    private final int[] blockedClasses;

    /** By the same index: the least residual at which that happened. */
    private final long[] blockingResidualsKbps;

    BlockedLinks(BoundaryTopology topology) {
        links = topology.getInventory().getBoundaryLinksList().stream()
                .mapToInt(BoundaryLink::getNumber)
                .filter(link -> !topology.isOuterLink(link))
                .flatMap(link -> IntStream.of(2 * link, 2 * link + 1))
                .toArray();
        blockedClasses = new int[links.length];
        blockingResidualsKbps = new long[links.length];
    }

    /** Notes the links that lacked {@code bandwidthKbps} in a search over {@code residualsKbps}. */
    void addShortage(long bandwidthKbps, long[] residualsKbps) {
        for (int index = 0; index < links.length; index++) {
            long residualKbps = residualsKbps[links[index]];
            if (residualKbps < bandwidthKbps) {
                blockingResidualsKbps[index] = blockedClasses[index] == 0
                        ? residualKbps
                        : Math.min(residualKbps, blockingResidualsKbps[index]);
                blockedClasses[index] |= 1 << ShortageWatch.getBandwidthClass(bandwidthKbps);
            }
        }
    }

    /** Returns and forgets the bandwidth classes that were blocked by a link which has gained room since. */
    int takeUnblockedClasses(long[] residualsKbps) {
        int unblockedClasses = 0;
        for (int index = 0; index < links.length; index++) {
            if (residualsKbps[links[index]] > blockingResidualsKbps[index]) {
                unblockedClasses |= blockedClasses[index];
                blockedClasses[index] = 0;
            }
        }
        return unblockedClasses;
    }
}
