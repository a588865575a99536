package io.bulkhead.controller.parent.update;

import com.google.common.collect.Iterables;
import com.google.common.collect.Maps;
import io.bulkhead.controller.parent.child.Child;
import io.bulkhead.controller.parent.child.Session;
import io.bulkhead.controller.parent.recovery.RetainedHops;
import io.bulkhead.controller.parent.state.Flow;
import io.bulkhead.controller.parent.state.Path;
import io.bulkhead.controller.parent.state.PathState;
import io.bulkhead.controller.parent.state.Route;
import io.bulkhead.controller.parent.state.RouteTable;
import io.bulkhead.controller.parent.state.Validity;
import io.bulkhead.model.FlowState;
import io.bulkhead.openflow.DataPlane;
import io.bulkhead.protocol.Hello;
import io.bulkhead.protocol.Hop;
import io.bulkhead.protocol.IngressStatus;
import io.bulkhead.protocol.LivePath;
import io.bulkhead.routing.BoundaryTopology;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Compares a child's Hello with the parent's state, and sends the difference. */
final class Synchronizer {
    static final int EXCESS_ENTRIES_PER_WELCOME = 5_000;

    private final EngineContext context;
    private final RouteTable routes;
    private final Retirer retirer;
    private final FailureHandler failures;
    private final PathValidator validator;

    private record Reduction(int domain, Session session, Hop hop, Runnable action) {}

    /**
     * The reductions of hops that wait for the end of the warm-up, or null. A hop precedes its commit, so only the
     * route's source may be able to show that the log has lost that commit.
     */
    private @Nullable List<Reduction> deferredReductions = new ArrayList<>();

    /** The labels whose excess hops begin at a child that rejects the log. A liar can thus keep only routes that cross it. */
    private final Map<Integer, Child> disputedLabels = new LinkedHashMap<>();

    private final List<Reduction> disputedReductions = new ArrayList<>();

    Synchronizer(EngineContext context, Retirer retirer, FailureHandler failures, PathValidator validator) {
        this.validator = validator;
        this.context = context;
        this.retirer = retirer;
        this.failures = failures;
        routes = context.parent.routes();
    }

    void endWarmUp() {
        if (deferredReductions != null) {
            deferredReductions.forEach(reduction ->
                    routes.getDeferredRemovalLabels().remove(reduction.hop().getRouteLabel()));
            deferredReductions.forEach(this::noteDispute);
            deferredReductions.forEach(this::runReduction);
            deferredReductions = null;
        }
    }

    private void reduceHop(int domain, Session session, Hop hop, Runnable action) {
        Reduction reduction = new Reduction(domain, session, hop, action);
        if (deferredReductions == null) {
            noteDispute(reduction);
            runReduction(reduction);
        } else {
            deferredReductions.add(reduction);
            // A contingency plan must not be given the label meanwhile.
            routes.getDeferredRemovalLabels().add(hop.getRouteLabel());
        }
    }

    private void noteDispute(Reduction reduction) {
        BoundaryTopology topology = context.parent.topology();
        int exit = topology.findExit(reduction.domain(), reduction.hop().getEntryPort());
        Child upstream = exit < 0 ? null : context.children.getChild(topology.getToDomain(exit));
        int label = reduction.hop().getRouteLabel();
        if (upstream != null && upstream.isAwaitingRestore() && disputedLabels.putIfAbsent(label, upstream) == null) {
            routes.getDeferredRemovalLabels().add(label);
        }
    }

    private void runReduction(Reduction reduction) {
        if (context.children.findSession(reduction.domain()) != reduction.session()) {
            return;
        }
        if (disputedLabels.containsKey(reduction.hop().getRouteLabel())) {
            disputedReductions.add(reduction);
        } else {
            reduction.action().run();
        }
    }

    /** Returns the hops that exceed the log, and are kept because the log may have lost their paths. */
    List<RetainedHops.Key> listExcessHops() {
        return Stream.concat(Stream.ofNullable(deferredReductions).flatMap(List::stream), disputedReductions.stream())
                .map(reduction -> new RetainedHops.Key(reduction.domain(), reduction.hop()))
                .toList();
    }

    /** {@code child} has accepted the log after all, as a released liar does. A hop may be disputed again. */
    private void endDisputes(Child child) {
        Set<Integer> labels = Maps.filterValues(disputedLabels, child::equals).keySet();
        labels.forEach(routes.getDeferredRemovalLabels()::remove);
        labels.clear();
        List<Reduction> reductions = List.copyOf(disputedReductions);
        disputedReductions.clear();
        reductions.forEach(this::noteDispute);
        reductions.forEach(this::runReduction);
    }

