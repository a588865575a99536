package io.bulkhead.openflow.wire;

/** A cursor over the meters in one part of a meter statistics reply. */
public final class MeterStatistics {
    private static final int LENGTH_OFFSET = 4;
    private static final int PACKET_COUNT_OFFSET = 16;
    private static final int BYTE_COUNT_OFFSET = 24;
    private static final int DURATION_OFFSET = 32;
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

    public long getPacketCount() {
        return Wire.readU64(reply, offset + PACKET_COUNT_OFFSET);
    }

    public long getByteCount() {
        return Wire.readU64(reply, offset + BYTE_COUNT_OFFSET);
    }

    /** Returns the number of packets that no band dropped. */
    public long getPassedPacketCount() {
        return subtractDropped(getPacketCount(), 0);
    }

    public long getPassedByteCount() {
        return subtractDropped(getByteCount(), Long.BYTES);
    }

    /** Returns the time since the meter's creation. */
    public long getAgeNs() {
        return Wire.readDurationNs(reply, offset + DURATION_OFFSET);
    }

    private long subtractDropped(long totalCount, int offsetInBand) {
        long count = totalCount;
        for (int band = offset + BANDS_OFFSET; band + BAND_LENGTH <= offset + length; band += BAND_LENGTH) {
            count -= Wire.readU64(reply, band + offsetInBand);
        }
        return count;
    }
}
