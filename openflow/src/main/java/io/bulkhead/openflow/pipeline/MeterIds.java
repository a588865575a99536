package io.bulkhead.openflow.pipeline;

import java.util.BitSet;
import java.util.stream.IntStream;

/** The IDs of one switch's rule meters. The lowest free ID is allocated, so IDs stay as low as the number in use. */
final class MeterIds {
    static final int NO_METER = 0;

    /** Bounds the memory that a switch can claim by reporting a high ID. */
    static final int MAX_ID = 1 << 20;

    private final BitSet used = new BitSet();
    private final int minId;
    private int maxId = MAX_ID;

    /** The IDs below {@code minId} belong to the meters that depend only on the inventory. */
    MeterIds(int minId) {
        this.minId = minId;
    }

    /** Frees every ID, and ends the range at {@code newMaxId}. */
    void reset(int newMaxId) {
        used.clear();
        maxId = Math.min(newMaxId, MAX_ID);
    }

    /** Returns {@link #NO_METER} if the range is exhausted. */
    int allocate() {
        return claim(used.nextClearBit(minId));
    }

    /** Returns {@code id} if it was free and within the range, or else {@link #NO_METER}. */
    int claim(long id) {
        if (id < minId || id > maxId || used.get((int) id)) {
            return NO_METER;
        }
        used.set((int) id);
        return (int) id;
    }

    /** Returns the IDs that the next {@code maxCount} allocations would get. */
    int[] listFreeIds(int maxCount) {
        return IntStream.iterate(used.nextClearBit(minId), id -> id <= maxId, id -> used.nextClearBit(id + 1))
                .limit(maxCount)
                .toArray();
    }

    void release(int id) {
        used.clear(id);
    }
}
