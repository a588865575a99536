package io.bulkhead.lab.dataplane.replay;

/** The time [fromNs, untilNs) in which a set of lookups keeps its results. Each lookup may shorten it. */
final class Interval {
    final long fromNs;
    long untilNs = Long.MAX_VALUE;

    Interval(long fromNs) {
        this.fromNs = fromNs;
    }

    void endBy(long timeNs) {
        untilNs = Math.min(untilNs, timeNs);
    }
}
