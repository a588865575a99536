package io.bulkhead.cli.lab;

import io.bulkhead.lab.Progress;
import io.bulkhead.lab.cluster.Slowdown;
import io.bulkhead.lab.cluster.SwitchKind;
import io.bulkhead.lab.judge.RequestLatencies;
import io.bulkhead.lab.judge.TimeBounds;
import io.bulkhead.lab.run.LabRun;
import io.bulkhead.lab.run.OutputDirectory;
import io.bulkhead.lab.workload.Scenario;
import io.bulkhead.lab.workload.ThroughputScenario;
import io.bulkhead.lab.workload.Workload;
import io.bulkhead.lab.workload.WorkloadFiles;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Locale;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;

@Command(
        name = "throughput",
        description = "Sends operator changes through the batch API at each rate in turn, under traffic, and prints"
                + " the time from request to installed. Saves the scenario under DIR/workload.")
final class ThroughputCommand implements Callable<Integer> {
    @Spec
    private CommandSpec spec;

    @Parameters(paramLabel = "WORKLOAD", description = "A directory with network.json and flows.csv.")
    private Path workloadDirectory;

    @Option(
            names = "--changes-per-minute",
            split = ",",
            paramLabel = "N",
            defaultValue = "200000,500000,1000000",
            description = "The rates. Default: ${DEFAULT-VALUE}.")
    private List<Integer> changesPerMinute;

    @Option(names = "--seconds", defaultValue = "15", description = "The time at each rate. Default: ${DEFAULT-VALUE}.")
    private int seconds;

    @Option(
            names = "--hot-share",
            defaultValue = "0",
            description = "The fraction of the changes that go to 1%% of the flows. Default: ${DEFAULT-VALUE}.")
    private double hotShare;

    @Option(names = "--seed", defaultValue = "1", description = "Selects the changes. Default: ${DEFAULT-VALUE}.")
    private long seed;

    @Option(names = "--output", required = true, paramLabel = "DIR", description = "Receives the evidence and logs.")
    private Path outputDirectory;

    @Override
    public Integer call() throws IOException, InterruptedException {
        ThroughputScenario plan = new ThroughputScenario(changesPerMinute, seconds);
        Workload workload = WorkloadFiles.read(workloadDirectory);
        Scenario scenario = plan.generate(workload, hotShare, seed);
        OutputDirectory output = OutputDirectory.prepare(outputDirectory);
        output.saveWorkload(workload, scenario);
        LabRun run = new LabRun(
                workload, scenario, output, new Progress(spec.commandLine().getErr()));
        // The higher rates are meant to overload the cluster.
        run.setTimeBounds(TimeBounds.REPORTED);
        LabRun.Verdict verdict = run.execute(Slowdown.NONE, SwitchKind.SOFTWARE);
        RequestLatencies latencies = verdict.measures().requestToInstalled();
        for (ThroughputScenario.Step step : plan.getSteps()) {
            spec.commandLine()
                    .getOut()
                    .printf(
                            Locale.ROOT,
                            "Request to installed at %,d changes a minute: %s%n",
                            step.changesPerMinute(),
                            latencies
                                    .selectSentBetween(1000 * step.startMs(), 1000 * step.endMs())
                                    .format());
        }
        return RunCommand.printVerdict(verdict, spec);
    }
}
