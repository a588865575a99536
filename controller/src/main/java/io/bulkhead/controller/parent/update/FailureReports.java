package io.bulkhead.controller.parent.update;

import com.google.common.collect.HashBasedTable;
import com.google.common.collect.Table;
import io.bulkhead.controller.parent.child.Child;
import io.bulkhead.controller.parent.child.ParentContext;
import io.bulkhead.controller.parent.child.Session;
import io.bulkhead.controller.parent.state.DelayQueue;
import io.bulkhead.controller.parent.state.Impairment;
import io.bulkhead.controller.parent.state.PathEditor;
import io.bulkhead.controller.parent.state.Route;
import io.bulkhead.controller.parent.state.RouteTable;
import io.bulkhead.protocol.FlowHealth;
import io.bulkhead.replication.TokenBucket;
import it.unimi.dsi.fastutil.ints.IntLinkedOpenHashSet;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Consumer;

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

    private static final long NO_SEQUENCE = -1;

    private final RouteTable routes;
    private final FailureHandler failures;
    private final DomainFaultScores faultScores;
    private final PathEditor paths;
    private final ParentContext parent;
    private final DelayQueue<Route> unansweredRoutes;

    /** The routes in doubt, the children that have yet to answer, and the sequence of the latest query to each. */
    private final Table<Route, Child, Long> querySequences = HashBasedTable.create();

    /** The inherited routes that a report has failed, and whose source may not have heard of that. */
    private final Set<Route> repairableRoutes = new LinkedHashSet<>();

    /** The links that each child has reported down beyond its allowance. */
    private final Map<Child, IntLinkedOpenHashSet> deferredLinks = new LinkedHashMap<>();

    private final DeferredFailures deferredFailures;

    /** Their capacity is needed, so they fail unless their reporters soon say that they work again. */
    private final DelayQueue<Route> revokedRoutes;

    private Consumer<Route> deferralListener = route -> {};

    FailureReports(EngineContext context, FailureHandler failures) {
        parent = context.parent;
        deferredFailures = new DeferredFailures(parent);
        revokedRoutes = new DelayQueue<>(parent.getSettings().deadlineNs() / 4);
        context.shortageListener = this::onCapacityShortage;
        paths = context.paths;
        this.failures = failures;
        faultScores = context.faultScores;
        routes = parent.routes();
        unansweredRoutes = new DelayQueue<>(parent.getSettings().deadlineNs() / 4);
        routes.addListener(new RouteTable.Listener() {
            @Override
            public void onRouteRemoved(Route route) {
                if (!querySequences.isEmpty()) {
                    querySequences.row(route).clear();
                }
                repairableRoutes.remove(route);
            }
        });
    }

    /** A report beyond the child's allowance waits for it, and then counts as a late one. */
    public void onLinkDown(Child child, int link, boolean isCurrent, long nowNs) {
        faultScores.onPortDown(child.number, link, nowNs);
        if (!tryScanLink(child, link, isCurrent, nowNs)) {
            deferredLinks
                    .computeIfAbsent(child, unused -> new IntLinkedOpenHashSet())
                    .add(link);
        }
    }

    public void onLinkUp(Child child, int link, long nowNs) {
        faultScores.onPortUp(child.number, link, nowNs);
    }

    /** Either end can cause the loss of signal that the other reports, so both are implicated. */
    private boolean tryScanLink(Child child, int link, boolean isCurrent, long nowNs) {
        TokenBucket limit = isCurrent ? child.currentLinkScanLimit : child.lateLinkScanLimit;
        if (!limit.hasToken(nowNs)) {
            return false;
        }
        String cause = "domain " + child.id + " reported link " + link + " down";
        for (int directedLink = 2 * link; directedLink < 2 * link + 2; directedLink++) {
            List<Route> linkRoutes = routes.copyRoutesOnLink(directedLink);
            limit.chargeTokens(linkRoutes.size(), nowNs);
            int scannedLink = directedLink;
            Prefetcher.forEachRoute(linkRoutes, route -> {
                int index = route.findLinkIndex(scannedLink);
                applyReport(child, route, index, index + 1, isCurrent, cause, nowNs);
            });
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

    /** Each of {@code failedRoutes} must cross {@code child}, whose word counts for no other. */
    public void onRoutesFailed(Child child, List<Route> failedRoutes, boolean isCurrent, long nowNs) {
        if (!failedRoutes.isEmpty()) {
            String cause = "domain " + child.id + " reported their failure";
            Prefetcher.forEachRoute(failedRoutes, route -> onRouteFailed(child, route, isCurrent, cause, nowNs));
        }
    }

    private void onRouteFailed(Child child, Route route, boolean isCurrent, String cause, long nowNs) {
        // A source may only be passing on what a domain downstream said.
        int index = route.findDomainIndex(child.number);
        int toIndex = index == 0 ? route.links.length : Math.min(index + 1, route.links.length);
        applyReport(child, route, index, toIndex, isCurrent, cause, nowNs);
        Session session = child.getSession();
        if (index == 0 && route.isInUse() && session != null) {
            // The reporting leader has given the route up for good, and will not name it again. It reports ahead of its
            // log, though, so its successor may still use the route.
            session.runWhenApplied(() -> applyReport(child, route, index, toIndex, true, cause, parent.getTimeNs()));
        }
    }

    private void applyReport(
            Child child, Route route, int fromIndex, int toIndex, boolean isCertain, String cause, long nowNs) {
        if (!route.isInUse() || route.isUnnamed()) {
            return;
        }
        if (!isCertain && route.isVerified()) {
            queryChild(child, route, nowNs);
            return;
        }
        if (deferredFailures.tryDeferFailure(child, route, nowNs)) {
            failures.impairRoute(route, LATE_REPORT);
            failures.invalidatePaths(route);
            deferralListener.accept(route);
            return;
        }
        if (route.getSourceDomain() == parent.topology().getOutsideDomain()) {
            repairableRoutes.add(route);
        }
        failures.failReportedRoute(route, fromIndex, toIndex, cause, nowNs);
    }

    /** In a region: {@code listener} hears of each broken route that stays because its source is absent. */
    public void setDeferralListener(Consumer<Route> listener) {
        deferralListener = listener;
    }

    public boolean isDeferred(Route route) {
        return deferredFailures.isDeferred(route);
    }

    /** Returns whether a search has lacked capacity within the last deadline. */
    public boolean hasShortage(long nowNs) {
        return deferredFailures.hasShortage(nowNs);
    }

    private void onCapacityShortage() {
        long nowNs = parent.getTimeNs();
        deferredFailures.recordShortage(nowNs);
        deferredFailures.endDeferrals(true, (reporter, route) -> {
            queryChild(reporter, route, nowNs);
            revokedRoutes.add(route, nowNs);
        });
    }

    private void recheckDeferredRoutes(boolean rechecksAll, long nowNs) {
        deferredFailures.endDeferrals(rechecksAll, (reporter, route) -> queryChild(reporter, route, nowNs));
    }

    /** In a region: takes the repairable routes into use again, until a child repeats their failure. */
    public void recheckInheritedRoutes(long nowNs) {
        for (Route route : repairableRoutes) {
            recheckRoute(route, nowNs);
        }
        repairableRoutes.clear();
        recheckDeferredRoutes(true, nowNs);
    }

    /** In a region: has the children of a route that was {@linkplain Route#isUnnamed unnamed} repeat what was ignored. */
    public void requestFailures(Route route) {
        paths.markChanged(route);
        Arrays.stream(route.domains)
                .filter(domain -> domain != parent.topology().getOutsideDomain())
                .mapToObj(parent.children()::findSession)
                .filter(Objects::nonNull)
                .forEach(session -> session.getOutbox().setRepeatsFailures(true));
    }

    private void recheckRoute(Route route, long nowNs) {
        paths.repairInheritedRoute(route);
        for (int domain : route.domains) {
            if (domain != parent.topology().getOutsideDomain()) {
                queryChild(parent.children().getChild(domain), route, nowNs);
            }
        }
    }

    /** Asks a new session about the routes for which the last one gave no answer. */
    void repeatQueries(Child child) {
        recheckDeferredRoutes(false, parent.getTimeNs());
        for (Route route : List.copyOf(querySequences.column(child).keySet())) {
            querySequences.put(route, child, NO_SEQUENCE);
            queryChild(child, route, parent.getTimeNs());
        }
    }

    private void queryChild(Child child, Route route, long nowNs) {
        if (!querySequences.containsRow(route)) {
            unansweredRoutes.add(route, nowNs);
        }
        Session session = child.getSession();
        long sequence = session == null
                ? NO_SEQUENCE
                : session.getOutbox().setRepeatsFailures(true).getSequence();
        if (!Objects.equals(querySequences.put(route, child, sequence), sequence) && session != null) {
            session.runWhenApplied(() -> onQueryAnswered(child, route, sequence));
        }
    }

    /** The answer precedes the acknowledgement, so a route that it has not named works. */
    private void onQueryAnswered(Child child, Route route, long sequence) {
        if (querySequences.row(route).remove(child, sequence)
                && !querySequences.containsRow(route)
                && !deferredFailures.isDeferred(route)
                && LATE_REPORT.equals(route.getImpairment())) {
            failures.clearImpairment(route);
        }
    }

    void impairUnansweredRoutes(long nowNs) {
        recheckDeferredRoutes(false, nowNs);
        revokedRoutes.drainDue(nowNs, route -> {
            if (querySequences.containsRow(route)) {
                failures.failRoute(route, "a search needs the capacity of a broken route", nowNs);
            }
        });
        unansweredRoutes.drainDue(nowNs, route -> {
            if (querySequences.containsRow(route) && !route.isImpairedForAllPaths()) {
                failures.impairRoute(route, LATE_REPORT);
            }
        });
    }
}
