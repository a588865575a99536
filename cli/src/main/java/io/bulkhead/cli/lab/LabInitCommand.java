package io.bulkhead.cli.lab;

import io.bulkhead.deployment.HostList;
import io.bulkhead.lab.cluster.LabDirectory;
import io.bulkhead.lab.cluster.Layout;
import io.bulkhead.lab.cluster.SwitchPlacement;
import io.bulkhead.model.network.Network;
import io.bulkhead.model.network.NetworkFile;
import java.io.IOException;
import java.nio.file.Path;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;

@Command(
        name = "init",
        description = "Writes a deployment for several machines. Copy DIR to each, and start its share there with"
                + " 'lab up --host NAME'.")
final class LabInitCommand implements Callable<Integer> {
    @Spec
    private CommandSpec spec;

    @Parameters(paramLabel = "WORKLOAD", description = "A directory with network.json and flows.csv.")
    private Path workloadDirectory;

    @Option(names = "--directory", required = true, paramLabel = "DIR", description = "A new or empty directory.")
    private Path labDirectory;

    @Option(
            names = "--hosts",
            required = true,
            paramLabel = "FILE",
            description =
                    "A host list, as for 'bulkhead init'. The hosts that name 'switches' share the switches. Default: the first gateway's host.")
    private Path hostsFile;

    @Option(
            names = "--first-port",
            defaultValue = "10000",
            paramLabel = "PORT",
            description = "Each host uses consecutive ports from here. Default: ${DEFAULT-VALUE}.")
    private int firstPort;

    @Option(
            names = "--bind-address",
            paramLabel = "ADDRESS",
            description = "The address on which processes listen, such as 0.0.0.0. Default: their host's name.")
    private @Nullable String bindAddress;

    @Option(
            names = "--process-per-switch",
            description = "Runs each switch as its own process, instead of one process for each host.")
    private boolean isProcessPerSwitch;

    @Option(
            names = "--switch-threads",
            defaultValue = "1",
            paramLabel = "COUNT",
            description = "The forwarding threads of each host's one switch process. Default: ${DEFAULT-VALUE}.")
    private int switchThreadCount;

    @Override
    public Integer call() throws IOException {
        if (switchThreadCount < 1) {
            throw new IllegalArgumentException("--switch-threads=" + switchThreadCount + "; expected at least 1");
        }
        Network network = NetworkFile.readWorkload(workloadDirectory.resolve("network.json"));
        LabDirectory directory = new LabDirectory(labDirectory);
        directory.createDistributed(
                network,
                HostList.read(hostsFile, firstPort),
                bindAddress,
                new SwitchPlacement(isProcessPerSwitch, switchThreadCount));
        Layout layout = directory.readLayout();
        spec.commandLine()
                .getOut()
                .printf(
                        "Wrote a deployment for %d machines. Start 'lab run' on %s, and 'lab up --host NAME' on the others.%n",
                        layout.machines().size(), layout.getFirstMachine());
        return ExitCode.OK;
    }
}
