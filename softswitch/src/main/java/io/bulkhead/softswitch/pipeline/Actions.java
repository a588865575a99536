package io.bulkhead.softswitch.pipeline;

import java.util.List;
import org.projectfloodlight.openflow.protocol.OFBadActionCode;
import org.projectfloodlight.openflow.protocol.action.OFAction;
import org.projectfloodlight.openflow.protocol.action.OFActionGroup;
import org.projectfloodlight.openflow.protocol.action.OFActionOutput;
import org.projectfloodlight.openflow.protocol.action.OFActionPopMpls;
import org.projectfloodlight.openflow.protocol.action.OFActionPushMpls;
import org.projectfloodlight.openflow.protocol.action.OFActionSetField;
import org.projectfloodlight.openflow.protocol.action.OFActionSetMplsTtl;
import org.projectfloodlight.openflow.protocol.oxm.OFOxm;
import org.projectfloodlight.openflow.types.OFPort;

/**
 * Compiles an action list to a long array, so that executing it touches one cache line. The top byte of an element is
 * its opcode, and the rest is its argument. Opcodes ascend in the order in which an action set executes.
 */
final class Actions {
    static final int POP_MPLS = 1;
    static final int PUSH_MPLS = 2;
    static final int DECREMENT_MPLS_TTL = 3;
    static final int SET_MPLS_TTL = 4;
    static final int SET_MPLS_LABEL = 5;
    static final int SET_MPLS_TC = 6;
    /** The first of one opcode for each HeaderField. */
    static final int SET_HEADER_FIELD = 7;

    static final int GROUP = 30;
    static final int OUTPUT = 31;
    static final int OPCODE_LIMIT = 32;

    static final long[] NONE = {};

    private static final int OPCODE_SHIFT = 56;
    private static final HeaderField[] HEADER_FIELDS = HeaderField.values();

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

    /** Only a packet-out may output to the TABLE port; anywhere else it would recurse. */
    static long[] compile(List<OFAction> actions, GroupTable groups, boolean isPacketOut) throws OpenFlowException {
        long[] compiled = new long[actions.size()];
        for (int index = 0; index < compiled.length; index++) {
            OFAction action = actions.get(index);
            compiled[index] = switch (action.getType()) {
                case OUTPUT -> compileOutput(((OFActionOutput) action).getPort(), isPacketOut);
                case GROUP -> compileGroup(((OFActionGroup) action).getGroup().getGroupNumber(), groups);
                case SET_FIELD -> compileSetField(((OFActionSetField) action).getField());
                case PUSH_MPLS ->
                    compilePush(((OFActionPushMpls) action).getEthertype().getValue());
                case POP_MPLS ->
                    encode(POP_MPLS, ((OFActionPopMpls) action).getEthertype().getValue());
                case SET_MPLS_TTL -> encode(SET_MPLS_TTL, ((OFActionSetMplsTtl) action).getMplsTtl());
                case DEC_MPLS_TTL -> encode(DECREMENT_MPLS_TTL, 0);
                default -> throw new OpenFlowException(OFBadActionCode.BAD_TYPE);
            };
        }
        return compiled;
    }

    private static long compileOutput(OFPort port, boolean isPacketOut) throws OpenFlowException {
        int number = port.getPortNumber();
        boolean isValid = (number != 0 && Integer.compareUnsigned(number, OFPort.MAX.getPortNumber()) <= 0)
                || port.equals(OFPort.IN_PORT)
                || port.equals(OFPort.CONTROLLER)
                || port.equals(OFPort.ALL)
                || (port.equals(OFPort.TABLE) && isPacketOut);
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

    private static long compilePush(int ethType) throws OpenFlowException {
        if (ethType != Frame.ETH_TYPE_MPLS && ethType != Frame.ETH_TYPE_MPLS_MULTICAST) {
            throw new OpenFlowException(OFBadActionCode.BAD_ARGUMENT);
        }
        return encode(PUSH_MPLS, ethType);
    }

    private static long compileSetField(OFOxm<?> oxm) throws OpenFlowException {
        return switch (oxm.getMatchField().id) {
            case MPLS_LABEL -> encode(SET_MPLS_LABEL, getArgument(oxm, Field.MPLS_LABEL));
            case MPLS_TC -> encode(SET_MPLS_TC, getArgument(oxm, Field.MPLS_TC));
            case ETH_DST -> encodeSetField(HeaderField.ETH_DST, getArgument(oxm, Field.ETH_DST));
            case ETH_SRC -> encodeSetField(HeaderField.ETH_SRC, getArgument(oxm, Field.ETH_SRC));
            case ARP_OP -> encodeSetField(HeaderField.ARP_OP, getArgument(oxm, Field.ARP_OP));
            case ARP_SHA -> encodeSetField(HeaderField.ARP_SHA, getArgument(oxm, Field.ETH_SRC));
            case ARP_THA -> encodeSetField(HeaderField.ARP_THA, getArgument(oxm, Field.ETH_DST));
            case ARP_SPA -> encodeSetField(HeaderField.ARP_SPA, getArgument(oxm, Field.IPV4_SRC));
            case ARP_TPA -> encodeSetField(HeaderField.ARP_TPA, getArgument(oxm, Field.IPV4_DST));
            default -> throw new OpenFlowException(OFBadActionCode.BAD_SET_TYPE);
        };
    }

    /** {@code type} is a match field with the same type of value as {@code oxm}. */
    private static long getArgument(OFOxm<?> oxm, Field type) throws OpenFlowException {
        long value = type.toNumber(oxm.getValue());
        if (oxm.isMasked() || value > type.maxValue) {
            throw new OpenFlowException(OFBadActionCode.BAD_SET_ARGUMENT);
        }
        return value;
    }

    private static long encodeSetField(HeaderField field, long value) {
        return encode(SET_HEADER_FIELD + field.ordinal(), value);
    }

    /** Returns the field of an action whose opcode is at least SET_HEADER_FIELD and less than GROUP. */
    static HeaderField getHeaderField(long action) {
        return HEADER_FIELDS[getOpcode(action) - SET_HEADER_FIELD];
    }
}
