package io.bulkhead.softswitch.pipeline;

import java.nio.ByteBuffer;
import java.util.EnumSet;
import java.util.List;
import java.util.Set;
import org.projectfloodlight.openflow.protocol.OFMeterConfig;
import org.projectfloodlight.openflow.protocol.OFMeterFlags;
import org.projectfloodlight.openflow.protocol.OFMeterMod;
import org.projectfloodlight.openflow.protocol.OFMeterModFailedCode;
import org.projectfloodlight.openflow.protocol.meterband.OFMeterBand;
import org.projectfloodlight.openflow.protocol.meterband.OFMeterBandDrop;

/** A token bucket with one drop band. Tokens are kilobits or packets; without the BURST flag it holds one second. */
public final class Meter {
    public static final int STATISTICS_LENGTH = 56;

    private static final int STATISTICS_PADDING_LENGTH = 6;
    private static final double NS_PER_SECOND = 1e9;
    private static final double KILOBITS_PER_BYTE = 8 / 1000.0;

    private final long id;
    private final long createdNs;
    private Set<OFMeterFlags> flags = Set.of();
    private boolean countsPackets;
    private long rate;
    private long burstSize;
    private double capacity;
    private double tokens;
    private long refilledNs;
    private long packetCount;
    private long byteCount;
    private long droppedPacketCount;
    private long droppedByteCount;

    /** The number of flow entries that use this meter. */
    int entryCount;

    Meter(OFMeterMod meterMod, long nowNs) throws OpenFlowException {
        id = meterMod.getMeterId();
        createdNs = nowNs;
        refilledNs = nowNs;
        configure(meterMod, nowNs);
    }

    /** Keeps the counters and the tokens already used, so that a modification neither drops nor admits a burst. */
    void configure(OFMeterMod meterMod, long nowNs) throws OpenFlowException {
        OFMeterBandDrop band = getOnlyBand(meterMod.getMeters());
        Set<OFMeterFlags> newFlags = meterMod.getFlags();
        if (newFlags.contains(OFMeterFlags.KBPS) && newFlags.contains(OFMeterFlags.PKTPS)) {
            throw new OpenFlowException(OFMeterModFailedCode.BAD_FLAGS);
        }
        if (band.getRate() == 0) {
            throw new OpenFlowException(OFMeterModFailedCode.BAD_RATE);
        }
        boolean hasBurst = newFlags.contains(OFMeterFlags.BURST);
        if (hasBurst && band.getBurstSize() == 0) {
            throw new OpenFlowException(OFMeterModFailedCode.BAD_BURST);
        }
        refill(nowNs);
        flags = newFlags.isEmpty() ? Set.of() : EnumSet.copyOf(newFlags);
        countsPackets = flags.contains(OFMeterFlags.PKTPS);
        rate = band.getRate();
        burstSize = band.getBurstSize();
        double newCapacity = (double) (hasBurst ? burstSize : rate);
        tokens = Math.min(newCapacity, tokens + Math.max(0, newCapacity - capacity));
        capacity = newCapacity;
    }

    private static OFMeterBandDrop getOnlyBand(List<OFMeterBand> bands) throws OpenFlowException {
        if (bands.size() > 1) {
            throw new OpenFlowException(OFMeterModFailedCode.OUT_OF_BANDS);
        }
        if (bands.isEmpty() || !(bands.get(0) instanceof OFMeterBandDrop band)) {
            throw new OpenFlowException(OFMeterModFailedCode.BAD_BAND);
        }
        return band;
    }

    /** Counts a frame of {@code length} bytes, and returns whether it conforms to the rate. */
    boolean admit(int length, long nowNs) {
        refill(nowNs);
        packetCount++;
        byteCount += length;
        double cost = countsPackets ? 1 : length * KILOBITS_PER_BYTE;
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
            tokens = Math.min(capacity, tokens + (nowNs - refilledNs) / NS_PER_SECOND * rate);
            refilledNs = nowNs;
        }
    }

    public long getRate() {
        return rate;
    }

    public OFMeterConfig getConfig() {
        OFMeterBand band = Messages.FACTORY.meterBands().drop(rate, burstSize);
        return Messages.FACTORY
                .buildMeterConfig()
                .setMeterId(id)
                .setFlags(flags)
                .setEntries(List.of(band))
                .build();
    }

    /** Writes an ofp_meter_stats with one ofp_meter_band_stats. */
    public void writeStatistics(ByteBuffer output, long nowNs) {
        output.putInt((int) id).putShort((short) STATISTICS_LENGTH);
        output.position(output.position() + STATISTICS_PADDING_LENGTH);
        output.putInt(entryCount).putLong(packetCount).putLong(byteCount);
        output.putInt((int) ((nowNs - createdNs) / 1_000_000_000)).putInt((int) ((nowNs - createdNs) % 1_000_000_000));
        output.putLong(droppedPacketCount).putLong(droppedByteCount);
    }

    long getId() {
        return id;
    }
}
