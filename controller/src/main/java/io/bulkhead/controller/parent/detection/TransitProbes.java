package io.bulkhead.controller.parent.detection;

import io.bulkhead.controller.Environment;
import io.bulkhead.controller.parent.child.Child;
import io.bulkhead.controller.parent.child.Children;
import io.bulkhead.controller.parent.child.Session;
import io.bulkhead.controller.parent.state.DelayQueue;
import io.bulkhead.controller.parent.state.Route;
import io.bulkhead.controller.parent.state.RouteTable;
import io.bulkhead.controller.parent.state.Timing;
import io.bulkhead.replication.TokenBucket;
import it.unimi.dsi.fastutil.ints.Int2LongMap;
import it.unimi.dsi.fastutil.ints.Int2LongOpenHashMap;
import java.util.HashMap;
import java.util.Map;

/**
 * Screens the routes through a child that has fallen silent, with one probe each. It cannot report a cut, and two sweeps would
 * take seconds. A probe that does not arrive only starts a check.
 */
final class TransitProbes {
    /** From the source's acknowledgement, which the destination's report usually precedes. */
    private static final long TIMEOUT_NS = 150 * Timing.MS;

    /** Keeps a child that falls silent again and again from having the others probe without end. */
    private static final long MIN_INTERVAL_NS = 10_000 * Timing.MS;

    private record Probe(Route route, long nonce) {}

    private final Environment environment;
    private final Children children;
    private final RouteTable routes;
    private final RouteChecks checks;
    private final Map<Child, TokenBucket> limits = new HashMap<>();
    private final Int2LongMap awaitedNoncesByLabel = new Int2LongOpenHashMap();
    private final DelayQueue<Probe> sentProbes = new DelayQueue<>(TIMEOUT_NS);

    TransitProbes(Environment environment, Children children, RouteTable routes, RouteChecks checks) {
        this.environment = environment;
        this.children = children;
        this.routes = routes;
        this.checks = checks;
    }

    void probeRoutesThrough(Child child, long nowNs) {
        if (!limits.computeIfAbsent(child, unused -> new TokenBucket(1, MIN_INTERVAL_NS))
                .tryAcquire(nowNs)) {
            return;
        }
        for (Route route : routes.copyRoutesInDomain(child.number)) {
            Session source = children.findSession(route.getSourceDomain());
            if (source != null
                    && route.isVerified()
                    && route.isInUse()
                    && route.findDomainIndex(child.number) > 0
                    && route.domains[route.links.length] != child.number) {
                Probe probe = new Probe(route, route.createNonce(environment.getRandom()));
                awaitedNoncesByLabel.put(route.label, probe.nonce);
                source.getOutbox().addProbes(route.issueProbe(probe.nonce, nowNs));
                source.runWhenApplied(() -> sentProbes.add(probe, environment.getTimeNs()));
            }
        }
    }

    /** A child that vouches falsely only delays the check until the next sweeps, and must be on the route to know the nonce. */
    void onProbeReceived(long nonce) {
        if (!awaitedNoncesByLabel.isEmpty()) {
            awaitedNoncesByLabel.remove(Route.getLabel(nonce), nonce);
        }
    }

    void checkSilentRoutes(long nowNs) {
        sentProbes.drainDue(nowNs, probe -> {
            if (awaitedNoncesByLabel.remove(probe.route.label, probe.nonce)) {
                checks.checkRoute(probe.route, true, nowNs);
            }
        });
    }
}
