package io.bulkhead.controller.parent.access;

import com.google.common.base.Suppliers;
import com.google.common.collect.Lists;
import com.google.protobuf.ByteString;
import com.google.protobuf.CodedInputStream;
import com.google.protobuf.CodedOutputStream;
import com.google.protobuf.UnsafeByteOperations;
import io.bulkhead.model.FlowLimits;
import io.bulkhead.model.FlowSpec;
import io.bulkhead.model.FlowState;
import io.bulkhead.model.Receivers;
import io.bulkhead.protocol.FlowHistory;
import io.bulkhead.protocol.FlowHistoryChanges;
import io.bulkhead.protocol.FlowHistoryChanges.Change;
import io.bulkhead.protocol.FlowRecord;
import io.bulkhead.protocol.PathRecord;
import io.bulkhead.protocol.PathRecords;
import io.bulkhead.protocol.RouteRecord;
import io.bulkhead.replication.StoreContents;
import io.bulkhead.replication.Write;
import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongList;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.LongFunction;
import java.util.function.Supplier;
import java.util.stream.Stream;

/**
 * The latest changes of each flow. While the controller is busy they are only appended to a logged queue, and merged into
 * the histories later, so a reroute storm rewrites no history.
 *
 * <p>A receiver's change is also in the history of its request, which outlasts the receiver. Those of other receivers would soon
 * displace it there, so an omitted receiver's entries are also copied to the next key, which no other change rewrites.
 */
final class FlowHistories {
    static final int MAX_ENTRY_COUNT = 12;

    /** About 90 entries. It fits in the second flow's heap that a stream is charged. */
    private static final int MAX_FORMER_RECEIVER_BYTES = 4_096;

    /** At one step per 10 ms, this writes 50,000 entries per second and delays no step by much. */
    private static final int ENTRIES_PER_STEP = 500;

    /** Above the 240,000 changes of loading 120,000 flows. A longer queue is written even while busy. */
    private static final int MAX_QUEUE_LENGTH = 300_000;

    /** Decoded, a change takes ten times the memory. */
    private record EncodedChanges(ByteString bytes, LongList historyKeys) {
        static EncodedChanges encodeChanges(List<Change> changes) {
            return new EncodedChanges(
                    FlowHistoryChanges.newBuilder()
                            .addAllChanges(changes)
                            .build()
                            .toByteString(),
                    changes);
        }

        EncodedChanges(ByteString bytes, List<Change> changes) {
            this(bytes, LongList.of(changes.stream().mapToLong(Change::getKey).toArray()));
        }

        List<Change> decodeChanges() {
            return AccessTable.HISTORY_CHANGES
                    .parseValue(FlowHistoryChanges.parser(), bytes)
                    .getChangesList();
        }
    }

    /** One write of the queue. The first thread that needs its changes encodes them. */
    private record QueueEntry(int changeCount, Supplier<EncodedChanges> changes) {}

    private final Consumer<Write> writer;
    private final Long2ObjectMap<ByteString> histories;
    private final NavigableMap<Long, QueueEntry> queue = new TreeMap<>();

    /** Each reads only immutable records, so any thread may call it. */
    private List<Supplier<List<Change>>> newChanges = new ArrayList<>();

    private int maxQueueLength = MAX_QUEUE_LENGTH;
    private int queueLength;
    private long lastQueueKey;

    FlowHistories(StoreContents contents, Consumer<Write> writer) {
        this.writer = writer;
        histories = new Long2ObjectOpenHashMap<>(AccessTable.HISTORIES.getEntries(contents));
        AccessTable.HISTORY_CHANGES.getEntries(contents).forEach((key, bytes) -> {
            EncodedChanges stored = new EncodedChanges(
                    bytes,
                    AccessTable.HISTORY_CHANGES
                            .parseValue(FlowHistoryChanges.parser(), bytes)
                            .getChangesList());
            queueChanges(key, new QueueEntry(stored.historyKeys().size(), () -> stored));
        });
    }

    void scaleLimit(int maxFlowCount) {
        maxQueueLength = (int) FlowLimits.scaleParentBuffer(MAX_QUEUE_LENGTH, maxFlowCount);
    }

    void addChange(FlowRecord flow, int sourceDomain) {
        newChanges.add(() -> listAdditions(flow, sourceDomain));
    }

    private static List<Change> listAdditions(FlowRecord flow, int sourceDomain) {
        String id = flow.getSpec().getId();
        Change own = createChange(id).setEntry(createEntry(flow, sourceDomain)).build();
        if (!Receivers.isReceiverId(id)) {
            return List.of(own);
        }
        Change.Builder shared = createChange(Receivers.getRequestId(id)).setEntry(own.getEntry());
        if (flow.getState() == FlowState.DELETED && Receivers.isOmitted(flow.getSpec())) {
            shared.setFormerReceiverKey(own.getKey());
        }
        return List.of(own, shared.build());
    }

