package io.bulkhead.controller.parent.state;

import com.google.common.collect.LinkedHashMultiset;
import com.google.common.collect.Multiset;
import io.bulkhead.model.MeterLimit;
import io.bulkhead.model.QueueModel;
import it.unimi.dsi.fastutil.ints.Int2ObjectLinkedOpenHashMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectMaps;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Objects;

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

    /** By directed link: the sum of the {@link Path#overlapsKbps}. */
    private final long[] overlapsKbps;

    /** By directed link: the route of each path that has an overlap there. */
    private final Int2ObjectMap<Multiset<Route>> overlappingRoutes = new Int2ObjectLinkedOpenHashMap<>();

    /** The directed links that lacked room for their overlaps at the last {@link #markOverbookedRoutes}. */
    private final BitSet overbookedLinks = new BitSet();

    /** The routes that have gained or lost an overlap since then. */
    private final List<Route> changedRoutes = new ArrayList<>();

    Reservations(RouteTable routes, BoundaryLedger ledger) {
        this.routes = routes;
        this.ledger = ledger;
        overlapsKbps = new long[ledger.getResidualsKbps().length];
    }

    /** {@code path} must not be among its flow's held paths yet. */
    void reservePath(Path path) {
        routes.getRiskLoads().addPath(path, 1);
        if (path.getState() == PathState.PREPARING) {
            for (Path held : path.direction.heldPaths) {
                // It was credited with their reservations, whatever their source's survey has listed.
                held.markInFrozenRate();
                if (held.isInFrozenRate && held.route != null && held.route.isFrozen) {
                    routes.onFrozenPathCredited(held.route, held);
                }
            }
        }
        Route route = path.route;
        if (route != null) {
            routes.wakeRoute(route);
            route.addPath(path);
            if (!route.isInherited && chargePath(path, route, 1)) {
                addOverlaps(path);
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
            removeOverlaps(path);
            for (Path other : path.direction.heldPaths) {
                if (other.overlapsKbps != null) {
                    removeOverlaps(other);
                    addOverlaps(other);
                }
            }
            routes.markDirty(route);
            if (route.paths.isEmpty()) {
                routes.removeRoute(route);
            }
            if (route.isFrozen) {
                routes.onFrozenPathReleased(route, path);
            }
        }
    }

    void setInheritedRate(Route route, long rateKbps, boolean isOverbooked) {
        setInheritedLoad(route, rateKbps, route.flowLimits);
        route.isOverbooked = isOverbooked;
        routes.markDirty(route);
        if (rateKbps == 0) {
            routes.removeRoute(route);
        }
    }

    void setInheritedLoad(Route route, long rateKbps, MeterLimit flowLimits) {
        ledger.reserve(
                route.links,
                QueueModel.getReservedKbps(rateKbps, flowLimits)
                        - QueueModel.getReservedKbps(route.rateKbps, route.flowLimits));
        route.rateKbps = rateKbps;
        route.flowLimits = flowLimits;
    }

    /** Adds or subtracts what the path needs beyond its flow's other paths, and returns whether another route shares a link. */
    private boolean chargePath(Path path, Route route, int sign) {
        int routeKbps = path.bandwidthKbps;
        int duplicatedKbps = path.isDuplicated ? path.bandwidthKbps : 0;
        boolean hasOtherRoute = false;
        for (Path other : path.direction.heldPaths) {
            if (other.route == route) {
                routeKbps = Math.max(0, Math.min(routeKbps, path.bandwidthKbps - other.bandwidthKbps));
                if (other.isDuplicated) {
                    duplicatedKbps = Math.max(0, Math.min(duplicatedKbps, path.bandwidthKbps - other.bandwidthKbps));
                }
            } else {
                hasOtherRoute |= other.route != null;
            }
        }
        route.rateKbps += (long) sign * routeKbps;
        route.duplicatedKbps += (long) sign * duplicatedKbps;
        MeterLimit limit = QueueModel.getFlowLimit(path.bandwidthKbps)
                .subtract(QueueModel.getFlowLimit(path.bandwidthKbps - routeKbps));
        route.flowLimits = sign > 0 ? route.flowLimits.add(limit) : route.flowLimits.subtract(limit);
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
        for (Int2ObjectMap.Entry<Multiset<Route>> entry : Int2ObjectMaps.fastIterable(overlappingRoutes)) {
            int link = entry.getIntKey();
            if ((overlapsKbps[link] > ledger.getResidualsKbps()[link]) != overbookedLinks.get(link)) {
                overbookedLinks.flip(link);
                changedRoutes.addAll(entry.getValue().elementSet());
            }
        }
        for (Route route : changedRoutes) {
            if (route.isOverbooked != hasOverbookedOverlap(route)) {
                route.isOverbooked = !route.isOverbooked;
                if (!route.isRemoved()) {
                    routes.markDirty(route);
                }
            }
        }
        changedRoutes.clear();
    }

    private boolean hasOverbookedOverlap(Route route) {
        for (int link : route.links) {
            if (overbookedLinks.get(link) && overlappingRoutes.get(link).contains(route)) {
                return true;
            }
        }
        return false;
    }

    private void addOverlaps(Path path) {
        Route route = Objects.requireNonNull(path.route);
        changedRoutes.add(route);
        int[] sharedKbps = new int[route.links.length];
        for (int index = 0; index < sharedKbps.length; index++) {
            int link = route.links[index];
            sharedKbps[index] = findSharedKbps(path, link);
            if (sharedKbps[index] > 0) {
                path.overlapsKbps = sharedKbps;
                overlapsKbps[link] += sharedKbps[index];
                overlappingRoutes
                        .computeIfAbsent(link, unused -> LinkedHashMultiset.<Route>create())
                        .add(route);
            }
        }
    }

    private void removeOverlaps(Path path) {
        int[] sharedKbps = path.overlapsKbps;
        if (sharedKbps == null) {
            return;
        }
        path.overlapsKbps = null;
        Route route = Objects.requireNonNull(path.route);
        changedRoutes.add(route);
        for (int index = 0; index < sharedKbps.length; index++) {
            int link = route.links[index];
            overlapsKbps[link] -= sharedKbps[index];
            if (overlapsKbps[link] == 0) {
                overlappingRoutes.remove(link);
                overbookedLinks.clear(link);
            } else if (sharedKbps[index] > 0) {
                overlappingRoutes.get(link).remove(route);
            }
        }
    }
}
