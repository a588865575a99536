package io.bulkhead.openflow.wire;

import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** The sizes and capabilities that a switch declares. Table and meter features are optional, and a size that is absent is unlimited. */
public final class SwitchFeatures {
    public static final int UNLIMITED = Integer.MAX_VALUE;

    private static final int TABLE_ID_OFFSET = 2;
    private static final int MAX_ENTRIES_OFFSET = 60;
    private static final int MIN_TABLE_FEATURES_LENGTH = 64;

    // The layout of a features reply.
    private static final int TABLE_COUNT_OFFSET = 20;
    private static final int CAPABILITIES_OFFSET = 24;
    private static final int FLOW_STATISTICS_FLAG = 1;
    private static final int PORT_STATISTICS_FLAG = 4;

    // The layout of a meter features reply.
    private static final int BAND_TYPES_OFFSET = Wire.MULTIPART_BODY_OFFSET + 4;
    private static final int METER_FLAGS_OFFSET = Wire.MULTIPART_BODY_OFFSET + 8;

    private final int[] maxEntryCounts;
    private @Nullable String missingFeature;
    private int maxMeterCount = UNLIMITED;

    /** Keeps the sizes of the first {@code tableCount} tables. */
    public SwitchFeatures(int tableCount) {
        maxEntryCounts = new int[tableCount];
        Arrays.fill(maxEntryCounts, UNLIMITED);
    }

    public void readCapabilities(byte[] featuresReply) {
        Wire.checkLength(featuresReply, CAPABILITIES_OFFSET + Integer.BYTES);
        long capabilities = Wire.readU32(featuresReply, CAPABILITIES_OFFSET);
        int tableCount = featuresReply[TABLE_COUNT_OFFSET] & 0xff;
        if (tableCount < maxEntryCounts.length) {
            missingFeature = "flow tables: n_tables is " + tableCount + "; expected at least " + maxEntryCounts.length;
        } else if ((capabilities & FLOW_STATISTICS_FLAG) == 0) {
            missingFeature = "the capability OFPC_FLOW_STATS";
        } else if ((capabilities & PORT_STATISTICS_FLAG) == 0) {
            missingFeature = "the capability OFPC_PORT_STATS";
        }
    }

    /** Returns a feature without which the switch can be neither programmed nor verified. */
    public @Nullable String findMissingFeature() {
        return missingFeature;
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
                // Tables that share their memory may declare 0.
                int size = readSize(reply, offset + MAX_ENTRIES_OFFSET);
                maxEntryCounts[table] = size == 0 ? UNLIMITED : size;
            }
            offset += length;
        }
    }

    /** {@code reply} is a meter features reply, or an error. Meters that cannot drop by kbit/s count as none. */
    public void readMeterFeatures(byte[] reply) {
        if (Wire.getType(reply) == Wire.MULTIPART_REPLY) {
            Wire.checkLength(reply, METER_FLAGS_OFFSET + Integer.BYTES);
            boolean canPolice = (Wire.readU32(reply, BAND_TYPES_OFFSET) & 1 << MeterMods.DROP_BAND) != 0
                    && (Wire.readU32(reply, METER_FLAGS_OFFSET) & MeterMods.KBPS_FLAG) != 0;
            maxMeterCount = canPolice ? readSize(reply, Wire.MULTIPART_BODY_OFFSET) : 0;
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
        return (int) Math.min(Wire.readU32(reply, offset), UNLIMITED);
    }
}
