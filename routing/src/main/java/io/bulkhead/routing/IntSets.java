package io.bulkhead.routing;

import com.google.common.primitives.Ints;
import java.util.Arrays;
import java.util.function.IntPredicate;

/** Sets of a few numbers, as immutable unsorted arrays. */
public final class IntSets {
    public static final int[] EMPTY = {};

    private IntSets() {}

    /** Returns the first value of {@code set} that satisfies {@code predicate}, or -1. */
    public static int findMatch(int[] set, IntPredicate predicate) {
        for (int value : set) {
            if (predicate.test(value)) {
                return value;
            }
        }
        return -1;
    }

    public static int[] add(int[] set, int value) {
        if (Ints.contains(set, value)) {
            return set;
        }
        int[] result = Arrays.copyOf(set, set.length + 1);
        result[set.length] = value;
        return result;
    }

    public static int[] union(int[] set, int[] values) {
        int[] result = set;
        for (int value : values) {
            result = add(result, value);
        }
        return result;
    }
}
