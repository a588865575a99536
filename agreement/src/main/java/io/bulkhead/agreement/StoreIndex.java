package io.bulkhead.agreement;

import com.google.protobuf.ByteString;
import io.bulkhead.replication.StoreContents;
import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectMaps;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.stream.Stream;

/** The decoded records of a chain of entries, and which of them are live. */
final class StoreIndex {
    private static final int TABLE_COUNT = 256;

    private record DecodedEntry(long index, long byteCount, List<StoreRecord> records) {}

    private final Deque<DecodedEntry> chain = new ArrayDeque<>();
    private final List<Long2ObjectMap<StoreRecord>> liveRecords = Stream.<Long2ObjectMap<StoreRecord>>generate(
                    () -> new Long2ObjectOpenHashMap<>(0))
            .limit(TABLE_COUNT)
            .toList();
    private long chainBytes;
    private long liveBytes;
    private long lastIndex;
    private ByteString lastDigest = ByteString.EMPTY;

    /** Returns an index of {@code base}. That is this one, with the further entries, if {@code base} continues its chain. */
    StoreIndex moveTo(EntryChain base) {
        StoreIndex index = base.findEntry(lastIndex, lastDigest) == null ? new StoreIndex() : this;
        for (Entry entry : base.getEntries()) {
            if (entry.getIndex() > index.lastIndex) {
                index.addEntry(entry, StoreRecord.decode(entry.content().getRecords()));
            }
        }
        // Later entries have carried their live records.
        while (index.getFirstIndex() < base.getFirstIndex()) {
            index.chainBytes -= index.chain.remove().byteCount;
        }
        return index;
    }

    /** Returns the index of the next entry if the chain is empty. */
    long getFirstIndex() {
        return chain.isEmpty() ? lastIndex + 1 : chain.element().index;
    }

    long getLastIndex() {
        return lastIndex;
    }

    ByteString getLastDigest() {
        return lastDigest;
    }

    long getChainBytes() {
        return chainBytes;
    }

    long getLiveBytes() {
        return liveBytes;
    }

    /** {@code written} are the decoded records of {@code entry}, apart from those that it carries. */
    void addEntry(Entry entry, List<StoreRecord> written) {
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

    /** Adds the live records of the oldest entry to {@code carried}, and returns the size of that entry. */
    long removeOldestEntry(List<StoreRecord> carried) {
        DecodedEntry oldest = chain.remove();
        chainBytes -= oldest.byteCount;
        for (StoreRecord record : oldest.records) {
            if (record.equals(liveRecords.get(record.table).get(record.key))) {
                carried.add(record);
            }
        }
        return oldest.byteCount;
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
}
