package io.bulkhead.softswitch.pipeline;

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
    TCP_FLAGS(3, 48, 12),
    METADATA(4, 0, 64),
    VLAN_PCP(5, 61, 3),
    VLAN_VID(5, 48, 13),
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
}
