package io.bulkhead.protocol.allocation;

import io.bulkhead.protocol.LegAnswer;
import io.bulkhead.protocol.ReplyBatch;
import io.bulkhead.protocol.Report;
import java.util.HashMap;
import java.util.Map;

/** Collects the answers for a child's next report. */
public final class ReplyWriter {
    private static final class Entry {
        int index;
        int useCount = ReplyReader.MAX_ANSWER_USE_COUNT;
    }

    private ReplyBatch.Builder batch = ReplyBatch.newBuilder();
    private Map<LegAnswer, Entry> entries = new HashMap<>();
    private long lastRequestId;

    public void addReply(long requestId, LegAnswer answer) {
        Entry entry = entries.computeIfAbsent(answer, unused -> new Entry());
        if (entry.useCount == ReplyReader.MAX_ANSWER_USE_COUNT) {
            entry.index = batch.getAnswersCount();
            entry.useCount = 0;
            batch.addAnswers(answer);
        }
        entry.useCount++;
        batch.addRequestIdDeltas(requestId - lastRequestId).addAnswerIndexes(entry.index);
        lastRequestId = requestId;
    }

    /** Rounds {@code freeKbps} down to a power of two, so that the requests of a batch still get equal answers. */
    public static void setFreeKbps(LegAnswer.Builder answer, long freeKbps) {
        if (freeKbps < Integer.MAX_VALUE) {
            answer.setFreeKbps(Integer.highestOneBit((int) Math.max(0, freeKbps)));
        }
    }

    public boolean isEmpty() {
        return batch.getAnswerIndexesCount() == 0;
    }

    /** Moves the replies, if there are any, to {@code report}. */
    public void drainTo(Report.Builder report) {
        if (!isEmpty()) {
            report.addReplies(batch);
            clear();
        }
    }

    public void clear() {
        if (!isEmpty()) {
            batch = ReplyBatch.newBuilder();
            // Clearing a hash table costs its peak size, which a storm would leave large.
            entries = new HashMap<>();
            lastRequestId = 0;
        }
    }
}
