package io.bulkhead.softswitch.pipeline;

import org.jspecify.annotations.Nullable;

/** The supported OpenFlow extensible match fields, by their numbers. All but {@link #TCP_FLAGS} are in the basic class. */
enum Oxm {
    IN_PORT(0, 4, Field.IN_PORT, null),
    METADATA(2, 8, Field.METADATA, null),
    ETH_DST(3, 6, Field.ETH_DST, HeaderField.ETH_DST),
    ETH_SRC(4, 6, Field.ETH_SRC, HeaderField.ETH_SRC),
    ETH_TYPE(5, 2, Field.ETH_TYPE, null),
    VLAN_VID(6, 2, Field.VLAN_VID, null),
    VLAN_PCP(7, 1, Field.VLAN_PCP, null),
    IP_PROTO(10, 1, Field.IP_PROTO, null),
    IPV4_SRC(11, 4, Field.IPV4_SRC, null),
    IPV4_DST(12, 4, Field.IPV4_DST, null),
    TCP_SRC(13, 2, Field.TRANSPORT_SRC, null),
    TCP_DST(14, 2, Field.TRANSPORT_DST, null),
    UDP_SRC(15, 2, Field.TRANSPORT_SRC, null),
    UDP_DST(16, 2, Field.TRANSPORT_DST, null),
    ARP_OP(21, 2, Field.ARP_OP, HeaderField.ARP_OP),
    ARP_SPA(22, 4, Field.IPV4_SRC, HeaderField.ARP_SPA),
    ARP_TPA(23, 4, Field.IPV4_DST, HeaderField.ARP_TPA),
    ARP_SHA(24, 6, null, HeaderField.ARP_SHA),
    ARP_THA(25, 6, null, HeaderField.ARP_THA),
    MPLS_LABEL(34, 4, Field.MPLS_LABEL, null),
    MPLS_TC(35, 1, Field.MPLS_TC, null),
    MPLS_BOS(36, 1, Field.MPLS_BOS, null),
    TUNNEL_ID(38, 8, null, null),
    /** An extension of the ONF for OpenFlow 1.3. Its experimenter ID precedes its value. */
    TCP_FLAGS(42, 2, Field.TCP_FLAGS, null);

    /** A header holds the class, the field's number, a mask flag and the length of the value and the mask. */
    static final int HEADER_LENGTH = 4;

    static final int ONF_EXPERIMENTER_ID = 0x4f4e_4600;

    private static final int BASIC_CLASS = 0x8000;
    private static final int EXPERIMENTER_CLASS = 0xffff;
    private static final @Nullable Oxm[] BY_NUMBER = new Oxm[128];

    static {
        for (Oxm oxm : values()) {
            BY_NUMBER[oxm.number] = oxm;
        }
    }

    final int number;
    final int valueLength;

    /** Null if an entry cannot match it. */
    final @Nullable Field keyField;

    /** Null unless it is writable and consists of whole bytes. */
    final @Nullable HeaderField headerField;

    Oxm(int number, int valueLength, @Nullable Field keyField, @Nullable HeaderField headerField) {
        this.number = number;
        this.valueLength = valueLength;
        this.keyField = keyField;
        this.headerField = headerField;
    }

    /** Returns null if the field is not supported. */
    static @Nullable Oxm findField(int header) {
        Oxm oxm = BY_NUMBER[header >>> 9 & 0x7F];
        return header >>> 16 == (oxm == TCP_FLAGS ? EXPERIMENTER_CLASS : BASIC_CLASS) ? oxm : null;
    }

    static boolean isMasked(int header) {
        return (header & 0x100) != 0;
    }

    static int getPayloadLength(int header) {
        return header & 0xFF;
    }
}
