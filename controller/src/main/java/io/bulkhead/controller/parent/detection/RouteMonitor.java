package io.bulkhead.controller.parent.detection;

import io.bulkhead.controller.Environment;
import io.bulkhead.controller.parent.child.Child;
import io.bulkhead.controller.parent.child.Children;
import io.bulkhead.controller.parent.child.Deadlines;
import io.bulkhead.controller.parent.child.Session;
import io.bulkhead.controller.parent.child.TrustRegistry;
import io.bulkhead.controller.parent.state.Route;
import io.bulkhead.controller.parent.state.RouteTable;
import io.bulkhead.controller.parent.state.Timing;
import io.bulkhead.controller.parent.update.FailureHandler;
import io.bulkhead.protocol.RouteCounters;
import io.bulkhead.routing.BoundaryTopology;
import java.util.BitSet;
import java.util.List;
import java.util.function.Predicate;

/**
 * Checks continuously that routes carry their packets, by comparing the counters of successive domains. Data packets
 * count as probes do, so it also catches a domain that forwards only probes. Idle routes are given probes to count.
 */
public final class RouteMonitor implements RouteTable.Listener {
    /** Counts that arrive later than this are dropped. */
    private static final long COLLECTION_NS = 150 * Timing.MS;

    /** The pause between rounds, in which the packets that one has counted land, while any route is in doubt. */
    private static final long SHORT_PAUSE_NS = 40 * Timing.MS;

    /** Otherwise the pause grows with the cost of a round. */
    private static final long MIN_QUIET_PAUSE_NS = 120 * Timing.MS;

    private static final long MAX_QUIET_PAUSE_NS = 250 * Timing.MS;

    private static final long QUIET_PAUSE_PER_ROUTE_NS = 5_000;

    /** Counters wait during a storm, which needs the switches' time, but no domain can prolong that beyond this. */
    private static final long STORM_PAUSE_NS = 2_000 * Timing.MS;

    /** One round in this many waits for its whole time, to learn how many counters each child has. */
    private static final int ROUNDS_PER_FULL_WAIT = 8;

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

    private final CounterCollection collection;
    private final StallFilter stalls;
    private final BlackholeEvacuator evacuator;

    private CounterAnalysis.Round round = new CounterAnalysis.Round();
    private List<CounterAnalysis.SilentObserver> silentObservers = List.of();
    private State state = State.PAUSING;
    private long stateStartNs;
    private long roundNumber;
    private int routeCount;
    private long previousStartNs;

    /** Those of the last round that have not failed their route. */
    private List<CounterAnalysis.RouteLoss> losses = List.of();

    private boolean hasDistrustedLoss;
    private boolean isStormRound;
    private long expeditedRoundNumber;
    private long lossyRouteCount;

    public RouteMonitor(
            Environment environment,
            BoundaryTopology topology,
            Children children,
            RouteTable routes,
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
        collection = new CounterCollection(children, topology.getDomainCount());
        stalls = new StallFilter(topology.getDomainCount());
        evacuator = new BlackholeEvacuator(topology, children, routes, trust, attribution, failures);
        stateStartNs = environment.getTimeNs();
        previousStartNs = stateStartNs;
    }

