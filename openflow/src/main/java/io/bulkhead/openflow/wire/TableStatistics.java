package io.bulkhead.openflow.wire;

import java.util.function.IntPredicate;

/** Reads the packet counts of the first table and of its entries. */
public final class TableStatistics {
    /** The result for a switch that does not count. */
    public static final long NO_COUNT = -1;

    // The layout of an ofp_table_stats.
    private static final int LOOKUP_COUNT_OFFSET = 8;
    private static final int MATCHED_COUNT_OFFSET = 16;
    private static final int TABLE_LENGTH = 24;

    // The layout of an ofp_flow_stats.
    private static final int COOKIE_OFFSET = 24;
    private static final int PACKET_COUNT_OFFSET = 32;

    private TableStatistics() {}

    /** Returns the packets that matched no entry of table 0, or {@link #NO_COUNT} if this part of a reply does not show them. */
    public static long readMissCount(byte[] reply) {
        for (int offset = Wire.MULTIPART_BODY_OFFSET; offset + TABLE_LENGTH <= reply.length; offset += TABLE_LENGTH) {
            long matchedCount = Wire.readU64(reply, offset + MATCHED_COUNT_OFFSET);
            if (reply[offset] == 0 && matchedCount > 0) {
                return Math.max(NO_COUNT, Wire.readU64(reply, offset + LOOKUP_COUNT_OFFSET) - matchedCount);
            }
        }
        return NO_COUNT;
    }

    /**
     * Sums the packets of the entries without a cookie in one part of a flow statistics reply.
     *
     * @param isCountedPort takes an entry's in_port, or -1 if it matches any
     */
    public static long sumPacketCounts(byte[] reply, IntPredicate isCountedPort) {
        long sum = 0;
        for (int offset = Wire.MULTIPART_BODY_OFFSET; offset < reply.length; ) {
            int length = Wire.readItemLength(reply, offset, 0, FlowMods.MATCH_OFFSET + Long.BYTES);
            if (Wire.readU64(reply, offset + COOKIE_OFFSET) == 0
                    && isCountedPort.test((int) Field.IN_PORT.findValue(reply, offset + FlowMods.MATCH_OFFSET))) {
                sum += Math.max(0, Wire.readU64(reply, offset + PACKET_COUNT_OFFSET));
            }
            offset += length;
        }
        return sum;
    }
}
