package io.bulkhead.softswitch.pipeline;

import java.util.Arrays;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * One flow table. A lookup is a tuple space search: one hash probe for each {@link Tuple}. A host has thousands of
 * small tables, so cache misses dominate; all tuples therefore share one array of buckets, chained through the entries.
 */
public final class FlowTable {
    private static final int MIN_BUCKET_COUNT = 4;

    private final int id;
    private Tuple[] tuples = {};

    /** The number of entries of each tuple. */
    private int[] tupleSizes = {};

    /** For each tuple, the lowest priority of an entry that a {@link CachedFrame} has used. */
    private int[] minCachedPriorities = {};

    /** Each chain is in descending priority. The length is a power of two. */
    private @Nullable FlowEntry[] buckets = new FlowEntry[MIN_BUCKET_COUNT];

    private int entryCount;
    long missCount;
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
        return matchedCount + missCount;
    }

    public long getMatchedCount() {
        return matchedCount;
    }

    /** Returns the entry of highest priority, other than {@code ignored}, that matches {@code key}. */
    public @Nullable FlowEntry findBest(long[] key, @Nullable FlowEntry ignored) {
        FlowEntry best = null;
        for (Tuple tuple : tuples) {
            if (!tuple.canMatch(key)) {
                continue;
            }
            FlowEntry entry = buckets[getBucketIndex(tuple.mask().computeHash(key))];
            // The chain may hold entries of other tuples; one that matches is a valid result too.
            for (; entry != null && (best == null || entry.priority > best.priority); entry = entry.next) {
                if (entry != ignored && entry.matches(key)) {
                    best = entry;
                    break;
                }
            }
        }
        return best;
    }

    @Nullable
    FlowEntry findExact(FlowMatch match, int priority) {
        FlowEntry entry = buckets[getBucketIndex(match.mask.computeHash(match.key))];
        for (; entry != null; entry = entry.next) {
            if (entry.priority == priority
                    && entry.matches(match.key)
                    && entry.tuple.mask().equals(match.mask)) {
                return entry;
            }
        }
        return null;
    }

    void forEachEntry(Consumer<FlowEntry> visitor) {
        for (FlowEntry head : buckets) {
            for (FlowEntry entry = head; entry != null; entry = entry.next) {
                visitor.accept(entry);
            }
        }
    }

    /** Visits the entries that are at least as specific as {@code match}. */
    void forEachCovered(FlowMatch match, Consumer<FlowEntry> visitor) {
        forEachEntry(entry -> {
            if (match.mask.matches(entry.copyKey(), match.key)
                    && entry.tuple.mask().intersect(match.mask).equals(match.mask)) {
                visitor.accept(entry);
            }
        });
    }

    /** Returns whether some frame would match both {@code match} and an entry of that {@code priority}. */
    boolean hasOverlap(FlowMatch match, int priority) {
        for (FlowEntry head : buckets) {
            for (FlowEntry entry = head; entry != null; entry = entry.next) {
                if (entry.priority == priority && entry.overlaps(match)) {
                    return true;
                }
            }
        }
        return false;
    }

    @SuppressWarnings("ReferenceEquality") // The tuples of a table's entries are interned.
    void markCached(FlowEntry entry) {
        int index = 0;
        while (tuples[index] != entry.tuple) {
            index++;
        }
        minCachedPriorities[index] = Math.min(minCachedPriorities[index], entry.priority);
    }

    /** Gives {@code version} to the cached entries from which a new entry with {@code match} and {@code priority} takes frames. */
    @SuppressWarnings("ReferenceEquality")
    void invalidateOverlapping(FlowMatch match, int priority, long version) {
        for (int index = 0; index < tuples.length; index++) {
            Tuple tuple = tuples[index];
            if (minCachedPriorities[index] > priority || !tuple.canOverlap(match)) {
                continue;
            }
            // Unless the match fixes every bit that the tuple examines, the entries may be in any bucket.
            boolean hasOneBucket = tuple.mask().intersect(match.mask).equals(tuple.mask());
            int firstIndex = hasOneBucket ? getBucketIndex(tuple.mask().computeHash(match.key)) : 0;
            int endIndex = hasOneBucket ? firstIndex + 1 : buckets.length;
            for (int bucketIndex = firstIndex; bucketIndex < endIndex; bucketIndex++) {
                for (FlowEntry entry = buckets[bucketIndex]; entry != null; entry = entry.next) {
                    if (entry.tuple == tuple && entry.priority <= priority && entry.overlaps(match)) {
                        entry.changeVersion = version;
                    }
                }
            }
        }
    }

    void add(FlowEntry entry) {
        int index = Arrays.asList(tuples).indexOf(entry.tuple);
        if (index < 0) {
            index = tuples.length;
            tuples = Arrays.copyOf(tuples, index + 1);
            tupleSizes = Arrays.copyOf(tupleSizes, index + 1);
            minCachedPriorities = Arrays.copyOf(minCachedPriorities, index + 1);
            minCachedPriorities[index] = Integer.MAX_VALUE;
            tuples[index] = entry.tuple.intern();
        }
        entry.tuple = tuples[index];
        tupleSizes[index]++;
        // At most half of the buckets are in use, so most probes that miss touch no entry.
        if (++entryCount > buckets.length / 2) {
            doubleBuckets();
        }
        linkEntry(entry);
    }

    void remove(FlowEntry entry) {
        unlinkEntry(entry);
        entryCount--;
        int index = Arrays.asList(tuples).indexOf(entry.tuple);
        if (--tupleSizes[index] == 0) {
            int lastIndex = tuples.length - 1;
            tuples[index] = tuples[lastIndex];
            tupleSizes[index] = tupleSizes[lastIndex];
            minCachedPriorities[index] = minCachedPriorities[lastIndex];
            tuples = Arrays.copyOf(tuples, lastIndex);
        }
    }

    private int getBucketIndex(long hash) {
        return (int) hash & (buckets.length - 1);
    }

    private void doubleBuckets() {
        @Nullable FlowEntry[] oldBuckets = buckets;
        buckets = new FlowEntry[2 * oldBuckets.length];
        for (FlowEntry head : oldBuckets) {
            for (FlowEntry entry = head; entry != null; ) {
                FlowEntry next = entry.next;
                linkEntry(entry);
                entry = next;
            }
        }
    }

    private void linkEntry(FlowEntry entry) {
        int index = getBucketIndex(entry.computeHash());
        FlowEntry previous = buckets[index];
        if (previous == null || previous.priority <= entry.priority) {
            entry.next = previous;
            buckets[index] = entry;
            return;
        }
        while (previous.next != null && previous.next.priority > entry.priority) {
            previous = previous.next;
        }
        entry.next = previous.next;
        previous.next = entry;
    }

    private void unlinkEntry(FlowEntry entry) {
        int index = getBucketIndex(entry.computeHash());
        if (buckets[index] == entry) {
            buckets[index] = entry.next;
            return;
        }
        for (FlowEntry previous = buckets[index]; previous != null; previous = previous.next) {
            if (previous.next == entry) {
                previous.next = entry.next;
                return;
            }
        }
    }
}
