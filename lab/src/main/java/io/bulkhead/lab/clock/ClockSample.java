package io.bulkhead.lab.clock;

/**
 * One measurement of the first machine's clock. That machine read its clock within the round trip, so the offset to
 * the midpoint is wrong by at most half of it, however asymmetric the network is.
 *
 * @param sentNs the local time before the probe
 * @param serverNs the first machine's time in its reply
 * @param receivedNs the local time after the reply
 */
record ClockSample(long sentNs, long serverNs, long receivedNs) {
    /** The assumed limit on the relative drift of two oscillators: 100 parts per million. */
    private static final long NS_PER_NS_OF_DRIFT = 10_000;

    long getOffsetNs() {
        return serverNs - (sentNs + (receivedNs - sentNs) / 2);
    }

    /** Returns the bound on the offset's error at the local time {@code nowNs}. */
    long getErrorNs(long nowNs) {
        return (receivedNs - sentNs + 1) / 2 + (nowNs - sentNs) / NS_PER_NS_OF_DRIFT;
    }

    /** A recent sample replaces an older one unless congestion has cost it more than drift has cost the other. */
    ClockSample selectBetter(ClockSample recent) {
        return recent.getErrorNs(recent.receivedNs) <= getErrorNs(recent.receivedNs) ? recent : this;
    }
}
