package io.bulkhead.controller.parent.operations;

import io.bulkhead.controller.Environment;
import io.bulkhead.controller.parent.child.Child;
import io.bulkhead.controller.parent.child.Children;
import io.bulkhead.controller.parent.child.Session;
import io.bulkhead.controller.parent.state.Flow;
import io.bulkhead.controller.parent.state.Path;
import io.bulkhead.controller.parent.state.Route;
import io.bulkhead.controller.parent.state.Timing;
import io.bulkhead.protocol.ProbeResults;
import io.bulkhead.protocol.ProbedPath;
import it.unimi.dsi.fastutil.longs.Long2ObjectLinkedOpenHashMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.stream.IntStream;

/** Sends a probe along each route of a flow, for a trace. A lost probe is only reported: it fails no route. */
final class FlowProber {
    private static final long RESEND_INTERVAL_NS = 250 * Timing.MS;

    private record Trace(
            List<Path> paths, ProbeResults.Builder results, long startNs, Consumer<ProbeResults> onResult) {
        boolean isAwaited(int pathIndex) {
            return results.getPaths(pathIndex).getResult() == ProbedPath.Result.LOST;
        }
    }

    private record SentProbe(Trace trace, int pathIndex, Route route) {}

    private final Environment environment;
    private final Children children;
    private final List<Trace> traces = new ArrayList<>();
    private final Long2ObjectMap<SentProbe> probesByNonce = new Long2ObjectLinkedOpenHashMap<>();
    private long resentNs;

    FlowProber(Environment environment, Children children) {
        this.environment = environment;
        this.children = children;
        resentNs = environment.getTimeNs();
    }

    int getCount() {
        return traces.size();
    }

    void startTrace(Flow flow, Consumer<ProbeResults> onResult) {
        ProbeResults.Builder results =
                ProbeResults.newBuilder().setSource(flow.getSpec().getSource());
        Trace trace = new Trace(List.copyOf(flow.getPaths()), results, environment.getTimeNs(), onResult);
        traces.add(trace);
        for (Path path : trace.paths()) {
            ProbedPath.Builder probed = ProbedPath.newBuilder().setPath(path.getRecord());
            if (path.route != null
                    && !path.route.isInherited
                    && children.getSource(flow).getSession() != null) {
                long nonce = path.route.createNonce(environment.getRandom());
                probesByNonce.put(nonce, new SentProbe(trace, results.getPathsCount(), path.route));
                sendProbe(nonce, path.route);
                probed.setResult(ProbedPath.Result.LOST);
            }
            results.addPaths(probed);
        }
    }

    private void sendProbe(long nonce, Route route) {
        Session session = children.findSession(route.getSourceDomain());
        if (session != null && route.isInUse()) {
            session.getOutbox().addProbes(route.issueProbe(nonce, environment.getTimeNs()));
        }
    }

    void onProbeReceived(Child child, long nonce) {
        SentProbe probe = probesByNonce.get(nonce);
        if (probe != null && probe.route().domains[probe.route().links.length] == child.number) {
            probesByNonce.remove(nonce);
            probe.trace().results().getPathsBuilder(probe.pathIndex()).setResult(ProbedPath.Result.DELIVERED);
        }
    }

    /** Ends the traces that are complete or timed out, and repeats the probes of the others. */
    void advanceTraces(long nowNs) {
        Predicate<Trace> isExpired =
                trace -> nowNs - trace.startNs() > environment.getSettings().deadlineNs();
        probesByNonce.values().removeIf(probe -> isExpired.test(probe.trace()));
        traces.removeIf(trace -> {
            boolean isOver = isExpired.test(trace)
                    || IntStream.range(0, trace.paths().size()).noneMatch(trace::isAwaited);
            if (isOver) {
                trace.onResult().accept(trace.results().build());
            }
            return isOver;
        });
        if (nowNs - resentNs >= RESEND_INTERVAL_NS) {
            resentNs = nowNs;
            probesByNonce.forEach((nonce, probe) -> sendProbe(nonce, probe.route()));
        }
    }
}
