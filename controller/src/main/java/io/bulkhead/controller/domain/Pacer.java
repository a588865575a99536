package io.bulkhead.controller.domain;

/** A token bucket: a burst of events passes at once, and later ones at a fixed interval. */
final class Pacer {
    private final long intervalNs;
    private final long toleranceNs;
    private long fullAtNs;

    Pacer(long intervalNs, int burstCount, long nowNs) {
        this.intervalNs = intervalNs;
        toleranceNs = (burstCount - 1) * intervalNs;
        fullAtNs = nowNs;
    }

    boolean hasToken(long nowNs) {
        return fullAtNs - nowNs <= toleranceNs;
    }

    boolean isFull(long nowNs) {
        return fullAtNs - nowNs <= 0;
    }

    void takeToken(long nowNs) {
        fullAtNs = (isFull(nowNs) ? nowNs : fullAtNs) + intervalNs;
    }
}
