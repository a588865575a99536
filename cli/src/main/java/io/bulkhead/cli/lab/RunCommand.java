package io.bulkhead.cli.lab;

import io.bulkhead.lab.Progress;
import io.bulkhead.lab.cluster.LabDirectory;
import io.bulkhead.lab.cluster.Slowdown;
import io.bulkhead.lab.cluster.SwitchKind;
import io.bulkhead.lab.run.LabRun;
import io.bulkhead.lab.run.OutputDirectory;
import io.bulkhead.lab.workload.Scenario;
import io.bulkhead.lab.workload.Workload;
import io.bulkhead.lab.workload.WorkloadFiles;
import io.bulkhead.model.network.Network;
import java.io.IOException;
import java.nio.file.Path;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;

@Command(
        name = "run",
        description = "Starts a cluster, plays a scenario, writes the evidence, prints the measures, and stops every"
                + " process. Exits with 1 on a violation.")
final class RunCommand implements Callable<Integer> {
    @Spec
    private CommandSpec spec;

    @Parameters(paramLabel = "WORKLOAD", description = "A directory with network.json, flows.csv and scenarios/.")
    private Path workloadDirectory;

    @Option(names = "--scenario", required = true, paramLabel = "NAME", description = "Plays scenarios/NAME.json.")
    private String scenarioName;

    @Option(names = "--output", required = true, paramLabel = "DIR", description = "Receives the evidence and logs.")
    private Path outputDirectory;

    @Option(
            names = "--directory",
            paramLabel = "DIR",
            description = "Runs as the first host of an unused deployment from 'lab init'.")
    private @Nullable Path labDirectory;

    @Option(
            names = "--plan-budget",
            paramLabel = "N",
            description = "Overrides the network's plan_budget. 0 turns contingency plans off.")
    private @Nullable Integer planBudget;

    @Mixin
    private SwitchOption switchOption;

    @Mixin
    private SlowdownOptions slowdownOptions;

    @Mixin
    private TimeBoundsOption timeBoundsOption;

    @Override
    public Integer call() throws IOException, InterruptedException {
        Progress progress = new Progress(spec.commandLine().getErr());
        Workload workload = readWorkload();
        Scenario scenario = WorkloadFiles.readScenario(workloadDirectory, scenarioName, workload.network());
        SwitchKind switchKind = switchOption.getCheckedKind();
        Slowdown slowdown = slowdownOptions.getSlowdown();
        if (labDirectory != null && !slowdown.equals(Slowdown.NONE)) {
            throw new IllegalArgumentException("--directory=" + labDirectory + " cannot be combined with added delays");
        }
        LabRun run = new LabRun(workload, scenario, OutputDirectory.prepare(outputDirectory), progress);
        run.setTimeBounds(timeBoundsOption.getTimeBounds());
        return printVerdict(
                labDirectory == null
                        ? run.execute(slowdown, switchKind)
                        : run.execute(new LabDirectory(labDirectory), switchKind),
                spec);
    }

    private Workload readWorkload() throws IOException {
        Workload workload = WorkloadFiles.read(workloadDirectory);
        if (planBudget == null) {
            return workload;
        }
        if (planBudget < 0 || planBudget > Network.MAX_PLAN_BUDGET) {
            throw new IllegalArgumentException(
                    "--plan-budget=" + planBudget + "; expected 0 to " + Network.MAX_PLAN_BUDGET);
        }
        if (labDirectory != null) {
            throw new IllegalArgumentException(
                    "--directory=" + labDirectory + " cannot be combined with --plan-budget");
        }
        return new Workload(workload.network().withPlanBudget(planBudget), workload.flows());
    }

    /** Returns the exit code. */
    static int printVerdict(LabRun.Verdict verdict, CommandSpec spec) {
        spec.commandLine().getOut().println(verdict.report());
        return verdict.isPassed() ? ExitCode.OK : ExitCode.SOFTWARE;
    }
}
