package io.bulkhead.routing;

import static io.bulkhead.model.FlowSpecs.MAX_PRIORITY;

import com.google.common.primitives.Ints;

/** The order in which every tier grants capacity, from 0: by {@link Urgency}, and then from the highest priority down. */
public final class Ranks {
    public enum Urgency {
        /** A failure has left the flow without a path. */
        DISCONNECTED,
        /** A failure has taken one of its two paths. */
        DEGRADED,
        REQUESTED,
        /** It has been refused, and has no path. */
        REFUSED,
        /** It has been refused, and has a path. */
        REFUSED_DEGRADED,
        /** An operator moves it. */
        MOVED
    }

    private static final int PRIORITY_COUNT = MAX_PRIORITY + 1;

    public static final int COUNT = Urgency.values().length * PRIORITY_COUNT;

    /** The ranks below this are those of repairs. */
    public static final int REPAIR_COUNT = Urgency.REQUESTED.ordinal() * PRIORITY_COUNT;

    /** The first rank of retries and moves. */
    public static final int FIRST_BACKGROUND = Urgency.REFUSED.ordinal() * PRIORITY_COUNT;

    private Ranks() {}

    public static boolean isDisconnected(int rank) {
        return rank / PRIORITY_COUNT == Urgency.DISCONNECTED.ordinal();
    }

    /** Returns whether {@code rank} is that of a disconnected flow, before or after its refusal. */
    public static boolean lacksPath(int rank) {
        return isDisconnected(rank) || rank / PRIORITY_COUNT == Urgency.REFUSED.ordinal();
    }

    /** Returns the rank of the standby of a flow whose first path has {@code rank}. */
    public static int toStandbyRank(int rank) {
        return lacksPath(rank) ? rank + PRIORITY_COUNT : rank;
    }

    /** Returns the binary logarithm of {@code bandwidthKbps}. Of the repairs of one rank, the lowest class is first. */
    public static int getBandwidthClass(long bandwidthKbps) {
        return Math.min(Integer.SIZE - 1, Long.SIZE - 1 - Long.numberOfLeadingZeros(bandwidthKbps | 1));
    }

    public static int computeRank(Urgency urgency, int priority) {
        return urgency.ordinal() * PRIORITY_COUNT + MAX_PRIORITY - Ints.constrainToRange(priority, 0, MAX_PRIORITY);
    }
}
