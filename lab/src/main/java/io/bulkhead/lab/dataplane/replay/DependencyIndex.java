package io.bulkhead.lab.dataplane.replay;

import io.bulkhead.softswitch.pipeline.FlowEntry;
import io.bulkhead.softswitch.pipeline.SwitchTables;
import io.bulkhead.softswitch.pipeline.Tuple;
import it.unimi.dsi.fastutil.HashCommon;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.longs.Long2IntOpenHashMap;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Finds the walks that a table change may alter. A lookup depends on every entry that matches its key, present or
 * future, so it is indexed by the hash of its key under each tuple that the table has had. A new tuple invalidates all
 * walks through the switch. A hash collision only causes a redundant walk. Before the first walk, different
 * threads may report the changes of different switches.
 */
final class DependencyIndex {
    /** Indexed by {@link #getTableIndex}. */
    private final Tuple[][] tuplesByTable;

    private final IntArrayList[] walkIdsBySwitch;

    /** Linked lists of walk IDs. A node is two ints of {@link #nodes}: the ID and the next node. Node 0 ends a list. */
    private final Long2IntOpenHashMap firstNodeByHash = new Long2IntOpenHashMap();

    private final IntArrayList nodes = IntArrayList.of(0, 0);

    /** Indexed by walk ID; a stale walk is null. */
    private final List<@Nullable Walk> walks = new ArrayList<>();

    DependencyIndex(int switchCount) {
        tuplesByTable = new Tuple[switchCount * SwitchTables.TABLE_COUNT][0];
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
        Tuple[] tuples = tuplesByTable[tableIndex];
        for (int tupleIndex = 0; tupleIndex < tuples.length; tupleIndex++) {
            if (tuples[tupleIndex].canMatch(key)) {
                long hash = combineHash(
                        tableIndex, tupleIndex, tuples[tupleIndex].mask().computeHash(key));
                int nextNode = firstNodeByHash.put(hash, nodes.size());
                nodes.add(walkId);
                nodes.add(nextNode);
            }
        }
    }

    /** {@code entry} was added, replaced or removed. */
    void invalidateEntry(int switchIndex, FlowEntry entry) {
        int tableIndex = getTableIndex(switchIndex, entry.getTableId());
        Tuple[] tuples = tuplesByTable[tableIndex];
        int tupleIndex = Arrays.asList(tuples).indexOf(entry.getTuple());
        if (tupleIndex < 0) {
            tuplesByTable[tableIndex] = Arrays.copyOf(tuples, tuples.length + 1);
            tuplesByTable[tableIndex][tuples.length] = entry.getTuple();
            invalidateSwitch(switchIndex);
            return;
        }
        int node = firstNodeByHash.remove(combineHash(tableIndex, tupleIndex, entry.computeHash()));
        for (; node != 0; node = nodes.getInt(node + 1)) {
            invalidateWalk(nodes.getInt(node));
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

    private static long combineHash(int tableIndex, int tupleIndex, long keyHash) {
        return keyHash + HashCommon.murmurHash3((long) tableIndex << 32 | tupleIndex);
    }
}
