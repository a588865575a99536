package io.bulkhead.openflow.wire;

import java.util.Arrays;

/** The sizes that a switch declares. Both requests are optional, and a size that is absent or 0 is unlimited. */
public final class SwitchFeatures {
    public static final int UNLIMITED = Integer.MAX_VALUE;

    private static final int TABLE_ID_OFFSET = 2;
    private static final int MAX_ENTRIES_OFFSET = 60;
    private static final int MIN_TABLE_FEATURES_LENGTH = 64;

    private final int[] maxEntryCounts;
    private int maxMeterCount = UNLIMITED;

    /** Keeps the sizes of the first {@code tableCount} tables. */
    public SwitchFeatures(int tableCount) {
        maxEntryCounts = new int[tableCount];
        Arrays.fill(maxEntryCounts, UNLIMITED);
    }

    /** {@code reply} is one part of a table features reply, or an error. */
    public void readTableFeatures(byte[] reply) {
        if (Wire.getType(reply) != Wire.MULTIPART_REPLY) {
            return;
        }
        for (int offset = Wire.MULTIPART_BODY_OFFSET; offset < reply.length; ) {
            int length = Wire.readItemLength(reply, offset, 0, MIN_TABLE_FEATURES_LENGTH);
            int table = reply[offset + TABLE_ID_OFFSET] & 0xff;
            if (table < maxEntryCounts.length) {
                maxEntryCounts[table] = readSize(reply, offset + MAX_ENTRIES_OFFSET);
            }
            offset += length;
        }
    }

    /** {@code reply} is a meter features reply, or an error. */
    public void readMeterFeatures(byte[] reply) {
        if (Wire.getType(reply) == Wire.MULTIPART_REPLY) {
            Wire.checkLength(reply, Wire.MULTIPART_BODY_OFFSET + Integer.BYTES);
            maxMeterCount = readSize(reply, Wire.MULTIPART_BODY_OFFSET);
        }
    }

    public int getMaxEntryCount(int table) {
        return maxEntryCounts[table];
    }

    /** It is also the highest meter ID. */
    public int getMaxMeterCount() {
        return maxMeterCount;
    }

    private static int readSize(byte[] reply, int offset) {
        long size = Wire.readU32(reply, offset);
        return size == 0 ? UNLIMITED : (int) Math.min(size, UNLIMITED);
    }
}
