package io.bulkhead.controller.parent.state;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Lists;
import com.google.common.collect.Multiset;
import io.bulkhead.protocol.RouteRecord;
import io.bulkhead.routing.BoundaryTopology;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collection;
import java.util.Collections;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** The routes that have hops. Equal routes are shared among paths. */
public final class RouteTable {
    /** Hears of each route when it comes into use, changes, and goes out of use. */
    public interface Listener {
        default void onRouteAdded(Route route) {}

        default void onRouteRemoved(Route route) {}

        default void onImpairmentChanged(Route route) {}

        /** Any of {@code route.domains[fromIndex]} to {@code domains[toIndex]} may have broken or stalled the route. */
        default void onFaultLocated(Route route, int fromIndex, int toIndex) {}

        /** A route with planned paths has failed or was removed. Dormant routes cause no other call. */
        default void onPlannedRouteLost(Route route) {}

        /** The route still has its paths. */
        default void onRouteFailed(Route route) {}

        /** An update has been credited with a path that the frozen route's hops include. */
        default void onFrozenPathCredited(Route route, Path path) {}

        /** The route may have been removed with it. */
        default void onFrozenPathReleased(Route route, Path path) {}

        default void onRouteThawed(Route route) {}

        default void onLegRenamed(Route route) {}
    }

    private static final int PREFETCHED_ROUTE_COUNT = 32;

    private final List<Listener> listeners = new ArrayList<>();
    private final BoundaryTopology topology;
    private final Counters counters;

    /** The routes that a new path may join. */
    private final Map<Route.Key, Route> routesByKey = new HashMap<>();

    private final Int2ObjectMap<Route> routesByLabel = new Int2ObjectOpenHashMap<>();
    private final Int2ObjectMap<Route> dormantRoutes = new Int2ObjectOpenHashMap<>();
    private final RiskLoads riskLoads;
    private final LinkIndex routesByLink;
    private final Set<Route> linklessRoutes = new LinkedHashSet<>();
    private final Multiset<Integer> deferredRemovalLabels = HashMultiset.create();
    private List<Route> dirtyRoutes = new ArrayList<>();

    /** Dormant ones included. An inherited route has a label of a higher tier. */
    private int ownRouteCount;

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

    /** Returns the routes that start in {@code domain} or enter it, each once, in a time that is linear in their number. */
    public List<Route> copyRoutesInDomain(int domain) {
        BitSet domains = new BitSet();
        domains.set(domain);
        return copyRoutesInDomains(domains);
    }

    /** As {@link #copyRoutesInDomain}, for any of {@code domains}. */
    public List<Route> copyRoutesInDomains(BitSet domains) {
        List<Route> routes = new ArrayList<>();
        for (int domain = domains.nextSetBit(0); domain >= 0; domain = domains.nextSetBit(domain + 1)) {
            for (int exit : topology.exits[domain]) {
                addRoutesByFirstLink(exit, domains, routes);
                if (!domains.get(topology.getToDomain(exit))) {
                    addRoutesByFirstLink(exit ^ 1, domains, routes);
                }
            }
        }
        linklessRoutes.stream()
                .filter(route -> domains.get(route.getSourceDomain()))
                .forEach(routes::add);
        return routes;
    }

    /** Adds the routes of which {@code directedLink} is the first link with an end in {@code domains}. */
    private void addRoutesByFirstLink(int directedLink, BitSet domains, List<Route> routes) {
        for (Route route : copyRoutesOnLink(directedLink)) {
            int index = 0;
            while (!domains.get(route.domains[index]) && !domains.get(route.domains[index + 1])) {
                index++;
            }
            if (route.links[index] == directedLink) {
                routes.add(route);
            }
        }
    }

    /** An eighth of the labels stays free, so that labels rest before their reuse and a free one is found quickly. */
    public boolean isFull() {
        return countUsedLabels() >= counters.getLabelCount() / 8 * 7;
    }

    /** Plans leave the last labels to flows. */
    public boolean hasRoomForPlans() {
        return dormantRoutes.size() < counters.getLabelCount() / 4
                && countUsedLabels() < counters.getLabelCount() / 4 * 3;
    }

    /** Returns whether a hop that no route explains may keep its label for a while. A child can claim any number of those. */
    public boolean hasRoomForUnknownLabels() {
        return deferredRemovalLabels.elementSet().size() < counters.getLabelCount() / 8;
    }

    private int countUsedLabels() {
        return ownRouteCount + deferredRemovalLabels.elementSet().size();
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
    public Multiset<Integer> getDeferredRemovalLabels() {
        return deferredRemovalLabels;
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
            for (Listener listener : listeners) {
                listener.onRouteAdded(route);
            }
            routesByLabel.put(route.label, route);
            routesByLink.add(route);
            if (route.links.length == 0) {
                linklessRoutes.add(route);
            }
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
        route.paths.forEach(path -> path.isInFrozenRate = false);
        listeners.forEach(listener -> listener.onRouteThawed(route));
    }

    /** Changes the ID of the leg of hop {@code index}. The route stays closed, since an equal one may exist. */
    void renameLeg(Route route, int index, long legId) {
        closeRoute(route);
        RouteRecord.Builder record = route.record.toBuilder();
        route.record =
                (index == Route.PREFIX_INDEX ? record.setPrefixId(legId) : record.setLegIds(index, legId)).build();
        route.key = new Route.Key(route.record, route.record.getQueueClass());
        listeners.forEach(listener -> listener.onLegRenamed(route));
    }

    void onFrozenPathCredited(Route route, Path path) {
        listeners.forEach(listener -> listener.onFrozenPathCredited(route, path));
    }

    void onFrozenPathReleased(Route route, Path path) {
        listeners.forEach(listener -> listener.onFrozenPathReleased(route, path));
    }

    public void locateFault(Route route, int fromIndex, int toIndex) {
        listeners.forEach(listener -> listener.onFaultLocated(route, fromIndex, toIndex));
    }

    void setImpairment(Route route, @Nullable Impairment impairment) {
        route.impairment = impairment;
        listeners.forEach(listener -> listener.onImpairmentChanged(route));
    }

    void removeRoute(Route route) {
        ownRouteCount -= route.isInherited || route.isRemoved ? 0 : 1;
        route.isRemoved = true;
        closeRoute(route);
        if (route.isDormant) {
            dormantRoutes.remove(route.label);
            return;
        }
        for (Listener listener : listeners) {
            listener.onRouteRemoved(route);
        }
        routesByLabel.remove(route.label);
        routesByLink.onRemoved(route);
        if (route.links.length == 0) {
            linklessRoutes.remove(route);
        }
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

    void drainDirtyRoutes(Consumer<Route> consumer) {
        List<Route> drained = dirtyRoutes;
        dirtyRoutes = new ArrayList<>();
        for (List<Route> partition : Lists.partition(drained, PREFETCHED_ROUTE_COUNT)) {
            // The cache misses of this short loop overlap.
            for (Route route : partition) {
                route.isDirty = false;
            }
            partition.forEach(consumer);
        }
    }

    private int findFreeLabel() {
        int label = counters.issueRouteLabel();
        while (routesByLabel.containsKey(label)
                || dormantRoutes.containsKey(label)
                || deferredRemovalLabels.contains(label)) {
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
            ownRouteCount++;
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
