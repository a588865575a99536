package io.bulkhead.softswitch.pipeline;

import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import java.util.ArrayList;
import java.util.List;
import org.projectfloodlight.openflow.protocol.OFMeterModFailedCode;

/** The meters of one switch. */
public final class MeterTable {
    private static final long MAX_METER_ID = 0xFFFF_0000L;
    private static final long ALL_METERS = 0xFFFF_FFFFL;

    private final Long2ObjectOpenHashMap<Meter> meters = new Long2ObjectOpenHashMap<>();

    private int maxMeterCount;

    MeterTable(int maxMeterCount) {
        this.maxMeterCount = maxMeterCount;
    }

    /** As on Open vSwitch, the IDs run from 1 to the number of meters. */
    public long getMaxMeterId() {
        return maxMeterCount == Integer.MAX_VALUE ? MAX_METER_ID : maxMeterCount;
    }

    /** Meters beyond the new limit stay. */
    public void setMaxMeterCount(int count) {
        maxMeterCount = count;
    }

    /** Returns the meter {@code meterId} if it exists, or every meter for OFPM_ALL. */
    public List<Meter> selectMeters(long meterId) {
        if (meterId == ALL_METERS) {
            return new ArrayList<>(meters.values());
        }
        Meter meter = meters.get(meterId);
        return meter == null ? List.of() : List.of(meter);
    }

    Meter getMeter(long meterId) throws OpenFlowException {
        Meter meter = meters.get(meterId);
        if (meter == null) {
            throw new OpenFlowException(OFMeterModFailedCode.UNKNOWN_METER);
        }
        return meter;
    }

    void add(long meterId, byte[] meterMod, long nowNs) throws OpenFlowException {
        if (meterId == 0 || meterId > getMaxMeterId()) {
            throw new OpenFlowException(OFMeterModFailedCode.INVALID_METER);
        }
        if (meters.containsKey(meterId)) {
            throw new OpenFlowException(OFMeterModFailedCode.METER_EXISTS);
        }
        if (meters.size() >= maxMeterCount) {
            throw new OpenFlowException(OFMeterModFailedCode.OUT_OF_METERS);
        }
        meters.put(meterId, new Meter(meterMod, nowNs));
    }

    void remove(Meter meter) {
        meters.remove(meter.getId());
    }
}
