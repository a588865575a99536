package io.bulkhead.controller.parent.state;

import io.bulkhead.controller.parent.child.Child;
import io.bulkhead.controller.parent.child.Children;
import io.bulkhead.controller.parent.child.Session;
import io.bulkhead.controller.parent.update.LingeringHops;
import io.bulkhead.protocol.Hop;
import io.bulkhead.protocol.PathRecord;
import io.bulkhead.protocol.RouteRecord;
import io.bulkhead.routing.BoundaryTopology;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The routes in use. It shares equal routes among paths, and keeps each child's hops equal to their reservations.
 *
 * <p>Capacity counts as free as soon as the lower rate is queued. That is safe because the next user of a link waits
 * for the domains at both its ends to acknowledge a later command, and they acknowledge in order.
 */
public final class RouteTable {
    /** Hears of each route when it comes into use, changes its rate, and goes out of use. */
    public interface Listener {
        default void onRouteAdded(Route route) {}

        default void onRouteRemoved(Route route) {}

        default void onRateChanged(Route route) {}

        default void onRouteFailed(Route route) {}
    }

    private final List<Listener> listeners = new ArrayList<>();
    private final BoundaryTopology topology;
    private final BoundaryLedger ledger;
    private final Counters counters;
    private final Children children;
    private final LingeringHops lingeringHops;
    private final Map<Route.Key, Route> routesByKey = new HashMap<>();
    private final Int2ObjectMap<Route> routesByLabel = new Int2ObjectOpenHashMap<>();
    private final LinkIndex routesByLink;
    private final List<Route> dirtyRoutes = new ArrayList<>();

    public RouteTable(BoundaryTopology topology, BoundaryLedger ledger, Counters counters, Children children) {
        this.topology = topology;
        this.ledger = ledger;
        this.counters = counters;
        this.children = children;
        lingeringHops = new LingeringHops(children);
        routesByLink = new LinkIndex(topology.getDirectedLinkCount());
    }

    public void addListener(Listener listener) {
        listeners.add(listener);
    }

    public @Nullable Route findRoute(int label) {
        return routesByLabel.get(label);
    }

    public Collection<Route> getRoutes() {
        return routesByLabel.values();
    }

    public List<Route> copyRoutesOnLink(int directedLink) {
        return routesByLink.copyRoutes(directedLink);
    }

    /** Half of the label space stays free, so that labels rest before their reuse. */
    public boolean isFull() {
        return routesByKey.size() >= counters.getLabelCount() / 2;
    }

    public void markFailed(Route route) {
        route.setFailed(true);
        listeners.forEach(listener -> listener.onRouteFailed(route));
    }

    /** Adds a route of this region's parent, which verifies it. */
    public Route addInheritedRoute(RouteRecord record, long rateKbps, long nowNs) {
        Route route = addRoute(new Route.Key(record), record, true, nowNs);
        route.setVerified(true);
        setInheritedRate(route, rateKbps);
        return route;
    }

    /** A rate of 0 removes the route, which must have no paths. */
    public void setInheritedRate(Route route, long rateKbps) {
        ledger.reserve(route.links, rateKbps - route.getRateKbps());
        route.setRateKbps(rateKbps);
        markDirty(route);
        if (rateKbps == 0) {
            removeRoute(route);
        }
    }

    /** Reserves a path that a negotiation agreed, and gives it a version and a route. */
    public Path createPath(Flow flow, PathRecord agreed, long nowNs) {
        return createPath(flow, agreed, counters.issueVersion(), nowNs);
    }

    public Path createPath(Flow flow, PathRecord agreed, long version, long nowNs) {
        PathRecord.Builder record = agreed.toBuilder().setVersion(version);
        if (!agreed.hasRoute()) {
            return new Path(flow, record.build(), null);
        }
        Route.Key key = new Route.Key(agreed.getRoute());
        Route route = routesByKey.get(key);
        if (route == null) {
            route = addRoute(
                    key, agreed.getRoute().toBuilder().setLabel(findFreeLabel()).build(), false, nowNs);
        }
        markDirty(route);
        return attachPath(flow, record.setRoute(route.record).build(), route);
    }

