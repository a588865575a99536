package io.bulkhead.routing;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.Arrays;

/** Builds adjacency arrays. */
final class IntLists {
    private IntLists() {}

    static IntArrayList[] createLists(int listCount) {
        IntArrayList[] lists = new IntArrayList[listCount];
        Arrays.setAll(lists, index -> new IntArrayList());
        return lists;
    }

    static int[][] toArrays(IntArrayList[] lists) {
        return Arrays.stream(lists).map(IntArrayList::toIntArray).toArray(int[][]::new);
    }
}
