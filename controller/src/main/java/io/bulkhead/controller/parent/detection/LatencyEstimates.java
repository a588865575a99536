package io.bulkhead.controller.parent.detection;

import com.google.common.primitives.Ints;
import io.bulkhead.controller.parent.state.Route;
import io.bulkhead.controller.parent.update.HealthTracker;
import it.unimi.dsi.fastutil.objects.ObjectLinkedOpenHashSet;
import java.util.LinkedHashMap;
import java.util.Map;

/** Publishes the latency of a route that seems to exceed a flow's bound, whether or not its audits can prove that. */
final class LatencyEstimates {
    /** Noise of less than one part in this many rewrites no flow's record. */
    private static final int CHANGE_DIVISOR = 8;

    /** The routes that need an audit only for their estimate. A busy machine yields many, so all others precede them. */
    final ObjectLinkedOpenHashSet<Route> doubtfulRoutes = new ObjectLinkedOpenHashSet<>();

    private final HealthTracker health;
    /** The consecutive audits whose estimate has exceeded the bound. */
    private final Map<Route, Integer> auditCounts = new LinkedHashMap<>();

    LatencyEstimates(HealthTracker health) {
        this.health = health;
    }

    static boolean isPublished(Route route) {
        return route.getMeasurement().getLatencyUs() > 0;
    }

    /** Queues drain, so an estimate counts only after a series of audits, unless the excess {@code isProven}. */
    void addEstimate(Route route, long estimateNs, long provenNs, boolean isProven) {
        int auditCount = auditCounts.merge(route, 1, Integer::sum);
        int latencyUs = Ints.saturatedCast(estimateNs / LatencyAuditor.NS_PER_US + 1);
        if (auditCount < LatencyAuditor.SERIES_AUDIT_COUNT && !isProven && !isPublished(route)) {
            doubtfulRoutes.add(route);
        } else if (Math.abs(latencyUs - route.getMeasurement().getLatencyUs()) > latencyUs / CHANGE_DIVISOR) {
            publishLatency(
                    route,
                    latencyUs,
                    Ints.saturatedCast((estimateNs - Math.max(0, provenNs)) / LatencyAuditor.NS_PER_US));
        }
    }

    void clearEstimate(Route route) {
        auditCounts.remove(route);
        publishLatency(route, 0, 0);
    }

    void removeUnusedRoutes() {
        doubtfulRoutes.removeIf(route -> !route.isInUse());
        auditCounts.keySet().removeIf(route -> !route.isInUse());
    }

    private void publishLatency(Route route, int latencyUs, int errorUs) {
        health.setMeasurement(
                route,
                route.getMeasurement().toBuilder()
                        .setLatencyUs(latencyUs)
                        .setLatencyErrorUs(Math.max(0, errorUs))
                        .build(),
                route.isUnobserved());
    }
}
