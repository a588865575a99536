package io.bulkhead.controller.region;

import com.google.common.collect.Iterables;
import io.bulkhead.controller.parent.child.Child;
import io.bulkhead.controller.parent.recovery.LaterEntries;
import io.bulkhead.controller.parent.state.DirectionMatches;
import io.bulkhead.controller.parent.state.Flow;
import io.bulkhead.controller.parent.state.FlowTable;
import io.bulkhead.controller.parent.state.InheritedFlow;
import io.bulkhead.controller.parent.state.Path;
import io.bulkhead.controller.parent.state.Route;
import io.bulkhead.controller.parent.state.RouteTable;
import io.bulkhead.controller.parent.update.StateRecovery;
import io.bulkhead.controller.parent.update.UpdateEngine;
import io.bulkhead.model.FlowState;
import io.bulkhead.openflow.DataPlane;
import io.bulkhead.protocol.ChangeCause;
import io.bulkhead.protocol.FlowAssignment;
import io.bulkhead.protocol.Hello;
import io.bulkhead.protocol.Ingress;
import io.bulkhead.protocol.IngressPath;
import io.bulkhead.protocol.IngressStatus;
import io.bulkhead.protocol.Inheritance;
import io.bulkhead.protocol.LivePath;
import io.bulkhead.protocol.PathRecord;
import io.bulkhead.protocol.PathSurvey;
import io.bulkhead.protocol.SurveyedFlow;
import io.bulkhead.protocol.SurveyedPath;
import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The flows that enter the network in a region. The region alone commands their ingress, and so orders the parent's
 * offers and its own: each becomes the next epoch at the child, logged together with the parent's epoch.
 */
final class InheritedFlows implements RouteTable.Listener {
    private static final Logger LOG = LoggerFactory.getLogger(InheritedFlows.class);
    private static final int MAX_PATH_COUNT = 2;

    /** Above every real key. */
    private static final long MIN_PROVISIONAL_KEY = 1L << 61;

    /** A child's flow that the region's log lacks. Only the parent's word makes it a request. */
    private record UnknownFlow(Child child, SurveyedFlow surveyed) {}

    final UnknownFlowRelay unknownFlowRelay;

    private final RegionContext context;
    private final FlowTable flows;
    private final UpdateEngine engine;
    private final InheritedRoutes routes;
    private final ParentRequests requests;
    private final UpwardReport report;

    /** By provisional key in the latest Hello. */
    private final Long2ObjectMap<UnknownFlow> unknownFlows = new Long2ObjectOpenHashMap<>();

    /** By assigned key: those of the present session that {@link #mustDeferKeyChange}. */
    private final Map<Long, FlowAssignment> deferredAssignments = new LinkedHashMap<>();

    /** For the same keys. One that took effect would create a second flow, which would displace the assigned one. */
    private final List<Ingress> deferredIngresses = new ArrayList<>();

    private final Set<Long> deferredRemovals = new LinkedHashSet<>();

    private List<Flow> changedFlows = new ArrayList<>();

    InheritedFlows(RegionContext context, InheritedRoutes routes, ParentRequests requests, UpwardReport report) {

        this.context = context;
        engine = context.engine();
        this.routes = routes;
        this.requests = requests;
        this.report = report;
        unknownFlowRelay = new UnknownFlowRelay(report);
        flows = context.flows();
        flows.addChangeListener(this::markChanged);
        context.routes().addListener(this);
    }

    /** The report of an inherited route's failure takes its paths from the parent's flows, so they need no status. */
    @Override
    public void onRouteFailed(Route route) {
        for (Path path : route.isInherited ? route.paths : List.<Path>of()) {
            InheritedFlow inherited = getInherited(path.flow);
            IngressStatus reported = inherited.reportedStatus;
            if (reported != null && !inherited.isDelegated) {
                IngressStatus.Builder status = reported.toBuilder().clearPaths();
                reported.getPathsList().stream()
                        .filter(live -> live.getRouteLabel() != route.label)
                        .forEach(status::addPaths);
                inherited.reportedStatus = status.build();
            }
        }
    }

    private static InheritedFlow getInherited(Flow flow) {
        return Objects.requireNonNull(flow.getInherited());
    }

    private void markChanged(Flow flow) {
        InheritedFlow inherited = getInherited(flow);
        if (!inherited.needsReview) {
            inherited.needsReview = true;
            changedFlows.add(flow);
        }
    }

