package io.bulkhead.controller.parent.state;

import com.google.common.base.Preconditions;
import com.google.common.collect.ObjectArrays;
import io.bulkhead.model.MeterLimit;
import io.bulkhead.model.PathPolicy;
import io.bulkhead.model.QueueClasses;
import io.bulkhead.protocol.FlowHealth;
import io.bulkhead.protocol.FlowRecord;
import io.bulkhead.protocol.Measurement;
import io.bulkhead.protocol.PathRecord;
import io.bulkhead.protocol.RouteRecord;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntArrays;
import it.unimi.dsi.fastutil.ints.IntOpenHashSet;
import it.unimi.dsi.fastutil.ints.IntSet;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/** The transitions of paths, routes and commits. Only the update engine has one. */
public final class PathEditor {
    private record DrainingPath(Path path, long dueNs) {}

    private final RouteTable routes;
    private final Counters counters;
    private final LongSupplier clock;
    private final Reservations reservations;
    private final DrainingPathLog drainLog;
    private final long drainNs;
    private final DelayQueue<Path> drainingPaths;

    /** The draining paths whose latency exceeds {@link #drainNs}. */
    private final Queue<DrainingPath> longPaths = new PriorityQueue<>(Comparator.comparingLong(DrainingPath::dueNs));

    /** Failed routes that an unanswered commit names. */
    private final List<Route> namedFailedRoutes = new ArrayList<>();

    /** {@link Flow#committingIndex} is each one's index. Moving another flow to a freed index would cost a cache miss. */
    private final List<@Nullable Flow> committingFlows = new ArrayList<>();

    private final IntArrayList freeCommittingIndexes = new IntArrayList();

    public PathEditor(
            RouteTable routes,
            BoundaryLedger ledger,
            Counters counters,
            DrainingPathLog drainLog,
            long drainNs,
            LongSupplier clock) {
        this.drainLog = drainLog;
        this.clock = clock;
        this.routes = routes;
        this.counters = counters;
        reservations = new Reservations(routes, ledger);
        this.drainNs = drainNs;
        drainingPaths = new DelayQueue<>(drainNs);
    }

    void restorePaths(Flow direction, FlowRecord record, long nowNs) {
        direction.epoch = record.getEpoch();
        direction.pathsRevision = record.getPathsRevision();
        direction.offeredRevision = record.getOfferedRevision();
        direction.livePaths = restorePaths(direction, record.getPathsList(), PathState.LIVE, nowNs);
        for (Path path : direction.livePaths) {
            // The next inspection finds out whether it is overbooked too.
            if (record.getInvalidVersionsList().contains(path.version)) {
                path.setValidity(Validity.NONCOMPLIANT);
            }
        }
        restorePaths(direction, record.getOfferedPathsList(), PathState.OFFERED, nowNs);
        restorePaths(direction, record.getBrokenPathsList(), PathState.BROKEN, nowNs);
        for (Path path : direction.heldPaths) {
            if (record.getProvisionalVersionsList().contains(path.version)) {
                path.setValidity(Validity.PROVISIONAL);
            }
        }
        if (direction.epoch > 0) {
            // Until the source's Hello shows whether it has the last commit.
            enterState(direction, IngressState.COMMITTING);
        }
    }

    private List<Path> restorePaths(Flow direction, List<PathRecord> records, PathState state, long nowNs) {
        List<Path> restored = new ArrayList<>(records.size());
        for (PathRecord record : records) {
            // The removal of an inherited route is logged before the records of the flows that lose it.
            int label = record.getRoute().getLabel();
            if (!counters.isLabelOfAncestor(label) || routes.findRoute(label) != null) {
                restored.add(addKnownPath(direction, record, state, nowNs));
            }
        }
        return List.copyOf(restored);
    }

    /** Reserves a path that a negotiation agreed, on an equal route if there is one. */
    public Path createPath(Flow direction, PathRecord agreed, long version, PathPolicy policy, long nowNs) {
        PathRecord.Builder record = agreed.toBuilder().setVersion(version).setPolicy(policy);
        Route route = null;
        if (agreed.hasRoute()) {
            route = routes.findOrAddRoute(agreed.getRoute(), QueueClasses.fromPriority(policy.getPriority()), nowNs);
            if (route.isDormant) {
                // The probes of a plan do not show that the domains will pass data.
                route.clearVerification();
            }
            record.setRoute(route.record);
            routes.markDirty(route);
        }
        return holdPath(new Path(direction, record.build(), route, PathState.PREPARING, nowNs));
    }

