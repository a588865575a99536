package io.bulkhead.controller;

import io.bulkhead.model.FlowSpecs;
import io.bulkhead.routing.RepairRanks;
import java.util.Arrays;

/** The bandwidth that recent failures here have taken from the parent's flows, and that it may ask for again. */
public final class DisplacedTraffic {
    /** The longest that a local repair waits for the parent's more urgent ones. */
    private static final long TIMEOUT_NS = 1_000_000_000;

    /** By rank. A flow counts as having no path left, until the parent's requests show otherwise. */
    private final long[] bandwidthsKbps = new long[FlowSpecs.MAX_PRIORITY + 1];

    private long expiryNs;

    public void addBandwidth(int priority, long bandwidthKbps, long nowNs) {
        if (sumMoreUrgent(RepairRanks.COUNT) == 0) {
            expiryNs = nowNs + TIMEOUT_NS;
        }
        bandwidthsKbps[RepairRanks.computeRank(true, priority)] += bandwidthKbps;
    }

    /** The parent asks in the order of the ranks, so it has asked for all lower ones. */
    public void clearMoreUrgent(int rank) {
        Arrays.fill(bandwidthsKbps, 0, Math.min(rank, bandwidthsKbps.length), 0);
    }

    public void clearIfExpired(long nowNs) {
        if (nowNs - expiryNs >= 0) {
            clearMoreUrgent(RepairRanks.COUNT);
        }
    }

    public long sumMoreUrgent(int rank) {
        long sumKbps = 0;
        for (int index = 0; index < Math.min(rank, bandwidthsKbps.length); index++) {
            sumKbps += bandwidthsKbps[index];
        }
        return sumKbps;
    }
}