    void removeFlow(long flowKey) {
        if (deferredAssignments.containsKey(flowKey)) {
            deferredRemovals.add(flowKey);
            return;
        }
        Flow flow = flows.findByKey(flowKey);
        UnknownFlow unknown = unknownFlows.remove(flowKey);
        if (unknown != null) {
            engine.recovery.discardUnknownFlow(unknown.child(), unknown.surveyed());
        } else if (flow == null) {
            report.editAwaited().addRemovedFlows(flowKey);
        } else {
            getInherited(flow).pendingOffer = null;
            getInherited(flow).needsAssignment = false;
            engine.requests.requestDelete(flow);
        }
    }

    /** Takes the request and the epoch of one of {@code Hello.adopted_flows}. A status follows. */
    void assignFlow(FlowAssignment assignment) {
        Ingress request = assignment.getRequest();
        if (mustDeferKeyChange(assignment)) {
            deferredAssignments.put(request.getFlowKey(), assignment);
            return;
        }
        UnknownFlow unknown = unknownFlows.get(assignment.getProvisionalKey());
        if (assignment.getProvisionalKey() != request.getFlowKey()
                && !tryChangeKey(assignment.getProvisionalKey(), request)) {
            removeFlow(assignment.getProvisionalKey());
        }
        Flow flow = findOrCreateFlow(request, true);
        if (flow == null) {
            return;
        }
        if (!flow.isDeleteRequested()) {
            adoptRequest(flow, request);
            // A key without paths may be that of a deleted predecessor.
            Ingress entry = unknown == null || unknown.surveyed().getPathsCount() == 0
                    ? request
                    : unknown.surveyed().getRequest();
            // An entry with revision 0 has a provisional key, which its child may issue again.
            if (entry.getFlowKey() != flow.key && entry.getRevision() != 0) {
                getInherited(flow).addFormerKey(entry.getFlowKey());
            }
        }
        getInherited(flow).reportedStatus = null;
        getInherited(flow).ownsAdoptedEntry |= assignment.getProvisionalKey() != flow.key;
        // A flow that was listed under both keys is assigned twice, and only the first is about its child's paths.
        if (getInherited(flow).needsAssignment || assignment.getProvisionalKey() != flow.key) {
            engine.recovery.onFlowAssigned(flow, assignment.getPathsRevision());
        }
        getInherited(flow).needsAssignment = false;
        engine.invalidateFlow(flow);
    }

    /** A region that was restored too may still be adopting the flow's paths, or removing its backup's flow with the assigned key. */
    private boolean mustDeferKeyChange(FlowAssignment assignment) {
        Flow flow = flows.findByKey(assignment.getProvisionalKey());
        Flow keyOwner = flows.findByKey(assignment.getRequest().getFlowKey());
        return flow != null
                && !flow.isDeleteRequested()
                && !getInherited(flow).needsAssignment
                && (keyOwner == null ? StateRecovery.isUnsurveyed(flow) : keyOwner.isDeleteRequested());
    }

    /**
     * A restored parent has another key for a flow that was deleted and put again since the backup. The paths must stay,
     * unless they lead to another endpoint: a stream's match does not name its only receiver.
     */
    private boolean tryChangeKey(long formerKey, Ingress request) {
        long key = request.getFlowKey();
        Flow flow = flows.findByKey(formerKey);
        if (flow == null
                || flow.isDeleteRequested()
                || (StateRecovery.isUnsurveyed(flow) && !getInherited(flow).needsAssignment)
                || !flow.getSpec().getDestination().equals(request.getSpec().getDestination())
                || flows.findByKey(key) != null) {
            return false;
        }
        context.sessionCloser().accept(context.children().getSource(flow), "the key of one of its flows has changed");
        boolean isUnsurveyed = StateRecovery.isUnsurveyed(flow);
        engine.requests.changeInheritedKey(flow, key, context.environment().getTimeNs());
        if (isUnsurveyed) {
            engine.recovery.onFlowAdded(Objects.requireNonNull(flows.findByKey(key)), true);
        }
        return true;
    }

    void receiveIngress(Ingress ingress) {
        if (deferredAssignments.containsKey(ingress.getFlowKey())) {
            deferredIngresses.add(ingress);
            return;
        }
        Flow flow = findOrCreateFlow(ingress, false);
        if (flow == null || flow.isDeleteRequested()) {
            return;
        }
        InheritedFlow inherited = getInherited(flow);
        inherited.reportedStatus = null;
        if (ingress.getEpoch() > inherited.epoch && ingress.getPathsCount() == 0 && !ingress.getWithdrawsPaths()) {
            adoptRequest(flow, ingress);
        } else if (ingress.getEpoch() > inherited.epoch) {
            inherited.pendingOffer = ingress;
        }
        engine.invalidateFlow(flow);
    }

