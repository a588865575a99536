package io.bulkhead.controller.parent;

/**
 * The next attempt for a flow whose update failed.
 *
 * @param condition what must have changed since {@code versions} for the attempt to be worth its cost
 */
record Retry(Flow flow, long dueNs, Condition condition, Versions versions) {
    enum Condition {
        NONE,
        CAPACITY_OR_TOPOLOGY,
        TOPOLOGY
    }

    /** Counts of the changes that can make a refused flow routable. */
    record Versions(long topology, long capacity) {}
}
