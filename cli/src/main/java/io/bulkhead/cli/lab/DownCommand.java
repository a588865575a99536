package io.bulkhead.cli.lab;

import io.bulkhead.lab.cluster.LabDirectory;
import io.bulkhead.lab.supervisor.SupervisorClient;
import java.io.IOException;
import java.nio.file.Path;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

@Command(name = "down", description = "Stops every process of a lab on this machine, and keeps its files.")
final class DownCommand implements Callable<Integer> {
    @Spec
    private CommandSpec spec;

    @Option(names = "--directory", required = true, paramLabel = "DIR", description = "The directory of 'lab up'.")
    private Path labDirectory;

    @Override
    public Integer call() throws IOException, InterruptedException {
        boolean wasRunning = new SupervisorClient(new LabDirectory(labDirectory)).stopLab();
        spec.commandLine().getOut().println(wasRunning ? "The lab has stopped." : "The lab was not running.");
        return ExitCode.OK;
    }
}
