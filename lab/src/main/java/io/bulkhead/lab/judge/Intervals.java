package io.bulkhead.lab.judge;

import it.unimi.dsi.fastutil.longs.LongArrayList;

/** The times during which a condition holds, such as a link being down. Each interval excludes its end. */
final class Intervals {
    /** Starts and ends in turn. An odd count means that the condition still holds. */
    private final LongArrayList edgesUs = new LongArrayList();

    /** Calls must come in time order. */
    void set(long timeUs, boolean holds) {
        if (holds != (edgesUs.size() % 2 == 1)) {
            edgesUs.add(timeUs);
        }
    }

    /** Returns the first time from {@code fromUs} on at which the condition holds. */
    long findFirstUs(long fromUs) {
        for (int i = 0; i < edgesUs.size(); i += 2) {
            if (getEndUs(i) > fromUs) {
                return Math.max(fromUs, edgesUs.getLong(i));
            }
        }
        return Tolerances.NEVER;
    }

    /** Returns the first time from {@code fromUs} on at which the condition does not hold. */
    long findEndUs(long fromUs) {
        for (int i = 0; i < edgesUs.size(); i += 2) {
            if (edgesUs.getLong(i) <= fromUs && fromUs < getEndUs(i)) {
                return getEndUs(i);
            }
        }
        return fromUs;
    }

    boolean startsAt(long timeUs) {
        return findFirstUs(timeUs - 1) == timeUs;
    }

    boolean overlaps(long fromUs, long toUs) {
        return findFirstUs(fromUs) <= toUs;
    }

    private long getEndUs(int startIndex) {
        return startIndex + 1 < edgesUs.size() ? edgesUs.getLong(startIndex + 1) : Tolerances.NEVER;
    }
}
