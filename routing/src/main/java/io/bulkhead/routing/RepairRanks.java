package io.bulkhead.routing;

import static io.bulkhead.model.FlowSpecs.MAX_PRIORITY;

import com.google.common.primitives.Ints;

/** The order of repairs in every tier, from 0: flows with no path and then the others, each from the highest priority down. */
public final class RepairRanks {
    public static final int COUNT = 2 * (MAX_PRIORITY + 1);

    private RepairRanks() {}

    public static int computeRank(boolean isDisconnected, int priority) {
        return (isDisconnected ? 0 : COUNT / 2) + MAX_PRIORITY - Ints.constrainToRange(priority, 0, MAX_PRIORITY);
    }
}
