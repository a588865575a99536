package io.bulkhead.lab.run;

import io.bulkhead.client.Flow;
import io.bulkhead.client.FlowEvent;
import io.bulkhead.client.FlowEventListener;
import io.bulkhead.lab.dataplane.LabClock;
import io.bulkhead.lab.evidence.StateRecord;
import io.bulkhead.model.EnumNames;
import io.bulkhead.model.FlowState;
import io.bulkhead.model.Receivers;
import io.bulkhead.model.RefusalReason;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The flow states that the client sees, each with its arrival time. Refusals are timed here, so an event costs one
 * small object, and formatting waits until the run is over. Thread-safe.
 */
final class StateLog implements FlowEventListener {
    private record Entry(
            long timeNs,
            String flowId,
            long revision,
            FlowState state,
            @Nullable RefusalReason reason,
            List<Entry> receivers) {
        Entry createReceiver(String destination, FlowState receiverState, @Nullable RefusalReason receiverReason) {
            return new Entry(
                    timeNs,
                    Receivers.getFlowId(flowId, destination),
                    revision,
                    receiverState,
                    receiverReason,
                    List.of());
        }

        Entry withReceivers(Stream<Entry> newReceivers) {
            return new Entry(timeNs, flowId, revision, state, reason, newReceivers.toList());
        }

        /** Returns the states that the evidence has for this one. */
        List<Entry> listFlows() {
            return receivers.isEmpty() ? List.of(this) : receivers;
        }
    }

    private final List<Entry> entries = new ArrayList<>();
    private final Set<String> resolvedFlowIds = new HashSet<>();
    private final long creationTimeNs = LabClock.getTimeNs();
    private int indexedEntryCount;
    private @Nullable Set<String> changedFlowIds;
    private @Nullable IOException failure;

    @Override
    public synchronized void onEvent(FlowEvent event) {
        Entry entry =
                new Entry(LabClock.getTimeNs(), event.id(), event.revision(), event.state(), event.reason(), List.of());
        entries.add(
                event.receivers().isEmpty()
                        ? entry
                        : entry.withReceivers(event.receivers().stream()
                                .map(each -> entry.createReceiver(each.destination(), each.state(), each.reason()))));
        if (changedFlowIds != null) {
            changedFlowIds.add(event.id());
        }
    }

    synchronized void trackChanges() {
        changedFlowIds = new HashSet<>();
    }

    /** Returns the flows that have had an event since {@link #trackChanges}. */
    synchronized List<String> copyChangedFlowIds() {
        return changedFlowIds == null ? List.of() : List.copyOf(changedFlowIds);
    }

    @Override
    public synchronized void onFailure(IOException failure) {
        this.failure = failure;
    }

    /** A listing is a snapshot that may take seconds to arrive, so an event since its start may be newer than its row. */
    synchronized void recordListedFlow(Flow flow) {
        if (changedFlowIds == null || !changedFlowIds.contains(flow.id())) {
            recordFlow(flow);
        }
    }

    synchronized void recordFlow(Flow flow) {
        Entry entry =
                new Entry(LabClock.getTimeNs(), flow.id(), flow.revision(), flow.state(), flow.reason(), List.of());
        entries.add(entry.withReceivers(flow.receivers().stream()
                .map(each -> entry.createReceiver(each.destination(), each.state(), each.reason()))));
    }

    /** Returns the number of flows that were last seen installed or refused. */
    synchronized int countResolvedFlows() throws IOException {
        checkStream();
        for (; indexedEntryCount < entries.size(); indexedEntryCount++) {
            Entry entry = entries.get(indexedEntryCount);
            if (entry.state() == FlowState.INSTALLED || entry.state() == FlowState.REFUSED) {
                resolvedFlowIds.add(entry.flowId());
            } else {
                resolvedFlowIds.remove(entry.flowId());
            }
        }
        return resolvedFlowIds.size();
    }

    synchronized Set<String> getInstalledFlowIds() {
        Set<String> flowIds = new HashSet<>();
        for (Entry entry : listFlowEntries()) {
            if (entry.state() == FlowState.INSTALLED) {
                flowIds.add(entry.flowId());
            } else {
                flowIds.remove(entry.flowId());
            }
        }
        return flowIds;
    }

    /** A receiver that a revision omits is deleted once the flow has left the state pending. */
    private List<Entry> listFlowEntries() {
        List<Entry> flowEntries = new ArrayList<>();
        Map<String, Map<String, Long>> omissionRevisions = new HashMap<>();
        Map<String, Entry> latestEntries = new HashMap<>();
        for (Entry entry : entries) {
            flowEntries.addAll(entry.listFlows());
            Entry previous = latestEntries.put(entry.flowId, entry);
            if (previous != null && !(previous.receivers.isEmpty() && entry.receivers.isEmpty())) {
                Map<String, Long> omitted = omissionRevisions.computeIfAbsent(entry.flowId, unused -> new TreeMap<>());
                previous.listFlows().stream()
                        .filter(flow -> flow.state != FlowState.DELETED)
                        .forEach(flow -> omitted.put(flow.flowId, entry.revision));
                entry.listFlows().forEach(flow -> omitted.remove(flow.flowId));
            }
            Map<String, Long> omitted =
                    entry.state == FlowState.PENDING ? null : omissionRevisions.remove(entry.flowId);
            if (omitted != null) {
                omitted.forEach((flowId, revision) ->
                        flowEntries.add(new Entry(entry.timeNs, flowId, revision, FlowState.DELETED, null, List.of())));
            }
        }
        return flowEntries;
    }

    /** Returns the time of the latest state, or that of this log's creation. */
    synchronized long getLastEventTimeNs() {
        return entries.isEmpty()
                ? creationTimeNs
                : entries.get(entries.size() - 1).timeNs();
    }

    synchronized void checkStream() throws IOException {
        if (failure != null) {
            throw new IOException("the event stream failed: " + failure.getMessage(), failure);
        }
    }

    synchronized List<StateRecord> getRecords(long timeZeroNs) {
        return listFlowEntries().stream()
                .map(entry -> new StateRecord(
                        LabClock.toEvidenceTimeUs(entry.timeNs(), timeZeroNs),
                        entry.flowId(),
                        entry.revision(),
                        entry.state(),
                        entry.reason() == null ? null : EnumNames.formatName(entry.reason())))
                .toList();
    }
}
