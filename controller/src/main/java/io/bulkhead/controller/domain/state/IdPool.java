package io.bulkhead.controller.domain.state;

import io.bulkhead.openflow.DataPlane;
import java.util.BitSet;
import java.util.random.RandomGenerator;

/** The segment labels of one switch. Allocation is next-fit, which delays the reuse of an ID. */
final class IdPool {
    /** The range stays below this while it is at most half full, which bounds the size of {@link #used}. */
    private static final int PREFERRED_LIMIT = (1 << 16) - 1;

    private final BitSet used = new BitSet();
    private int usedCount;
    private int nextId = DataPlane.MIN_LABEL;

    static IdPool[] createPools(int count) {
        IdPool[] pools = new IdPool[count];
        for (int index = 0; index < count; index++) {
            pools[index] = new IdPool();
        }
        return pools;
    }

    int allocate() {
        int id = used.nextClearBit(nextId);
        if (id >= Math.max(PREFERRED_LIMIT, 2 * usedCount)) {
            id = used.nextClearBit(DataPlane.MIN_LABEL);
        }
        used.set(id);
        usedCount++;
        nextId = id + 1;
        return id;
    }

    /** Moves away from the IDs that a lost log may have allocated. */
    void skipLostIds(RandomGenerator random) {
        nextId = random.nextInt(DataPlane.MIN_LABEL, PREFERRED_LIMIT);
    }

    /** Marks and returns an ID that an earlier leader allocated. */
    int restore(int id) {
        usedCount += used.get(id) ? 0 : 1;
        used.set(id);
        nextId = Math.max(nextId, id + 1);
        return id;
    }

    /** An ID that was adopted during its removal is released twice. */
    void release(int id) {
        usedCount -= used.get(id) ? 1 : 0;
        used.clear(id);
    }

    int getUsedCount() {
        return usedCount;
    }
}
