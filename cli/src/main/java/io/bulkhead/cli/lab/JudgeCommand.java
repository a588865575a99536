package io.bulkhead.cli.lab;

import io.bulkhead.lab.judge.Judge;
import io.bulkhead.lab.judge.Report;
import java.io.IOException;
import java.nio.file.Path;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;

@Command(
        name = "judge",
        description =
                "Checks and measures the evidence of a run, and writes measures.json. Exits with 1 on a violation.")
final class JudgeCommand implements Callable<Integer> {
    @Spec
    private CommandSpec spec;

    @Parameters(index = "0", paramLabel = "WORKLOAD", description = "The workload directory.")
    private Path workloadDirectory;

    @Parameters(index = "1", paramLabel = "EVIDENCE", description = "The output directory of lab run.")
    private Path evidenceDirectory;

    @Option(
            names = "--outside",
            paramLabel = "DOMAIN",
            description = "Also print the reroute times of the flows that have no path in this domain.")
    private @Nullable String outsideDomain;

    @Mixin
    private TimeBoundsOption timeBoundsOption;

    @Override
    public Integer call() throws IOException {
        Report report = Judge.judgeRun(workloadDirectory, evidenceDirectory, timeBoundsOption.getTimeBounds());
        spec.commandLine().getOut().println(report.format());
        if (outsideDomain != null) {
            spec.commandLine().getOut().println(report.formatReroutesOutside(outsideDomain));
        }
        return report.hasViolations() ? 1 : 0;
    }
}
