package io.bulkhead.openflow.wire;

import java.util.function.Consumer;

/** The packet counts of one port. A count that the switch does not keep is negative. */
public record PortCounters(int port, long receivedCount, long sentCount) {
    // The layout of an ofp_port_stats.
    private static final int RECEIVED_OFFSET = 8;
    private static final int SENT_OFFSET = 16;
    private static final int ITEM_LENGTH = 112;

    /** Passes the items in one part of a port statistics reply to {@code consumer}. */
    public static void readCounters(byte[] reply, Consumer<PortCounters> consumer) {
        for (int offset = Wire.MULTIPART_BODY_OFFSET; offset < reply.length; offset += ITEM_LENGTH) {
            Wire.checkLength(reply, offset + ITEM_LENGTH);
            consumer.accept(new PortCounters(
                    (int) Wire.readU32(reply, offset),
                    Wire.readU64(reply, offset + RECEIVED_OFFSET),
                    Wire.readU64(reply, offset + SENT_OFFSET)));
        }
    }
}
