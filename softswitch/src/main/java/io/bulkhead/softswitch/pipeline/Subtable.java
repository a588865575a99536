package io.bulkhead.softswitch.pipeline;

import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** The entries of a flow table that have one mask, hashed by the bits that it examines. */
final class Subtable {
    final Mask mask;

    /** An upper bound: removing an entry does not lower it. */
    int maxPriority;

    private final Long2ObjectOpenHashMap<FlowEntry> chains = new Long2ObjectOpenHashMap<>(4);

    Subtable(Mask mask) {
        this.mask = mask;
    }

    /** Returns the entry of highest priority, other than {@code ignored}, that matches {@code key}. */
    @Nullable
    FlowEntry findBest(long[] key, @Nullable FlowEntry ignored) {
        FlowEntry entry = chains.get(mask.computeHash(key));
        while (entry != null && (entry == ignored || !mask.matches(entry.key, key))) {
            entry = entry.next;
        }
        return entry;
    }

    @Nullable
    FlowEntry findExact(long[] key, int priority) {
        FlowEntry entry = chains.get(mask.computeHash(key));
        while (entry != null && (entry.priority != priority || !mask.matches(entry.key, key))) {
            entry = entry.next;
        }
        return entry;
    }

    void add(FlowEntry entry) {
        // All entries share one instance of the mask.
        entry.mask = mask;
        maxPriority = Math.max(maxPriority, entry.priority);
        long hash = entry.computeHash();
        FlowEntry previous = chains.get(hash);
        if (previous == null || previous.priority <= entry.priority) {
            entry.next = previous;
            chains.put(hash, entry);
            return;
        }
        while (previous.next != null && previous.next.priority > entry.priority) {
            previous = previous.next;
        }
        entry.next = previous.next;
        previous.next = entry;
    }

    void remove(FlowEntry entry) {
        long hash = entry.computeHash();
        FlowEntry head = chains.get(hash);
        if (head == entry) {
            if (entry.next == null) {
                chains.remove(hash);
            } else {
                chains.put(hash, entry.next);
            }
            return;
        }
        for (FlowEntry previous = head; previous != null; previous = previous.next) {
            if (previous.next == entry) {
                previous.next = entry.next;
                return;
            }
        }
    }

    boolean isEmpty() {
        return chains.isEmpty();
    }

    /** Visits the entries that equal {@code key} in the bits of {@code examined}, a subset of this mask. */
    void forEachMatch(long[] key, Mask examined, Consumer<FlowEntry> visitor) {
        if (examined.equals(mask)) {
            visitChain(chains.get(mask.computeHash(key)), key, examined, visitor);
        } else {
            chains.values().forEach(head -> visitChain(head, key, examined, visitor));
        }
    }

    private static void visitChain(@Nullable FlowEntry head, long[] key, Mask examined, Consumer<FlowEntry> visitor) {
        for (FlowEntry entry = head; entry != null; entry = entry.next) {
            if (examined.matches(entry.key, key)) {
                visitor.accept(entry);
            }
        }
    }
}
