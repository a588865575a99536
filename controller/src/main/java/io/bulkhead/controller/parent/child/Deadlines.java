package io.bulkhead.controller.parent.child;

import io.bulkhead.controller.Environment;
import io.bulkhead.controller.parent.state.Timing;
import io.bulkhead.routing.BoundaryTopology;
import java.util.Objects;
import java.util.function.ToLongFunction;

/**
 * Measures the time that counts against a child. It stands still while this controller stalls, and slows down while most
 * children lag at once. The cause is then the parent's backlog, its network or shared machines, and blaming domains for it
 * would add reroutes to the overload. A minority of children cannot move it.
 */
public final class Deadlines {
    private static final int LAG_MULTIPLE = 4;

    /** Children send background reports every 30 ms, and the replicas must agree on each. Neither delays a packet. */
    private static final long IDLE_LAG_NS = 60 * Timing.MS;

    private static final long DECAY_NS = 1_000 * Timing.MS;

    /** About the time that a region needs for one flow of a storm. It answers in order, so the last waits for all. */
    private static final long REGION_TIME_PER_UPDATE_NS = 50_000;

    /** Most children being silent looks like a backlog without end, which must not stop the clock. */
    private static final double MIN_RATE = 0.05;

    /** A child that works acknowledges at least the heartbeats, however late. */
    private static final long MAX_ACKNOWLEDGEMENT_GAP_NS = 300 * Timing.MS;

    private final Children children;
    private final long deadlineNs;
    /** Omits only this controller's own stalls. */
    private final ScaledClock runningClock;

    /** Twice as much above a region as in one, which must give up first. 0 in a network without regions. */
    private final long timePerUpdateNs;

    /** Rises at once, and decays. */
    private long backlogNs;
    /** Rises at once, and decays. */
    private long medianLagNs;

    /** The same on {@link #runningClock}: a stall is exempted once, and lengthens no later deadline. */
    private long runningLagNs;

    private long measuredNs;

    public Deadlines(BoundaryTopology topology, Children children, Environment environment) {
        boolean isRegion = topology.getOutsideDomain() != BoundaryTopology.NO_DOMAIN;
        timePerUpdateNs = REGION_TIME_PER_UPDATE_NS * (topology.hasRegions() ? 2 : isRegion ? 1 : 0);
        this.children = children;
        deadlineNs = environment.getSettings().deadlineNs();
        runningClock = new ScaledClock(environment::getTimeNs);
        measuredNs = environment.getTimeNs();
    }

    /** Returns the part of the time since {@code startNs} that counts against a child. Compare it with any timeout. */
    public long getWaitNs(long startNs) {
        return children.clock.getElapsedNs(startNs);
    }

    /**
     * As {@link #getWaitNs}, for a child to which a flow has no alternative, such as that of an endpoint. A second attempt would queue
     * behind the same backlog, so a domain has only its {@link #getIdleNs}. A region answers for a late domain of its own.
     */
    public long getEndpointWaitNs(Child child, long startNs) {
        return child.isRegion ? getWaitNs(startNs) : getIdleNs(child, startNs);
    }

    /**
     * Returns the part of {@link #getWaitNs} that no backlog of the child explains. Only this counts against it for other flows. While it has
     * yet to reach the commands of {@code startNs}, that is its silence, and the limit of a session's lag bounds the wait. A region answers
     * Reserves in the order of rank, so any reply shows that it works.
     */
    public long getIdleNs(Child child, long startNs) {
        Session session = child.getSession();
        if (session == null) {
            return getWaitNs(startNs);
        } else if (session.getLastAppliedNs() < startNs) {
            return getWaitNs(Math.max(startNs, session.getHeardNs()));
        }
        return getWaitNs(child.isRegion ? Math.max(startNs, session.getRepliedNs()) : startNs);
    }

    /** Returns whether the child owes an acknowledgement, and has sent nothing for a deadline, or only reports for three. */
    public boolean isStalled(Child child, long nowNs) {
        Session session = child.getSession();
        return session != null
                && (getWaitNs(session.getQuietSinceNs(nowNs)) > deadlineNs
                        || getWaitNs(child.getSilentSinceNs(nowNs)) > 3 * deadlineNs);
    }

    /** As {@link #getWaitNs}, less the time that most children need for an answer. */
    public long getExcessWaitNs(long startNs) {
        return Math.max(0, getWaitNs(startNs + LAG_MULTIPLE / 2 * runningLagNs));
    }

    /** Returns a time whose {@link #getWaitNs} is at least {@code waitNs}. */
    public long findStartNs(long waitNs) {
        return children.clock.findStartNs(waitNs);
    }

    /** Returns the {@link #getWaitNs} of the oldest command that the child has not applied. */
    public long getLagNs(Session session, long nowNs) {
        return getWaitNs(session.getOldestUnappliedNs(nowNs));
    }

    /** Returns the time since {@code startNs}, less only this controller's own stalls. */
    public long getRunningTimeNs(long startNs) {
        return runningClock.getElapsedNs(startNs);
    }

    /** Converts {@code timeNs} to the clock of {@link #getRunningTimeNs}. */
    public long toRunningNs(long timeNs) {
        return runningClock.getReadingNs(timeNs);
    }

    /** Returns the real time that the present lag adds to a round. A timeout of a child uses {@link #getWaitNs} instead. */
    public long getCongestionNs() {
        return LAG_MULTIPLE * medianLagNs + backlogNs;
    }

    /** As {@link #getCongestionNs}, without this controller's past stalls. For a wait during which {@link #getWaitNs} stands still. */
    public long getRunningCongestionNs() {
        return LAG_MULTIPLE * runningLagNs + backlogNs;
    }

    public long getMedianLagNs() {
        return medianLagNs;
    }

    public void measureCongestion(int updateCount, long nowNs) {
        long medianTimeNs = findMedianTimeNs(
                child -> Objects.requireNonNull(child.getSession()).getOldestUnappliedNs(nowNs), nowNs);
        long silentSinceNs = findMedianTimeNs(child -> child.getSilentSinceNs(nowNs), nowNs);
        runningClock.addTick(1);
        double decay = StrictMath.exp((double) (measuredNs - nowNs) / DECAY_NS);
        medianLagNs = Math.max((long) (medianLagNs * decay), nowNs - medianTimeNs);
        runningLagNs = Math.max((long) (runningLagNs * decay), getRunningTimeNs(medianTimeNs));
        backlogNs = Math.max((long) (backlogNs * decay), updateCount * timePerUpdateNs);
        long extensionNs = LAG_MULTIPLE * Math.max(0, runningLagNs - IDLE_LAG_NS) + backlogNs;
        // The lag of a sudden backlog is known only when it ends. Until then, its age would count against every child.
        boolean isLagUnknown = getRunningTimeNs(silentSinceNs) > MAX_ACKNOWLEDGEMENT_GAP_NS;
        children.clock.addTick(Math.max(MIN_RATE, isLagUnknown ? 0 : (double) deadlineNs / (deadlineNs + extensionNs)));
        measuredNs = nowNs;
    }

    /** Leaves out the children without a session. */
    private long findMedianTimeNs(ToLongFunction<Child> getTimeNs, long nowNs) {
        long[] timesNs = children.getAll().stream()
                .filter(child -> child.getSession() != null)
                .mapToLong(getTimeNs)
                .sorted()
                .toArray();
        // A child's own lag exempts it only if it has no siblings, whose flows it could delay.
        return timesNs.length < Math.min(2, Math.max(1, children.getAll().size()))
                ? nowNs
                : timesNs[timesNs.length / 2];
    }
}
