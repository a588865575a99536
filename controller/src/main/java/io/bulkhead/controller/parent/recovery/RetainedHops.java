package io.bulkhead.controller.parent.recovery;

import com.google.common.collect.Maps;
import io.bulkhead.controller.parent.child.ParentContext;
import io.bulkhead.controller.parent.child.Session;
import io.bulkhead.controller.parent.state.Path;
import io.bulkhead.controller.parent.state.Route;
import io.bulkhead.controller.parent.state.RouteTable;
import io.bulkhead.protocol.Hop;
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
 * ones. Only a {@link HopReduction} changes such a hop, its whole rate stays in the ledger, and its label is not issued.
 */
public final class RetainedHops implements RouteTable.Listener {
    public record Key(int domain, int routeLabel, int entryPort) {
        public Key(int domain, Hop hop) {
            this(domain, hop.getRouteLabel(), hop.getEntryPort());
        }
    }

    /** {@code excessKbps} is the part of the hop's rate that the known paths do not reserve. */
    private record Retention(Hop hop, long excessKbps) {}

    private final ParentContext context;
    private final Map<Key, Retention> retentions = new LinkedHashMap<>();
    private final Map<Integer, HopReduction> reductionsByLabel = new HashMap<>();

    /** Those that have lowered a hop since {@link #sendReducedHops}. */
    private final Set<HopReduction> unsentReductions = new LinkedHashSet<>();

    public RetainedHops(ParentContext context) {
        this.context = context;
        context.routes().addListener(this);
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
        HopReduction reduction = reductionsByLabel.get(key.routeLabel());
        if (reduction != null && hasHop(reduction.route, key, actual)) {
            hop = reduction.reduceHop(key, actual, knownKbps);
            if (hop.getRateKbps() < actual.getRateKbps()) {
                unsentReductions.add(reduction);
            }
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

    /** The capacity of a path that no survey has confirmed may be that of a lost path, and stays. */
    @Override
    public void onFrozenPathReleased(Route route, Path path) {
        if (path.isInFrozenRate()) {
            HopReduction reduction = reductionsByLabel.get(route.label);
            if (reduction == null || !reduction.route.hasSameLegs(route.record)) {
                reduction = new HopReduction(route);
                reductionsByLabel.put(route.label, reduction);
            }
            reduction.addPath(path);
        }
        listRetainedKeys(route).forEach(key -> retainHop(key, releaseHop(key)));
    }

    /** A region needs all its hops of one route together and in order. A child without a session sends a new survey. */
    public void sendReducedHops() {
        for (HopReduction reduction : unsentReductions) {
            for (Key key : listRetainedKeys(reduction.route)) {
                Session session = context.children().findSession(key.domain());
                if (session != null) {
                    session.getOutbox()
                            .addHops(Objects.requireNonNull(retentions.get(key)).hop());
                }
            }
        }
        unsentReductions.clear();
    }

    public void clearReductions() {
        reductionsByLabel.clear();
    }

    @Override
    public void onRouteThawed(Route route) {
        reductionsByLabel.remove(route.label);
    }

    /** The lost paths on it have failed too. */
    @Override
    public void onRouteFailed(Route route) {
        if (!retentions.isEmpty()) {
            listRetainedKeys(route).forEach(this::releaseHop);
        }
    }

    private List<Key> listRetainedKeys(Route route) {
        return IntStream.range(route.getFirstHopIndex(), route.links.length)
                .mapToObj(index -> new Key(route.domains[index + 1], route.buildHop(index)))
                .filter(key -> {
                    Retention retention = retentions.get(key);
                    return retention != null && hasHop(route, key, retention.hop());
                })
                .toList();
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
                    && (route.isInherited || route.record.getPrefixId() == hop.getLegId());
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
