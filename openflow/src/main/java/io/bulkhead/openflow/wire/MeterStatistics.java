package io.bulkhead.openflow.wire;

/** A cursor over the meters in one part of a meter statistics reply. */
public final class MeterStatistics {
    private static final int LENGTH_OFFSET = 4;
    private static final int PACKET_COUNT_OFFSET = 16;
    private static final int BYTE_COUNT_OFFSET = 24;
    private static final int BANDS_OFFSET = 40;
    private static final int BAND_LENGTH = 16;

    private final byte[] reply;
    private int offset = Wire.MULTIPART_BODY_OFFSET;
    private int length;

    public MeterStatistics(byte[] reply) {
        this.reply = reply;
    }

    /** Returns false after the last meter. */
    public boolean moveToNext() {
        offset += length;
        if (offset >= reply.length) {
            return false;
        }
        length = Wire.readItemLength(reply, offset, LENGTH_OFFSET, BANDS_OFFSET);
        return true;
    }

    public long getMeterId() {
        return Wire.readU32(reply, offset);
    }

    public long getByteCount() {
        return Wire.readU64(reply, offset + BYTE_COUNT_OFFSET);
    }

    /** Returns the number of packets that no band dropped. */
    public long getPassedPacketCount() {
        long count = Wire.readU64(reply, offset + PACKET_COUNT_OFFSET);
        for (int band = offset + BANDS_OFFSET; band + BAND_LENGTH <= offset + length; band += BAND_LENGTH) {
            count -= Wire.readU64(reply, band);
        }
        return count;
    }
}
