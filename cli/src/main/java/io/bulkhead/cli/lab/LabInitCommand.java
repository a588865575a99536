package io.bulkhead.cli.lab;

import io.bulkhead.deployment.HostList;
import io.bulkhead.lab.cluster.LabDirectory;
import io.bulkhead.lab.workload.Workload;
import io.bulkhead.lab.workload.WorkloadFiles;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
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
            description = "A host list, as for 'bulkhead init'. The first gateway's host also runs the switches.")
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

    @Override
    public Integer call() throws IOException {
        Workload workload = WorkloadFiles.read(workloadDirectory);
        LabDirectory directory = new LabDirectory(labDirectory);
        directory.createDistributed(workload.network(), HostList.read(hostsFile, firstPort), bindAddress);
        List<String> hosts = directory.readLayout().listHosts();
        spec.commandLine()
                .getOut()
                .printf("Wrote a deployment for %s. The switches run on %s.%n", String.join(", ", hosts), hosts.get(0));
        return ExitCode.OK;
    }
}
