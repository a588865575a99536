package io.bulkhead.openflow.wire;

import io.bulkhead.openflow.DataPlane.PortCounters;
import java.util.function.Consumer;

/** Reads replies with port statistics. */
public final class PortStatistics {
    // The layout of an ofp_port_stats.
    private static final int RECEIVED_OFFSET = 8;
    private static final int SENT_OFFSET = 16;
    private static final int SENT_BYTES_OFFSET = 32;
    private static final int RECEIVE_DROPS_OFFSET = 40;
    private static final int SEND_DROPS_OFFSET = 48;
    private static final int DISTANCE_TO_ERRORS = 16;
    private static final int DURATION_OFFSET = 104;
    private static final int ITEM_LENGTH = 112;

    private PortStatistics() {}

    /** A counter that the switch lacks has all bits set. */
    private static long sumDropsAndErrors(byte[] reply, int offset) {
        return Math.max(0, Wire.readU64(reply, offset)) + Math.max(0, Wire.readU64(reply, offset + DISTANCE_TO_ERRORS));
    }

    /** Passes the items in one part of a port statistics reply to {@code consumer}. */
    public static void readCounters(byte[] reply, Consumer<PortCounters> consumer) {
        for (int offset = Wire.MULTIPART_BODY_OFFSET; offset < reply.length; offset += ITEM_LENGTH) {
            Wire.checkLength(reply, offset + ITEM_LENGTH);
            consumer.accept(new PortCounters(
                    (int) Wire.readU32(reply, offset),
                    Wire.readU64(reply, offset + RECEIVED_OFFSET),
                    Wire.readU64(reply, offset + SENT_OFFSET),
                    Wire.readU64(reply, offset + SENT_BYTES_OFFSET),
                    sumDropsAndErrors(reply, offset + RECEIVE_DROPS_OFFSET),
                    sumDropsAndErrors(reply, offset + SEND_DROPS_OFFSET),
                    Wire.readDurationNs(reply, offset + DURATION_OFFSET)));
        }
    }
}
