package io.bulkhead.openflow.wire;

import com.google.common.primitives.Ints;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;

/** Converts the instructions that a switch reports to the encoding of {@link EntryWriter}, without changing their effect. */
final class Instructions {
    static final int GOTO_TABLE = 1;
    static final int WRITE_METADATA = 2;
    static final int APPLY_ACTIONS = 4;
    static final int METER = 6;
    private static final int WRITE_ACTIONS = 3;
    private static final int CLEAR_ACTIONS = 5;

    // Action types.
    static final int OUTPUT = 0;
    static final int SET_MPLS_TTL = 15;
    static final int DEC_MPLS_TTL = 16;
    static final int PUSH_VLAN = 17;
    static final int POP_VLAN = 18;
    static final int PUSH_MPLS = 19;
    static final int POP_MPLS = 20;
    static final int SET_QUEUE = 21;
    static final int SET_FIELD = 25;

    /** The max_len of an output to the controller. */
    static final int WHOLE_FRAME = 0xffff;

    /** No frame for the controller is longer. */
    private static final int MIN_WHOLE_FRAME_LENGTH = 1600;

    /** Of an instruction and of an action. Both start with a type and a length. */
    private static final int MIN_LENGTH = 8;

    private static final int BODY_OFFSET = 4;
    private static final int[] EXECUTION_ORDER = {
        METER, APPLY_ACTIONS, CLEAR_ACTIONS, WRITE_ACTIONS, WRITE_METADATA, GOTO_TABLE
    };
    private static final Comparator<byte[]> BY_EXECUTION =
            Comparator.comparingInt(instruction -> Ints.indexOf(EXECUTION_ORDER, getType(instruction)));

    private Instructions() {}

    /** Writes the instruction set that fills {@code item} from {@code offset} on, in its order of execution. */
    static void writeNormalized(byte[] item, int offset, MessageWriter writer) {
        List<byte[]> instructions = splitItems(item, offset);
        instructions.sort(BY_EXECUTION);
        for (int index = 0; index < instructions.size(); index++) {
            writeInstruction(instructions.get(index), writer);
        }
    }

    /** Returns whether two normalized instruction sets differ at most in the order of actions that commute. */
    static boolean areEquivalent(byte[] first, byte[] second, int offset) {
        return Arrays.deepEquals(sortActions(first, offset), sortActions(second, offset));
    }

    private static void writeInstruction(byte[] instruction, MessageWriter writer) {
        int type = getType(instruction);
        int start = writer.getPosition();
        if (type == CLEAR_ACTIONS
                || ((type == APPLY_ACTIONS || type == WRITE_ACTIONS) && instruction.length == MIN_LENGTH)) {
            // The pipeline leaves the action set empty.
            return;
        }
        writer.writeU16(type).skipBytes(Short.BYTES);
        if (type == APPLY_ACTIONS) {
            writer.padToAlignment();
            for (int offset = MIN_LENGTH; offset < instruction.length; ) {
                int length = readAlignedLength(instruction, offset);
                writeAction(instruction, offset, length, writer);
                offset += length;
            }
        } else if (type == WRITE_METADATA) {
            // A packet's metadata is 0 until its only write. A switch may limit the mask to the bits that it has.
            Wire.checkLength(instruction, 3 * Long.BYTES);
            writer.padToAlignment()
                    .writeU64(Wire.readU64(instruction, Long.BYTES) & Wire.readU64(instruction, 2 * Long.BYTES))
                    .writeU64(-1);
        } else {
            writer.writeBytes(instruction, BODY_OFFSET, type == GOTO_TABLE ? 1 : instruction.length - BODY_OFFSET);
        }
        writer.padToAlignment().closeStructure(start);
    }

