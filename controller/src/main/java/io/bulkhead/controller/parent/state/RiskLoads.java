package io.bulkhead.controller.parent.state;

import io.bulkhead.routing.BoundaryTopology;
import it.unimi.dsi.fastutil.ints.IntArrays;

/** The number of paths on each shared SRLG and boundary link. */
public final class RiskLoads {
    private final int[] srlgPathCounts;
    private final int[] linkPathCounts;

    RiskLoads(BoundaryTopology topology) {
        srlgPathCounts = new int[topology.getSrlgCount()];
        linkPathCounts = new int[topology.getLinkCount()];
    }

    void addPath(Path path, int change) {
        for (int index = 0; index < path.getRecord().getSharedSrlgsCount(); index++) {
            int srlg = path.getRecord().getSharedSrlgs(index);
            // A stored path may name an SRLG that has left the inventory.
            if (Integer.compareUnsigned(srlg, srlgPathCounts.length) < 0) {
                srlgPathCounts[srlg] += change;
            }
        }
        for (int link : path.route == null ? IntArrays.EMPTY_ARRAY : path.route.links) {
            linkPathCounts[link >> 1] += change;
        }
    }

    public int getSrlgCount() {
        return srlgPathCounts.length;
    }

    public int countSrlgPaths(int srlg) {
        return srlgPathCounts[srlg];
    }

    public int countLinkPaths(int link) {
        return linkPathCounts[link];
    }
}