    /** Reserves a path that has its version and its route label already. */
    public Path addKnownPath(Flow direction, PathRecord record, PathState state, long nowNs) {
        Route route = record.hasRoute() ? routes.restoreRoute(record.getRoute(), nowNs) : null;
        return holdPath(new Path(direction, record, route, state, nowNs));
    }

    private Path holdPath(Path path) {
        reservations.reservePath(path);
        List<Path> held = path.direction.heldPaths;
        path.direction.heldPaths = switch (held.size()) {
            case 0 -> List.of(path);
            case 1 -> List.of(held.get(0), path);
            default -> List.of(ObjectArrays.concat(held.toArray(new Path[0]), path));
        };
        return path;
    }

    private static List<Path> omitPath(List<Path> paths, Path omitted) {
        return switch (paths.size()) {
            case 1 -> List.of();
            case 2 -> List.of(paths.get(paths.get(0) == omitted ? 1 : 0));
            case 3 -> List.of(paths.get(paths.get(0) == omitted ? 1 : 0), paths.get(paths.get(2) == omitted ? 1 : 2));
            default -> List.of(paths.stream().filter(path -> path != omitted).toArray(Path[]::new));
        };
    }

    /** Begins the next epoch, whose commit has {@code revision} and {@code newPaths}. */
    public void beginCommit(Flow direction, long revision, List<Path> newPaths) {
        enterState(direction, IngressState.COMMITTING);
        direction.epoch++;
        direction.offeredRevision = revision;
        newPaths.forEach(path -> path.enterState(PathState.OFFERED));
    }

    /** The ingress has answered the commit. */
    public void endCommit(Flow direction) {
        enterState(direction, IngressState.SETTLED);
    }

    /** Takes back the latest commit, which a fenced child has never received or has lost. */
    public void withdrawCommit(Flow direction) {
        for (Path path : direction.copyHeldPaths()) {
            if (path.getState() == PathState.OFFERED) {
                releasePath(path);
            }
        }
        direction.offeredRevision = 0;
        if (direction.isAwaitingIngress()) {
            endCommit(direction);
        }
    }

    /** Treats the latest commit as unanswered, because its ingress is about to report again. */
    public void awaitIngress(Flow direction) {
        if (direction.ingressState == IngressState.SETTLED) {
            enterState(direction, IngressState.COMMITTING);
        }
    }

    public void raiseEpoch(Flow direction, long minEpoch) {
        direction.epoch = Math.max(direction.epoch, minEpoch);
    }

    /** {@code paths} must include every path of {@code direction} that is live already. */
    public void setLivePaths(Flow direction, List<Path> paths, long revision) {
        Preconditions.checkArgument(paths.containsAll(direction.livePaths), "paths omits a live path");
        for (Path path : paths) {
            if (path.getState() != PathState.LIVE) {
                path.enterState(PathState.LIVE);
            }
        }
        direction.livePaths = paths.equals(direction.heldPaths) ? direction.heldPaths : List.copyOf(paths);
        direction.pathsRevision = revision;
        PinnedPaths.recordPlacement(direction);
    }

    public void setRefusedByDomain(Flow flow, boolean isRefused) {
        flow.isRefusedByDomain = isRefused;
    }

    /** The ingress has confirmed that its switch no longer forwards {@code direction}. */
    public void confirmRemoval(Flow direction) {
        enterState(direction, IngressState.REMOVED);
        drainAllPaths(direction);
    }

    /** Drains every path that the ingress may know of. */
    public void drainAllPaths(Flow direction) {
        for (Path path : direction.copyHeldPaths()) {
            if (path.getState() != PathState.PREPARING && path.getState() != PathState.DRAINING) {
                drainPath(path);
            }
        }
    }

    public void markBroken(Path path) {
        leaveState(path, PathState.BROKEN);
    }

    /** Has the path released after its latency. The hops' retained bursts pass the packets that are still queued then. */
    public void drainPath(Path path) {
        if (path.route == null) {
            releasePath(path);
        } else {
            leaveState(path, PathState.DRAINING);
            scheduleRelease(path);
        }
    }

    void resumeDrain(Flow direction, PathRecord record, long nowNs) {
        scheduleRelease(addKnownPath(direction, record, PathState.DRAINING, nowNs));
    }

