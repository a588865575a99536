package io.bulkhead.softswitch.pipeline;

import java.nio.ByteBuffer;

/** A flow-mod in wire format, whose match has been validated. */
final class FlowMod {
    // Commands.
    static final int ADD = 0;
    static final int MODIFY = 1;
    static final int MODIFY_STRICT = 2;
    static final int DELETE = 3;
    static final int DELETE_STRICT = 4;

    // Flags.
    static final int SEND_FLOW_REMOVED = 1;
    static final int CHECK_OVERLAP = 2;
    static final int RESET_COUNTS = 4;

    /** In an item of flow statistics too. */
    static final int MATCH_OFFSET = 48;

    static final int FLAGS_OFFSET = 44;

    private static final int LENGTH_OFFSET = 2;
    private static final int COOKIE_OFFSET = 8;
    private static final int COOKIE_MASK_OFFSET = 16;
    private static final int TABLE_OFFSET = 24;
    private static final int COMMAND_OFFSET = 25;
    private static final int TIMEOUTS_OFFSET = 26;
    private static final int PRIORITY_OFFSET = 30;
    private static final int BUFFER_OFFSET = 32;
    private static final int OUT_PORT_OFFSET = 36;
    private static final int OUT_GROUP_OFFSET = 40;

    final byte[] bytes;
    final FlowMatch match;

    FlowMod(byte[] bytes) throws OpenFlowException {
        this.bytes = bytes;
        match = new FlowMatch(bytes, MATCH_OFFSET);
    }

    int getCommand() {
        return Bytes.readU8(bytes, COMMAND_OFFSET);
    }

    int getTableId() {
        return Bytes.readU8(bytes, TABLE_OFFSET);
    }

    int getPriority() {
        return Bytes.readU16(bytes, PRIORITY_OFFSET);
    }

    long getCookie() {
        return Bytes.readLong(bytes, COOKIE_OFFSET);
    }

    boolean hasFlag(int flag) {
        return (Bytes.readU16(bytes, FLAGS_OFFSET) & flag) != 0;
    }

    boolean hasTimeout() {
        return Bytes.readInt(bytes, TIMEOUTS_OFFSET) != 0;
    }

    boolean hasBuffer() {
        return Bytes.readInt(bytes, BUFFER_OFFSET) != Messages.NO_BUFFER;
    }

    /** Only a deletion selects by output port and group. */
    EntryFilter createFilter() {
        boolean isDeletion = getCommand() >= DELETE;
        return new EntryFilter(
                getCookie(),
                Bytes.readLong(bytes, COOKIE_MASK_OFFSET),
                isDeletion ? Bytes.readInt(bytes, OUT_PORT_OFFSET) : EntryFilter.ANY,
                isDeletion ? Bytes.readInt(bytes, OUT_GROUP_OFFSET) : EntryFilter.ANY);
    }

    /** Returns this flow-mod with the instructions of {@code other}. */
    FlowMod replaceInstructions(FlowMod other) throws OpenFlowException {
        int instructionsLength = other.bytes.length - other.match.endOffset;
        int length = match.endOffset + instructionsLength;
        return new FlowMod(ByteBuffer.allocate(length)
                .put(bytes, 0, match.endOffset)
                .put(other.bytes, other.match.endOffset, instructionsLength)
                .putShort(LENGTH_OFFSET, (short) length)
                .array());
    }
}
