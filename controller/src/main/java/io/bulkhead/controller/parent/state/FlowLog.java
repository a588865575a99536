package io.bulkhead.controller.parent.state;

import io.bulkhead.controller.Environment;
import io.bulkhead.controller.ForkedLists;
import io.bulkhead.model.FlowState;
import io.bulkhead.model.Refusal;
import io.bulkhead.protocol.ChangeCause;
import io.bulkhead.protocol.FlowAnnotation;
import io.bulkhead.protocol.FlowHealth;
import io.bulkhead.protocol.FlowRecord;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.function.ObjIntConsumer;
import org.jspecify.annotations.Nullable;

/** Changes what clients see of flows, and writes the changed flows to the log. Only the update engine has one. */
public final class FlowLog {
    private static final long MAX_PUBLICATION_DELAY_NS = 1_500 * Timing.MS;

    /** Spreads the postponed records of a storm over steps, so that none delays a request by much. */
    private static final int MAX_REPAIRS_PER_STEP = 1_000;

    /** Building fewer records takes less time than waking another thread. */
    private static final int RECORDS_PER_TASK = 512;

    private record ReplacedRevision(FlowRecord record, int sourceDomain) {}

    /** What a record's write needs of its flow, which has left the cache when the record is built. */
    private record FlowWrite(
            long key, int sourceDomain, boolean isPurged, boolean isPublished, boolean needsHistoryEntry) {}

    private final Environment environment;
    private final FlowTable flows;
    private final Counters counters;
    private final DelayQueue<Flow> repairedFlows = new DelayQueue<>(MAX_PUBLICATION_DELAY_NS);
    private final List<Flow> dirtyFlows = new ArrayList<>();
    private final List<ReplacedRevision> replacedRevisions = new ArrayList<>();

    /** Those of the next append, if it has any. */
    private @Nullable LoggedOffers openOffers;

    private Consumer<List<Flow>> writeListener = flows -> {};

    public FlowLog(Environment environment, FlowTable flows, Counters counters) {
        this.environment = environment;
        this.flows = flows;
        this.counters = counters;
    }

    /** {@code listener} gets the flows of each append before their records are written, and may add writes to it. */
    public void setWriteListener(Consumer<List<Flow>> listener) {
        writeListener = listener;
    }

    public void notifyListeners(Flow flow) {
        flows.notifyListeners(flow);
    }

    /** Has the flow logged in this step. */
    public void markDirty(Flow flow) {
        flow.loggedOffer = null;
        if (!flow.isDirty) {
            flow.isDirty = true;
            dirtyFlows.add(flow);
        }
        notifyListeners(flow);
    }

    /**
     * Logs the commit of {@code newPaths} while their probes travel, so that it need not wait for the disks afterwards. Only the
     * ingress acts on a commit, and a new leader withdraws one that has not arrived there. Any later record of the flow replaces
     * the offer. It does nothing for a flow that has other changes to log or to publish.
     */
    public void writeOffer(Flow flow, long revision, List<Path> newPaths, LogBatch batch) {
        if (!flow.isLogged() || !flow.isVisible() || flow.reverse != null) {
            return;
        }
        if (openOffers == null) {
            openOffers = new LoggedOffers();
            batch.runAfterCommit(openOffers::markDurable);
        }
        flow.loggedOffer = openOffers;
        batch.put(LogBatch.FLOW_TABLE, flow.key, FlowRecords.toOfferRecord(flow, revision, newPaths));
    }

    /** Returns the append that has the flow's offer, or null. The caller must begin that commit, or call {@link #markDirty}. */
    public @Nullable LoggedOffers takeOffer(Flow flow) {
        LoggedOffers offers = flow.loggedOffer;
        flow.loggedOffer = null;
        return offers;
    }

    /** Has the flow logged in this step, and then shown to clients. */
    public void publishFlow(Flow flow) {
        flow.needsHistoryEntry = true;
        flow.isUnpublished = true;
        markDirty(flow);
    }

    /** Publishes the flow if {@code refusal} is not the one that it has. */
    public void publishDeliveryRefusal(Flow flow, @Nullable Refusal refusal) {
        if (!Objects.equals(refusal, flow.deliveryRefusal)) {
            flow.deliveryRefusal = refusal;
            publishFlow(flow);
        }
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
        // An update can time out in the step of its flow's delete, before the reconciliation has ended it.
        if (state == FlowState.REFUSED && flow.isDeleteRequested) {
            return;
        }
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

    /** Publishes the flow if its description changes. {@code revision} is that of the put. */
    public void publishDescription(Flow flow, String description, long revision) {
        if (!description.equals(flow.getDescription())) {
            flow.annotation = FlowAnnotation.newBuilder()
                    .setDescription(description)
                    .setRevision(revision)
                    .build();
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
        openOffers = null;
        writeListener.accept(dirtyFlows);
        List<FlowWrite> writes = new ArrayList<>(dirtyFlows.size());
        for (Flow flow : dirtyFlows) {
            writes.add(beginWrite(flow, nowMs));
        }
        List<FlowRecord> records = ForkedLists.mapItems(
                environment,
                dirtyFlows,
                RECORDS_PER_TASK,
                flow -> flow.isPurged ? FlowRecord.getDefaultInstance() : FlowRecords.toRecord(flow));
        dirtyFlows.clear();
        List<FlowRecord> published = new ArrayList<>();
        for (int index = 0; index < writes.size(); index++) {
            FlowWrite write = writes.get(index);
            FlowRecord record = records.get(index);
            if (write.isPurged()) {
                batch.delete(LogBatch.FLOW_TABLE, write.key());
                continue;
            }
            batch.put(LogBatch.FLOW_TABLE, write.key(), record);
            if (write.isPublished()) {
                published.add(record);
            }
            if (write.needsHistoryEntry()) {
                onHistoryEntry.accept(record, write.sourceDomain());
            }
        }
        return published;
    }

    /** Marks {@code flow} as logged, and issues its sequence if clients will see the record. */
    private FlowWrite beginWrite(Flow flow, long nowMs) {
        boolean isPublished = flow.isUnpublished && flow.isVisible() && !flow.isPurged;
        FlowWrite write = new FlowWrite(
                flow.key, flow.source.getDomain(), flow.isPurged, isPublished, isPublished && flow.needsHistoryEntry);
        flow.isDirty = false;
        if (isPublished) {
            flow.isUnpublished = false;
            flow.needsHistoryEntry = false;
            flow.sequence = counters.issueSequence();
            flow.changedAtMs = nowMs;
        }
        return write;
    }
}
