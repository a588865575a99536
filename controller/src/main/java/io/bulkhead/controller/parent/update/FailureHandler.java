package io.bulkhead.controller.parent.update;

import io.bulkhead.controller.parent.child.Child;
import io.bulkhead.controller.parent.child.Children;
import io.bulkhead.controller.parent.child.Session;
import io.bulkhead.controller.parent.detection.LossAttribution;
import io.bulkhead.controller.parent.state.DelayQueue;
import io.bulkhead.controller.parent.state.Flow;
import io.bulkhead.controller.parent.state.FlowTable;
import io.bulkhead.controller.parent.state.Impairment;
import io.bulkhead.controller.parent.state.Path;
import io.bulkhead.controller.parent.state.Route;
import io.bulkhead.controller.parent.state.RouteTable;
import io.bulkhead.controller.parent.state.Timing;
import io.bulkhead.model.FlowState;
import io.bulkhead.protocol.ChangeCause;
import java.util.List;

/** Takes broken routes out of service, and finds the flows that they affect. */
public final class FailureHandler {
    /** A route that fails this soon after its creation points at a domain that accepts what it will not carry. */
    private static final long YOUNG_ROUTE_NS = 2_000 * Timing.MS;

    private final FlowTable flows;
    private final RouteTable routes;
    private final Children children;

    private final LossAttribution attribution;
    private final DelayQueue<Flow> damagedFlows = new DelayQueue<>(Timing.PENDING_DELAY_NS);
    private long coalesceUntilNs = Long.MIN_VALUE;
    private long failedRouteCount;

    public FailureHandler(FlowTable flows, RouteTable routes, Children children, LossAttribution attribution) {
        this.flows = flows;
        this.routes = routes;
        this.children = children;

        this.attribution = attribution;
    }

    public long getFailedRouteCount() {
        return failedRouteCount;
    }

    /** Returns whether a failure is so recent that more reports of it are likely on their way. */
    public boolean isCoalescing(long nowNs) {
        return nowNs < coalesceUntilNs;
    }

    public void failLink(int link, long nowNs) {
        List<Route> broken = routes.copyRoutesOnLink(2 * link);
        broken.addAll(routes.copyRoutesOnLink(2 * link + 1));
        broken.forEach(route -> failRoute(route, nowNs));
    }

    /** {@code route} must cross {@code child}, whose word counts for no other. */
    public void failReportedRoute(Child child, Route route, long nowNs) {
        int index = route.findDomainIndex(child.number);
        if (nowNs - route.createdNs < YOUNG_ROUTE_NS) {
            for (Path path : route.paths) {
                if (path.flow.incrementFailedUpdateCount() > 1) {
                    // The child may only be passing on what its downstream neighbour said.
                    strikeDomains(path.flow, route, index, Math.min(index + 1, route.links.length), nowNs);
                }
            }
        }
        failRoute(route, nowNs);
    }

    /** Fails a route whose packets entered {@code domains[fromIndex]} and did not enter {@code domains[toIndex]}. */
    public void failLossyRoute(Route route, int fromIndex, int toIndex, long nowNs) {
        attribution.reportToRegions(route, fromIndex, toIndex);
        for (Path path : route.paths) {
            strikeDomains(path.flow, route, fromIndex, toIndex, nowNs);
            if (toIndex > 0) {
                path.flow.getOrCreateStrikes().strikeLink(route.getPort(toIndex - 1), nowNs);
            }
        }
        failRoute(route, nowNs);
    }

    /** Fails a route that no probe got through. The counters show where they stopped, if they can. */
    void failUnverifiedRoute(Route route, boolean isStorm, long nowNs) {
        int toIndex = route.getSilentObserverIndex();
        if (toIndex > 0) {
            // The source counts nothing before the commit, so only a later domain can witness that probes were sent.
            // In a storm the counters may be older than the probes.
            if (toIndex > 1 && !isStorm) {
                attribution.recordLoss(route, toIndex - 1, toIndex, nowNs);
            }
            failLossyRoute(route, toIndex - 1, toIndex, nowNs);
        } else {
            failLossyRoute(route, 0, route.links.length, nowNs);
        }
    }

    static void strikeDomains(Flow flow, Route route, int fromIndex, int toIndex, long nowNs) {
        for (int index = fromIndex; index <= toIndex; index++) {
            if (!flow.hasEndpointIn(route.domains[index])) {
                flow.getOrCreateStrikes().strikeDomain(route.domains[index], nowNs);
            }
        }
    }

    /**
     * Removes a route everywhere at once. Nothing is logged first: a new leader that still knows the route learns of
     * its failure from the children that lack it.
     */
    public void failRoute(Route route, long nowNs) {
        if (!route.isInUse()) {
            return;
        }
        routes.markFailed(route);
        failedRouteCount++;
        Session source = children.findSession(route.getSourceDomain());
        if (source != null) {
            source.getOutbox().addFailedRoutes(route.label);
        }
        for (Path path : List.copyOf(route.paths)) {
            routes.releasePath(path);
            Flow flow = path.flow;
            Flow direction = path.direction;
            if (direction.getPaths().contains(path)
                    || direction.getOfferedPaths().contains(path)) {
                direction.setPaths(Path.filterIntact(direction.getPaths()));
                direction.setOfferedPaths(Path.filterIntact(direction.getOfferedPaths()));
                onPathLost(flow, nowNs);
            } else if (flow.getUpdate() != null && flow.getUpdate().newPaths.contains(path)) {
                flows.invalidate(flow);
            }
        }
    }

    void onPathLost(Flow flow, long nowNs) {
        flows.timeline.recordFailure(flow, nowNs);
        // At most one pause in each interval, so that a stream of failures cannot stop the planner.
        if (nowNs > coalesceUntilNs + 20 * Timing.COALESCE_NS) {
            coalesceUntilNs = nowNs + Timing.COALESCE_NS;
        }
        if (flow.getState() != FlowState.PENDING) {
            flow.setCause(ChangeCause.PATH_FAILURE);
        }
        if (flow.getState() == FlowState.INSTALLED) {
            damagedFlows.add(flow, nowNs);
            if (flow.getCompliantSinceNs() < nowNs - YOUNG_ROUTE_NS) {
                flow.setFailedUpdateCount(0);
                flow.setCompliantSinceNs(nowNs);
            }
        } else {
            flows.publish(flow);
        }
        flows.invalidate(flow);
    }

    public void publishSlowRepairs(boolean isStorm, long nowNs) {
        damagedFlows.drainDue(
                isStorm ? nowNs - Timing.STORM_PENDING_DELAY_NS + Timing.PENDING_DELAY_NS : nowNs, flow -> {
                    if (flow.getState() == FlowState.INSTALLED && !flow.isCompliant()) {
                        flows.publishState(flow, FlowState.PENDING, null);
                    }
                });
    }

    /** Has the route's flows moved, make-before-break, if they have better paths. */
    public void impairRoute(Route route, Impairment impairment) {
        route.setImpairment(impairment);
    }

    public void clearImpairment(Route route) {
        route.setImpairment(null);
    }
}
