package io.bulkhead.model.network;

import io.bulkhead.model.BoundaryLinkOrBuilder;
import io.bulkhead.model.InteriorLinkOrBuilder;

/** How much of a link's capacity flows may reserve. The rest carries their labels and framing; see docs/switches.md. */
public final class LinkCapacities {
    /** Labelled 60-byte frames take 1.53 times their rate on Ethernet, and a neighbour's flood of them 1.61 times. */
    public static final int DEFAULT_RESERVABLE_PERCENT = 60;

    private LinkCapacities() {}

    public static long computeDefaultReservableKbps(long capacityKbps) {
        return computeReservableKbps(capacityKbps, DEFAULT_RESERVABLE_PERCENT);
    }

    public static long computeReservableKbps(long capacityKbps, int percent) {
        return Math.max(1, capacityKbps * percent / 100);
    }

    /** Returns the least capacity of which flows may reserve {@code reservableKbps} by default. */
    public static long computeCapacityKbps(long reservableKbps) {
        return -Math.floorDiv(-reservableKbps * 100, DEFAULT_RESERVABLE_PERCENT);
    }

    public static long getReservableKbps(BoundaryLinkOrBuilder link) {
        return link.hasReservableKbps() ? link.getReservableKbps() : link.getCapacityKbps();
    }

    public static long getReservableKbps(InteriorLinkOrBuilder link) {
        return link.hasReservableKbps() ? link.getReservableKbps() : link.getCapacityKbps();
    }

    /** Returns the most that honest controllers can have admitted to {@code link}. Only an excess over it is evicted. */
    public static long getToleratedKbps(BoundaryLinkOrBuilder link) {
        return Math.max(getReservableKbps(link), link.getFormerReservableKbps());
    }

    /** As {@link #getToleratedKbps(BoundaryLinkOrBuilder)}. */
    public static long getToleratedKbps(InteriorLinkOrBuilder link) {
        return Math.max(getReservableKbps(link), link.getFormerReservableKbps());
    }

    /**
     * Returns whether flows that an earlier limit admitted have taken some of the link's headroom. Other links exceed their limits
     * only for the duration of a move. A link without a limit needs the default headroom all the same.
     */
    public static boolean isOvercommitted(BoundaryLinkOrBuilder link, long reservedKbps) {
        long limitKbps = link.hasReservableKbps()
                ? link.getReservableKbps()
                : computeDefaultReservableKbps(link.getCapacityKbps());
        return Math.min(reservedKbps, getToleratedKbps(link)) > limitKbps;
    }

    /** As {@link #isOvercommitted(BoundaryLinkOrBuilder, long)}. */
    public static boolean isOvercommitted(InteriorLinkOrBuilder link, long reservedKbps) {
        long limitKbps = link.hasReservableKbps()
                ? link.getReservableKbps()
                : computeDefaultReservableKbps(link.getCapacityKbps());
        return Math.min(reservedKbps, getToleratedKbps(link)) > limitKbps;
    }

    /** Returns the detail of the alarm for a link that {@link #isOvercommitted}. */
    public static String describeOvercommitment(boolean hasLimit, long reservableKbps) {
        return hasLimit
                ? "is reserved above its reservable " + reservableKbps + " kbit/s, and admits no flow"
                : "is reserved above " + DEFAULT_RESERVABLE_PERCENT
                        + "% of its capacity, and has no limit yet; run 'bulkhead upgrade'";
    }
}
