package io.bulkhead.routing;

import it.unimi.dsi.fastutil.HashCommon;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** A direct-mapped cache whose keys are lists of integers. A lookup allocates nothing. Not thread-safe. */
public final class IntKeyCache<V> {
    @SuppressWarnings("ArrayRecordComponent") // Never compared.
    private record Entry<V>(int[] key, V value) {}

    private final @Nullable Entry<V>[] slots;
    private final IntArrayList key = new IntArrayList();

    /** {@code slotCount} must be a power of 2. */
    @SuppressWarnings("unchecked") // The array does not escape.
    public IntKeyCache(int slotCount) {
        slots = (Entry<V>[]) new Entry<?>[slotCount];
    }

    /** Returns the empty key of the following calls, for the caller to fill. */
    public IntArrayList clearKey() {
        key.clear();
        return key;
    }

    public @Nullable V findValue() {
        Entry<V> entry = slots[getSlot()];
        return entry != null && Arrays.equals(entry.key, 0, entry.key.length, key.elements(), 0, key.size())
                ? entry.value
                : null;
    }

    public void putValue(V value) {
        slots[getSlot()] = new Entry<>(key.toIntArray(), value);
    }

    private int getSlot() {
        int[] elements = key.elements();
        int hash = 0;
        for (int index = 0; index < key.size(); index++) {
            hash = 0x01000193 * hash + elements[index];
        }
        return HashCommon.mix(hash) & (slots.length - 1);
    }
}
