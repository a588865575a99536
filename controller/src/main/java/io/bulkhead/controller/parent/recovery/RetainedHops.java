package io.bulkhead.controller.parent.recovery;

import com.google.common.collect.Iterables;
import com.google.common.collect.Maps;
import io.bulkhead.controller.parent.child.ParentContext;
import io.bulkhead.controller.parent.child.Session;
import io.bulkhead.controller.parent.state.Path;
import io.bulkhead.controller.parent.state.Route;
import io.bulkhead.controller.parent.state.RouteTable;
import io.bulkhead.model.MeterLimit;
import io.bulkhead.protocol.Hop;
import io.bulkhead.replication.StoreContents;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * The surveyed hops that may carry paths which a group has lost: those of {@linkplain Route#isFrozen frozen} routes, and unknown
 * ones. Such a hop loses only what no lost path can need, the rest of its rate stays in the ledger, and its label is not issued.
 */
public final class RetainedHops implements RouteTable.Listener {
    public record Key(int domain, int routeLabel, int entryPort) {
        public Key(int domain, Hop hop) {
            this(domain, hop.getRouteLabel(), hop.getEntryPort());
        }
    }

    /** {@code excessKbps} is the part of the hop's rate that the known paths do not reserve. */
    private record Retention(Hop hop, long excessKbps) {}

    /** The paths that have left {@code route} under this leader. It may have been removed with its last known path. */
    private record Reduction(Route route, HopReduction hops) {}

    private final ParentContext context;
    private final SealedRoutes sealedRoutes;
    private final Map<Key, Retention> retentions = new LinkedHashMap<>();
    private final Map<Integer, Reduction> reductionsByLabel = new HashMap<>();

    /** The hops of each route of which one was lowered since {@link #sendReducedHops}. */
    private final Set<List<Key>> unsentRoutes = new LinkedHashSet<>();

    public RetainedHops(ParentContext context) {
        this.context = context;
        sealedRoutes = new SealedRoutes(context);
        context.routes().addListener(this);
    }

    /** Requires the flows and the draining paths to be restored. */
    public void restoreReductions(StoreContents store) {
        sealedRoutes.restoreSeals(store);
    }

    public Set<Key> getKeys() {
        return retentions.keySet();
    }

    /** Returns the hops with a higher rate than their known paths explain. */
    public Set<Key> getExcessKeys() {
        return Maps.filterValues(retentions, retention -> retention.excessKbps() > 0)
                .keySet();
    }

    public boolean isRetained(int domain, Hop hop) {
        return !retentions.isEmpty() && retentions.containsKey(new Key(domain, hop));
    }

    public void retainHop(Key key, Hop actual) {
        Route route = findRoute(key, actual);
        long knownKbps = route == null ? 0 : route.getRateKbps();
        Hop hop = actual;
        Reduction reduction = reductionsByLabel.get(key.routeLabel());
        if (reduction != null && hasHop(reduction.route, key, actual)) {
            hop = reduction.hops.reduceHop(key, actual, knownKbps);
            if (hop.getRateKbps() < actual.getRateKbps()) {
                unsentRoutes.add(listKeys(reduction.route));
            }
        }
        Hop bounded = sealedRoutes.reduceHop(key, hop, knownKbps);
        if (bounded.getRateKbps() < hop.getRateKbps()) {
            hop = bounded;
            unsentRoutes.add(sealedRoutes.listKeys(key.routeLabel()));
        }
        Retention retention = new Retention(hop, Math.max(0, hop.getRateKbps() - knownKbps));
        retentions.put(key, retention);
        reserveEntryLink(key, retention, 1);
        context.routes().getDeferredRemovalLabels().add(key.routeLabel());
    }

    private Hop releaseHop(Key key) {
        Retention retention = Objects.requireNonNull(retentions.remove(key));
        reserveEntryLink(key, retention, -1);
        context.routes().getDeferredRemovalLabels().remove(key.routeLabel());
        return retention.hop();
    }

    /** Returns the hops that were retained. */
    public Map<Key, Hop> releaseHops() {
        Map<Key, Hop> released = new LinkedHashMap<>();
        List.copyOf(retentions.keySet()).forEach(key -> released.put(key, releaseHop(key)));
        return released;
    }

    @Override
    public void onFrozenPathCredited(Route route, Path path) {
        sealedRoutes.addLeavingPath(path, route, collectRetainedHops(route));
    }

    /** Keeps the share of a logged path in its hops, because a later entry may use it. */
    public void keepPathRate(Path path) {
        sealedRoutes.removeLeavingPath(path);
    }

    /** The capacity of a path that no survey has confirmed may be that of a lost path, and stays. */
    @Override
    public void onFrozenPathReleased(Route route, Path path) {
        if (path.isInFrozenRate()) {
            Reduction reduction = reductionsByLabel.get(route.label);
            if (reduction == null || !reduction.route.hasSameLegs(route.getRecord())) {
                reduction = new Reduction(route, new HopReduction(Map.of()));
                reductionsByLabel.put(route.label, reduction);
            }
            reduction.hops.addPath(path.bandwidthKbps, path.isDuplicated);
        }
        Map<Key, Hop> hops = collectRetainedHops(route);
        sealedRoutes.onPathReleased(path, route, hops);
        hops.keySet().forEach(key -> retainHop(key, releaseHop(key)));
    }

    /**
     * Lowers one route's hops to what its known paths and its lost ones need. That also frees a path that left unlogged
     * under an earlier leader.
     *
     * @param keys in the order of the route
     * @param lostLimits the sum of the meters of all lost paths, for each hop at which they are all listed
     */
    public void limitHops(List<Key> keys, Map<Key, MeterLimit> lostLimits) {
        for (Key key : keys) {
            Retention retention = retentions.get(key);
            MeterLimit lost = lostLimits.get(key);
            if (retention == null || lost == null || retention.excessKbps() <= lost.rateKbps()) {
                continue;
            }
            Route route = findRoute(key, retention.hop());
            MeterLimit limit = route == null ? lost : lost.add(route.getFlowLimits());
            Hop hop = releaseHop(key).toBuilder()
                    .setRateKbps(limit.rateKbps())
                    .setFlowRateKbps(limit.rateKbps())
                    .setFlowBurstKbit(limit.burstKbit())
                    .build();
            Reduction reduction = reductionsByLabel.get(key.routeLabel());
            if (reduction != null) {
                reduction.hops.rebaseHop(key, hop);
            }
            retainHop(key, hop);
            unsentRoutes.add(keys);
        }
    }

    /** A region needs all its hops of one route together and in order. A child without a session sends a new survey. */
    public void sendReducedHops() {
        for (Key key : Iterables.concat(unsentRoutes)) {
            Retention retention = retentions.get(key);
            Session session = context.children().findSession(key.domain());
            if (retention != null && session != null) {
                session.getOutbox().addHops(retention.hop());
            }
        }
        unsentRoutes.clear();
    }

    public void clearReductions() {
        reductionsByLabel.clear();
        sealedRoutes.removeSealsWithoutRoutes();
    }

    @Override
    public void onRouteThawed(Route route) {
        reductionsByLabel.remove(route.label);
        sealedRoutes.onRouteThawed(route);
    }

    @Override
    public void onRouteRemoved(Route route) {
        if (!route.isFrozen()) {
            sealedRoutes.removeSeal(route.label);
        }
    }

    /** The lost paths on it have failed too. */
    @Override
    public void onRouteFailed(Route route) {
        if (!retentions.isEmpty()) {
            collectRetainedHops(route).keySet().forEach(this::releaseHop);
        }
    }

    private static List<Key> listKeys(Route route) {
        return IntStream.range(route.getFirstHopIndex(), route.links.length)
                .mapToObj(index -> new Key(route.domains[index + 1], route.buildHop(index)))
                .toList();
    }

    private Map<Key, Hop> collectRetainedHops(Route route) {
        Map<Key, Hop> hops = new LinkedHashMap<>();
        for (Key key : listKeys(route)) {
            Retention retention = retentions.get(key);
            if (retention != null && hasHop(route, key, retention.hop())) {
                hops.put(key, retention.hop());
            }
        }
        return hops;
    }

    /** Returns the known route that has this hop. */
    public @Nullable Route findRoute(Key key, Hop hop) {
        Route route = context.routes().findRoute(key.routeLabel());
        return route != null && hasHop(route, key, hop) ? route : null;
    }

    /** A region's parent answers for the legs of an inherited route. Any other leg shows that a lost log issued the label too. */
    private boolean hasHop(Route route, Key key, Hop hop) {
        int exit = context.topology().findExit(key.domain(), key.entryPort());
        if (exit < 0) {
            return route.getSourceDomain() == key.domain()
                    && (route.isInherited || route.getRecord().getPrefixId() == hop.getLegId());
        }
        int index = route.findLinkIndex(exit ^ 1);
        return index >= 0 && (route.isInherited || route.getLegId(index) == hop.getLegId());
    }

    private void reserveEntryLink(Key key, Retention retention, int sign) {
        int exit = context.topology().findExit(key.domain(), key.entryPort());
        if (exit >= 0) {
            long capacityKbps = context.topology().getCapacityKbps(exit ^ 1);
            context.ledger().reserve(exit ^ 1, sign * Math.min(retention.excessKbps(), capacityKbps));
        }
    }
}
