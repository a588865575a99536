package io.bulkhead.controller.parent.state;

import com.google.common.collect.Sets;
import it.unimi.dsi.fastutil.ints.Int2LongOpenHashMap;
import it.unimi.dsi.fastutil.objects.ObjectLinkedOpenHashSet;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Set;

/**
 * Keeps the ledger and the routes' rates equal to what the paths need. A flow sends on one version at a time, so its
 * versions count once on a link or a route that they share.
 *
 * <p>Two routes have two meters, through which a lying source could send twice over a link that both cross. While such a
 * link lacks room for that, the newer route is <em>overbooked</em>: its packets yield to all others.
 */
final class Reservations {
    private final RouteTable routes;
    private final BoundaryLedger ledger;

    /** Paths that shared a link with an earlier path of their flow on another route, when last examined. */
    private final List<Path> overlappingPaths = new ArrayList<>();

    private Set<Route> overbookedRoutes = Set.of();

    Reservations(RouteTable routes, BoundaryLedger ledger) {
        this.routes = routes;
        this.ledger = ledger;
    }

    /** {@code path} must not be among its flow's held paths yet. */
    void reservePath(Path path) {
        routes.getRiskLoads().addPath(path, 1);
        Route route = path.route;
        if (route != null) {
            routes.wakeRoute(route);
            route.addPath(path);
            if (!route.isInherited && chargePath(path, route, 1)) {
                overlappingPaths.add(path);
            }
        }
    }

    /** {@code path} must have left its flow's held paths. */
    void releasePath(Path path) {
        routes.getRiskLoads().addPath(path, -1);
        Route route = path.route;
        if (route == null) {
            return;
        }
        route.removePath(path);
        if (!route.isInherited) {
            chargePath(path, route, -1);
            routes.markDirty(route);
            if (route.paths.isEmpty()) {
                routes.removeRoute(route);
            }
        }
    }

    void setInheritedRate(Route route, long rateKbps, boolean isOverbooked) {
        ledger.reserve(route.links, rateKbps - route.rateKbps);
        route.rateKbps = rateKbps;
        route.isOverbooked = isOverbooked;
        routes.markDirty(route);
        if (rateKbps == 0) {
            routes.removeRoute(route);
        }
    }

    /** Adds or subtracts what the path needs beyond its flow's other paths, and returns whether another route shares a link. */
    private boolean chargePath(Path path, Route route, int sign) {
        int routeKbps = path.bandwidthKbps;
        boolean hasOtherRoute = false;
        for (Path other : path.direction.heldPaths) {
            if (other.route == route) {
                routeKbps = Math.max(0, Math.min(routeKbps, path.bandwidthKbps - other.bandwidthKbps));
            } else {
                hasOtherRoute |= other.route != null;
            }
        }
        route.rateKbps += (long) sign * routeKbps;
        boolean isOverlapping = false;
        for (int link : route.links) {
            int sharedKbps = hasOtherRoute ? findSharedKbps(path, link) : 0;
            ledger.reserve(link, (long) sign * Math.min(routeKbps, path.bandwidthKbps - sharedKbps));
            isOverlapping |= sharedKbps > 0;
        }
        return isOverlapping;
    }

    /** Returns how much of the path's bandwidth an earlier path of its flow has on {@code link}, by another route. */
    private static int findSharedKbps(Path path, int link) {
        int sharedKbps = 0;
        for (Path other : path.direction.heldPaths) {
            if (other == path) {
                break;
            }
            if (other.route != null
                    && other.route != path.route
                    && !other.route.isInherited
                    && other.route.usesLink(link)) {
                sharedKbps = Math.max(sharedKbps, Math.min(other.bandwidthKbps, path.bandwidthKbps));
            }
        }
        return sharedKbps;
    }

    /** Must precede each step's hops, so that a route yields before the flow that fills its link commits. */
    void markOverbookedRoutes() {
        if (overlappingPaths.isEmpty() && overbookedRoutes.isEmpty()) {
            return;
        }
        Int2LongOpenHashMap overlapsKbps = new Int2LongOpenHashMap();
        overlappingPaths.removeIf(path -> path.getState() == PathState.RELEASED || !addOverlaps(path, overlapsKbps));
        Set<Route> overbooked = new ObjectLinkedOpenHashSet<>();
        for (Path path : overlappingPaths) {
            Route route = Objects.requireNonNull(path.route);
            for (int link : route.links) {
                if (overlapsKbps.get(link) > ledger.getResidualsKbps()[link] && findSharedKbps(path, link) > 0) {
                    overbooked.add(route);
                }
            }
        }
        for (Route route : Sets.symmetricDifference(overbooked, overbookedRoutes)) {
            route.isOverbooked = overbooked.contains(route);
            if (!route.isRemoved()) {
                routes.markDirty(route);
            }
        }
        overbookedRoutes = overbooked;
    }

    /** Returns whether the path still shares a link. */
    private static boolean addOverlaps(Path path, Int2LongOpenHashMap overlapsKbps) {
        boolean isOverlapping = false;
        for (int link : Objects.requireNonNull(path.route).links) {
            int sharedKbps = findSharedKbps(path, link);
            if (sharedKbps > 0) {
                overlapsKbps.addTo(link, sharedKbps);
                isOverlapping = true;
            }
        }
        return isOverlapping;
    }
}