    public long getLossyRouteCount() {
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

    public void onCounters(Child child, RouteCounters counters) {
        if (state == State.COLLECTING
                && counters.getRound() == roundNumber
                && collection.admitCounters(child, counters, routeCount)) {
            round.counters.add(new CounterAnalysis.ChildCounters(child.number, counters));
        }
    }

    /** Starts the next round as soon as the packets of the last have landed, and returns its number. */
    public long expediteRound() {
        expeditedRoundNumber = roundNumber + 1;
        return expeditedRoundNumber;
    }

    public void advanceRound(boolean isStorm, long nowNs) {
        if (state == State.COLLECTING && isStorm && !isStormRound && !hasDistrustedLoss) {
            // The storm began after the request, and needs the time that the analysis would take.
            round.counters.clear();
            enterState(State.PAUSING, nowNs);
        } else if (state == State.COLLECTING && nowNs - stateStartNs >= COLLECTION_NS + deadlines.getMedianLagNs()) {
            collection.expectPresentCounts(routeCount);
            closeRound(nowNs);
        } else if (state == State.COLLECTING
                && (roundNumber % ROUNDS_PER_FULL_WAIT != 1 || !losses.isEmpty() || expeditedRoundNumber > roundNumber)
                && collection.isComplete(routeCount)) {
            closeRound(nowNs);
        } else if (state == State.PAUSING
                && nowNs - stateStartNs >= getPauseNs(isStorm)
                && (routeCount > 0 || !round.removedRoutes.isEmpty())) {
            enterState(State.COLLECTING, nowNs);
            isStormRound = isStorm;
            collection.requestCounters(++roundNumber);
        }
    }

    private void closeRound(long nowNs) {
        LossMeter.RoundTimes times =
                new LossMeter.RoundTimes(stateStartNs, previousStartNs, deadlines.getPacketCongestionNs());
        previousStartNs = stateStartNs;
        enterState(State.ANALYZING, nowNs);
        CounterAnalysis.Round closed = round;
        round = new CounterAnalysis.Round();
        children.getAll().forEach(child -> closed.unreachableDomains.set(child.number, child.hasUnreachableDomain()));
        environment.runOnWorker(() -> analysis.analyzeRound(closed, times), () -> applyFindings(closed));
    }

    private void enterState(State newState, long nowNs) {
        state = newState;
        stateStartNs = nowNs;
    }

    /** Congestion delays packets too, so it lengthens the pause. */
    private long getPauseNs(boolean isStorm) {
        if (expeditedRoundNumber > roundNumber) {
            return SHORT_PAUSE_NS + deadlines.getMedianLagNs();
        }
        if (isStorm && !hasDistrustedLoss) {
            return STORM_PAUSE_NS;
        }
        long quietPauseNs = Math.min(MAX_QUIET_PAUSE_NS, MIN_QUIET_PAUSE_NS + routeCount * QUIET_PAUSE_PER_ROUTE_NS);
        return (losses.isEmpty() ? quietPauseNs : SHORT_PAUSE_NS) + deadlines.getExcessLagNs();
    }

    private void applyFindings(CounterAnalysis.Round closed) {
        // The pause began when the collection ended.
        state = State.PAUSING;
        long nowNs = environment.getTimeNs();

        silentObservers.forEach(silent -> silent.route().setSilentObserverIndex(-1));
        silentObservers = closed.silentObservers;
        silentObservers.forEach(silent -> silent.route().setSilentObserverIndex(silent.index()));
        // An honest domain has reported a cut by the time that its packets are overdue.
        closed.losses.removeIf(
                found -> !found.route().isVerified() || !found.route().isInUse());
        discardStallLosses(closed, nowNs);
        lossyRouteCount += evacuator.evacuateBlackholes(closed, nowNs);
        // Confirmed losses first, since they may make a domain suspect.
        failLossyRoutes(closed, found -> found.loss().certainty() == LossMeter.Certainty.CONFIRMED, nowNs);
        failLossyRoutes(closed, found -> found.isOverdue() && spansDistrusted(found), nowNs);
        closed.losses.removeIf(found -> !found.route().isInUse());
        losses.forEach(found -> found.route().setHasLoss(false));
        losses = closed.losses;
        losses.forEach(found -> found.route().setHasLoss(true));
        closed.reachedRoutes.forEach(route -> route.setReached(true));
        hasDistrustedLoss = closed.losses.stream().anyMatch(this::spansDistrusted);
        for (Route route : closed.idleRoutes) {
            Session source = children.findSession(route.getSourceDomain());
            if (source != null && route.isVerified() && route.isInUse()) {
                source.getOutbox().addProbes(route.issueProbe(0, nowNs));
            }
        }
    }

    private void discardStallLosses(CounterAnalysis.Round closed, long nowNs) {
        Predicate<CounterAnalysis.RouteLoss> isUnexplained = found -> found.isOverdue()
                && !spansDistrusted(found)
                && !found.spansTransitDomain(closed.unreachableDomains::get);
        List<CounterAnalysis.RouteLoss> unexplained =
                closed.losses.stream().filter(isUnexplained).toList();
        if (stalls.detectStall(unexplained, nowNs)) {
            // As after a change of their rates, the routes' counters are compared anew.
            unexplained.forEach(found -> round.changedRoutes.add(found.route()));
            closed.losses.removeIf(isUnexplained);
        }
    }

    private void failLossyRoutes(
            CounterAnalysis.Round closed, Predicate<CounterAnalysis.RouteLoss> isProven, long nowNs) {
        for (CounterAnalysis.RouteLoss found : closed.losses) {
            if (found.route().isInUse() && isProven.test(found)) {
                lossyRouteCount++;
                failLossyRoute(found, closed.unreachableDomains, nowNs);
            }
        }
    }

    private void failLossyRoute(CounterAnalysis.RouteLoss found, BitSet unreachableDomains, long nowNs) {
        LossMeter.Loss loss = found.loss();
        // A domain that cannot report its cuts explains the loss, and gets no new path anyway.
        if (found.spansTransitDomain(domain -> unreachableDomains.get(domain) && !isLiveRegion(domain))) {
            failures.failRoute(found.route(), nowNs);
        } else {
            attribution.recordLoss(found.route(), loss.fromIndex(), loss.toIndex(), nowNs);
            attribution.reportToRegions(found.route(), loss.fromIndex(), loss.toIndex());
            failures.failLossyRoute(found.route(), loss.fromIndex(), loss.toIndex(), nowNs);
        }
    }

    private boolean spansDistrusted(CounterAnalysis.RouteLoss found) {
        return found.spansTransitDomain(trust.getBarred()::get);
    }

    /** Its word about its domains must not excuse it. */
    private boolean isLiveRegion(int domain) {
        Child child = children.getChild(domain);
        return child.isRegion && child.getSession() != null;
    }
}
