package io.bulkhead.routing;

import java.util.Arrays;

/** The unreserved capacity of each directed interior link. It admits nothing itself: a residual may be negative. */
public final class CapacityLedger {
    /** Subtracted from the residual of a link that one search must not use. No credit compensates for it. */
    static final long EXCLUSION_KBPS = 1L << 60;

    final long[] residualsKbps;

    /** The residuals of the ledger that this one follows, when it last did. */
    private final long[] baseResidualsKbps;

    CapacityLedger(InteriorGraph graph) {
        residualsKbps = new long[2 * graph.getLinkCount()];
        Arrays.setAll(residualsKbps, directedLink -> graph.capacitiesKbps[directedLink >> 1]);
        baseResidualsKbps = residualsKbps.clone();
    }

    /** Makes this an overlay of {@code base}: its residuals become those of {@code base}, less its own reservations. */
    public void followBase(CapacityLedger base) {
        if (!Arrays.equals(baseResidualsKbps, base.residualsKbps)) {
            for (int link = 0; link < residualsKbps.length; link++) {
                residualsKbps[link] += base.residualsKbps[link] - baseResidualsKbps[link];
                baseResidualsKbps[link] = base.residualsKbps[link];
            }
        }
    }

    public void reserve(Leg leg, long bandwidthKbps) {
        for (int link : leg.links) {
            residualsKbps[link] -= bandwidthKbps;
        }
    }

    public void release(Leg leg, long bandwidthKbps) {
        reserve(leg, -bandwidthKbps);
    }

    public long getResidualKbps(int directedLink) {
        return residualsKbps[directedLink];
    }
}
