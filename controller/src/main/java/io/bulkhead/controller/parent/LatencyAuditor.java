package io.bulkhead.controller.parent;

import io.bulkhead.controller.Environment;
import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;

/**
 * Measures the routes in use, a few at a time, to find latencies that are false but physically possible.
 *
 * <p>The parent times a probe from its own command to the destination's report, so no clocks are compared. Control
 * messages and queues only add to that time. The least of many samples, less the least round trip to each of the two
 * domains in the same period, is therefore an estimate from below. One fast sample ends an audit.
 */
final class LatencyAuditor {
    /** With the interval, this limits the cost to 64 probes a second, whatever the number of routes. */
    private static final int MAX_AUDIT_COUNT = 16;

    private static final long PROBE_INTERVAL_NS = 250 * Timing.MS;
    private static final long MIN_PASS_INTERVAL_NS = 5_000 * Timing.MS;
    private static final int SAMPLE_COUNT = 24;

    /** Lost probes are a matter for {@link RouteMonitor}. */
    private static final int MAX_PROBE_COUNT = 2 * SAMPLE_COUNT;

    /** For the switches' and controllers' handling of the fastest probe. */
    private static final long TOLERANCE_NS = 10 * Timing.MS;

    private static final long NS_PER_US = 1_000;

    /** The least of some durations. */
    private static final class Minimum {
        long valueNs = Long.MAX_VALUE;
        int sampleCount;

        void addSample(long durationNs) {
            valueNs = Math.min(valueNs, durationNs);
            sampleCount++;
        }
    }

    private static final class Audit {
        final Route route;
        final Minimum probeTime = new Minimum();
        final Minimum sourceRoundTrip = new Minimum();
        final Minimum destinationRoundTrip = new Minimum();
        int probeCount;

        Audit(Route route) {
            this.route = route;
        }
    }

    private final Environment environment;
    private final RouteTable routes;
    private final Children children;
    private final Deadlines deadlines;
    private final FailureHandler failures;
    private final DelayAttribution attribution;
    private final ArrayDeque<Route> unauditedRoutes = new ArrayDeque<>();
    private final List<Audit> audits = new ArrayList<>();

    /** The probes sent at {@link #probedNs}. Each has a new nonce, so that no domain can report one early. */
    private final Long2ObjectMap<Audit> auditsByNonce = new Long2ObjectOpenHashMap<>();

    private long probedNs;
    private long passStartNs;
    private long slowRouteCount;

    LatencyAuditor(
            Environment environment,
            RouteTable routes,
            Children children,
            Deadlines deadlines,
            FailureHandler failures,
            TrustRegistry trust) {
        this.environment = environment;
        this.routes = routes;
        this.children = children;
        this.deadlines = deadlines;
        this.failures = failures;
        attribution = new DelayAttribution(trust);
        probedNs = environment.getTimeNs();
        passStartNs = probedNs;
    }

    long getSlowRouteCount() {
        return slowRouteCount;
    }

    void onProbeReceived(Child child, long nonce, long nowNs) {
        Audit audit = auditsByNonce.get(nonce);
        if (audit != null && getDestinationDomain(audit.route) == child.number) {
            auditsByNonce.remove(nonce);
            audit.probeTime.addSample(nowNs - probedNs);
        }
    }

    /** Sends no probe during a storm, in which no sample would be fast. */
    void advanceAudits(boolean isStorm, long nowNs) {
        if (isStorm || nowNs - probedNs < PROBE_INTERVAL_NS) {
            return;
        }
        auditsByNonce.clear();
        audits.removeIf(audit -> concludeAudit(audit, nowNs));
        if (audits.isEmpty() && unauditedRoutes.isEmpty() && nowNs - passStartNs >= MIN_PASS_INTERVAL_NS) {
            passStartNs = nowNs;
            unauditedRoutes.addAll(routes.getRoutes());
        }
        while (audits.size() < MAX_AUDIT_COUNT && !unauditedRoutes.isEmpty()) {
            Route route = unauditedRoutes.remove();
            if (route.isVerified && route.isInUse() && !route.isInherited) {
                audits.add(new Audit(route));
            }
        }
        probedNs = nowNs;
        audits.forEach(audit -> sendProbe(audit, nowNs));
    }

    private void sendProbe(Audit audit, long nowNs) {
        audit.probeCount++;
        Session source = children.findSession(audit.route.getSourceDomain());
        Session destination = children.findSession(getDestinationDomain(audit.route));
        if (source == null || destination == null) {
            return;
        }
        long nonce = audit.route.createNonce(environment.getRandom());
        auditsByNonce.put(nonce, audit);
        source.getOutbox().addProbes(audit.route.buildProbe(nonce));
        source.runWhenApplied(() -> audit.sourceRoundTrip.addSample(environment.getTimeNs() - nowNs));
        destination.runWhenApplied(() -> audit.destinationRoundTrip.addSample(environment.getTimeNs() - nowNs));
    }

    /** Acts on the audit's result if it has one, and returns whether the audit has ended. */
    private boolean concludeAudit(Audit audit, long nowNs) {
        Route route = audit.route;
        // A path's latency includes its first leg, which the probe skips.
        long claimedNs = Long.MAX_VALUE;
        long boundNs = Long.MAX_VALUE;
        for (Path path : route.paths) {
            claimedNs = Math.min(claimedNs, path.record.getLatencyUs() * NS_PER_US);
            if (path.direction.pathsRevision == path.flow.revision && path.direction.paths.contains(path)) {
                boundNs = Math.min(boundNs, path.flow.spec.getMaxLatencyUs() * NS_PER_US);
            }
        }
        long measuredNs = audit.probeTime.valueNs - TOLERANCE_NS - deadlines.getCongestionNs();
        if (measuredNs <= claimedNs) {
            return true;
        }
        if (audit.probeTime.sampleCount < SAMPLE_COUNT
                || audit.sourceRoundTrip.sampleCount == 0
                || audit.destinationRoundTrip.sampleCount == 0) {
            return audit.probeCount >= MAX_PROBE_COUNT;
        }
        measuredNs -= audit.sourceRoundTrip.valueNs + audit.destinationRoundTrip.valueNs;
        if (measuredNs > claimedNs) {
            slowRouteCount++;
            attribution.recordDelay(route, nowNs);
        }
        if (measuredNs > boundNs) {
            failures.failLossyRoute(route, 0, route.links.length, nowNs);
        }
        return true;
    }

    private static int getDestinationDomain(Route route) {
        return route.domains[route.links.length];
    }
}
