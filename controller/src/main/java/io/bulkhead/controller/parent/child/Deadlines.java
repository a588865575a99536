package io.bulkhead.controller.parent.child;

import io.bulkhead.controller.parent.state.Timing;
import io.bulkhead.routing.BoundaryTopology;

/**
 * Lengthens every deadline while most children are slow at once. The cause is then the parent, its network or shared
 * machines, and blaming domains for it would add reroutes to the overload. A minority of children cannot move it.
 */
public final class Deadlines {
    private static final int LAG_MULTIPLE = 4;

    /** Children send background reports every 30 ms, and the replicas must agree on each. Neither delays a packet. */
    private static final long IDLE_LAG_NS = 60 * Timing.MS;

    private static final long DECAY_NS = 1_000 * Timing.MS;

    /** About the time that a region needs for one flow of a storm. It answers in order, so the last waits for all. */
    private static final long REGION_TIME_PER_UPDATE_NS = 50_000;

    private final Children children;

    /** Twice as much above a region as in one, which must give up first. 0 in a network without regions. */
    private final long timePerUpdateNs;

    /** Rises at once, and decays. */
    private long backlogNs;
    /** Rises at once, and decays. */
    private long medianLagNs;

    private long measuredNs;

    public Deadlines(BoundaryTopology topology, Children children, long nowNs) {
        boolean isRegion = topology.getOutsideDomain() != BoundaryTopology.NO_DOMAIN;
        timePerUpdateNs = REGION_TIME_PER_UPDATE_NS * (topology.hasRegions() ? 2 : isRegion ? 1 : 0);
        this.children = children;
        measuredNs = nowNs;
    }

    /** Returns the time to add to a deadline. */
    public long getCongestionNs() {
        return LAG_MULTIPLE * medianLagNs + backlogNs;
    }

    /** Returns the time to add to a deadline for packets. */
    public long getPacketCongestionNs() {
        return LAG_MULTIPLE * getExcessLagNs();
    }

    public long getExcessLagNs() {
        return Math.max(0, medianLagNs - IDLE_LAG_NS);
    }

    public long getMedianLagNs() {
        return medianLagNs;
    }

    public void measureCongestion(int updateCount, long nowNs) {
        long[] lagsNs = children.getAll().stream()
                .mapToLong(child ->
                        child.getSession() == null ? 0 : child.getSession().getLagNs(nowNs))
                .sorted()
                .toArray();
        // The lag of an only child would excuse itself.
        long medianNs = lagsNs.length < 2 ? 0 : lagsNs[(lagsNs.length - 1) / 2];
        double decay = StrictMath.exp((double) (measuredNs - nowNs) / DECAY_NS);
        medianLagNs = Math.max((long) (medianLagNs * decay), medianNs);
        backlogNs = Math.max((long) (backlogNs * decay), updateCount * timePerUpdateNs);
        measuredNs = nowNs;
    }
}
