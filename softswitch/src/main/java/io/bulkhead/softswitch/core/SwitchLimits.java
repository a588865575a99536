package io.bulkhead.softswitch.core;

/**
 * The limits of a hardware switch that a software switch imitates.
 *
 * @param maxEntryCount the capacity of all flow tables together; an entry beyond it gets TABLE_FULL
 * @param maxMeterCount a meter beyond it gets OUT_OF_METERS
 * @param maxChangesPerSecond the rate of flow, group and meter changes; later messages wait behind a delayed change
 * @param counterAgeMs the interval at which the reported counters are refreshed; 0 for live counters
 */
public record SwitchLimits(int maxEntryCount, int maxMeterCount, int maxChangesPerSecond, int counterAgeMs) {
    public static final int UNLIMITED = Integer.MAX_VALUE;
    public static final SwitchLimits NONE = new SwitchLimits(UNLIMITED, UNLIMITED, UNLIMITED);

    public SwitchLimits {
        if (maxEntryCount < 1 || maxMeterCount < 1 || maxChangesPerSecond < 1) {
            throw new IllegalArgumentException("maxEntryCount=" + maxEntryCount + ", maxMeterCount=" + maxMeterCount
                    + ", maxChangesPerSecond=" + maxChangesPerSecond + "; expected each to be at least 1");
        }
    }

    public SwitchLimits(int maxEntryCount, int maxMeterCount, int maxChangesPerSecond) {
        this(maxEntryCount, maxMeterCount, maxChangesPerSecond, 0);
    }

    long getChangeIntervalNs() {
        return maxChangesPerSecond == UNLIMITED ? 0 : 1_000_000_000L / maxChangesPerSecond;
    }
}
