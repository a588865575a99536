package io.bulkhead.controller;

import java.util.function.ObjDoubleConsumer;

/**
 * The state machine of a group: of its leader on Raft, and of every replica in the parent. It is built from the committed
 * store when a term or generation starts, and discarded when that ends. One thread calls every method.
 */
public interface Controller {
    /** The longest time between two calls of {@link #step}, except in a domain that has been idle for that long. */
    long MAX_STEP_INTERVAL_NS = 10_000_000;

    /**
     * Acts on the inputs since the last step and on elapsed time, then writes and sends the results in batches.
     *
     * @return whether work remains, so that the next step should follow without waiting
     */
    boolean step();

    /** Returns whether flows are being rerouted, so that the delay of inputs matters more than their cost. */
    default boolean isUrgent() {
        return false;
    }

    /** Reports each metric by its Prometheus name. Names that end in {@code _total} are counters. */
    void collectMetrics(ObjDoubleConsumer<String> collector);
}
