package io.bulkhead.softswitch.pipeline;

import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.Map;
import java.util.Objects;
import org.projectfloodlight.openflow.protocol.OFBadActionCode;
import org.projectfloodlight.openflow.types.OFPort;

/**
 * Compiles an action list to a long array, so that executing it touches one cache line. The top byte of an element is
 * its opcode, and the rest is its argument. Opcodes ascend in the order in which an action set executes.
 */
final class Actions {
    static final int POP_VLAN = 1;
    static final int POP_MPLS = 2;
    static final int PUSH_MPLS = 3;
    static final int PUSH_VLAN = 4;
    static final int DECREMENT_MPLS_TTL = 5;
    static final int SET_MPLS_TTL = 6;
    static final int SET_MPLS_LABEL = 7;
    static final int SET_MPLS_TC = 8;
    static final int SET_VLAN_VID = 9;
    static final int SET_VLAN_PCP = 10;
    /** The first of one opcode for each HeaderField. */
    static final int SET_HEADER_FIELD = 11;

    /** A tunnel ID is too long for one element, so its upper half precedes its lower half. */
    static final int SET_TUNNEL_ID_HIGH = 27;

    static final int SET_TUNNEL_ID_LOW = 28;
    static final int SET_QUEUE = 29;
    static final int GROUP = 30;
    static final int OUTPUT = 31;
    static final int OPCODE_LIMIT = 32;

    static final long[] NONE = {};

    // Action types in wire format.
    private static final int OFPAT_OUTPUT = 0;
    private static final int OFPAT_SET_MPLS_TTL = 15;
    private static final int OFPAT_DEC_MPLS_TTL = 16;
    private static final int OFPAT_PUSH_VLAN = 17;
    private static final int OFPAT_POP_VLAN = 18;
    private static final int OFPAT_PUSH_MPLS = 19;
    private static final int OFPAT_POP_MPLS = 20;
    private static final int OFPAT_SET_QUEUE = 21;
    private static final int OFPAT_GROUP = 22;
    private static final int OFPAT_SET_FIELD = 25;

    /** In a set-field action. */
    private static final int TUNNEL_ID_LOW_OFFSET = 12;

    private static final int OPCODE_SHIFT = 56;
    private static final HeaderField[] HEADER_FIELDS = HeaderField.values();
    private static final Map<Oxm, Integer> BIT_FIELD_OPCODES = Map.of(
            Oxm.MPLS_LABEL,
            SET_MPLS_LABEL,
            Oxm.MPLS_TC,
            SET_MPLS_TC,
            Oxm.VLAN_VID,
            SET_VLAN_VID,
            Oxm.VLAN_PCP,
            SET_VLAN_PCP);

    private Actions() {}

    static int getOpcode(long action) {
        return (int) (action >>> OPCODE_SHIFT);
    }

    static long encode(int opcode, long argument) {
        return (long) opcode << OPCODE_SHIFT | argument;
    }

    static long encodeGroup(int groupId) {
        return encode(GROUP, Integer.toUnsignedLong(groupId));
    }

    static long encodeOutput(int port) {
        return encode(OUTPUT, Integer.toUnsignedLong(port));
    }

    static boolean contains(long[] actions, long expected) {
        for (long action : actions) {
            if (action == expected) {
                return true;
            }
        }
        return false;
    }

    /**
     * Compiles the actions in a message from {@code startOffset} to {@code endOffset}. As in Open vSwitch, an entry may output to
     * the TABLE port too, but a group may not.
     */
    static long[] compile(byte[] message, int startOffset, int endOffset, GroupTable groups) throws OpenFlowException {
        LongArrayList compiled = new LongArrayList();
        for (int offset = startOffset; offset < endOffset; ) {
            int length = Bytes.readItemLength(message, offset, endOffset, OFBadActionCode.BAD_LEN);
            long action = compileAction(message, offset, groups);
            compiled.add(action);
            if (getOpcode(action) == SET_TUNNEL_ID_HIGH) {
                compiled.add(encode(SET_TUNNEL_ID_LOW, Bytes.readU32(message, offset + TUNNEL_ID_LOW_OFFSET)));
            }
            offset += length;
        }
        return compiled.toLongArray();
    }

