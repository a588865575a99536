package io.bulkhead.softswitch.pipeline;

import java.nio.ByteBuffer;
import org.projectfloodlight.openflow.protocol.OFMeterModFailedCode;

/** A token bucket with one drop band. Tokens are kilobits or packets; without the BURST flag it holds one second. */
public final class Meter {
    public static final int STATISTICS_LENGTH = 56;
    public static final int CONFIG_LENGTH = 24;

    // The layout of a meter-mod.
    static final int COMMAND_OFFSET = 8;
    static final int FLAGS_OFFSET = 10;
    static final int ID_OFFSET = 12;
    static final int BAND_OFFSET = 16;
    private static final int RATE_OFFSET = 20;
    private static final int BURST_SIZE_OFFSET = 24;
    private static final int BAND_LENGTH = 16;
    private static final int DROP_BAND = 1;

    // Flags.
    private static final int KBPS = 1;
    private static final int PKTPS = 2;
    private static final int BURST = 4;
    private static final int ALL_FLAGS = 15;

    private static final int STATISTICS_PADDING_LENGTH = 6;
    private static final double NS_PER_SECOND = 1e9;
    private static final double KILOBITS_PER_BYTE = 8 / 1000.0;

    private final long id;
    private final long createdNs;
    private int flags;
    private long rate;
    private long burstSize;
    private double capacity;
    private double tokens;

    /**
     * What the full bucket has discarded. Frames that a paused thread delayed would have used it, so they may reclaim as
     * much as accrues in {@link #recentLagNs}.
     */
    private double overflowTokens;

    /** The highest {@link Frame#getLagNs}, less the time since that frame. */
    private long recentLagNs;

    private long refilledNs;
    private long packetCount;
    private long byteCount;
    private long droppedPacketCount;
    private long droppedByteCount;

    /** The number of flow entries that use this meter. */
    int entryCount;

    Meter(byte[] meterMod, long nowNs) throws OpenFlowException {
        id = Bytes.readU32(meterMod, ID_OFFSET);
        createdNs = nowNs;
        refilledNs = nowNs;
        configure(meterMod, nowNs);
    }

    /** As on Open vSwitch, a modification fills the bucket. */
    void configure(byte[] meterMod, long nowNs) throws OpenFlowException {
        checkBand(meterMod);
        int newFlags = Bytes.readU16(meterMod, FLAGS_OFFSET);
        long newRate = Bytes.readU32(meterMod, RATE_OFFSET);
        long newBurstSize = Bytes.readU32(meterMod, BURST_SIZE_OFFSET);
        if ((newFlags & (KBPS | PKTPS)) == (KBPS | PKTPS) || newFlags > ALL_FLAGS) {
            throw new OpenFlowException(OFMeterModFailedCode.BAD_FLAGS);
        }
        if (newRate == 0) {
            throw new OpenFlowException(OFMeterModFailedCode.BAD_RATE);
        }
        boolean hasBurst = (newFlags & BURST) != 0;
        if (hasBurst && newBurstSize == 0) {
            throw new OpenFlowException(OFMeterModFailedCode.BAD_BURST);
        }
        refill(nowNs);
        flags = newFlags;
        rate = newRate;
        burstSize = newBurstSize;
        capacity = (double) (hasBurst ? burstSize : rate);
        tokens = capacity;
    }

    void restartCounters() {
        packetCount = 0;
        byteCount = 0;
        droppedPacketCount = 0;
        droppedByteCount = 0;
    }

    private static void checkBand(byte[] meterMod) throws OpenFlowException {
        if (meterMod.length > BAND_OFFSET + BAND_LENGTH) {
            throw new OpenFlowException(OFMeterModFailedCode.OUT_OF_BANDS);
        }
        if (meterMod.length < BAND_OFFSET + BAND_LENGTH
                || Bytes.readU16(meterMod, BAND_OFFSET) != DROP_BAND
                || Bytes.readU16(meterMod, BAND_OFFSET + 2) != BAND_LENGTH) {
            throw new OpenFlowException(OFMeterModFailedCode.BAD_BAND);
        }
    }

    /** Counts a frame of {@code length} bytes, and returns whether it conforms to the rate. */
    boolean admit(int length, long lagNs, long nowNs) {
        refill(nowNs);
        recentLagNs = Math.max(recentLagNs, lagNs);
        packetCount++;
        byteCount += length;
        double cost = (flags & PKTPS) != 0 ? 1 : length * KILOBITS_PER_BYTE;
        if (tokens < cost) {
            tokens += Math.min(overflowTokens, recentLagNs / NS_PER_SECOND * rate);
            overflowTokens = 0;
        }
        if (tokens < cost) {
            droppedPacketCount++;
            droppedByteCount += length;
            return false;
        }
        tokens -= cost;
        return true;
    }

    private void refill(long nowNs) {
        if (nowNs > refilledNs) {
            double totalTokens = tokens + (nowNs - refilledNs) / NS_PER_SECOND * rate;
            tokens = Math.min(capacity, totalTokens);
            overflowTokens += totalTokens - tokens;
            recentLagNs = Math.max(0, recentLagNs - (nowNs - refilledNs));
            refilledNs = nowNs;
        }
    }

    public long getRate() {
        return rate;
    }

    /** Writes an ofp_meter_config with one ofp_meter_band_drop. */
    public void writeConfig(ByteBuffer output) {
        output.putShort((short) CONFIG_LENGTH).putShort((short) flags).putInt((int) id);
        output.putShort((short) DROP_BAND)
                .putShort((short) BAND_LENGTH)
                .putInt((int) rate)
                .putInt((int) burstSize)
                .putInt(0);
    }

    /** Writes an ofp_meter_stats with one ofp_meter_band_stats. */
    public void writeStatistics(ByteBuffer output, long nowNs) {
        output.putInt((int) id).putShort((short) STATISTICS_LENGTH);
        output.position(output.position() + STATISTICS_PADDING_LENGTH);
        output.putInt(entryCount).putLong(packetCount).putLong(byteCount);
        Messages.writeDuration(output, nowNs - createdNs);
        output.putLong(droppedPacketCount).putLong(droppedByteCount);
    }

    long getId() {
        return id;
    }
}
