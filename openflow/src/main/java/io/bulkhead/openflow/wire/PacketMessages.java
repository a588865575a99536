package io.bulkhead.openflow.wire;

import java.util.Arrays;

/** Packet-out and packet-in messages. */
public final class PacketMessages {
    private static final long NO_BUFFER = 0xffffffffL;
    private static final int OUTPUT_ACTION = 0;
    private static final int OUTPUT_ACTION_LENGTH = 16;
    private static final int PACKET_OUT_FRAME_OFFSET = 24 + OUTPUT_ACTION_LENGTH;
    private static final int PACKET_IN_MATCH_OFFSET = 24;
    private static final int PACKET_IN_PADDING = 2;

    private PacketMessages() {}

    public static byte[] createPacketOut(int port, byte[] frame) {
        return new MessageWriter(Wire.PACKET_OUT, PACKET_OUT_FRAME_OFFSET + frame.length)
                .writeU32(NO_BUFFER)
                .writeU32(EntryWriter.CONTROLLER_PORT)
                .writeU16(OUTPUT_ACTION_LENGTH)
                .padToAlignment()
                .writeU16(OUTPUT_ACTION)
                .writeU16(OUTPUT_ACTION_LENGTH)
                .writeU32(port)
                .skipBytes(8)
                .writeBytes(frame, 0, frame.length)
                .finishMessage();
    }

    public static int getInPort(byte[] packetIn) {
        return (int) Field.IN_PORT.findValue(packetIn, PACKET_IN_MATCH_OFFSET);
    }

    public static byte[] getFrame(byte[] packetIn) {
        int matchLength = Field.readMatchLength(packetIn, PACKET_IN_MATCH_OFFSET);
        int offset = PACKET_IN_MATCH_OFFSET + Wire.alignLength(matchLength) + PACKET_IN_PADDING;
        Wire.checkLength(packetIn, offset);
        return Arrays.copyOfRange(packetIn, offset, packetIn.length);
    }
}
