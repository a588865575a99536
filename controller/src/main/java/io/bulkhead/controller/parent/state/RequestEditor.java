package io.bulkhead.controller.parent.state;

import io.bulkhead.model.FlowSpec;
import io.bulkhead.model.FlowState;
import io.bulkhead.model.FlowWeights;
import io.bulkhead.protocol.FlowRecord;
import io.bulkhead.protocol.Inheritance;
import io.bulkhead.routing.BoundaryTopology;
import it.unimi.dsi.fastutil.objects.ObjectLinkedOpenHashSet;
import java.util.Objects;
import java.util.Set;
import java.util.function.Consumer;

/** Changes what is requested of flows. Only the update engine has one. */
public final class RequestEditor {
    /** A tombstone lets a client repeat a delete, and lets a subscriber that was away learn of it. */
    private static final long TOMBSTONE_LIFETIME_MS = 600_000;

    private static final int MAX_TOMBSTONE_COUNT = 100_000;

    private final BoundaryTopology topology;
    private final FlowTable flows;
    private final Counters counters;
    private final FlowLog log;
    private final Set<Flow> tombstones = new ObjectLinkedOpenHashSet<>();
    private long tombstoneWeight;

    public RequestEditor(BoundaryTopology topology, FlowTable flows, Counters counters, FlowLog log) {
        this.topology = topology;
        this.flows = flows;
        this.counters = counters;
        this.log = log;
    }

    public Flow restoreFlow(FlowRecord record, PathEditor paths, long nowNs) {
        Flow flow = FlowRecords.restoreFlow(record, topology, paths, nowNs);
        flows.addFlow(flow);
        flows.groups.updateMembership(flow);
        if (flow.state == FlowState.DELETED) {
            addTombstone(flow);
        }
        if (flow.changedAtMs == 0 && (flow.state == FlowState.DELETED || flow.sequence != 0)) {
            log.publishFlow(flow);
        }
        return flow;
    }

    public Flow addFlow(FlowSpec spec) {
        Flow flow = new Flow(
                counters.issueKey(),
                spec,
                topology.getEndpoint(spec.getSource()),
                topology.getEndpoint(spec.getDestination()));
        if (spec.getBidirectional()) {
            flow.reverse = new Flow(counters.issueKey(), flow);
        }
        flows.addFlow(flow);
        return flow;
    }

    /** Adds an {@linkplain Flow#isInvalid invalid} flow with the request of {@code superseded}. */
    public Flow addInvalidFlow(Flow superseded) {
        Flow flow = new Flow(counters.issueKey(), superseded.getSpec(), superseded.source, superseded.destination);
        flow.markInvalid();
        flow.annotation = superseded.annotation;
        flows.addFlow(flow);
        setRequest(flow, superseded.getSpec(), superseded.revision);
        return flow;
    }

    public Flow addInheritedFlow(long key, FlowSpec spec, Inheritance inheritance) {
        Flow flow = InheritedFlow.createFlow(topology, key, spec, inheritance);
        flows.addFlow(flow);
        return flow;
    }

    /** Adds a copy of a region's flow, with its logged paths, under the unused {@code key}. */
    public Flow copyFlow(Flow flow, long key, PathEditor paths, long nowNs) {
        Flow copy =
                restoreFlow(FlowRecords.toRecord(flow).toBuilder().setKey(key).build(), paths, nowNs);
        Objects.requireNonNull(copy.inherited).addFormerKey(flow.key);
        log.markDirty(copy);
        return copy;
    }

    /** {@code spec} must have the flow's match. */
    public void setRequest(Flow flow, FlowSpec spec, long revision) {
        flows.weights.removeFlow(flow);
        flow.setSpec(spec);
        flows.weights.addFlow(flow);
        if (revision != flow.revision) {
            flow.getDirections().forEach(this::confirmEndpoints);
        }
        flow.revision = revision;
        FlowRules.copyRequestToReverse(flow);
        if (flows.groups.updateMembership(flow)) {
            flow.groupRevision = revision;
        }
        log.markDirty(flow);
    }

    /** A put or a running entry shows that the request of {@code direction} holds for its present endpoints. */
    public void confirmEndpoints(Flow direction) {
        if (direction.precedesEndpointMove) {
            direction.precedesEndpointMove = false;
            log.markDirty(direction.owner);
        }
    }

    /** Frees the flow's match for other flows. */
    public void requestDelete(Flow flow) {
        flow.getDirections().forEach(direction -> direction.isDeleteRequested = true);
        flows.releaseMatches(flow);
        flows.groups.updateMembership(flow);
        log.markDirty(flow);
    }

    /** Frees the ID of a flow whose delete is requested. */
    public void supersedeFlow(Flow flow) {
        flows.releaseId(flow);
        if (flow.state == FlowState.DELETED) {
            purgeFlow(flow);
        }
    }

    public void completeDelete(Flow flow) {
        flows.removeDirections(flow);
        log.publishHealth(flow, null);
        log.publishState(flow, FlowState.DELETED, null);
        if (flow.isVisible()) {
            addTombstone(flow);
        } else {
            purgeFlow(flow);
        }
    }

    private void addTombstone(Flow flow) {
        if (tombstones.add(flow)) {
            tombstoneWeight += FlowWeights.computeWeight(flow.getSpec());
        }
    }

    public void purgeTombstones(long nowMs, Consumer<FlowRecord> onPurged) {
        // A small heap has a smaller reserve.
        int maxCount = Math.min(MAX_TOMBSTONE_COUNT, flows.getMaxFlowCount());
        while (!tombstones.isEmpty()) {
            Flow oldest = tombstones.iterator().next();
            boolean isExpired = tombstoneWeight > maxCount || nowMs - oldest.changedAtMs > TOMBSTONE_LIFETIME_MS;
            if (oldest.isUnpublished || !isExpired) {
                return;
            }
            counters.raisePurgedSequence(oldest.sequence);
            onPurged.accept(FlowRecords.toRecord(oldest));
            purgeFlow(oldest);
        }
    }

    private void purgeFlow(Flow flow) {
        if (tombstones.remove(flow)) {
            tombstoneWeight -= FlowWeights.computeWeight(flow.getSpec());
        }
        flows.removeFlow(flow);
        log.markDirty(flow);
    }
}
