package io.bulkhead.controller.parent.detection;

import com.google.common.collect.Iterables;
import com.google.common.math.LongMath;
import com.google.common.primitives.Longs;
import io.bulkhead.controller.Environment;
import io.bulkhead.controller.parent.child.Child;
import io.bulkhead.controller.parent.child.Children;
import io.bulkhead.controller.parent.child.Session;
import io.bulkhead.controller.parent.child.TrustRegistry;
import io.bulkhead.controller.parent.state.Impairment;
import io.bulkhead.controller.parent.state.Path;
import io.bulkhead.controller.parent.state.Route;
import io.bulkhead.controller.parent.state.RouteTable;
import io.bulkhead.controller.parent.state.Timing;
import io.bulkhead.controller.parent.update.FailureHandler;
import io.bulkhead.controller.parent.update.HealthTracker;
import io.bulkhead.protocol.ClockMarker;
import io.bulkhead.protocol.FlowHealth;
import io.bulkhead.protocol.ReplicaTime;
import io.bulkhead.protocol.Report;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.objects.ObjectLinkedOpenHashSet;
import java.math.RoundingMode;
import java.util.Arrays;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Measures the routes in use, a few at a time, to find latencies that are false but physically possible.
 *
 * <p>The source sends a probe, and then pings its exit switch. Once that has answered, the destination pings its own
 * switch. The time from that answer to the probe's arrival, on the destination's clock, is an estimate from below: a slow
 * control channel can only lower it, and the time that the top group took to pass the marker on is added.
 * Queues raise it, but unlike distance
 * they vary, so the lower quartile of many samples counts, less a multiple of their spread.
 *
 * <p>Adding half of the markers' round trip gives an estimate that may be too high. It goes to {@link LatencyEstimates}.
 */
public final class LatencyAuditor {
    /** With the interval, these two limit the cost to 256 probes a second, whatever the number of routes. */
    private static final int MAX_AUDIT_COUNT = 16;

    private static final int SCREENED_ROUTES_PER_INTERVAL = 48;

    private static final long PROBE_INTERVAL_NS = 250 * Timing.MS;
    private static final long MIN_PASS_INTERVAL_NS = 5_000 * Timing.MS;
    private static final int SAMPLE_COUNT = 24;

    /** Lost probes are a matter for {@link RouteMonitor}. */
    private static final int MAX_PROBE_COUNT = 2 * SAMPLE_COUNT;

    /** That monitor counts a packet as lost before this. */
    private static final long SAMPLE_TIMEOUT_NS = 3_000 * Timing.MS;

    private static final long MAX_UNANSWERED_COUNT = SAMPLE_TIMEOUT_NS / PROBE_INTERVAL_NS;

    /** For the switches' and controllers' handling of the fastest probe. */
    private static final long TOLERANCE_NS = 2 * Timing.MS;

    /** Delays that 30 queues add have a lower quartile of less than this many interquartile ranges. */
    private static final int SPREAD_MULTIPLE = 4;

    /** Queues drain, so a delay that lasts for this many consecutive audits, or 24 s, counts whatever its spread. */
    static final int SERIES_AUDIT_COUNT = 4;

    /** An audit's floor is its lower quartile less this, for the scheduling delays of busy machines, which can last. */
    private static final long FLOOR_TOLERANCE_NS = 10 * Timing.MS;

    private static final FlowHealth SLOW_HEALTH = FlowHealth.newBuilder()
            .setLevel(FlowHealth.Level.DEGRADED)
            .setCause(FlowHealth.Cause.LATENCY_EXCEEDED)
            .build();

    static final long NS_PER_US = 1_000;
    private static final int MAX_REPLICA_COUNT = 4;

    private static final class Audit {
        final Route route;
        final LongArrayList delaysNs = new LongArrayList();

        /** See {@link Sample#getCompensatedDelayNs}. */
        final LongArrayList compensatedDelaysNs = new LongArrayList();

        int probeCount;

        Audit(Route route) {
            this.route = route;
        }

