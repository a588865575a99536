package io.bulkhead.gateway.availability;

import java.util.Arrays;
import java.util.List;

/** The disjoint intervals in which the gateway observed the flows. Immutable. */
final class Coverage {
    record Interval(long startMs, long endMs) {}

    private final long[] startsMs;
    private final long[] endsMs;

    /** The total length of the intervals before each. */
    private final long[] earlierLengthsMs;

    /** {@code intervals} are in order of time. */
    Coverage(List<Interval> intervals) {
        startsMs = intervals.stream().mapToLong(Interval::startMs).toArray();
        endsMs = intervals.stream().mapToLong(Interval::endMs).toArray();
        earlierLengthsMs = new long[intervals.size()];
        for (int index = 1; index < intervals.size(); index++) {
            earlierLengthsMs[index] = earlierLengthsMs[index - 1] + endsMs[index - 1] - startsMs[index - 1];
        }
    }

    long countObservedMs(long fromMs, long toMs) {
        return countObservedMsBefore(toMs) - countObservedMsBefore(fromMs);
    }

    /** Returns the latest observed time up to {@code timeMs}, or 0. */
    long findLastObservedMs(long timeMs) {
        int index = findIndex(timeMs);
        return index < 0 ? 0 : Math.min(timeMs, endsMs[index]);
    }

    private long countObservedMsBefore(long timeMs) {
        int index = findIndex(timeMs);
        return index < 0 ? 0 : earlierLengthsMs[index] + Math.min(timeMs, endsMs[index]) - startsMs[index];
    }

    /** Returns the index of the last interval that starts before {@code timeMs}, or -1. */
    private int findIndex(long timeMs) {
        int position = Arrays.binarySearch(startsMs, timeMs);
        return (position >= 0 ? position : -position - 1) - 1;
    }
}
