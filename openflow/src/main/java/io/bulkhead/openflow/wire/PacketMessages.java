package io.bulkhead.openflow.wire;

import java.util.Arrays;

/** Packet-out and packet-in messages. */
public final class PacketMessages {
    private static final long NO_BUFFER = 0xffffffffL;
    private static final int OUTPUT_ACTION = 0;
    private static final int OUTPUT_ACTION_LENGTH = 16;
    private static final int SET_QUEUE_ACTION = 21;
    private static final int SET_QUEUE_ACTION_LENGTH = 8;
    private static final int PACKET_OUT_ACTIONS_OFFSET = 24;
    private static final int PACKET_IN_TABLE_OFFSET = 15;
    private static final int PACKET_IN_MATCH_OFFSET = 24;
    private static final int PACKET_IN_PADDING = 2;

    private PacketMessages() {}

    /** Queue 0 is a port's default, and is not set. */
    public static byte[] createPacketOut(int inPort, int port, int queueId, byte[] frame) {
        int actionsLength = (queueId == 0 ? 0 : SET_QUEUE_ACTION_LENGTH) + OUTPUT_ACTION_LENGTH;
        MessageWriter writer = new MessageWriter(
                        Wire.PACKET_OUT, PACKET_OUT_ACTIONS_OFFSET + actionsLength + frame.length)
                .writeU32(NO_BUFFER)
                .writeU32(inPort)
                .writeU16(actionsLength)
                .padToAlignment();
        if (queueId != 0) {
            writer.writeU16(SET_QUEUE_ACTION).writeU16(SET_QUEUE_ACTION_LENGTH).writeU32(queueId);
        }
        return writer.writeU16(OUTPUT_ACTION)
                .writeU16(OUTPUT_ACTION_LENGTH)
                .writeU32(port)
                .skipBytes(8)
                .writeBytes(frame, 0, frame.length)
                .finishMessage();
    }

    public static int getTable(byte[] packetIn) {
        Wire.checkLength(packetIn, PACKET_IN_MATCH_OFFSET);
        return packetIn[PACKET_IN_TABLE_OFFSET] & 0xff;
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
