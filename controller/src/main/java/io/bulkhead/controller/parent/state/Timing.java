package io.bulkhead.controller.parent.state;

/** The parent's time limits. None of them is needed for safety except {@link #DRAIN_NS}. */
public final class Timing {
    public static final long MS = 1_000_000;

    /** Covers the longest path's latency and a switch's delay in applying a confirmed change. */
    public static final long DRAIN_NS = 100 * MS;

    /** Lets the reports of one cut arrive before the first search, which would otherwise use stale costs. */
    public static final long COALESCE_NS = 5 * MS;

    /** For a transit domain to answer a reserve or a prepare, and for a probe to arrive. */
    public static final long STEP_TIMEOUT_NS = 1_000 * MS;

    /** The same for an endpoint's domain, for which there is no alternative. */
    public static final long ENDPOINT_TIMEOUT_NS = 3_000 * MS;

    /** For a child to elect a leader and return, before flows that need it are refused. */
    public static final long FAILOVER_GRACE_NS = 1_500 * MS;

    /** A damaged flow is published as pending only if its repair takes this long. */
    public static final long PENDING_DELAY_NS = 400 * MS;

    /** The same in a storm, where publishing every damaged flow would double the writes and events. */
    public static final long STORM_PENDING_DELAY_NS = 2_000 * MS;

    private Timing() {}
}
