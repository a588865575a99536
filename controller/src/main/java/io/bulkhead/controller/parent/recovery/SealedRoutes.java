package io.bulkhead.controller.parent.recovery;

import io.bulkhead.controller.parent.child.ParentContext;
import io.bulkhead.controller.parent.state.LogBatch;
import io.bulkhead.controller.parent.state.Path;
import io.bulkhead.controller.parent.state.Route;
import io.bulkhead.protocol.Hop;
import io.bulkhead.protocol.LeavingPathRecord;
import io.bulkhead.protocol.SealedRouteRecord;
import io.bulkhead.replication.StoreContents;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;

/**
 * The logged form of a {@link HopReduction}, with which a later leader completes it. The log has a frozen route's hops from before
 * its first move, and the paths that leave them. Their difference bounds the hops, whether or not those have been lowered yet.
 *
 * <p>Such a route is <em>sealed</em>: no path joins it, even after it has thawed. So the bound also holds when old disks bring it back.
 */
final class SealedRoutes {
    private static final class Seal {
        /** In the order of the route. */
        final Map<RetainedHops.Key, Hop> originalHops;

        final HopReduction reduction;

        /** The {@linkplain Path#computeLogKey keys} of its logged paths. */
        final Set<Long> pathKeys = new LinkedHashSet<>();

        /** Those of {@link #pathKeys} that {@link #reduction} has. A source can list a released path again. */
        final Set<Long> releasedKeys = new HashSet<>();

        Seal(Map<RetainedHops.Key, Hop> originalHops) {
            this.originalHops = originalHops;
            reduction = new HopReduction(originalHops);
        }

        void releasePath(long key, int bandwidthKbps, boolean isDuplicated) {
            if (pathKeys.contains(key) && releasedKeys.add(key)) {
                reduction.addPath(bandwidthKbps, isDuplicated);
            }
        }
    }

    private final ParentContext context;
    private final Map<Integer, Seal> sealsByLabel = new TreeMap<>();

    SealedRoutes(ParentContext context) {
        this.context = context;
    }

    /** Requires the flows and the draining paths to be restored. */
    void restoreSeals(StoreContents store) {
        Set<Long> heldKeys = new HashSet<>();
        new TreeMap<>(store.getTable(LogBatch.SEALED_ROUTE_TABLE)).forEach((label, value) -> {
            Map<RetainedHops.Key, Hop> hops = new LinkedHashMap<>();
            LogBatch.parseValue(SealedRouteRecord.parser(), value)
                    .getHopsList()
                    .forEach(stored ->
                            hops.put(new RetainedHops.Key(stored.getDomain(), stored.getHop()), stored.getHop()));
            sealsByLabel.put(label.intValue(), new Seal(hops));
            Route route = context.routes().findRoute(label.intValue());
            if (route != null) {
                context.routes().closeRoute(route);
                route.paths.forEach(path -> heldKeys.add(path.computeLogKey()));
            }
        });
        new TreeMap<>(store.getTable(LogBatch.LEAVING_PATH_TABLE)).forEach((key, value) -> {
            LeavingPathRecord path = LogBatch.parseValue(LeavingPathRecord.parser(), value);
            Seal seal = Objects.requireNonNull(sealsByLabel.get(path.getRouteLabel()));
            seal.pathKeys.add(key);
            if (!heldKeys.contains(key)) {
                seal.releasePath(key, path.getBandwidthKbps(), path.getIsDuplicated());
            }
        });
    }

    /** {@code hops} must be the retained hops of the path's route, and include its rate. */
    void addLeavingPath(Path path, Route route, Map<RetainedHops.Key, Hop> hops) {
        Seal seal = sealsByLabel.get(route.label);
        if (seal == null || !hasOriginals(seal, hops)) {
            seal = replaceSeal(route.label, hops);
        }
        logPath(seal, path, route);
    }

    private static boolean hasOriginals(Seal seal, Map<RetainedHops.Key, Hop> hops) {
        return hops.entrySet().stream().anyMatch(entry -> hasOriginal(seal, entry.getKey(), entry.getValue()));
    }

    private static boolean hasOriginal(Seal seal, RetainedHops.Key key, Hop hop) {
        Hop original = seal.originalHops.get(key);
        return original != null && original.getLegId() == hop.getLegId();
    }

    private void logPath(Seal seal, Path path, Route route) {
        if (seal.pathKeys.add(path.computeLogKey())) {
            context.batch()
                    .put(
                            LogBatch.LEAVING_PATH_TABLE,
                            path.computeLogKey(),
                            LeavingPathRecord.newBuilder()
                                    .setRouteLabel(route.label)
                                    .setBandwidthKbps(path.bandwidthKbps)
                                    .setIsDuplicated(path.isDuplicated)
                                    .build());
        }
    }

    void onPathReleased(Path path, Route route, Map<RetainedHops.Key, Hop> hops) {
        Seal seal = sealsByLabel.get(route.label);
        if (seal == null) {
            return;
        }
        if (path.isInFrozenRate() && hasOriginals(seal, hops)) {
            logPath(seal, path, route);
        }
        seal.releasePath(path.computeLogKey(), path.bandwidthKbps, path.isDuplicated);
    }

    /** Keeps the release of {@code path} from lowering its hops. */
    void removeLeavingPath(Path path) {
        Seal seal = path.route == null ? null : sealsByLabel.get(path.route.label);
        if (seal != null && seal.pathKeys.remove(path.computeLogKey())) {
            context.batch().delete(LogBatch.LEAVING_PATH_TABLE, path.computeLogKey());
        }
    }

    /** See {@link HopReduction#reduceHop}. */
    Hop reduceHop(RetainedHops.Key key, Hop actual, long knownKbps) {
        Seal seal = sealsByLabel.get(key.routeLabel());
        return seal != null && hasOriginal(seal, key, actual)
                ? seal.reduction.reduceHop(key, actual, knownKbps)
                : actual;
    }

    /** Returns the hops of a sealed route, in its order. */
    List<RetainedHops.Key> listKeys(int label) {
        return List.copyOf(
                Objects.requireNonNull(sealsByLabel.get(label)).originalHops.keySet());
    }

    void onRouteThawed(Route route) {
        Seal seal = sealsByLabel.get(route.label);
        if (seal != null) {
            context.routes().closeRoute(route);
            if (!seal.originalHops.isEmpty() || !seal.pathKeys.isEmpty()) {
                replaceSeal(route.label, Map.of());
            }
        }
    }

    /** Follows a recovery, after which only known routes have hops. */
    void removeSealsWithoutRoutes() {
        List.copyOf(sealsByLabel.keySet()).stream()
                .filter(label -> context.routes().findRoute(label) == null)
                .forEach(this::removeSeal);
    }

    private Seal replaceSeal(int label, Map<RetainedHops.Key, Hop> hops) {
        removeSeal(label);
        Seal seal = new Seal(hops);
        sealsByLabel.put(label, seal);
        SealedRouteRecord.Builder record = SealedRouteRecord.newBuilder();
        hops.forEach(
                (key, hop) -> record.addHopsBuilder().setDomain(key.domain()).setHop(hop));
        context.batch().put(LogBatch.SEALED_ROUTE_TABLE, label, record.build());
        return seal;
    }

    void removeSeal(int label) {
        Seal seal = sealsByLabel.isEmpty() ? null : sealsByLabel.remove(label);
        if (seal != null) {
            seal.pathKeys.forEach(key -> context.batch().delete(LogBatch.LEAVING_PATH_TABLE, key));
            context.batch().delete(LogBatch.SEALED_ROUTE_TABLE, label);
        }
    }
}
