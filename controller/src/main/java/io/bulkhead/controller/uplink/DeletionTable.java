package io.bulkhead.controller.uplink;

import com.google.common.hash.Hashing;
import io.bulkhead.protocol.Deletion;
import io.bulkhead.protocol.UplinkRecord;
import java.util.Collections;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.BiConsumer;
import java.util.function.IntUnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * A child's durable record of the latest deletes of flows that start in it. No switch has a trace of a delete, so a top group that
 * returns to a backup would install those flows again. The records share the table of the {@link UplinkRecord}.
 */
public final class DeletionTable {
    public static final int MAX_COUNT = 1 << 16;

    /** The store's lower keys belong to the {@link Uplink}. */
    private static final long FIRST_STORE_KEY = 2;

    /** An endpoint's number is an MPLS label, and fits into the other bits. */
    private static final int HASH_BITS = 44;

    private record Entry(long storeKey, long revision) {}

    private final BiConsumer<Long, UplinkRecord> writer;
    private final IntUnaryOperator getPartition;

    /** By partition and {@code Deletion.key}, the oldest first. */
    private final Map<Integer, Map<Long, Entry>> partitions = new TreeMap<>();

    private int count;
    private boolean isSorted = true;

    /** {@code getPartition} maps a source endpoint's number to its child. A full table evicts from the largest partition. */
    public DeletionTable(BiConsumer<Long, UplinkRecord> writer, IntUnaryOperator getPartition) {
        this.writer = writer;
        this.getPartition = getPartition;
    }

    /** {@code flowId} includes the receiver. A flow that is put and deleted repeatedly has one key. */
    public static long computeKey(int sourceNumber, String flowId) {
        long hash = Hashing.farmHashFingerprint64().hashUnencodedChars(flowId).asLong();
        return (long) sourceNumber << HASH_BITS | hash >>> (Long.SIZE - HASH_BITS);
    }

    public static int getSourceNumber(long key) {
        return (int) (key >>> HASH_BITS);
    }

    private Map<Long, Entry> getEntries(long key) {
        return partitions.computeIfAbsent(
                getPartition.applyAsInt(getSourceNumber(key)), unused -> new LinkedHashMap<>());
    }

    void restoreRecord(UplinkRecord stored) {
        Deletion deletion = stored.getDeletion();
        getEntries(deletion.getKey()).put(deletion.getKey(), new Entry(stored.getStoreKey(), deletion.getRevision()));
        count++;
        isSorted = false;
    }

    public void addDeletion(Deletion deletion) {
        Map<Long, Entry> entries = getEntries(deletion.getKey());
        Entry earlier = entries.get(deletion.getKey());
        if (earlier == null || earlier.revision() < deletion.getRevision()) {
            long storeKey = earlier == null ? allocateStoreKey() : earlier.storeKey();
            entries.remove(deletion.getKey());
            putEntry(deletion.getKey(), new Entry(storeKey, deletion.getRevision()));
        }
    }

    /** A restored parent has given a running entry to the deleted request with {@code revision}, so that is valid again. */
    void revokeDeletion(long key, long revision) {
        Entry entry = getEntries(key).get(key);
        if (entry != null && entry.revision() >= revision) {
            putEntry(key, new Entry(entry.storeKey(), 0));
        }
    }

    private void putEntry(long key, Entry entry) {
        getEntries(key).put(key, entry);
        writer.accept(
                entry.storeKey(),
                UplinkRecord.newBuilder()
                        .setDeletion(toDeletion(key, entry))
                        .setStoreKey(entry.storeKey())
                        .build());
    }

    private long allocateStoreKey() {
        if (count < MAX_COUNT) {
            return FIRST_STORE_KEY + count++;
        }
        if (!isSorted) {
            isSorted = true;
            partitions.values().forEach(DeletionTable::sortByRevision);
        }
        Map<Long, Entry> largest = Collections.max(partitions.values(), Comparator.comparingInt(Map::size));
        Map.Entry<Long, Entry> oldest = largest.entrySet().iterator().next();
        largest.remove(oldest.getKey());
        return oldest.getValue().storeKey();
    }

    /** The store has no order. */
    private static void sortByRevision(Map<Long, Entry> entries) {
        List<Map.Entry<Long, Entry>> sorted = new LinkedHashMap<>(entries)
                .entrySet().stream()
                        .sorted(Map.Entry.comparingByValue(
                                Comparator.comparingLong(Entry::revision).thenComparingLong(Entry::storeKey)))
                        .toList();
        entries.clear();
        sorted.forEach(entry -> entries.put(entry.getKey(), entry.getValue()));
    }

    public @Nullable Deletion findDeletion(long key) {
        Entry entry = getEntries(key).get(key);
        return entry == null ? null : toDeletion(key, entry);
    }

    List<Deletion> listDeletions() {
        return partitions.values().stream()
                .flatMap(entries -> entries.entrySet().stream())
                .map(entry -> toDeletion(entry.getKey(), entry.getValue()))
                .toList();
    }

    private static Deletion toDeletion(long key, Entry entry) {
        return Deletion.newBuilder().setKey(key).setRevision(entry.revision()).build();
    }
}