        long getQuartileNs(int quartile) {
            return computeQuartile(delaysNs, quartile);
        }

        long getEstimateNs(int quartile) {
            return Math.max(getQuartileNs(quartile), computeQuartile(compensatedDelaysNs, quartile)) - TOLERANCE_NS;
        }

        long getControlDelayNs() {
            return computeQuartile(compensatedDelaysNs, 1) - getQuartileNs(1);
        }

        private static long computeQuartile(LongArrayList values, int quartile) {
            values.sort(null);
            return values.getLong(quartile * values.size() / 4);
        }
    }

    /** One probe and its markers. The times are on the clock of {@code destination}. */
    private static final class Sample {
        final Route route;

        /** Null for the single sample that decides whether the route needs an audit. */
        final @Nullable Audit audit;

        final Session destination;
        final long startNs;
        long sourceMarkerNonce;
        long uncorrectedMarkerNonce;

        /** Of both markers together, on this controller's clock, without the time for which the last report was held back. */
        long markerRoundTripNs;

        @Nullable
        Long probeTimeNs;

        @Nullable
        Long markerTimeNs;

        /** Without the correction for the time that the top group took. */
        @Nullable
        Long uncorrectedMarkerTimeNs;

        Sample(Route route, @Nullable Audit audit, Session destination, long startNs) {
            this.route = route;
            this.audit = audit;
            this.destination = destination;
            this.startNs = startNs;
        }

        /** Returns a lower bound of the latency if each control connection is as slow in one direction as in the other. */
        long getCompensatedDelayNs(long arrivalNs, long markerNs) {
            return limitDelay(arrivalNs - markerNs) + Math.max(0, markerRoundTripNs) / 2;
        }
    }

    private final Environment environment;
    private final RouteTable routes;
    private final Children children;
    private final FailureHandler failures;
    private final TrustRegistry trust;
    private final FindingTracker findings;
    private final DelayAttribution attribution;
    private final LatencyEstimates estimates;
    private final ObjectLinkedOpenHashSet<Route> waitingRoutes = new ObjectLinkedOpenHashSet<>();
    private final Map<Route, Audit> audits = new LinkedHashMap<>();
    private final Map<Long, Sample> samplesByProbe = new LinkedHashMap<>();

    /** Each marker has a new nonce, so that no domain can report one early. */
    private final Map<Long, Sample> samplesByMarker = new LinkedHashMap<>();

    /** The floors of a route's latest audits, since it was last found fast. */
    private final Map<Route, LongArrayList> floorsNsByRoute = new LinkedHashMap<>();

    /** The control delay of the audit that impaired the route. */
    private final Map<Route, Long> controlDelaysNsByRoute = new LinkedHashMap<>();

    private AuditPass pass;
    private long probedNs;
    private long passStartNs;
    private long slowRouteCount;

    public LatencyAuditor(
            Environment environment,
            RouteTable routes,
            Children children,
            FailureHandler failures,
            TrustRegistry trust,
            FindingTracker findings,
            HealthTracker health) {
        estimates = new LatencyEstimates(health);
        this.findings = findings;
        this.environment = environment;
        this.routes = routes;
        this.children = children;
        this.failures = failures;
        this.trust = trust;
        attribution = new DelayAttribution(trust, children);
        probedNs = environment.getTimeNs();
        passStartNs = probedNs;
        pass = new AuditPass(routes, List.of(), environment.getRandom());
    }

    public long getSlowRouteCount() {
        return slowRouteCount;
    }

    public void onProbeReceived(Child child, long nonce, long childTimeNs) {
        Sample sample = samplesByProbe.remove(nonce);
        if (sample != null && sample.destination == child.getSession()) {
            sample.probeTimeNs = childTimeNs;
            completeSample(sample);
        }
    }

    public static long getProbeWaitNs(Report report, int index) {
        return index < report.getProbeWaitsUsCount()
                ? Integer.toUnsignedLong(report.getProbeWaitsUs(index)) * NS_PER_US
                : 0;
    }

