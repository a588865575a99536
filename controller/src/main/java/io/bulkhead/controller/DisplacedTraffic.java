package io.bulkhead.controller;

import io.bulkhead.protocol.Commands;
import io.bulkhead.protocol.Report;
import io.bulkhead.routing.Ranks;
import java.util.Arrays;

/**
 * What the parent may yet ask of this child after a failure here, by rank. At first that is the bandwidth that the failure
 * took from its flows. Once the parent has heard of the failure, it is what the parent says is unresolved.
 */
public final class DisplacedTraffic {
    private final long timeoutNs;
    private final long[] bandwidthsKbps = new long[Ranks.REPAIR_COUNT];
    private boolean isOpen;
    private long expiryNs;
    private long queryNumber;
    private boolean isQueryDue;
    private long changeCount;

    /** {@code timeoutNs} is the longest that the child's own repairs wait after a failure. */
    public DisplacedTraffic(long timeoutNs) {
        this.timeoutNs = timeoutNs;
    }

    /** The flows count as having no path left. */
    public void addBandwidth(int priority, long bandwidthKbps, long nowNs) {
        if (!isOpen) {
            isOpen = true;
            expiryNs = nowNs + timeoutNs;
        }
        bandwidthsKbps[Ranks.computeRank(Ranks.Urgency.DISCONNECTED, priority)] += bandwidthKbps;
        isQueryDue = true;
    }

    /** {@code report} must follow or have the failures that were added. */
    public void addQuery(Report.Builder report) {
        if (isQueryDue) {
            isQueryDue = false;
            report.setDemandQuery(++queryNumber);
        }
    }

    public void applyCommands(Commands commands) {
        if (isOpen && !isQueryDue && commands.getUnresolved().getQuery() == queryNumber) {
            Arrays.setAll(
                    bandwidthsKbps,
                    rank -> rank < commands.getUnresolved().getBandwidthsKbpsCount()
                            ? commands.getUnresolved().getBandwidthsKbps(rank)
                            : 0);
            isOpen = sumMoreUrgent(Ranks.COUNT) > 0;
            changeCount++;
        }
    }

    /** Nothing waits for a parent that is absent or late. */
    public void expireTraffic(boolean hasSession, long nowNs) {
        if (isOpen && (!hasSession || nowNs - expiryNs >= 0)) {
            isOpen = false;
            isQueryDue = false;
            Arrays.fill(bandwidthsKbps, 0);
            changeCount++;
        }
    }

    public long sumMoreUrgent(int rank) {
        long sumKbps = 0;
        for (int index = 0; index < Math.min(rank, bandwidthsKbps.length); index++) {
            sumKbps += bandwidthsKbps[index];
        }
        return sumKbps;
    }

    /** Returns a number that changes whenever a bandwidth may have fallen. */
    public long getChangeCount() {
        return changeCount;
    }
}
