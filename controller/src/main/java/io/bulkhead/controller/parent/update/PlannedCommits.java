package io.bulkhead.controller.parent.update;

import io.bulkhead.controller.parent.allocation.RefusalWatch;
import io.bulkhead.controller.parent.state.Flow;
import io.bulkhead.controller.parent.state.Path;
import io.bulkhead.controller.parent.state.PathEditor;
import io.bulkhead.controller.parent.state.PathState;
import io.bulkhead.controller.parent.state.Route;
import io.bulkhead.model.FlowState;
import io.bulkhead.model.Refusal;
import io.bulkhead.protocol.ChangeCause;
import io.bulkhead.protocol.PathRecord;
import io.bulkhead.protocol.RouteRecord;
import it.unimi.dsi.fastutil.ints.IntSet;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The events by which a contingency plan installs dormant routes, and turns its entries into ordinary commits. */
public final class PlannedCommits {
    private final EngineContext context;
    private final PathEditor paths;
    private final FailureHandler failures;
    final ActivatedRoutes activatedRoutes;

    PlannedCommits(EngineContext context, FailureHandler failures) {
        this.context = context;
        this.failures = failures;
        paths = context.paths;
        activatedRoutes = new ActivatedRoutes(context, failures);
    }

    /** Returns a route that is equal to {@code agreed}. A new one is dormant: its hops pass only probes. */
    public Route acquireRoute(RouteRecord agreed, int queueClass, long nowNs) {
        return paths.acquirePlannedRoute(agreed, queueClass, nowNs);
    }

    public void releaseRoute(Route route) {
        paths.releasePlannedRoute(route);
    }

    /** Ignores a label that is not that of a dormant route through {@code domain}. */
    public void removeDormantRoute(int label, int domain) {
        Route route = context.parent.routes().findDormantRoute(label);
        if (route != null && route.findDomainIndex(domain) >= 0) {
            paths.removeDormantRoute(route);
        }
    }

    public void markVerified(Route route, long nowNs) {
        paths.markVerified(route, nowNs);
    }

    /** Returns the labels of the routes that an unanswered commit names, which must not be shut. */
    public IntSet collectOfferedLabels() {
        return paths.collectOfferedLabels();
    }

    /** Has the route's hops sent again, with the rate that its paths need. */
    public void resendHops(Route route) {
        paths.markChanged(route);
    }

    /** Domains on {@code brokenPaths} must have reported them failed, here and in {@link #recordCommit}. */
    public void refuseFlow(Flow flow, List<Path> brokenPaths, Refusal refusal, long nowNs) {
        markBroken(flow, brokenPaths, nowNs);
        context.timeline.recordPhase(flow.owner, RerouteTimeline.Phase.REFUSED, nowNs);
        context.log.publishState(flow.owner, FlowState.REFUSED, refusal);
    }

    /** Has a published refusal watched like any other. Without a {@code proof}, it is checked with the rank of a retry. */
    public void adoptRefusal(Flow flow, RefusalWatch.@Nullable Proof proof) {
        if (flow.getState() == FlowState.REFUSED && flow.getCause() == ChangeCause.PATH_FAILURE) {
            context.log.setCause(flow, ChangeCause.RETRY);
            context.schedule.scheduleFlow(flow);
            if (proof != null) {
                context.schedule.plannedRefusals.addProof(flow, proof, context.parent.getTimeNs());
            }
        }
    }

    /** The plan has refused a pair for {@code flow}, and has given it {@code newPaths} instead. */
    public void adoptPairRefusal(Flow flow, List<PathRecord> newPaths, long nowNs) {
        context.schedule.plannedRefusals.addSinglePath(flow, newPaths.get(0).getVersion(), nowNs);
    }

    /** Records the commit of the flow's next epoch, which its ingress may have had since {@code sentNs}. */
    public void recordCommit(
            Flow flow,
            long revision,
            List<Path> brokenPaths,
            @Nullable List<Path> keptPaths,
            List<PathRecord> newPaths,
            long sentNs) {
        markBroken(flow, brokenPaths, sentNs);
        List<Path> created = new ArrayList<>(newPaths.size());
        for (PathRecord record : newPaths) {
            Route dormantRoute =
                    context.parent.routes().findDormantRoute(record.getRoute().getLabel());
            Path path = paths.addKnownPath(flow, record, PathState.PREPARING, sentNs);
            created.add(path);
            Route route = path.route;
            if (route != null && (route == dormantRoute || !route.isVerified())) {
                // An update that woke the route has cleared the plan's verification, and may never renew it.
                paths.markVerified(route, route.getVerifiedNs());
                // Only a transit domain can be avoided.
                if (route.links.length > 1) {
                    activatedRoutes.verifier.verifyRoute(route, route, sentNs);
                }
            }
        }
        FlowTask.of(flow).keptPaths = keptPaths;
        FlowTask.of(flow).lastCommitDelayNs = 0;
        paths.beginCommit(flow, revision, created);
        context.log.markDirty(flow.owner);
    }

    /** Restores a commit that only a plan's records have. */
    public void restoreCommit(Flow flow, long revision, List<PathRecord> newPaths, long nowNs) {
        paths.endCommit(flow);
        recordCommit(flow, revision, List.of(), null, newPaths, nowNs);
    }

    /** An activation has given the capacity of {@code brokenPaths} to other flows, so it cannot wait for their ingress to give them up. */
    public void releaseBrokenPaths(Flow flow, List<Path> brokenPaths, long nowNs) {
        markBroken(flow, brokenPaths, nowNs);
        for (Path path : brokenPaths) {
            if (path.getState() == PathState.BROKEN && path.route != null && path.route.isInUse()) {
                paths.releasePath(path);
                context.log.markDirty(flow.owner);
            }
        }
    }

    private void markBroken(Flow flow, List<Path> brokenPaths, long nowNs) {
        for (Path path : brokenPaths) {
            if (path.getState() == PathState.LIVE) {
                paths.markBroken(path);
                failures.onPathLost(flow.owner, nowNs);
            }
        }
    }
}
