package io.bulkhead.softswitch.pipeline;

/** The writable fields that are whole bytes at a fixed offset in a frame. */
enum HeaderField {
    ETH_DST(0, 6),
    ETH_SRC(6, 6),
    ARP_OP(20, 2),
    ARP_SHA(22, 6),
    ARP_SPA(28, 4),
    ARP_THA(32, 6),
    ARP_TPA(38, 4);

    final int offset;
    final int length;

    HeaderField(int offset, int length) {
        this.offset = offset;
        this.length = length;
    }
}
