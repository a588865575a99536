package io.bulkhead.cli.deployment;

import com.google.common.collect.Iterables;
import io.bulkhead.deployment.ApiToken;
import io.bulkhead.deployment.Deployment;
import io.bulkhead.deployment.DomainBoundary;
import io.bulkhead.deployment.GatewayConfig;
import io.bulkhead.deployment.Hierarchy;
import io.bulkhead.deployment.OpenFlowAuthority;
import io.bulkhead.deployment.ProcessDirectory;
import io.bulkhead.deployment.ProcessNames;
import io.bulkhead.deployment.administration.NetworkUpdate;
import io.bulkhead.deployment.inventory.InventoryChange;
import io.bulkhead.model.DomainInventory;
import io.bulkhead.model.network.Inventories;
import io.bulkhead.model.network.Network;
import io.bulkhead.model.network.NetworkFile;
import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.Path;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.Callable;
import java.util.stream.Collectors;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

@Command(
        name = "upgrade",
        description =
                "Adds the reservable rates, contracts, OpenFlow authorities and token lifetimes that a deployment of an earlier release lacks. Its controllers must be running.")
public final class UpgradeCommand implements Callable<Integer> {
    @Spec
    private CommandSpec spec;

    @Option(
            names = "--directory",
            required = true,
            paramLabel = "DIRECTORY",
            description = "The output of 'bulkhead init'.")
    private Path directory;

    @Mixin
    private ReservableChoice choice;

    @Override
    public Integer call() throws IOException {
        Deployment deployment = Deployment.open(directory);
        PrintWriter output = spec.commandLine().getOut();
        boolean isExternal = !deployment.hasGroup(Network.PARENT_GROUP);
        upgradeInventories(deployment, output);
        for (OpenFlowAuthority authority : OpenFlowAuthority.listAll(deployment)) {
            if (isExternal) {
                writeOwnContract(deployment, authority.domain(), output);
            }
            if (!authority.exists()) {
                authority.replaceAuthority();
                output.println(authority.describeInstallation());
            }
        }
        limitTokenLifetimes(deployment, output);
        return 0;
    }

    private static void limitTokenLifetimes(Deployment deployment, PrintWriter output) throws IOException {
        Instant expiryTime = Instant.now().plus(ApiToken.DEFAULT_LIFETIME).truncatedTo(ChronoUnit.SECONDS);
        for (String name : Iterables.filter(deployment.listProcessNames(), ProcessNames::isGateway)) {
            ProcessDirectory gateway = deployment.getProcess(name);
            GatewayConfig config = gateway.readConfig(GatewayConfig.class);
            List<ApiToken> tokens = config.tokens().stream()
                    .map(token -> token.expiresAtMs() == 0 ? token.withExpiry(expiryTime) : token)
                    .toList();
            if (!tokens.equals(config.tokens())) {
                gateway.writeConfig(config.withTokens(tokens));
                output.println("The tokens in " + name + "/config.json now expire at " + expiryTime
                        + ". Copy it, and restart that gateway.");
            }
        }
    }

    private void upgradeInventories(Deployment deployment, PrintWriter output) throws IOException {
        Network network = NetworkFile.read(deployment.getNetworkFile());
        Map<String, Long> unlimitedLinksKbps;
        try (NetworkUpdate update = new NetworkUpdate(deployment)) {
            planUpdate(update, deployment, network);
            checkChanges(update, deployment, network);
            unlimitedLinksKbps = update.getUnlimitedLinksKbps();
        }
        network = choice.chooseRates(network, unlimitedLinksKbps, output);
        if (!unlimitedLinksKbps.isEmpty()) {
            deployment.writeNetwork(network);
        }
        try (NetworkUpdate update = new NetworkUpdate(deployment)) {
            planUpdate(update, deployment, network);
            update.apply(new PlacementOptions().readHosts(network));
            update.getChanges().forEach((group, changes) -> {
                if (changes.stream().anyMatch(UpgradeCommand::isContractChange)) {
                    output.println("Group " + group + " has its contracts now.");
                }
            });
            NetworkApplyCommand.printMissingContracts(update, deployment, output);
        }
        network.links().stream()
                .filter(link -> unlimitedLinksKbps.containsKey(link.id()))
                .collect(Collectors.groupingBy(
                        link -> Math.round(100.0 * link.reservableKbps() / link.capacityKbps()),
                        TreeMap::new,
                        Collectors.counting()))
                .forEach((percent, count) -> output.println(
                        "Flows may now reserve " + percent + "% of the capacity of " + count + " links."));
    }

    private static void planUpdate(NetworkUpdate update, Deployment deployment, Network network) throws IOException {
        Inventories split = InitCommand.splitNetwork(network);
        if (deployment.hasGroup(Network.PARENT_GROUP)) {
            update.planNetwork(split, Hierarchy.fromNetwork(network), Set.of());
            return;
        }
        for (DomainInventory domain : split.domains()) {
            if (deployment.hasGroup(domain.getId())) {
                DomainBoundary boundary = DomainBoundary.extract(update.fetchDomainInventory(domain.getId()));
                update.planDomain(boundary.selectInventory(split.domains()), boundary);
            }
        }
    }

    private static void checkChanges(NetworkUpdate update, Deployment deployment, Network network) {
        update.getChanges().forEach((group, changes) -> {
            for (InventoryChange change : changes) {
                boolean isNewLimit = update.getUnlimitedLinksKbps().containsKey(change.id())
                        && change.detail().matches("reservable_kbps [^,]*");
                // Before 0.6.0, only the domains had what these fields derive from.
                boolean isNewCopy = !network.hasDomain(group)
                        && (change.id().equals("host_mtu") || change.detail().matches("vlan_group  -> [^,]*"));
                if (!isNewLimit && !isNewCopy && !isContractChange(change)) {
                    throw new IllegalArgumentException(deployment.getNetworkFile()
                            + " differs from the running network (" + change + "); use 'bulkhead network apply' first");
                }
            }
        });
    }

    private static boolean isContractChange(InventoryChange change) {
        return change.detail().equals("contract");
    }

    private static void writeOwnContract(Deployment deployment, String domain, PrintWriter output) throws IOException {
        try (NetworkUpdate update = new NetworkUpdate(deployment)) {
            NetworkApplyCommand.writeOwnContract(update.fetchDomainInventory(domain), deployment, output);
        }
    }
}
