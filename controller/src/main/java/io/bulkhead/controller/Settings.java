package io.bulkhead.controller;

/**
 * A parent's time limits and load thresholds. The simulator varies them, because only {@code drainNs} may matter for
 * safety.
 *
 * @param drainNs the least time for which a replaced path keeps its capacity; covers a switch's delay in applying a confirmed change
 * @param coalesceNs lets the reports of one cut arrive before the first search, which would otherwise use stale costs
 * @param deadlineNs the time for which one transit domain may delay one flow, over all rounds and attempts
 * @param endpointTimeoutNs for one answer of an endpoint's domain, for which there is no alternative
 * @param failoverGraceNs for a child to elect a leader and return, before flows that need it are refused
 * @param pendingDelayNs a damaged flow is published as pending only if its repair takes this long
 * @param busyUpdateCount with more updates than this, the parent sends fewer and larger messages
 * @param maxStartsPerStep keeps steps short, so that the first flows of a storm are installed while the last still wait
 * @param planEntriesPerFlow the budget of all contingency plans together, unless the inventory has one
 * @param minPlannedFlowCount a risk with fewer flows is negotiated in a few rounds, and gets no plan
 */
public record Settings(
        long drainNs,
        long coalesceNs,
        long deadlineNs,
        long endpointTimeoutNs,
        long failoverGraceNs,
        long pendingDelayNs,
        int busyUpdateCount,
        int maxStartsPerStep,
        int planEntriesPerFlow,
        int minPlannedFlowCount) {
    private static final long MS = 1_000_000;

    public static final Settings DEFAULTS =
            new Settings(100 * MS, 5 * MS, 1_000 * MS, 3_000 * MS, 1_500 * MS, 400 * MS, 2_000, 4_096, 3, 50);

    public Settings withPlans(int entriesPerFlow, int minFlowCount) {
        return new Settings(
                drainNs,
                coalesceNs,
                deadlineNs,
                endpointTimeoutNs,
                failoverGraceNs,
                pendingDelayNs,
                busyUpdateCount,
                maxStartsPerStep,
                entriesPerFlow,
                minFlowCount);
    }
}
