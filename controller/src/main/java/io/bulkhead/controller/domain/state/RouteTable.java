package io.bulkhead.controller.domain.state;

import io.bulkhead.controller.RouteCauseLog;
import io.bulkhead.controller.domain.ingress.FlowPath;
import io.bulkhead.controller.domain.ingress.IngressFlow;
import io.bulkhead.controller.domain.transit.Neighbours;
import io.bulkhead.protocol.Report;
import io.bulkhead.routing.Leg;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.ints.IntArraySet;
import it.unimi.dsi.fastutil.ints.IntIterator;
import it.unimi.dsi.fastutil.ints.IntSet;
import it.unimi.dsi.fastutil.objects.ObjectLinkedOpenHashSet;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;

/** The routes that hops and ingress paths use here, and the spread of their failures. Nothing in it is logged. */
public final class RouteTable {
    /** What this domain knows of one route. */
    public static final class Route {
        public final int label;

        /** The ports of its hops; a route can enter a domain more than once. */
        public final IntSet entryPorts = new IntArraySet();

        /** The ingress paths on it, those of staged updates included. */
        public final Set<FlowPath> paths = new LinkedHashSet<>(0);

        /** The {@link IngressFlow#replacedPaths} on it. */
        public final Set<FlowPath> replacedPaths = new LinkedHashSet<>(0);

        private final IntSet exitPorts = new IntArraySet();
        private int referenceCount;
        private boolean isFailed;
        private long failedAtNs;

        /** Its only known fault is a loss of signal on a hop in this domain. */
        private boolean isRepairable;

        private long relayedAtNs = Long.MIN_VALUE;

        private Route(int label) {
            this.label = label;
        }

        public boolean isFailed() {
            return isFailed;
        }

        private boolean isTransit() {
            return !entryPorts.isEmpty() && paths.isEmpty() && replacedPaths.isEmpty();
        }
    }

    /** Each notice is sent three times within this interval. */
    private static final long MIN_RELAY_INTERVAL_NS = 100_000_000;

    private static final long PARENT_REMOVAL_TIMEOUT_NS = 1_000_000_000;

    private final Neighbours neighbours;
    private final ReportBuffer reports;
    private final Int2ObjectMap<Route> routes = new Int2ObjectOpenHashMap<>();

    /** Those of {@link #routes} that have failed. */
    private final Set<Route> failedRoutes = new ObjectLinkedOpenHashSet<>();

    /** Outlives a route's last user, because a commit can arrive after the news of its route's failure. */
    private final RecentLabels recentFailures = new RecentLabels();

    /** The parent's claims in this session. Those of a region that lied may name labels that are yet to be issued. */
    private RecentLabels parentClaims = new RecentLabels();

    /** By port: claims about routes that were not known to leave by it. */
    private final Int2ObjectMap<RecentLabels> neighbourClaims = new Int2ObjectOpenHashMap<>();

    private List<Route> newFailures = new ArrayList<>();
    private final RouteCauseLog failureLog = new RouteCauseLog("Failed");
    private long failureCount;

    RouteTable(Neighbours neighbours, ReportBuffer reports) {
        this.neighbours = neighbours;
        this.reports = reports;
    }

    public Route acquire(int label, Leg leg) {
        Route route = routes.computeIfAbsent(label, Route::new);
        route.referenceCount++;
        if (leg.hasExitPort()) {
            route.exitPorts.add(leg.getExitPort());
        }
        return route;
    }

    public void release(Route route) {
        if (--route.referenceCount == 0) {
            routes.remove(route.label);
            if (route.isFailed) {
                failedRoutes.remove(route);
            }
        }
    }

    /** Returns whether a route that is about to use {@code leg} is known to have failed. */
    public boolean isKnownFailed(int label, Leg leg) {
        Route route = routes.get(label);
        RecentLabels claims = neighbourClaims.get(leg.getExitPort());
        return (route != null && route.isFailed)
                || recentFailures.contains(label)
                || parentClaims.contains(label)
                || (claims != null && claims.contains(label));
    }

    public boolean hasRoute(int label) {
        return routes.containsKey(label);
    }

