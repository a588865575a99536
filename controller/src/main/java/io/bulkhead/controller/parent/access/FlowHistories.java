package io.bulkhead.controller.parent.access;

import com.google.protobuf.ByteString;
import io.bulkhead.protocol.FlowHistory;
import io.bulkhead.protocol.FlowRecord;
import io.bulkhead.replication.StoreContents;
import io.bulkhead.replication.Write;
import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.function.Consumer;

/**
 * The latest changes of each flow. They are queued, and written only while the controller is not busy, so a reroute
 * storm pays one queue insertion per change. A leader that fails loses the entries that are still queued.
 */
final class FlowHistories {
    static final int MAX_ENTRY_COUNT = 12;

    /** At one step per 10 ms, this writes 50,000 entries per second and delays no step by much. */
    private static final int ENTRIES_PER_STEP = 500;

    /** Above the 240,000 changes of loading 120,000 flows. A longer queue is written even while busy. */
    private static final int MAX_QUEUE_LENGTH = 300_000;

    /** A published record, or the end of a flow's history if {@code isRemoval}. */
    private record Change(FlowRecord flow, boolean isRemoval) {}

    private final Consumer<Write> writer;
    private final Long2ObjectMap<ByteString> histories;
    private final Deque<Change> queue = new ArrayDeque<>();

    FlowHistories(StoreContents contents, Consumer<Write> writer) {
        this.writer = writer;
        histories = new Long2ObjectOpenHashMap<>(AccessTable.HISTORIES.getEntries(contents));
    }

    void addChange(FlowRecord flow) {
        queue.add(new Change(flow, false));
    }

    void removeHistory(FlowRecord flow) {
        queue.add(new Change(flow, true));
    }

    void writeQueuedChanges(boolean isBusy) {
        int writeCount = Math.max(queue.size() - MAX_QUEUE_LENGTH, isBusy ? 0 : ENTRIES_PER_STEP);
        for (; writeCount > 0 && !queue.isEmpty(); writeCount--) {
            Change change = queue.remove();
            long key = computeKey(change.flow().getSpec().getId());
            if (change.isRemoval()) {
                histories.remove(key);
                writer.accept(AccessTable.HISTORIES.createWrite(key, null));
            } else {
                ByteString history =
                        appendEntry(loadHistory(key), change.flow()).toByteString();
                histories.put(key, history);
                writer.accept(AccessTable.HISTORIES.createEncodedWrite(key, history));
            }
        }
    }

    FlowHistory getHistory(String flowId) {
        FlowHistory history = loadHistory(computeKey(flowId));
        for (Change change : queue) {
            if (change.flow().getSpec().getId().equals(flowId)) {
                history = change.isRemoval() ? FlowHistory.getDefaultInstance() : appendEntry(history, change.flow());
            }
        }
        return history;
    }

    private FlowHistory loadHistory(long key) {
        return AccessTable.HISTORIES.parseValue(FlowHistory.parser(), histories.getOrDefault(key, ByteString.EMPTY));
    }

    private static FlowHistory appendEntry(FlowHistory history, FlowRecord flow) {
        List<FlowHistory.Entry> entries = history.getEntriesList();
        FlowHistory.Builder extended = FlowHistory.newBuilder()
                .addAllEntries(entries.subList(Math.max(0, entries.size() + 1 - MAX_ENTRY_COUNT), entries.size()));
        FlowHistory.Entry.Builder entry = FlowHistory.Entry.newBuilder()
                .setChangedAtMs(flow.getChangedAtMs())
                .setRevision(flow.getRevision())
                .setState(flow.getState())
                .setCause(flow.getCause());
        if (flow.hasRefusal()) {
            entry.setRefusal(flow.getRefusal());
        }
        flow.getPathsList()
                .forEach(path -> entry.addPaths(FlowHistory.Path.newBuilder()
                        .setLatencyUs(path.getLatencyUs())
                        .addAllLinks(path.getRoute().getLinksList())));
        return extended.addEntries(entry).build();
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
