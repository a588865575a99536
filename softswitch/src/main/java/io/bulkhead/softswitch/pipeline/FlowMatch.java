package io.bulkhead.softswitch.pipeline;

import java.util.Arrays;
import org.projectfloodlight.openflow.protocol.OFBadMatchCode;

/** A validated OpenFlow match, as a key and a mask. */
final class FlowMatch {
    /** A match starts with its type and its length. */
    static final int HEADER_LENGTH = 4;

    private static final int OXM_TYPE = 1;
    private static final long IPV4_FIELDS = toSet(Oxm.IP_PROTO, Oxm.IPV4_SRC, Oxm.IPV4_DST);
    private static final long ARP_FIELDS = toSet(Oxm.ARP_OP, Oxm.ARP_SPA, Oxm.ARP_TPA);
    private static final long MPLS_FIELDS = toSet(Oxm.MPLS_LABEL, Oxm.MPLS_TC, Oxm.MPLS_BOS);
    private static final long TCP_FIELDS = toSet(Oxm.TCP_SRC, Oxm.TCP_DST, Oxm.TCP_FLAGS);
    private static final long UDP_FIELDS = toSet(Oxm.UDP_SRC, Oxm.UDP_DST);

    final long[] key = new long[Field.KEY_WORD_COUNT];
    final Mask mask;

    /** The offset in the message of what follows the match and its padding. */
    final int endOffset;

    /** Bit n is set if the match has the field of number n. */
    private long presentFields;

    FlowMatch(byte[] message, int matchOffset) throws OpenFlowException {
        Bytes.checkLength(message, matchOffset + HEADER_LENGTH);
        if (Bytes.readU16(message, matchOffset) != OXM_TYPE) {
            throw new OpenFlowException(OFBadMatchCode.BAD_TYPE);
        }
        int length = Bytes.readU16(message, matchOffset + 2);
        endOffset = matchOffset + Bytes.alignLength(length);
        if (length < HEADER_LENGTH || endOffset > message.length) {
            throw new OpenFlowException(OFBadMatchCode.BAD_LEN);
        }
        long[] maskWords = new long[Field.KEY_WORD_COUNT];
        int offset = matchOffset + HEADER_LENGTH;
        while (offset < matchOffset + length) {
            offset = readField(message, offset, matchOffset + length, maskWords);
        }
        checkPrerequisites();
        mask = new Mask(maskWords);
    }

    /** Returns the offset of the next field. */
    private int readField(byte[] message, int offset, int limit, long[] maskWords) throws OpenFlowException {
        int valueOffset = offset + Oxm.HEADER_LENGTH;
        if (valueOffset > limit) {
            throw new OpenFlowException(OFBadMatchCode.BAD_LEN);
        }
        int header = Bytes.readInt(message, offset);
        Oxm oxm = Oxm.findField(header);
        if (oxm == null || oxm.keyField == null) {
            throw new OpenFlowException(OFBadMatchCode.BAD_FIELD);
        }
        boolean isMasked = Oxm.isMasked(header);
        int payloadLength = isMasked ? 2 * oxm.valueLength : oxm.valueLength;
        int experimenterLength = oxm == Oxm.TCP_FLAGS ? Integer.BYTES : 0;
        valueOffset += experimenterLength;
        if (Oxm.getPayloadLength(header) != experimenterLength + payloadLength || valueOffset + payloadLength > limit) {
            throw new OpenFlowException(OFBadMatchCode.BAD_LEN);
        }
        if (experimenterLength > 0 && Bytes.readInt(message, offset + Oxm.HEADER_LENGTH) != Oxm.ONF_EXPERIMENTER_ID) {
            throw new OpenFlowException(OFBadMatchCode.BAD_FIELD);
        }
        if ((presentFields & 1L << oxm.number) != 0) {
            throw new OpenFlowException(OFBadMatchCode.DUP_FIELD);
        }
        presentFields |= 1L << oxm.number;
        Field field = oxm.keyField;
        long value = Bytes.readUnsigned(message, valueOffset, oxm.valueLength);
        long bits = field.maxValue
                & (isMasked ? Bytes.readUnsigned(message, valueOffset + oxm.valueLength, oxm.valueLength) : -1);
        if ((value & ~bits) != 0) {
            throw new OpenFlowException(isMasked ? OFBadMatchCode.BAD_WILDCARDS : OFBadMatchCode.BAD_VALUE);
        }
        key[field.word] |= value << field.shift;
        maskWords[field.word] |= bits << field.shift;
        return valueOffset + payloadLength;
    }

    private void checkPrerequisites() throws OpenFlowException {
        long ethType = Field.ETH_TYPE.getValue(key);
        long protocol = Field.IP_PROTO.getValue(key);
        long forbiddenFields = (ethType == Frame.ETH_TYPE_IPV4 ? 0 : IPV4_FIELDS)
                | (ethType == Frame.ETH_TYPE_ARP ? 0 : ARP_FIELDS)
                | ((Field.VLAN_VID.getValue(key) & Frame.VLAN_PRESENT) != 0 ? 0 : toSet(Oxm.VLAN_PCP))
                | (Frame.isMplsType((int) ethType) ? 0 : MPLS_FIELDS)
                | (protocol == Frame.PROTOCOL_TCP ? 0 : TCP_FIELDS)
                | (protocol == Frame.PROTOCOL_UDP ? 0 : UDP_FIELDS);
        if ((presentFields & forbiddenFields) != 0) {
            throw new OpenFlowException(OFBadMatchCode.BAD_PREREQ);
        }
    }

    private static long toSet(Oxm... fields) {
        return Arrays.stream(fields).mapToLong(field -> 1L << field.number).sum();
    }
}
