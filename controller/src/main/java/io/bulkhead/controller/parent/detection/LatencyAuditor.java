package io.bulkhead.controller.parent.detection;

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
import io.bulkhead.protocol.FlowHealth;
import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Measures the routes in use, a few at a time, to find latencies that are false but physically possible.
 *
 * <p>The source sends a probe, and then pings its exit switch. Once that has answered, the destination pings its own
 * switch. The time from that answer to the probe's arrival, on the destination's clock, is an estimate from below: a slow
 * control channel, or a parent replica that delays messages, can only lower it. Queues raise it, but unlike distance
 * they vary, so the lower quartile of many samples counts, less a multiple of their spread.
 */
public final class LatencyAuditor {
    /** With the interval, this limits the cost to 64 probes a second, whatever the number of routes. */
    private static final int MAX_AUDIT_COUNT = 16;

    private static final long PROBE_INTERVAL_NS = 250 * Timing.MS;
    private static final long MIN_PASS_INTERVAL_NS = 5_000 * Timing.MS;
    private static final int SAMPLE_COUNT = 24;

    /** Lost probes are a matter for {@link RouteMonitor}. */
    private static final int MAX_PROBE_COUNT = 2 * SAMPLE_COUNT;

    private static final int MAX_UNANSWERED_COUNT = 4;

    /** For the switches' and controllers' handling of the fastest probe. */
    private static final long TOLERANCE_NS = 2 * Timing.MS;

    /** Delays that 30 queues add have a lower quartile of less than this many interquartile ranges. */
    private static final int SPREAD_MULTIPLE = 4;

    private static final FlowHealth SLOW_HEALTH = FlowHealth.newBuilder()
            .setLevel(FlowHealth.Level.DEGRADED)
            .setCause(FlowHealth.Cause.LATENCY_EXCEEDED)
            .build();

    private static final long NS_PER_US = 1_000;

    private static final class Audit {
        final Route route;
        final LongArrayList delaysNs = new LongArrayList();
        int probeCount;

        Audit(Route route) {
            this.route = route;
        }

        long getQuartileNs(int quartile) {
            delaysNs.sort(null);
            return delaysNs.getLong(quartile * delaysNs.size() / 4);
        }
    }

    /** One probe and its two markers. The times are on the clock of {@code destination}. */
    private static final class Sample {
        final Audit audit;
        final Session destination;
        final long probeNonce;
        long sourceMarkerNonce;

        @Nullable
        Long probeTimeNs;

        @Nullable
        Long markerTimeNs;

        Sample(Audit audit, Session destination, long probeNonce) {
            this.audit = audit;
            this.destination = destination;
            this.probeNonce = probeNonce;
        }
    }

    private final Environment environment;
    private final RouteTable routes;
    private final Children children;
    private final FailureHandler failures;
    private final DelayAttribution attribution;
    private final ArrayDeque<Route> unauditedRoutes = new ArrayDeque<>();
    private final List<Audit> audits = new ArrayList<>();

    /** The probes sent at {@link #probedNs}, and their markers. Each has a new nonce, so that no domain can report one early. */
    private final Long2ObjectMap<Sample> samplesByNonce = new Long2ObjectOpenHashMap<>();

    private long probedNs;
    private long passStartNs;
    private long slowRouteCount;

    public LatencyAuditor(
            Environment environment,
            RouteTable routes,
            Children children,
            FailureHandler failures,
            TrustRegistry trust) {
        this.environment = environment;
        this.routes = routes;
        this.children = children;
        this.failures = failures;
        attribution = new DelayAttribution(trust);
        probedNs = environment.getTimeNs();
        passStartNs = probedNs;
    }

    public long getSlowRouteCount() {
        return slowRouteCount;
    }

    public void onProbeReceived(Child child, long nonce, long childTimeNs) {
        Sample sample = samplesByNonce.get(nonce);
        if (sample != null && nonce == sample.sourceMarkerNonce) {
            if (child.number == sample.audit.route.getSourceDomain()) {
                samplesByNonce.remove(nonce);
                sendDestinationMarker(sample);
            }
            return;
        }
        if (sample == null || sample.destination != child.getSession()) {
            return;
        }
        samplesByNonce.remove(nonce);
        if (nonce == sample.probeNonce) {
            sample.probeTimeNs = childTimeNs;
        } else {
            sample.markerTimeNs = childTimeNs;
        }
        if (sample.probeTimeNs != null) {
            // A probe that precedes its marker is as fast as the audit can tell.
            long delayNs = sample.markerTimeNs == null
                    ? 0
                    : Longs.constrainToRange(sample.probeTimeNs - sample.markerTimeNs, 0, PROBE_INTERVAL_NS);
            sample.audit.delaysNs.add(delayNs);
        }
    }

