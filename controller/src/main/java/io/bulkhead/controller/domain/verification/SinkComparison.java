package io.bulkhead.controller.domain.verification;

import io.bulkhead.routing.Leg;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.Set;

/**
 * A leg serves every access port of its last switch. While one port lacks packets, this finds the legs that deliver to another
 * port without that loss. The other port needs enough packets to have shown it, so a slow or new flow proves nothing.
 */
final class SinkComparison {
    /** A leg that loses this many on average loses at most a quarter of them once in 2,500 comparisons. */
    private static final int MIN_EXPECTED_LOSS_COUNT = 16;

    private static final int MIN_EXPECTED_PER_MISSING = 4;

    private record Key(Leg leg, LegSink otherSink) {}

    private static final class Totals {
        double expectedLossCount;
        long missingCount;
    }

    private final Map<Key, Totals> totalsByKey = new LinkedHashMap<>();
    private final Set<Leg> intactLegs = new LinkedHashSet<>();

    /** Adds the latest interval of both sinks, in which {@code leg} has carried packets to each. */
    void addInterval(Leg leg, LegSink sink, LegSink otherSink) {
        Totals totals = totalsByKey.computeIfAbsent(new Key(leg, otherSink), unused -> new Totals());
        totals.expectedLossCount +=
                (double) otherSink.getLatestCount(leg) * sink.countLatestMissing() / sink.countLatestSent();
        totals.missingCount += otherSink.countLatestMissing();
    }

    /** Requires a proof of the loss, which exceeds any skew of the counters. A result lasts until {@link #clear}. */
    boolean isLegIntact(Leg leg) {
        totalsByKey.forEach((key, totals) -> {
            // A surplus of other frames could hide the loss.
            long deviationCount = Math.abs(totals.missingCount);
            if (totals.expectedLossCount
                    >= Math.max(MIN_EXPECTED_LOSS_COUNT, MIN_EXPECTED_PER_MISSING * deviationCount)) {
                intactLegs.add(key.leg);
            }
        });
        return intactLegs.contains(leg);
    }

    void clear() {
        totalsByKey.clear();
        intactLegs.clear();
    }
}
