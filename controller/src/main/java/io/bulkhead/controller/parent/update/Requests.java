package io.bulkhead.controller.parent.update;

import io.bulkhead.controller.parent.state.DiversityGroup;
import io.bulkhead.controller.parent.state.Flow;
import io.bulkhead.controller.parent.state.Path;
import io.bulkhead.controller.parent.state.PathState;
import io.bulkhead.controller.parent.state.Route;
import io.bulkhead.model.FlowOverlay;
import io.bulkhead.model.FlowSpec;
import io.bulkhead.model.FlowState;
import io.bulkhead.model.MeterLimit;
import io.bulkhead.model.Receivers;
import io.bulkhead.model.Refusal;
import io.bulkhead.protocol.ChangeCause;
import io.bulkhead.protocol.Inheritance;
import io.bulkhead.protocol.PathRecord;
import io.bulkhead.protocol.RouteRecord;
import java.util.List;

/** The events by which operators, or the group above a region, change what is requested. */
public final class Requests {
    private final EngineContext context;
    private final Committer committer;

    Requests(EngineContext context, Committer committer) {
        this.context = context;
        this.committer = committer;
    }

    /** Replaces the flows of the request's ID by those of {@code request}, all with one revision, and returns that. */
    public long putRequest(FlowSpec describedRequest) {
        String description = describedRequest.getDescription();
        FlowSpec request = description.isEmpty()
                ? describedRequest
                : describedRequest.toBuilder().clearDescription().build();
        long revision = context.parent.counters().issueRevision();
        List<FlowSpec> specs = Receivers.listFlows(request);
        for (Flow flow : context.parent.flows().listByRequestId(request.getId())) {
            String id = flow.getSpec().getId();
            if (!flow.isDeleteRequested()
                    && specs.stream().noneMatch(spec -> spec.getId().equals(id))) {
                requestDelete(flow);
                modifyFlow(flow, Receivers.markOmitted(flow.getSpec(), request), revision);
            }
        }
        for (FlowSpec spec : specs) {
            Flow flow = context.parent.flows().findById(spec.getId());
            if (flow == null
                    || flow.isDeleteRequested()
                    || flow.isInvalid()
                    || !FlowOverlay.hasSameMatches(flow.getSpec(), spec)) {
                flow = createFlow(spec, revision);
            } else if (!changesOnlyDescription(flow, spec, description)) {
                modifyFlow(flow, spec, revision);
            }
            context.log.publishDescription(flow, description, revision);
        }
        return revision;
    }

    /** Such a put starts no update. A flow that an orphan may supersede needs one. */
    private boolean changesOnlyDescription(Flow flow, FlowSpec spec, String description) {
        return !description.equals(flow.getDescription())
                && spec.equals(flow.getSpec())
                && !StateRecovery.needsNewRevision(flow, context.parent.counters());
    }

    /** Returns the new revision. */
    public long deleteRequest(String id) {
        long revision = context.parent.counters().issueRevision();
        for (Flow flow : context.parent.flows().listByRequestId(id)) {
            if (!flow.isDeleteRequested()) {
                requestDelete(flow);
                modifyFlow(flow, flow.getSpec(), revision);
            }
        }
        return revision;
    }

    /** Adds a flow with a new match, in place of any that has its ID. */
    private Flow createFlow(FlowSpec spec, long revision) {
        Flow predecessor = context.parent.flows().findById(spec.getId());
        if (predecessor != null) {
            supersedeFlow(predecessor);
        }
        Flow flow = context.requests.addFlow(spec);
        FlowTask.of(flow).isCreatedByThisLeader = true;
        modifyFlow(flow, spec, revision);
        flow.getDirections().forEach(context.creationListener);
        return flow;
    }

    private void supersedeFlow(Flow flow) {
        context.log.keepHistoryEntry(flow);
        requestDelete(flow);
        context.requests.supersedeFlow(flow);
    }

    /** Removes {@code flow} from its ingress, and keeps its request in an {@linkplain Flow#isInvalid invalid} flow. */
    void invalidateRequest(Flow flow, Refusal refusal) {
        supersedeFlow(flow);
        Flow invalid = context.requests.addInvalidFlow(flow);
        context.log.publishState(invalid, FlowState.REFUSED, refusal);
        context.schedule.scheduleFlow(invalid);
    }

