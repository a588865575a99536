package io.bulkhead.cli.deployment;

import io.bulkhead.deployment.Deployment;
import io.bulkhead.deployment.DomainBoundary;
import io.bulkhead.deployment.Hierarchy;
import io.bulkhead.deployment.HostList;
import io.bulkhead.deployment.JsonFiles;
import io.bulkhead.deployment.SiteLayout;
import io.bulkhead.model.DomainInventory;
import io.bulkhead.model.network.Inventories;
import io.bulkhead.model.network.Network;
import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.util.List;
import java.util.Set;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;

@Command(
        name = "init",
        description = "Writes one directory per process, with its configuration, keys and systemd unit.")
public final class InitCommand implements Callable<Integer> {
    private static final SecureRandom RANDOM = new SecureRandom();

    @Spec
    private CommandSpec spec;

    @Parameters(paramLabel = "NETWORK", description = "The network.json file.")
    private Path networkFile;

    @Option(
            names = "--directory",
            required = true,
            paramLabel = "DIRECTORY",
            description = "Where to write the deployment.")
    private Path directory;

    @Option(names = "--gateways", paramLabel = "COUNT", description = "Default: ${DEFAULT-VALUE}.")
    private int gatewayCount = Deployment.DEFAULT_GATEWAY_COUNT;

    @Option(
            names = "--boundary",
            paramLabel = "FILE",
            description = "Deploy only the external domain of this boundary file, and request its certificates.")
    private @Nullable Path boundaryFile;

    @Option(names = "--public-metrics", description = "Let other machines read /metrics, which needs no token.")
    private boolean publishesMetrics;

    @Mixin
    private PlacementOptions placement;

    @Override
    public Integer call() throws IOException {
        Network network = NetworkChecks.readNetwork(networkFile);
        HostList hosts = placement.readHosts(network);
        Set<String> externalDomains = placement.getExternalDomains(network);
        Inventories split = splitNetwork(network);
        PrintWriter output = spec.commandLine().getOut();
        Deployment deployment;
        if (boundaryFile == null) {
            List<DomainInventory> ownDomains = split.domains().stream()
                    .filter(domain -> !externalDomains.contains(domain.getId()))
                    .toList();
            placement.checkSharedHosts(network, group -> !externalDomains.contains(group), output);
            deployment = Deployment.create(
                    directory, Hierarchy.fromNetwork(network), split.parent(), ownDomains, gatewayCount, hosts);
        } else {
            DomainBoundary boundary = JsonFiles.read(boundaryFile, DomainBoundary.class);
            placement.checkSharedHosts(network, boundary.domain()::equals, output);
            deployment = Deployment.createExternal(directory, boundary, split.domains(), hosts);
        }
        deployment.writeNetwork(network);
        if (publishesMetrics) {
            deployment.publishMetrics();
        }

        deployment
                .readListenAddresses()
                .forEach((name, addresses) ->
                        output.printf("%-32s %s%n", name, addresses.get(0).host()));
        SiteLayout layout = SiteLayout.read(deployment);
        if (layout.hasNamedSites()) {
            SiteCommand.printLosses(layout, output);
        } else if (layout.listSites().size() > 1) {
            output.println(
                    "No host names its site, so the replicas of a group may share one. Add site=NAME to each line of the host list.");
        }
        output.println("Wrote " + directory + ". Copy each process's directory to its host.");
        externalDomains.forEach(domain ->
                output.println("Send " + deployment.getBoundaryFile(domain) + " to the operator of " + domain + "."));
        if (boundaryFile != null) {
            output.println("First have the parent's operator sign the files in " + directory.resolve("requests") + ".");
        }
        return 0;
    }

    static Inventories splitNetwork(Network network) {
        return Inventories.split(network, RANDOM);
    }
}
