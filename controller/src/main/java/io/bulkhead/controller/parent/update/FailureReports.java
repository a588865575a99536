package io.bulkhead.controller.parent.update;

import io.bulkhead.controller.parent.child.Child;
import io.bulkhead.controller.parent.child.ParentContext;
import io.bulkhead.controller.parent.child.Session;
import io.bulkhead.controller.parent.state.DelayQueue;
import io.bulkhead.controller.parent.state.Impairment;
import io.bulkhead.controller.parent.state.Route;
import io.bulkhead.controller.parent.state.RouteTable;
import io.bulkhead.controller.parent.state.Validity;
import io.bulkhead.protocol.FlowHealth;
import io.bulkhead.replication.TokenBucket;
import it.unimi.dsi.fastutil.ints.IntLinkedOpenHashSet;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Acts on a child's word that a route or a link has failed. Only a current report shuts a path that traffic may use. After
 * a late one the child is asked again, and unless it answers soon, the route's flows move make-before-break.
 */
public final class FailureReports {
    private static final Impairment LATE_REPORT = new Impairment(
            FlowHealth.newBuilder()
                    .setLevel(FlowHealth.Level.UNKNOWN)
                    .setCause(FlowHealth.Cause.PATH_FAILED)
                    .build(),
            0,
            0);

    /** One request to repeat the failures, and the routes in doubt. */
    private static final class Query {
        final Child child;
        final Session session;
        final long sequence;
        final List<Route> routes = new ArrayList<>();

        Query(Child child, Session session, long sequence) {
            this.child = child;
            this.session = session;
            this.sequence = sequence;
        }
    }

    private final RouteTable routes;
    private final FailureHandler failures;
    private final PathValidator validator;
    private final DelayQueue<Route> unansweredRoutes;
    private final Map<Route, Query> queriesByRoute = new LinkedHashMap<>();
    /** The links that each child has reported down beyond its allowance. */
    private final Map<Child, IntLinkedOpenHashSet> deferredLinks = new LinkedHashMap<>();

    private @Nullable Query lastQuery;

    FailureReports(ParentContext parent, FailureHandler failures, PathValidator validator) {
        this.validator = validator;
        this.failures = failures;
        routes = parent.routes();
        unansweredRoutes = new DelayQueue<>(parent.getSettings().deadlineNs() / 4);
        routes.addListener(new RouteTable.Listener() {
            @Override
            public void onRouteRemoved(Route route) {
                queriesByRoute.remove(route);
            }
        });
    }

    /** A report beyond the child's allowance waits for it, and then counts as a late one. */
    public void onLinkDown(Child child, int link, boolean isCurrent, long nowNs) {
        if (!tryScanLink(child, link, isCurrent, nowNs)) {
            deferredLinks
                    .computeIfAbsent(child, unused -> new IntLinkedOpenHashSet())
                    .add(link);
        }
    }

    /** Either end can cause the loss of signal that the other reports, so both are implicated. */
    private boolean tryScanLink(Child child, int link, boolean isCurrent, long nowNs) {
        TokenBucket limit = isCurrent ? child.currentLinkScanLimit : child.lateLinkScanLimit;
        if (!limit.hasToken(nowNs)) {
            return false;
        }
        for (int directedLink = 2 * link; directedLink < 2 * link + 2; directedLink++) {
            List<Route> linkRoutes = routes.copyRoutesOnLink(directedLink);
            limit.chargeTokens(linkRoutes.size(), nowNs);
            for (Route route : linkRoutes) {
                int index = route.findLinkIndex(directedLink);
                applyReport(child, route, index, index + 1, isCurrent, nowNs);
            }
        }
        return true;
    }

    void scanDeferredLinks(long nowNs) {
        deferredLinks.forEach((child, links) -> {
            while (child.getSession() != null
                    && !links.isEmpty()
                    && tryScanLink(child, links.firstInt(), false, nowNs)) {
                links.removeFirstInt();
            }
        });
    }

    /** {@code route} must cross {@code child}, whose word counts for no other. */
    public void onRouteFailed(Child child, Route route, boolean isCurrent, long nowNs) {
        // A source has given the route up for good. It may only be passing on what a domain downstream said.
        int index = route.findDomainIndex(child.number);
        applyReport(
                child,
                route,
                index,
                index == 0 ? route.links.length : Math.min(index + 1, route.links.length),
                isCurrent || index == 0,
                nowNs);
    }

    private void applyReport(Child child, Route route, int fromIndex, int toIndex, boolean isCertain, long nowNs) {
        if (isCertain || !route.isVerified()) {
            failures.failReportedRoute(route, fromIndex, toIndex, nowNs);
        } else if (child.isRegion) {
            // A region does not know whether the failure lasts, so the flows get a new route, even over the same legs.
            failures.impairRoute(route, LATE_REPORT);
            routes.closeRoute(route);
            List.copyOf(route.paths).forEach(path -> validator.invalidatePath(path, Validity.NONCOMPLIANT));
        } else if (route.isInUse()) {
            Query query = getQuery(child);
            Query previous = queriesByRoute.put(route, query);
            if (previous != query) {
                query.routes.add(route);
            }
            if (previous == null) {
                unansweredRoutes.add(route, nowNs);
            }
        }
    }

    /** Asks a new session about the routes for which the last one gave no answer. */
    void repeatQueries(Child child) {
        for (Map.Entry<Route, Query> entry : queriesByRoute.entrySet()) {
            if (entry.getValue().child.equals(child)) {
                entry.setValue(getQuery(child));
                entry.getValue().routes.add(entry.getKey());
            }
        }
    }

    private Query getQuery(Child child) {
        Session session = Objects.requireNonNull(child.getSession());
        long sequence = session.getOutbox().setRepeatsFailures(true).getSequence();
        if (lastQuery == null || lastQuery.session != session || lastQuery.sequence != sequence) {
            Query query = new Query(child, session, sequence);
            session.runWhenApplied(() -> clearIntactRoutes(query));
            lastQuery = query;
        }
        return lastQuery;
    }

    /** The answer precedes the acknowledgement, so a route that it has not named works. */
    private void clearIntactRoutes(Query query) {
        for (Route route : query.routes) {
            if (queriesByRoute.remove(route, query) && LATE_REPORT.equals(route.getImpairment())) {
                failures.clearImpairment(route);
            }
        }
    }

    void impairUnansweredRoutes(long nowNs) {
        unansweredRoutes.drainDue(nowNs, route -> {
            if (queriesByRoute.containsKey(route) && route.getImpairment() == null) {
                failures.impairRoute(route, LATE_REPORT);
            }
        });
    }
}
