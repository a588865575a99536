package io.bulkhead.controller.domain.ingress;

import static io.bulkhead.controller.domain.DomainTable.DOMAIN_TABLE_INGRESSES;
import static io.bulkhead.controller.domain.DomainTable.DOMAIN_TABLE_REQUESTS;

import io.bulkhead.controller.domain.StoredIngress;
import io.bulkhead.controller.domain.StoredPath;
import io.bulkhead.controller.domain.state.DomainContext;
import io.bulkhead.controller.domain.state.Interior;
import io.bulkhead.controller.domain.state.LegTable;
import io.bulkhead.controller.domain.state.StoreTables;
import io.bulkhead.controller.domain.state.StreamTable;
import io.bulkhead.controller.domain.state.UpdatePipeline;
import io.bulkhead.model.AccessPort;
import io.bulkhead.model.FlowSpec;
import io.bulkhead.model.PathPolicies;
import io.bulkhead.model.QueueClasses;
import io.bulkhead.openflow.DataPlane;
import io.bulkhead.openflow.DataPlane.FlowMatch;
import io.bulkhead.openflow.DataPlane.IngressEntry;
import io.bulkhead.protocol.FlowAssignment;
import io.bulkhead.protocol.Ingress;
import io.bulkhead.protocol.IngressStatus;
import io.bulkhead.protocol.Report;
import io.bulkhead.replication.StoreContents;
import io.bulkhead.replication.Write;
import io.bulkhead.routing.Leg;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectLinkedOpenHashMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** The flows that enter here: their paths, and each change's way to the log, the switch and the parent. */
public final class IngressTable {
    /** A flow as one batch logs it. */
    record FlowChange(
            IngressFlow flow,
            List<FlowPath> paths,
            IngressStatus status,
            int rollbackCount,
            boolean areEntriesChanged,
            boolean isStatusDue) {}

    private final Interior interior;
    private final UpdatePipeline pipeline;
    private final DataPlane dataPlane;
    private final LegTable legs;
    private final StreamTable streams;

    private final StatusReporter statuses;
    private final PathResources resources;
    public final RemovalTable removals;
    public final IngressDrops drops;
    private final Consumer<IngressFlow> changeListener;
    private final Long2ObjectMap<IngressFlow> flows = new Long2ObjectLinkedOpenHashMap<>();
    private final Int2ObjectMap<Long2ObjectMap<IngressFlow>> flowsBySwitch = new Int2ObjectOpenHashMap<>();
    private final Map<FlowMatch, IngressFlow> flowsByMatch = new HashMap<>();
    private final List<IngressFlow> dirtyFlows = new ArrayList<>();

    /** {@code changeListener} is told of each flow that is restored or removed, or whose paths or request changed. */
    public IngressTable(DomainContext context, PathResources resources, Consumer<IngressFlow> changeListener) {
        interior = context.interior;
        pipeline = context.pipeline;
        dataPlane = context.dataPlane;
        legs = context.legs;
        streams = context.streams;

        statuses = new StatusReporter(context, this::markDirty);
        this.resources = resources;
        removals = new RemovalTable(context, resources);
        drops = new IngressDrops(context.environment, this);
        this.changeListener = changeListener;
    }

    public void restore(StoreContents store) {
        removals.restore(store);
        for (Ingress request : StoreTables.readTable(store, DOMAIN_TABLE_REQUESTS, Ingress.parser())) {
            StoredIngress stored =
                    StoreTables.readRecord(store, DOMAIN_TABLE_INGRESSES, request.getFlowKey(), StoredIngress.parser());
            String sourceId = request.getSpec().getSource();
            AccessPort source = Objects.requireNonNull(
                    interior.findEndpoint(sourceId), () -> "the inventory lacks the stored source " + sourceId);
            IngressFlow flow = addFlow(request, source);
            flow.isRequestLogged = true;
            flow.epoch = stored.getEpoch();
            flow.receivedEpoch = stored.getEpoch();
            flow.pathsRevision = stored.getPathsRevision();
            flow.adoptedVersions = stored.getAdoptedVersionsList();
            flow.refusal = stored.hasRefusal() ? stored.getRefusal() : null;
            flow.setPaths(stored.getPathsList().stream()
                    .map(path -> resources.restorePath(flow, path))
                    .toList());
            resources.restoreRetiringPaths(stored.getRetiringPathsList(), flow.retiringPaths);
            stored.getReplacedPathsList().forEach(path -> resources.restoreReplacedPath(flow, path));
            flow.replacedRevision = stored.getReplacedRevision();
            flow.checkPaths(interior.graph);
            flow.adoptedEntryCount = flow.paths.size();
            flow.loggedPaths = flow.paths;
            flow.programmedRevision = flow.pathsRevision;
            flow.setLoggedStatus(flow.createStatus(), false);
            programEntries(flow, flow.paths);
            if (stored.hasRetainedPath()) {
                restoreRetainedEntry(flow, stored.getRetainedPath());
            }
            changeListener.accept(flow);
        }
    }

