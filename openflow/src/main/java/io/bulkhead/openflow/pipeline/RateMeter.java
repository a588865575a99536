package io.bulkhead.openflow.pipeline;

import io.bulkhead.model.MeterLimit;
import io.bulkhead.model.QueueModel;
import io.bulkhead.openflow.wire.MeterStatistics;
import java.util.function.Consumer;

/**
 * Chooses the limit that a switch has for the meter of one flow or hop. It differs from the desired limit in two cases.
 *
 * <p>A hop keeps its former burst for the drain time, because packets of a flow that has left it may still be queued. Its rate
 * falls at once, so the capacity is free.
 *
 * <p>A switch may refill the bucket at each modification, as Open vSwitch does, and a sender could so exceed its rate for as long
 * as changes continue. So the meter's counters are read around each modification, and feed a bucket that is never refilled. If
 * that overflows, the meter is <em>throttled</em> to half its rate, and ignores changes, until the excess has been repaid.
 */
final class RateMeter {
    /** A switch may report counters that are this old. */
    private static final long MAX_COUNTER_AGE_MS = 1_000;

    /** The modification that ends a throttle refills the bucket too, so it waits until the changes have paused. */
    private static final long MIN_PAUSE_MS = 2_000;

    private static final long THROTTLED_BURST_MS = 20;

    /** A reroute modifies thousands of meters, most of them only a few times. */
    private static final int MAX_UNMEASURED_COUNT = 4;

    private static final long NO_READING = -1;

    private final boolean isHop;
    private MeterLimit desired;
    private MeterLimit applied;
    private long changedAtMs;

    /** The highest rate that was replaced since the last request for a reading; 0 if none was. */
    private long replacedRateKbps;

    private long retainedBurstKbit;
    private long retainedUntilMs;

    /** The largest burst that was replaced while a larger one was retained. It is retained next. */
    private long nextBurstKbit;

    private long lastByteCount;
    private long lastAgeNs = NO_READING;
    private int unmeasuredCount;

    /** A lower bound of what has passed beyond the desired rates, since the sender was last within them. */
    private double excessKbit;

    /** The highest excess of a conforming sender, under the limits since {@link #excessKbit} was 0. */
    private long maxExcessKbit;

    /** What may still pass beyond the rate because each flow that joins a hop starts with a full bucket. At most one burst. */
    private double creditKbit;

    private boolean isThrottled;

    /** The switch has {@link #applied} in its throttled form. */
    private boolean isThrottleApplied;

    RateMeter(MeterLimit limit, boolean isHop) {
        this.isHop = isHop;
        desired = limit;
        applied = limit;
        maxExcessKbit = getMaxExcessKbit();
    }

    MeterLimit getAppliedLimit() {
        return applied;
    }

    /** Returns whether {@link #updateAppliedLimit} may change the limit as time passes. */
    boolean isTransient() {
        return isThrottled || !applied.equals(desired);
    }

    boolean isThrottled() {
        return isThrottled;
    }

    /** Returns whether a reading has started a throttle that {@link #updateAppliedLimit} has not applied. */
    boolean isThrottleDue() {
        return isThrottled && !isThrottleApplied;
    }

    void setDesiredLimit(MeterLimit limit, long nowMs) {
        if (!limit.equals(desired)) {
            MeterLimit previous = desired;
            desired = limit;
            changedAtMs = nowMs;
            replacedRateKbps = Math.max(replacedRateKbps, previous.rateKbps());
            retainBurst(previous.burstKbit(), nowMs);
            if (isHop && limit.burstKbit() > previous.burstKbit()) {
                creditKbit =
                        Math.min(creditKbit + limit.burstKbit() - previous.burstKbit(), (double) limit.burstKbit());
            }
        }
    }

    /** Keeps a hop's burst at {@code burstKbit} for the drain time, if that is above the desired one. */
    void retainBurst(long burstKbit, long nowMs) {
        if (isHop && burstKbit > desired.burstKbit()) {
            if (burstKbit >= retainedBurstKbit) {
                retainedBurstKbit = burstKbit;
                retainedUntilMs = nowMs + QueueModel.DRAIN_MS;
                nextBurstKbit = 0;
            } else {
                nextBurstKbit = Math.max(nextBurstKbit, burstKbit);
            }
        }
        maxExcessKbit = Math.max(maxExcessKbit, getMaxExcessKbit());
    }

    /** Returns whether the limit has changed. */
    boolean updateAppliedLimit(long nowMs) {
        if (nowMs >= retainedUntilMs) {
            retainedBurstKbit = nextBurstKbit;
            retainedUntilMs = nowMs + QueueModel.DRAIN_MS;
            nextBurstKbit = 0;
        }
        isThrottled &= excessKbit > 0 || nowMs - changedAtMs < MIN_PAUSE_MS;
        MeterLimit previous = applied;
        if (!isThrottled) {
            applied = new MeterLimit(desired.rateKbps(), Math.max(desired.burstKbit(), retainedBurstKbit));
        } else if (!isThrottleApplied || applied.rateKbps() > desired.rateKbps() * 3 / 4) {
            long rateKbps = Math.max(1, desired.rateKbps() / 2);
            applied = new MeterLimit(rateKbps, QueueModel.MIN_BURST_KBIT + rateKbps * THROTTLED_BURST_MS / 1000);
        }
        isThrottleApplied = isThrottled;
        return !applied.equals(previous);
    }

    /** Returns whether a modification must be measured even during a reroute, and otherwise counts it. */
    boolean isMeasurementDue() {
        return ++unmeasuredCount > MAX_UNMEASURED_COUNT;
    }

    /**
     * Returns the receiver of a reading that is requested now.
     *
     * @param precedesChange the switch does not have the latest desired limit yet
     */
    Consumer<MeterStatistics> startReading(boolean precedesChange) {
        long allowedKbps = precedesChange && replacedRateKbps > 0
                ? replacedRateKbps
                : Math.max(replacedRateKbps, desired.rateKbps());
        replacedRateKbps = 0;
        return statistics -> addReading(statistics.getPassedByteCount(), statistics.getAgeNs(), allowedKbps);
    }

    /** The meter has another ID, or its switch may have restarted. */
    void discardReading() {
        lastAgeNs = NO_READING;
    }

    private void addReading(long byteCount, long ageNs, long allowedKbps) {
        if (lastAgeNs != NO_READING && ageNs >= lastAgeNs && byteCount >= 0) {
            // A modification may restart the counters.
            long passedBytes = byteCount >= lastByteCount ? byteCount - lastByteCount : byteCount;
            double addedKbit = passedBytes * 8 / 1e3 - allowedKbps * ((ageNs - lastAgeNs) / 1e9);
            double creditedKbit = Math.max(0, Math.min(addedKbit, creditKbit));
            creditKbit -= creditedKbit;
            excessKbit = Math.max(0, excessKbit + addedKbit - creditedKbit);
            isThrottled |= excessKbit > maxExcessKbit;
        }
        lastByteCount = byteCount;
        lastAgeNs = byteCount >= 0 ? ageNs : NO_READING;
        maxExcessKbit = Math.max(excessKbit == 0 ? 0 : maxExcessKbit, getMaxExcessKbit());
    }

    private long getMaxExcessKbit() {
        return Math.max(desired.burstKbit(), retainedBurstKbit) + desired.rateKbps() * MAX_COUNTER_AGE_MS / 1000;
    }
}
