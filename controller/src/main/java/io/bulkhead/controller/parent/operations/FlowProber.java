package io.bulkhead.controller.parent.operations;

import io.bulkhead.controller.Environment;
import io.bulkhead.controller.parent.child.Child;
import io.bulkhead.controller.parent.child.Children;
import io.bulkhead.controller.parent.child.Session;
import io.bulkhead.controller.parent.state.Flow;
import io.bulkhead.controller.parent.state.Path;
import io.bulkhead.controller.parent.state.Route;
import io.bulkhead.controller.parent.state.Timing;
import io.bulkhead.model.QueueModel;
import io.bulkhead.protocol.ProbeResults;
import io.bulkhead.protocol.ProbedPath;
import io.bulkhead.replication.TokenBucket;
import it.unimi.dsi.fastutil.longs.Long2ObjectLinkedOpenHashMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;

/**
 * Sends a probe along each route of a flow, for a trace. A lost probe is only reported: it fails no route. Probes share the
 * route's meters with its data, so frequent traces wait for the route's next probe, and share it.
 */
final class FlowProber {
    private static final long RESEND_INTERVAL_NS = 250 * Timing.MS;

    /** Traces get a quarter of the probes' burst and half of their rate. */
    private static final int PROBE_BURST_COUNT = QueueModel.PROBE_BURST_COUNT / 4;

    private static final long PROBE_INTERVAL_NS = 2 * QueueModel.PROBE_INTERVAL_NS;

    private record Trace(List<TracedPath> paths, ProbeResults.Builder results, Consumer<ProbeResults> onResult) {}

    private static final class TracedPath {
        final ProbedPath.Builder result;
        boolean isProbed;
        boolean isOver;

        /** When its first probe was sent. */
        long probedNs;

        TracedPath(ProbedPath.Builder result) {
            this.result = result;
        }
    }

    private static final class TracedRoute {
        final TokenBucket probeLimit = new TokenBucket(PROBE_BURST_COUNT, PROBE_INTERVAL_NS);
        final List<TracedPath> paths = new ArrayList<>();
        long probedNs;
    }

    private record SentProbe(Route route, List<TracedPath> paths) {}

    private final Environment environment;
    private final Children children;
    private final List<Trace> traces = new ArrayList<>();
    private final Map<Route, TracedRoute> routes = new LinkedHashMap<>();
    private final Long2ObjectMap<SentProbe> probesByNonce = new Long2ObjectLinkedOpenHashMap<>();

    FlowProber(Environment environment, Children children) {
        this.environment = environment;
        this.children = children;
    }

    int getCount() {
        return traces.size();
    }

    void startTrace(Flow flow, Consumer<ProbeResults> onResult) {
        ProbeResults.Builder results =
                ProbeResults.newBuilder().setSource(flow.getSpec().getSource());
        Trace trace = new Trace(new ArrayList<>(), results, onResult);
        traces.add(trace);
        for (Path path : flow.getPaths()) {
            ProbedPath.Builder probed = results.addPathsBuilder().setPath(path.getRecord());
            if (path.route != null
                    && !path.route.isInherited
                    && children.getSource(flow).getSession() != null) {
                TracedPath tracedPath = new TracedPath(probed.setResult(ProbedPath.Result.LOST));
                trace.paths().add(tracedPath);
                TracedRoute traced = routes.computeIfAbsent(path.route, unused -> new TracedRoute());
                traced.paths.add(tracedPath);
                sendProbeIfDue(path.route, traced, environment.getTimeNs());
            }
        }
    }

    private void sendProbeIfDue(Route route, TracedRoute traced, long nowNs) {
        boolean isDue =
                traced.paths.stream().anyMatch(path -> !path.isProbed || nowNs - traced.probedNs >= RESEND_INTERVAL_NS);
        if (!isDue || !traced.probeLimit.tryAcquire(nowNs)) {
            return;
        }
        traced.probedNs = nowNs;
        for (TracedPath path : traced.paths) {
            path.probedNs = path.isProbed ? path.probedNs : nowNs;
            path.isProbed = true;
        }
        Session session = children.findSession(route.getSourceDomain());
        if (session != null && route.isInUse()) {
            long nonce = route.createNonce(environment.getRandom());
            probesByNonce.put(nonce, new SentProbe(route, List.copyOf(traced.paths)));
            session.getOutbox().addProbes(route.issueProbe(nonce, nowNs));
        }
    }

    void onProbeReceived(Child child, long nonce) {
        SentProbe probe = probesByNonce.get(nonce);
        if (probe != null && probe.route().domains[probe.route().links.length] == child.number) {
            probesByNonce.remove(nonce);
            for (TracedPath path : probe.paths()) {
                path.result.setResult(ProbedPath.Result.DELIVERED);
                path.isOver = true;
            }
        }
    }

    /** Ends the traces that are complete or timed out, and sends the probes of the others. */
    void advanceTraces(long nowNs) {
        routes.forEach((route, traced) -> {
            for (TracedPath path : traced.paths) {
                path.isOver |= path.isProbed
                        && nowNs - path.probedNs > environment.getSettings().deadlineNs();
            }
            traced.paths.removeIf(path -> path.isOver);
            sendProbeIfDue(route, traced, nowNs);
        });
        routes.values().removeIf(traced -> traced.paths.isEmpty() && traced.probeLimit.isFull(nowNs));
        probesByNonce.values().removeIf(probe -> areOver(probe.paths()));
        traces.removeIf(trace -> {
            boolean isOver = areOver(trace.paths());
            if (isOver) {
                trace.onResult().accept(trace.results().build());
            }
            return isOver;
        });
    }

    private static boolean areOver(List<TracedPath> paths) {
        return paths.stream().allMatch(path -> path.isOver);
    }
}