    void removeHistory(FlowRecord flow) {
        String id = flow.getSpec().getId();
        if (Receivers.isReceiverId(id)) {
            newChanges.add(() -> List.of(createChange(id).build()));
        }
        if (!Receivers.isOmitted(flow.getSpec())) {
            newChanges.add(() -> List.of(createChange(Receivers.getRequestId(id))
                    .setDeletedRevision(flow.getRevision())
                    .build()));
        }
    }

    private static Change.Builder createChange(String id) {
        return Change.newBuilder().setKey(computeKey(id));
    }

    /** Must run in the step that logs the changed flows. */
    void writeQueuedChanges(boolean isBusy) {
        int mergeCount = Math.max(queueLength - maxQueueLength, isBusy ? 0 : ENTRIES_PER_STEP);
        while (mergeCount > 0 && !queue.isEmpty()) {
            Map.Entry<Long, QueueEntry> oldest = queue.pollFirstEntry();
            oldest.getValue().changes().get().decodeChanges().forEach(this::mergeChange);
            writer.accept(AccessTable.HISTORY_CHANGES.createWrite(oldest.getKey(), null));
            queueLength -= oldest.getValue().changeCount();
            mergeCount -= oldest.getValue().changeCount();
        }
        // A positive count implies an empty queue.
        if (newChanges.size() <= mergeCount) {
            buildChanges(newChanges).forEach(this::mergeChange);
        } else {
            Lists.partition(newChanges, ENTRIES_PER_STEP).forEach(this::queueNewChanges);
        }
        newChanges = new ArrayList<>();
    }

    /** The thread that encodes the log builds them, so a storm's histories cost the controller's thread nearly nothing. */
    private void queueNewChanges(List<Supplier<List<Change>>> part) {
        Supplier<EncodedChanges> encoded = Suppliers.memoize(() -> EncodedChanges.encodeChanges(buildChanges(part)));
        queueChanges(lastQueueKey + 1, new QueueEntry(part.size(), encoded));
        writer.accept(AccessTable.HISTORY_CHANGES.createWrite(
                lastQueueKey, new EncodedMessage(() -> encoded.get().bytes())));
    }

    private static List<Change> buildChanges(List<Supplier<List<Change>>> suppliers) {
        List<Change> changes = new ArrayList<>(suppliers.size());
        suppliers.forEach(supplier -> changes.addAll(supplier.get()));
        return changes;
    }

    private void queueChanges(long key, QueueEntry entry) {
        queue.put(key, entry);
        queueLength += entry.changeCount();
        lastQueueKey = Math.max(lastQueueKey, key);
    }

    private void mergeChange(Change change) {
        applyChange(change, key -> histories.getOrDefault(key, ByteString.EMPTY), this::storeHistory);
    }

    private void storeHistory(long key, ByteString history) {
        if (!history.isEmpty()) {
            histories.put(key, history);
            writer.accept(AccessTable.HISTORIES.createEncodedWrite(key, history));
        } else if (histories.remove(key) != null) {
            writer.accept(AccessTable.HISTORIES.createWrite(key, null));
        }
    }

    private static void applyChange(
            Change change, LongFunction<ByteString> reader, BiConsumer<Long, ByteString> store) {
        long key = change.getKey();
        ByteString history = applyChange(reader.apply(key), change);
        store.accept(key, history);
        if (history.isEmpty()) {
            store.accept(key + 1, history);
        } else if (change.hasFormerReceiverKey()) {
            store.accept(
                    key + 1, addFormerReceiver(reader.apply(key + 1), reader.apply(change.getFormerReceiverKey())));
        }
    }

    private static ByteString addFormerReceiver(ByteString formerHistory, ByteString receiverHistory) {
        FlowHistory.Builder joined = FlowHistory.newBuilder()
                .addAllEntries(new LinkedHashSet<>(parseEntries(formerHistory.concat(receiverHistory))));
        while (joined.build().getSerializedSize() > MAX_FORMER_RECEIVER_BYTES) {
            joined.removeEntries(0);
        }
        return joined.build().toByteString();
    }

    private static ByteString applyChange(ByteString history, Change change) {
        if (change.hasEntry()) {
            return appendEntry(history, change.getEntry());
        }
        // A later put may have given the request's ID to other receivers.
        boolean isInUse = change.getDeletedRevision() != 0
                && parseEntries(history).stream().anyMatch(entry -> entry.getRevision() > change.getDeletedRevision());
        return isInUse ? history : ByteString.EMPTY;
    }

