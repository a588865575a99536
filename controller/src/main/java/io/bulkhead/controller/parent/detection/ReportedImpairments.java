package io.bulkhead.controller.parent.detection;

import io.bulkhead.controller.parent.child.Child;
import io.bulkhead.controller.parent.child.Children;
import io.bulkhead.controller.parent.state.Impairment;
import io.bulkhead.controller.parent.state.Route;
import io.bulkhead.controller.parent.state.Timing;
import io.bulkhead.controller.parent.update.FailureHandler;
import io.bulkhead.protocol.FlowHealth;
import it.unimi.dsi.fastutil.ints.Int2ObjectLinkedOpenHashMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import java.util.List;
import java.util.Objects;

/** The routes that regions say are impaired inside them. A region repeats its report for as long as that holds. */
final class ReportedImpairments {
    private static final long LIFETIME_NS = 6_000 * Timing.MS;

    private record Entry(Route route, Impairment impairment, long reportedNs) {}

    private final FailureHandler failures;
    private final Int2ObjectMap<Entry> entriesByLabel = new Int2ObjectLinkedOpenHashMap<>();

    ReportedImpairments(FailureHandler failures) {
        this.failures = failures;
    }

    void addReport(Child child, Route route, FlowHealth.Cause cause, long nowNs) {
        int index = route.findDomainIndex(child.number);
        if (!child.isRegion || index < 0 || cause == FlowHealth.Cause.UNRECOGNIZED) {
            return;
        }
        Impairment impairment = new Impairment(
                FlowHealth.newBuilder()
                        .setLevel(FlowHealth.Level.DEGRADED)
                        .setCause(cause)
                        .build(),
                index,
                index);
        Entry previous = entriesByLabel.get(route.label);
        if (!route.isImpairedForAllPaths()
                || (previous != null && previous.impairment().equals(route.getImpairment()))) {
            entriesByLabel.put(route.label, new Entry(route, impairment, nowNs));
            failures.impairRoute(route, impairment);
        }
    }

    /**
     * Takes over an earlier leader's impairment of {@code route} if a region has reported it. This group locates a fault at
     * a single child only for a blackhole, which is a transit child that loses packets.
     */
    boolean tryAdoptImpairment(Route route, Children children, long nowNs) {
        Impairment impairment = Objects.requireNonNull(route.getImpairment());
        int index = impairment.fromIndex();
        boolean isReported = index == impairment.toIndex()
                && index >= 0
                && children.getChild(route.domains[index]).isRegion
                && (index == 0
                        || index == route.links.length
                        || !impairment.health().equals(RouteChecks.LOSSY_HEALTH));
        if (isReported) {
            entriesByLabel.put(route.label, new Entry(route, impairment, nowNs));
        }
        return isReported;
    }

    void clearExpired(long nowNs) {
        for (Entry entry : List.copyOf(entriesByLabel.values())) {
            if (nowNs - entry.reportedNs() > LIFETIME_NS) {
                entriesByLabel.remove(entry.route().label);
                if (entry.impairment().equals(entry.route().getImpairment())) {
                    failures.clearImpairment(entry.route());
                }
            }
        }
    }
}
