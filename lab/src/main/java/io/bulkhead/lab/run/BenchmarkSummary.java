package io.bulkhead.lab.run;

import io.bulkhead.lab.judge.Durations;
import io.bulkhead.lab.judge.Measures;
import java.util.List;
import java.util.Locale;
import java.util.function.Function;
import java.util.function.ToDoubleFunction;

/** The median and the worst value of each measure over repeated runs of one scenario. */
public final class BenchmarkSummary {
    private final List<Measures> runs;
    private final StringBuilder table = new StringBuilder();

    private BenchmarkSummary(List<Measures> runs) {
        this.runs = runs;
    }

    /** {@code runs} must not be empty. Of several cuts, the first counts. */
    public static String format(List<Measures> runs) {
        BenchmarkSummary summary = new BenchmarkSummary(runs);
        summary.table.append("%-34s %10s %10s".formatted("Over " + runs.size() + " runs, in ms", "median", "worst"));
        if (!runs.get(0).cuts().isEmpty()) {
            summary.addCutRow("reroute p50", Measures.Cut::reroute, 50);
            summary.addCutRow("reroute p99", Measures.Cut::reroute, 99);
            summary.addCutRow("reroute of the slowest flow", Measures.Cut::reroute, 100);
            summary.addCutRow("outage with a standby, p99", Measures.Cut::outageWithStandby, 99);
            summary.addRow(
                    "request in the storm, p99",
                    run -> run.selectRequestsDuringStorm(run.cuts().get(0)).getPercentileMs(99));
        }
        summary.addRow(
                "request before any cut, p99",
                run -> run.selectRequestsBeforeCut().getPercentileMs(99));
        summary.addRow("initial load", run -> run.initialLoadUs() / 1000.0);
        return summary.table.toString();
    }

    private void addCutRow(String name, Function<Measures.Cut, Durations> measure, int percent) {
        addRow(name, run -> measure.apply(run.cuts().get(0)).getPercentileMs(percent));
    }

    /** The median of an even number of runs is the worse of the middle two. */
    private void addRow(String name, ToDoubleFunction<Measures> measure) {
        double[] valuesMs = runs.stream().mapToDouble(measure).sorted().toArray();
        table.append(String.format(
                Locale.ROOT,
                "%n%-34s %,10.1f %,10.1f",
                name,
                valuesMs[valuesMs.length / 2],
                valuesMs[valuesMs.length - 1]));
    }
}
