package io.bulkhead.controller.parent.update;

import com.google.common.base.Ascii;
import com.google.common.base.Suppliers;
import io.bulkhead.controller.RouteCauseLog;
import io.bulkhead.controller.parent.state.DelayQueue;
import io.bulkhead.controller.parent.state.Flow;
import io.bulkhead.controller.parent.state.FlowRules;
import io.bulkhead.controller.parent.state.Impairment;
import io.bulkhead.controller.parent.state.Path;
import io.bulkhead.controller.parent.state.PathState;
import io.bulkhead.controller.parent.state.Route;
import io.bulkhead.controller.parent.state.RouteLeaves;
import io.bulkhead.controller.parent.state.Timing;
import io.bulkhead.controller.parent.state.Validity;
import io.bulkhead.model.FlowState;
import io.bulkhead.protocol.ChangeCause;
import io.bulkhead.protocol.FaultLocation;
import io.bulkhead.routing.BoundaryTopology;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Takes broken routes and paths out of service, has impaired ones replaced, and finds the flows that they affect. */
public final class FailureHandler {
    private static final int MAX_PENALIZED_DOMAIN_COUNT = 8;

    /** Hears of a route that no probe got through. Packets entered {@code domains[fromIndex]} and not {@code domains[toIndex]}. */
    public interface LossListener {
        void onProbesLost(Route route, int fromIndex, int toIndex, boolean hasWitness, long nowNs);
    }

    /** A path that fails this soon after its creation points at a domain that accepts what it will not carry. */
    private static final long YOUNG_PATH_NS = 2_000 * Timing.MS;

    /** Publishing every damaged flow of a storm at once would double its writes and events. */
    private static final int MAX_SLOW_REPAIRS_PER_CHECK = 256;

    private static final int MAX_PENDING_DELAY_MULTIPLE = 5;

    public final FailureNotices notices;

    private final EngineContext context;
    private final ActiveUpdates updates;
    private final LossListener lossListener;
    private final PathValidator validator;
    private final DelayQueue<Flow> damagedFlows;
    private final RouteCauseLog failureLog = new RouteCauseLog("Failed");
    private final RouteCauseLog impairmentLog = new RouteCauseLog("Impaired");
    private long coalesceUntilNs = Long.MIN_VALUE;
    private long failedRouteCount;

    FailureHandler(EngineContext context, ActiveUpdates updates, LossListener lossListener) {
        this.context = context;
        this.updates = updates;
        this.lossListener = lossListener;
        validator = new PathValidator(context);
        notices = new FailureNotices(context.parent, context.retainedLabels);
        context.log.setWriteListener(notices::logFailuresOfFlows);
        damagedFlows = new DelayQueue<>(context.settings.pendingDelayNs());
    }

    long getFailedRouteCount() {
        return failedRouteCount;
    }

    /** Returns whether a path has failed within about the time that its repair may take. */
    public boolean hasRecentFailure(long nowNs) {
        return nowNs - context.settings.deadlineNs() < coalesceUntilNs;
    }

    /** Returns whether a failure is so recent that more reports of it are likely on their way. */
    boolean isCoalescing(long nowNs) {
        return nowNs < coalesceUntilNs;
    }

    /** Fails a route on the word of a domain on it. Any of {@code domains[fromIndex]} to {@code domains[toIndex]} may be the cause. */
    void failReportedRoute(Route route, int fromIndex, int toIndex, String cause, long nowNs) {
        chargeDomains(route, fromIndex, toIndex, nowNs);
        failRoute(route, cause, nowNs);
    }

