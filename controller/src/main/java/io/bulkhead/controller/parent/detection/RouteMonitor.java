package io.bulkhead.controller.parent.detection;

import io.bulkhead.controller.Environment;
import io.bulkhead.controller.parent.child.AbstractNetwork;
import io.bulkhead.controller.parent.child.Child;
import io.bulkhead.controller.parent.child.Children;
import io.bulkhead.controller.parent.child.Session;
import io.bulkhead.controller.parent.child.TrustRegistry;
import io.bulkhead.controller.parent.state.Route;
import io.bulkhead.controller.parent.state.RouteTable;
import io.bulkhead.controller.parent.state.Timing;
import io.bulkhead.controller.parent.update.FailureHandler;
import io.bulkhead.controller.parent.update.HealthTracker;
import io.bulkhead.protocol.CounterRequest;
import io.bulkhead.protocol.ImpairedRoute;
import io.bulkhead.protocol.Report;
import io.bulkhead.protocol.RouteCounters;
import io.bulkhead.routing.BoundaryTopology;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.stream.IntStream;

/**
 * Checks continuously that routes carry their packets, by comparing the counters of successive domains. Data packets
 * count as probes do, so it also catches a domain that forwards only probes. Idle routes are given probes to count.
 *
 * <p>Periodic sweeps read all counters, and {@link CounterAnalysis} screens them. {@link RouteChecks} proves or dismisses
 * what that finds, with reads of single routes. Only a worker that is a second behind changes the schedule, and no child's
 * answer waits for another's.
 */
public final class RouteMonitor implements RouteTable.Listener {
    /** For sentinels, for routes that await their first probe, and for the sweeps of a small network. */
    private static final long POLL_INTERVAL_NS = 200 * Timing.MS;

    /** Keeps sweeps to 20,000 routes a second, until that many routes exist. */
    private static final long SWEEP_INTERVAL_PER_ROUTE_NS = 50_000;

    private static final long MAX_SWEEP_INTERVAL_NS = 1_000 * Timing.MS;

    /** A batch of at most this many counters takes less time than its handover to a worker. */
    private static final int MAX_INLINE_COUNTER_COUNT = 2_000;

    /** The sweep's answers come in over several steps, and are cheaper to screen together. */
    private static final long WORKER_DELAY_NS = 40 * Timing.MS;

    /** A route's first probes may race its installation. */
    private static final int MIN_UNANSWERED_PROBE_COUNT = 3;

    /** A probe has 0.5 kbit, so those of an idle route use at most an eighth of its rate. */
    private static final long IDLE_PROBE_INTERVAL_AT_1_KBPS_NS = 4_000 * Timing.MS;

    private final Environment environment;
    private final BoundaryTopology topology;
    private final AbstractNetwork network;
    private final Children children;
    private final RouteTable routes;
    private final TrustRegistry trust;
    private final HealthTracker health;
    private final CounterRounds rounds;
    private final CounterAnalysis analysis;
    private final RouteChecks checks;
    private final BlackholeDetector blackholes;
    private final TransitShutdown shutdown;
    private final Sentinels sentinels;
    private final ReportedImpairments reportedImpairments;
    private final DisputedFailures disputes;
    private final TransitProbes transitProbes;
    private final List<Route> unverifiedRoutes = new ArrayList<>();

    /** By directed link: the latest poll at which a route awaited a probe that the link's port could not send. */
    private final long[] exitUnavailableTimesNs;

    private CounterAnalysis.Batch batch = new CounterAnalysis.Batch();
    private boolean isAnalyzing;
    private boolean isSweepOpen;

    private int routeCount;
    private long polledNs;
    private long sentinelsPolledNs;
    private long sweepStartNs;
    private long sweepEndNs;

    /** When the open batch last needed no worker. */
    private long smallBatchNs;

