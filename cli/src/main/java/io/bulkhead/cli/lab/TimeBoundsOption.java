package io.bulkhead.cli.lab;

import io.bulkhead.lab.judge.TimeBounds;
import picocli.CommandLine.Option;

final class TimeBoundsOption {
    @Option(
            names = "--untimed",
            description =
                    "Reports a missed time bound without failing the run. For a machine that is too small for its cluster.")
    private boolean isUntimed;

    TimeBounds getTimeBounds() {
        return isUntimed ? TimeBounds.REPORTED : TimeBounds.ENFORCED;
    }
}