    public void onMarkerReceived(Child child, long nonce, long childTimeNs, long waitNs, List<ReplicaTime> sentBefore) {
        Sample sample = samplesByMarker.get(nonce);
        if (sample == null) {
            return;
        }
        if (nonce == sample.sourceMarkerNonce) {
            if (child.number == sample.route.getSourceDomain()) {
                samplesByMarker.remove(nonce);
                addMarker(sample, sample.destination)
                        .setEndpoint(sample.route.getRecord().getEndpoint())
                        .addAllSentBefore(Iterables.limit(sentBefore, MAX_REPLICA_COUNT));
                if (!sentBefore.isEmpty()) {
                    sample.uncorrectedMarkerNonce = addMarker(sample, sample.destination)
                            .setEndpoint(sample.route.getRecord().getEndpoint())
                            .getNonce();
                }
            }
        } else if (sample.destination == child.getSession()) {
            samplesByMarker.remove(nonce);
            if (nonce != sample.uncorrectedMarkerNonce) {
                sample.markerTimeNs = childTimeNs;
            }
            if (nonce == sample.uncorrectedMarkerNonce || sample.uncorrectedMarkerNonce == 0) {
                sample.uncorrectedMarkerTimeNs = childTimeNs;
                sample.markerRoundTripNs = environment.getTimeNs() - sample.startNs - waitNs;
            }
            completeSample(sample);
        }
    }

    private static long limitDelay(long delayNs) {
        return Longs.constrainToRange(delayNs, -SAMPLE_TIMEOUT_NS, SAMPLE_TIMEOUT_NS);
    }

    private void completeSample(Sample sample) {
        if (sample.probeTimeNs == null || sample.markerTimeNs == null || sample.uncorrectedMarkerTimeNs == null) {
            return;
        }
        long delayNs = limitDelay(sample.probeTimeNs - sample.markerTimeNs);
        long compensatedNs = sample.getCompensatedDelayNs(sample.probeTimeNs, sample.uncorrectedMarkerTimeNs);
        Route route = sample.route;
        if (sample.audit != null) {
            sample.audit.delaysNs.add(Math.max(0, delayNs));
            sample.audit.compensatedDelaysNs.add(compensatedNs);
        } else if (delayNs - TOLERANCE_NS <= getClaimedNs(route) && !isImpaired(route)) {
            floorsNsByRoute.remove(route);
            if (compensatedNs - TOLERANCE_NS > getBoundNs(route) || LatencyEstimates.isPublished(route)) {
                estimates.doubtfulRoutes.add(route);
            } else {
                pass.recordFastRoute(route);
            }
        } else if (audits.containsKey(route)
                || floorsNsByRoute.containsKey(route)
                || Arrays.stream(route.domains).anyMatch(trust::isSuspect)) {
            // Neither repeated audits nor one domain's many slow routes may delay the first audit of another route.
            waitingRoutes.add(route);
        } else if (!waitingRoutes.contains(route)) {
            waitingRoutes.addAndMoveToFirst(route);
        }
    }

    /** The probes that are due wait for {@code delayNs} more. */
    public void advanceAudits(long delayNs, long nowNs) {
        if (nowNs - probedNs < PROBE_INTERVAL_NS + delayNs) {
            return;
        }
        probedNs = nowNs;
        samplesByProbe.values().removeIf(sample -> nowNs - sample.startNs > SAMPLE_TIMEOUT_NS);
        samplesByMarker.values().removeIf(sample -> nowNs - sample.startNs > SAMPLE_TIMEOUT_NS);
        audits.values().removeIf(audit -> concludeAudit(audit, nowNs));
        if (pass.isFinished() && nowNs - passStartNs >= MIN_PASS_INTERVAL_NS) {
            passStartNs = nowNs;
            pass = new AuditPass(routes, children.getAll(), environment.getRandom());
            waitingRoutes.removeIf(route -> !route.isInUse());
            controlDelaysNsByRoute.keySet().removeIf(route -> !route.isInUse() || !isImpaired(route));
            floorsNsByRoute.keySet().removeIf(route -> !route.isInUse());
            estimates.removeUnusedRoutes();
        }
        while (audits.size() < MAX_AUDIT_COUNT && !(waitingRoutes.isEmpty() && estimates.doubtfulRoutes.isEmpty())) {
            Route route = (waitingRoutes.isEmpty() ? estimates.doubtfulRoutes : waitingRoutes).removeFirst();
            if (route.isInUse()) {
                audits.computeIfAbsent(route, Audit::new);
            }
        }
        audits.forEach((route, audit) -> {
            audit.probeCount++;
            sendProbe(route, audit, nowNs);
        });
        pass.takeRoutes(SCREENED_ROUTES_PER_INTERVAL).forEach(route -> sendProbe(route, null, nowNs));
    }