    public RouteMonitor(
            Environment environment,
            BoundaryTopology topology,
            AbstractNetwork network,
            Children children,
            RouteTable routes,
            TrustRegistry trust,
            FailureHandler failures,
            HealthTracker health,
            LossAttribution attribution) {
        this.health = health;
        this.environment = environment;
        this.topology = topology;
        this.network = network;
        this.children = children;
        this.routes = routes;
        this.trust = trust;
        long nowNs = environment.getTimeNs();
        rounds = new CounterRounds(topology, children, environment.getLog().getTerm(), environment.getRandom());
        exitUnavailableTimesNs = new long[topology.getDirectedLinkCount()];
        Arrays.fill(exitUnavailableTimesNs, CounterRounds.NEVER_NS);
        analysis = new CounterAnalysis(topology);
        checks = new RouteChecks(environment, topology, children, trust, rounds, failures, attribution);
        shutdown = new TransitShutdown(children, routes, trust, failures);
        blackholes = new BlackholeDetector(topology, children, routes, trust, shutdown, checks, rounds);
        sentinels = new Sentinels(
                topology,
                rounds,
                (screen, sign, fromIndex, toIndex) -> blackholes.onSign(screen.route, sign, fromIndex, toIndex));
        reportedImpairments = new ReportedImpairments(failures);
        disputes = new DisputedFailures(environment, children, trust, failures);
        transitProbes = new TransitProbes(environment, children, routes, checks);
        polledNs = nowNs;
        sentinelsPolledNs = nowNs;
        sweepStartNs = nowNs;
        sweepEndNs = nowNs;
        smallBatchNs = nowNs;
    }

    /** Requires the routes' findings to be restored. */
    public void adoptImpairments() {
        for (Route route : routes.getRoutes()) {
            if (route.isImpairedForAllPaths()
                    && !reportedImpairments.tryAdoptImpairment(route, children, environment.getTimeNs())) {
                checks.adoptImpairment(route, Objects.requireNonNull(route.getImpairment()));
            }
        }
    }

    public long getLossyRouteCount() {
        return checks.getLossyRouteCount() + shutdown.getShutRouteCount();
    }

    public int getActiveCheckCount() {
        return checks.getActiveCount();
    }

    /** Returns whether this step has told sources of a blackhole, which no other work should delay. */
    public boolean hasUrgentCommands(long nowNs) {
        return shutdown.hasNewBlackhole(nowNs);
    }

    public long getCheckCount() {
        return checks.getMeasurementCount();
    }

    @Override
    public void onRouteAdded(Route route) {
        batch.routeChanges.add(new CounterAnalysis.RouteChange(route, true));
        unverifiedRoutes.add(route);
        shutdown.onRouteAdded(route);
        routeCount++;
    }

    @Override
    public void onRouteRemoved(Route route) {
        batch.routeChanges.add(new CounterAnalysis.RouteChange(route, false));
        checks.removeRoute(route);
        routeCount--;
    }

    /**
     * Returns false, and probes the route first, if a domain that is quarantined for its misbehavior reports the failure
     * of another's working route. The source reports a real failure too, and sooner.
     */
    public boolean acceptFailureReport(Child child, Route route, long nowNs) {
        if (child.isRegion
                || !trust.hasMisbehaved(child.number)
                || !route.isVerified()
                || route.getSourceDomain() == child.number) {
            return true;
        }
        return !disputes.disputeFailure(route, nowNs);
    }

    /** Looks for the cuts that {@code child} does not report. */
    public void probeRoutesThrough(Child child, long nowNs) {
        transitProbes.probeRoutesThrough(child, nowNs);
    }

    public void onSecretProbeReceived(Child child, long nonce, long nowNs) {
        checks.onProbeReceived(child, nonce, nowNs);
    }

    public void handleReport(Child child, Report report, long nowNs) {
        for (int index = 0; index < report.getReceivedProbesCount(); index++) {
            disputes.onProbeReceived(child, report.getReceivedProbes(index));
            transitProbes.onProbeReceived(report.getReceivedProbes(index));
        }

        for (ImpairedRoute impaired : report.getImpairedRoutesList()) {
            Route route = routes.findRoute(impaired.getRouteLabel());
            if (route != null) {
                reportedImpairments.addReport(child, route, impaired.getCause(), nowNs);
                // A region cannot probe a route that starts outside it, and sees the end of a loss only in packets.
                if (child.isRegion && route.findDomainIndex(child.number) > 0) {
                    checks.checkRoute(route, true, nowNs);
                }
            }
        }
    }

    public void handleCounters(Child child, RouteCounters counters, long nowNs) {
        if (!rounds.admitAnswer(child, counters, nowNs)) {
            return;
        }
        long startNs = rounds.getStartNs(counters.getRound());
        long asOfNs = Math.min(startNs, rounds.getStartNs(counters.getAsOfRound()));
        checks.onCounters(child, counters, asOfNs, nowNs);
        if (asOfNs != CounterRounds.NEVER_NS && rounds.isPeriodic(counters.getRound())) {
            CounterAnalysis.ChildCounters dated = new CounterAnalysis.ChildCounters(
                    child.number, counters, startNs - asOfNs, rounds.measureLatenessNs(child.number, startNs, nowNs));
            sentinels.screenCounters(dated);
            batch.counters.add(dated);
            batch.counterCount += counters.getRouteLabelsCount();
        }
    }