    private void restoreRetainedEntry(IngressFlow flow, StoredPath stored) {
        Leg leg = interior.graph.createLeg(flow.getIngressSwitch(), new int[0], Leg.NO_EXIT_PORT);
        FlowPath path = resources.createPath(
                flow,
                stored.getVersion(),
                leg,
                DataPlane.NO_LABEL,
                stored.getBandwidthKbps(),
                PathResources.getPolicy(flow, stored));
        programEntries(flow, List.of(path));
        path.markBroken();
        resources.discardPath(path);
    }

    public @Nullable IngressFlow findFlow(long key) {
        return flows.get(key);
    }

    public @Nullable IngressFlow findFlow(FlowMatch match) {
        return flowsByMatch.get(match);
    }

    /** Adds a flow to which no Ingress has been applied yet. */
    IngressFlow createFlow(Ingress ingress, AccessPort source) {
        Ingress.Builder request = Ingress.newBuilder()
                .setFlowKey(ingress.getFlowKey())
                .setSpec(ingress.getSpec())
                .setDestinationIp(ingress.getDestinationIp())
                .setReverse(ingress.getReverse());
        return addFlow((ingress.hasMatch() ? request.setMatch(ingress.getMatch()) : request).build(), source);
    }

    private IngressFlow addFlow(Ingress request, AccessPort source) {
        FlowSpec spec = request.getSpec();
        FlowMatch match = request.hasMatch()
                ? new FlowMatch(source.getNumber(), request.getMatch())
                : new FlowMatch(
                        source.getNumber(),
                        request.getDestinationIp(),
                        spec.getProtocol(),
                        spec.getPort(),
                        request.getReverse());
        // The parent gives a match to one flow at a time, so an earlier owner is obsolete.
        IngressFlow earlierOwner = flowsByMatch.get(match);
        if (earlierOwner != null) {
            removeFlow(earlierOwner.key);
        }
        AccessPort destination = interior.findEndpoint(spec.getDestination());
        IngressFlow flow = new IngressFlow(request, match, source, destination);
        flows.put(flow.key, flow);
        flowsByMatch.put(match, flow);
        streams.acquire(flow.findDelivery());
        getSwitchFlows(flow.getIngressSwitch()).put(flow.key, flow);
        return flow;
    }

    public void removeFlow(long key) {
        IngressFlow flow = flows.get(key);
        if (flow == null) {
            removals.confirmAbsentFlow(key);
            return;
        }
        deleteFlow(flow);
        removals.addRemoval(flow);
        pipeline.addSwitchChange(() -> {
            dataPlane.markChanged(flow.getIngressSwitch());
            programEntries(flow, List.of());
        });
    }

    private void deleteFlow(IngressFlow flow) {
        deleteKey(flow);
        flowsByMatch.remove(flow.match);
        streams.release(flow.findDelivery());
        flow.isRemoved = true;
        withdrawPaths(flow);
        pipeline.markAwaited();
        changeListener.accept(flow);
    }

    private void deleteKey(IngressFlow flow) {
        flows.remove(flow.key);
        getSwitchFlows(flow.getIngressSwitch()).remove(flow.key);
        pipeline.addWrite(StoreTables.createWrite(DOMAIN_TABLE_INGRESSES, flow.key, null));
        pipeline.addWrite(StoreTables.createWrite(DOMAIN_TABLE_REQUESTS, flow.key, null));
    }

    /** Forgets the flows of a switch that is ahead of the log, with their changes in flight. */
    public void discardFlowsAt(int switchNumber) {
        removals.cancelRemovalsAt(switchNumber);
        for (IngressFlow flow : List.copyOf(getFlowsAt(switchNumber))) {
            deleteFlow(flow);
            flow.rollbackCount++;
            programEntries(flow, List.of());
        }
    }

