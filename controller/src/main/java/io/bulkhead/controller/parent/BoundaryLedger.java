package io.bulkhead.controller.parent;

import io.bulkhead.routing.BoundaryTopology;
import java.util.Arrays;

/**
 * The unreserved capacity of each directed boundary link. A flow's old and new paths both count, so a residual is
 * negative while a flow moves over a full link that it already uses.
 */
final class BoundaryLedger {
    private final BoundaryTopology topology;
    private final long[] residualsKbps;

    BoundaryLedger(BoundaryTopology topology) {
        this.topology = topology;
        residualsKbps = new long[topology.getDirectedLinkCount()];
        Arrays.setAll(residualsKbps, topology::getCapacityKbps);
    }

    void reserve(int[] directedLinks, long bandwidthKbps) {
        for (int link : directedLinks) {
            residualsKbps[link] -= bandwidthKbps;
        }
    }

    void release(int[] directedLinks, long bandwidthKbps) {
        reserve(directedLinks, -bandwidthKbps);
    }

    /** A flow sends on one version at a time, so it may use what its present paths reserve. */
    boolean canAdmit(Flow flow, int[] directedLinks, long bandwidthKbps) {
        for (int link : directedLinks) {
            if (residualsKbps[link] < bandwidthKbps
                    && Math.max(0, residualsKbps[link]) + flow.getReservedKbps(link) < bandwidthKbps) {
                return false;
            }
        }
        return true;
    }

    long[] copyResidualsKbps() {
        return residualsKbps.clone();
    }

    long getReservedKbps(int directedLink) {
        return topology.getCapacityKbps(directedLink) - residualsKbps[directedLink];
    }
}