    /** {@code spec} must have the flow's match. */
    private void modifyFlow(Flow flow, FlowSpec spec, long revision) {
        context.log.keepHistoryEntry(flow);
        FlowTask task = FlowTask.of(flow);
        DiversityGroup previousGroup = flow.getGroup();
        setRequest(flow, spec, revision);
        context.log.publishFlow(flow);
        if (previousGroup != null && previousGroup != flow.getGroup()) {
            context.schedule.retryMembers(previousGroup);
        }
        // A flow that changes faster than it installs would never get a path if each change cancelled its update.
        boolean keepsUpdate = task.update != null
                && task.hasLostUpdateToRequest
                && task.move == null
                && previousGroup == null
                && flow.getGroup() == null;
        if (!keepsUpdate) {
            task.hasLostUpdateToRequest |= task.update != null;
            context.schedule.invalidateFlow(flow);
        }
    }

    /** Has the flow removed from its ingress, under its present revision. */
    public void requestDelete(Flow flow) {
        DiversityGroup group = flow.getGroup();
        context.requests.requestDelete(flow);
        context.schedule.invalidateFlow(flow);
        if (group != null) {
            context.schedule.retryMembers(group);
        }
    }

    /** Sets the request without interrupting the flow's update. A region takes {@code revision} from its parent. */
    public void setRequest(Flow flow, FlowSpec spec, long revision) {
        boolean isNew = revision != flow.getRevision();
        context.requests.setRequest(flow, spec, revision);
        if (isNew) {
            FlowTask.of(flow).failedUpdateCount = 0;
            context.log.setCause(flow, ChangeCause.REQUEST);
            context.log.publishState(flow, FlowState.PENDING, null);
        }
    }

    /** Takes {@code Ingress.paths_revision}, so that a region that has lost a flow without paths does not place it as a new one. */
    public void raisePathsRevision(Flow flow, long pathsRevision) {
        if (flow.getPaths().isEmpty() && pathsRevision > flow.getPathsRevision()) {
            context.paths.setLivePaths(flow, List.of(), pathsRevision);
            context.log.markDirty(flow);
        }
    }

    /** Adds a flow of a region's parent, whose source must be in the region. */
    public Flow addInheritedFlow(long key, FlowSpec spec, Inheritance inheritance) {
        return context.requests.addInheritedFlow(key, spec, inheritance);
    }

    /** Moves a region's flow to the unused {@code key}. Its source must have no session, and gets the key with the next. */
    public void changeInheritedKey(Flow flow, long key, long nowNs) {
        context.paths.awaitIngress(context.requests.copyFlow(flow, key, context.paths, nowNs));
        requestDelete(flow);
        flow.copyHeldPaths().stream()
                .filter(path -> Retirer.isSelectable(path, true))
                .forEach(context.paths::releasePath);
        context.paths.confirmRemoval(flow);
        context.requests.completeDelete(flow);
    }

    /** As {@link #commitInheritedPaths}, for a commit that only reorders or withdraws paths of {@code pathsRevision}. */
    public void keepInheritedPaths(Flow flow, List<Path> keptPaths, long pathsRevision) {
        context.schedule.invalidateFlow(flow);
        committer.keepPaths(flow, keptPaths, pathsRevision);
    }

    /** Passes a commit of a region's parent on to the flow's ingress, which must have answered all earlier ones. */
    public void commitInheritedPaths(Flow flow, List<Path> keptPaths, List<PathRecord> newPaths, long nowNs) {
        context.schedule.invalidateFlow(flow);
        committer.commitPaths(
                flow,
                flow.getSpec(),
                flow.getRevision(),
                keptPaths,
                newPaths.stream()
                        .map(record -> context.paths.addKnownPath(flow, record, PathState.PREPARING, nowNs))
                        .toList());
    }

    /** Adds a route of a region's parent, which verifies it. */
    public Route addInheritedRoute(RouteRecord record, long rateKbps, boolean isOverbooked, long nowNs) {
        Route route = context.paths.addInheritedRoute(record, nowNs);
        setInheritedRate(route, rateKbps, isOverbooked);
        return route;
    }

    /** Gives a route of a region's parent the visits of {@code record}, and leaves the hops that both have in place. */
    public Route replaceInheritedRoute(Route route, RouteRecord record, long nowNs) {
        Route successor = context.paths.replaceInheritedRoute(route, record, nowNs);
        context.hops.removeOmittedHops(route, successor);
        return successor;
    }

    /** A rate of 0 removes the route, which must have no paths. */
    public void setInheritedRate(Route route, long rateKbps, boolean isOverbooked) {
        context.paths.setInheritedRate(route, rateKbps, isOverbooked);
    }

    public void setInheritedFlowLimits(Route route, MeterLimit flowLimits) {
        context.paths.setInheritedFlowLimits(route, flowLimits);
    }
}