    private @Nullable Flow findOrCreateFlow(Ingress ingress, boolean isAssigned) {
        Flow flow = flows.findByKey(ingress.getFlowKey());
        if (flow != null) {
            return flow;
        }
        if (context.topology().findEndpoint(ingress.getSpec().getSource()) == null) {
            LOG.error(
                    "Ignoring flow_key {}: source {} is not in this region",
                    ingress.getFlowKey(),
                    ingress.getSpec().getSource());
            return null;
        }
        Inheritance.Builder record =
                Inheritance.newBuilder().setReverse(ingress.getReverse()).setDestinationIp(ingress.getDestinationIp());
        if (ingress.hasMatch()) {
            record.setMatch(ingress.getMatch());
        }
        flow = engine.requests.addInheritedFlow(ingress.getFlowKey(), ingress.getSpec(), record.build());
        engine.recovery.onFlowAdded(flow, isAssigned);
        return flow;
    }

    private void adoptRequest(Flow flow, Ingress ingress) {
        InheritedFlow inherited = getInherited(flow);
        inherited.epoch = ingress.getEpoch();
        inherited.isDelegated = ingress.getDelegated()
                && flow.destination.getDomain() != context.topology().getOutsideDomain();
        engine.requests.setRequest(flow, ingress.getSpec(), ingress.getRevision());
        engine.requests.raisePathsRevision(flow, ingress.getPathsRevision());
    }

    /** Passes on the offers that can go now, and reports the changed flows. It runs after they have been reconciled. */
    void reviewFlows(long nowNs) {
        List<Flow> reviewed = changedFlows;
        changedFlows = new ArrayList<>();
        for (Flow flow : reviewed) {
            InheritedFlow inherited = getInherited(flow);
            if (UpdateEngine.isScheduled(flow)) {
                changedFlows.add(flow);
                continue;
            }
            if (inherited.pendingOffer != null && !mustDeferOffer(flow, inherited.pendingOffer)) {
                forwardOffer(flow, inherited.pendingOffer, nowNs);
            }
            inherited.needsReview = UpdateEngine.isScheduled(flow);
            if (UpdateEngine.isScheduled(flow)) {
                changedFlows.add(flow);
            } else if (flow.getState() == FlowState.DELETED) {
                if (!isKeyReassigned(flow)) {
                    report.editAwaited().addRemovedFlows(flow.key);
                }
            } else if (inherited.needsFenceReport) {
                inherited.needsFenceReport = false;
                report.editAwaited().addFencedFlows(flow.key);
            } else if (isSettled(flow)) {
                reportStatus(flow);
            }
        }
        retryDeferredCommands();
    }

    /** The parent would take the removal of {@code flow} for that of the other flow. */
    private boolean isKeyReassigned(Flow flow) {
        Flow keyOwner = flows.findByKey(flow.key);
        return deferredAssignments.containsKey(flow.key) || (keyOwner != null && keyOwner != flow);
    }

    private void retryDeferredCommands() {
        List<FlowAssignment> assignments = List.copyOf(deferredAssignments.values());
        List<Long> removals = List.copyOf(deferredRemovals);
        List<Ingress> ingresses = List.copyOf(deferredIngresses);
        deferredAssignments.clear();
        deferredIngresses.clear();
        deferredRemovals.clear();
        assignments.forEach(this::assignFlow);
        ingresses.forEach(this::receiveIngress);
        removals.forEach(this::removeFlow);
    }

    /**
     * A withdrawal needs no hold, so it waits for the child's next session. A released region has none when the parent
     * withdraws the paths that it denied, and the parent limits how often it repeats a withdrawal.
     */
    private boolean mustDeferOffer(Flow flow, Ingress offer) {
        return flow.isAwaitingIngress()
                || (context.children().getSource(flow).getSession() == null
                        && offer.getPathsCount() < flow.getPaths().size()
                        && offer.getPathsList().stream().allMatch(path -> path.getFirstLegId() == 0));
    }

