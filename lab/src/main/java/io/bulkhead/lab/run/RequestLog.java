package io.bulkhead.lab.run;

import io.bulkhead.lab.dataplane.LabClock;
import io.bulkhead.lab.evidence.RequestRecord;
import io.bulkhead.model.FlowSpec;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** The operator requests of a run, with their acknowledgements. Thread-safe. */
final class RequestLog {
    private record Acknowledgement(long timeNs, long revision) {}

    /** A request that has been sent. */
    final class Entry {
        private final String flowId;
        private final @Nullable FlowSpec flow;

        private final long sentNs = LabClock.getTimeNs();
        private @Nullable Acknowledgement acknowledgement;

        private Entry(String flowId, @Nullable FlowSpec flow) {
            this.flowId = flowId;
            this.flow = flow;
        }

        void recordAcknowledgement(long revision) {
            synchronized (RequestLog.this) {
                if (acknowledgement == null && !isClosed) {
                    acknowledgement = new Acknowledgement(LabClock.getTimeNs(), revision);
                }
            }
        }

        private RequestRecord toRecord(long timeZeroNs) {
            long sentUs = LabClock.toEvidenceTimeUs(sentNs, timeZeroNs);
            if (acknowledgement == null) {
                return new RequestRecord(flowId, flow, sentUs, null, null);
            }
            long ackedUs = LabClock.toEvidenceTimeUs(acknowledgement.timeNs(), timeZeroNs);
            return new RequestRecord(flowId, flow, sentUs, ackedUs, acknowledgement.revision());
        }
    }

    private final List<Entry> entries = new ArrayList<>();

    private boolean isClosed;

    /** Call this just before the first attempt. A null {@code flow} means a delete. */
    synchronized Entry recordSend(String flowId, @Nullable FlowSpec flow) {
        Entry entry = new Entry(flowId, flow);
        entries.add(entry);
        return entry;
    }

    /** Ignores later acknowledgements: a listing need not show a request that is acknowledged after its start. */
    synchronized void close() {
        isClosed = true;
    }

    synchronized long countUnacknowledged() {
        return entries.stream().filter(entry -> entry.acknowledgement == null).count();
    }

    /** Returns the last specification of each flow whose last request is an unacknowledged delete. */
    synchronized List<FlowSpec> listPossiblyUndeletedFlows() {
        Map<String, FlowSpec> specs = new HashMap<>();
        Map<String, FlowSpec> undeleted = new LinkedHashMap<>();
        for (Entry entry : entries) {
            undeleted.remove(entry.flowId);
            if (entry.flow != null) {
                specs.put(entry.flowId, entry.flow);
            } else if (entry.acknowledgement != null) {
                specs.remove(entry.flowId);
            } else if (specs.containsKey(entry.flowId)) {
                undeleted.put(entry.flowId, specs.get(entry.flowId));
            }
        }
        return List.copyOf(undeleted.values());
    }

    synchronized List<RequestRecord> getRecords(long timeZeroNs) {
        return entries.stream().map(entry -> entry.toRecord(timeZeroNs)).toList();
    }
}