    /** Reserves a logged path, or adds one to an inherited route. Either route has been verified. */
    public Path restorePath(Flow flow, PathRecord record, long nowNs) {
        if (!record.hasRoute()) {
            return new Path(flow, record, null);
        }
        Route route = routesByLabel.get(record.getRoute().getLabel());
        if (route == null) {
            route = addRoute(new Route.Key(record.getRoute()), record.getRoute(), false, nowNs);
            route.setVerified(true);
        }
        return attachPath(flow, record, route);
    }

    /** Does nothing for a path that is released already. */
    public void releasePath(Path path) {
        Route route = path.route;
        if (route == null || path.routeIndex < 0) {
            return;
        }
        Path last = route.paths.remove(route.paths.size() - 1);
        if (last != path) {
            last.routeIndex = path.routeIndex;
            route.paths.set(last.routeIndex, last);
        }
        path.routeIndex = -1;
        if (route.isInherited) {
            return;
        }
        route.setRateKbps(route.getRateKbps() - path.bandwidthKbps);
        ledger.release(route.links, path.bandwidthKbps);
        markDirty(route);
        if (!route.isInUse()) {
            removeRoute(route);
        }
    }

    /** Queues a Hop for each change since the last call. A child without a session catches up at its Hello. */
    public void sendChanges(long nowNs) {
        lingeringHops.removeDue(nowNs);
        for (Route route : dirtyRoutes) {
            route.setDirty(false);
            listeners.forEach(listener -> listener.onRateChanged(route));
            for (int index = route.getFirstHopIndex(); index < route.links.length; index++) {
                Session session = children.findSession(route.domains[index + 1]);
                if (session != null
                        && !route.isInUse()
                        && route.isVerified()
                        && !route.isFailed()
                        && !route.isInherited) {
                    lingeringHops.add(route.domains[index + 1], session, route.buildHop(index), nowNs);
                } else if (session != null) {
                    session.getOutbox().addHops(route.buildHop(index));
                }
            }
        }
        dirtyRoutes.clear();
    }

    /** Removes a hop that a child has and this leader does not know. An earlier leader may have been draining it. */
    public void removeUnknownHop(Child child, Session session, Hop hop, long nowNs) {
        if (routesByLabel.containsKey(hop.getRouteLabel())) {
            // Its label was never logged and has been issued again, so it never carried traffic.
            session.getOutbox().addHops(hop.toBuilder().setRateKbps(0));
        } else {
            lingeringHops.addUnknown(child.number, session, hop, nowNs);
        }
    }

    private Path attachPath(Flow flow, PathRecord record, Route route) {
        Path path = new Path(flow, record, route);
        path.routeIndex = route.paths.size();
        route.paths.add(path);
        if (!route.isInherited) {
            route.setRateKbps(route.getRateKbps() + record.getBandwidthKbps());
            ledger.reserve(route.links, record.getBandwidthKbps());
        }
        return path;
    }

    private int findFreeLabel() {
        int label = counters.issueRouteLabel();
        while (routesByLabel.containsKey(label) || lingeringHops.hasLabel(label)) {
            label = counters.issueRouteLabel();
        }
        return label;
    }

    private Route addRoute(Route.Key key, RouteRecord record, boolean isInherited, long nowNs) {
        Route route = new Route(key, record, topology, isInherited, nowNs);
        listeners.forEach(listener -> listener.onRouteAdded(route));
        if (!isInherited) {
            routesByKey.put(key, route);
        }
        routesByLabel.put(route.label, route);
        routesByLink.add(route);
        return route;
    }

    private void removeRoute(Route route) {
        listeners.forEach(listener -> listener.onRouteRemoved(route));
        routesByKey.remove(route.key, route);
        routesByLabel.remove(route.label);
        routesByLink.onRemoved(route);
    }

    private void markDirty(Route route) {
        if (!route.isDirty()) {
            route.setDirty(true);
            dirtyRoutes.add(route);
        }
    }
}
