package io.bulkhead.controller.region;

import io.bulkhead.controller.parent.state.Route;
import io.bulkhead.controller.parent.state.RouteTable;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;

/**
 * Frees the capacity of failed inherited routes while the parent is absent. It does so only for those that start in the
 * region, once their source has acknowledged the failure: until then they forward again after a repair. A Hello without
 * their hops fails them at the parent.
 */
final class OrphanedRoutes implements RouteTable.Listener {
    private final RegionContext context;
    private final InheritedRoutes routes;
    private final Set<Route> failedRoutes = new LinkedHashSet<>();

    OrphanedRoutes(RegionContext context, InheritedRoutes routes) {
        this.context = context;
        this.routes = routes;
        context.routes().addListener(this);
    }

    @Override
    public void onRouteFailed(Route route) {
        if (route.isInherited && route.getSourceDomain() != context.topology().getOutsideDomain()) {
            failedRoutes.add(route);
        }
    }

    @Override
    public void onRouteRemoved(Route route) {
        failedRoutes.remove(route);
    }

    /** A route that is being recovered may have further hops, which the region does not know yet. */
    void removeFailedRoutes(long nowNs) {
        if (!context.counters().isRecovering()) {
            for (Route route : List.copyOf(failedRoutes)) {
                if (!context.failures().notices.isUnacknowledged(route)) {
                    routes.removeRoute(route.label, nowNs);
                }
            }
        }
    }
}