    void synchronize(Child child, Session session, Hello hello, long nowNs) {
        DomainRecovery recovery = new DomainRecovery(context, child, session, hello);
        int hopCount = synchronizeHops(child, session, hello, recovery, nowNs);
        endDisputes(child);
        synchronizeFlows(child, session, recovery, nowNs);
        repeatFailuresOfRemovals(hello, session);
        sendRemovedPaths(child, hello, session);
        recovery.sendUnreadBandwidth();
        // Otherwise a child could keep the parent busy removing what it never had.
        int expectedCount = child.ingressFlows.size() + hopCount;
        int excessCount = hello.getHopsCount() + hello.getReport().getIngressesCount() - expectedCount;
        child.welcomeLimit.chargeTokens(Math.max(0, excessCount) / EXCESS_ENTRIES_PER_WELCOME, nowNs);
    }

    /** Returns the number of hops that the child should have. */
    private int synchronizeHops(Child child, Session session, Hello hello, DomainRecovery recovery, long nowNs) {
        BoundaryTopology topology = context.parent.topology();
        // The child chooses the keys of a Hello. The maps of java.util stay fast when keys collide; fastutil's do not.
        Map<Long, Hop> actualHops = new LinkedHashMap<>();
        hello.getHopsList().forEach(hop -> actualHops.put(getHopKey(hop), hop));
        int hopCount = 0;
        for (int link = 0; link < topology.getLinkCount(); link++) {
            int exit = topology.findExit(child.number, link);
            for (Route route : exit < 0 ? List.<Route>of() : routes.copyRoutesOnLink(exit ^ 1)) {
                hopCount++;
                synchronizeHop(route, route.findLinkIndex(exit ^ 1), actualHops, session, recovery, nowNs);
            }
        }
        for (Route route : child.isRegion ? routes.copyRoutesInDomain(child.number) : List.<Route>of()) {
            if (route.getSourceDomain() == child.number && route.hasPrefix()) {
                hopCount++;
                synchronizeHop(route, Route.PREFIX_INDEX, actualHops, session, recovery, nowNs);
            }
        }
        for (Route route : routes.copyDormantRoutes()) {
            for (int index = 0; index < route.links.length; index++) {
                if (route.domains[index + 1] == child.number && !route.isRemoved()) {
                    hopCount++;
                    synchronizeHop(route, index, actualHops, session, recovery, nowNs);
                }
            }
        }
        for (Hop hop : actualHops.values()) {
            if (!context.retainedHops.isRetained(child.number, hop)) {
                reduceHop(
                        child.number,
                        session,
                        hop,
                        () -> context.hops.removeUnknownHop(child.number, session, hop, context.parent.getTimeNs()));
            }
        }
        return hopCount;
    }

    private void synchronizeHop(
            Route route, int index, Map<Long, Hop> actualHops, Session session, DomainRecovery recovery, long nowNs) {
        int domain = route.domains[index + 1];
        Hop expected = route.buildHop(index);
        Hop actual = actualHops.remove(getHopKey(expected));
        boolean isMissing = actual == null || actual.getLegId() != expected.getLegId();
        boolean isUnnamed = recovery.isRouteUnnamed(route.label);
        if (isUnnamed) {
            session.getOutbox().addNamedHops(expected);
        }
        if (isMissing && isUnnamed && actual != null) {
            // The region has believed a false visit. It sends another Hello once it has dropped that.
            return;
        } else if (isMissing && route.isDormant()) {
            context.paths.removeDormantRoute(route);
        } else if (isMissing && recovery.isPortUnread(expected.getEntryPort())) {
            recovery.addUnreadHop(expected, route.isInUse());
        } else if (isMissing) {
            // A leg cannot be recreated from its ID, and an earlier leader may have shut the route.
            failures.failRoute(route, "domain " + context.children.getChild(domain).id + " lacks their hop", nowNs);
        } else if (route.isFrozen()) {
            return;
        } else if (deferredReductions != null
                && Objects.requireNonNull(actual).getRateKbps() > expected.getRateKbps()) {
            reduceHop(domain, session, actual, () -> context.paths.markChanged(route));
        } else if (!Objects.equals(expected, actual)) {
            session.getOutbox().addHops(expected);
        }
    }

    private static long getHopKey(Hop hop) {
        return (long) hop.getRouteLabel() << 32 | Integer.toUnsignedLong(hop.getEntryPort());
    }

