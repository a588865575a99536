package io.bulkhead.agreement;

import io.bulkhead.agreement.wire.StoreEntry;
import io.bulkhead.replication.StoreContents;
import java.util.ArrayList;
import java.util.List;

/**
 * Turns an executing replica's appends into entries. When the chain holds too much that is superseded, a new entry also
 * carries the live records of the oldest ones, which then leave the chain. So there are no snapshots, and the result
 * depends only on the chain and the writes: every replica builds the same entries.
 */
final class EntryBuilder {
    /** An append below this size compacts this many bytes. Larger ones are part of a burst, which compaction avoids. */
    private static final int SMALL_APPEND_BYTES = 64 << 10;

    private final long generation;
    private final long minChainBytes;
    private final StoreIndex index;

    EntryBuilder(long generation, EntryChain base, long minChainBytes) {
        this(generation, new StoreIndex().moveTo(base), minChainBytes);
    }

    /** Takes over {@code index}, which is that of the generation's base. */
    EntryBuilder(long generation, StoreIndex index, long minChainBytes) {
        this.generation = generation;
        this.index = index;
        this.minChainBytes = minChainBytes;
    }

    /** Returns the entries of one append. Only the last is a state of the store. */
    List<Entry> buildEntries(EncodedWrites writes) {
        List<List<StoreRecord>> carriedParts =
                Entry.partitionRecords(compactChain(writes.getByteCount()), StoreRecord::getByteCount);
        // All carried records precede the writes, which may supersede them.
        int firstWriteIndex = carriedParts.size() - 1;
        List<Entry> entries = new ArrayList<>(1);
        for (int part = 0; part < firstWriteIndex + writes.parts.size(); part++) {
            entries.add(buildEntry(
                    part <= firstWriteIndex ? carriedParts.get(part) : List.of(),
                    part >= firstWriteIndex ? writes.parts.get(part - firstWriteIndex) : EncodedWrites.Part.EMPTY));
        }
        return entries;
    }

    private Entry buildEntry(List<StoreRecord> carried, EncodedWrites.Part writes) {
        Entry entry = Entry.of(
                StoreEntry.newBuilder()
                        .setGeneration(generation)
                        .setIndex(index.getLastIndex() + 1)
                        .setFirstIndex(index.getFirstIndex())
                        .setParentDigest(index.getLastDigest())
                        .setCarriedRecords(StoreRecord.copyRecords(carried))
                        .setRecords(writes.bytes())
                        .build(),
                writes.digest());
        index.addEntry(entry, writes.records());
        return entry;
    }

    StoreContents copyContents() {
        return index.copyContents();
    }

    /** Keeps the chain below twice the target size, give or take an entry. Returns the records to carry. */
    private List<StoreRecord> compactChain(long appendBytes) {
        long targetBytes = minChainBytes + 2 * index.getLiveBytes();
        long budgetBytes = 0;
        if (appendBytes < SMALL_APPEND_BYTES || index.getChainBytes() > 2 * targetBytes) {
            budgetBytes = SMALL_APPEND_BYTES + 2 * appendBytes;
        }
        List<StoreRecord> carried = new ArrayList<>();
        while (budgetBytes > 0 && index.getChainBytes() > targetBytes) {
            budgetBytes -= index.removeOldestEntry(carried);
        }
        return carried;
    }
}
