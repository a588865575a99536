package io.bulkhead.controller.parent.state;

import io.bulkhead.controller.Environment;
import io.bulkhead.controller.parent.access.AccessServices;
import io.bulkhead.controller.parent.api.ChangeFeed;
import io.bulkhead.controller.parent.child.Children;
import io.bulkhead.controller.parent.update.RerouteTimeline;
import io.bulkhead.model.EndpointEntry;
import io.bulkhead.model.FlowSpec;
import io.bulkhead.model.FlowState;
import io.bulkhead.model.IpProtocol;
import io.bulkhead.model.Refusal;
import io.bulkhead.protocol.FlowRecord;
import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.objects.ObjectLinkedOpenHashSet;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Every flow, its indexes, and the lists of flows that must be reconciled, logged or published in this step. */
public final class FlowTable {
    /** A tombstone lets a client repeat a delete, and lets a subscriber that was away learn of it. */
    private static final long TOMBSTONE_LIFETIME_MS = 600_000;

    private static final int MAX_TOMBSTONE_COUNT = 100_000;

    private static final long MAX_PUBLICATION_DELAY_NS = 1_500 * Timing.MS;

    /** Spreads the postponed records of a storm over steps, so that none delays a request by much. */
    private static final int MAX_REPAIRS_PER_STEP = 1_000;

    /** The packets that a flow selects. */
    public record Match(int source, int destination, IpProtocol protocol, int port) {
        public Match(EndpointEntry source, EndpointEntry destination, FlowSpec spec) {
            this(source.getNumber(), destination.getNumber(), spec.getProtocol(), spec.getPort());
        }

        Match(Flow flow) {
            this(flow.source, flow.destination, flow.getSpec());
        }
    }

    public final RerouteTimeline timeline;
    public final DiversityGroups groups = new DiversityGroups(this);

    private final Environment environment;
    private final Counters counters;
    private final Children children;
    private final Long2ObjectMap<Flow> flowsByKey = new Long2ObjectOpenHashMap<>();
    private final Map<String, Flow> flowsById = new HashMap<>();
    private final Map<Match, Flow> flowsByMatch = new HashMap<>();
    private final Set<Flow> tombstones = new ObjectLinkedOpenHashSet<>();
    private List<Flow> scheduledFlows = new ArrayList<>();
    private final DelayQueue<Flow> repairedFlows = new DelayQueue<>(MAX_PUBLICATION_DELAY_NS);
    private final List<Flow> dirtyFlows = new ArrayList<>();
    private final int[] stateCounts = new int[FlowState.values().length];

    private Consumer<Flow> changeListener = flow -> {};

    public FlowTable(Environment environment, Counters counters, Children children) {
        this.environment = environment;
        timeline = new RerouteTimeline(environment);
        this.counters = counters;
        this.children = children;
    }

    /** {@code listener} hears of each flow that is scheduled or marked dirty. */
    public void setChangeListener(Consumer<Flow> listener) {
        changeListener = listener;
    }

    public @Nullable Flow findByKey(long key) {
        return flowsByKey.get(key);
    }

    /** Returns tombstones too. */
    public @Nullable Flow findById(String id) {
        return flowsById.get(id);
    }

    public @Nullable Flow findByMatch(Match match) {
        return flowsByMatch.get(match);
    }

    public int countFlows(FlowState state) {
        return stateCounts[state.getNumber()];
    }

    public void add(Flow flow) {
        flowsByKey.put(flow.key, flow);
        stateCounts[flow.getState().getNumber()]++;
        if (flow.isVisible()) {
            flowsById.put(flow.getSpec().getId(), flow);
        }
        if (!flow.isDeleteRequested()) {
            flowsByMatch.put(new Match(flow), flow);
        }
        if (flow.getState() == FlowState.DELETED) {
            tombstones.add(flow);
        } else {
            children.getSource(flow).ingressFlows.add(flow);
        }
        Flow reverse = flow.getReverse();
        if (reverse != null) {
            flowsByKey.put(reverse.key, reverse);
            children.getSource(reverse).ingressFlows.add(reverse);
            if (!flow.isDeleteRequested()) {
                // A flow the other way on the same port would overlap the replies, so that match is taken too.
                flowsByMatch.put(new Match(reverse), flow);
            }
        }
    }

    /** Frees the flow's match for other flows. */
    public void requestDelete(Flow flow) {
        flow.setDeleteRequested(true);
        flowsByMatch.remove(new Match(flow), flow);
        if (flow.getReverse() != null) {
            flow.getReverse().setDeleteRequested(true);
            flowsByMatch.remove(new Match(flow.getReverse()), flow);
        }
        groups.updateMembership(flow);
        invalidate(flow);
        markDirty(flow);
    }

    /** Frees the flow's ID and match for a new flow. */
    public void supersede(Flow flow) {
        flow.setSuperseded(true);
        flowsById.remove(flow.getSpec().getId());
        requestDelete(flow);
        if (flow.getState() == FlowState.DELETED) {
            forget(flow);
        }
    }

    /** Shows clients a tombstone. The flow stays, unseen and with its reservations, until its ingress confirms the delete. */
    public void publishUnconfirmedDelete(Flow flow) {
        supersede(flow);
        Flow tombstone = new Flow(counters.issueKey(), flow.getSpec(), flow.source, flow.destination);
        tombstone.setRevision(flow.getRevision());
        tombstone.setDeleteRequested(true);
        tombstone.setState(FlowState.DELETED);
        add(tombstone);
        publish(tombstone);
    }

