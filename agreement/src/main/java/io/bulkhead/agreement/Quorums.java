package io.bulkhead.agreement;

import java.util.stream.LongStream;

/** The sizes that let a group tolerate one replica that lies. */
public final class Quorums {
    public static final int REPLICA_COUNT = 4;

    /** Any two sets of this many replicas share an honest one. */
    public static final int QUORUM = 3;

    /** Any set of this many replicas has an honest one. */
    public static final int WEAK_QUORUM = 2;

    private Quorums() {}

    /** Returns the index of the replica that leads {@code view} of {@code generation}. */
    public static int getLeader(long generation, long view) {
        return Math.floorMod(generation + view, REPLICA_COUNT);
    }

    /** Returns the highest value that {@code count} of {@code values} reach, or -1 if there are too few. */
    static long findHighestReachedBy(int count, LongStream values) {
        long[] sorted = values.sorted().toArray();
        return sorted.length < count ? -1 : sorted[sorted.length - count];
    }
}
