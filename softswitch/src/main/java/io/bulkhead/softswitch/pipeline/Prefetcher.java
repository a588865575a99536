package io.bulkhead.softswitch.pipeline;

import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Loads into the CPU's cache what the lookups of a batch of frames will probably read. It changes no table or counter.
 *
 * <p>With thousands of switches in a process, a lookup is a chain of cache misses, each of which waits for the one
 * before. Java has no prefetch instruction, so each short loop here reads one level of all the chains, and the CPU
 * overlaps those misses. journal/switch-speed.md has the measurements.
 */
public final class Prefetcher {
    /** The lines of a larger batch would evict each other before they are used. */
    public static final int MAX_FRAME_COUNT = 128;

    private static final int MAX_LOOKUP_COUNT = MAX_FRAME_COUNT * SwitchTables.TABLE_COUNT;

    // One element for each table that a frame may visit.
    private final FlowTable[] tables = new FlowTable[MAX_LOOKUP_COUNT];
    private final long[][] keys = new long[MAX_LOOKUP_COUNT][];
    private int lookupCount;

    // One element for each hash probe.
    private final @Nullable FlowEntry[][] bucketArrays = new FlowEntry[MAX_LOOKUP_COUNT][];
    private final int[] bucketIndexes = new int[MAX_LOOKUP_COUNT];
    private final @Nullable FlowEntry[] entries = new FlowEntry[MAX_LOOKUP_COUNT];

    /** Depends on every read, or the compiler would remove them. */
    @SuppressWarnings("UnusedVariable")
    private long checksum;

    /** Adds a frame that is about to arrive on {@code inPort}, to a batch of at most {@link #MAX_FRAME_COUNT}. */
    public void addFrame(SwitchTables switchTables, Frame frame, int inPort) {
        frame.enterSwitch(inPort);
        long[] key = frame.getKey();
        for (FlowTable table : switchTables.usedTables) {
            tables[lookupCount] = table;
            keys[lookupCount++] = key;
        }
    }

    /** Ends the batch. */
    public void loadEntries() {
        long sum = 0;
        for (int index = 0; index < lookupCount; index++) {
            sum += tables[index].tuples.length + tables[index].buckets.length;
        }
        checksum += sum;
        int entryCount = computeProbes();
        for (int index = 0; index < entryCount; index++) {
            entries[index] = bucketArrays[index][bucketIndexes[index]];
        }
        while (entryCount > 0) {
            entryCount = loadChainLevel(removeNulls(entryCount));
        }
        lookupCount = 0;
    }

    /** Returns the number of probes. Metadata is not known in advance, so the tuples that examine it are skipped. */
    private int computeProbes() {
        int probeCount = 0;
        for (int index = 0; index < lookupCount; index++) {
            FlowTable table = tables[index];
            for (Tuple tuple : table.tuples) {
                if (tuple.canMatch(keys[index]) && !tuple.examinesMetadata() && probeCount < MAX_LOOKUP_COUNT) {
                    bucketArrays[probeCount] = table.buckets;
                    bucketIndexes[probeCount++] =
                            table.getBucketIndex(tuple.mask().computeHash(keys[index]));
                }
            }
        }
        return probeCount;
    }

    private int removeNulls(int entryCount) {
        int remainingCount = 0;
        for (int index = 0; index < entryCount; index++) {
            FlowEntry entry = entries[index];
            entries[remainingCount] = entry;
            remainingCount += entry == null ? 0 : 1;
        }
        return remainingCount;
    }

    /** Reads each entry and what it refers to, and replaces it by the next one of its bucket. */
    private int loadChainLevel(int entryCount) {
        long sum = 0;
        for (int index = 0; index < entryCount; index++) {
            sum += Objects.requireNonNull(entries[index]).sumFields();
        }
        for (int index = 0; index < entryCount; index++) {
            FlowEntry entry = Objects.requireNonNull(entries[index]);
            sum += entry.appliedActions.length + (entry.meter == null ? 0 : entry.meter.sumFields());
            entries[index] = entry.next;
        }
        checksum += sum;
        return entryCount;
    }
}
