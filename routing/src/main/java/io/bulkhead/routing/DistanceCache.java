package io.bulkhead.routing;

import it.unimi.dsi.fastutil.HashCommon;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** The results of recent searches for distances. In a storm many flows need the same row of a correction. */
final class DistanceCache {
    /**
     * @param key all that the search depended on, apart from residual capacity
     * @param usedLinks the directed links of the shortest paths, all of which had the capacity
     * @param fullLinks the directed links that the search skipped for their capacity
     */
    @SuppressWarnings("ArrayRecordComponent") // Never compared.
    record Entry(int[] key, int[] distancesUs, int[] usedLinks, int[] fullLinks) {}

    private static final int SLOT_COUNT = 1 << 10;

    private final @Nullable Entry[] slots = new Entry[SLOT_COUNT];

    @Nullable
    Entry findEntry(IntArrayList key) {
        Entry entry = slots[getSlot(key.elements(), key.size())];
        return entry != null && Arrays.equals(entry.key, 0, entry.key.length, key.elements(), 0, key.size())
                ? entry
                : null;
    }

    void putEntry(Entry entry) {
        slots[getSlot(entry.key, entry.key.length)] = entry;
    }

    private static int getSlot(int[] key, int length) {
        int hash = 0;
        for (int index = 0; index < length; index++) {
            hash = 31 * hash + key[index];
        }
        return HashCommon.mix(hash) & (SLOT_COUNT - 1);
    }
}