    private void scheduleRelease(Path path) {
        long latencyNs = path.getDrainedLatencyNs();
        if (latencyNs <= drainNs) {
            drainingPaths.add(path, clock.getAsLong());
            return;
        }
        longPaths.add(new DrainingPath(path, clock.getAsLong() + latencyNs));
        if (isDrainLogged(path)) {
            drainLog.addPath(path);
        }
    }

    /** The group above drains an inherited route. */
    private boolean isDrainLogged(Path path) {
        return path.getState() == PathState.DRAINING
                && path.getDrainedLatencyNs() > drainNs
                && path.route != null
                && !path.route.isInherited;
    }

    /** The only transition that frees a path's capacity. It does nothing for a path that is released already. */
    public void releasePath(Path path) {
        if (isDrainLogged(path)) {
            drainLog.removePath(path);
        }
        if (path.getState() != PathState.RELEASED) {
            leaveState(path, PathState.RELEASED);
            Flow direction = path.direction;
            List<Path> remaining = omitPath(direction.heldPaths, path);
            direction.heldPaths = remaining.equals(direction.livePaths) ? direction.livePaths : remaining;
            reservations.releasePath(path);
        }
    }

    /**
     * Takes a route out of use, and releases its paths. Its entries stay while a commit names it, because the ingress may
     * select it before it hears of the failure.
     */
    public void failRoute(Route route) {
        routes.markFailed(route);
        if (!releaseUnnamedRoute(route)) {
            namedFailedRoutes.add(route);
            route.paths.stream()
                    .filter(path -> path.getState() == PathState.LIVE)
                    .forEach(this::markBroken);
        }
    }

    private boolean releaseUnnamedRoute(Route route) {
        for (Path path : route.paths) {
            // The group above keeps the entries of an inherited route.
            if (path.getState() == PathState.OFFERED && !route.isInherited) {
                return false;
            }
        }
        while (!route.paths.isEmpty()) {
            releasePath(route.paths.get(route.paths.size() - 1));
        }
        return true;
    }

    public void setImpairment(Route route, @Nullable Impairment impairment) {
        routes.setImpairment(route, impairment);
    }

    public void setImpairment(Path path, @Nullable Impairment impairment) {
        path.impairment = impairment;
    }

    public void setDoubt(Path path, @Nullable FlowHealth doubt) {
        path.doubt = doubt;
    }

    /** Returns whether the measurement has changed. */
    public boolean setChildMeasurement(Path path, Measurement measurement) {
        boolean isChanged = !measurement.equals(path.childMeasurement);
        path.childMeasurement = measurement;
        return isChanged;
    }

    public void correctRecord(Path path, PathRecord corrected) {
        routes.getRiskLoads().addPath(path, -1);
        path.setRecord(corrected);
        routes.getRiskLoads().addPath(path, 1);
    }

    /** Changes the ID of the leg of hop {@code index}, in the route and in the records of its paths. */
    public void renameLeg(Route route, int index, long legId) {
        routes.renameLeg(route, index, legId);
        for (Path path : route.paths) {
            path.setRecord(path.getRecord().toBuilder().setRoute(route.record).build());
            PinnedPaths.recordPlacement(path.direction);
        }
    }

    public void setValidity(Path path, Validity validity) {
        path.setValidity(validity);
    }

    public void markVerified(Route route, long nowNs) {
        route.markVerified(nowNs);
    }

    /** Adds a route of this region's parent, which verifies it. It needs a rate next. */
    public Route addInheritedRoute(RouteRecord record, long nowNs) {
        return routes.addVerifiedRoute(record, true, nowNs);
    }

    /** Its hops are sent again, so a child that has lost one reports the route as failed. */
    public void repairInheritedRoute(Route route) {
        Preconditions.checkArgument(route.isInherited, "route %s is not inherited", route.label);
        route.isFailed = false;
        routes.markDirty(route);
    }

    /** A rate of 0 removes the route, which must have no paths. */
    public void setInheritedRate(Route route, long rateKbps, boolean isOverbooked) {
        reservations.setInheritedRate(route, rateKbps, isOverbooked);
    }

    /** Accompanies {@link #setInheritedRate}. */
    public void setInheritedFlowLimits(Route route, MeterLimit flowLimits) {
        reservations.setInheritedLoad(route, route.rateKbps, flowLimits);
    }

