package io.bulkhead.softswitch.pipeline;

import org.jspecify.annotations.Nullable;
import org.projectfloodlight.openflow.protocol.match.MatchFields;
import org.projectfloodlight.openflow.types.ArpOpcode;
import org.projectfloodlight.openflow.types.EthType;
import org.projectfloodlight.openflow.types.IPv4Address;
import org.projectfloodlight.openflow.types.IpProtocol;
import org.projectfloodlight.openflow.types.MacAddress;
import org.projectfloodlight.openflow.types.OFBooleanValue;
import org.projectfloodlight.openflow.types.OFMetadata;
import org.projectfloodlight.openflow.types.OFPort;
import org.projectfloodlight.openflow.types.TransportPort;
import org.projectfloodlight.openflow.types.U32;
import org.projectfloodlight.openflow.types.U8;

/** The supported match fields and their positions in a key, which is an array of {@link #KEY_WORD_COUNT} longs. */
enum Field {
    IN_PORT(0, 32, 32),
    // The three MPLS fields have the same positions as in a label stack entry.
    MPLS_LABEL(0, 12, 20),
    MPLS_TC(0, 9, 3),
    MPLS_BOS(0, 8, 1),
    IP_PROTO(0, 0, 8),
    ETH_TYPE(1, 48, 16),
    ETH_DST(1, 0, 48),
    // The IPv4 addresses share their positions with the protocol addresses of ARP.
    IPV4_SRC(2, 32, 32),
    IPV4_DST(2, 0, 32),
    ETH_SRC(3, 0, 48),
    METADATA(4, 0, 64),
    ARP_OP(5, 32, 16),
    TRANSPORT_SRC(5, 16, 16),
    TRANSPORT_DST(5, 0, 16);

    static final int KEY_WORD_COUNT = 6;

    final int word;
    final int shift;
    final long maxValue;

    Field(int word, int shift, int bitCount) {
        this.word = word;
        this.shift = shift;
        this.maxValue = -1L >>> (Long.SIZE - bitCount);
    }

    long getValue(long[] key) {
        return key[word] >>> shift & maxValue;
    }

    /** Returns null if the field is not supported. */
    static @Nullable Field of(MatchFields field) {
        return switch (field) {
            case IN_PORT -> IN_PORT;
            case MPLS_LABEL -> MPLS_LABEL;
            case MPLS_TC -> MPLS_TC;
            case MPLS_BOS -> MPLS_BOS;
            case IP_PROTO -> IP_PROTO;
            case ETH_TYPE -> ETH_TYPE;
            case ETH_DST -> ETH_DST;
            case ETH_SRC -> ETH_SRC;
            case ARP_OP -> ARP_OP;
            case IPV4_SRC, ARP_SPA -> IPV4_SRC;
            case IPV4_DST, ARP_TPA -> IPV4_DST;
            case METADATA -> METADATA;
            case TCP_SRC, UDP_SRC -> TRANSPORT_SRC;
            case TCP_DST, UDP_DST -> TRANSPORT_DST;
            default -> null;
        };
    }

    /** Converts the value or mask of an OXM of this field to an unsigned number. */
    long toNumber(Object value) {
        return switch (this) {
            case IN_PORT -> Integer.toUnsignedLong(((OFPort) value).getPortNumber());
            case MPLS_LABEL -> ((U32) value).getValue();
            case MPLS_TC -> ((U8) value).getValue();
            case MPLS_BOS -> ((OFBooleanValue) value).getInt();
            case IP_PROTO -> ((IpProtocol) value).getIpProtocolNumber();
            case ETH_TYPE -> ((EthType) value).getValue();
            case ARP_OP -> ((ArpOpcode) value).getOpcode();
            case ETH_DST, ETH_SRC -> ((MacAddress) value).getLong();
            case IPV4_SRC, IPV4_DST -> Integer.toUnsignedLong(((IPv4Address) value).getInt());
            case METADATA -> ((OFMetadata) value).getValue().getValue();
            case TRANSPORT_SRC, TRANSPORT_DST -> ((TransportPort) value).getPort();
        };
    }
}
