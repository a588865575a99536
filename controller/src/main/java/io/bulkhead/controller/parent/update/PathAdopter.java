package io.bulkhead.controller.parent.update;

import com.google.common.primitives.Ints;
import io.bulkhead.controller.parent.child.Child;
import io.bulkhead.controller.parent.state.Flow;
import io.bulkhead.controller.parent.state.Path;
import io.bulkhead.controller.parent.state.PathState;
import io.bulkhead.controller.parent.state.Route;
import io.bulkhead.openflow.DataPlane;
import io.bulkhead.protocol.PathRecord;
import io.bulkhead.protocol.RouteRecord;
import io.bulkhead.protocol.SurveyedFlow;
import io.bulkhead.protocol.SurveyedPath;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Replaces the paths of a restored backup with those that the children forward. A path that was placed for a later request
 * stays until its flow has one for the backup's request.
 */
final class PathAdopter {
    private final EngineContext context;
    private final ChildSurveys surveys;

    PathAdopter(EngineContext context, ChildSurveys surveys) {
        this.context = context;
        this.surveys = surveys;
    }

    void adoptPaths(long nowNs) {
        Map<Flow, SurveyedFlow> surveyedFlows = new LinkedHashMap<>();
        long maxRevision = 0;
        for (Child child : context.children.getAll()) {
            for (SurveyedFlow surveyed : surveys.listFlows(child)) {
                maxRevision = Math.max(maxRevision, surveyed.getRequest().getRevision());
                Flow direction =
                        context.parent.flows().findByKey(surveyed.getRequest().getFlowKey());
                if (direction != null
                        && direction.source.getDomain() == child.number
                        && !direction.isDeleteRequested()) {
                    surveyedFlows.put(direction, surveyed);
                }
            }
        }
        context.parent.counters().skipLostRevisions(maxRevision);
        surveyedFlows.forEach(this::releaseObsoletePaths);
        surveyedFlows.forEach((direction, surveyed) -> adoptFlow(direction, surveyed, nowNs));
    }

    private void releaseObsoletePaths(Flow direction, SurveyedFlow surveyed) {
        for (Path path : direction.copyHeldPaths()) {
            if (surveyed.getPathsList().stream().noneMatch(listed -> listed.getVersion() == path.version)) {
                context.paths.releasePath(path);
                context.log.publishFlow(direction.owner);
            }
        }
    }

    private void adoptFlow(Flow direction, SurveyedFlow surveyed, long nowNs) {
        List<Path> paths = new ArrayList<>();
        for (SurveyedPath listed : surveyed.getPathsList()) {
            Path path = direction.findHeldPath(listed.getVersion());
            // The flow's next status brings the paths that the child placed.
            if (path == null && !Path.isChildVersion(direction, listed.getVersion())) {
                path = addPath(direction, listed, nowNs);
            }
            if (path != null && !paths.contains(path)) {
                paths.add(path);
            }
        }
        if (!paths.equals(direction.getPaths()) || surveyed.getPathsRevision() != direction.getPathsRevision()) {
            context.log.publishFlow(direction.owner);
        }
        context.paths.setLivePaths(direction, paths, surveyed.getPathsRevision());
        // The child may have a later request, so a delegated flow needs its own again.
        context.paths.withdrawCommit(direction);
    }

    private @Nullable Path addPath(Flow direction, SurveyedPath listed, long nowNs) {
        PathRecord.Builder record = PathRecord.newBuilder()
                .setVersion(listed.getVersion())
                .setBandwidthKbps(listed.getBandwidthKbps())
                .setFirstLegId(listed.getFirstLegId());
        RouteRecord route = findRoute(direction, listed);
        if (route != null) {
            record.setRoute(route);
        } else if (listed.getRouteLabel() != DataPlane.NO_LABEL || !direction.isLocal()) {
            return null;
        }
        return context.paths.addKnownPath(direction, record.build(), PathState.LIVE, nowNs);
    }

    private @Nullable RouteRecord findRoute(Flow direction, SurveyedPath listed) {
        Route known = context.parent.routes().findRoute(listed.getRouteLabel());
        if (context.parent.counters().isLabelOfAncestor(listed.getRouteLabel())) {
            return known != null && known.getSourceDomain() == direction.source.getDomain() ? known.record : null;
        }
        RouteRecord traced = surveys.traceRoute(context.children.getSource(direction), listed);
        if (traced == null || (known != null && !known.hasSameLegs(traced))) {
            return null;
        }
        boolean isValid = traced.getEndpoint() == direction.destination.getNumber()
                && !traced.getLegIdsList().contains(0L)
                && context.parent
                        .ledger()
                        .canAdmit(direction, Ints.toArray(traced.getLinksList()), listed.getBandwidthKbps());
        return isValid ? traced : null;
    }
}
