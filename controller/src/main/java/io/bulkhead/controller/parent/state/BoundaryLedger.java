package io.bulkhead.controller.parent.state;

import io.bulkhead.routing.BoundaryTopology;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * The unreserved capacity of each directed boundary link. A hold counts in full, so a residual is negative
 * while a flow negotiates a move over a full link that it already uses.
 */
public final class BoundaryLedger {

    private final BoundaryTopology topology;
    private final long[] residualsKbps;

    /** Of an overlay: the ledger that it follows, and that ledger's residuals when it last did. */
    private final BoundaryLedger base;

    private final long[] baseResidualsKbps;

    public BoundaryLedger(BoundaryTopology topology) {
        this(topology, null);
    }

    private BoundaryLedger(BoundaryTopology topology, @Nullable BoundaryLedger base) {
        this.base = base == null ? this : base;
        this.topology = topology;
        residualsKbps = new long[topology.getDirectedLinkCount()];
        Arrays.setAll(residualsKbps, topology::getCapacityKbps);
        baseResidualsKbps = residualsKbps.clone();
    }

    /** Returns a ledger of differences: its residuals are this one's, as of its last {@link #followBase}, less its own reservations. */
    public BoundaryLedger createOverlay() {
        return new BoundaryLedger(topology, this);
    }

    public void followBase() {
        for (int link = 0; link < residualsKbps.length; link++) {
            if (baseResidualsKbps[link] != base.residualsKbps[link]) {
                reserve(link, baseResidualsKbps[link] - base.residualsKbps[link]);
                baseResidualsKbps[link] = base.residualsKbps[link];
            }
        }
    }

    public void reserve(int[] directedLinks, long bandwidthKbps) {
        for (int link : directedLinks) {
            reserve(link, bandwidthKbps);
        }
    }

    public void reserve(int directedLink, long bandwidthKbps) {
        residualsKbps[directedLink] -= bandwidthKbps;
    }

    public void release(int[] directedLinks, long bandwidthKbps) {
        reserve(directedLinks, -bandwidthKbps);
    }

    /** A flow sends on one version at a time, so it may use what its present paths reserve. */
    public boolean canAdmit(@Nullable Flow flow, int[] directedLinks, long bandwidthKbps) {
        for (int link : directedLinks) {
            if (residualsKbps[link] < bandwidthKbps
                    && (flow == null
                            || Math.max(0, residualsKbps[link]) + flow.getReservedKbps(link) < bandwidthKbps)) {
                return false;
            }
        }
        return true;
    }

    /** Returns the live residuals, which only the controller's thread may read. */
    public long[] getResidualsKbps() {
        return residualsKbps;
    }

    public long[] copyResidualsKbps() {
        return residualsKbps.clone();
    }

    public long getReservedKbps(int directedLink) {
        return topology.getCapacityKbps(directedLink) - residualsKbps[directedLink];
    }
}
