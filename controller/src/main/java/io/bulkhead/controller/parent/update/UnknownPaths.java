package io.bulkhead.controller.parent.update;

import com.google.common.collect.LinkedHashMultimap;
import com.google.common.collect.SetMultimap;
import io.bulkhead.controller.parent.state.DelayQueue;
import io.bulkhead.controller.parent.state.Flow;
import io.bulkhead.controller.parent.state.Path;
import io.bulkhead.controller.parent.state.Route;
import io.bulkhead.controller.parent.state.RouteTable;
import io.bulkhead.model.FlowState;
import io.bulkhead.openflow.DataPlane;
import io.bulkhead.protocol.IngressStatus;
import io.bulkhead.protocol.LivePath;
import java.util.List;

/** Withdraws the paths that an ingress has, and that this group gave up on a false or unlogged report of their failure. */
final class UnknownPaths {
    /** The most urgent last. */
    enum Kind {
        NONE,
        /** Its domain reserves its capacity, so it forwards for as long as an update may replace it. */
        INTERIOR,
        /** It takes the rate of other flows' route. */
        ROUTED
    }

    /** Limits the work for an ingress that disobeys. The first can be lost when a released region ends its children's sessions. */
    private static final int MAX_WITHDRAWALS_PER_DEADLINE = 2;

    private final EngineContext context;
    private final Committer committer;
    private final DelayQueue<Flow> recentWithdrawals;

    /** By source, the directions whose withdrawals wait for the end of {@link #isInGracePeriod}. */
    private final SetMultimap<Integer, Flow> deferredDirections = LinkedHashMultimap.create();

    UnknownPaths(EngineContext context, Committer committer) {
        this.context = context;
        this.committer = committer;
        recentWithdrawals = new DelayQueue<>(context.settings.deadlineNs());
    }

    /** A path on a route that is out of use does not count, since the route's failure removes it. */
    static Kind classifyStatus(IngressStatus status, List<Path> knownPaths, RouteTable routes) {
        Kind kind = Kind.NONE;
        for (int index = 0; index < Math.min(Retirer.MAX_PATH_COUNT, status.getPathsCount()); index++) {
            LivePath live = status.getPaths(index);
            if (Path.findVersion(knownPaths, live.getVersion()) != null) {
                continue;
            }
            Route route = routes.findRoute(live.getRouteLabel());
            if (route != null && route.isInUse()) {
                return Kind.ROUTED;
            }
            if (live.getRouteLabel() == DataPlane.NO_LABEL) {
                kind = Kind.INTERIOR;
            }
        }
        return kind;
    }

    /** Returns whether the withdrawal must not wait for the end of an update, which can take seconds and then fail. */
    static boolean isWithdrawalUrgent(Flow direction) {
        FlowTask task = FlowTask.of(direction);
        return task.unknownPathKind == Kind.ROUTED && task.recentWithdrawalCount < MAX_WITHDRAWALS_PER_DEADLINE;
    }

    void withdrawIfDue(Flow flow, long nowNs) {
        // The parent's offer removes the unknown paths too, and a commit would delay it by a round trip.
        if (flow.getInherited() != null && flow.getInherited().pendingOffer != null) {
            return;
        }
        withdrawDirection(flow, nowNs);
        if (flow.getReverse() != null) {
            withdrawDirection(flow.getReverse(), nowNs);
        }
    }

    private void withdrawDirection(Flow direction, long nowNs) {
        FlowTask task = FlowTask.of(direction);
        if (task.unknownPathKind == Kind.ROUTED && isInGracePeriod(direction.source.getDomain(), nowNs)) {
            deferredDirections.put(direction.source.getDomain(), direction);
            return;
        }
        boolean isDue = task.unknownPathKind == Kind.ROUTED
                || (task.unknownPathKind == Kind.INTERIOR && !mayReplacePaths(direction.owner));
        if (isDue && task.recentWithdrawalCount < MAX_WITHDRAWALS_PER_DEADLINE && !direction.isAwaitingIngress()) {
            task.unknownPathKind = Kind.NONE;
            task.recentWithdrawalCount++;
            recentWithdrawals.add(direction, nowNs);
            committer.keepPaths(direction, direction.getPaths());
        }
    }

    /**
     * The paths that a released source admits have taken their routes' rate since it denied them. Half a deadline more lets
     * an update replace them make-before-break.
     */
    private boolean isInGracePeriod(int source, long nowNs) {
        return context.parent.trust().getReleasedNs(source) > nowNs - context.settings.deadlineNs() / 2;
    }

    /** A region does not hear that its parent has refused a flow. */
    private static boolean mayReplacePaths(Flow flow) {
        FlowTask task = FlowTask.of(flow);
        boolean hasFailedUpdate = flow.getState() == FlowState.REFUSED && (task.isSuspended() || task.relief != null);
        return !hasFailedUpdate && (flow.isDelegated() || flow.isRoutedHere());
    }

    void expireWithdrawals(long nowNs) {
        recentWithdrawals.drainDue(nowNs, direction -> {
            FlowTask.of(direction).recentWithdrawalCount--;
            context.schedule.scheduleFlow(direction.owner);
        });
        for (int source : List.copyOf(deferredDirections.keySet())) {
            if (!isInGracePeriod(source, nowNs)) {
                deferredDirections.removeAll(source).stream()
                        .filter(UnknownPaths::isWithdrawalUrgent)
                        .forEach(direction -> context.schedule.invalidateFlow(direction.owner));
            }
        }
    }
}
