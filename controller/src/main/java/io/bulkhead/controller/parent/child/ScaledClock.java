package io.bulkhead.controller.parent.child;

import io.bulkhead.controller.parent.state.Timing;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongArrays;
import java.util.function.LongSupplier;

/** A clock that runs at a variable rate, and stands still while this controller takes no step. */
final class ScaledClock {
    /** A controller that runs sets the rate more often than this. */
    private static final long MAX_TICK_NS = 250 * Timing.MS;
    /** At least 50 s. Earlier time counts in full. */
    private static final int MIN_TICK_COUNT = 1_024;

    /** Most times that are looked up lie among these. */
    private static final int RECENT_TICK_COUNT = 8;

    private final LongSupplier realClock;
    private final LongArrayList tickTimesNs = new LongArrayList();
    private final LongArrayList readingsNs = new LongArrayList();
    private double rate = 1;

    ScaledClock(LongSupplier realClock) {
        this.realClock = realClock;
        tickTimesNs.add(realClock.getAsLong());
        readingsNs.add(0);
    }

    /** {@code newRate} applies from the previous tick on. */
    void addTick(double newRate) {
        rate = newRate;
        long nowNs = realClock.getAsLong();
        readingsNs.add(getReadingNs(nowNs));
        tickTimesNs.add(nowNs);
        if (tickTimesNs.size() > 2 * MIN_TICK_COUNT) {
            tickTimesNs.removeElements(0, MIN_TICK_COUNT);
            readingsNs.removeElements(0, MIN_TICK_COUNT);
        }
    }

    /** Returns how far this clock has advanced since the real time {@code startNs}. */
    long getElapsedNs(long startNs) {
        return getReadingNs(realClock.getAsLong()) - getReadingNs(startNs);
    }

    /** The inverse of {@link #getElapsedNs}, rounded down to a tick. */
    long findStartNs(long elapsedNs) {
        long readingNs = getReadingNs(realClock.getAsLong()) - elapsedNs;
        int index = findFloorIndex(readingsNs, readingNs);
        return index < 0 ? tickTimesNs.getLong(0) - (readingsNs.getLong(0) - readingNs) : tickTimesNs.getLong(index);
    }

    private static int findFloorIndex(LongArrayList values, long value) {
        int recentIndex = Math.max(0, values.size() - RECENT_TICK_COUNT);
        int fromIndex = values.getLong(recentIndex) < value ? recentIndex : 0;
        int found = LongArrays.binarySearch(values.elements(), fromIndex, values.size(), value);
        return found >= 0 ? found : -found - 2;
    }

    long getReadingNs(long timeNs) {
        int index = findFloorIndex(tickTimesNs, timeNs);
        if (index < 0) {
            return readingsNs.getLong(0) - (tickTimesNs.getLong(0) - timeNs);
        }
        long readingNs = readingsNs.getLong(index);
        long offsetNs = Math.min(timeNs - tickTimesNs.getLong(index), MAX_TICK_NS);
        return index == tickTimesNs.size() - 1
                ? readingNs + (long) (offsetNs * rate)
                : Math.min(readingNs + offsetNs, readingsNs.getLong(index + 1));
    }
}
