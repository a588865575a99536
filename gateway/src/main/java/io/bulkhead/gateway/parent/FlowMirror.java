package io.bulkhead.gateway.parent;

import io.bulkhead.model.FlowState;
import io.bulkhead.model.Receivers;
import io.bulkhead.protocol.FlowAnnotation;
import io.bulkhead.protocol.FlowFeed;
import io.bulkhead.protocol.FlowHealth;
import io.bulkhead.protocol.FlowRecord;
import io.bulkhead.protocol.SequenceGaps;
import io.bulkhead.protocol.Sequences;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** The latest record of every flow, indexed by ID and by sequence. Only the gateway's event loop uses it. */
public final class FlowMirror {
    public interface Listener {
        /** Follows the application of {@code flows}. */
        default void onFlowsChanged(List<FlowRecord> flows) {}

        /** Is called for each record, during its application. {@code previous} is null for a flow that the mirror lacked. */
        default void onFlowReplaced(@Nullable FlowRecord previous, FlowRecord flow) {}

        /** All flows are discarded. A copy follows. */
        default void onCleared() {}

        /** A reader that has not reached {@code sequence} has missed a change that the mirror no longer has. */
        default void onChangesLost(long sequence) {}
    }

    private static final int MIN_COMPACTION_SIZE = 1024;

    /** The indexes share one slot per flow, so that a change to a known flow costs one hash lookup. */
    private static final class Slot {
        FlowRecord record;
        boolean isPurged;

        Slot(FlowRecord record) {
            this.record = record;
        }
    }

    private record LogEntry(long sequence, Slot slot) {
        boolean isCurrent() {
            return !slot.isPurged && slot.record.getSequence() == sequence;
        }
    }

    private final Map<String, Slot> slots = new HashMap<>();
    private final NavigableMap<String, Slot> sortedSlots = new TreeMap<>();
    private final JoinedFlows joinedFlows = new JoinedFlows();
    private final List<LogEntry> log = new ArrayList<>();
    private final Deque<LogEntry> deletions = new ArrayDeque<>();
    private final int[] stateCounts = new int[FlowState.values().length];
    private final int[] healthCounts = new int[FlowHealths.LEVELS.size()];
    private final List<Listener> listeners = new ArrayList<>();
    private SequenceGaps gaps = SequenceGaps.getDefaultInstance();
    private long sequence;
    private long purgedSequence;
    private boolean hasMore;

    public void addListener(Listener listener) {
        listeners.add(listener);
    }

    public long getSequence() {
        return sequence;
    }

    /** Returns whether the records after {@code afterSequence} bring a reader at that sequence up to date. One at 0 may have a part of a copy. */
    public boolean canResume(long afterSequence) {
        return afterSequence > 0
                && afterSequence >= purgedSequence
                && afterSequence <= sequence
                && !Sequences.isSkipped(gaps, afterSequence);
    }

    public int getFlowCount(FlowState state) {
        return stateCounts[state.getNumber()];
    }

    /** Includes deleted flows. */
    public int getRecordCount() {
        return slots.size();
    }

    /** Leaves out deleted flows. */
    public int getFlowCount(FlowHealth.Level level) {
        return healthCounts[level.getNumber()];
    }

    /** Returns the records that the parent stores for {@code flow}: those of its receivers, or its own. */
    public static List<FlowRecord> listParts(FlowRecord flow) {
        return flow.getReceiversCount() == 0 ? List.of(flow) : flow.getReceiversList();
    }

    public @Nullable FlowRecord findFlow(String id) {
        Slot slot = slots.get(id);
        return slot == null ? null : slot.record;
    }

    /** Returns the first {@code limit} flows after {@code afterId} that pass {@code filter}, in order of ID. */
    public List<FlowRecord> listFlows(String afterId, Predicate<FlowRecord> filter, int limit) {
        List<FlowRecord> flows = new ArrayList<>();
        for (Slot slot : sortedSlots.tailMap(afterId, false).values()) {
            if (flows.size() == limit) {
                break;
            }
            if (filter.test(slot.record)) {
                flows.add(slot.record);
            }
        }
        return flows;
    }

    /** Returns the first {@code limit} flows that last changed after {@code afterSequence}, in order of sequence. */
    public List<FlowRecord> listChanges(long afterSequence, int limit) {
        List<FlowRecord> flows = new ArrayList<>();
        for (int index = findLogIndexAfter(afterSequence); index < log.size() && flows.size() < limit; index++) {
            LogEntry entry = log.get(index);
            if (entry.isCurrent()) {
                flows.add(entry.slot().record);
            }
        }
        return flows;
    }

