package io.bulkhead.controller.parent.state;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import io.bulkhead.protocol.RouteRecord;
import io.bulkhead.routing.BoundaryTopology;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** The routes that have hops. Equal routes are shared among paths. */
public final class RouteTable {
    /** Hears of each route when it comes into use, changes, and goes out of use. */
    public interface Listener {
        default void onRouteAdded(Route route) {}

        default void onRouteRemoved(Route route) {}

        default void onRateChanged(Route route) {}

        default void onImpairmentChanged(Route route) {}

        /** Any of {@code route.domains[fromIndex]} to {@code domains[toIndex]} may have broken or stalled the route. */
        default void onFaultLocated(Route route, int fromIndex, int toIndex) {}

        /** A route with planned paths has failed or was removed. Dormant routes cause no other call. */
        default void onPlannedRouteLost(Route route) {}

        /** The route still has its paths. */
        default void onRouteFailed(Route route) {}

        /** The route may have been removed with it. */
        default void onFrozenPathReleased(Route route) {}
    }

    private final List<Listener> listeners = new ArrayList<>();
    private final BoundaryTopology topology;
    private final Counters counters;

    /** The routes that a new path may join. */
    private final Map<Route.Key, Route> routesByKey = new HashMap<>();

    private final Int2ObjectMap<Route> routesByLabel = new Int2ObjectOpenHashMap<>();
    private final Int2ObjectMap<Route> dormantRoutes = new Int2ObjectOpenHashMap<>();
    private final RiskLoads riskLoads;
    private final LinkIndex routesByLink;
    private final Multiset<Integer> lingeringLabels = HashMultiset.create();
    private List<Route> dirtyRoutes = new ArrayList<>();

    public RouteTable(BoundaryTopology topology, Counters counters) {
        this.topology = topology;
        this.counters = counters;
        riskLoads = new RiskLoads(topology);
        routesByLink = new LinkIndex(topology.getDirectedLinkCount());
    }

    public void addListener(Listener listener) {
        listeners.add(listener);
    }

    public @Nullable Route findRoute(int label) {
        return routesByLabel.get(label);
    }

    /** Includes the failed routes that still have hops, as does {@link #copyRoutesOnLink}. */
    public Collection<Route> getRoutes() {
        return Collections.unmodifiableCollection(routesByLabel.values());
    }

    public List<Route> copyRoutesOnLink(int directedLink) {
        return routesByLink.copyRoutes(directedLink);
    }

    /** Half of the label space stays free, so that labels rest before their reuse. */
    public boolean isFull() {
        return routesByLabel.size() >= counters.getLabelCount() / 2;
    }

    public boolean hasRoomForPlans() {
        return dormantRoutes.size() < counters.getLabelCount() / 4;
    }

    public @Nullable Route findDormantRoute(int label) {
        return dormantRoutes.get(label);
    }

    public List<Route> copyDormantRoutes() {
        return List.copyOf(dormantRoutes.values());
    }

    public RiskLoads getRiskLoads() {
        return riskLoads;
    }

    /** Returns the labels that no new route may get, once for each entry that a child still has. */
    public Multiset<Integer> getLingeringLabels() {
        return lingeringLabels;
    }

    /** Returns the route that a path with {@code agreed} would join. */
    public @Nullable Route findEqualRoute(RouteRecord agreed, int queueClass) {
        return routesByKey.get(new Route.Key(agreed, queueClass));
    }

    /** A new route is dormant until {@link #wakeRoute}. */
    Route findOrAddRoute(RouteRecord agreed, int queueClass, long nowNs) {
        Route.Key key = new Route.Key(agreed, queueClass);
        Route route = routesByKey.get(key);
        return route != null
                ? route
                : addRoute(
                        key,
                        agreed.toBuilder()
                                .setQueueClass(queueClass)
                                .setLabel(findFreeLabel())
                                .build(),
                        false,
                        nowNs);
    }

    void wakeRoute(Route route) {
        if (route.isDormant) {
            route.isDormant = false;
            dormantRoutes.remove(route.label);
            listeners.forEach(listener -> listener.onRouteAdded(route));
            routesByLabel.put(route.label, route);
            routesByLink.add(route);
        }
    }

    Route restoreRoute(RouteRecord record, long nowNs) {
        Route route = routesByLabel.getOrDefault(record.getLabel(), dormantRoutes.get(record.getLabel()));
        return route != null ? route : addVerifiedRoute(record, false, nowNs);
    }

    Route addVerifiedRoute(RouteRecord record, boolean isInherited, long nowNs) {
        Route route = addRoute(new Route.Key(record, record.getQueueClass()), record, isInherited, nowNs);
        route.markVerified(Long.MIN_VALUE);
        wakeRoute(route);
        return route;
    }

    void markFailed(Route route) {
        route.isFailed = true;
        route.isFrozen = false;
        closeRoute(route);
        listeners.forEach(listener -> listener.onRouteFailed(route));
    }

    public void freezeRoute(Route route) {
        if (route.isInUse() && !route.isInherited) {
            route.isFrozen = true;
            closeRoute(route);
        }
    }

    public void thawRoute(Route route) {
        route.isFrozen = false;
        routesByKey.putIfAbsent(route.key, route);
    }

    void onFrozenPathReleased(Route route) {
        listeners.forEach(listener -> listener.onFrozenPathReleased(route));
    }

    public void locateFault(Route route, int fromIndex, int toIndex) {
        listeners.forEach(listener -> listener.onFaultLocated(route, fromIndex, toIndex));
    }

    void setImpairment(Route route, @Nullable Impairment impairment) {
        route.impairment = impairment;
        listeners.forEach(listener -> listener.onImpairmentChanged(route));
    }

    void removeRoute(Route route) {
        route.isRemoved = true;
        closeRoute(route);
        if (route.isDormant) {
            dormantRoutes.remove(route.label);
            return;
        }
        listeners.forEach(listener -> listener.onRouteRemoved(route));
        routesByLabel.remove(route.label);
        routesByLink.onRemoved(route);
    }

    void markDirty(Route route) {
        if (!route.isDirty) {
            route.isDirty = true;
            dirtyRoutes.add(route);
        }
    }

    void markClean(Route route) {
        route.isDirty = false;
        dirtyRoutes.remove(route);
    }

    List<Route> takeDirtyRoutes() {
        List<Route> taken = dirtyRoutes;
        dirtyRoutes = new ArrayList<>();
        for (Route route : taken) {
            route.isDirty = false;
            listeners.forEach(listener -> listener.onRateChanged(route));
        }
        return taken;
    }

    private int findFreeLabel() {
        int label = counters.issueRouteLabel();
        while (routesByLabel.containsKey(label)
                || dormantRoutes.containsKey(label)
                || lingeringLabels.contains(label)) {
            label = counters.issueRouteLabel();
        }
        return label;
    }

    private Route addRoute(Route.Key key, RouteRecord record, boolean isInherited, long nowNs) {
        Route route = new Route(key, record, topology, isInherited, nowNs);
        route.isDormant = true;
        dormantRoutes.put(route.label, route);
        if (!isInherited) {
            routesByKey.put(key, route);
        }
        return route;
    }

    public void closeRoute(Route route) {
        routesByKey.remove(route.key, route);
        if (route.plannedPathCount > 0) {
            listeners.forEach(listener -> listener.onPlannedRouteLost(route));
        }
    }
}
