package io.bulkhead.softswitch.pipeline;

import org.projectfloodlight.openflow.protocol.OFBadMatchCode;
import org.projectfloodlight.openflow.protocol.OFMatchV3;
import org.projectfloodlight.openflow.protocol.match.Match;
import org.projectfloodlight.openflow.protocol.match.MatchFields;
import org.projectfloodlight.openflow.protocol.oxm.OFOxm;
import org.projectfloodlight.openflow.types.IpProtocol;

/** A validated OpenFlow match, as a key and a mask. */
final class FlowMatch {
    final long[] key = new long[Field.KEY_WORD_COUNT];
    final Mask mask;

    FlowMatch(Match match) throws OpenFlowException {
        long[] maskWords = new long[Field.KEY_WORD_COUNT];
        Iterable<OFOxm<?>> oxms = ((OFMatchV3) match).getOxmList();
        // openflowj iterates in the order of the specification, in which a field follows its prerequisites.
        for (OFOxm<?> oxm : oxms) {
            MatchFields id = oxm.getMatchField().id;
            Field field = Field.of(id);
            if (field == null) {
                throw new OpenFlowException(OFBadMatchCode.BAD_FIELD);
            }
            if (!hasPrerequisite(id)) {
                throw new OpenFlowException(OFBadMatchCode.BAD_PREREQ);
            }
            long value = field.toNumber(oxm.getValue());
            long bits = oxm.isMasked() ? field.toNumber(oxm.getMask()) & field.maxValue : field.maxValue;
            if ((value & ~bits) != 0) {
                throw new OpenFlowException(oxm.isMasked() ? OFBadMatchCode.BAD_WILDCARDS : OFBadMatchCode.BAD_VALUE);
            }
            key[field.word] |= value << field.shift;
            maskWords[field.word] |= bits << field.shift;
        }
        mask = new Mask(maskWords);
    }

    private boolean hasPrerequisite(MatchFields id) {
        long ethType = Field.ETH_TYPE.getValue(key);
        long protocol = Field.IP_PROTO.getValue(key);
        return switch (id) {
            case MPLS_LABEL, MPLS_TC, MPLS_BOS ->
                ethType == Frame.ETH_TYPE_MPLS || ethType == Frame.ETH_TYPE_MPLS_MULTICAST;
            case IP_PROTO, IPV4_SRC, IPV4_DST -> ethType == Frame.ETH_TYPE_IPV4;
            case ARP_OP, ARP_SPA, ARP_TPA -> ethType == Frame.ETH_TYPE_ARP;
            case TCP_SRC, TCP_DST -> protocol == IpProtocol.TCP.getIpProtocolNumber();
            case UDP_SRC, UDP_DST -> protocol == IpProtocol.UDP.getIpProtocolNumber();
            default -> true;
        };
    }
}
