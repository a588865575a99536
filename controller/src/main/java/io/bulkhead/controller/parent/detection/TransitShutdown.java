package io.bulkhead.controller.parent.detection;

import io.bulkhead.controller.parent.child.Children;
import io.bulkhead.controller.parent.child.Session;
import io.bulkhead.controller.parent.child.TrustRegistry;
import io.bulkhead.controller.parent.state.Route;
import io.bulkhead.controller.parent.state.RouteTable;
import io.bulkhead.controller.parent.update.FailureHandler;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;

/**
 * Shuts the transit routes of proven blackholes, for as long as those are excluded. The sources are told one step before
 * the update engine, because its work on a carrier's flows would delay their switchovers by hundreds of milliseconds.
 */
final class TransitShutdown {
    private final Children children;
    private final RouteTable routes;
    private final TrustRegistry trust;
    private final FailureHandler failures;
    private final BitSet blackholes = new BitSet();

    /** The domain's routes at an exclusion, and then those that updates add which were under way. */
    private final List<Route> unscreenedRoutes = new ArrayList<>();

    private final List<Route> announcedRoutes = new ArrayList<>();
    private long announcedNs;
    private long excludedNs = Long.MIN_VALUE;
    private long shutRouteCount;

    TransitShutdown(Children children, RouteTable routes, TrustRegistry trust, FailureHandler failures) {
        this.children = children;
        this.routes = routes;
        this.trust = trust;
        this.failures = failures;
    }

    /** Returns the first index at which a route in use crosses {@code domain}, or -1. */
    static int findTransitIndex(Route route, int domain) {
        for (int index = 1; route.isInUse() && index < route.links.length; index++) {
            if (route.domains[index] == domain) {
                return index;
            }
        }
        return -1;
    }

    long getShutRouteCount() {
        return shutRouteCount;
    }

    boolean hasNewBlackhole(long nowNs) {
        return nowNs == excludedNs;
    }

    void addBlackhole(int domain, long nowNs) {
        excludedNs = nowNs;
        blackholes.set(domain);
        unscreenedRoutes.addAll(routes.copyRoutesInDomain(domain));
    }

    void onRouteAdded(Route route) {
        if (!blackholes.isEmpty()) {
            unscreenedRoutes.add(route);
        }
    }

    void shutRoutes(long nowNs) {
        // Steps with the same time belong to one batch, whose messages leave together.
        if (nowNs != announcedNs) {
            for (Route route : announcedRoutes) {
                shutRouteCount += route.isInUse() ? 1 : 0;
                failures.failRoute(route, "they cross a blackhole", nowNs);
            }
            announcedRoutes.clear();
        }
        for (int domain = blackholes.nextSetBit(0); domain >= 0; domain = blackholes.nextSetBit(domain + 1)) {
            if (trust.isBlackhole(domain)) {
                announceRoutes(domain, nowNs);
            } else {
                blackholes.clear(domain);
            }
        }
        unscreenedRoutes.clear();
    }

    private void announceRoutes(int domain, long nowNs) {
        for (Route route : unscreenedRoutes) {
            if (findTransitIndex(route, domain) > 0) {
                announcedRoutes.add(route);
                announcedNs = nowNs;
                Session source = children.findSession(route.getSourceDomain());
                if (source != null) {
                    source.getOutbox().addFailedRoutes(route.label);
                }
            }
        }
    }
}