    public void advanceAudits(long nowNs) {
        if (nowNs - probedNs < PROBE_INTERVAL_NS) {
            return;
        }
        samplesByNonce.clear();
        audits.removeIf(audit -> concludeAudit(audit, nowNs));
        if (audits.isEmpty() && unauditedRoutes.isEmpty() && nowNs - passStartNs >= MIN_PASS_INTERVAL_NS) {
            passStartNs = nowNs;
            unauditedRoutes.addAll(routes.getRoutes());
        }
        while (audits.size() < MAX_AUDIT_COUNT && !unauditedRoutes.isEmpty()) {
            Route route = unauditedRoutes.remove();
            if (route.isVerified() && route.isInUse() && !route.isInherited && route.links.length > 0) {
                audits.add(new Audit(route));
            }
        }
        probedNs = nowNs;
        audits.forEach(this::sendProbe);
    }

    private void sendProbe(Audit audit) {
        audit.probeCount++;
        Session source = children.findSession(audit.route.getSourceDomain());
        Session destination = children.findSession(getDestinationDomain(audit.route));
        if (source == null || destination == null) {
            return;
        }
        long nonce = audit.route.createNonce(environment.getRandom());
        Sample sample = new Sample(audit, destination, nonce);
        samplesByNonce.put(nonce, sample);
        source.getOutbox().addProbes(audit.route.issueProbe(nonce, environment.getTimeNs()));
        sample.sourceMarkerNonce = audit.route.createNonce(environment.getRandom());
        samplesByNonce.put(sample.sourceMarkerNonce, sample);
        source.getOutbox()
                .addClockMarkersBuilder()
                .setNonce(sample.sourceMarkerNonce)
                .setExitPort(audit.route.getPort(0));
    }

    private void sendDestinationMarker(Sample sample) {
        if (samplesByNonce.containsKey(sample.probeNonce)) {
            long nonce = sample.audit.route.createNonce(environment.getRandom());
            samplesByNonce.put(nonce, sample);
            sample.destination
                    .getOutbox()
                    .addClockMarkersBuilder()
                    .setNonce(nonce)
                    .setEndpoint(sample.audit.route.record.getEndpoint());
        }
    }

    /** Acts on the audit's result if it has one, and returns whether the audit has ended. */
    private boolean concludeAudit(Audit audit, long nowNs) {
        Route route = audit.route;
        // A path's latency includes its first leg, which the probe skips.
        long claimedNs = Long.MAX_VALUE;
        long boundNs = Long.MAX_VALUE;
        for (Path path : route.paths) {
            claimedNs = Math.min(claimedNs, path.getRecord().getLatencyUs() * NS_PER_US);
            if (path.direction.getPathsRevision() == path.flow.getRevision()
                    && path.direction.getPaths().contains(path)) {
                boundNs = Math.min(boundNs, path.flow.getSpec().getMaxLatencyUs() * NS_PER_US);
            }
        }
        if (audit.delaysNs.isEmpty() || !route.isInUse()) {
            return audit.probeCount >= MAX_UNANSWERED_COUNT || !route.isInUse();
        }
        Impairment impairment = new Impairment(SLOW_HEALTH, 0, route.links.length);
        boolean isImpaired = impairment.equals(route.getImpairment());
        long quartileNs = audit.getQuartileNs(1) - TOLERANCE_NS;
        if (audit.delaysNs.size() < SAMPLE_COUNT) {
            // The median, because the lower quartile of a few samples is their minimum, which one late marker sets.
            boolean isFast = audit.getQuartileNs(2) - TOLERANCE_NS <= claimedNs;
            return audit.probeCount >= MAX_PROBE_COUNT || (isFast && !isImpaired);
        }
        long measuredNs = quartileNs - SPREAD_MULTIPLE * (audit.getQuartileNs(3) - audit.getQuartileNs(1));
        if (measuredNs > claimedNs) {
            slowRouteCount++;
            attribution.recordDelay(route, nowNs);
        }
        if (measuredNs > boundNs && route.getImpairment() == null) {
            failures.impairRoute(route, impairment);
        } else if (quartileNs <= boundNs && isImpaired) {
            failures.clearImpairment(route);
        }
        return true;
    }

    private static int getDestinationDomain(Route route) {
        return route.domains[route.links.length];
    }
}
