package io.bulkhead.controller.parent;

/**
 * Lengthens every deadline while most children are slow at once. The cause is then the parent, its network or shared
 * machines, and blaming domains for it would add reroutes to the overload. A minority of children cannot move it.
 */
final class Deadlines {
    private static final int LAG_MULTIPLE = 4;
    private static final long DECAY_NS = 1_000 * Timing.MS;

    private final Children children;
    /** Rises at once, and decays. */
    private long medianLagNs;

    private long measuredNs;

    Deadlines(Children children, long nowNs) {
        this.children = children;
        measuredNs = nowNs;
    }

    /** Returns the time to add to a deadline. */
    long getCongestionNs() {
        return LAG_MULTIPLE * medianLagNs;
    }

    long getMedianLagNs() {
        return medianLagNs;
    }

    void measureCongestion(long nowNs) {
        long[] lagsNs = children.getAll().stream()
                .mapToLong(child -> child.session == null ? 0 : child.session.getLagNs(nowNs))
                .sorted()
                .toArray();
        long medianNs = lagsNs.length == 0 ? 0 : lagsNs[(lagsNs.length - 1) / 2];
        long decayedNs = (long) (medianLagNs * StrictMath.exp((double) (measuredNs - nowNs) / DECAY_NS));
        medianLagNs = Math.max(decayedNs, medianNs);
        measuredNs = nowNs;
    }
}
