package io.bulkhead.controller.parent;

import io.bulkhead.controller.Environment;
import io.bulkhead.protocol.RouteCounters;
import io.bulkhead.routing.BoundaryTopology;
import java.util.Arrays;
import java.util.List;
import java.util.function.Predicate;

/**
 * Checks continuously that routes carry their packets, by comparing the counters of successive domains. Data packets
 * count as probes do, so it also catches a domain that forwards only probes. Idle routes are given probes to count.
 */
final class RouteMonitor implements RouteTable.Listener {
    /** Counts that arrive later than this are dropped. */
    private static final long COLLECTION_NS = 150 * Timing.MS;

    /** The pause between rounds, in which the packets that one has counted land, while any route is in doubt. */
    private static final long SHORT_PAUSE_NS = 40 * Timing.MS;

    private static final long QUIET_PAUSE_NS = 200 * Timing.MS;

    /** Counters wait during a storm, which needs the switches' time, but no domain can prolong that beyond this. */
    private static final long STORM_PAUSE_NS = 1_500 * Timing.MS;

    /** A route fails when this many packets are overdue, or one is missing in or next to a distrusted domain. */
    private static final int MIN_OVERDUE_COUNT = 3;

    private enum State {
        PAUSING,
        COLLECTING,
        ANALYZING
    }

    private final Environment environment;
    private final Children children;
    private final TrustRegistry trust;
    private final Deadlines deadlines;
    private final LossAttribution attribution;
    private final FailureHandler failures;
    private final CounterAnalysis analysis;

    /** By domain: the counters that it has sent in this round. */
    private final int[] counterCounts;

    private CounterAnalysis.Round round = new CounterAnalysis.Round();
    private List<CounterAnalysis.SilentObserver> silentObservers = List.of();
    private State state = State.PAUSING;
    private long stateStartNs;
    private long roundNumber;
    private int routeCount;
    private boolean hasDoubts;
    private long lossyRouteCount;

    RouteMonitor(
            Environment environment,
            BoundaryTopology topology,
            Children children,
            TrustRegistry trust,
            Deadlines deadlines,
            FailureHandler failures,
            LossAttribution attribution) {
        this.environment = environment;
        this.children = children;
        this.trust = trust;
        this.deadlines = deadlines;
        this.failures = failures;
        this.attribution = attribution;
        analysis = new CounterAnalysis(topology);
        counterCounts = new int[topology.getDomainCount()];
        stateStartNs = environment.getTimeNs();
    }

    long getLossyRouteCount() {
        return lossyRouteCount;
    }

    @Override
    public void onRouteAdded(Route route) {
        round.addedRoutes.add(route);
        routeCount++;
    }

    @Override
    public void onRouteRemoved(Route route) {
        round.removedRoutes.add(route);
        routeCount--;
    }

    @Override
    public void onRateChanged(Route route) {
        round.changedRoutes.add(route);
    }

    void onCounters(Child child, RouteCounters counters) {
        // No honest domain has many more counters than there are routes.
        if (state == State.COLLECTING
                && counters.getRound() == roundNumber
                && counterCounts[child.number] <= 4 * routeCount) {
            counterCounts[child.number] += 1 + counters.getRouteLabelsCount();
            round.counters.add(new CounterAnalysis.ChildCounters(child.number, counters));
        }
    }

    void advanceRound(boolean isStorm, long nowNs) {
        if (state == State.COLLECTING && nowNs - stateStartNs >= COLLECTION_NS + deadlines.getMedianLagNs()) {
            enterState(State.ANALYZING, nowNs);
            CounterAnalysis.Round closed = round;
            round = new CounterAnalysis.Round();
            environment.runOnWorker(() -> analysis.analyzeRound(closed), () -> applyFindings(closed));
        } else if (state == State.PAUSING
                && nowNs - stateStartNs >= getPauseNs(isStorm)
                && (routeCount > 0 || !round.removedRoutes.isEmpty())) {
            enterState(State.COLLECTING, nowNs);
            roundNumber++;
            Arrays.fill(counterCounts, 0);
            for (Child child : children.getAll()) {
                if (child.session != null) {
                    child.session.getOutbox().setCounterRound(roundNumber);
                }
            }
        }
    }

    private void enterState(State newState, long nowNs) {
        state = newState;
        stateStartNs = nowNs;
    }

    /** Congestion delays packets too, so it lengthens the pause. */
    private long getPauseNs(boolean isStorm) {
        if (isStorm && !trust.hasSuspect()) {
            return STORM_PAUSE_NS;
        }
        return (hasDoubts || trust.hasDistrusted() ? SHORT_PAUSE_NS : QUIET_PAUSE_NS) + deadlines.getMedianLagNs();
    }

    private void applyFindings(CounterAnalysis.Round closed) {
        // The pause began when the collection ended.
        state = State.PAUSING;
        long nowNs = environment.getTimeNs();
        hasDoubts = !closed.losses.isEmpty();
        silentObservers.forEach(silent -> silent.route().silentObserverIndex = -1);
        silentObservers = closed.silentObservers;
        silentObservers.forEach(silent -> silent.route().silentObserverIndex = silent.index());
        // Overdue packets first, since they may make a domain suspect. Waiting for them lets an honest domain report a
        // cut.
        failLossyRoutes(closed, found -> found.loss().overdueCount() >= MIN_OVERDUE_COUNT, nowNs);
        failLossyRoutes(closed, this::involvesDistrusted, nowNs);
        for (Route route : closed.idleRoutes) {
            Session source = children.findSession(route.getSourceDomain());
            if (source != null && route.isVerified && route.isInUse()) {
                source.getOutbox().addProbes(route.buildProbe(0));
            }
        }
    }

    private void failLossyRoutes(
            CounterAnalysis.Round closed, Predicate<CounterAnalysis.RouteLoss> isProven, long nowNs) {
        for (CounterAnalysis.RouteLoss found : closed.losses) {
            Route route = found.route();
            if (route.isVerified && route.isInUse() && isProven.test(found)) {
                lossyRouteCount++;
                attribution.recordLoss(
                        route, found.loss().fromIndex(), found.loss().toIndex(), nowNs);
                failures.failLossyRoute(
                        route, found.loss().fromIndex(), found.loss().toIndex(), nowNs);
            }
        }
    }

    private boolean involvesDistrusted(CounterAnalysis.RouteLoss found) {
        for (int index = found.loss().fromIndex(); index <= found.loss().toIndex(); index++) {
            if (trust.isDistrusted(found.route().domains[index])) {
                return true;
            }
        }
        return false;
    }
}