    /** An offer that cannot be passed on is answered with the present paths, which rejects it. */
    private void forwardOffer(Flow flow, Ingress offer, long nowNs) {
        getInherited(flow).pendingOffer = null;
        adoptRequest(flow, offer);
        List<Path> keptPaths = new ArrayList<>(MAX_PATH_COUNT);
        List<PathRecord> records = new ArrayList<>(MAX_PATH_COUNT);
        boolean isValid = offer.getPathsCount() <= MAX_PATH_COUNT
                && !StateRecovery.isUnsurveyed(flow)
                && context.children().getSource(flow).getSession() != null;
        for (IngressPath offered : offer.getPathsList()) {
            if (offered.getFirstLegId() == 0) {
                Path survivor = Path.findVersion(flow.getPaths(), offered.getVersion());
                if (survivor != null) {
                    keptPaths.add(survivor);
                }
                // Without the kept version, the rest of the offer is an improvement only on having no path.
                isValid &= survivor != null || flow.getPaths().isEmpty();
            } else {
                PathRecord record = resolvePath(flow, offered);
                isValid &= record != null;
                records.add(record);
            }
        }
        if (!isValid || (keptPaths.isEmpty() && records.isEmpty() && !offer.getWithdrawsPaths())) {
            requests.releaseHold(flow.key);
            engine.scheduleFlow(flow);
            return;
        }
        requests.consumeHold(flow.key);
        if (offer.hasPathsRevision()) {
            engine.requests.keepInheritedPaths(flow, keptPaths, offer.getPathsRevision());
        } else {
            engine.requests.commitInheritedPaths(flow, keptPaths, records, nowNs);
        }
    }

    /** Returns null if the path's route does not start at the flow's ingress, or has failed. */
    private @Nullable PathRecord resolvePath(Flow flow, IngressPath offered) {
        PathRecord.Builder record = PathRecord.newBuilder()
                .setVersion(offered.getVersion())
                .setBandwidthKbps(flow.getSpec().getBandwidthKbps())
                .setFirstLegId(offered.getFirstLegId());
        if (offered.getRouteLabel() == DataPlane.NO_LABEL) {
            return record.build();
        }
        Route route = routes.findRoute(offered.getRouteLabel());
        if (route == null || !route.isInUse() || route.getSourceDomain() != flow.source.getDomain()) {
            return null;
        }
        return record.setRoute(route.getRecord()).build();
    }

    /** The parent has no use for the state of a delegated flow that is about to get paths or a refusal. */
    private static boolean isSettled(Flow flow) {
        InheritedFlow inherited = getInherited(flow);
        return !flow.isDeleteRequested()
                && !inherited.needsAssignment
                && !StateRecovery.isUnsurveyed(flow)
                && !flow.isAwaitingIngress()
                && inherited.pendingOffer == null
                && (!inherited.isDelegated || flow.isCompliant() || flow.getState() == FlowState.REFUSED);
    }

    private void reportStatus(Flow flow) {
        InheritedFlow inherited = getInherited(flow);
        IngressStatus status = createStatus(flow).build();
        if (!Objects.equals(status, inherited.reportedStatus)) {
            inherited.reportedStatus = status;
            report.addStatus(status);
        }
    }

    private IngressStatus.Builder createStatus(Flow flow) {
        InheritedFlow inherited = getInherited(flow);
        IngressStatus.Builder status = IngressStatus.newBuilder()
                .setFlowKey(flow.key)
                .setEpoch(inherited.epoch)
                .setRevision(flow.getPathsRevision())
                .setIsMaintenance(inherited.isDelegated && flow.getCause() == ChangeCause.MAINTENANCE);
        for (Path path : flow.getPaths()) {
            LivePath.Builder live = LivePath.newBuilder().setVersion(path.version);
            if (path.isPlacedHere() || path.isPlacedByChild()) {
                live.setLatencyUs(path.getRecord().getLatencyUs())
                        .setLegId(path.computeLegId())
                        .setPolicy(path.getPolicy());
            } else if (path.route != null) {
                live.setRouteLabel(path.route.label);
            }
            status.addPaths(live.setNeedsNoStandby(path.getRecord().getNeedsNoStandby()));
        }
        if (inherited.isDelegated && !flow.isCompliant() && flow.getRefusal() != null) {
            status.setRefusal(flow.getRefusal().toBuilder().clearDetail());
        }
        if (inherited.isDelegated) {
            status.addAllPenalizedDomains(engine.failures.listPenalizedDomainIds(flow));
        }
        return status;
    }

