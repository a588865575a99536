package io.bulkhead.openflow.pipeline;

import io.bulkhead.openflow.wire.MeterMods;
import io.bulkhead.openflow.wire.Wire;
import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;

/**
 * Tells the meters that one switch has rounded or capped from those that somebody has altered. An audit accepts a small
 * deviation at once. After a larger one the meter is written again, and it was altered if the next audit reads other values.
 */
public final class MeterDeviations {
    /** Some switches round a rate by 1%. */
    private static final int ROUNDING_DIVISOR = 50;

    /** In kbit/s or packets a second. No switch rounds a rate by more than this, or by more than half. */
    private static final long MAX_RATE_STEP = 64;

    /** The meter-mod that was sent, and what the switch reports. */
    static final class Deviation {
        final byte[] desired;
        final byte[] actual;

        Deviation(byte[] desired, byte[] actual) {
            this.desired = desired;
            this.actual = actual;
        }
    }

    private enum State {
        FOUND,
        REWRITTEN,
        CAUSED_BY_SWITCH
    }

    private record Observation(Deviation deviation, State state) {
        boolean hasValues(byte[] desired, byte[] actual) {
            return Wire.haveEqualBodies(desired, deviation.desired) && Wire.haveEqualBodies(actual, deviation.actual);
        }
    }

    private Long2ObjectMap<Observation> observationsById = new Long2ObjectOpenHashMap<>();

    /** Returns whether a switch could have made {@code actual} of {@code desired}. */
    static boolean mayBeRounded(byte[] desired, byte[] actual) {
        long desiredRate = MeterMods.findRate(desired);
        long actualRate = MeterMods.findRate(actual);
        return MeterMods.haveEqualUnitsAndBands(desired, actual)
                && actualRate > 0
                && Math.abs(actualRate - desiredRate) <= Math.max(MAX_RATE_STEP, desiredRate / 2);
    }

    /** Some switches cap a burst at one second of the rate. */
    private static boolean isNegligible(byte[] desired, byte[] actual) {
        long rate = MeterMods.findRate(desired);
        long burst = MeterMods.findBurst(desired);
        long actualBurst = MeterMods.findBurst(actual);
        return isClose(rate, MeterMods.findRate(actual))
                && isClose(Math.max(Math.min(actualBurst, burst), Math.min(rate, burst)), actualBurst);
    }

    private static boolean isClose(long desired, long actual) {
        return Math.abs(actual - desired) <= 1 + desired / ROUNDING_DIVISOR;
    }

    boolean isCausedBySwitch(Deviation deviation) {
        Observation known = observationsById.get(MeterMods.getMeterId(deviation.desired));
        return known != null
                && known.state == State.CAUSED_BY_SWITCH
                && known.hasValues(deviation.desired, deviation.actual);
    }

    /** Takes all deviations that an audit has read, and returns the number of meters whose repair it confirms. */
    public int recordAudit(Difference difference) {
        Long2ObjectMap<Observation> previous = observationsById;
        observationsById = new Long2ObjectOpenHashMap<>();
        for (Deviation deviation : difference.getMeterDeviations()) {
            long meterId = MeterMods.getMeterId(deviation.desired);
            Observation known = previous.get(meterId);
            boolean isRepeated = known != null && known.hasValues(deviation.desired, deviation.actual);
            if (isRepeated) {
                previous.remove(meterId);
            }
            boolean isCausedBySwitch =
                    (isRepeated && known.state != State.FOUND) || isNegligible(deviation.desired, deviation.actual);
            observationsById.put(
                    meterId, new Observation(deviation, isCausedBySwitch ? State.CAUSED_BY_SWITCH : State.FOUND));
        }
        // A meter whose limit has changed meanwhile proves nothing.
        return (int) previous.values().stream()
                .filter(known -> known.state == State.REWRITTEN && difference.isDesiredMeter(known.deviation.desired))
                .count();
    }

    /** The switch has been sent its difference. */
    void recordRewrite() {
        observationsById.replaceAll((meterId, known) ->
                known.state == State.FOUND ? new Observation(known.deviation, State.REWRITTEN) : known);
    }

    public boolean needsRewrite() {
        return hasState(State.FOUND);
    }

    public boolean hasUnverifiedRewrite() {
        return hasState(State.REWRITTEN);
    }

    private boolean hasState(State state) {
        return !observationsById.isEmpty()
                && observationsById.values().stream().anyMatch(known -> known.state == state);
    }
}
