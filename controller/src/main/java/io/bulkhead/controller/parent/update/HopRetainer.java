package io.bulkhead.controller.parent.update;

import io.bulkhead.controller.parent.child.Child;
import io.bulkhead.controller.parent.child.Session;
import io.bulkhead.controller.parent.recovery.ChildSurveys;
import io.bulkhead.controller.parent.recovery.RetainedHops;
import io.bulkhead.controller.parent.recovery.UncertainSources;
import io.bulkhead.controller.parent.state.PathState;
import io.bulkhead.controller.parent.state.Route;
import io.bulkhead.controller.parent.state.RouteTable;
import io.bulkhead.model.MeterLimit;
import io.bulkhead.model.QueueModel;
import io.bulkhead.openflow.DataPlane;
import io.bulkhead.protocol.Hop;
import io.bulkhead.protocol.Ingress;
import io.bulkhead.protocol.SurveyedFlow;
import io.bulkhead.protocol.SurveyedPath;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Function;

/** Decides, during a {@link StateRecovery}, which routes stay frozen and which unknown hops stay. */
final class HopRetainer {
    private final EngineContext context;
    private final RouteTable routes;
    private final ChildSurveys surveys;

    /** Returns a child's surveyed flows that are not adopted. */
    private final Function<Child, Iterable<SurveyedFlow>> pendingFlows;

    HopRetainer(EngineContext context, ChildSurveys surveys, Function<Child, Iterable<SurveyedFlow>> pendingFlows) {
        this.context = context;
        this.surveys = surveys;
        this.pendingFlows = pendingFlows;
        routes = context.parent.routes();
    }

    /** Retains each of {@code hops} that a lost path may use, and has the others match the log. Extends {@code uncertainSources}. */
    void reviewHops(Map<RetainedHops.Key, Hop> hops, UncertainSources uncertainSources, long nowNs) {
        Set<RetainedHops.Key> undecided = surveys.findUndecidedHops(hops.keySet(), uncertainSources);
        context.retainedLabels.clearLabels();
        context.children.getAll().forEach(child -> tracePendingPaths(child, undecided));
        for (Route route : List.copyOf(routes.getRoutes())) {
            if (route.isFrozen()
                    && !uncertainSources.mayUseRoute(route)
                    && !context.retainedLabels.hasRoute(route)
                    && route.paths.stream().noneMatch(path -> StateRecovery.isUnsurveyed(path.direction))) {
                routes.thawRoute(route);
            }
        }
        hops.forEach((key, hop) -> reviewHop(key, hop, undecided.contains(key), nowNs));
        limitRetainedHops(uncertainSources);
    }

    /**
     * A lost path's bandwidth counts once its switch confirms it. One that is known only from its meter can rise when a region's
     * parent assigns its request; an orphan keeps it.
     */
    private void limitRetainedHops(UncertainSources inexactSources) {
        boolean isRegion = context.parent.topology().getInventory().hasOutsideDomain();
        Map<List<RetainedHops.Key>, MeterLimit> limitsByRoute = new LinkedHashMap<>();
        for (Child child : context.children.getAll()) {
            Set<Long> unconfirmedKeys = surveys.findUnconfirmedKeys(child.number);
            Map<List<Integer>, List<RetainedHops.Key>> hopsByStart = new HashMap<>();
            for (SurveyedFlow flow : pendingFlows.apply(child)) {
                Ingress request = flow.getRequest();
                if ((request.getRevision() == 0 && isRegion) || unconfirmedKeys.contains(request.getFlowKey())) {
                    inexactSources.addChild(child.number);
                }
                for (SurveyedPath path : flow.getPathsList()) {
                    // The group above sets the rate of its own routes.
                    if (context.parent.counters().isLabelOfAncestor(path.getRouteLabel())) {
                        continue;
                    }
                    limitsByRoute.merge(
                            hopsByStart.computeIfAbsent(
                                    List.of(path.getRouteLabel(), path.getExitPort()),
                                    unused -> surveys.traceRoute(child, path).hops),
                            QueueModel.getFlowLimit(path.getBandwidthKbps()),
                            MeterLimit::add);
                }
            }
        }
        // A liar's trace can join another source's route.
        Map<RetainedHops.Key, MeterLimit> limitsByHop = new HashMap<>();
        limitsByRoute.forEach((keys, limit) -> keys.forEach(key -> limitsByHop.merge(key, limit, MeterLimit::add)));
        limitsByHop.keySet().removeAll(surveys.findUndecidedHops(context.retainedHops.getKeys(), inexactSources));
        limitsByRoute.keySet().forEach(keys -> context.retainedHops.limitHops(keys, limitsByHop));
    }

    private void tracePendingPaths(Child child, Set<RetainedHops.Key> undecided) {
        Set<List<Integer>> tracedStarts = new HashSet<>();
        for (SurveyedFlow flow : pendingFlows.apply(child)) {
            for (SurveyedPath path : flow.getPathsList()) {
                int label = path.getRouteLabel();
                if (label == DataPlane.NO_LABEL || !tracedStarts.add(List.of(label, path.getExitPort()))) {
                    continue;
                }
                ChildSurveys.Trace trace = surveys.traceRoute(child, path);
                undecided.addAll(trace.hops);
                if (!trace.isBroken()) {
                    context.retainedLabels.addLabel(child.number, label, trace);
                }
                if (context.retainedLabels.isOtherRoute(child.number, label, routes.findRoute(label))) {
                    vacateLabel(label, child.number);
                }
            }
        }
    }

    private void reviewHop(RetainedHops.Key key, Hop hop, boolean isUndecided, long nowNs) {
        Route route = context.retainedHops.findRoute(key, hop);
        Session session = context.children.findSession(key.domain());
        if (route == null ? isUndecided : route.isFrozen()) {
            context.retainedHops.retainHop(key, hop);
            if (route == null) {
                vacateLabel(key.routeLabel(), key.domain());
            }
        } else if (session != null && route != null) {
            context.paths.markChanged(route);
            // Reports about the route were ignored while it was unknown.
            session.getOutbox().setRepeatsFailures(true);
        } else if (session != null) {
            context.hops.removeUnknownHop(key.domain(), session, hop, nowNs);
        }
    }

    /**
     * A lost route has {@code label} in {@code domain}, which could not tell the failure of a logged route with that label from
     * its own. So the logged one's flows move, make-before-break.
     */
    private void vacateLabel(int label, int domain) {
        Route route = routes.findRoute(label);
        if (route != null && !route.isInherited && route.isInUse() && route.findDomainIndex(domain) >= 0) {
            routes.closeRoute(route);
            PathValidator validator = new PathValidator(context);
            List.copyOf(route.paths).stream()
                    .filter(path -> path.getState() == PathState.LIVE)
                    .forEach(validator::rejectPath);
        }
    }

    /** Has {@code child} remove the pending paths that have failed or end at a missing hop. No reservation covers their packets. */
    void shutBrokenPaths(Child child, Session session) {
        for (SurveyedFlow flow : pendingFlows.apply(child)) {
            for (SurveyedPath path : flow.getPathsList()) {
                Route known = routes.findRoute(path.getRouteLabel());
                // The label of a route in this group's old log may have been reissued.
                boolean isBroken = known == null
                        ? surveys.traceRoute(child, path).isBroken()
                        : known.isInherited && known.isFailed();
                if (path.getRouteLabel() != DataPlane.NO_LABEL && isBroken) {
                    session.getOutbox().addFailedRoutes(path.getRouteLabel());
                }
            }
        }
    }
}
