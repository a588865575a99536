package io.bulkhead.gateway.availability;

import io.bulkhead.model.EnumNames;
import io.bulkhead.protocol.FlowHealth;
import java.math.BigDecimal;
import java.math.RoundingMode;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * One flow's time in a period. The four durations add up to its time in service.
 *
 * @param pathFailureCount includes the failures whose repair was too fast to show as an outage
 */
public record Availability(
        String id,
        long okMs,
        long degradedMs,
        long downMs,
        long unknownMs,
        int pathFailureCount,
        List<Outage> outages) {
    /**
     * A time of being down, which an unknown span does not interrupt.
     *
     * @param endMs null if it lasts beyond the period
     * @param downMs the observed part of it that is in the period
     */
    public record Outage(long startMs, @Nullable Long endMs, long downMs, String cause) {}

    static Availability compute(String id, Timeline timeline, Coverage coverage, long fromMs, long toMs) {
        long[] durationsMs = new long[ServiceState.values().length];
        List<Outage> outages = new ArrayList<>();
        int pathFailureCount = 0;
        Transition current = new Transition(0, ServiceState.ABSENT, 0, false);
        Transition onset = current;
        for (Transition next : timeline.getTransitions()) {
            pathFailureCount += next.isPathFailure() && next.timeMs() >= fromMs && next.timeMs() < toMs ? 1 : 0;
            if (next.state() == current.state()) {
                continue;
            }
            if (current.state() == ServiceState.ABSENT) {
                // A flow that was first seen after a gap may have been in service since the gap began.
                long startMs = Math.max(current.timeMs(), coverage.findLastObservedMs(next.timeMs()));
                durationsMs[ServiceState.UNKNOWN.ordinal()] +=
                        Math.max(0, Math.min(toMs, next.timeMs()) - Math.max(fromMs, startMs));
            }
            addSpan(current, onset, next.timeMs(), coverage, fromMs, toMs, durationsMs, outages);
            current = next;
            onset = next.state() == ServiceState.UNKNOWN || next.state() == onset.state() ? onset : next;
        }
        addSpan(current, onset, Long.MAX_VALUE, coverage, fromMs, toMs, durationsMs, outages);
        return new Availability(
                id,
                durationsMs[ServiceState.OK.ordinal()],
                durationsMs[ServiceState.DEGRADED.ordinal()],
                durationsMs[ServiceState.DOWN.ordinal()],
                durationsMs[ServiceState.UNKNOWN.ordinal()],
                pathFailureCount,
                outages);
    }

    /** {@code onset} is the latest change between known states. */
    private static void addSpan(
            Transition start,
            Transition onset,
            long endMs,
            Coverage coverage,
            long fromMs,
            long toMs,
            long[] durationsMs,
            List<Outage> outages) {
        long firstMs = Math.max(fromMs, start.timeMs());
        long lastMs = Math.min(toMs, endMs);
        if (start.state() == ServiceState.ABSENT || firstMs >= lastMs) {
            return;
        }
        long observedMs = coverage.countObservedMs(firstMs, lastMs);
        durationsMs[start.state().ordinal()] += observedMs;
        durationsMs[ServiceState.UNKNOWN.ordinal()] += lastMs - firstMs - observedMs;
        if (start.state() == ServiceState.DOWN && observedMs > 0) {
            FlowHealth.Cause cause =
                    Objects.requireNonNullElse(FlowHealth.Cause.forNumber(onset.cause()), FlowHealth.Cause.NONE);
            boolean isResumed =
                    !outages.isEmpty() && outages.get(outages.size() - 1).startMs() == onset.timeMs();
            long downMs =
                    observedMs + (isResumed ? outages.remove(outages.size() - 1).downMs() : 0);
            outages.add(new Outage(onset.timeMs(), endMs > toMs ? null : endMs, downMs, EnumNames.formatName(cause)));
        }
    }

    /** Returns the share of the known time in which it forwarded, or null if none is known. Only no outage gives 100. */
    public @Nullable BigDecimal computePercent() {
        long knownMs = okMs + degradedMs + downMs;
        return knownMs == 0
                ? null
                : BigDecimal.valueOf(100 * (okMs + degradedMs))
                        .divide(BigDecimal.valueOf(knownMs), 6, RoundingMode.DOWN);
    }

    public boolean wasInService() {
        return okMs + degradedMs + downMs + unknownMs > 0;
    }
}
