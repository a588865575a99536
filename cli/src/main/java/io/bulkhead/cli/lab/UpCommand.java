package io.bulkhead.cli.lab;

import io.bulkhead.client.ClientConfig;
import io.bulkhead.lab.cluster.LabDirectory;
import io.bulkhead.lab.supervisor.SupervisorClient;
import io.bulkhead.lab.supervisor.SupervisorOptions;
import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.Path;
import java.util.List;
import java.util.Set;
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
        name = "up",
        description = "Starts a cluster in the background, loads the workload's flows, and returns once it is ready."
                + " Writes DIR/client.json. A stopped lab in DIR starts again with its stored flows.")
final class UpCommand implements Callable<Integer> {
    @Spec
    private CommandSpec spec;

    @Parameters(paramLabel = "WORKLOAD", description = "A directory with network.json and flows.csv.")
    private Path workloadDirectory;

    @Option(names = "--directory", required = true, paramLabel = "DIR", description = "Holds the lab's files.")
    private Path labDirectory;

    @Option(names = "--no-flows", description = "Does not load flows.csv.")
    private boolean skipFlows;

    @Option(
            names = "--isolatable",
            split = ",",
            paramLabel = "GROUP",
            description = "The groups that 'lab fault isolate' can cut off. Default: all, for up to 500 switches.")
    private List<String> isolatableGroups = List.of();

    @Option(names = "--host", paramLabel = "NAME", description = "Starts this host's share of a 'lab init' deployment.")
    private @Nullable String host;

    @Mixin
    private SwitchOption switchOption;

    @Override
    public Integer call() throws IOException, InterruptedException {
        LabDirectory directory = new LabDirectory(labDirectory);
        if (host != null && !directory.exists()) {
            throw new IOException("--host=" + host + " needs a deployment from 'lab init' in " + labDirectory);
        }
        SupervisorOptions options = new SupervisorOptions(
                workloadDirectory.toAbsolutePath().toString(),
                host,
                !skipFlows,
                Set.copyOf(isolatableGroups),
                switchOption.getCheckedKind());
        new SupervisorClient(directory).startLab(options, spec.commandLine().getErr());
        if (host == null || host.equals(directory.readLayout().getFirstMachine())) {
            printUsage(directory, spec.commandLine().getOut());
        }
        return ExitCode.OK;
    }

    static void printUsage(LabDirectory directory, PrintWriter output) throws IOException {
        Path clientFile = directory.getDeployment().getClientFile();
        output.println("The lab is running.");
        output.println("  Console:        "
                + ClientConfig.readFile(clientFile).urls().get(0) + " (sign in with the token in client.json)");
        output.println("  Command line:   export BULKHEAD_CLIENT=" + clientFile);
        output.println("  Inject a fault: bulkhead lab fault kill --controller parent --replica leader --directory "
                + directory.root());
        output.println("  Stop it:        bulkhead lab down --directory " + directory.root());
        output.flush();
    }
}
