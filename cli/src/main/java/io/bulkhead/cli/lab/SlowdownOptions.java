package io.bulkhead.cli.lab;

import io.bulkhead.lab.cluster.Slowdown;
import io.bulkhead.softswitch.core.SwitchLimits;
import picocli.CommandLine.Option;

/** The options that add a real deployment's delays to a lab on one machine. */
final class SlowdownOptions {
    private static final int MAX_ROUND_TRIP_MS = 1_000;

    @Option(
            names = "--tier-round-trip-ms",
            paramLabel = "MS",
            description = "Adds this round trip between the domains and the parent.")
    private double tierRoundTripMs;

    @Option(
            names = "--replica-round-trip-ms",
            paramLabel = "MS",
            description = "Adds this round trip between the replicas of each group.")
    private double replicaRoundTripMs;

    @Option(
            names = "--switch-round-trip-ms",
            paramLabel = "MS",
            description = "Adds this round trip between the switches and their controllers.")
    private double switchRoundTripMs;

    @Option(
            names = "--counter-age-ms",
            paramLabel = "MS",
            description = "Each software switch refreshes its counters only this often.")
    private int counterAgeMs;

    @Option(
            names = "--switch-changes-per-second",
            paramLabel = "N",
            description = "Limits each software switch to this many rule changes a second.")
    private int switchChangesPerSecond = SwitchLimits.UNLIMITED;

    Slowdown getSlowdown() {
        if (switchChangesPerSecond < 1) {
            throw new IllegalArgumentException(
                    "--switch-changes-per-second=" + switchChangesPerSecond + "; expected at least 1");
        }
        if (counterAgeMs < 0) {
            throw new IllegalArgumentException("--counter-age-ms=" + counterAgeMs + "; expected at least 0");
        }
        return new Slowdown(
                convertToUs("--tier-round-trip-ms", tierRoundTripMs),
                convertToUs("--replica-round-trip-ms", replicaRoundTripMs),
                convertToUs("--switch-round-trip-ms", switchRoundTripMs),
                counterAgeMs,
                switchChangesPerSecond);
    }

    private static int convertToUs(String option, double valueMs) {
        if (!(valueMs >= 0 && valueMs <= MAX_ROUND_TRIP_MS)) {
            throw new IllegalArgumentException(option + "=" + valueMs + "; expected 0 to " + MAX_ROUND_TRIP_MS);
        }
        return (int) Math.round(valueMs * 1000);
    }
}