    public void completeDelete(Flow flow) {
        children.getSource(flow).ingressFlows.remove(flow);
        if (flow.getReverse() != null) {
            children.getSource(flow.getReverse()).ingressFlows.remove(flow.getReverse());
            flowsByKey.remove(flow.getReverse().key);
            flow.setReverse(null);
        }
        publishState(flow, FlowState.DELETED, null);
        if (!flow.isVisible()) {
            forget(flow);
        } else {
            tombstones.add(flow);
        }
    }

    /** Ends the flow's update or its wait for a retry, and has it reconciled. */
    public void invalidate(Flow flow) {
        flow.incrementGeneration();
        flow.setRetry(null);
        schedule(flow);
    }

    /** Has the flow reconciled in this step. */
    public void schedule(Flow flow) {
        if (!flow.isScheduled()) {
            flow.setScheduled(true);
            scheduledFlows.add(flow);
            changeListener.accept(flow);
        }
    }

    public void drainScheduled(Consumer<Flow> consumer) {
        while (!scheduledFlows.isEmpty()) {
            List<Flow> drained = scheduledFlows;
            scheduledFlows = new ArrayList<>();
            drained.forEach(flow -> {
                flow.setScheduled(false);
                consumer.accept(flow);
            });
        }
    }

    public boolean hasScheduled() {
        return !scheduledFlows.isEmpty();
    }

    /** Has the flow logged in this step. */
    public void markDirty(Flow flow) {
        if (!flow.isDirty()) {
            flow.setDirty(true);
            dirtyFlows.add(flow);
        }
        changeListener.accept(flow);
    }

    /** Has the flow logged in this step, and then shown to clients. */
    public void publish(Flow flow) {
        flow.setUnpublished(true);
        markDirty(flow);
    }

    /**
     * As {@link #publish}, but later. No flow waits for the record of a finished repair, and a new leader would learn of the
     * repair from the ingress, so its cost can wait until the other flows of the failure have their paths.
     */
    public void publishRepair(Flow flow, long nowNs) {
        flow.setUnpublished(true);
        repairedFlows.add(flow, nowNs);
    }

    /** Has postponed repairs logged: all that are overdue, and more unless {@code isRepairing}. */
    public void releaseRepairs(boolean isRepairing, long nowNs) {
        repairedFlows.drainDue(nowNs, this::markUnpublishedDirty);
        repairedFlows.drainOldest(isRepairing ? 0 : MAX_REPAIRS_PER_STEP, this::markUnpublishedDirty);
    }

    private void markUnpublishedDirty(Flow flow) {
        if (flow.isUnpublished()) {
            markDirty(flow);
        }
    }

    /** Publishes the flow if its state or the reason for its refusal changes. */
    public void publishState(Flow flow, FlowState state, @Nullable Refusal refusal) {
        Refusal previous = flow.getRefusal();
        if (state == flow.getState()
                && (refusal == null || previous == null || refusal.getReason() == previous.getReason())) {
            return;
        }
        stateCounts[flow.getState().getNumber()]--;
        stateCounts[state.getNumber()]++;
        flow.setState(state);
        flow.setRefusal(refusal);
        publish(flow);
    }

    /** Writes the dirty flows, and gives {@code feed} the published ones once they are durable. */
    public void writeChanges(LogBatch batch, ChangeFeed feed, AccessServices access) {
        long nowMs = environment.getWallTimeMs();
        purgeTombstones(nowMs, access);
        if (dirtyFlows.isEmpty()) {
            return;
        }
        List<FlowRecord> published = new ArrayList<>();
        dirtyFlows.forEach(flow -> {
            flow.setDirty(false);
            if (flow.isForgotten()) {
                batch.delete(LogBatch.FLOW_TABLE, flow.key);
                return;
            }
            boolean isPublished = flow.isUnpublished() && flow.isVisible();
            if (isPublished) {
                flow.setUnpublished(false);
                flow.setSequence(counters.issueSequence());
                flow.setChangedAtMs(nowMs);
            }
            FlowRecord record = flow.toRecord();
            batch.put(LogBatch.FLOW_TABLE, flow.key, record);
            if (isPublished) {
                published.add(record);
                access.recordFlowChange(record);
            }
        });
        dirtyFlows.clear();
        long purgedSequence = counters.getPurgedSequence();
        batch.runAfterCommit(() -> feed.append(published, purgedSequence));
    }

    private void purgeTombstones(long nowMs, AccessServices access) {
        while (!tombstones.isEmpty()) {
            Flow oldest = tombstones.iterator().next();
            boolean isExpired =
                    tombstones.size() > MAX_TOMBSTONE_COUNT || nowMs - oldest.getChangedAtMs() > TOMBSTONE_LIFETIME_MS;
            if (oldest.isUnpublished() || !isExpired) {
                return;
            }
            flowsById.remove(oldest.getSpec().getId());
            counters.raisePurgedSequence(oldest.getSequence());
            access.removeFlowHistory(oldest.toRecord());
            forget(oldest);
        }
    }

    private void forget(Flow flow) {
        flow.setForgotten(true);
        tombstones.remove(flow);
        flowsByKey.remove(flow.key);
        stateCounts[flow.getState().getNumber()]--;
        markDirty(flow);
    }
}
