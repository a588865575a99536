package io.bulkhead.cli.deployment;

import io.bulkhead.deployment.ControllerConfig;
import io.bulkhead.deployment.Deployment;
import io.bulkhead.deployment.DomainBoundary;
import io.bulkhead.deployment.Hierarchy;
import io.bulkhead.deployment.HostList;
import io.bulkhead.deployment.JsonFiles;
import io.bulkhead.deployment.ParentAddressUpdate;
import io.bulkhead.deployment.administration.NetworkUpdate;
import io.bulkhead.model.DomainInventory;
import io.bulkhead.model.network.Inventories;
import io.bulkhead.model.network.Network;
import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;

@Command(name = "apply", description = "Shows how a network file differs from the running network; --yes applies it.")
final class NetworkApplyCommand implements Callable<Integer> {
    @Spec
    private CommandSpec spec;

    @Parameters(paramLabel = "NETWORK", description = "An edited copy of the deployment's network.json.")
    private Path networkFile;

    @Option(
            names = "--directory",
            required = true,
            paramLabel = "DIRECTORY",
            description = "The output of 'bulkhead init'.")
    private Path directory;

    @Option(names = "--yes", description = "Make the changes.")
    private boolean isConfirmed;

    @Option(
            names = "--boundary",
            paramLabel = "FILE",
            description = "For an external domain: its latest boundary file.")
    private @Nullable Path boundaryFile;

    @Mixin
    private PlacementOptions placement;

    private @Nullable DomainInventory externalInventory;
    private @Nullable ParentAddressUpdate addressUpdate;

    @Override
    public Integer call() throws IOException {
        Network network = NetworkChecks.readNetwork(networkFile);
        HostList hosts = placement.readHosts(network);
        Deployment deployment = Deployment.open(directory);
        PrintWriter output = spec.commandLine().getOut();
        try (NetworkUpdate update = new NetworkUpdate(deployment)) {
            planUpdate(update, deployment, network);
            update.getChanges()
                    .forEach((group, changes) -> changes.forEach(change -> output.println(group + ": " + change)));
            update.getNewDomainIds().forEach(domain -> output.println(domain + ": write its directories"));
            List<ControllerConfig> configs = addressUpdate == null ? List.of() : addressUpdate.planConfigs();
            configs.forEach(config -> output.println(
                    config.name() + ": set parents in config.json to " + config.parents() + "; copy it to its host"));
            update.getUncheckedDomainIds()
                    .forEach(domain -> output.println(
                            "Warning: " + domain + " did not answer, so its network and its drains were not checked."));
            printMissingContracts(update, deployment, output);
            placement.checkSharedHosts(network, update.getNewDomainIds()::contains, output);
            update.check();
            if (isConfirmed) {
                update.apply(hosts);
                deployment.writeNetwork(network);
                if (externalInventory != null) {
                    writeOwnContract(externalInventory, deployment, output);
                }
                if (addressUpdate != null) {
                    addressUpdate.writeConfigs();
                }
            }
            if (update.getChanges().isEmpty() && update.getNewDomainIds().isEmpty() && configs.isEmpty()) {
                output.println("No changes.");
            } else {
                output.println(isConfirmed ? "Applied." : "Nothing was changed. Add --yes to apply.");
            }
        }
        return 0;
    }

    static void printMissingContracts(NetworkUpdate update, Deployment deployment, PrintWriter output) {
        for (String domain : update.listDomainsWithoutContract()) {
            output.println("Warning: " + domain
                    + " has ports without a contract, which get no new transit. Save its latest as "
                    + deployment.getContractFile(domain) + ", and repeat this command.");
        }
    }

    static void writeOwnContract(DomainInventory inventory, Deployment deployment, PrintWriter output)
            throws IOException {
        deployment.writeOwnContract(inventory);
        output.println("Send " + deployment.getOwnContractFile(inventory.getId()) + " to the parent's operator.");
    }

    private void planUpdate(NetworkUpdate update, Deployment deployment, Network network) throws IOException {
        Inventories split = InitCommand.splitNetwork(network);
        if (boundaryFile != null) {
            DomainBoundary boundary = JsonFiles.read(boundaryFile, DomainBoundary.class);
            externalInventory = boundary.selectInventory(split.domains());
            addressUpdate = new ParentAddressUpdate(deployment, boundary);
            update.planDomain(externalInventory, boundary);
            for (String id : boundary.findOmittedIds(externalInventory)) {
                spec.commandLine()
                        .getOut()
                        .println("Warning: " + boundaryFile + " has " + id + ", which " + networkFile + " lacks.");
            }
        } else if (deployment.hasGroup(Network.PARENT_GROUP)) {
            update.planNetwork(split, Hierarchy.fromNetwork(network), placement.getExternalDomains(network));
        } else {
            throw new IllegalArgumentException(directory + " holds an external domain, which needs --boundary");
        }
    }
}