    /** Clears the padding. */
    private static void writeAction(byte[] list, int offset, int length, MessageWriter writer) {
        int start = writer.getPosition();
        int type = Wire.readU16(list, offset);
        int bodyOffset = offset + BODY_OFFSET;
        writer.writeU16(type).skipBytes(Short.BYTES);
        switch (type) {
            case OUTPUT -> {
                if (length < 2 * MIN_LENGTH) {
                    throw new MalformedMessageException("length " + length + " is below " + 2 * MIN_LENGTH);
                }
                long port = Wire.readU32(list, bodyOffset);
                int maxLength = (int) port == EntryWriter.CONTROLLER_PORT ? Wire.readU16(list, offset + MIN_LENGTH) : 0;
                writer.writeU32(port).writeU16(maxLength >= MIN_WHOLE_FRAME_LENGTH ? WHOLE_FRAME : maxLength);
            }
            case SET_FIELD -> {
                byte[] field = Field.readNormalized(list, bodyOffset, offset + length);
                writer.writeBytes(field, 0, field.length);
            }
            case DEC_MPLS_TTL, POP_VLAN -> {}
            case SET_MPLS_TTL -> writer.writeBytes(list, bodyOffset, 1);
            case PUSH_VLAN, PUSH_MPLS, POP_MPLS -> writer.writeBytes(list, bodyOffset, Short.BYTES);
            default -> writer.writeBytes(list, bodyOffset, length - BODY_OFFSET);
        }
        writer.padToAlignment().closeStructure(start);
    }

    /** Returns the instructions, with the actions of each list in place of that list. */
    private static Object[] sortActions(byte[] entry, int offset) {
        return splitItems(entry, offset).stream()
                .map(instruction -> getType(instruction) == APPLY_ACTIONS ? sortActionList(instruction) : instruction)
                .toArray();
    }

    /**
     * No action may pass an output or an unknown action. The queue and the MAC addresses may pass a push or a pop, and the other
     * fields may pass only each other.
     */
    private static Object[] sortActionList(byte[] instruction) {
        record RankedAction(int outputCount, int stackChangeCount, long target, ByteBuffer action) {}
        List<RankedAction> actions = new ArrayList<>();
        int outputCount = 0;
        int stackChangeCount = 0;
        for (byte[] bytes : splitItems(instruction, MIN_LENGTH)) {
            ByteBuffer action = ByteBuffer.wrap(bytes);
            switch (getType(bytes)) {
                case SET_QUEUE -> actions.add(new RankedAction(outputCount, -1, 0, action));
                case SET_FIELD -> {
                    long header = Wire.readU32(bytes, BODY_OFFSET);
                    boolean isAddress = Field.ETH_DST.hasHeader(header) || Field.ETH_SRC.hasHeader(header);
                    actions.add(new RankedAction(outputCount, isAddress ? -1 : stackChangeCount, header, action));
                }
                case SET_MPLS_TTL, DEC_MPLS_TTL ->
                    actions.add(new RankedAction(outputCount, stackChangeCount, 0, action));
                case PUSH_MPLS, POP_MPLS ->
                    actions.add(new RankedAction(outputCount, stackChangeCount++, Long.MAX_VALUE, action));
                default -> actions.add(new RankedAction(outputCount++, Integer.MAX_VALUE, 0, action));
            }
        }
        return actions.stream()
                .sorted(Comparator.comparingInt(RankedAction::outputCount)
                        .thenComparingInt(RankedAction::stackChangeCount)
                        .thenComparingLong(RankedAction::target))
                .map(RankedAction::action)
                .toArray();
    }

    private static List<byte[]> splitItems(byte[] list, int firstOffset) {
        List<byte[]> items = new ArrayList<>();
        for (int offset = firstOffset; offset < list.length; ) {
            int length = readAlignedLength(list, offset);
            items.add(Arrays.copyOfRange(list, offset, offset + length));
            offset += length;
        }
        return items;
    }

    private static int readAlignedLength(byte[] list, int offset) {
        int length = Wire.readItemLength(list, offset, Short.BYTES, MIN_LENGTH);
        if (length != Wire.alignLength(length)) {
            throw new MalformedMessageException("item length " + length + " is no multiple of 8");
        }
        return length;
    }

    private static int getType(byte[] item) {
        return Wire.readU16(item, 0);
    }
}