    /** Gives an adopted flow its key and its request. Its paths stay. */
    public void assignFlow(FlowAssignment assignment) {
        IngressFlow flow = flows.get(assignment.getProvisionalKey());
        Ingress request = assignment.getRequest();
        if (flow == null || flows.containsKey(request.getFlowKey())) {
            return;
        }
        deleteKey(flow);
        flow.key = request.getFlowKey();
        flows.put(flow.key, flow);
        getSwitchFlows(flow.getIngressSwitch()).put(flow.key, flow);
        flow.request = request.toBuilder().clearEpoch().build();
        flow.isRequestLogged = false;
        flow.epoch = request.getEpoch();
        flow.receivedEpoch = request.getEpoch();
        flow.pathsRevision = assignment.getPathsRevision();
        setDestination(flow, interior.findEndpoint(request.getSpec().getDestination()));
        if (flow.pathsRevision == request.getRevision()) {
            for (FlowPath path : flow.paths) {
                resources.raiseBandwidth(path, request.getSpec().getBandwidthKbps());
                path.policy = PathPolicies.fromSpec(request.getSpec());
            }
        }
        putEntries(flow);
        markChanged(flow);
    }

    /** An adopted stream's entry may be that of a predecessor with another receiver. */
    private void setDestination(IngressFlow flow, @Nullable AccessPort destination) {
        AccessPort adopted = flow.destination;
        if (adopted != null
                && (destination == null
                        || destination.getSwitchNumber() != adopted.getSwitchNumber()
                        || destination.getSwitchPort() != adopted.getSwitchPort())) {
            withdrawPaths(flow);
            flow.pathsRevision = 0;
            flow.setProgrammedPaths(List.of());
            dataPlane.removeIngress(flow.match);
        }
        streams.release(flow.findDelivery());
        flow.destination = destination;
        streams.acquire(flow.findDelivery());
    }

    void withdrawPaths(IngressFlow flow) {
        flow.paths.forEach(resources::withdrawPath);
        flow.paths = List.of();
    }

    /** Replaces the flow's paths. The caller has made sure that it is safe to move traffic to the new ones. */
    void replacePaths(IngressFlow flow, List<FlowPath> paths, long revision) {
        for (FlowPath path : flow.paths) {
            if (!paths.contains(path)) {
                resources.retirePath(path);
                // If the active path stays, the switch's active version cannot show that it has missed the move.
                FlowPath active = flow.paths.get(0);
                path.activeVersionBeforeMove = paths.indexOf(active) == 0 ? 0 : active.version;
                flow.replacedRevision = flow.pathsRevision;
            }
        }
        for (FlowPath path : paths) {
            legs.logLeg(path.installedLeg);
        }
        flow.setPaths(paths);
        flow.adoptedEntryCount = paths.size();
        flow.pathsRevision = revision;
    }

    /** As {@link #replacePaths}, and programs them at once. Changes that are still in the log are obsolete. */
    public void commitAheadOfLog(IngressFlow flow, List<FlowPath> paths, long revision) {
        replacePaths(flow, paths, revision);
        flow.adoptedVersions =
                paths.size() == 1 ? List.of(paths.get(0).version) : List.of(paths.get(0).version, paths.get(1).version);
        flow.rollbackCount++;
        flow.programmedRevision = revision;
        programEntries(flow, paths);
    }

    /** Schedules the flow's record and status, and lets local routing look at it. */
    void markChanged(IngressFlow flow) {
        flow.checkPaths(interior.graph);
        if (!flow.needsLocalRouting()) {
            flow.refusal = null;
        }
        markDirty(flow);
        changeListener.accept(flow);
    }

    /** Schedules the flow's record and status. */
    public void markDirty(IngressFlow flow) {
        pipeline.markAwaited();
        markRecordDirty(flow);
        flow.recordState = IngressFlow.RecordState.STATUS_DUE;
    }

    /** Schedules the record of a change that the parent knows of. */
    void markRecordDirty(IngressFlow flow) {
        if (dirtyFlows.isEmpty()) {
            pipeline.beforeSubmit(this::writeDirtyFlows);
        }
        if (flow.recordState == IngressFlow.RecordState.CLEAN) {
            flow.recordState = IngressFlow.RecordState.RECORD_DUE;
            dirtyFlows.add(flow);
        }
    }

    private void writeDirtyFlows() {
        List<FlowChange> changes = new ArrayList<>(dirtyFlows.size());
        for (IngressFlow flow : dirtyFlows) {
            if (!flow.isRemoved) {
                changes.add(writeFlow(flow));
            }
            flow.recordState = IngressFlow.RecordState.CLEAN;
        }
        dirtyFlows.clear();
        pipeline.addSwitchChange(() -> changes.forEach(this::programChange));
        pipeline.onConfirmed(() -> changes.forEach(statuses::confirmChange));
    }

    /** Returns the flow's record for an append ahead of the open batch, or null if it depends on that batch. */
    public @Nullable Write createEarlyWrite(IngressFlow flow) {
        return !flow.isRemoved && flow.isRequestLogged && flow.loggedPaths.containsAll(flow.paths)
                ? StoreTables.createWrite(DOMAIN_TABLE_INGRESSES, flow.key, flow.createRecord())
                : null;
    }

