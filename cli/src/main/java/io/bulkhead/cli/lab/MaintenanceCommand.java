package io.bulkhead.cli.lab;

import io.bulkhead.lab.Progress;
import io.bulkhead.lab.run.MaintenanceRun;
import io.bulkhead.lab.run.OutputDirectory;
import io.bulkhead.lab.workload.WorkloadFiles;
import java.io.IOException;
import java.nio.file.Path;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;

@Command(
        name = "maintenance",
        description =
                "Drains the busiest transit domain under traffic, undrains it and reoptimizes. Fails if a packet is lost.")
final class MaintenanceCommand implements Callable<Integer> {
    @Spec
    private CommandSpec spec;

    @Parameters(paramLabel = "WORKLOAD", description = "The workload's directory.")
    private Path workloadDirectory;

    @Option(names = "--output", required = true, paramLabel = "DIR", description = "Receives the evidence and logs.")
    private Path outputDirectory;

    @Mixin
    private SwitchOption switchOption;

    @Override
    public Integer call() throws IOException, InterruptedException {
        return RunCommand.printVerdict(
                MaintenanceRun.execute(
                        WorkloadFiles.read(workloadDirectory),
                        switchOption.getCheckedKind(),
                        OutputDirectory.prepare(outputDirectory),
                        new Progress(spec.commandLine().getErr())),
                spec);
    }
}