    /** Each domain that may be the cause is charged the time that the route's flows have lost. */
    void chargeDomains(Route route, int fromIndex, int toIndex, long nowNs) {
        if (!route.isInUse()) {
            return;
        }
        context.parent.routes().locateFault(route, fromIndex, toIndex);
        // The routes of a cut have old paths and no probes, and need no suspects.
        Supplier<int[]> suspects = Suppliers.memoize(() -> listLeaves(route).listSuspects(fromIndex, toIndex));
        if (route.getProbeWaitNs(nowNs)
                > context.settings.deadlineNs() / 3 + context.parent.deadlines().getMedianLagNs() / 2) {
            implicateDomains(route, suspects.get(), nowNs);
        }
        for (Path path : route.paths) {
            FlowTask task = FlowTask.of(path.flow);
            boolean isNew = nowNs - path.createdNs < YOUNG_PATH_NS || path.getState() == PathState.PREPARING;
            // The failure of an old path ends the flow's update too, and only the first failure does.
            if (task.update == null ? isNew : task.update.generation == task.generation) {
                task.failedUpdateCount += isNew ? 1 : 0;
                long lostNs = computeLostTimeNs(path, route, nowNs) - computeStallNs(task.update, nowNs);
                for (int domain : suspects.get()) {
                    FailureHistory.recordInterruption(
                            path.flow,
                            domain,
                            task.update == null
                                            || isNew
                                            || task.update.hasDomain(
                                                    context.parent.topology().getOwner(domain))
                                    ? updates.computeFailurePenalty(domain, lostNs, nowNs)
                                    : 0,
                            nowNs);
                }
            }
        }
    }

    /** Returns the time that the end of {@code update} charges to a domain that it waits for. */
    private long computeStallNs(@Nullable Update update, long nowNs) {
        return update == null || updates.findStallingDomain(update, nowNs) < 0 ? 0 : nowNs - update.getRoundStartNs();
    }

    /** A flow waits from the start of its update or activation until a probe has crossed the new route. */
    private static long computeLostTimeNs(Path path, Route route, long nowNs) {
        FlowTask task = FlowTask.of(path.flow);
        long probeWaitNs = Math.min(nowNs - path.createdNs, route.getProbeWaitNs(nowNs));
        return task.update == null
                ? task.lastCommitDelayNs + probeWaitNs
                : Math.max(probeWaitNs, nowNs - task.update.startNs);
    }

    /** An endpoint's domain cannot be avoided, and would otherwise hold its flows' capacity in one update after another. */
    private void implicateDomains(Route route, int[] suspects, long nowNs) {
        context.faultScores.implicateDomains(suspects, nowNs);
        Arrays.stream(suspects)
                .filter(domain -> context.faultScores.seemsFaulty(domain, nowNs))
                .forEach(domain -> pauseEndpointFlows(route, domain, nowNs));
    }

    /** A liar can make its neighbour seem faulty, so that alone costs a flow less than a deadline. */
    private void pauseEndpointFlows(Route route, int domain, long nowNs) {
        long pauseNs = context.faultScores.isFaulty(domain, nowNs)
                ? FailureHistory.FAULTY_LIFETIME_NS
                : context.settings.deadlineNs() / 2;
        for (Path path : route.paths) {
            if (path.getState() == PathState.PREPARING && path.flow.hasEndpointIn(domain)) {
                FlowTask.of(path.flow).pausedUntilNs = nowNs + pauseNs;
            }
        }
    }

    /** Fails a route whose packets entered {@code domains[fromIndex]} and did not enter {@code domains[toIndex]}. */
    public void failLossyRoute(Route route, int fromIndex, int toIndex, String evidence, long nowNs) {
        penalizeLoss(route, fromIndex, toIndex, nowNs);
        failRoute(route, evidence + describeSpan(route, fromIndex, toIndex), nowNs);
    }

    /**
     * As {@link #failLossyRoute}, for an impaired route whose packets may only be late. A flow without an unimpaired path is
     * repaired or refused as after a failure, but keeps its entries until it has others.
     */
    public void invalidateSilentRoute(Route route, int fromIndex, int toIndex, long nowNs) {
        if (!route.isInherited) {
            penalizeLoss(route, fromIndex, toIndex, nowNs);
            invalidatePaths(route);
        }
    }

    void invalidatePaths(Route route) {
        if (route.isInherited) {
            return;
        }
        context.parent.routes().closeRoute(route);
        for (Path path : List.copyOf(route.paths)) {
            // A pinned flow would never return to the path.
            if (path.getState() == PathState.LIVE
                    && !path.flow.getSpec().getPinned()
                    && FlowRules.listUnimpairedPaths(path.flow).isEmpty()) {
                validator.invalidatePath(path, Validity.NONCOMPLIANT);
            }
        }
    }

    private void penalizeLoss(Route route, int fromIndex, int toIndex, long nowNs) {
        context.parent.routes().locateFault(route, fromIndex, toIndex);
        RouteLeaves leaves = listLeaves(route);
        int[] suspects = leaves.listSuspects(fromIndex, toIndex);
        int link = leaves.findSuspectLink(toIndex, suspects);
        implicateDomains(route, suspects, nowNs);
        for (Path path : route.paths) {
            FailureHistory.penalizeDomains(path.flow, suspects, nowNs);
            if (link != RouteLeaves.NO_LINK) {
                FailureHistory.penalizeLink(path.flow, link, nowNs);
            }
        }
    }