    private static long compileAction(byte[] message, int offset, GroupTable groups) throws OpenFlowException {
        int argumentOffset = offset + 4;
        return switch (Bytes.readU16(message, offset)) {
            case OFPAT_OUTPUT ->
                compileOutput(Bytes.readInt(message, argumentOffset), Messages.getType(message) != Messages.GROUP_MOD);
            case OFPAT_GROUP -> compileGroup(Bytes.readInt(message, argumentOffset), groups);
            case OFPAT_SET_FIELD ->
                compileSetField(message, argumentOffset, offset + Bytes.readU16(message, offset + 2));
            case OFPAT_SET_QUEUE -> compileSetQueue(Bytes.readU32(message, argumentOffset));
            case OFPAT_PUSH_VLAN -> compilePush(PUSH_VLAN, Bytes.readU16(message, argumentOffset));
            case OFPAT_POP_VLAN -> encode(POP_VLAN, 0);
            case OFPAT_PUSH_MPLS -> compilePush(PUSH_MPLS, Bytes.readU16(message, argumentOffset));
            case OFPAT_POP_MPLS -> encode(POP_MPLS, Bytes.readU16(message, argumentOffset));
            case OFPAT_SET_MPLS_TTL -> encode(SET_MPLS_TTL, Bytes.readU8(message, argumentOffset));
            case OFPAT_DEC_MPLS_TTL -> encode(DECREMENT_MPLS_TTL, 0);
            default -> throw new OpenFlowException(OFBadActionCode.BAD_TYPE);
        };
    }

    private static long compileOutput(int number, boolean allowsTable) throws OpenFlowException {
        boolean isValid = (number != 0 && Integer.compareUnsigned(number, OFPort.MAX.getPortNumber()) <= 0)
                || number == OFPort.IN_PORT.getPortNumber()
                || number == OFPort.CONTROLLER.getPortNumber()
                || number == OFPort.ALL.getPortNumber()
                || (number == OFPort.TABLE.getPortNumber() && allowsTable);
        if (!isValid) {
            throw new OpenFlowException(OFBadActionCode.BAD_OUT_PORT);
        }
        return encodeOutput(number);
    }

    private static long compileGroup(int groupId, GroupTable groups) throws OpenFlowException {
        if (groups.findGroup(groupId) == null) {
            throw new OpenFlowException(OFBadActionCode.BAD_OUT_GROUP);
        }
        return encodeGroup(groupId);
    }

    private static long compileSetQueue(long queueId) throws OpenFlowException {
        if (queueId >= Frame.QUEUE_COUNT) {
            throw new OpenFlowException(OFBadActionCode.BAD_QUEUE);
        }
        return encode(SET_QUEUE, queueId);
    }

    private static long compilePush(int opcode, int ethType) throws OpenFlowException {
        if (!(opcode == PUSH_VLAN ? Frame.isVlanType(ethType) : Frame.isMplsType(ethType))) {
            throw new OpenFlowException(OFBadActionCode.BAD_ARGUMENT);
        }
        return encode(opcode, ethType);
    }

    private static long compileSetField(byte[] message, int offset, int endOffset) throws OpenFlowException {
        int header = Bytes.readInt(message, offset);
        Oxm oxm = Oxm.findField(header);
        if (oxm == null || (oxm.headerField == null && !BIT_FIELD_OPCODES.containsKey(oxm) && oxm != Oxm.TUNNEL_ID)) {
            throw new OpenFlowException(OFBadActionCode.BAD_SET_TYPE);
        }
        if (Oxm.isMasked(header)) {
            throw new OpenFlowException(OFBadActionCode.BAD_SET_ARGUMENT);
        }
        if (Oxm.getPayloadLength(header) != oxm.valueLength
                || offset + Oxm.HEADER_LENGTH + oxm.valueLength > endOffset) {
            throw new OpenFlowException(OFBadActionCode.BAD_SET_LEN);
        }
        long value = Bytes.readUnsigned(message, offset + Oxm.HEADER_LENGTH, oxm.valueLength);
        if (oxm.headerField != null) {
            return encodeSetField(oxm.headerField, value);
        }
        if (oxm == Oxm.TUNNEL_ID) {
            return encode(SET_TUNNEL_ID_HIGH, value >>> Integer.SIZE);
        }
        if (value > Objects.requireNonNull(oxm.keyField).maxValue) {
            throw new OpenFlowException(OFBadActionCode.BAD_SET_ARGUMENT);
        }
        return encode(Objects.requireNonNull(BIT_FIELD_OPCODES.get(oxm)), value);
    }

    private static long encodeSetField(HeaderField field, long value) {
        return encode(SET_HEADER_FIELD + field.ordinal(), value);
    }

    /** Returns the field of an action whose opcode is at least SET_HEADER_FIELD and less than SET_TUNNEL_ID_HIGH. */
    static HeaderField getHeaderField(long action) {
        return HEADER_FIELDS[getOpcode(action) - SET_HEADER_FIELD];
    }
}