    private static List<FlowHistory.Entry> parseEntries(ByteString history) {
        return AccessTable.HISTORIES.parseValue(FlowHistory.parser(), history).getEntriesList();
    }

    /** Returns the changes of {@code keys} that are not merged yet. */
    private List<Change> listQueuedChanges(Set<Long> keys) {
        return Stream.concat(
                        queue.values().stream()
                                .map(entry -> entry.changes().get())
                                .filter(changes ->
                                        changes.historyKeys().longStream().anyMatch(keys::contains))
                                .flatMap(changes -> changes.decodeChanges().stream()),
                        buildChanges(newChanges).stream())
                .filter(change -> keys.contains(change.getKey()))
                .toList();
    }

    private List<FlowHistory.Entry> readEntries(long key) {
        Set<Long> keys = new LongOpenHashSet(new long[] {key});
        List<Change> changes = listQueuedChanges(keys);
        changes.stream()
                .filter(Change::hasFormerReceiverKey)
                .forEach(change -> keys.add(change.getFormerReceiverKey()));
        Map<Long, ByteString> changed = new HashMap<>();
        LongFunction<ByteString> reader =
                other -> changed.getOrDefault(other, histories.getOrDefault(other, ByteString.EMPTY));
        (keys.size() == 1 ? changes : listQueuedChanges(keys))
                .forEach(change -> applyChange(change, reader, changed::put));
        ByteString formerHistory = reader.apply(key + 1);
        List<FlowHistory.Entry> entries = parseEntries(formerHistory.concat(reader.apply(key)));
        return formerHistory.isEmpty()
                ? entries
                : entries.stream()
                        .distinct()
                        .sorted(Comparator.comparingLong(FlowHistory.Entry::getChangedAtMs)
                                .thenComparingLong(FlowHistory.Entry::getRevision))
                        .toList();
    }

    FlowHistory getHistory(String flowId) {
        List<FlowHistory.Entry> entries = new ArrayList<>();
        for (FlowHistory.Entry later : readEntries(computeKey(flowId))) {
            entries.replaceAll(entry -> addLatencies(entry, later));
            entries.add(later);
        }
        return FlowHistory.newBuilder().addAllEntries(entries).build();
    }

    /** An encoded history is a sequence of encoded entries, so none is decoded. The oldest is dropped from a full one. */
    private static ByteString appendEntry(ByteString history, FlowHistory.Entry entry) {
        try {
            CodedInputStream input = history.newCodedInput();
            int entryCount = 0;
            int firstEntrySize = 0;
            while (!input.isAtEnd()) {
                input.skipField(input.readTag());
                firstEntrySize = entryCount++ == 0 ? input.getTotalBytesRead() : firstEntrySize;
            }
            ByteString kept = history.substring(entryCount < MAX_ENTRY_COUNT ? 0 : firstEntrySize);
            byte[] bytes = new byte
                    [kept.size() + CodedOutputStream.computeMessageSize(FlowHistory.ENTRIES_FIELD_NUMBER, entry)];
            kept.copyTo(bytes, 0);
            CodedOutputStream.newInstance(bytes, kept.size(), bytes.length - kept.size())
                    .writeMessage(FlowHistory.ENTRIES_FIELD_NUMBER, entry);
            return UnsafeByteOperations.unsafeWrap(bytes);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    /** A path that was adopted after a loss of state has no latency until its inspection, which adds {@code later}. */
    private static FlowHistory.Entry addLatencies(FlowHistory.Entry entry, FlowHistory.Entry later) {
        FlowHistory.Entry result = entry;
        for (int index = 0; index < Math.min(entry.getPathsCount(), later.getPathsCount()); index++) {
            FlowHistory.Path path = entry.getPaths(index);
            if (path.getLatencyUs() == 0
                    && entry.getRevision() == later.getRevision()
                    && entry.getDestination().equals(later.getDestination())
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
                .setIsDuplicated(PathRecords.getPolicy(flow.getPathsList(), flow.getSpec())
                        .getIsDuplicated());
        FlowSpec spec = flow.getSpec();
        if (spec.getDestinationsCount() > 0 || Receivers.isReceiverId(spec.getId())) {
            entry.setDestination(spec.getDestination());
        }
        if (flow.hasRefusal()) {
            entry.setRefusal(flow.getRefusal());
        }
        for (PathRecord path : flow.getPathsList()) {
            RouteRecord route = path.getRoute();
            FlowHistory.Path.Builder entryPath = FlowHistory.Path.newBuilder().setLatencyUs(path.getLatencyUs());
            for (int index = 0; index < route.getLinksCount(); index++) {
                entryPath.addLinks(route.getLinks(index));
            }
            entry.addPaths(entryPath);
            if (route.getLinksCount() == 0) {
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
