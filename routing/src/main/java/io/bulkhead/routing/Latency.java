package io.bulkhead.routing;

import java.math.BigDecimal;

/** Latencies in microseconds, limited so that the sum of three fits in an {@code int}. */
public final class Latency {
    /** The latency of a connection that does not exist. */
    public static final int UNREACHABLE = 1 << 29;

    /** The largest bound; any connection that exists satisfies it. */
    public static final int UNBOUNDED = UNREACHABLE - 1;

    private Latency() {}

    /** Converts a {@code uint32} latency, mapping every larger value to {@link #UNREACHABLE}. */
    public static int clampLatency(int unsignedUs) {
        return unsignedUs < 0 ? UNREACHABLE : Math.min(unsignedUs, UNREACHABLE);
    }

    public static int clampBound(int unsignedUs) {
        return Math.min(clampLatency(unsignedUs), UNBOUNDED);
    }

    public static int add(int firstUs, int secondUs) {
        return Math.min(firstUs + secondUs, UNREACHABLE);
    }

    public static String formatMillis(int latencyUs) {
        return BigDecimal.valueOf(latencyUs, 3).stripTrailingZeros().toPlainString() + " ms";
    }

    /** Returns the least latency between two ports whose distances in one row are {@code nearUs} and {@code farUs}. */
    public static int inferBoundUs(int nearUs, int farUs) {
        // Without branches, which a search in a full network would mispredict for most ports.
        int differenceUs = farUs - nearUs;
        int unreachableMask = (UNREACHABLE - 1 - farUs) >> 31;
        return (differenceUs + (nearUs & unreachableMask)) & (-differenceUs >> 31);
    }
}