    /** Replaces an inherited route by one with other visits, and sends no removal of its hops. Its paths keep their versions and states. */
    public Route replaceInheritedRoute(Route route, RouteRecord record, long nowNs) {
        List<Runnable> restorers = new ArrayList<>();
        for (Path path : List.copyOf(route.paths)) {
            PathState state = path.getState();
            List<Path> livePaths = path.direction.livePaths;
            releasePath(path);
            restorers.add(() -> {
                Path copy = addKnownPath(
                        path.direction,
                        path.getRecord().toBuilder().setRoute(record).build(),
                        state,
                        nowNs);
                path.direction.livePaths = livePaths.stream()
                        .map(live -> live == path ? copy : live)
                        .toList();
            });
        }
        long rateKbps = route.rateKbps;
        boolean isOverbooked = route.isOverbooked();
        setInheritedRate(route, 0, false);
        routes.markClean(route);
        Route extended = addInheritedRoute(record, nowNs);
        setInheritedRate(extended, rateKbps, isOverbooked);
        setInheritedFlowLimits(extended, route.flowLimits);
        extended.duplicatedKbps = route.duplicatedKbps;
        restorers.forEach(Runnable::run);
        return extended;
    }

    public Route acquirePlannedRoute(RouteRecord agreed, int queueClass, long nowNs) {
        Route route = routes.findOrAddRoute(agreed, queueClass, nowNs);
        if (route.plannedPathCount++ == 0 && route.isDormant) {
            routes.markDirty(route);
        }
        return route;
    }

    public void releasePlannedRoute(Route route) {
        if (--route.plannedPathCount == 0 && route.isDormant && !route.isRemoved) {
            removeDormantRoute(route);
        }
    }

    public void removeDormantRoute(Route route) {
        routes.markDirty(route);
        routes.removeRoute(route);
    }

    public void markChanged(Route route) {
        if (!route.isRemoved) {
            routes.markDirty(route);
        }
    }

    public IntSet collectOfferedLabels() {
        IntSet labels = new IntOpenHashSet();
        for (Flow direction : committingFlows) {
            for (Path path : direction == null ? List.<Path>of() : direction.heldPaths) {
                if (path.getState() == PathState.OFFERED && path.route != null) {
                    labels.add(path.route.label);
                }
            }
        }
        return labels;
    }

    public void releaseDuePaths(long nowNs) {
        drainingPaths.drainDue(nowNs, this::releasePath);
        while (!longPaths.isEmpty() && longPaths.element().dueNs() <= nowNs) {
            releasePath(longPaths.remove().path());
        }
        namedFailedRoutes.removeIf(this::releaseUnnamedRoute);
    }

    /** Passes {@code consumer}, once, each route whose hops have changed. */
    public void drainChangedRoutes(Consumer<Route> consumer) {
        reservations.markOverbookedRoutes();
        routes.drainDirtyRoutes(consumer);
    }

    private static void leaveState(Path path, PathState next) {
        if (path.getState() == PathState.LIVE) {
            PinnedPaths.recordLoss(path);
            path.direction.formerDomains = path.route == null ? IntArrays.EMPTY_ARRAY : path.route.domains;
            path.direction.formerLeafIds = path.route == null ? List.of() : path.route.record.getDomainsList();
            path.direction.livePaths = omitPath(path.direction.livePaths, path);
        }
        path.enterState(next);
    }

    private void enterState(Flow direction, IngressState next) {
        Preconditions.checkState(
                direction.ingressState.canPrecede(next),
                "an ingress cannot change from %s to %s",
                direction.ingressState,
                next);
        if (next == IngressState.COMMITTING && !direction.isAwaitingIngress()) {
            if (freeCommittingIndexes.isEmpty()) {
                direction.committingIndex = committingFlows.size();
                committingFlows.add(direction);
            } else {
                direction.committingIndex = freeCommittingIndexes.popInt();
                committingFlows.set(direction.committingIndex, direction);
            }
        } else if (next != IngressState.COMMITTING && direction.isAwaitingIngress()) {
            committingFlows.set(direction.committingIndex, null);
            freeCommittingIndexes.push(direction.committingIndex);
            if (freeCommittingIndexes.size() == committingFlows.size()) {
                freeCommittingIndexes.clear();
                committingFlows.clear();
            }
        }
        direction.ingressState = next;
    }
}
