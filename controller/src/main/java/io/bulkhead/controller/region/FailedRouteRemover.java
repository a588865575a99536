package io.bulkhead.controller.region;

import io.bulkhead.controller.parent.state.Route;
import io.bulkhead.controller.parent.state.RouteTable;
import io.bulkhead.controller.parent.state.Timing;
import io.bulkhead.protocol.UpstreamNotice;
import io.bulkhead.replication.TokenBucket;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;

/**
 * Frees the capacity of failed inherited routes while the parent is absent. Until its source has acknowledged the failure, a route
 * forwards again after a repair, so it then goes only if it is still broken when a search lacks capacity. A Hello without its hops
 * fails it at the parent.
 */
final class FailedRouteRemover implements RouteTable.Listener {
    private static final long NOTICE_INTERVAL_NS = 500 * Timing.MS;

    private final RegionContext context;
    private final InheritedRoutes routes;
    private final Set<Route> failedRoutes = new LinkedHashSet<>();

    /** For the removed routes that start outside the region. They have no hop that could repeat their failure. */
    private final List<UpstreamNotice> notices = new ArrayList<>();

    private final TokenBucket noticeLimit = new TokenBucket(1, NOTICE_INTERVAL_NS);
    private boolean hadShortage;

    FailedRouteRemover(RegionContext context, InheritedRoutes routes) {
        this.context = context;
        this.routes = routes;
        context.routes().addListener(this);
    }

    @Override
    public void onRouteFailed(Route route) {
        if (route.isInherited) {
            failedRoutes.add(route);
        }
    }

    @Override
    public void onRouteRemoved(Route route) {
        failedRoutes.remove(route);
    }

    /** The parent repeats the notices from here on. */
    void onParentPresent() {
        notices.clear();
        hadShortage = false;
    }

    /** A route that is being recovered may have further hops, which the region does not know yet. */
    void removeFailedRoutes(long nowNs) {
        if (context.counters().isRecovering()) {
            return;
        }
        boolean hasShortage = context.engine().failureReports.hasShortage(nowNs);
        if (hasShortage && !hadShortage) {
            context.engine().failureReports.recheckInheritedRoutes(nowNs);
        }
        hadShortage = hasShortage;
        for (Route route : List.copyOf(failedRoutes)) {
            boolean startsOutside =
                    route.getSourceDomain() == context.topology().getOutsideDomain();
            if (!route.isFailed()) {
                failedRoutes.remove(route);
            } else if (hasShortage
                    || !(startsOutside || context.failures().notices.isUnacknowledged(route))) {
                routes.removeRoute(route.label, nowNs);
                if (startsOutside) {
                    notices.add(UpstreamNotice.newBuilder()
                            .setRouteLabel(route.label)
                            .setEntryPort(route.getPort(0))
                            .build());
                }
            }
        }
        if (!notices.isEmpty() && noticeLimit.tryAcquire(nowNs)) {
            notices.forEach(context.failures().notices::relayParentNotice);
        }
    }
}
