package io.bulkhead.openflow.wire;

import com.google.common.hash.Hashing;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.function.Consumer;

/**
 * A flow entry is represented by the flow-mod that adds it, in the encoding of {@link EntryWriter}, so that equal entries have
 * equal bytes. An add replaces an entry with the same match and priority atomically and, unlike a modify, sets the cookie.
 */
public final class FlowMods {
    /** In a flow-mod and in an item of flow statistics alike. */
    public static final int MATCH_OFFSET = 48;

    static final int ADD = 0;

    private static final int DELETE_STRICT = 4;
    private static final int OXM_MATCH_TYPE = 1;
    private static final long ANY = 0xffffffffL;

    private static final int COOKIE_OFFSET = 8;
    private static final int TABLE_OFFSET = 24;
    private static final int TIMEOUTS_OFFSET = 26;
    private static final int PRIORITY_OFFSET = 30;

    private static final int STATS_TABLE_OFFSET = 2;
    private static final int STATS_PRIORITY_OFFSET = 12;
    private static final int STATS_TIMEOUTS_OFFSET = 14;
    private static final int STATS_COOKIE_OFFSET = 24;

    private FlowMods() {}

    public static long getCookie(byte[] entry) {
        return ByteBuffer.wrap(entry).getLong(COOKIE_OFFSET);
    }

    public static byte[] copyWithPriority(byte[] entry, int priority) {
        byte[] copy = entry.clone();
        ByteBuffer.wrap(copy).putShort(PRIORITY_OFFSET, (short) priority);
        return copy;
    }

    public static int getPriority(byte[] entry) {
        return Short.toUnsignedInt(ByteBuffer.wrap(entry).getShort(PRIORITY_OFFSET));
    }

    public static int getTable(byte[] entry) {
        return entry[TABLE_OFFSET] & 0xff;
    }

    /** Returns the ID in the entry's first instruction if that applies a meter, or else 0. */
    public static long findMeterId(byte[] entry) {
        int offset = getInstructionsOffset(entry);
        return offset + Long.BYTES <= entry.length && Wire.readU16(entry, offset) == Instructions.METER
                ? Wire.readU32(entry, offset + Integer.BYTES)
                : 0;
    }

    /** The entry's first instruction must apply a meter. */
    public static void setMeterId(byte[] entry, long meterId) {
        Wire.writeU32(entry, getInstructionsOffset(entry) + Integer.BYTES, meterId);
    }

    /** Returns whether two entries do the same. Their bytes may differ in the order of actions that commute. */
    public static boolean areEquivalent(byte[] first, byte[] second) {
        int offset = getInstructionsOffset(first);
        return Wire.haveEqualBodies(first, second)
                || (first.length == second.length
                        && Arrays.equals(first, Wire.HEADER_LENGTH, offset, second, Wire.HEADER_LENGTH, offset)
                        && Instructions.areEquivalent(first, second, offset));
    }

    private static int getInstructionsOffset(byte[] entry) {
        return MATCH_OFFSET + Wire.alignLength(Field.readMatchLength(entry, MATCH_OFFSET));
    }

    /** Returns whether the two have the same {@link #createDeletion}. */
    public static boolean haveSameIdentity(byte[] first, byte[] second) {
        return getTable(first) == getTable(second)
                && getPriority(first) == getPriority(second)
                && Arrays.equals(first, MATCH_OFFSET, getMatchEnd(first), second, MATCH_OFFSET, getMatchEnd(second));
    }

    /** Is consistent with {@link #haveSameIdentity}. */
    public static int hashIdentity(byte[] entry) {
        return getPriority(entry)
                + Hashing.farmHashFingerprint64()
                        .hashBytes(entry, MATCH_OFFSET, getMatchEnd(entry) - MATCH_OFFSET)
                        .asInt();
    }

    private static int getMatchEnd(byte[] entry) {
        return MATCH_OFFSET + Field.readMatchLength(entry, MATCH_OFFSET);
    }

