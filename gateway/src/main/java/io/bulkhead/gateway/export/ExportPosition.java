package io.bulkhead.gateway.export;

import io.bulkhead.protocol.AuditPage;
import io.bulkhead.protocol.ExportPage;

/**
 * How far a destination has confirmed one of the parent's logs.
 *
 * @param sequence of the last record that was read, or 0
 * @param hash of that record
 * @param timeMs of the last record that was sent
 * @param expectedSequence of the record after that one, or 0
 * @param minTimeMs earlier records are not sent
 * @param parentLostAtMs not 0 if the destination may have a {@code parent_unreachable} alarm that is not cleared
 */
record ExportPosition(
        long sequence, int hash, long timeMs, long expectedSequence, long minTimeMs, long parentLostAtMs) {
    static final ExportPosition START = new ExportPosition(0, 0, 0, 0, 0, 0);

    /** Covers the clocks of different gateways, which give failed logins their times. */
    private static final long REWIND_MARGIN_MS = 60_000;

    /** Returns whether {@code page} continues the log that this position is in. */
    boolean isContinuedBy(ExportPage page) {
        return sequence == 0 || (page.hasPreviousHash() && page.getPreviousHash() == hash);
    }

    /** For a log that has evicted or lost the last record. Its sequences may then have been issued again. */
    ExportPosition rewind() {
        return new ExportPosition(0, 0, timeMs, expectedSequence, timeMs - REWIND_MARGIN_MS, parentLostAtMs);
    }

    ExportPosition skipRecord(AuditPage.Entry entry) {
        return new ExportPosition(
                entry.getSequence(), entry.getRecord().hashCode(), timeMs, expectedSequence, minTimeMs, parentLostAtMs);
    }

    /** All later records are sent, whatever their time. */
    ExportPosition passRecord(AuditPage.Entry entry, long recordTimeMs, int eventCount) {
        return new ExportPosition(
                entry.getSequence(),
                entry.getRecord().hashCode(),
                recordTimeMs,
                entry.getSequence() + eventCount,
                0,
                parentLostAtMs);
    }

    ExportPosition withParentLostAtMs(long value) {
        return new ExportPosition(sequence, hash, timeMs, expectedSequence, minTimeMs, value);
    }
}