    /** Adds the request of a region's parent to the next round, and returns that round's number. */
    public long relayRequest(CounterRequest request) {
        if (request.getIsSweep()) {
            // The later time keeps the region from adding a sweep of its own just before the parent's next.
            startSweep(environment.getTimeNs() + POLL_INTERVAL_NS);
        }
        for (int index = 0; index < Math.min(request.getRouteLabelsCount(), request.getProbeCountsCount()); index++) {
            Route route = routes.findRoute(request.getRouteLabels(index));
            if (route != null) {
                route.raiseProbeCount(request.getProbeCounts(index), environment.getTimeNs());
                rounds.requestCounters(route, request.getIsUrgent());
            }
        }
        if (request.getPingsSwitches()) {
            children.getAll().forEach(child -> rounds.forcePing(child.number, environment.getTimeNs()));
        }
        return rounds.getNextRound();
    }

    /** Returns whether this leader started {@code round}, and still has its start time. */
    public boolean isRecentRound(long round) {
        return rounds.getStartNs(round) != CounterRounds.NEVER_NS;
    }

    /** A sweep that is due waits for {@code sweepDelayNs} more. */
    public void advanceRound(long sweepDelayNs, long nowNs) {
        if (nowNs - polledNs >= POLL_INTERVAL_NS) {
            polledNs = nowNs;
            pollCounters(sweepDelayNs, nowNs);
            reportedImpairments.clearExpired(nowNs);
            disputes.endOverdueDisputes(nowNs);
        }
        analyzeCounters(nowNs);
        transitProbes.checkSilentRoutes(nowNs);
        checks.advanceChecks(blackholes, nowNs);
        checks.applyFindings(nowNs);
        blackholes.applyFindings(nowNs);
        sendRequests(nowNs);
    }

    /** Replaces {@link #advanceRound} while the update engine is suspended. Checks go on, and their findings wait. */
    public void advanceMeasurements(long nowNs) {
        if (nowNs - sentinelsPolledNs >= POLL_INTERVAL_NS) {
            pollSentinels(nowNs);
        }
        checks.advanceChecks(blackholes, nowNs);
        sendRequests(nowNs);
    }

    private void sendRequests(long nowNs) {
        blackholes.advanceSurveys(nowNs);
        rounds.sendRequests(routeCount, nowNs);
    }

    private void pollSentinels(long nowNs) {
        sentinelsPolledNs = nowNs;
        sentinels.pollCounters(blackholes.getReferenceLists());
    }

    private void pollCounters(long sweepDelayNs, long nowNs) {
        rounds.measureSharedStall(nowNs);
        if (isSweepOpen) {
            isSweepOpen = false;
            batch.sweepIntervalNs += nowNs - sweepEndNs;
            batch.counterCount += routeCount;
            sweepEndNs = nowNs;
            children.getAll()
                    .forEach(child -> batch.unreachableDomains.set(child.number, child.hasUnreachableDomain()));
        }
        // Otherwise each batch would be larger than the last, once the worker needs longer for a sweep than its
        // interval.
        boolean isWorkerBehind = isAnalyzing && batch.sweepIntervalNs >= MAX_SWEEP_INTERVAL_NS;
        if (routeCount > 0
                && !isWorkerBehind
                && nowNs - sweepStartNs - sweepDelayNs
                        >= Math.min(
                                MAX_SWEEP_INTERVAL_NS,
                                routeCount * SWEEP_INTERVAL_PER_ROUTE_NS + POLL_INTERVAL_NS / 2)) {
            startSweep(nowNs);
        }
        pollSentinels(nowNs);
        // Their counters show where the probes stop.
        unverifiedRoutes.removeIf(route -> (route.isVerified() && !route.isProbeAwaited()) || route.isRemoved());
        for (Route route : unverifiedRoutes) {
            if (route.links.length > 0 && !network.canSendFrames(route.links[0])) {
                exitUnavailableTimesNs[route.links[0]] = nowNs;
            }
            // A region counts at its entry, and locates a later loss by its own counters.
            boolean mayBeLost = !route.isReached() || topology.isRegion(route.domains[route.links.length]);
            if (route.getProbeCount() >= MIN_UNANSWERED_PROBE_COUNT && mayBeLost) {
                rounds.requestCounters(route, false);
                requestPings(route, nowNs);
            }
        }
    }

    /** A ping costs each switch two messages, so a new route gets none until a domain has observed its probes. */
    private void requestPings(Route route, long nowNs) {
        if (route.isVerified() || route.getSilentObserverIndex() > 1) {
            streamSendingDomains(route).forEach(domain -> rounds.requestPing(domain, nowNs));
        }
    }

