package io.bulkhead.controller.parent.access;

import com.google.protobuf.ByteString;
import com.google.protobuf.UInt64Value;
import io.bulkhead.protocol.Alarm;
import io.bulkhead.protocol.AuditPage;
import io.bulkhead.protocol.AuditRecord;
import io.bulkhead.protocol.ExportPage;
import io.bulkhead.protocol.Outcome;
import io.bulkhead.replication.StoreContents;
import io.bulkhead.replication.Write;
import java.util.List;
import java.util.function.Consumer;

/**
 * Who changed what, and who failed to log in. The two kinds share one sequence but have separate size limits, so
 * that failed logins cannot evict the record of a change.
 */
final class AuditLog {

    static final long MAX_FAILURE_BYTES = 2 << 20;

    private final RecordLog changes;
    private final RecordLog failures;
    private final Consumer<Write> writer;
    private long nextSequence;
    private long archivedSequence;

    /** Of the changes after {@link #archivedSequence}, including those that were evicted in this generation. */
    private long unarchivedByteCount;

    AuditLog(StoreContents contents, Consumer<Write> writer, long maxChangeBytes) {
        changes = new RecordLog(AccessTable.AUDIT_CHANGES, maxChangeBytes, contents, writer);
        failures = new RecordLog(AccessTable.AUDIT_FAILURES, MAX_FAILURE_BYTES, contents, writer);
        nextSequence = computeNextSequence();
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
        if (unarchivedByteCount < changes.getMaxBytes() / 2) {
            return List.of();
        }
        return List.of(Alarm.newBuilder()
                .setKind("audit_log_unarchived")
                .setSubject("parent")
                .setDetail(
                        "over half of the audit log's " + (changes.getMaxBytes() >> 20)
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
        return AuditPage.newBuilder()
                .setArchivedSequence(archivedSequence)
                .addAllEntries(RecordLog.readBackwards(List.of(changes, failures), beforeSequence))
                .build();
    }

    ExportPage readExport(long afterSequence) {
        return RecordLog.readForwards(List.of(changes, failures), afterSequence);
    }

    private void appendRecord(RecordLog log, AuditRecord record) {
        if (record.getItemsCount() > 0) {
            log.appendRecord(nextSequence, record);
            nextSequence += record.getItemsCount();
        }
    }

    private long computeNextSequence() {
        long lastSequence = Math.max(changes.getLastSequence(), failures.getLastSequence());
        ByteString last = RecordLog.findRecord(List.of(changes, failures), lastSequence);
        return last == null
                ? 1
                : lastSequence
                        + AccessTable.AUDIT_CHANGES
                                .parseValue(AuditRecord.parser(), last)
                                .getItemsCount();
    }
}
