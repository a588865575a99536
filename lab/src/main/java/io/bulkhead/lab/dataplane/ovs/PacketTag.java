package io.bulkhead.lab.dataplane.ovs;

import io.bulkhead.lab.dataplane.replay.FlowHeaders;
import java.nio.ByteBuffer;

/** Numbers the lab's packets in their last six bytes, which are payload and which labels do not move. */
final class PacketTag {
    static final int NO_PACKET = -1;

    private static final short MARKER = (short) 0xb41d;
    private static final int LENGTH = FlowHeaders.TRAILER_LENGTH;
    private static final int NEIGHBOUR_ETHER_TYPE = 0x88b5;
    private static final int ETHER_TYPE_OFFSET = 12;

    private PacketTag() {}

    static void writeNumber(byte[] frame, int packetNumber) {
        ByteBuffer.wrap(frame).position(frame.length - LENGTH).putShort(MARKER).putInt(packetNumber);
    }

    static int readNumber(ByteBuffer frame) {
        int offset = frame.limit() - LENGTH;
        int etherType = Short.toUnsignedInt(frame.getShort(ETHER_TYPE_OFFSET));
        boolean isTagged = etherType != NEIGHBOUR_ETHER_TYPE && frame.getShort(offset) == MARKER;
        return isTagged ? frame.getInt(offset + Short.BYTES) : NO_PACKET;
    }
}
