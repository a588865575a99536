package io.bulkhead.controller.parent.detection;

import io.bulkhead.controller.parent.state.Flow;
import io.bulkhead.controller.parent.state.Path;
import io.bulkhead.controller.parent.state.Route;
import io.bulkhead.controller.parent.state.Timing;
import io.bulkhead.controller.parent.update.UpdateEngine;
import io.bulkhead.protocol.FlowHealth;
import io.bulkhead.protocol.FlowHealth.Cause;
import io.bulkhead.protocol.FlowHealth.Level;
import java.util.ArrayList;
import java.util.List;

/** Keeps the stored health of flows until a new controller has had time to collect the evidence again. */
final class RestoredHealth {
    /** Covers a series of {@link LatencyAuditor}'s audits, which is the slowest measurement. */
    private static final long MEASUREMENT_TIMEOUT_NS = 60_000 * Timing.MS;

    /** An idle route's loss ends after 512 probes, as in a controller that has measured it. */
    private static final long LOSS_TIMEOUT_NS = 600_000 * Timing.MS;

    private static final FlowHealth UNVERIFIED = ChildFindings.createHealth(Level.UNKNOWN, Cause.PATH_UNVERIFIED);

    /** {@code measuredPaths} are those whose impairment may be the cause of {@code health}, or hidden by it. */
    private record Entry(Flow flow, FlowHealth health, List<Path> measuredPaths) {
        long getTimeoutNs() {
            boolean mayBeLossy = health.getCause() == Cause.PACKET_LOSS
                    && measuredPaths.stream()
                            .anyMatch(path -> isActive(path) && path.route != null && path.route.mayBeLossy());
            return mayBeLossy ? LOSS_TIMEOUT_NS : MEASUREMENT_TIMEOUT_NS;
        }

        boolean needsMeasurement() {
            return measuredPaths.equals(listMeasuredPaths(flow, health))
                    && measuredPaths.stream().noneMatch(path -> isActive(path) && path.findImpairment() != null)
                    && measuredPaths.stream()
                            .anyMatch(path -> path.findImpairment() == null
                                    && path.route != null
                                    && (path.route.mayBeSlow() || path.route.mayBeLossy()));
        }
    }

    private final UpdateEngine engine;
    private final List<Entry> entries = new ArrayList<>();
    private final List<Route> markedRoutes = new ArrayList<>();
    private boolean isAwaitingChildren;
    private boolean hasDownFlows;
    private long measurementStartNs;

    RestoredHealth(UpdateEngine engine) {
        this.engine = engine;
    }

    void addFlow(Flow flow, FlowHealth health) {
        engine.setRestoredHealth(flow, health);
        List<Path> measuredPaths = listMeasuredPaths(flow, health);
        entries.add(new Entry(flow, health, measuredPaths));
        isAwaitingChildren = true;
        hasDownFlows |= health.getLevel() == Level.DOWN;
        for (Path path : measuredPaths) {
            if (path.route != null && path.route.links.length > 0) {
                // Only the cause latency_exceeded rules a loss out.
                path.route.setMayBeSlow(true);
                path.route.setMayBeLossy(
                        path.route.mayBeLossy() || health.getCause() != Cause.LATENCY_EXCEEDED || !isActive(path));
                markedRoutes.add(path.route);
            }
        }
    }

    boolean isAwaitingChildren() {
        return isAwaitingChildren;
    }

    void replaceDownWithUnknown() {
        if (hasDownFlows) {
            hasDownFlows = false;
            entries.stream()
                    .filter(entry -> entry.health.getLevel() == Level.DOWN)
                    .forEach(entry -> engine.setRestoredHealth(entry.flow, UNVERIFIED));
        }
    }

    void endWaitForChildren(long nowNs) {
        isAwaitingChildren = false;
        measurementStartNs = nowNs;
        releaseMeasuredFlows(nowNs);
    }

    /** No child reports the loss or latency of a whole route, so those last until they are found again or ruled out, or the flow moves. */
    void releaseMeasuredFlows(long nowNs) {
        if (isAwaitingChildren) {
            return;
        }
        entries.removeIf(entry -> {
            boolean isReleased = nowNs - measurementStartNs >= entry.getTimeoutNs() || !entry.needsMeasurement();
            if (isReleased) {
                engine.setRestoredHealth(entry.flow, null);
            }
            return isReleased;
        });
        if (entries.isEmpty()) {
            for (Route route : markedRoutes) {
                route.setMayBeSlow(false);
                route.setMayBeLossy(false);
            }
            markedRoutes.clear();
        }
    }

    private static List<Path> listMeasuredPaths(Flow flow, FlowHealth health) {
        boolean hasImpairedActivePath =
                health.getCause() == Cause.PACKET_LOSS || health.getCause() == Cause.LATENCY_EXCEEDED;
        if (health.getLevel() != Level.DEGRADED
                || (!hasImpairedActivePath && health.getCause() != Cause.STANDBY_FAILED)) {
            return List.of();
        }
        return flow.getDirections().stream()
                .flatMap(direction -> direction.getPaths().stream().skip(hasImpairedActivePath ? 0 : 1))
                .toList();
    }

    private static boolean isActive(Path path) {
        return path.direction.getPaths().indexOf(path) == 0;
    }
}
