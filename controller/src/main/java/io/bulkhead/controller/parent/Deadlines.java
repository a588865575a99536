package io.bulkhead.controller.parent;

/**
 * Lengthens every deadline while most children are slow at once. The cause is then the parent, its network or shared
 * machines, and blaming domains for it would add reroutes to the overload. A minority of children cannot move it.
 */
final class Deadlines {
    private static final int LAG_MULTIPLE = 4;
    private static final long DECAY_NS = 1_000 * Timing.MS;

    private final Children children;
    private long congestionNs;
    private long measuredNs;

    Deadlines(Children children, long nowNs) {
        this.children = children;
        measuredNs = nowNs;
    }

    /** Returns the time to add to a deadline. */
    long getCongestionNs() {
        return congestionNs;
    }

    void measureCongestion(long nowNs) {
        long[] lagsNs = children.getAll().stream()
                .mapToLong(child -> child.session == null ? 0 : child.session.getLagNs(nowNs))
                .sorted()
                .toArray();
        long medianNs = lagsNs.length == 0 ? 0 : lagsNs[(lagsNs.length - 1) / 2];
        long decayedNs = (long) (congestionNs * Math.exp((double) (measuredNs - nowNs) / DECAY_NS));
        congestionNs = Math.max(decayedNs, LAG_MULTIPLE * medianNs);
        measuredNs = nowNs;
    }
}
