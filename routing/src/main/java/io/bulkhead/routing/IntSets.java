package io.bulkhead.routing;

import com.google.common.primitives.Ints;
import java.util.Arrays;

/** Sets of a few numbers, as immutable unsorted arrays. */
public final class IntSets {
    public static final int[] EMPTY = {};

    private IntSets() {}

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
