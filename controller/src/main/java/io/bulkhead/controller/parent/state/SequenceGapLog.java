package io.bulkhead.controller.parent.state;

import com.google.protobuf.ByteString;
import io.bulkhead.protocol.SequenceGaps;
import io.bulkhead.replication.StoreContents;

/** Records the sequences that each leader skips, so that a reader of a lost log is told to discard its copy. */
public final class SequenceGapLog {
    /** Beyond this the oldest gaps are merged, which only resets more readers. */
    private static final int MAX_GAP_COUNT = 100;

    private static final long KEY = 1;

    private SequenceGapLog() {}

    /** Starts the revisions and sequences of {@code term}, and returns all gaps. Must precede {@link Counters#markCurrent}. */
    public static SequenceGaps startTerm(
            StoreContents store, LogBatch batch, Counters counters, long term, long wallTimeMs) {
        SequenceGaps.Builder gaps = LogBatch.parseValue(
                SequenceGaps.parser(), store.getTable(LogBatch.COUNTER_TABLE).getOrDefault(KEY, ByteString.EMPTY))
                .toBuilder();
        long start = counters.getSequence();
        if (counters.isRestored(term)) {
            // A reader at a position from before the backup may have listed a later change, or skipped ahead to one.
            gaps.clear();
            start = 0;
        }
        counters.skipLostRevisionsAndSequences(wallTimeMs);
        gaps.addGapsBuilder().setStart(start).setEnd(counters.getSequence());
        if (gaps.getGapsCount() > MAX_GAP_COUNT) {
            gaps.getGapsBuilder(1).setStart(gaps.getGaps(0).getStart());
            gaps.removeGaps(0);
        }
        SequenceGaps result = gaps.build();
        batch.put(LogBatch.COUNTER_TABLE, KEY, result);
        return result;
    }
}
