package io.bulkhead.agreement;

import com.google.protobuf.ByteString;
import io.bulkhead.agreement.wire.StoreEntry;
import io.bulkhead.replication.StoreContents;
import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectMaps;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.stream.Stream;

/**
 * Turns an executing replica's appends into entries. When the chain holds too much that is superseded, a new entry also
 * carries the live records of the oldest ones, which then leave the chain. So there are no snapshots, and the result
 * depends only on the chain and the writes: every replica builds the same entries.
 */
final class EntryBuilder {
    private static final int TABLE_COUNT = 256;

    /** An append below this size compacts this many bytes. Larger ones are part of a burst, which compaction avoids. */
    private static final int SMALL_APPEND_BYTES = 64 << 10;

    private record DecodedEntry(long index, long byteCount, List<StoreRecord> records) {}

    private final long generation;
    private final long minChainBytes;
    private final Deque<DecodedEntry> chain = new ArrayDeque<>();
    private final List<Long2ObjectMap<StoreRecord>> liveRecords = Stream.<Long2ObjectMap<StoreRecord>>generate(
                    () -> new Long2ObjectOpenHashMap<>(0))
            .limit(TABLE_COUNT)
            .toList();
    private long chainBytes;
    private long liveBytes;
    private long lastIndex;
    private ByteString lastDigest = ByteString.EMPTY;

    EntryBuilder(long generation, EntryChain base, long minChainBytes) {
        this.generation = generation;
        this.minChainBytes = minChainBytes;
        base.getEntries()
                .forEach(entry ->
                        applyEntry(entry, StoreRecord.decode(entry.content().getRecords())));
    }

    long getLastIndex() {
        return lastIndex;
    }

    Entry buildEntry(EncodedWrites writes) {
        List<StoreRecord> carried = compactChain(writes.bytes.size());
        Entry entry = Entry.of(
                StoreEntry.newBuilder()
                        .setGeneration(generation)
                        .setIndex(lastIndex + 1)
                        .setFirstIndex(chain.isEmpty() ? lastIndex + 1 : chain.element().index)
                        .setParentDigest(lastDigest)
                        .setCarriedRecords(StoreRecord.copyRecords(carried))
                        .setRecords(writes.bytes)
                        .build(),
                writes.digest);
        applyEntry(entry, writes.records);
        return entry;
    }

    StoreContents copyContents() {
        List<Long2ObjectMap<ByteString>> tables = new ArrayList<>();
        for (Long2ObjectMap<StoreRecord> records : liveRecords) {
            Long2ObjectMap<ByteString> table = new Long2ObjectOpenHashMap<>(records.size());
            records.values().forEach(record -> table.put(record.key, record.getValue()));
            tables.add(Long2ObjectMaps.unmodifiable(table));
        }
        return tables::get;
    }

    /** Keeps the chain below twice the target size, give or take an entry. Returns the records to carry. */
    private List<StoreRecord> compactChain(long appendBytes) {
        long targetBytes = minChainBytes + 2 * liveBytes;
        long budgetBytes = 0;
        if (appendBytes < SMALL_APPEND_BYTES || chainBytes > 2 * targetBytes) {
            budgetBytes = SMALL_APPEND_BYTES + 2 * appendBytes;
        }
        List<StoreRecord> carried = new ArrayList<>();
        while (budgetBytes > 0 && chainBytes > targetBytes) {
            DecodedEntry oldest = chain.remove();
            chainBytes -= oldest.byteCount;
            budgetBytes -= oldest.byteCount;
            for (StoreRecord record : oldest.records) {
                if (record.equals(liveRecords.get(record.table).get(record.key))) {
                    carried.add(record);
                }
            }
        }
        return carried;
    }

    private void applyEntry(Entry entry, List<StoreRecord> written) {
        List<StoreRecord> records = StoreRecord.decode(entry.content().getCarriedRecords());
        records.addAll(written);
        for (StoreRecord record : records) {
            Long2ObjectMap<StoreRecord> table = liveRecords.get(record.table);
            StoreRecord superseded = record.isDeletion() ? table.remove(record.key) : table.put(record.key, record);
            liveBytes += (record.isDeletion() ? 0 : record.getByteCount())
                    - (superseded == null ? 0 : superseded.getByteCount());
        }
        chain.add(new DecodedEntry(entry.getIndex(), entry.getByteCount(), records));
        chainBytes += entry.getByteCount();
        lastIndex = entry.getIndex();
        lastDigest = entry.digest();
    }
}