    /** Adds the status of every flow, for a Hello. */
    void addStatuses(Hello.Builder hello) {
        unknownFlows.clear();
        unknownFlowRelay.clearFlows();
        for (Child child : context.children().getAll()) {
            // These go first, because the parent assigns a match once, and an old flow may have the same one.
            engine.recovery.listUnknownFlows(child).forEach(surveyed -> addUnknownFlow(hello, child, surveyed));
            for (Flow flow : child.ingressFlows) {
                if (getInherited(flow).needsAssignment && !flow.isDeleteRequested()) {
                    hello.addAdoptedFlows(createRequest(flow));
                }
                boolean isSettled = isSettled(flow);
                SurveyedFlow deferred = engine.recovery.findDeferredFlow(flow);
                IngressStatus status = deferred != null
                        ? replacePaths(createStatus(flow), deferred)
                        : createStatus(flow).setUnconfirmed(!isSettled).build();
                getInherited(flow).reportedStatus = status;
                report.addStatus(status);
            }
        }
    }

    private void addUnknownFlow(Hello.Builder hello, Child child, SurveyedFlow surveyed) {
        long key = MIN_PROVISIONAL_KEY + unknownFlows.size();
        unknownFlows.put(key, new UnknownFlow(child, surveyed));
        unknownFlowRelay.addFlow(child, surveyed, key);
        hello.addAdoptedFlows(createMatch(key, surveyed.getRequest()));
        report.addStatus(replacePaths(IngressStatus.newBuilder().setFlowKey(key), surveyed));
    }

    /** The parent needs only the match, and the child chooses the size of the rest. */
    private static Ingress.Builder createMatch(long key, Ingress request) {
        Ingress.Builder match = Ingress.newBuilder()
                .setFlowKey(key)
                .setDestinationIp(request.getDestinationIp())
                .setReverse(request.getReverse());
        match.getSpecBuilder()
                .setSource(request.getSpec().getSource())
                .setProtocolValue(request.getSpec().getProtocolValue())
                .setPort(request.getSpec().getPort())
                .setPriority(request.getSpec().getPriority());
        return request.hasMatch() ? match.setMatch(request.getMatch()) : match;
    }

    private IngressStatus replacePaths(IngressStatus.Builder status, SurveyedFlow surveyed) {
        status.setUnconfirmed(true).clearPaths();
        for (SurveyedPath path : surveyed.getPathsList()) {
            boolean isInherited = context.counters().isLabelOfAncestor(path.getRouteLabel());
            status.addPathsBuilder()
                    .setVersion(path.getVersion())
                    .setRouteLabel(isInherited ? path.getRouteLabel() : DataPlane.NO_LABEL);
        }
        return status.build();
    }

    private static Ingress.Builder createRequest(Flow flow) {
        return DirectionMatches.startIngress(flow)
                .setRevision(flow.getRevision())
                .setSpec(flow.getSpec());
    }

    /** Lists the unknown flows under the provisional keys of the same Hello, so that the parent keeps their hops. */
    void surveyFlows(PathSurvey.Builder survey) {
        long key = MIN_PROVISIONAL_KEY;
        for (Child child : context.children().getAll()) {
            for (SurveyedFlow unknown : engine.recovery.listUnknownFlows(child)) {
                survey.addFlowsBuilder()
                        .setRequest(createMatch(key++, unknown.getRequest()))
                        .setRelayedRequest(LaterEntries.relayRequest(unknown))
                        .addAllPaths(Iterables.limit(unknown.getPathsList(), MAX_PATH_COUNT));
            }
            for (Flow flow : child.ingressFlows) {
                SurveyedFlow.Builder surveyed = survey.addFlowsBuilder()
                        .setPathsRevision(flow.getPathsRevision())
                        .setRequest(createRequest(flow));
                // The paths of an old log prove nothing about the switch.
                SurveyedFlow deferred = engine.recovery.findDeferredFlow(flow);
                if (deferred != null) {
                    surveyed.addAllPaths(deferred.getPathsList())
                            .setRelayedRequest(LaterEntries.relayRequest(deferred));
                    continue;
                }
                for (Path path : flow.getPaths()) {
                    surveyed.addPathsBuilder()
                            .setVersion(path.version)
                            .setFirstLegId(path.getRecord().getFirstLegId())
                            .setRouteLabel(path.getRecord().getRoute().getLabel())
                            .setBandwidthKbps(path.bandwidthKbps)
                            .setPolicy(path.getPolicy());
                }
            }
        }
    }

    /** The next Hello shows the parent that these never arrived. */
    void dropPendingOffers() {
        deferredRemovals.clear();
        deferredIngresses.clear();
        deferredAssignments.clear();
        for (Child child : context.children().getAll()) {
            for (Flow flow : child.ingressFlows) {
                if (getInherited(flow).pendingOffer != null) {
                    getInherited(flow).pendingOffer = null;
                    engine.scheduleFlow(flow);
                }
            }
        }
    }
}