    /** Returns whether every flow is at least as new as it was at {@code requiredSequence}. */
    public boolean hasReached(long requiredSequence) {
        return !hasMore && sequence >= requiredSequence;
    }

    void applyFeed(FlowFeed feed) {
        if (feed.getReset()) {
            clear();
        }
        if (feed.hasGaps()) {
            gaps = feed.getGaps();
        }
        List<FlowRecord> changed = new ArrayList<>(feed.getFlowsCount());
        for (FlowRecord flow : feed.getFlowsList()) {
            FlowRecord record =
                    flow.getSequence() > sequence ? joinRecord(applyDeliveryRefusal(mergeAnnotation(flow))) : null;
            if (record != null) {
                applyRecord(record);
                changed.add(record);
            }
        }
        sequence = Math.max(sequence, feed.getSequence());
        hasMore = feed.getHasMore();
        listeners.forEach(listener -> listener.onFlowsChanged(changed));
        purgeDeletions(feed.getPurgedSequence());
        if (log.size() > 2 * slots.size() + MIN_COMPACTION_SIZE) {
            log.removeIf(entry -> !entry.isCurrent());
        }
    }

    void clear() {
        slots.clear();
        sortedSlots.clear();
        log.clear();
        deletions.clear();
        joinedFlows.clear();
        Arrays.fill(stateCounts, 0);
        Arrays.fill(healthCounts, 0);
        sequence = 0;
        purgedSequence = 0;
        listeners.forEach(Listener::onCleared);
        listeners.forEach(listener -> listener.onChangesLost(Long.MAX_VALUE));
    }

    private static FlowRecord mergeAnnotation(FlowRecord flow) {
        if (!flow.hasAnnotation()) {
            return flow;
        }
        FlowAnnotation annotation = flow.getAnnotation();
        return flow.toBuilder()
                .setSpec(flow.getSpec().toBuilder().setDescription(annotation.getDescription()))
                .setRevision(Math.max(flow.getRevision(), annotation.getRevision()))
                .clearAnnotation()
                .build();
    }

    private static FlowRecord applyDeliveryRefusal(FlowRecord flow) {
        return flow.getState() == FlowState.INSTALLED && flow.hasDeliveryRefusal()
                ? flow.toBuilder()
                        .setState(FlowState.REFUSED)
                        .setRefusal(flow.getDeliveryRefusal())
                        .build()
                : flow;
    }

    private @Nullable FlowRecord joinRecord(FlowRecord flow) {
        return joinedFlows.isPart(flow)
                ? joinedFlows.addPart(
                        flow, findFlow(Receivers.getRequestId(flow.getSpec().getId())))
                : flow;
    }

    private void applyRecord(FlowRecord record) {
        String id = record.getSpec().getId();
        Slot slot = slots.get(id);
        for (Listener listener : listeners) {
            listener.onFlowReplaced(slot == null ? null : slot.record, record);
        }
        if (slot == null) {
            slot = new Slot(record);
            slots.put(id, slot);
            sortedSlots.put(id, slot);
        } else {
            adjustCounts(slot.record, -1);
            slot.record = record;
        }
        adjustCounts(record, 1);
        sequence = record.getSequence();
        LogEntry entry = new LogEntry(sequence, slot);
        log.add(entry);
        if (record.getState() == FlowState.DELETED) {
            deletions.add(entry);
        }
    }

    private void adjustCounts(FlowRecord record, int increment) {
        stateCounts[record.getState().getNumber()] += increment;
        if (record.getState() != FlowState.DELETED) {
            healthCounts[FlowHealths.computeHealth(record).getLevelValue()] += increment;
        }
    }

    private void purgeDeletions(long throughSequence) {
        purgedSequence = Math.max(purgedSequence, throughSequence);
        joinedFlows.purgeDeletions(purgedSequence);
        while (!deletions.isEmpty() && deletions.getFirst().sequence() <= purgedSequence) {
            LogEntry entry = deletions.removeFirst();
            if (entry.isCurrent()) {
                String id = entry.slot().record.getSpec().getId();
                entry.slot().isPurged = true;
                slots.remove(id);
                sortedSlots.remove(id);
                stateCounts[FlowState.DELETED.getNumber()]--;
                listeners.forEach(listener -> listener.onChangesLost(entry.sequence()));
            }
        }
    }

    private int findLogIndexAfter(long afterSequence) {
        int low = 0;
        int high = log.size();
        while (low < high) {
            int middle = (low + high) >>> 1;
            if (log.get(middle).sequence() <= afterSequence) {
                low = middle + 1;
            } else {
                high = middle;
            }
        }
        return low;
    }
}
