package io.bulkhead.controller.parent.detection;

import io.bulkhead.controller.parent.state.Flow;
import io.bulkhead.controller.parent.state.Path;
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

    private static final FlowHealth UNVERIFIED = ChildFindings.createHealth(Level.UNKNOWN, Cause.PATH_UNVERIFIED);

    private record Entry(Flow flow, FlowHealth health, List<Path> activePaths) {
        boolean needsMeasurement() {
            return health.getLevel() == Level.DEGRADED
                    && (health.getCause() == Cause.PACKET_LOSS || health.getCause() == Cause.LATENCY_EXCEEDED)
                    && !activePaths.isEmpty()
                    && activePaths.equals(listActivePaths(flow))
                    && activePaths.stream().allMatch(path -> path.findImpairment() == null);
        }
    }

    private final UpdateEngine engine;
    private final List<Entry> entries = new ArrayList<>();
    private boolean isAwaitingChildren;
    private boolean hasDownFlows;
    private long measurementDeadlineNs;

    RestoredHealth(UpdateEngine engine) {
        this.engine = engine;
    }

    void addFlow(Flow flow, FlowHealth health) {
        engine.setRestoredHealth(flow, health);
        entries.add(new Entry(flow, health, listActivePaths(flow)));
        isAwaitingChildren = true;
        hasDownFlows |= health.getLevel() == Level.DOWN;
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
        measurementDeadlineNs = nowNs + MEASUREMENT_TIMEOUT_NS;
        releaseMeasuredFlows(nowNs);
    }

    /** No child reports the loss or latency of a whole route, so those last until they are found again, or the flow moves. */
    void releaseMeasuredFlows(long nowNs) {
        if (isAwaitingChildren) {
            return;
        }
        entries.removeIf(entry -> {
            boolean isReleased = nowNs - measurementDeadlineNs >= 0 || !entry.needsMeasurement();
            if (isReleased) {
                engine.setRestoredHealth(entry.flow, null);
            }
            return isReleased;
        });
    }

    private static List<Path> listActivePaths(Flow flow) {
        return flow.getDirections().stream()
                .flatMap(direction -> direction.getPaths().stream().limit(1))
                .toList();
    }
}