    /** Fails a route on this domain's own evidence, and tells the parent and the upstream neighbours. */
    public void failRoute(int label, String cause, long nowNs) {
        failureLog.addRoute(label, cause);
        reports.addFailedRoute(label);
        Route route = routes.get(label);
        if (route != null && !route.isFailed) {
            notifyUpstream(route);
        }
        recordFailure(label, nowNs);
    }

    private void notifyUpstream(Route route) {
        for (IntIterator ports = route.entryPorts.iterator(); ports.hasNext(); ) {
            neighbours.notifyUpstream(ports.nextInt(), route.label);
        }
    }

    /** As {@link #failRoute}, until {@link #repairRoutes}. A source never selects a failed route again. */
    public void failRepairableRoute(Route route, long nowNs) {
        failRoute(route.label, "a link or port of a hop is down", nowNs);
        route.isRepairable = route.isTransit();
    }

    /** Stops reporting the routes whose hops have their signal again. Their sources may never have heard of the failure. */
    public void repairRoutes(IntSet brokenLabels) {
        for (Route route : List.copyOf(failedRoutes)) {
            if (route.isRepairable && !brokenLabels.contains(route.label)) {
                failedRoutes.remove(route);
                route.isRepairable = false;
                route.isFailed = false;
                recentFailures.remove(route.label);
            }
        }
    }

    /**
     * Tells the upstream neighbours of the failed routes again. One that had no leader has missed the news. If {@code
     * hasSession}, the parent first gets {@link #PARENT_REMOVAL_TIMEOUT_NS} to tell the source and to remove the route.
     */
    public void repeatNotifications(boolean hasSession, long nowNs) {
        for (Route route : failedRoutes) {
            if (!hasSession || nowNs - route.failedAtNs > PARENT_REMOVAL_TIMEOUT_NS) {
                notifyUpstream(route);
            }
        }
    }

    /**
     * No status names the paths that a failed route takes with it, so the route is reported back: the parent may have
     * meant an earlier route with this label.
     */
    public void acceptParentClaim(int label, long nowNs) {
        Route route = routes.get(label);
        if (route == null) {
            parentClaims.add(label, nowNs);
            return;
        }
        if (!route.isFailed) {
            reports.addFailedRoute(label);
        }
        recordFailure(label, nowNs);
    }

    /** No commit of an ended session can arrive any more. */
    public void clearParentClaims() {
        parentClaims = new RecentLabels();
    }

    private void recordFailure(int label, long nowNs) {
        recentFailures.add(label, nowNs);
        Route route = routes.get(label);
        if (route != null) {
            route.isRepairable = false;
        }
        if (route != null && !route.isFailed) {
            route.isFailed = true;
            route.failedAtNs = nowNs;
            newFailures.add(route);
            failedRoutes.add(route);
            failureCount++;
        }
    }

    /** A neighbour's word counts only for a route that leaves by its port, and so crosses its domain. */
    public void acceptNeighbourClaim(int port, int label, long nowNs) {
        Route route = routes.get(label);
        if (route == null || !route.exitPorts.contains(port)) {
            neighbourClaims.computeIfAbsent(port, unused -> new RecentLabels()).add(label, nowNs);
        } else if (!route.isFailed && !route.isTransit()) {
            failRoute(label, "the next domain reported their failure", nowNs);
        } else if (nowNs > route.relayedAtNs + MIN_RELAY_INTERVAL_NS) {
            // Only the domain that sees the failure knows how long it lasts, so a transit domain keeps no record of it.
            route.relayedAtNs = nowNs;
            notifyUpstream(route);
        }
    }

    /** Returns whether a route in use has failed since {@link #takeNewFailures}. */
    public boolean hasNewFailure() {
        return !newFailures.isEmpty();
    }

    public List<Route> takeNewFailures() {
        List<Route> failures = newFailures;
        newFailures = new ArrayList<>();
        return failures;
    }

    public void removeExpiredFailures(long nowNs) {
        failureLog.flush();
        recentFailures.removeExpired(nowNs);
        parentClaims.removeExpired(nowNs);
        for (RecentLabels claims : neighbourClaims.values()) {
            claims.removeExpired(nowNs);
        }
    }

    public void addFailedRoutes(Report.Builder report) {
        failedRoutes.forEach(route -> report.addFailedRoutes(route.label));
    }

    public int getRouteCount() {
        return routes.size();
    }

    public long getFailureCount() {
        return failureCount;
    }
}