    /** The statuses themselves are applied afterwards, as in any other report. */
    private void synchronizeFlows(Child child, Session session, DomainRecovery recovery, long nowNs) {
        List<IngressStatus> reported = recovery.assignFlows();
        Map<Long, IngressStatus> statuses = new HashMap<>();
        for (IngressStatus status : reported) {
            statuses.putIfAbsent(status.getFlowKey(), status);
            Flow flow = context.parent.flows().findByKey(status.getFlowKey());
            if (child.isRegion && status.getUnconfirmed() && (flow == null || flow.isDeleteRequested())) {
                shutUnknownRoutes(child, status, session);
            }
            if (flow == null || flow.getState() == FlowState.DELETED || flow.isRemoved()) {
                context.parent.batch().runAfterCommit(() -> session.getOutbox().addRemovedFlows(status.getFlowKey()));
            }
        }
        // Deletions first: a newer flow may have the match of a deleted one.
        child.ingressFlows.stream()
                .filter(Flow::isDeleteRequested)
                .forEach(flow -> context.schedule.scheduleFlow(flow.owner));
        for (Flow direction : child.ingressFlows) {
            if (!recovery.markIfUnread(direction, statuses.get(direction.key))
                    && !direction.isDeleteRequested()
                    && !StateRecovery.isUnsurveyed(direction)) {
                synchronizeFlow(direction, statuses.get(direction.key), session, nowNs);
            }
        }
    }

    /** A group that is recovering cannot tell a failed route from one that it has lost. */
    private void repeatFailuresOfRemovals(Hello hello, Session session) {
        for (int label : hello.getPendingRemovalRoutesList()) {
            Route route = routes.findRoute(label);
            if (route == null ? !context.parent.counters().isRecovering() : route.isFailed()) {
                session.getOutbox().addFailedRoutes(label);
            }
        }
    }

    private void sendRemovedPaths(Child child, Hello hello, Session session) {
        for (long key : child.isRegion ? Set.<Long>of() : new LinkedHashSet<>(hello.getPendingRemovalsList())) {
            Flow direction = context.parent.flows().findByKey(key);
            if (direction == null || direction.source.getDomain() != child.number) {
                continue;
            }
            for (Path path : direction.copyHeldPaths()) {
                if (path.route != null && path.getState() != PathState.PREPARING) {
                    session.getOutbox()
                            .addRemovedPathsBuilder()
                            .setFlowKey(key)
                            .setFirstLegId(path.getRecord().getFirstLegId())
                            .setRouteLabel(path.route.label);
                }
            }
        }
    }

    /** A region that has lost state removes a flow only after a survey, but the capacity of these routes is free already. */
    private void shutUnknownRoutes(Child child, IngressStatus status, Session session) {
        for (LivePath live : Iterables.limit(status.getPathsList(), 2)) {
            if (live.getRouteLabel() != DataPlane.NO_LABEL && routes.findRoute(live.getRouteLabel()) == null) {
                context.retainedLabels.sendFailedRoute(child.number, session, live.getRouteLabel());
            }
        }
    }

    private void synchronizeFlow(Flow direction, @Nullable IngressStatus reported, Session session, long nowNs) {
        IngressStatus status = reported == null ? IngressStatus.getDefaultInstance() : reported;
        FlowTask.of(direction).deferredStatus = null;
        if (status.getEpoch() < direction.getEpoch() || mayLackDelegation(direction, status)) {
            context.paths.withdrawCommit(direction);
            context.log.markDirty(direction.owner);
        }
        // After a restore from a backup, the child is ahead.
        context.paths.raiseEpoch(direction, Math.min(status.getEpoch(), Long.MAX_VALUE / 2));
        if (reported == null) {
            retirer.onStatus(direction, status, nowNs);
        }
        for (LivePath live : Iterables.limit(status.getPathsList(), 2)) {
            synchronizePath(direction, live, session);
        }
        context.schedule.invalidateFlow(direction.owner);
    }

    /** A new leader begins the epoch of each activation that it finds prepared, which a lost delegation may have had too. */
    private static boolean mayLackDelegation(Flow direction, IngressStatus status) {
        return direction.isDelegated()
                && direction.isAwaitingIngress()
                && status.getRevision() != direction.getOfferedRevision()
                && direction.copyHeldPaths().stream().noneMatch(path -> path.getState() == PathState.OFFERED);
    }

    private void synchronizePath(Flow direction, LivePath live, Session session) {
        Path path = direction.findHeldPath(live.getVersion());
        if (path == null || path.isRouteFailed() || !Retirer.hasSameRoute(path, live)) {
            // The ingress has missed the failure of a route. One that other flows use is left to UnknownPaths.
            Route route = routes.findRoute(live.getRouteLabel());
            if (live.getRouteLabel() != DataPlane.NO_LABEL && (route == null || !route.isInUse())) {
                context.retainedLabels.sendFailedRoute(direction.source.getDomain(), session, live.getRouteLabel());
            }
        } else if (path.getState() == PathState.BROKEN && direction.getPaths().size() < 2) {
            // An earlier leader of the ingress reported it broken, and did not log that. This one reports it again if
            // it still is.
            context.paths.setLivePaths(
                    direction,
                    Stream.concat(direction.getPaths().stream(), Stream.of(path))
                            .toList(),
                    direction.getPathsRevision());
            context.log.publishFlow(direction.owner);
            if (direction.owner.getGroup() != null) {
                // Other members may have been placed on its links meanwhile.
                validator.invalidatePath(path, Validity.NONCOMPLIANT);
            }
        }
    }
}
