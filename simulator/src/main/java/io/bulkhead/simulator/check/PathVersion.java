package io.bulkhead.simulator.check;

import static io.bulkhead.simulator.runtime.Scheduler.MILLISECOND_NS;
import static io.bulkhead.simulator.runtime.Scheduler.SECOND_NS;

import io.bulkhead.simulator.check.DecisionClocks.Channel;
import io.bulkhead.simulator.network.Fabric;
import io.bulkhead.simulator.network.Walk;
import io.bulkhead.simulator.runtime.Scheduler;
import java.util.HashMap;
import java.util.Map;
import java.util.stream.Stream;

/** One version of a flow's path, and what the outages on it allow the controllers to do. */
final class PathVersion {
    /** An update that has verified a route may take this long to reach the ingress switch, on its channel's clock. */
    private static final long MAX_COMMIT_DELAY_NS = 4 * SECOND_NS;

    /** A repair is detected within 150 ms, and a current report echoes a heartbeat that is at most 750 ms old. */
    private static final long MAX_REPORT_AGE_NS = 900 * MILLISECOND_NS;

    /** The longest walk seen. */
    Walk reference;

    /** A lower bound, because the tables do not say which revision a path implements. */
    final int bandwidthKbps;

    int oldestRequestIndex;
    boolean isRemoved;

    private final Scheduler scheduler;
    private final Fabric fabric;
    private final DecisionClocks clocks;
    private final long minVerifiedNs;

    /** By channel, and on its clock: the last time at which a current report of an outage could have started a decision. */
    private final Map<Channel, Long> reportTimesNs = new HashMap<>();

    /** The last time at which the tables did not carry it to its end. */
    private long lastShutNs = Long.MIN_VALUE;

    /** The end of the time from its flow's refusal for an orphan until its installation; the largest value meanwhile. */
    private long lastOrphanNs = Long.MIN_VALUE;

    PathVersion(
            Scheduler scheduler,
            Fabric fabric,
            DecisionClocks clocks,
            Walk walk,
            int bandwidthKbps,
            int oldestRequestIndex) {
        this.scheduler = scheduler;
        this.fabric = fabric;
        this.clocks = clocks;
        this.bandwidthKbps = bandwidthKbps;
        this.oldestRequestIndex = oldestRequestIndex;
        reference = walk;
        minVerifiedNs = clocks.findEarlierTimeNs(new Channel(walk.ingress().getDomain(), true), MAX_COMMIT_DELAY_NS);
        if (hasFailed()) {
            streamChannels().forEach(this::recordReport);
        }
    }

    /** Returns whether one of its elements has been down or has lied since it was verified. It may then be replaced. */
    boolean hasFailed() {
        return fabric.hasFailedSince(reference, minVerifiedNs);
    }

    /** Returns whether both are within one switch that may have seemed dead. Its entry stays, but can get a new version. */
    boolean mayBeRenamedTo(Walk successor) {
        return reference.wires().isEmpty()
                && successor.wires().isEmpty()
                && reference.ingress().getHost().wasDisconnectedSince(minVerifiedNs)
                && fabric.wasIsolatedSince(reference.ingress(), minVerifiedNs);
    }

    void setOrphan(boolean isOrphan) {
        lastOrphanNs = isOrphan ? Long.MAX_VALUE : Math.min(lastOrphanNs, scheduler.getNowNs());
    }

    /** Returns whether {@code other} may have been placed while this was an orphan, whose links the parent may not know. */
    boolean mayBeUnknownTo(PathVersion other) {
        return lastOrphanNs >= other.minVerifiedNs;
    }

    void setOpen(boolean isOpen) {
        lastShutNs = isOpen ? Math.min(lastShutNs, scheduler.getNowNs()) : Long.MAX_VALUE;
    }

    void recordOutages() {
        if (hasCurrentOutage()) {
            streamChannels().filter(clocks::canReceiveReport).forEach(this::recordReport);
        }
    }

    private void recordReport(Channel channel) {
        reportTimesNs.put(channel, clocks.getTimeNs(channel));
    }

    private Stream<Channel> streamChannels() {
        return reference.listDomains().stream().flatMap(id -> Stream.of(new Channel(id, false), new Channel(id, true)));
    }

    /**
     * Returns whether {@code domainId} may shut the path before it has a replacement. A decision that was right when it
     * was made cannot be recalled from a stalled process or connection, so only the channel's clock counts after it.
     */
    boolean mayBeShutBy(String domainId) {
        return hasCurrentOutage()
                || reportTimesNs.entrySet().stream()
                        .anyMatch(entry -> entry.getKey().domainId().equals(domainId)
                                && clocks.getTimeNs(entry.getKey()) - entry.getValue() <= getMaxReportAgeNs());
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

    @Override
    public String toString() {
        return "PathVersion[minVerifiedNs=%d, lastOrphanNs=%d]".formatted(minVerifiedNs, lastOrphanNs);
    }
}