    RouteLeaves listLeaves(Route route) {
        return new RouteLeaves(context.parent.topology(), route, context.parent.getTimeNs());
    }

    /** Takes a region's word on which of its domains has failed a route that crosses it, or a flow's hold in it. */
    public void onFaultLocated(int region, FaultLocation location) {
        Flow flow = location.hasFlowKey() ? context.parent.flows().findByKey(location.getFlowKey()) : null;
        Update update = flow == null ? null : FlowTask.of(flow.owner).update;
        if (update != null && update.hasDomain(region)) {
            BoundaryTopology topology = context.parent.topology();
            update.locatedDomains = location.getDomainsList().stream()
                    .filter(id -> topology.findOwner(id) == region)
                    .mapToInt(topology::findLeaf)
                    .distinct()
                    .toArray();
        }
        Route route = location.hasRouteLabel() ? context.parent.routes().findRoute(location.getRouteLabel()) : null;
        if (route != null
                && route.findDomainIndex(region) >= 0
                && listLeaves(route).addLocation(region, location.getDomainsList())
                && route.getImpairment() != null) {
            // Their last search may have avoided the wrong domain.
            route.paths.stream()
                    .filter(path -> FlowTask.of(path.flow).update == null)
                    .forEach(path -> context.schedule.invalidateFlow(path.flow));
        }
    }

    /** Returns the IDs of the domains that a region asks the group above to route {@code flow} around, or that have left it without paths. */
    public List<String> listPenalizedDomainIds(Flow flow) {
        BoundaryTopology topology = context.parent.topology();
        FailureHistory history = FlowTask.of(flow).history;
        if (history == null) {
            return List.of();
        }
        IntStream domains = context.parent.getTimeNs() < history.escalatedUntilNs
                ? Arrays.stream(history.escalatedDomains)
                : FailureHistory.listPenalizedDomains(flow)
                        .filter(domain -> !flow.isCompliant()
                                && FailureHistory.getPenalty(flow, domain) >= FailureHistory.DEADLINE_PENALTY);
        return domains.filter(domain -> domain != topology.getOutsideDomain())
                .boxed()
                .flatMap(domain -> topology.isMember(domain)
                        ? Stream.of(topology.getLeafId(domain))
                        : topology.listDomainIds(domain).stream())
                .limit(MAX_PENALIZED_DOMAIN_COUNT)
                .toList();
    }

    /** Takes the word of the flow's own region on which of its domains have failed that flow. */
    void inheritPenalties(Flow flow, List<String> domainIds, long nowNs) {
        BoundaryTopology topology = context.parent.topology();
        domainIds.stream()
                .limit(MAX_PENALIZED_DOMAIN_COUNT)
                .filter(id -> topology.findOwner(id) == flow.source.getDomain())
                .mapToInt(topology::findLeaf)
                .distinct()
                .forEach(domain -> FailureHistory.penalizeDomain(flow, domain, nowNs));
        FlowTask.of(flow).getOrCreateHistory().inheritedUntilNs = nowNs + context.settings.deadlineNs() / 4;
    }

    private String describeSpan(Route route, int fromIndex, int toIndex) {
        return " between domains " + context.children.getChild(route.domains[fromIndex]).id + " and "
                + context.children.getChild(route.domains[toIndex]).id;
    }

    /** Fails a route that no probe got through. The counters show where they stopped, if they can. */
    void failUnverifiedRoute(Route route, long nowNs) {
        int silentIndex = route.getSilentObserverIndex();
        boolean endsInRegion = context.parent.topology().isRegion(route.domains[route.links.length]);
        int fromIndex = silentIndex > 0 ? silentIndex - 1 : route.isReached() && endsInRegion ? route.links.length : 0;
        int toIndex = silentIndex > 0 ? silentIndex : route.links.length;
        // The source counts nothing before the commit, so only a later domain can witness that probes were sent.
        lossListener.onProbesLost(route, fromIndex, toIndex, silentIndex > 1, nowNs);
        failLossyRoute(route, fromIndex, toIndex, "the first probes were lost", nowNs);
    }