    private void startSweep(long nowNs) {
        sweepStartNs = nowNs;
        isSweepOpen = true;
        rounds.requestSweep();
    }

    private void analyzeCounters(long nowNs) {
        int itemCount = batch.counterCount + batch.routeChanges.size();
        boolean isInline = itemCount <= MAX_INLINE_COUNTER_COUNT;
        smallBatchNs = isInline ? nowNs : smallBatchNs;
        if (isAnalyzing || itemCount == 0 || (!isInline && nowNs - smallBatchNs < WORKER_DELAY_NS)) {
            return;
        }
        CounterAnalysis.Batch closed = batch;
        batch = new CounterAnalysis.Batch();
        if (isInline) {
            analysis.analyzeBatch(closed);
            applyFindings(closed);
        } else {
            isAnalyzing = true;
            smallBatchNs = nowNs;
            environment.runOnWorker(() -> analysis.analyzeBatch(closed), () -> applyFindings(closed));
        }
    }

    /** The count proves nothing unless the source could send the probes before it, and no queue still holds them. */
    private void recordZeroCount(Route route, long countNs) {
        boolean wasExitAvailable =
                route.links.length == 0 || exitUnavailableTimesNs[route.links[0]] + 3 * POLL_INTERVAL_NS < countNs;
        if (wasExitAvailable
                && streamSendingDomains(route)
                        .allMatch(domain ->
                                rounds.findResponsiveSinceNs(domain, countNs) + 4 * POLL_INTERVAL_NS > countNs)) {
            route.setUnreachedNs(countNs);
        }
    }

    /** Returns the source, and the other domains that a packet leaves before the route's last counter. */
    private IntStream streamSendingDomains(Route route) {
        return route.links.length == 0
                ? IntStream.of(route.getSourceDomain())
                : Arrays.stream(Observers.listQueueingDomains(children, route, 0, route.links.length));
    }

    /** The group above may prove the loss before this one does, and its next attempt needs the location. */
    private void locateSilence(Route route, int observerIndex) {
        if (route.domains[observerIndex - 1] != topology.getOutsideDomain()) {
            routes.locateFault(route, observerIndex - 1, observerIndex);
        }
    }

    private void applyFindings(CounterAnalysis.Batch closed) {
        isAnalyzing = false;
        long nowNs = environment.getTimeNs();
        for (CounterAnalysis.Progress progress : closed.progress) {
            progress.route().setReached(progress.isReached());
            if (progress.unreachedRound() != 0) {
                recordZeroCount(progress.route(), rounds.getStartNs(progress.unreachedRound()));
            }
            progress.route().setSilentObserverIndex(progress.silentObserverIndex());
            if (progress.silentObserverIndex() > 0 && progress.route().getProbeCount() >= MIN_UNANSWERED_PROBE_COUNT) {
                locateSilence(progress.route(), progress.silentObserverIndex());
                requestPings(progress.route(), nowNs);
            }
        }
        closed.anomalies.stream()
                .filter(anomaly -> anomaly.isSilent() && anomaly.toIndex() == anomaly.fromIndex() + 1)
                .forEach(anomaly -> locateSilence(anomaly.route(), anomaly.toIndex()));
        // The group above sees more between two visits of an inherited route, and would take this one's probes for
        // data.
        closed.anomalies.removeIf(
                anomaly -> Arrays.stream(anomaly.route().domains, anomaly.fromIndex(), anomaly.toIndex())
                        .anyMatch(domain -> domain == topology.getOutsideDomain()));
        closed.anomalies.forEach(anomaly -> checks.checkRoute(anomaly.route(), anomaly.isSilent(), nowNs));
        closed.observations.forEach(
                (route, isObserved) -> health.setMeasurement(route, route.getMeasurement(), !isObserved));
        closed.lossesPpm.forEach((route, lossPpm) -> health.setMeasurement(
                route, route.getMeasurement().toBuilder().setLossPpm(lossPpm).build(), route.isUnobserved()));
        if (closed.sweepIntervalNs > 0) {
            blackholes.setReferences(closed.references);
        }
        for (Route route : closed.idleRoutes) {
            Session source = children.findSession(route.getSourceDomain());
            if (source != null
                    && route.isVerified()
                    && route.isInUse()
                    && !checks.hasActiveCheck(route)
                    && route.getProbedNs()
                            <= nowNs - IDLE_PROBE_INTERVAL_AT_1_KBPS_NS / Math.max(1, route.getRateKbps())) {
                source.getOutbox().addProbes(route.issueProbe(0, nowNs));
            }
        }
    }
}
