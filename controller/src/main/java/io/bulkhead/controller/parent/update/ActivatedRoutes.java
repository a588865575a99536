package io.bulkhead.controller.parent.update;

import io.bulkhead.controller.parent.child.Session;
import io.bulkhead.controller.parent.state.Impairment;
import io.bulkhead.controller.parent.state.Route;
import io.bulkhead.controller.parent.state.Timing;
import io.bulkhead.model.QueueModel;
import io.bulkhead.protocol.FlowHealth;
import java.util.List;

/**
 * Probes the dormant routes that a plan has taken into use. Their last probe is as old as the plan, and a domain may have
 * been compromised since. Flows are on them already, so a route is shut only if its last domain's counter
 * shows that it has never delivered a packet, not even after the timeout of its class.
 */
final class ActivatedRoutes implements RouteVerifier.Listener<Route> {
    private static final FlowHealth UNVERIFIED = FlowHealth.newBuilder()
            .setLevel(FlowHealth.Level.UNKNOWN)
            .setCause(FlowHealth.Cause.PATH_UNVERIFIED)
            .build();

    final RouteVerifier<Route> verifier;
    private final EngineContext context;
    private final FailureHandler failures;

    ActivatedRoutes(EngineContext context, FailureHandler failures) {
        this.context = context;
        this.failures = failures;
        verifier = new RouteVerifier<>(context.parent, this);
    }

    @Override
    public boolean isWaiting(Route route) {
        return route.isInUse();
    }

    @Override
    public void onProbeArrived(Route route, List<Route> waiters) {
        Impairment impairment = route.getImpairment();
        if (impairment != null && impairment.health().equals(UNVERIFIED)) {
            failures.clearImpairment(route);
        }
    }

    @Override
    public void onTimeout(Route route, List<Route> waiters, long nowNs) {
        if (route.isReached()) {
            // Its last domain counts packets, so the counters decide.
            onProbeArrived(route, waiters);
            return;
        }
        boolean hasLiveEnds =
                isResponsive(route.getSourceDomain(), nowNs) && isResponsive(route.domains[route.links.length], nowNs);
        // The count must be late enough for several probes to have arrived.
        long maxDelayNs = route.getLatencyNs()
                + QueueModel.getMaxDelayMs(route.getRecord().getQueueClass()) * Timing.MS;
        if (hasLiveEnds && route.getUnreachedNs() > nowNs - route.getProbeWaitNs(nowNs) + maxDelayNs) {
            failures.failUnverifiedRoute(route, nowNs);
            return;
        }
        if (hasLiveEnds && !route.isImpairedForAllPaths()) {
            impairRoute(route, nowNs);
        }
        verifier.verifyRoute(route, route, nowNs);
    }

    /** Where a counter shows the loss too, a flow that finds no other paths is refused, as it would be without the plan. */
    private void impairRoute(Route route, long nowNs) {
        int silentIndex = route.getSilentObserverIndex();
        int fromIndex = Math.max(0, silentIndex - 1);
        int toIndex = silentIndex > 0 ? silentIndex : route.links.length;
        failures.chargeDomains(route, fromIndex, toIndex, nowNs);
        failures.impairRoute(route, new Impairment(UNVERIFIED, fromIndex, toIndex));
        // A count from the second half of the wait is later than several probes.
        if (silentIndex > 0 || route.getUnreachedNs() > nowNs - route.getProbeWaitNs(nowNs) / 2) {
            failures.invalidateSilentRoute(route, fromIndex, toIndex, nowNs);
        }
    }

    /** A silent controller sends and reports no probe, which says nothing about the route. */
    private boolean isResponsive(int domain, long nowNs) {
        Session session = context.children.findSession(domain);
        return session != null && nowNs - session.getOldestUnappliedNs(nowNs) < context.settings.deadlineNs() / 4;
    }
}
