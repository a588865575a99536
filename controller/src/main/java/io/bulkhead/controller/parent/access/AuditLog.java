package io.bulkhead.controller.parent.access;

import com.google.protobuf.ByteString;
import com.google.protobuf.UInt64Value;
import io.bulkhead.protocol.Alarm;
import io.bulkhead.protocol.AuditPage;
import io.bulkhead.protocol.AuditRecord;
import io.bulkhead.protocol.Outcome;
import io.bulkhead.replication.StoreContents;
import io.bulkhead.replication.Write;
import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.Consumer;

/**
 * Who changed what, and who failed to log in. The two kinds share one sequence but have separate size limits, so
 * that failed logins cannot evict the record of a change.
 */
final class AuditLog {

    static final long MAX_FAILURE_BYTES = 2 << 20;
    private static final int PAGE_BYTES = 256 << 10;

    private final Partition changes;
    private final Partition failures;
    private final Consumer<Write> writer;
    private long nextSequence;
    private long archivedSequence;

    /** Of the changes after {@link #archivedSequence}, including those that were evicted in this generation. */
    private long unarchivedByteCount;

    AuditLog(StoreContents contents, Consumer<Write> writer, long maxChangeBytes) {
        changes = new Partition(AccessTable.AUDIT_CHANGES, maxChangeBytes, contents, writer);
        failures = new Partition(AccessTable.AUDIT_FAILURES, MAX_FAILURE_BYTES, contents, writer);
        nextSequence = Math.max(changes.computeNextSequence(), failures.computeNextSequence());
        this.writer = writer;
        archivedSequence = AccessTable.ARCHIVED_SEQUENCE
                .readSingleValue(UInt64Value.parser(), contents)
                .getValue();
        unarchivedByteCount = changes.countBytesAfter(archivedSequence);
    }

    /** Records that an operator has a copy of the entries up to {@code sequence}. */
    Outcome markArchived(long sequence) {
        if (sequence >= nextSequence) {
            return Outcome.newBuilder()
                    .setCode(Outcome.Code.INVALID)
                    .setField("sequence")
                    .setValue(Long.toString(sequence))
                    .setDetail("is beyond the end of the audit log")
                    .build();
        }
        archivedSequence = Math.max(archivedSequence, sequence);
        unarchivedByteCount = changes.countBytesAfter(archivedSequence);
        writer.accept(AccessTable.ARCHIVED_SEQUENCE.createWrite(0, UInt64Value.of(archivedSequence)));
        return Outcome.getDefaultInstance();
    }

    /** Returns an alarm's condition once half of the log is in no archive. */
    List<Alarm> listConditions() {
        if (unarchivedByteCount < changes.maxBytes / 2) {
            return List.of();
        }
        return List.of(Alarm.newBuilder()
                .setKind("audit_log_unarchived")
                .setSubject("parent")
                .setDetail(
                        "over half of the audit log's " + (changes.maxBytes >> 20)
                                + " MiB is in no archive, and a full log drops its oldest entries; run 'bulkhead audit --archive FILE'")
                .build());
    }

    /** Gives no later record a sequence below {@code minSequence}. */
    void skipSequences(long minSequence) {
        nextSequence = Math.max(nextSequence, minSequence);
    }

    void appendChange(AuditRecord record) {
        unarchivedByteCount +=
                record.getItemsCount() == 0 ? 0 : record.getSerializedSize() + AccessTable.ENTRY_OVERHEAD_BYTES;
        appendRecord(changes, record);
    }

    void appendFailure(AuditRecord record) {
        appendRecord(failures, record);
    }

    AuditPage readPage(long beforeSequence) {
        AuditPage.Builder page = AuditPage.newBuilder().setArchivedSequence(archivedSequence);
        long cursor = beforeSequence;
        for (int byteCount = 0; byteCount < PAGE_BYTES; ) {
            long changeSequence = changes.findSequenceBefore(cursor);
            long failureSequence = failures.findSequenceBefore(cursor);
            cursor = Math.max(changeSequence, failureSequence);
            if (cursor == 0) {
                break;
            }
            ByteString record = (cursor == changeSequence ? changes : failures).records.get(cursor);
            page.addEntriesBuilder().setSequence(cursor).setRecord(record);
            byteCount += getSize(record);
        }
        return page.build();
    }

    private void appendRecord(Partition partition, AuditRecord record) {
        if (record.getItemsCount() > 0) {
            partition.appendRecord(nextSequence, record);
            nextSequence += record.getItemsCount();
        }
    }

    private static int getSize(ByteString record) {
        return record.size() + AccessTable.ENTRY_OVERHEAD_BYTES;
    }

    /** Encoded records in order of sequence. A new leader loads them without decoding. */
    private static final class Partition {
        private final AccessTable table;
        private final long maxBytes;
        private final Consumer<Write> writer;
        private final Long2ObjectMap<ByteString> records;
        private final LongArrayList sequences;
        private long byteCount;

        Partition(AccessTable table, long maxBytes, StoreContents contents, Consumer<Write> writer) {
            this.table = table;
            this.maxBytes = maxBytes;
            this.writer = writer;
            records = new Long2ObjectOpenHashMap<>(table.getEntries(contents));
            sequences = new LongArrayList(records.keySet());
            sequences.unstableSort(null);
            byteCount = records.values().stream().mapToLong(AuditLog::getSize).sum();
        }

        long computeNextSequence() {
            long last = findSequenceBefore(Long.MAX_VALUE);
            return last == 0
                    ? 1
                    : last
                            + table.parseValue(AuditRecord.parser(), records.get(last))
                                    .getItemsCount();
        }

        long countBytesAfter(long sequence) {
            return sequences
                    .longStream()
                    .filter(key -> key > sequence)
                    .map(key -> getSize(records.get(key)))
                    .sum();
        }

        /** Returns 0 if there is none. */
        long findSequenceBefore(long sequence) {
            int position = Arrays.binarySearch(sequences.elements(), 0, sequences.size(), sequence);
            int index = (position >= 0 ? position : -position - 1) - 1;
            return index < 0 ? 0 : sequences.getLong(index);
        }

        void appendRecord(long sequence, AuditRecord record) {
            ByteString bytes = record.toByteString();
            records.put(sequence, bytes);
            sequences.add(sequence);
            byteCount += getSize(bytes);
            writer.accept(table.createEncodedWrite(sequence, bytes));
            if (byteCount > maxBytes) {
                evictOldestRecords();
            }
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
    }
}
