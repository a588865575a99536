package io.bulkhead.lab.dataplane.replay;

import io.bulkhead.softswitch.pipeline.FlowEntry;
import io.bulkhead.softswitch.pipeline.Mask;
import io.bulkhead.softswitch.pipeline.SwitchTables;
import it.unimi.dsi.fastutil.HashCommon;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Finds the walks that a table change may alter. A lookup depends on every entry that matches its key, present or
 * future, so it is indexed by the hash of its key under each mask that the table has had. A new mask invalidates all
 * walks through the switch. A hash collision only causes a redundant walk.
 */
final class DependencyIndex {
    /** Indexed by {@link #getTableIndex}. */
    private final Mask[][] masksByTable;

    private final IntArrayList[] walkIdsBySwitch;
    private final Long2ObjectOpenHashMap<IntArrayList> walkIdsByHash = new Long2ObjectOpenHashMap<>();

    /** Indexed by walk ID; a stale walk is null. */
    private final List<@Nullable Walk> walks = new ArrayList<>();

    DependencyIndex(int switchCount) {
        masksByTable = new Mask[switchCount * SwitchTables.TABLE_COUNT][0];
        walkIdsBySwitch = new IntArrayList[switchCount];
        Arrays.setAll(walkIdsBySwitch, index -> new IntArrayList());
    }

    /** The following calls to {@link #addLookup} belong to {@code walk}. */
    void startWalk(Walk walk) {
        walks.add(walk);
    }

    void addLookup(int switchIndex, int tableId, long[] key) {
        int walkId = walks.size() - 1;
        if (tableId == 0) {
            walkIdsBySwitch[switchIndex].add(walkId);
        }
        int tableIndex = getTableIndex(switchIndex, tableId);
        Mask[] masks = masksByTable[tableIndex];
        for (int maskIndex = 0; maskIndex < masks.length; maskIndex++) {
            long hash = combineHash(tableIndex, maskIndex, masks[maskIndex].computeHash(key));
            walkIdsByHash.computeIfAbsent(hash, unused -> new IntArrayList(2)).add(walkId);
        }
    }

    /** {@code entry} was added, replaced or removed. */
    void invalidateEntry(int switchIndex, FlowEntry entry) {
        int tableIndex = getTableIndex(switchIndex, entry.getTableId());
        Mask[] masks = masksByTable[tableIndex];
        int maskIndex = Arrays.asList(masks).indexOf(entry.getMask());
        if (maskIndex < 0) {
            masksByTable[tableIndex] = Arrays.copyOf(masks, masks.length + 1);
            masksByTable[tableIndex][masks.length] = entry.getMask();
            invalidateSwitch(switchIndex);
            return;
        }
        IntArrayList walkIds = walkIdsByHash.remove(combineHash(tableIndex, maskIndex, entry.computeHash()));
        if (walkIds != null) {
            walkIds.forEach(this::invalidateWalk);
        }
    }

    void invalidateSwitch(int switchIndex) {
        walkIdsBySwitch[switchIndex].forEach(this::invalidateWalk);
        walkIdsBySwitch[switchIndex].clear();
    }

    private void invalidateWalk(int walkId) {
        Walk walk = walks.set(walkId, null);
        if (walk != null) {
            walk.isStale = true;
            walk.onStale.run();
        }
    }

    private static int getTableIndex(int switchIndex, int tableId) {
        return switchIndex * SwitchTables.TABLE_COUNT + tableId;
    }

    private static long combineHash(int tableIndex, int maskIndex, long keyHash) {
        return keyHash + HashCommon.murmurHash3((long) tableIndex << 32 | maskIndex);
    }
}