    private void sendProbe(Route route, @Nullable Audit audit, long nowNs) {
        Session source = children.findSession(route.getSourceDomain());
        Session destination = children.findSession(route.domains[route.links.length]);
        if (source == null || destination == null) {
            return;
        }
        long nonce = route.createSecretRequest(environment.getRandom());
        Sample sample = new Sample(route, audit, destination, nowNs);
        samplesByProbe.put(nonce, sample);
        source.getOutbox().addProbes(route.issueProbe(nonce, nowNs));
        sample.sourceMarkerNonce =
                addMarker(sample, source).setExitPort(route.getPort(0)).getNonce();
    }

    private ClockMarker.Builder addMarker(Sample sample, Session session) {
        long nonce = sample.route.createNonce(environment.getRandom());
        samplesByMarker.put(nonce, sample);
        return session.getOutbox().addClockMarkersBuilder().setNonce(nonce);
    }

    /** Returns what the tightest bound of its flows leaves for the route. */
    private long getBoundNs(Route route) {
        long boundNs = Long.MAX_VALUE;
        for (Path path : route.paths) {
            if (path.direction.getPathsRevision() == path.flow.getRevision()
                    && path.direction.getPaths().contains(path)) {
                long remainingUs = path.flow.getSpec().getMaxLatencyUs() - findings.getFirstLegLatencyUs(path);
                boundNs = Math.min(boundNs, remainingUs * NS_PER_US);
            }
        }
        // A route with the claimed latency is not at fault, however slow a first leg is.
        return Math.max(boundNs, getClaimedNs(route));
    }

    /** Acts on the audit's result if it has one, and returns whether the audit has ended. */
    private boolean concludeAudit(Audit audit, long nowNs) {
        Route route = audit.route;
        long claimedNs = getClaimedNs(route);
        long boundNs = getBoundNs(route);
        if (audit.delaysNs.isEmpty() || !route.isInUse()) {
            return audit.probeCount >= MAX_UNANSWERED_COUNT || !route.isInUse();
        }
        boolean isImpaired = isImpaired(route);
        long quartileNs = audit.getQuartileNs(1) - TOLERANCE_NS;
        if (audit.delaysNs.size() < SAMPLE_COUNT) {
            // The median, because the lower quartile of a few samples is their minimum, which one late marker sets.
            boolean isFast = audit.getQuartileNs(2) - TOLERANCE_NS <= claimedNs;
            if (isFast) {
                floorsNsByRoute.remove(route);
            }
            boolean isRuledOut =
                    isFast && !isImpaired && audit.getEstimateNs(2) <= boundNs && !LatencyEstimates.isPublished(route);
            if (isRuledOut) {
                estimates.clearEstimate(route);
            }
            return audit.probeCount >= MAX_PROBE_COUNT || isRuledOut;
        }
        long measuredNs = quartileNs - SPREAD_MULTIPLE * (audit.getQuartileNs(3) - audit.getQuartileNs(1));
        // A suspicion needs a wider margin than a move: the latency of a whole path.
        if (route.paths.stream().anyMatch(path -> measuredNs > path.getRecord().getLatencyUs() * NS_PER_US)) {
            slowRouteCount++;
            attribution.recordDelay(route, nowNs);
        }
        if (isImpaired && isDelayMasked(audit, quartileNs, boundNs)) {
            return true;
        }

        long floorNs = audit.getQuartileNs(1) - FLOOR_TOLERANCE_NS;
        long provenNs = Math.max(measuredNs, extendSeries(route, floorNs));
        if (audit.getEstimateNs(1) > boundNs) {
            // The tolerance belongs to the decision. Without it, the estimate could be below every sample.
            estimates.addEstimate(
                    route, audit.getEstimateNs(1) + TOLERANCE_NS, provenNs, isImpaired || provenNs > boundNs);
        } else {
            estimates.clearEstimate(route);
        }
        if (quartileNs <= boundNs && isImpaired) {
            failures.clearImpairment(route);
        } else if (isImpaired || (provenNs > boundNs && route.getImpairment() == null)) {
            controlDelaysNsByRoute.putIfAbsent(route, audit.getControlDelayNs());
            failures.impairRoute(route, createImpairment(route, provenNs, quartileNs));
        } else if (floorNs > boundNs && route.getImpairment() == null) {
            waitingRoutes.add(route);
        }
        return true;
    }

