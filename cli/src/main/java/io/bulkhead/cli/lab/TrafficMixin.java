package io.bulkhead.cli.lab;

import io.bulkhead.lab.generate.TrafficOptions;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The flows, changes and seed of a generated workload. */
final class TrafficMixin {
    private static final int FLOWS_PER_SWITCH = 20;
    private static final int FLOWS_PER_CHANGE = 60;
    private static final int MIN_CHANGES_PER_MINUTE = 600;

    @Option(names = "--flows", paramLabel = "N", description = "The number of flows (default: 20 per switch).")
    private @Nullable Integer flowCount;

    @Option(
            names = "--changes-per-minute",
            paramLabel = "N",
            description = "The rate of operator changes (default: one per 60 flows, and at least 600).")
    private @Nullable Integer changesPerMinute;

    @Option(
            names = "--skew",
            paramLabel = "FRACTION",
            description = "The fraction of all flows that end on one switch, such as 0.33 (default: 0).")
    private double skew;

    @Option(
            names = "--feature-share",
            paramLabel = "FRACTION",
            description =
                    "The fraction of all flows that use a substation's features, such as 1+1 protection (default: 0).")
    private double featureShare;

    @Option(names = "--seed", paramLabel = "N", description = "The same seed gives the same workload (default: 1).")
    private long seed = 1;

    long getSeed() {
        return seed;
    }

    TrafficOptions getTraffic(int switchCount) {
        int flows = flowCount == null ? FLOWS_PER_SWITCH * switchCount : flowCount;
        int changes = changesPerMinute == null
                ? Math.max(MIN_CHANGES_PER_MINUTE, flows / FLOWS_PER_CHANGE)
                : changesPerMinute;
        return new TrafficOptions(flows, changes, skew, featureShare);
    }
}
