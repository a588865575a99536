package io.bulkhead.controller.parent.allocation;

import com.google.common.collect.Iterables;
import com.google.common.collect.Lists;
import io.bulkhead.routing.Ranks;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import java.util.ArrayDeque;
import java.util.BitSet;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The demands that wait for a search, by rank. In one rank, those that have started come first, and then the narrowest
 * repairs, which restores the most flows. A demand that is no longer {@code QUEUED} is skipped.
 */
final class DemandQueue<T extends Demand> {
    /** Each class has twice the bandwidth of the one before, and the last has 32 Mbit/s and more. */
    private static final int BANDWIDTH_CLASS_COUNT = 16;

    private static final int QUEUES_PER_RANK = 1 + BANDWIDTH_CLASS_COUNT;

    private final Int2ObjectMap<ArrayDeque<T>> queues = new Int2ObjectOpenHashMap<>();
    private final BitSet nonEmptyQueues = new BitSet();

    /** Those of {@link #nonEmptyQueues} whose demands have started. */
    private final BitSet startedQueues = new BitSet();

    private int size;

    /** Includes demands that will be skipped. */
    int getSize() {
        return size;
    }

    void add(T demand) {
        size++;
        int index = demand.rank * QUEUES_PER_RANK;
        if (demand.negotiation != null) {
            startedQueues.set(index);
        } else if (demand.rank < Ranks.REPAIR_COUNT) {
            index += Math.min(1 + Ranks.getBandwidthClass(demand.bandwidthKbps), BANDWIDTH_CLASS_COUNT);
        } else {
            index++;
        }
        queues.computeIfAbsent(index, unused -> new ArrayDeque<T>()).add(demand);
        nonEmptyQueues.set(index);
    }

    /** Returns the next demand, or null. */
    @Nullable
    T peek(boolean includesUnstarted) {
        BitSet indexes = includesUnstarted ? nonEmptyQueues : startedQueues;
        for (int index = indexes.nextSetBit(0); index >= 0; index = indexes.nextSetBit(index)) {
            ArrayDeque<T> queue = queues.get(index);
            for (T demand = queue.peek(); demand != null; demand = queue.peek()) {
                if (demand.state == Demand.State.QUEUED && demand.rank == index / QUEUES_PER_RANK) {
                    return demand;
                }
                queue.remove();
                size--;
            }
            nonEmptyQueues.clear(index);
            startedQueues.clear(index);
        }
        return null;
    }

    /** Returns about the next {@code maxCount} demands, without reading them. */
    List<T> listFirst(int maxCount, boolean includesUnstarted) {
        int index = (includesUnstarted ? nonEmptyQueues : startedQueues).nextSetBit(0);
        return index < 0 ? List.of() : Lists.newArrayList(Iterables.limit(queues.get(index), maxCount));
    }

    /** Removes the result of {@link #peek}. */
    void removeFirst(boolean includesUnstarted) {
        size--;
        queues.get((includesUnstarted ? nonEmptyQueues : startedQueues).nextSetBit(0))
                .remove();
    }
}
