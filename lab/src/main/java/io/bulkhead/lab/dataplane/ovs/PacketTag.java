package io.bulkhead.lab.dataplane.ovs;

import io.bulkhead.softswitch.pipeline.Frame;
import java.nio.ByteBuffer;

/** Numbers the lab's packets in their last six bytes, which are payload and which labels do not move. */
final class PacketTag {
    static final int NO_PACKET = -1;

    private static final short MARKER = (short) 0xb41d;
    private static final int LENGTH = Short.BYTES + Integer.BYTES;
    private static final int ETHER_TYPE_OFFSET = 12;

    private PacketTag() {}

    static void writeNumber(byte[] frame, int packetNumber) {
        ByteBuffer.wrap(frame).position(frame.length - LENGTH).putShort(MARKER).putInt(packetNumber);
    }

    static int readNumber(ByteBuffer frame) {
        int offset = frame.limit() - LENGTH;
        int etherType = Short.toUnsignedInt(frame.getShort(ETHER_TYPE_OFFSET));
        boolean isTagged = (etherType == Frame.ETH_TYPE_IPV4 || etherType == Frame.ETH_TYPE_MPLS)
                && frame.getShort(offset) == MARKER;
        return isTagged ? frame.getInt(offset + Short.BYTES) : NO_PACKET;
    }
}