    /**
     * Shuts a route before its flows have replacements. Nothing is logged first: a new leader that still knows the route
     * learns of its failure from the children.
     */
    public void failRoute(Route route, String cause, long nowNs) {
        if (!route.isInUse() || route.isUnnamed()) {
            return;
        }
        failedRouteCount++;
        failureLog.addRoute(route.label, cause);
        notices.notifySource(route);
        for (Path path : route.paths) {
            if (path.getState() == PathState.LIVE || path.getState() == PathState.OFFERED) {
                onPathLost(path.flow, nowNs);
            } else if (path.getState() == PathState.PREPARING) {
                context.schedule.invalidateFlow(path.flow);
            }
        }
        context.paths.failRoute(route);
    }

    /** Has the route's flows moved, make-before-break, if they have better paths. */
    public void impairRoute(Route route, Impairment impairment) {
        setImpairment(route, impairment);
    }

    public void clearImpairment(Route route) {
        setImpairment(route, null);
    }

    /** As {@link #impairRoute}, for a path's first leg. Null clears the impairment. */
    public void impairPath(Path path, @Nullable Impairment impairment) {
        Impairment previous = path.findImpairment();
        context.paths.setImpairment(path, impairment);
        if (path.getState() == PathState.LIVE && !Objects.equals(previous, path.findImpairment())) {
            context.schedule.invalidateFlow(path.flow);
        }
    }

    private void setImpairment(Route route, @Nullable Impairment impairment) {
        if (!route.isInUse() || route.isUnnamed() || Objects.equals(impairment, route.getImpairment())) {
            return;
        }
        if (impairment != null && route.getImpairment() == null) {
            impairmentLog.addRoute(
                    route.label,
                    "of " + Ascii.toLowerCase(impairment.health().getCause().name())
                            + describeSpan(route, impairment.fromIndex(), impairment.toIndex()));
        }
        context.paths.setImpairment(route, impairment);
        for (Path path : route.paths) {
            if (path.getState() == PathState.LIVE) {
                context.schedule.invalidateFlow(path.flow);
            }
        }
    }

    /** Starts the repair of a path whose first leg has failed. Its reservation stays until a status omits it. */
    void failPath(Flow direction, long version, long nowNs) {
        Path path = Path.findVersion(direction.getPaths(), version);
        if (path != null && !direction.isDeleteRequested() && !direction.isAwaitingIngress()) {
            context.paths.markBroken(path);
            onPathLost(direction.owner, nowNs);
        }
    }

    void onPathLost(Flow flow, long nowNs) {
        context.timeline.recordFailure(flow, nowNs);
        // At most one pause in each interval, so that a stream of failures cannot stop the planner.
        if (nowNs > coalesceUntilNs + 20 * context.settings.coalesceNs()) {
            coalesceUntilNs = nowNs + context.settings.coalesceNs();
        }
        if (flow.getState() != FlowState.PENDING) {
            context.log.setCause(flow, ChangeCause.PATH_FAILURE);
        }
        FlowTask task = FlowTask.of(flow);
        // An earlier search for a standby must not use up this repair's contention, or its wait for more urgent flows.
        if (task.demandedNs != FlowTask.NOT_DEMANDED) {
            task.demandedNs = nowNs;
        }
        if (flow.getState() != FlowState.INSTALLED) {
            context.log.publishFlow(flow);
        } else {
            damagedFlows.add(flow, nowNs);
            if (task.compliantSinceNs < nowNs - YOUNG_PATH_NS) {
                task.failedUpdateCount = 0;
                task.compliantSinceNs = nowNs;
            }
        }
        context.schedule.invalidateFlow(flow);
    }

    void publishSlowRepairs(long nowNs) {
        failureLog.flush();
        impairmentLog.flush();
        long maxDeferralNs = (MAX_PENDING_DELAY_MULTIPLE - 1) * context.settings.pendingDelayNs();
        damagedFlows.drainDue(nowNs - maxDeferralNs, this::publishSlowRepair);
        damagedFlows.drainDue(nowNs, MAX_SLOW_REPAIRS_PER_CHECK, this::publishSlowRepair);
    }

    private void publishSlowRepair(Flow flow) {
        if (flow.getState() == FlowState.INSTALLED && !flow.isCompliant()) {
            context.log.publishState(flow, FlowState.PENDING, null);
        }
    }
}
