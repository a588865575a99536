package io.bulkhead.cli.lab;

import io.bulkhead.lab.Progress;
import io.bulkhead.lab.cluster.Slowdown;
import io.bulkhead.lab.cluster.SwitchKind;
import io.bulkhead.lab.generate.GeneratedWorkload;
import io.bulkhead.lab.generate.TopologyOptions;
import io.bulkhead.lab.generate.TrafficOptions;
import io.bulkhead.lab.generate.WorkloadGenerator;
import io.bulkhead.lab.judge.Measures;
import io.bulkhead.lab.process.Directories;
import io.bulkhead.lab.run.BenchmarkSummary;
import io.bulkhead.lab.run.LabRun;
import io.bulkhead.lab.run.OutputDirectory;
import io.bulkhead.lab.workload.Scenario;
import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

/** Repeats the headline run on a generated workload. */
@Command(
        name = "bench",
        description = {
            "Generates a workload, cuts its long-haul fiber on a fresh cluster several times, and prints the median"
                    + " and worst reroute times. Exits with 1 if a run has a violation. Its times count only if it merely missed a time bound.",
            "The default size (40 domains, 6,000 switches, 120,000 flows) is meant for 32 cores and 64 GiB."
                    + " On a small machine, try --domains 4."
        })
public final class BenchCommand implements Callable<Integer> {
    @Spec
    private CommandSpec spec;

    @Mixin
    private SizeOptions sizeOptions;

    @Mixin
    private TrafficMixin trafficOptions;

    @Mixin
    private SlowdownOptions slowdownOptions;

    @Option(names = "--scenario", paramLabel = "NAME", description = "A generated scenario (default: fiber-cut).")
    private String scenarioName = "fiber-cut";

    @Option(names = "--runs", paramLabel = "N", description = "The number of runs (default: 3).")
    private int runCount = 3;

    @Option(
            names = "--output",
            paramLabel = "DIR",
            description = "A new or empty directory for the workload and the evidence (default: a temporary one).")
    private @Nullable Path outputDirectory;

    @Mixin
    private TimeBoundsOption timeBoundsOption;

    @Override
    public Integer call() throws IOException, InterruptedException {
        if (runCount < 1) {
            throw new IllegalArgumentException("--runs=" + runCount + "; expected at least 1");
        }
        Slowdown slowdown = slowdownOptions.getSlowdown();
        TopologyOptions size = sizeOptions.getSize();
        TrafficOptions traffic = trafficOptions.getTraffic(size.switchCount());
        Path root = outputDirectory == null ? Files.createTempDirectory("bulkhead-bench-") : outputDirectory;
        Directories.createEmpty(root);
        PrintWriter out = spec.commandLine().getOut();
        Progress progress = new Progress(spec.commandLine().getErr());

        progress.report("generating the workload in " + root.resolve("workload"));
        GeneratedWorkload generated = WorkloadGenerator.generate(size, traffic, trafficOptions.getSeed());
        Scenario scenario = generated.getScenario(scenarioName);
        generated.write(root.resolve("workload"));
        out.println(generated.formatSummary());

        List<Measures> correctRuns = new ArrayList<>();
        int passedCount = 0;
        for (int number = 1; number <= runCount; number++) {
            progress.report("run " + number + " of " + runCount);
            OutputDirectory output = OutputDirectory.prepare(root.resolve("run-" + number));
            LabRun run = new LabRun(generated.workload(), scenario, output, progress);
            run.setTimeBounds(timeBoundsOption.getTimeBounds());
            LabRun.Verdict verdict = run.execute(slowdown, SwitchKind.SOFTWARE);
            out.println(verdict.report());
            passedCount += verdict.isPassed() ? 1 : 0;
            if (verdict.isCorrect()) {
                correctRuns.add(verdict.measures());
            }
        }
        if (!correctRuns.isEmpty()) {
            out.printf("%n%s%n", BenchmarkSummary.format(correctRuns));
        }
        out.printf("%d of %d runs passed; their evidence is in %s%n", passedCount, runCount, root);
        return passedCount == runCount ? ExitCode.OK : ExitCode.SOFTWARE;
    }
}
