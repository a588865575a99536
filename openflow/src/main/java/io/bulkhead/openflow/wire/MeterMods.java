package io.bulkhead.openflow.wire;

import java.util.function.Consumer;

/** A meter is represented by the meter-mod that adds it, so that equal meters have equal bytes. */
public final class MeterMods {
    private static final int ADD = 0;
    private static final int MODIFY = 1;
    private static final int DELETE = 2;

    static final int KBPS_FLAG = 1;
    private static final int PKTPS_FLAG = 2;
    private static final int BURST_AND_STATS_FLAGS = 4 | 8;
    static final int DROP_BAND = 1;

    private static final int COMMAND_OFFSET = 8;
    private static final int FLAGS_OFFSET = 10;
    private static final int METER_ID_OFFSET = 12;
    private static final int BANDS_OFFSET = 16;
    private static final int BAND_LENGTH = 16;

    /** An item of a configuration reply has a length where a meter-mod has its command, and the same fields after. */
    private static final int MIN_CONFIG_LENGTH = 8;

    private MeterMods() {}

    public static byte[] createBitMeter(long meterId, long rateKbps, long burstKbit) {
        return createMeter(meterId, KBPS_FLAG, rateKbps, burstKbit);
    }

    public static byte[] createPacketMeter(long meterId, long packetsPerSecond, long burstPackets) {
        return createMeter(meterId, PKTPS_FLAG, packetsPerSecond, burstPackets);
    }

    public static long getMeterId(byte[] meter) {
        return Wire.readU32(meter, METER_ID_OFFSET);
    }

    /** Returns the rate of the meter's first band, or 0 if it has none. */
    public static long findRate(byte[] meter) {
        return meter.length < BANDS_OFFSET + BAND_LENGTH ? 0 : Wire.readU32(meter, BANDS_OFFSET + Integer.BYTES);
    }

    /** Returns the burst size of the meter's first band, or 0 if it has none. */
    public static long findBurst(byte[] meter) {
        return meter.length < BANDS_OFFSET + BAND_LENGTH ? 0 : Wire.readU32(meter, BANDS_OFFSET + 2 * Integer.BYTES);
    }

    /** Ignores the rates, the bursts and the other flags. {@code desired} must have one band. */
    public static boolean haveEqualUnitsAndBands(byte[] desired, byte[] actual) {
        return desired.length == actual.length
                && ((Wire.readU16(desired, FLAGS_OFFSET) ^ Wire.readU16(actual, FLAGS_OFFSET)) & PKTPS_FLAG) == 0
                && Wire.readU32(desired, BANDS_OFFSET) == Wire.readU32(actual, BANDS_OFFSET);
    }

    public static void setMeterId(byte[] meter, long meterId) {
        Wire.writeU32(meter, METER_ID_OFFSET, meterId);
    }

    /** Returns the meter-mod that turns an existing meter into {@code meter}. */
    public static byte[] createModification(byte[] meter) {
        byte[] modification = meter.clone();
        modification[COMMAND_OFFSET + 1] = MODIFY;
        return modification;
    }

    public static byte[] createDeletion(long meterId) {
        return startMeterMod(DELETE, BANDS_OFFSET).writeU16(0).writeU32(meterId).finishMessage();
    }

    /** Passes the meters in one part of a meter configuration reply to {@code consumer}. */
    public static void readMeters(byte[] reply, Consumer<byte[]> consumer) {
        for (int offset = Wire.MULTIPART_BODY_OFFSET; offset < reply.length; ) {
            int length = Wire.readItemLength(reply, offset, 0, MIN_CONFIG_LENGTH);
            consumer.accept(startMeterMod(ADD, COMMAND_OFFSET + length)
                    .writeBytes(reply, offset + Short.BYTES, length - Short.BYTES)
                    .finishMessage());
            offset += length;
        }
    }

    private static byte[] createMeter(long meterId, int unitFlag, long rate, long burst) {
        return startMeterMod(ADD, BANDS_OFFSET + BAND_LENGTH)
                .writeU16(unitFlag | BURST_AND_STATS_FLAGS)
                .writeU32(meterId)
                .writeU16(DROP_BAND)
                .writeU16(BAND_LENGTH)
                .writeU32(rate)
                .writeU32(burst)
                .padToAlignment()
                .finishMessage();
    }

    private static MessageWriter startMeterMod(int command, int length) {
        return new MessageWriter(Wire.METER_MOD, length).writeU16(command);
    }
}
