package io.bulkhead.cli.lab;

import io.bulkhead.lab.Progress;
import io.bulkhead.lab.cluster.LabDirectory;
import io.bulkhead.lab.cluster.Slowdown;
import io.bulkhead.lab.cluster.SwitchKind;
import io.bulkhead.lab.judge.TimeBounds;
import io.bulkhead.lab.run.Demo;
import io.bulkhead.lab.run.LabRun;
import io.bulkhead.lab.run.OutputDirectory;
import io.bulkhead.lab.supervisor.SupervisorLock;
import io.bulkhead.lab.supervisor.SupervisorMain;
import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

/** Shows the system at work on a tiny network. */
@Command(
        name = "demo",
        description = "Starts a small cluster, installs flows, cuts a fiber, kills the parent's leader, compromises a"
                + " domain, and shows what happened.")
public final class DemoCommand implements Callable<Integer> {
    @Spec
    private CommandSpec spec;

    @Option(names = "--keep-running", description = "Leaves the cluster up afterwards, until Ctrl-C or 'lab down'.")
    private boolean keepRunning;

    @Option(names = "--output", paramLabel = "DIR", description = "Receives the evidence. Default: a temporary one.")
    private @Nullable Path outputDirectory;

    @Override
    public Integer call() throws IOException, InterruptedException {
        PrintWriter out = spec.commandLine().getOut();
        Demo demo = Demo.create();
        OutputDirectory output = OutputDirectory.prepare(
                outputDirectory == null ? Files.createTempDirectory("bulkhead-demo-") : outputDirectory);
        output.saveWorkload(demo.workload(), demo.scenario());
        out.println(demo.describePlan());
        try (LabRun run = new LabRun(demo.workload(), demo.scenario(), output, new Progress(out))) {
            // The demo runs on any machine.
            run.setTimeBounds(TimeBounds.REPORTED);
            LabDirectory directory = run.createDeployment(keepRunning, Slowdown.NONE);
            run.playScenario(directory, SwitchKind.SOFTWARE);
            LabRun.Verdict verdict = run.judgeEvidence();
            out.printf("%nAs the switches and the API client recorded it:%n");
            int exitCode = RunCommand.printVerdict(verdict, spec);
            if (keepRunning) {
                SupervisorLock lock = new SupervisorLock(directory);
                try (lock) {
                    UpCommand.printUsage(directory, out);
                    SupervisorMain.serveFaults(run.getCluster());
                }
            }
            return exitCode;
        }
    }
}
