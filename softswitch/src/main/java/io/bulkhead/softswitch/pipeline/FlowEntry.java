package io.bulkhead.softswitch.pipeline;

import java.nio.ByteBuffer;
import org.jspecify.annotations.Nullable;
import org.projectfloodlight.openflow.protocol.OFBadInstructionCode;

/**
 * A compiled flow entry; only its counters change. It keeps its flow-mod in wire format.
 */
public final class FlowEntry {
    /** No instruction can go to table 0. */
    static final int NO_TABLE = 0;

    // Instruction types.
    private static final int GOTO_TABLE = 1;
    private static final int WRITE_METADATA = 2;
    private static final int WRITE_ACTIONS = 3;
    private static final int APPLY_ACTIONS = 4;
    private static final int CLEAR_ACTIONS = 5;
    private static final int METER = 6;

    private static final int WRITE_METADATA_LENGTH = 24;

    // The key has fields instead of an array, which would be one more cache miss.
    private final long key0;
    private final long key1;
    private final long key2;
    private final long key3;
    private final long key4;
    private final long key5;

    final int priority;
    final long cookie;
    long packetCount;
    long byteCount;

    /** The version of the tables that removed this entry, or last added one that takes some of its frames. */
    long changeVersion;

    final FlowTable table;
    long[] appliedActions = Actions.NONE;
    long[] writtenActions = Actions.NONE;
    boolean clearsActions;
    long metadata;
    long metadataMask;
    int nextTable = NO_TABLE;

    @Nullable
    Meter meter;

    /** The next entry in the same bucket, in descending priority. */
    @Nullable
    FlowEntry next;

    Tuple tuple;
    long createdNs;

    private final int tableId;
    private final boolean reportsRemoval;
    private final byte[] definition;

    FlowEntry(FlowMod flowMod, SwitchTables tables, long nowNs) throws OpenFlowException {
        FlowMatch match = flowMod.match;
        key0 = match.key[0];
        key1 = match.key[1];
        key2 = match.key[2];
        key3 = match.key[3];
        key4 = match.key[4];
        key5 = match.key[5];
        tuple = Tuple.of(match);
        priority = flowMod.getPriority();
        cookie = flowMod.getCookie();
        tableId = flowMod.getTableId();
        table = tables.getFlowTable(tableId);
        reportsRemoval = flowMod.hasFlag(FlowMod.SEND_FLOW_REMOVED);
        definition = flowMod.bytes;
        createdNs = nowNs;
        int offset = match.endOffset;
        while (offset < definition.length) {
            int endOffset =
                    offset + Bytes.readItemLength(definition, offset, definition.length, OFBadInstructionCode.BAD_LEN);
            compileInstruction(offset, endOffset, tables);
            offset = endOffset;
        }
    }

    private void compileInstruction(int offset, int endOffset, SwitchTables tables) throws OpenFlowException {
        switch (Bytes.readU16(definition, offset)) {
            case METER -> meter = tables.getMeters().getMeter(Bytes.readU32(definition, offset + 4));
            case APPLY_ACTIONS ->
                appliedActions = Actions.compile(definition, offset + 8, endOffset, tables.getGroups());
            case CLEAR_ACTIONS -> clearsActions = true;
            case WRITE_ACTIONS ->
                writtenActions = Actions.compile(definition, offset + 8, endOffset, tables.getGroups());
            case WRITE_METADATA -> {
                if (endOffset - offset != WRITE_METADATA_LENGTH) {
                    throw new OpenFlowException(OFBadInstructionCode.BAD_LEN);
                }
                metadata = Bytes.readLong(definition, offset + 8);
                metadataMask = Bytes.readLong(definition, offset + 16);
            }
            case GOTO_TABLE -> {
                nextTable = Bytes.readU8(definition, offset + 4);
                if (nextTable <= tableId || nextTable >= SwitchTables.TABLE_COUNT) {
                    throw new OpenFlowException(OFBadInstructionCode.BAD_TABLE_ID);
                }
            }
            default -> throw new OpenFlowException(OFBadInstructionCode.UNSUP_INST);
        }
    }

    void countFrame(Frame frame, int length) {
        table.matchedCount++;
        packetCount++;
        byteCount += length;
        if (cookie != 0) {
            frame.setCookie(cookie);
        }
    }

    /** Returns whether some frame matches both this entry and {@code match}. */
    boolean overlaps(FlowMatch match) {
        return tuple.mask().intersect(match.mask).matches(copyKey(), match.key);
    }

    boolean hasAction(long action) {
        return Actions.contains(appliedActions, action) || Actions.contains(writtenActions, action);
    }

    FlowMod parseDefinition() throws OpenFlowException {
        return new FlowMod(definition);
    }

    /** Returns the match as an ofp_match with its padding. */
    public ByteBuffer getEncodedMatch() {
        int length = Bytes.readU16(definition, FlowMod.MATCH_OFFSET + 2);
        return ByteBuffer.wrap(definition, FlowMod.MATCH_OFFSET, Bytes.alignLength(length))
                .asReadOnlyBuffer();
    }

    public int getStatisticsLength() {
        return definition.length;
    }

    /** Writes an ofp_flow_stats, which has the length of the flow-mod and ends with the same bytes. */
    public void writeStatistics(ByteBuffer output, long nowNs) {
        output.putShort((short) definition.length).put((byte) tableId).put((byte) 0);
        Messages.writeDuration(output, nowNs - createdNs);
        // The timeouts are 0, and four bytes of padding follow the flags.
        output.putShort((short) priority)
                .putInt(0)
                .put(definition, FlowMod.FLAGS_OFFSET, Short.BYTES)
                .putInt(0);
        output.putLong(cookie).putLong(packetCount).putLong(byteCount);
        output.put(definition, FlowMod.MATCH_OFFSET, definition.length - FlowMod.MATCH_OFFSET);
    }

    public boolean matches(long[] frameKey) {
        Mask mask = tuple.mask();
        return (((key0 ^ frameKey[0]) & mask.word0())
                        | ((key1 ^ frameKey[1]) & mask.word1())
                        | ((key2 ^ frameKey[2]) & mask.word2())
                        | ((key3 ^ frameKey[3]) & mask.word3())
                        | ((key4 ^ frameKey[4]) & mask.word4())
                        | ((key5 ^ frameKey[5]) & mask.word5()))
                == 0;
    }

    long[] copyKey() {
        return new long[] {key0, key1, key2, key3, key4, key5};
    }

    public int getPriority() {
        return priority;
    }

    public int getTableId() {
        return tableId;
    }

    public Tuple getTuple() {
        return tuple;
    }

    /** Returns {@link Mask#computeHash} of the keys that this entry matches. */
    public long computeHash() {
        return tuple.mask().computeHash(copyKey());
    }

    public boolean isTableMiss() {
        return priority == 0 && tuple.mask().equals(new Mask(0, 0, 0, 0, 0, 0));
    }

    public boolean reportsRemoval() {
        return reportsRemoval;
    }

    public long getCookie() {
        return cookie;
    }

    public long getCreatedNs() {
        return createdNs;
    }

    public long getPacketCount() {
        return packetCount;
    }

    public long getByteCount() {
        return byteCount;
    }
}
