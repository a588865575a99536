package io.bulkhead.controller.parent.update;

import io.bulkhead.controller.Environment;
import io.bulkhead.controller.parent.state.Flow;
import io.bulkhead.controller.parent.state.Timing;
import java.util.Arrays;
import java.util.Locale;
import java.util.function.ObjDoubleConsumer;

/** Measures when the flows of the latest failure first passed each phase, counted from its first report. */
final class RerouteTimeline {
    /** A failure after this much quiet begins a new timeline. */
    private static final long QUIET_NS = 3_000 * Timing.MS;

    private static final int MAX_MS = 20_000;
    private static final double[] QUANTILES = {0.01, 0.5, 0.9, 0.99, 1};

    enum Phase {
        REPORTED,
        STARTED,
        RESERVED,
        PREPARED,
        VERIFIED,
        LOGGED,
        COMMITTED,
        REFUSED
    }

    private final Environment environment;
    private final int[][] countsByMs = new int[Phase.values().length][MAX_MS + 1];
    private final int[] totalCounts = new int[countsByMs.length];
    private int number;
    private long startNs;
    private long startWallTimeMs;
    private long lastFailureNs;

    RerouteTimeline(Environment environment) {
        this.environment = environment;
    }

    void recordFailure(Flow flow, long nowNs) {
        if (number == 0 || nowNs - lastFailureNs > QUIET_NS) {
            number++;
            startNs = nowNs;
            startWallTimeMs = environment.getWallTimeMs();
            Arrays.stream(countsByMs).forEach(counts -> Arrays.fill(counts, 0));
            Arrays.fill(totalCounts, 0);
        }
        lastFailureNs = nowNs;
        FlowTask task = FlowTask.of(flow);
        if (task.timelineNumber != number) {
            task.timelineNumber = number;
            task.passedPhases = 0;
        }
        recordPhase(task, Phase.REPORTED, nowNs);
    }

    void recordPhase(Flow flow, Phase phase, long nowNs) {
        recordPhase(FlowTask.of(flow), phase, nowNs);
    }

    void recordPhase(FlowTask task, Phase phase, long nowNs) {
        int bit = 1 << phase.ordinal();
        if (number > 0 && task.timelineNumber == number && (task.passedPhases & bit) == 0) {
            // A planned commit skips phases, which a later request of the flow must not fill in.
            task.passedPhases |= phase == Phase.COMMITTED ? -1 : bit;
            countsByMs[phase.ordinal()][(int) Math.max(0, Math.min(MAX_MS, (nowNs - startNs) / Timing.MS))]++;
            totalCounts[phase.ordinal()]++;
        }
    }

    void collectMetrics(ObjDoubleConsumer<String> collector) {
        collector.accept("bulkhead_reroute_start_timestamp_seconds", startWallTimeMs / 1e3);
        for (Phase phase : Phase.values()) {
            String label = "phase=\"" + phase.name().toLowerCase(Locale.ROOT) + "\"";
            collector.accept("bulkhead_reroute_phase_flows{" + label + "}", totalCounts[phase.ordinal()]);
            for (double quantile : QUANTILES) {
                collector.accept(
                        "bulkhead_reroute_phase_seconds{" + label + ",fraction=\"" + quantile + "\"}",
                        findQuantileMs(phase, quantile) / 1e3);
            }
        }
    }

    private int findQuantileMs(Phase phase, double quantile) {
        int[] counts = countsByMs[phase.ordinal()];
        long remainingCount = (long) Math.ceil(quantile * totalCounts[phase.ordinal()]);
        int timeMs = 0;
        while ((remainingCount -= counts[timeMs]) > 0) {
            timeMs++;
        }
        return timeMs;
    }
}
