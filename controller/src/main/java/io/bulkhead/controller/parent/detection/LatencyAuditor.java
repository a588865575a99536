package io.bulkhead.controller.parent.detection;

import io.bulkhead.controller.Environment;
import io.bulkhead.controller.parent.child.Child;
import io.bulkhead.controller.parent.child.Children;
import io.bulkhead.controller.parent.child.Deadlines;
import io.bulkhead.controller.parent.child.Session;
import io.bulkhead.controller.parent.child.TrustRegistry;
import io.bulkhead.controller.parent.state.Path;
import io.bulkhead.controller.parent.state.Route;
import io.bulkhead.controller.parent.state.RouteTable;
import io.bulkhead.controller.parent.state.Timing;
import io.bulkhead.controller.parent.update.FailureHandler;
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
 * <p>Once the source has confirmed that it sent a probe, the parent sends the destination a marker. The time from the
 * marker's arrival to the probe's, on the destination's clock, is an estimate from below. A parent replica that delays
 * messages or skews the parent's time can only lower it. Queues raise it, so the lower quartile of many samples
 * counts, and an audit ends as soon as that is low.
 */
public final class LatencyAuditor {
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

    private static final class Audit {
        final Route route;
        final LongArrayList delaysNs = new LongArrayList();
        int probeCount;

        Audit(Route route) {
            this.route = route;
        }

        /** The lower quartile, since a queue lengthens a sample, and a late marker shortens one. */
        long estimateDelayNs() {
            delaysNs.sort(null);
            return delaysNs.isEmpty() ? Long.MAX_VALUE : delaysNs.getLong((delaysNs.size() + 2) / 4);
        }
    }

    /** One probe and its marker. The times are on the clock of {@code destination}. */
    private static final class Sample {
        final Audit audit;
        final Session destination;
        final long probeNonce;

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
    private final Deadlines deadlines;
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

    public long getSlowRouteCount() {
        return slowRouteCount;
    }

    public void onProbeReceived(Child child, long nonce, long childTimeNs) {
        Sample sample = samplesByNonce.get(nonce);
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
            long delayNs = sample.markerTimeNs == null ? 0 : Math.max(0, sample.probeTimeNs - sample.markerTimeNs);
            sample.audit.delaysNs.add(delayNs);
        }
    }

    /** Sends no probe during a storm, in which no sample would be fast. */
    public void advanceAudits(boolean isStorm, long nowNs) {
        if (isStorm || nowNs - probedNs < PROBE_INTERVAL_NS) {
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
            if (route.isVerified() && route.isInUse() && !route.isInherited) {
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
        source.runWhenApplied(() -> sendMarker(sample));
    }

    private void sendMarker(Sample sample) {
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
            claimedNs = Math.min(claimedNs, path.record.getLatencyUs() * NS_PER_US);
            if (path.direction.getPathsRevision() == path.flow.getRevision()
                    && path.direction.getPaths().contains(path)) {
                boundNs = Math.min(boundNs, path.flow.getSpec().getMaxLatencyUs() * NS_PER_US);
            }
        }
        long measuredNs = audit.estimateDelayNs() - TOLERANCE_NS - deadlines.getPacketCongestionNs();
        if (measuredNs <= claimedNs) {
            return true;
        }
        if (audit.delaysNs.size() < SAMPLE_COUNT) {
            return audit.probeCount >= MAX_PROBE_COUNT;
        }
        slowRouteCount++;
        attribution.recordDelay(route, nowNs);
        if (measuredNs > boundNs) {
            failures.failLossyRoute(route, 0, route.links.length, nowNs);
        }
        return true;
    }

    private static int getDestinationDomain(Route route) {
        return route.domains[route.links.length];
    }
}
