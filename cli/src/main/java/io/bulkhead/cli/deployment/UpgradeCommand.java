package io.bulkhead.cli.deployment;

import io.bulkhead.deployment.Deployment;
import io.bulkhead.deployment.Hierarchy;
import io.bulkhead.deployment.OpenFlowAuthority;
import io.bulkhead.deployment.administration.NetworkUpdate;
import io.bulkhead.model.network.Network;
import io.bulkhead.model.network.NetworkFile;
import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.Path;
import java.util.List;
import java.util.Set;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

@Command(
        name = "upgrade",
        description =
                "Adds the contracts and OpenFlow authorities that a deployment of an earlier release lacks. Its controllers must be running.")
public final class UpgradeCommand implements Callable<Integer> {
    @Spec
    private CommandSpec spec;

    @Option(
            names = "--directory",
            required = true,
            paramLabel = "DIRECTORY",
            description = "The output of 'bulkhead init'.")
    private Path directory;

    @Override
    public Integer call() throws IOException {
        Deployment deployment = Deployment.open(directory);
        PrintWriter output = spec.commandLine().getOut();
        boolean isExternal = !deployment.hasGroup(Network.PARENT_GROUP);
        if (!isExternal) {
            applyContracts(deployment, output);
        }
        for (OpenFlowAuthority authority : OpenFlowAuthority.listAll(deployment)) {
            if (isExternal) {
                writeOwnContract(deployment, authority.domain(), output);
            }
            if (!authority.exists()) {
                authority.replaceAuthority();
                output.println(authority.describeInstallation());
            }
        }
        return 0;
    }

    private static void applyContracts(Deployment deployment, PrintWriter output) throws IOException {
        Network network = NetworkFile.read(deployment.getNetworkFile());
        try (NetworkUpdate update = new NetworkUpdate(deployment)) {
            update.planNetwork(InitCommand.splitNetwork(network), Hierarchy.fromNetwork(network), Set.of());
            update.getChanges().values().stream()
                    .flatMap(List::stream)
                    .filter(change -> !change.detail().equals("contract"))
                    .findFirst()
                    .ifPresent(change -> {
                        throw new IllegalArgumentException(
                                deployment.getNetworkFile() + " differs from the running network (" + change
                                        + "); use 'bulkhead network apply' first");
                    });
            update.apply(new PlacementOptions().readHosts(network));
            update.getChanges().keySet().forEach(group -> output.println("Group " + group + " has its contracts now."));
            NetworkApplyCommand.printMissingContracts(update, deployment, output);
        }
    }

    private static void writeOwnContract(Deployment deployment, String domain, PrintWriter output) throws IOException {
        try (NetworkUpdate update = new NetworkUpdate(deployment)) {
            NetworkApplyCommand.writeOwnContract(update.fetchDomainInventory(domain), deployment, output);
        }
    }
}
