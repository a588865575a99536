package io.bulkhead.controller.parent.access;

import com.google.protobuf.ByteString;
import com.google.protobuf.MessageLite;
import io.bulkhead.protocol.AuditPage;
import io.bulkhead.protocol.ExportPage;
import io.bulkhead.replication.StoreContents;
import io.bulkhead.replication.Write;
import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.LongUnaryOperator;
import org.jspecify.annotations.Nullable;

/** Encoded records in order of sequence, of which the oldest are evicted. A new leader loads them without decoding. */
final class RecordLog {
    private static final int PAGE_BYTES = 256 << 10;

    private final AccessTable table;
    private final long maxBytes;
    private final Consumer<Write> writer;
    private final Long2ObjectMap<ByteString> records;
    private final LongArrayList sequences;
    private long byteCount;

    RecordLog(AccessTable table, long maxBytes, StoreContents contents, Consumer<Write> writer) {
        this.table = table;
        this.maxBytes = maxBytes;
        this.writer = writer;
        records = new Long2ObjectOpenHashMap<>(table.getEntries(contents));
        sequences = new LongArrayList(records.keySet());
        sequences.unstableSort(null);
        byteCount = records.values().stream().mapToLong(RecordLog::getSize).sum();
    }

    /** Returns the newest records of {@code logs}, which share one sequence, that are below {@code beforeSequence}. */
    static List<AuditPage.Entry> readBackwards(List<RecordLog> logs, long beforeSequence) {
        return readEntries(
                logs,
                beforeSequence,
                cursor -> logs.stream()
                        .mapToLong(log -> log.findSequenceBefore(cursor))
                        .max()
                        .orElse(0));
    }

    /** Returns the oldest records of {@code logs} that are above {@code afterSequence}. */
    static ExportPage readForwards(List<RecordLog> logs, long afterSequence) {
        ExportPage.Builder page = ExportPage.newBuilder();
        ByteString previous = findRecord(logs, afterSequence);
        if (previous != null) {
            page.setPreviousHash(previous.hashCode());
        }
        return page.addAllEntries(readEntries(
                        logs,
                        afterSequence,
                        cursor -> logs.stream()
                                .mapToLong(log -> log.findSequenceAfter(cursor))
                                .filter(sequence -> sequence != 0)
                                .min()
                                .orElse(0)))
                .build();
    }

    private static List<AuditPage.Entry> readEntries(List<RecordLog> logs, long start, LongUnaryOperator findNext) {
        List<AuditPage.Entry> entries = new ArrayList<>();
        long cursor = start;
        for (int pageByteCount = 0; pageByteCount < PAGE_BYTES; ) {
            cursor = findNext.applyAsLong(cursor);
            ByteString record = findRecord(logs, cursor);
            if (record == null) {
                break;
            }
            entries.add(AuditPage.Entry.newBuilder()
                    .setSequence(cursor)
                    .setRecord(record)
                    .build());
            pageByteCount += getSize(record);
        }
        return entries;
    }

    static @Nullable ByteString findRecord(List<RecordLog> logs, long sequence) {
        for (RecordLog log : logs) {
            if (log.records.containsKey(sequence)) {
                return log.records.get(sequence);
            }
        }
        return null;
    }

    long getMaxBytes() {
        return maxBytes;
    }

    /** Returns 0 if the log is empty. */
    long getLastSequence() {
        return findSequenceBefore(Long.MAX_VALUE);
    }

    long countBytesAfter(long sequence) {
        return sequences
                .longStream()
                .filter(key -> key > sequence)
                .map(key -> getSize(records.get(key)))
                .sum();
    }

    void appendRecord(long sequence, MessageLite record) {
        ByteString bytes = record.toByteString();
        records.put(sequence, bytes);
        sequences.add(sequence);
        byteCount += getSize(bytes);
        writer.accept(table.createEncodedWrite(sequence, bytes));
        if (byteCount > maxBytes) {
            evictOldestRecords();
        }
    }

    /** Returns 0 if there is none. */
    private long findSequenceBefore(long sequence) {
        int position = Arrays.binarySearch(sequences.elements(), 0, sequences.size(), sequence);
        int index = (position >= 0 ? position : -position - 1) - 1;
        return index < 0 ? 0 : sequences.getLong(index);
    }

    /** Returns 0 if there is none. */
    private long findSequenceAfter(long sequence) {
        int position = Arrays.binarySearch(sequences.elements(), 0, sequences.size(), sequence);
        int index = position >= 0 ? position + 1 : -position - 1;
        return index == sequences.size() ? 0 : sequences.getLong(index);
    }

    /** Frees 1% at a time, so that the array is not shifted for every record. */
    private void evictOldestRecords() {
        int evictedCount = 0;
        while (byteCount > maxBytes - maxBytes / 100 && evictedCount < sequences.size() - 1) {
            long sequence = sequences.getLong(evictedCount++);
            byteCount -= getSize(records.remove(sequence));
            writer.accept(table.createWrite(sequence, null));
        }
        sequences.removeElements(0, evictedCount);
    }

    private static int getSize(ByteString record) {
        return record.size() + AccessTable.ENTRY_OVERHEAD_BYTES;
    }
}
