package io.bulkhead.controller.parent.detection;

import io.bulkhead.controller.parent.child.Child;
import io.bulkhead.controller.parent.child.Children;
import io.bulkhead.controller.parent.child.TrustRegistry;
import io.bulkhead.controller.parent.detection.CounterAnalysis.RouteLoss;
import io.bulkhead.controller.parent.state.Route;
import io.bulkhead.controller.parent.state.RouteTable;
import io.bulkhead.controller.parent.state.Timing;
import io.bulkhead.controller.parent.update.FailureHandler;
import io.bulkhead.routing.BoundaryTopology;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;

/**
 * Fails the transit routes of a domain that drops nearly all transit packets, in one step. Waiting for each route to lose
 * a packet of its own would take seconds at the rates of telemetry, and would give out capacity in that order instead
 * of by priority.
 */
final class BlackholeEvacuator {
    /** From the command for a probe until the findings of the last round that may count it. */
    private static final long PROBE_LIFETIME_NS = 1_500 * Timing.MS;

    private final BoundaryTopology topology;
    private final Children children;
    private final RouteTable routes;
    private final TrustRegistry trust;
    private final LossAttribution attribution;
    private final FailureHandler failures;

    BlackholeEvacuator(
            BoundaryTopology topology,
            Children children,
            RouteTable routes,
            TrustRegistry trust,
            LossAttribution attribution,
            FailureHandler failures) {
        this.topology = topology;
        this.children = children;
        this.routes = routes;
        this.trust = trust;
        this.attribution = attribution;
        this.failures = failures;
    }

    /** Returns the number of routes that it has failed. */
    int evacuateBlackholes(CounterAnalysis.Round round, long nowNs) {
        int failedCount = 0;
        for (Child child : children.getAll()) {
            TransitTally tally = round.tallies.get(child.number);
            // A domain without a session cannot report a cut, and a region's losses may be those of one of its domains.
            if (tally != null && child.getSession() != null && !topology.isRegion(child.number)) {
                tally.discardProbes(nowNs - PROBE_LIFETIME_NS);
                failedCount += tally.isMostlySilent() ? evacuateDomain(child.number, tally, round.losses, nowNs) : 0;
            }
        }
        return failedCount;
    }

    private int evacuateDomain(int domain, TransitTally tally, List<RouteLoss> losses, long nowNs) {
        List<BitSet> culpritSets = new ArrayList<>();
        for (RouteLoss found : losses) {
            if (found.isOverdue() && found.spansTransitDomain(candidate -> candidate == domain)) {
                LossMeter.Loss loss = found.loss();
                attribution.recordLoss(found.route(), loss.fromIndex(), loss.toIndex(), nowNs);
                culpritSets.add(LossAttribution.getCulprits(found.route(), loss.toIndex()));
            }
        }
        if (!trust.isSuspect(domain) || culpritSets.isEmpty()) {
            return 0;
        }
        trust.suspect(domain, "blackhole", "nearly all of its transit routes deliver no packet", false, nowNs);
        Explanations explanations = new Explanations(domain, culpritSets);
        LongSet deliveringLegs = tally.findDeliveringLegs();
        List<Route> broken = routes.getRoutes().stream()
                .filter(route ->
                        hasSilentLeg(route, domain, deliveringLegs) && explanations.implicatesRoute(route.domains))
                .toList();
        broken.forEach(route -> failures.failRoute(route, nowNs));
        return broken.size();
    }

    private static boolean hasSilentLeg(Route route, int domain, LongSet deliveringLegs) {
        for (int index = 1; index < route.links.length; index++) {
            if (route.domains[index] == domain && !deliveringLegs.contains(route.record.getLegIds(index - 1))) {
                return true;
            }
        }
        return false;
    }
}
