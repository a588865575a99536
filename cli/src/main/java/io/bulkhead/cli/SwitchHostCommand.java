package io.bulkhead.cli;

import io.bulkhead.deployment.Deployment;
import io.bulkhead.model.network.NetworkFile;
import io.bulkhead.softswitch.core.SwitchLimits;
import io.bulkhead.softswitch.host.HostLayout;
import io.bulkhead.softswitch.host.SwitchHost;
import io.bulkhead.softswitch.host.SwitchHostConfig;
import io.bulkhead.softswitch.link.FabricObserver;
import io.bulkhead.softswitch.link.Wiring;
import io.bulkhead.transport.Address;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(name = "switch-host", description = "Run software switches for a deployment, until the process is stopped.")
final class SwitchHostCommand implements Callable<Integer> {
    @Parameters(
            index = "0",
            paramLabel = "NETWORK",
            description = "The network.json that the deployment was made from.")
    private Path networkFile = Path.of("");

    @Parameters(index = "1", paramLabel = "DEPLOYMENT", description = "Holds a switches-DOMAIN directory per domain.")
    private Path deploymentDirectory = Path.of("");

    @Option(
            names = "--hosts",
            split = ",",
            paramLabel = "HOST:PORT",
            description = "The UDP addresses of all switch hosts. Without it, this host runs every switch.")
    private List<String> addresses = List.of(Address.LOOPBACK + ":0");

    @Option(names = "--index", description = "The index of this host in --hosts. Default: ${DEFAULT-VALUE}.")
    private int hostIndex = 0;

    @Option(names = "--threads", description = "Forwarding threads; equal on all hosts. Default: ${DEFAULT-VALUE}.")
    private int threadCount = 1;

    @Option(names = "--max-entries", description = "The flow entries that one switch holds. Default: no limit.")
    private int maxEntryCount = SwitchLimits.UNLIMITED;

    @Option(names = "--max-meters", description = "The meters that one switch holds. Default: no limit.")
    private int maxMeterCount = SwitchLimits.UNLIMITED;

    @Option(names = "--max-changes-per-second", description = "One switch's table changes. Default: no limit.")
    private int maxChangesPerSecond = SwitchLimits.UNLIMITED;

    @Override
    public Integer call() throws IOException, InterruptedException {
        SwitchHostConfig config = new SwitchHostConfig(
                new Deployment(deploymentDirectory),
                new Wiring(NetworkFile.read(networkFile)),
                new HostLayout(addresses.stream().map(Address::parse).toList(), threadCount),
                hostIndex,
                new SwitchLimits(maxEntryCount, maxMeterCount, maxChangesPerSecond));
        try (SwitchHost host = SwitchHost.start(config, System::nanoTime, partition -> FabricObserver.NONE)) {
            host.awaitTermination();
        }
        return 0;
    }
}
