package io.bulkhead.controller.parent;

import io.bulkhead.protocol.RouteCounters;
import io.bulkhead.routing.BoundaryTopology;
import java.util.ArrayList;

/**
 * Checks continuously that routes carry their packets, by comparing the counters of successive domains. Data packets
 * count as probes do, so it also catches a domain that forwards only probes. Idle routes are given probes to count.
 */
final class RouteMonitor {
    private static final long ROUND_INTERVAL_NS = 200 * Timing.MS;

    /** Counts that arrive later than this are dropped, so that their packets have landed before the next round. */
    private static final long COLLECTION_NS = 150 * Timing.MS;

    private static final int IDLE_ROUNDS_PER_PROBE = 25;

    /** Counters wait during a storm, which needs the switches' time, but no domain can prolong that beyond this. */
    private static final long MAX_PAUSE_NS = 1_000 * Timing.MS;

    /** A route fails when it has lost this many packets, or one in or next to a suspect domain. */
    private static final int MIN_LOST_COUNT = 3;

    /** And when that is at least one in this many of those sent, which no noisy link reaches. */
    private static final int MAX_SENT_PER_LOST = 8;

    private final BoundaryTopology topology;
    private final RouteTable routes;
    private final Children children;
    private final TrustRegistry trust;
    private final LossAttribution attribution;
    private final FailureHandler failures;
    private final Deadlines deadlines;
    private long round;
    private long phaseStartNs;
    private boolean isCollecting;
    private long lossyRouteCount;

    RouteMonitor(
            BoundaryTopology topology,
            RouteTable routes,
            Children children,
            TrustRegistry trust,
            LossAttribution attribution,
            FailureHandler failures,
            Deadlines deadlines,
            long nowNs) {
        this.deadlines = deadlines;
        this.topology = topology;
        this.routes = routes;
        this.children = children;
        this.trust = trust;
        this.attribution = attribution;
        this.failures = failures;
        phaseStartNs = nowNs;
    }

    long getLossyRouteCount() {
        return lossyRouteCount;
    }

    /** A child can speak only for its own counters: the hop or exit that it names must be its own. */
    void onCounters(Child child, RouteCounters counters) {
        if (!isCollecting || counters.getRound() != round) {
            return;
        }
        int count = Math.min(
                counters.getRouteLabelsCount(), Math.min(counters.getPortsCount(), counters.getPacketCountsCount()));
        for (int index = 0; index < count; index++) {
            Route route = routes.findRoute(counters.getRouteLabels(index));
            int exit = topology.findExit(child.number, counters.getPorts(index));
            if (route == null || exit < 0) {
                continue;
            }
            int entryIndex = route.findLinkIndex(exit ^ 1);
            boolean isExit = route.links[0] == exit;
            // A route that returns by the link that it left by has two counters under one name.
            if (isExit != entryIndex >= 0) {
                if (route.lossMeter == null) {
                    route.lossMeter = new LossMeter(route.domains.length);
                    route.lossMeter.idleRoundCount = route.label % IDLE_ROUNDS_PER_PROBE;
                }
                route.lossMeter.recordCount(entryIndex + 1, counters.getPacketCounts(index));
            }
        }
    }

    void advanceRound(boolean isBusy, long nowNs) {
        long pauseNs = isBusy ? MAX_PAUSE_NS : ROUND_INTERVAL_NS - COLLECTION_NS;
        if (isCollecting && nowNs - phaseStartNs >= COLLECTION_NS) {
            isCollecting = false;
            phaseStartNs = nowNs;
            for (Route route : new ArrayList<>(routes.getRoutes())) {
                if (route.lossMeter != null) {
                    checkRoute(route, route.lossMeter, nowNs);
                }
            }
        } else if (!isCollecting
                && nowNs - phaseStartNs >= pauseNs + deadlines.getCongestionNs()
                && !routes.getRoutes().isEmpty()) {
            isCollecting = true;
            phaseStartNs = nowNs;
            round++;
            for (Child child : children.getAll()) {
                if (child.session != null) {
                    child.session.getOutbox().setCounterRound(round);
                }
            }
        }
    }

    private void checkRoute(Route route, LossMeter meter, long nowNs) {
        LossMeter.Loss loss = meter.closeRound();
        if (!route.isVerified) {
            return;
        }
        if (loss != null && loss.lostCount() * MAX_SENT_PER_LOST >= loss.sentCount()) {
            // The wait for overdue packets also lets an honest domain report a cut by itself.
            if (loss.overdueCount() >= MIN_LOST_COUNT || involvesSuspect(route, loss)) {
                lossyRouteCount++;
                attribution.recordLoss(route, loss.fromIndex(), loss.toIndex(), nowNs);
                failures.failLossyRoute(route, loss.fromIndex(), loss.toIndex(), nowNs);
                return;
            }
            meter.idleRoundCount = IDLE_ROUNDS_PER_PROBE;
        }
        Session source = children.findSession(route.getSourceDomain());
        if (meter.idleRoundCount >= IDLE_ROUNDS_PER_PROBE && source != null) {
            meter.idleRoundCount = 0;
            source.getOutbox().addProbes(route.buildProbe(0));
        }
    }

    private boolean involvesSuspect(Route route, LossMeter.Loss loss) {
        for (int index = loss.fromIndex(); index <= loss.toIndex(); index++) {
            if (trust.isSuspect(route.domains[index])) {
                return true;
            }
        }
        return false;
    }
}
