package io.bulkhead.softswitch.pipeline;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** One flow table. A lookup is a tuple space search: one hash probe per distinct mask, highest priority first. */
public final class FlowTable {
    private final int id;
    private Subtable[] subtables = {};
    private int entryCount;
    long lookupCount;
    long matchedCount;

    FlowTable(int id) {
        this.id = id;
    }

    public int getId() {
        return id;
    }

    public int getEntryCount() {
        return entryCount;
    }

    public long getLookupCount() {
        return lookupCount;
    }

    public long getMatchedCount() {
        return matchedCount;
    }

    /** Returns the entry of highest priority, other than {@code ignored}, that matches {@code key}. */
    public @Nullable FlowEntry findBest(long[] key, @Nullable FlowEntry ignored) {
        FlowEntry best = null;
        for (Subtable subtable : subtables) {
            if (best != null && best.priority >= subtable.maxPriority) {
                break;
            }
            FlowEntry entry = subtable.findBest(key, ignored);
            if (entry != null && (best == null || entry.priority > best.priority)) {
                best = entry;
            }
        }
        return best;
    }

    @Nullable
    FlowEntry findExact(FlowMatch match, int priority) {
        Subtable subtable = findSubtable(match.mask);
        return subtable == null ? null : subtable.findExact(match.key, priority);
    }

    /** Visits the entries that are at least as specific as {@code match}. */
    void forEachCovered(FlowMatch match, Consumer<FlowEntry> visitor) {
        for (Subtable subtable : subtables) {
            if (subtable.mask.intersect(match.mask).equals(match.mask)) {
                subtable.forEachMatch(match.key, match.mask, visitor);
            }
        }
    }

    /** Returns whether some frame would match both {@code match} and an entry of that {@code priority}. */
    boolean hasOverlap(FlowMatch match, int priority) {
        List<FlowEntry> overlapping = new ArrayList<>();
        for (Subtable subtable : subtables) {
            subtable.forEachMatch(match.key, subtable.mask.intersect(match.mask), overlapping::add);
        }
        return overlapping.stream().anyMatch(entry -> entry.priority == priority);
    }

    void add(FlowEntry entry) {
        Subtable subtable = findSubtable(entry.mask);
        if (subtable == null) {
            subtable = new Subtable(entry.mask);
            subtables = Arrays.copyOf(subtables, subtables.length + 1);
            subtables[subtables.length - 1] = subtable;
        }
        boolean raisesPriority = entry.priority > subtable.maxPriority;
        subtable.add(entry);
        entryCount++;
        if (raisesPriority) {
            Arrays.sort(subtables, Comparator.comparingInt(other -> -other.maxPriority));
        }
    }

    void remove(FlowEntry entry) {
        Subtable subtable = findSubtable(entry.mask);
        if (subtable == null) {
            throw new IllegalArgumentException("table " + id + " has no entry with " + entry.mask);
        }
        subtable.remove(entry);
        entryCount--;
        if (subtable.isEmpty()) {
            subtables =
                    Arrays.stream(subtables).filter(other -> other != subtable).toArray(Subtable[]::new);
        }
    }

    private @Nullable Subtable findSubtable(Mask mask) {
        for (Subtable subtable : subtables) {
            if (subtable.mask.equals(mask)) {
                return subtable;
            }
        }
        return null;
    }
}