    /** Returns whether slower control connections, and not a repair, explain why an impaired route's samples have fallen. */
    private boolean isDelayMasked(Audit audit, long quartileNs, long boundNs) {
        long controlDelayNs = audit.getControlDelayNs();
        long increaseNs = controlDelayNs - controlDelaysNsByRoute.getOrDefault(audit.route, controlDelayNs);
        long previousNs = Objects.requireNonNull(audit.route.getImpairment()).measuredLatencyUs() * NS_PER_US;
        return increaseNs > FLOOR_TOLERANCE_NS
                && quartileNs < previousNs
                && quartileNs + increaseNs > Math.max(boundNs, LongMath.mean(previousNs, getClaimedNs(audit.route)));
    }

    /** Adds an audit's floor to the route's series, and returns the least of a complete series, or 0. */
    private long extendSeries(Route route, long floorNs) {
        LongArrayList series = floorsNsByRoute.computeIfAbsent(route, unused -> new LongArrayList());
        if (series.size() == SERIES_AUDIT_COUNT) {
            series.removeLong(0);
        }
        series.add(floorNs);
        return series.size() == SERIES_AUDIT_COUNT ? Collections.min(series) : 0;
    }

    /** A path's latency includes its first leg, which the probe skips. */
    private static long getClaimedNs(Route route) {
        return route.paths.stream()
                .mapToLong(path ->
                        (path.getRecord().getLatencyUs() - path.getRecord().getFirstLegLatencyUs()) * NS_PER_US)
                .min()
                .orElse(Long.MAX_VALUE);
    }

    /** Keeps the previous latency while it is within the audit's range, so that noise changes no flow's health. */
    private Impairment createImpairment(Route route, long minLatencyNs, long maxLatencyNs) {
        Map<Long, Long> excessUsByFirstLegId = new LinkedHashMap<>();
        for (Path path : route.paths) {
            long excessUs =
                    findings.getFirstLegLatencyUs(path) - path.getRecord().getFirstLegLatencyUs();
            if (excessUs > 0) {
                excessUsByFirstLegId.put(path.getRecord().getFirstLegId(), excessUs);
            }
        }
        Impairment previous = route.getImpairment();
        long latencyUs = Longs.constrainToRange(
                previous == null ? 0 : previous.measuredLatencyUs(),
                LongMath.divide(minLatencyNs, NS_PER_US, RoundingMode.CEILING),
                LongMath.divide(maxLatencyNs, NS_PER_US, RoundingMode.CEILING));
        return new Impairment(SLOW_HEALTH, 0, route.links.length, latencyUs, excessUsByFirstLegId);
    }

    private static boolean isImpaired(Route route) {
        return route.getImpairment() != null && !route.isImpairedForAllPaths();
    }
}
