package io.bulkhead.controller.parent.api;

import io.bulkhead.model.FlowState;
import io.bulkhead.protocol.Connection;
import io.bulkhead.protocol.FlowFeed;
import io.bulkhead.protocol.FlowRecord;
import io.bulkhead.protocol.LeaderMessage;
import io.bulkhead.protocol.SequenceGaps;
import io.bulkhead.protocol.Sequences;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.BiConsumer;

/** The durable changes of flows in sequence order, compacted to each flow's latest, and the gateways that follow it. */
public final class ChangeFeed {
    private static final int MAX_RECORDS_PER_MESSAGE = 2_000;
    private static final int MAX_MESSAGES_PER_STEP = 16;
    private static final int MIN_COMPACTION_SIZE = 10_000;

    private static final class Cursor {
        long sequence;
        long purgedSequence;
        boolean needsReset;
        boolean hasGaps;

        /** The feed's sequence at the last reset. The subscriber has no flow that was deleted up to there. */
        long resetSequence;
    }

    private final Map<Connection<LeaderMessage>, Cursor> cursors = new LinkedHashMap<>();
    private final SequenceGaps gaps;
    private final BiConsumer<Runnable, Runnable> worker;
    private List<FlowRecord> records = new ArrayList<>();
    private long sequence;
    private long purgedSequence;
    private int compactionSize = MIN_COMPACTION_SIZE;

    /** @param worker runs a task on another thread, and then its callback on this one */
    public ChangeFeed(long sequence, SequenceGaps gaps, BiConsumer<Runnable, Runnable> worker) {
        this.worker = worker;
        this.sequence = sequence;
        this.gaps = gaps;
    }

    long getSequence() {
        return sequence;
    }

    public void append(List<FlowRecord> published, long newPurgedSequence) {
        records.addAll(published);
        purgedSequence = newPurgedSequence;
        if (!published.isEmpty()) {
            sequence = Math.max(sequence, published.get(published.size() - 1).getSequence());
        }
    }

    void subscribe(Connection<LeaderMessage> connection, long afterSequence) {
        Cursor cursor = new Cursor();
        cursor.needsReset = afterSequence == 0 || afterSequence > sequence || Sequences.isSkipped(gaps, afterSequence);
        cursor.sequence = afterSequence;
        cursors.put(connection, cursor);
    }

    void unsubscribe(Connection<LeaderMessage> connection) {
        cursors.remove(connection);
    }

    /**
     * Sends each subscriber what its connection takes, and returns whether one of them could take more. A busy parent makes few
     * steps, and every read waits for the gateway's copy, so one message for each step would not suffice.
     */
    public boolean sendChanges() {
        boolean hasMore = false;
        for (Map.Entry<Connection<LeaderMessage>, Cursor> entry : cursors.entrySet()) {
            Connection<LeaderMessage> connection = entry.getKey();
            Cursor cursor = entry.getValue();
            for (int count = 0; count < MAX_MESSAGES_PER_STEP && isBehind(cursor) && connection.isWritable(); count++) {
                connection.send(LeaderMessage.newBuilder()
                        .setFeed(advanceCursor(cursor))
                        .build());
            }
            hasMore |= isBehind(cursor) && connection.isWritable();
        }
        if (records.size() >= compactionSize) {
            startCompaction();
        }
        return hasMore;
    }

    private boolean isBehind(Cursor cursor) {
        return cursor.needsReset || cursor.sequence < sequence || cursor.purgedSequence < purgedSequence;
    }

    private FlowFeed advanceCursor(Cursor cursor) {
        // A subscriber behind a newly purged tombstone would never learn of that delete.
        boolean isReset = cursor.needsReset || Math.max(cursor.sequence, cursor.resetSequence) < purgedSequence;
        if (isReset) {
            // An earlier record of a deleted flow would stay in the mirror if its tombstone is dropped during the copy.
            setCompactedRecords(compactRecords(records, purgedSequence), records.size());
            cursor.resetSequence = sequence;
        }
        int fromIndex = isReset ? 0 : findIndexAfter(cursor.sequence);
        int toIndex = Math.min(records.size(), fromIndex + MAX_RECORDS_PER_MESSAGE);
        cursor.needsReset = false;
        cursor.purgedSequence = purgedSequence;
        cursor.sequence =
                toIndex == records.size() ? sequence : records.get(toIndex - 1).getSequence();
        FlowFeed.Builder feed = FlowFeed.newBuilder();
        if (!cursor.hasGaps) {
            cursor.hasGaps = true;
            feed.setGaps(gaps);
        }
        return feed.setReset(isReset)
                .addAllFlows(records.subList(fromIndex, toIndex))
                .setSequence(cursor.sequence)
                .setPurgedSequence(purgedSequence)
                .setHasMore(cursor.sequence < sequence)
                .build();
    }

    private int findIndexAfter(long afterSequence) {
        FlowRecord key = FlowRecord.newBuilder().setSequence(afterSequence + 1).build();
        int index = Collections.binarySearch(records, key, Comparator.comparingLong(FlowRecord::getSequence));
        return index >= 0 ? index : -index - 1;
    }

    /** A compaction reads the ID of each record, which would stall the controller for hundreds of milliseconds. */
    private void startCompaction() {
        compactionSize = Integer.MAX_VALUE;
        List<FlowRecord> original = records;
        List<FlowRecord> copy = new ArrayList<>(records);
        long copiedPurgedSequence = purgedSequence;
        List<FlowRecord> latest = new ArrayList<>();
        worker.accept(() -> latest.addAll(compactRecords(copy, copiedPurgedSequence)), () -> {
            if (records == original) {
                setCompactedRecords(latest, copy.size());
            }
        });
    }

    /** Replaces the first {@code replacedCount} records by {@code latest}. */
    private void setCompactedRecords(List<FlowRecord> latest, int replacedCount) {
        compactionSize = MIN_COMPACTION_SIZE + 3 * latest.size();
        latest.addAll(records.subList(replacedCount, records.size()));
        records = latest;
    }

    private static List<FlowRecord> compactRecords(List<FlowRecord> records, long purgedSequence) {
        Set<String> seenIds = new HashSet<>(records.size());
        List<FlowRecord> latest = new ArrayList<>();
        for (int index = records.size() - 1; index >= 0; index--) {
            FlowRecord record = records.get(index);
            boolean isPurged = record.getState() == FlowState.DELETED && record.getSequence() <= purgedSequence;
            if (seenIds.add(record.getSpec().getId()) && !isPurged) {
                latest.add(record);
            }
        }
        Collections.reverse(latest);
        return latest;
    }
}