    /** Returns the flow-mod that deletes {@code entry}. Entries that replace each other have equal deletions. */
    public static byte[] createDeletion(byte[] entry) {
        int matchLength = Field.readMatchLength(entry, MATCH_OFFSET);
        int length = MATCH_OFFSET + Wire.alignLength(matchLength);
        return startFlowMod(DELETE_STRICT, getTable(entry), Wire.readU16(entry, PRIORITY_OFFSET), 0, length)
                .writeBytes(entry, MATCH_OFFSET + Field.HEADER_LENGTH, matchLength - Field.HEADER_LENGTH)
                .closeStructure(MATCH_OFFSET)
                .padToAlignment()
                .finishMessage();
    }

    /** Passes the entries in one part of a flow statistics reply to {@code consumer}. */
    public static void readEntries(byte[] reply, Consumer<byte[]> consumer) {
        for (int offset = Wire.MULTIPART_BODY_OFFSET; offset < reply.length; ) {
            int length = Wire.readItemLength(reply, offset, 0, MATCH_OFFSET + 8);
            consumer.accept(convertStatistics(Arrays.copyOfRange(reply, offset, offset + length)));
            offset += length;
        }
    }

    /** Writes up to the first match field. The buffer, output port and output group are none or any. */
    static MessageWriter startFlowMod(int command, int table, int priority, long cookie, int maxLength) {
        return new MessageWriter(Wire.FLOW_MOD, maxLength)
                .writeU64(cookie)
                .skipBytes(Long.BYTES)
                .writeU8(table)
                .writeU8(command)
                .skipBytes(Integer.BYTES)
                .writeU16(priority)
                .writeU32(ANY)
                .writeU32(ANY)
                .writeU32(ANY)
                .padToAlignment()
                .writeU16(OXM_MATCH_TYPE)
                .skipBytes(Short.BYTES);
    }

    private static void writeNormalizedFields(byte[] item, int matchEnd, MessageWriter writer) {
        List<byte[]> fields = new ArrayList<>();
        boolean areKnown = true;
        for (int offset = MATCH_OFFSET + Field.HEADER_LENGTH;
                offset < matchEnd;
                offset += Field.readFieldLength(item, offset, matchEnd)) {
            byte[] field = Field.readNormalized(item, offset, matchEnd);
            if (field.length > 0) {
                fields.add(field);
                areKnown &= Field.isKnown(Wire.readU32(field, 0));
            }
        }
        // An entry with another field is foreign. Only the switch knows that field's prerequisites, so its order stays.
        if (areKnown) {
            fields.sort(Comparator.comparingLong(field -> Wire.readU32(field, 0)));
        }
        fields.forEach(field -> writer.writeBytes(field, 0, field.length));
    }

    private static byte[] convertStatistics(byte[] item) {
        int matchEnd = MATCH_OFFSET + Field.readMatchLength(item, MATCH_OFFSET);
        Wire.checkLength(item, Wire.alignLength(matchEnd));
        MessageWriter writer = startFlowMod(
                ADD,
                item[STATS_TABLE_OFFSET],
                Wire.readU16(item, STATS_PRIORITY_OFFSET),
                Wire.readU64(item, STATS_COOKIE_OFFSET),
                item.length);
        int fieldsOffset = MATCH_OFFSET + Field.HEADER_LENGTH;
        if (Field.areNormalized(item, fieldsOffset, matchEnd)) {
            writer.writeBytes(item, fieldsOffset, matchEnd - fieldsOffset);
        } else {
            writeNormalizedFields(item, matchEnd, writer);
        }
        Instructions.writeNormalized(
                item,
                Wire.alignLength(matchEnd),
                writer.closeStructure(MATCH_OFFSET).padToAlignment());
        byte[] entry = writer.finishMessage();
        System.arraycopy(item, STATS_TIMEOUTS_OFFSET, entry, TIMEOUTS_OFFSET, Integer.BYTES);
        return entry;
    }
}
