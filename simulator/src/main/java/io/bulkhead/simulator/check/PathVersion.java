package io.bulkhead.simulator.check;

import static io.bulkhead.simulator.runtime.Scheduler.MILLISECOND_NS;
import static io.bulkhead.simulator.runtime.Scheduler.SECOND_NS;

import io.bulkhead.simulator.network.Fabric;
import io.bulkhead.simulator.network.Walk;
import io.bulkhead.simulator.runtime.Scheduler;
import java.util.HashMap;
import java.util.Map;

/** One version of a flow's path, and what the outages on it allow the controllers to do. */
final class PathVersion {
    /** An update that has verified a route may take this long to reach a stalled ingress. */
    private static final long MAX_COMMIT_DELAY_NS = 4 * SECOND_NS;

    /** Covers the detection of a repair, and the age of the heartbeat that a current report echoes. */
    private static final long MAX_REPORT_AGE_NS = 500 * MILLISECOND_NS;

    /** The longest walk seen. */
    Walk reference;

    /** A lower bound, because the tables do not say which revision a path implements. */
    final int bandwidthKbps;

    int oldestRequestIndex;
    boolean isRemoved;

    private final Scheduler scheduler;
    private final Fabric fabric;
    private final DomainClocks clocks;
    private final long firstSeenNs;

    /** By domain, and on its clock: the last time at which it could have got a current report of an outage. */
    private final Map<String, Long> reportTimesNs = new HashMap<>();

    /** The last time at which the tables did not carry it to its end. */
    private long lastShutNs = Long.MIN_VALUE;

    PathVersion(
            Scheduler scheduler,
            Fabric fabric,
            DomainClocks clocks,
            Walk walk,
            int bandwidthKbps,
            int oldestRequestIndex) {
        this.scheduler = scheduler;
        this.fabric = fabric;
        this.clocks = clocks;
        this.bandwidthKbps = bandwidthKbps;
        this.oldestRequestIndex = oldestRequestIndex;
        reference = walk;
        firstSeenNs = scheduler.getNowNs();
        if (hasFailed()) {
            reference.listDomains().forEach(id -> reportTimesNs.put(id, clocks.getTimeNs(id)));
        }
    }

    /** Returns whether one of its elements has been down since it was verified. It may then be replaced. */
    boolean hasFailed() {
        return fabric.wasDownSince(reference, firstSeenNs - MAX_COMMIT_DELAY_NS);
    }

    void recordWalk(Walk walk) {
        lastShutNs = walk.isOpen() ? Math.min(lastShutNs, scheduler.getNowNs()) : Long.MAX_VALUE;
    }

    void recordOutages() {
        if (hasCurrentOutage()) {
            reference.listDomains().stream()
                    .filter(clocks::canReceiveReport)
                    .forEach(id -> reportTimesNs.put(id, clocks.getTimeNs(id)));
        }
    }

    /**
     * Returns whether {@code domainId} may shut the path before it has a replacement. A decision that was right when it
     * was made cannot be recalled from a stalled process or connection, so only the domain's clock counts after it.
     */
    boolean mayBeShutBy(String domainId) {
        Long reportTimeNs = reportTimesNs.get(domainId);
        return hasCurrentOutage()
                || (reportTimeNs != null && clocks.getTimeNs(domainId) - reportTimeNs <= getMaxReportAgeNs());
    }

    boolean mayLosePackets() {
        return reference.listDomains().stream().anyMatch(this::mayBeShutBy);
    }

    /** The outage of a rebooted switch lasts until it has its rules again. */
    private boolean hasCurrentOutage() {
        long sinceNs = scheduler.getNowNs() - getMaxReportAgeNs();
        return lastShutNs >= sinceNs || fabric.wasDownSince(reference, sinceNs);
    }

    private long getMaxReportAgeNs() {
        return MAX_REPORT_AGE_NS + scheduler.getConditions().getMaxStepNs();
    }
}
