package io.bulkhead.controller.parent.access;

import com.google.common.collect.Iterables;
import com.google.common.collect.Lists;
import com.google.protobuf.ByteString;
import io.bulkhead.model.FlowSpecs;
import io.bulkhead.protocol.FlowHistory;
import io.bulkhead.protocol.FlowHistoryChanges;
import io.bulkhead.protocol.FlowHistoryChanges.Change;
import io.bulkhead.protocol.FlowRecord;
import io.bulkhead.protocol.PathRecord;
import io.bulkhead.replication.StoreContents;
import io.bulkhead.replication.Write;
import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.Consumer;

/**
 * The latest changes of each flow. While the controller is busy they are only appended to a logged queue, and merged into
 * the histories later, so a reroute storm rewrites no history.
 */
final class FlowHistories {
    static final int MAX_ENTRY_COUNT = 12;

    /** At one step per 10 ms, this writes 50,000 entries per second and delays no step by much. */
    private static final int ENTRIES_PER_STEP = 500;

    /** Above the 240,000 changes of loading 120,000 flows. A longer queue is written even while busy. */
    private static final int MAX_QUEUE_LENGTH = 300_000;

    private final Consumer<Write> writer;
    private final Long2ObjectMap<ByteString> histories;
    private final NavigableMap<Long, FlowHistoryChanges> queue = new TreeMap<>();
    private final List<Change> newChanges = new ArrayList<>();
    private int queueLength;
    private long lastQueueKey;

    FlowHistories(StoreContents contents, Consumer<Write> writer) {
        this.writer = writer;
        histories = new Long2ObjectOpenHashMap<>(AccessTable.HISTORIES.getEntries(contents));
        AccessTable.HISTORY_CHANGES
                .getEntries(contents)
                .forEach((key, bytes) ->
                        queueChanges(key, AccessTable.HISTORY_CHANGES.parseValue(FlowHistoryChanges.parser(), bytes)));
    }

    void addChange(FlowRecord flow, int sourceDomain) {
        newChanges.add(
                createChange(flow).setEntry(createEntry(flow, sourceDomain)).build());
    }

    void removeHistory(FlowRecord flow) {
        newChanges.add(createChange(flow).build());
    }

    private static Change.Builder createChange(FlowRecord flow) {
        return Change.newBuilder().setKey(computeKey(flow.getSpec().getId()));
    }

    /** Must run in the step that logs the changed flows. */
    void writeQueuedChanges(boolean isBusy) {
        int mergeCount = Math.max(queueLength - MAX_QUEUE_LENGTH, isBusy ? 0 : ENTRIES_PER_STEP);
        while (mergeCount > 0 && !queue.isEmpty()) {
            Map.Entry<Long, FlowHistoryChanges> oldest = queue.pollFirstEntry();
            oldest.getValue().getChangesList().forEach(this::mergeChange);
            writer.accept(AccessTable.HISTORY_CHANGES.createWrite(oldest.getKey(), null));
            queueLength -= oldest.getValue().getChangesCount();
            mergeCount -= oldest.getValue().getChangesCount();
        }
        // A positive count implies an empty queue.
        if (newChanges.size() <= mergeCount) {
            newChanges.forEach(this::mergeChange);
        } else {
            for (List<Change> part : Lists.partition(newChanges, ENTRIES_PER_STEP)) {
                FlowHistoryChanges changes =
                        FlowHistoryChanges.newBuilder().addAllChanges(part).build();
                queueChanges(lastQueueKey + 1, changes);
                writer.accept(AccessTable.HISTORY_CHANGES.createWrite(lastQueueKey, changes));
            }
        }
        newChanges.clear();
    }

    private void queueChanges(long key, FlowHistoryChanges changes) {
        queue.put(key, changes);
        queueLength += changes.getChangesCount();
        lastQueueKey = Math.max(lastQueueKey, key);
    }

    private void mergeChange(Change change) {
        long key = change.getKey();
        if (change.hasEntry()) {
            ByteString history = applyChange(loadHistory(key), change).toByteString();
            histories.put(key, history);
            writer.accept(AccessTable.HISTORIES.createEncodedWrite(key, history));
        } else {
            histories.remove(key);
            writer.accept(AccessTable.HISTORIES.createWrite(key, null));
        }
    }

    FlowHistory getHistory(String flowId) {
        long key = computeKey(flowId);
        FlowHistory history = loadHistory(key);
        for (Change change : Iterables.concat(
                Iterables.concat(Iterables.transform(queue.values(), FlowHistoryChanges::getChangesList)),
                newChanges)) {
            if (change.getKey() == key) {
                history = applyChange(history, change);
            }
        }
        return history;
    }

    private FlowHistory loadHistory(long key) {
        return AccessTable.HISTORIES.parseValue(FlowHistory.parser(), histories.getOrDefault(key, ByteString.EMPTY));
    }

    private static FlowHistory applyChange(FlowHistory history, Change change) {
        if (!change.hasEntry()) {
            return FlowHistory.getDefaultInstance();
        }
        List<FlowHistory.Entry> entries =
                Lists.transform(history.getEntriesList(), entry -> addLatencies(entry, change.getEntry()));
        return FlowHistory.newBuilder()
                .addAllEntries(entries.subList(Math.max(0, entries.size() + 1 - MAX_ENTRY_COUNT), entries.size()))
                .addEntries(change.getEntry())
                .build();
    }

    /** A path that was adopted after a loss of state has no latency until its inspection, which adds {@code later}. */
    private static FlowHistory.Entry addLatencies(FlowHistory.Entry entry, FlowHistory.Entry later) {
        FlowHistory.Entry result = entry;
        for (int index = 0; index < Math.min(entry.getPathsCount(), later.getPathsCount()); index++) {
            FlowHistory.Path path = entry.getPaths(index);
            if (path.getLatencyUs() == 0
                    && entry.getRevision() == later.getRevision()
                    && path.getLinksList().equals(later.getPaths(index).getLinksList())) {
                result = result.toBuilder()
                        .setPaths(index, later.getPaths(index))
                        .build();
            }
        }
        return result;
    }

    private static FlowHistory.Entry.Builder createEntry(FlowRecord flow, int sourceDomain) {
        FlowHistory.Entry.Builder entry = FlowHistory.Entry.newBuilder()
                .setChangedAtMs(flow.getChangedAtMs())
                .setRevision(flow.getRevision())
                .setState(flow.getState())
                .setCause(flow.getCause())
                .setIsDuplicated(FlowSpecs.isDuplicated(flow.getSpec()));
        if (flow.hasRefusal()) {
            entry.setRefusal(flow.getRefusal());
        }
        for (PathRecord path : flow.getPathsList()) {
            entry.addPaths(FlowHistory.Path.newBuilder()
                    .setLatencyUs(path.getLatencyUs())
                    .addAllLinks(path.getRoute().getLinksList()));
            if (path.getRoute().getLinksCount() == 0) {
                entry.setSourceDomain(sourceDomain);
            }
        }
        return entry;
    }

    /** 64-bit FNV-1a. Among a million IDs, the probability of a collision is 3e-8. */
    private static long computeKey(String flowId) {
        long hash = 0xcbf29ce484222325L;
        for (int index = 0; index < flowId.length(); index++) {
            hash = (hash ^ flowId.charAt(index)) * 0x100000001b3L;
        }
        return hash;
    }
}