    private FlowChange writeFlow(IngressFlow flow) {
        if (!flow.isRequestLogged) {
            flow.isRequestLogged = true;
            pipeline.addWrite(StoreTables.createWrite(DOMAIN_TABLE_REQUESTS, flow.key, flow.request));
        }
        pipeline.addWrite(StoreTables.createWrite(DOMAIN_TABLE_INGRESSES, flow.key, flow.createRecord()));
        // Local routing is about to find paths or a refusal, and the parent has no use for the state in between.
        boolean isFinal = !flow.needsLocalRouting() || flow.refusal != null;
        FlowChange change = new FlowChange(
                flow,
                flow.paths,
                flow.createStatus(),
                flow.rollbackCount,
                !flow.paths.equals(flow.loggedPaths),
                flow.recordState == IngressFlow.RecordState.STATUS_DUE && isFinal);
        flow.loggedPaths = flow.paths;
        return change;
    }

    private void programChange(FlowChange change) {
        IngressFlow flow = change.flow;
        // Local routing would act on an old log's request, even if that has no entry.
        dataPlane.markChanged(flow.getIngressSwitch());
        if (flow.rollbackCount == change.rollbackCount) {
            flow.programmedRevision = change.status.getRevision();
            programEntries(flow, change.paths);
        }
    }

    /** Gives the data plane those of {@code loggedPaths} that have not failed since. */
    public void programEntries(IngressFlow flow, List<FlowPath> loggedPaths) {
        List<FlowPath> paths = FlowPath.omitBrokenPaths(loggedPaths);

        // A flow within one switch has no path only while that switch seems dead. If it is alive, the entry works.
        if (paths.equals(flow.programmedPaths) || (paths.isEmpty() && !flow.isRemoved && flow.isWithinOneSwitch())) {
            return;
        }
        flow.setProgrammedPaths(paths);
        if (paths.isEmpty() && !hasProgrammedSuccessor(flow)) {
            dataPlane.removeIngress(flow.match);
        }
        putEntries(flow);
    }

    /** An adopted flow is programmed at once, and so overtakes the removal of an earlier flow with its match. */
    private boolean hasProgrammedSuccessor(IngressFlow flow) {
        IngressFlow successor = flow.isRemoved ? flowsByMatch.get(flow.match) : null;
        return successor != null && !successor.programmedPaths.isEmpty();
    }

    /** Follows a change of their legs' labels. */
    public void reprogramFlows() {
        flows.values().forEach(this::putEntries);
    }

    private void putEntries(IngressFlow flow) {
        if (!flow.programmedPaths.isEmpty()) {
            prepareEntries(flow, flow.programmedPaths).run();
        }
    }

    /** Returns the call that gives the data plane the entries of {@code paths}. */
    public Runnable prepareEntries(IngressFlow flow, List<FlowPath> paths) {
        FlowPath active = paths.get(0);
        FlowPath last = paths.get(paths.size() - 1);
        return dataPlane.prepareIngress(
                flow.match,
                QueueClasses.fromPriority(active.policy.getPriority()),
                Math.min(active.bandwidthKbps, last.bandwidthKbps),
                createEntry(flow, active, false),
                paths.size() == 1
                        ? null
                        : createEntry(flow, last, active.policy.getIsDuplicated() && !flow.isWithinOneSwitch()));
    }

    private IngressEntry createEntry(IngressFlow flow, FlowPath path, boolean isDuplicate) {
        int endpoint = flow.destination == null ? 0 : flow.destination.getNumber();
        return new IngressEntry(
                path.version,
                streams.redirectLeg(
                        legs.createStart(path.installedLeg, path.getRouteLabel(), endpoint), flow.findDelivery()),
                isDuplicate);
    }

    /** Adds every flow's status, for a Hello. */
    public void addStatuses(Report.Builder report) {
        flows.values().forEach(flow -> statuses.addStatus(flow, report));
    }

    /** Returns the number of meters that the flows and their exit counters need. */
    public long countMeters() {
        return resources.getExitCounterCount()
                + flows.values().stream()
                        .filter(flow -> !flow.programmedPaths.isEmpty())
                        .count();
    }

    public int getFlowCount() {
        return flows.size();
    }

    public Collection<IngressFlow> getFlowsAt(int ingressSwitch) {
        return getSwitchFlows(ingressSwitch).values();
    }

    private Long2ObjectMap<IngressFlow> getSwitchFlows(int ingressSwitch) {
        return flowsBySwitch.computeIfAbsent(ingressSwitch, unused -> new Long2ObjectLinkedOpenHashMap<>());
    }

    public Collection<IngressFlow> getFlows() {
        return flows.values();
    }
}
