package io.bulkhead.routing;

import com.google.common.primitives.Ints;
import java.util.Arrays;

/** The links that a failed search met without room. It would fail again until one of them has some. */
public final class FullLinks {
    public static final FullLinks NONE = new FullLinks(new int[0], new long[0]);

    private final int[] directedLinks;

    /** Parallel to {@link #directedLinks}: the residual at which the flow fits. */
    private final long[] thresholdsKbps;

    FullLinks(int[] directedLinks, long[] thresholdsKbps) {
        this.directedLinks = directedLinks;
        this.thresholdsKbps = thresholdsKbps;
    }

    public boolean isEmpty() {
        return directedLinks.length == 0;
    }

    public boolean hasRoom(CapacityLedger ledger) {
        for (int index = 0; index < directedLinks.length; index++) {
            if (ledger.getResidualKbps(directedLinks[index]) >= thresholdsKbps[index]) {
                return true;
            }
        }
        return false;
    }

    public boolean isCrossedBy(Leg leg) {
        return Arrays.stream(leg.links).anyMatch(link -> Ints.contains(directedLinks, link));
    }
}
