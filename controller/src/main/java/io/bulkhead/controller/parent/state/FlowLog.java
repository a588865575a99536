package io.bulkhead.controller.parent.state;

import io.bulkhead.model.FlowState;
import io.bulkhead.model.Refusal;
import io.bulkhead.protocol.ChangeCause;
import io.bulkhead.protocol.FlowHealth;
import io.bulkhead.protocol.FlowRecord;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.function.ObjIntConsumer;
import org.jspecify.annotations.Nullable;

/** Changes what clients see of flows, and writes the changed flows to the log. Only the update engine has one. */
public final class FlowLog {
    private static final long MAX_PUBLICATION_DELAY_NS = 1_500 * Timing.MS;

    /** Spreads the postponed records of a storm over steps, so that none delays a request by much. */
    private static final int MAX_REPAIRS_PER_STEP = 1_000;

    private record ReplacedRevision(FlowRecord record, int sourceDomain) {}

    private final FlowTable flows;
    private final Counters counters;
    private final DelayQueue<Flow> repairedFlows = new DelayQueue<>(MAX_PUBLICATION_DELAY_NS);
    private final List<Flow> dirtyFlows = new ArrayList<>();
    private final List<ReplacedRevision> replacedRevisions = new ArrayList<>();

    public FlowLog(FlowTable flows, Counters counters) {
        this.flows = flows;
        this.counters = counters;
    }

    public void notifyListeners(Flow flow) {
        flows.notifyListeners(flow);
    }

    /** Has the flow logged in this step. */
    public void markDirty(Flow flow) {
        if (!flow.isDirty) {
            flow.isDirty = true;
            dirtyFlows.add(flow);
        }
        notifyListeners(flow);
    }

    /** Has the flow logged in this step, and then shown to clients. */
    public void publishFlow(Flow flow) {
        flow.needsHistoryEntry = true;
        flow.isUnpublished = true;
        markDirty(flow);
    }

    /**
     * As {@link #publishFlow}, but later. No flow waits for the record of a finished repair, and a new leader would learn
     * of the repair from the ingress, so its cost can wait until the other flows of the failure have their paths.
     */
    public void publishRepair(Flow flow, long nowNs) {
        flow.needsHistoryEntry = true;
        flow.isUnpublished = true;
        repairedFlows.add(flow, nowNs);
    }

    /** Keeps the history entry that the flow's revision still needs. Must precede a request that replaces the revision. */
    public void keepHistoryEntry(Flow flow) {
        if (flow.needsHistoryEntry) {
            flow.needsHistoryEntry = false;
            replacedRevisions.add(new ReplacedRevision(FlowRecords.toRecord(flow), flow.source.getDomain()));
        }
    }

    /** Has postponed repairs logged: all that are overdue, and more unless {@code isRepairing}. */
    public void releaseRepairs(boolean isRepairing, long nowNs) {
        repairedFlows.drainDue(nowNs, this::markUnpublishedDirty);
        repairedFlows.drainDue(Long.MAX_VALUE, isRepairing ? 0 : MAX_REPAIRS_PER_STEP, this::markUnpublishedDirty);
    }

    private void markUnpublishedDirty(Flow flow) {
        if (flow.isUnpublished) {
            markDirty(flow);
        }
    }

    /** Sets the cause that the flow's next published change has. */
    public void setCause(Flow flow, ChangeCause cause) {
        flow.cause = cause;
    }

    /** Publishes the flow if its state or its refusal changes. A new detail alone adds no history entry. */
    public void publishState(Flow flow, FlowState state, @Nullable Refusal refusal) {
        Refusal previous = flow.refusal;
        if (state != flow.state
                || (refusal != null && previous != null && refusal.getReason() != previous.getReason())) {
            flows.setState(flow, state);
            flow.refusal = refusal;
            publishFlow(flow);
        } else if (refusal != null && !Objects.equals(refusal, previous)) {
            flow.refusal = refusal;
            publishDetail(flow);
        }
    }

    /** Publishes the flow if its health changes. A history entry has no health, so this alone adds none. */
    public void publishHealth(Flow flow, @Nullable FlowHealth health) {
        if (!Objects.equals(health, flow.health)) {
            flow.health = health;
            publishDetail(flow);
        }
    }

    /** As {@link #publishFlow}, without a history entry. */
    public void publishDetail(Flow flow) {
        flow.isUnpublished = true;
        markDirty(flow);
    }

    /**
     * Writes the dirty flows, and returns the records that clients may see once they are durable. {@code onHistoryEntry}
     * also receives the source's domain.
     */
    public List<FlowRecord> writeChanges(LogBatch batch, ObjIntConsumer<FlowRecord> onHistoryEntry, long nowMs) {
        for (ReplacedRevision replaced : replacedRevisions) {
            onHistoryEntry.accept(
                    replaced.record().toBuilder().setChangedAtMs(nowMs).build(), replaced.sourceDomain());
        }
        replacedRevisions.clear();
        List<FlowRecord> published = new ArrayList<>();
        for (Flow flow : dirtyFlows) {
            flow.isDirty = false;
            if (flow.isPurged) {
                batch.delete(LogBatch.FLOW_TABLE, flow.key);
                continue;
            }
            boolean isPublished = flow.isUnpublished && flow.isVisible();
            if (isPublished) {
                flow.isUnpublished = false;
                flow.sequence = counters.issueSequence();
                flow.changedAtMs = nowMs;
            }
            FlowRecord record = FlowRecords.toRecord(flow);
            batch.put(LogBatch.FLOW_TABLE, flow.key, record);
            if (isPublished) {
                published.add(record);
                if (flow.needsHistoryEntry) {
                    flow.needsHistoryEntry = false;
                    onHistoryEntry.accept(record, flow.source.getDomain());
                }
            }
        }
        dirtyFlows.clear();
        return published;
    }
}
