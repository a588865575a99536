package io.bulkhead.deployment;

import com.fasterxml.jackson.databind.node.ObjectNode;
import io.bulkhead.deployment.inventory.InventoryNumbers;
import io.bulkhead.model.DomainEntry;
import io.bulkhead.model.DomainInventory;
import io.bulkhead.model.ParentInventory;
import io.bulkhead.model.network.Network;
import io.bulkhead.model.network.NetworkFile;
import io.bulkhead.transport.Address;
import io.bulkhead.transport.CertificateAuthority;
import io.bulkhead.transport.Identity;
import io.bulkhead.transport.PemFiles;
import io.bulkhead.transport.SigningRequests;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** The output of {@code bulkhead init}: one directory per process, the certificate authority and client.json. */
public record Deployment(Path root) {
    public static final int DEFAULT_GATEWAY_COUNT = 2;

    static final String CONTRACT_SUFFIX = ".contract.json";
    private static final String BOUNDARY_DIRECTORY = "boundaries";

    /**
     * Writes a new deployment to {@code root}, which may exist but must not hold one. A domain of {@code flat} that
     * is not in {@code domains} is external, and gets a {@link DomainBoundary} instead of directories.
     *
     * @param flat the inventory that the top group would have without regions
     */
    public static Deployment create(
            Path root,
            Hierarchy hierarchy,
            ParentInventory flat,
            List<DomainInventory> domains,
            int gatewayCount,
            AddressPlan addresses)
            throws IOException {
        Deployment deployment = checkUnused(root);
        DeploymentWriter writer = new DeploymentWriter(deployment, addresses);
        Set<String> ownDomains = domains.stream().map(DomainInventory::getId).collect(Collectors.toSet());
        hierarchy
                .splitInventory(deployment.replaceExternalContracts(flat, id -> !ownDomains.contains(id)))
                .forEach((group, inventory) -> {
                    if (group.equals(Identity.PARENT_GROUP)) {
                        writer.planParent(inventory, gatewayCount);
                    } else {
                        writer.planRegion(group, inventory, writer.getPlannedParent(hierarchy.getParentGroup(group)));
                    }
                });
        for (DomainInventory domain : domains) {
            writer.planDomain(domain, writer.getPlannedParent(hierarchy.getParentGroup(domain.getId())), true);
        }
        writer.writeFiles(CertificateAuthority.create(deployment.getAuthorityDirectory())::issueCredentials);
        for (DomainEntry domain : flat.getDomainsList()) {
            if (!deployment.hasGroup(domain.getId())) {
                deployment.writeBoundary(flat, domain.getId(), hierarchy.getParentGroup(domain.getId()));
            }
        }
        return deployment;
    }

    /** Writes the deployment of one external domain, with keys and signing requests but no certificates. */
    public static Deployment createExternal(
            Path root, DomainBoundary boundary, List<DomainInventory> split, AddressPlan addresses) throws IOException {
        Deployment deployment = checkUnused(root);
        DomainInventory inventory = boundary.selectInventory(split);
        Set<String> omittedIds = boundary.findOmittedIds(inventory);
        if (!omittedIds.isEmpty()) {
            throw new IllegalArgumentException(
                    "domain " + boundary.domain() + " lacks " + omittedIds + ", which the boundary file expects");
        }
        DeploymentWriter writer = new DeploymentWriter(deployment, addresses);
        DomainInventory renumbered = InventoryNumbers.renumberDomain(inventory, inventory, boundary);
        writer.planDomain(
                renumbered, new DeploymentWriter.Parent(boundary.parentGroup(), caller -> boundary.parents()), false);
        writer.writeFiles((identity, hosts, directory) -> SigningRequests.create(
                identity, directory.resolve(PemFiles.NEXT_KEY), deployment.getRequestFile(identity.name())));
        deployment.writeOwnContract(renumbered);
        JsonFiles.write(deployment.getOwnBoundaryFile(), boundary);
        return deployment;
    }

    public static Deployment open(Path root) throws IOException {
        Deployment deployment = new Deployment(root.toAbsolutePath());
        if (deployment.listProcessNames().isEmpty()) {
            throw new IOException(root + " is not the output directory of bulkhead init");
        }
        return deployment;
    }

    /** Writes the directories of more children of the top group, on ports that no present process uses. */
    public void addDomains(List<DomainInventory> domains, HostList hosts) throws IOException {
        readListenAddresses().values().forEach(addresses -> addresses.forEach(hosts::reserve));
        List<Address> parents = readParentAddresses(Identity.PARENT_GROUP, List.of());
        var parent = new DeploymentWriter.Parent(Identity.PARENT_GROUP, caller -> parents);
        DeploymentWriter writer = new DeploymentWriter(this, hosts);
        domains.forEach(domain -> writer.planDomain(domain, parent, true));
        writer.writeFiles(openAuthority()::issueCredentials);
    }

    public void writeBoundary(ParentInventory flat, String domain, String parentGroup) throws IOException {
        Path file = getBoundaryFile(domain);
        List<Address> parents = readParentAddresses(
                parentGroup,
                Files.exists(file) ? JsonFiles.read(file, DomainBoundary.class).parents() : List.of());
        JsonFiles.write(file, DomainBoundary.extract(flat, domain, parentGroup, parents));
    }

    /** In an external domain's deployment, writes the contract that it sends to the parent's operator. */
    public void writeOwnContract(DomainInventory inventory) throws IOException {
        JsonFiles.write(getOwnContractFile(inventory.getId()), DomainContract.fromInventory(inventory));
    }

    /** Keeps the contract that came with the signing requests in {@code directory}, and returns whether it is new. */
    public boolean importContract(String domain, Path directory) throws IOException {
        Path source = directory.resolve(domain + CONTRACT_SUFFIX);
        Path target = getContractFile(domain);
        // A renewal of certificates must not change a contract.
        if (!Files.exists(source) || Files.exists(target)) {
            return false;
        }
        JsonFiles.write(target, DomainContract.readFile(source, domain));
        return true;
    }

    /** The network file lacks the interior of an external domain, so only the contract that it supplied counts. */
    public ParentInventory replaceExternalContracts(ParentInventory flat, Predicate<String> isExternal)
            throws IOException {
        ParentInventory.Builder inventory = flat.toBuilder();
        for (DomainEntry.Builder domain : inventory.getDomainsBuilderList()) {
            if (isExternal.test(domain.getId())) {
                Path file = getContractFile(domain.getId());
                domain.clearContract();
                if (Files.exists(file)) {
                    domain.setContract(
                            DomainContract.readFile(file, domain.getId()).toMessage());
                }
            }
        }
        return inventory.build();
    }

    /** Returns the directory of the process that {@link ProcessNames} calls {@code name}. */
    public ProcessDirectory getProcess(String name) {
        return new ProcessDirectory(root.resolve(name));
    }

    /** Replaces the network file atomically, since it may be the operator's only copy. */
    public void writeNetwork(Network network) throws IOException {
        JsonFiles.write(getNetworkFile(), NetworkFile.formatNetwork(network));
    }

    public boolean hasGroup(String group) {
        return Files.exists(getProcess(ProcessNames.getAdministratorName(group)).getConfigFile());
    }

    /** Returns the names of the process directories that are present, sorted. */
    public List<String> listProcessNames() throws IOException {
        if (!Files.isDirectory(root)) {
            return List.of();
        }
        try (Stream<Path> entries = Files.list(root)) {
            return entries.filter(entry -> Files.isDirectory(new ProcessDirectory(entry).getCredentialsDirectory()))
                    .map(entry -> root.relativize(entry).toString())
                    .sorted()
                    .toList();
        }
    }

    /** Returns whether this is the deployment of an external domain, which has signing requests instead of the authority. */
    public boolean isExternal() {
        return !Files.exists(getAuthorityDirectory());
    }

    /** Returns the domains that have a boundary file, sorted. */
    public List<String> listExternalDomains() throws IOException {
        Path directory = root.resolve(BOUNDARY_DIRECTORY);
        if (!Files.isDirectory(directory)) {
            return List.of();
        }
        try (Stream<Path> files = Files.list(directory)) {
            return files.filter(file -> file.toString().endsWith(".json"))
                    .map(file -> directory.relativize(file).toString().replaceFirst("\\.json$", ""))
                    .sorted()
                    .toList();
        }
    }

    /** Returns the addresses of each replica and gateway, by process name. */
    public Map<String, List<Address>> readListenAddresses() throws IOException {
        Map<String, List<Address>> addresses = new TreeMap<>();
        for (String name : listProcessNames()) {
            ProcessDirectory process = getProcess(name);
            if (ProcessNames.isReplica(name)) {
                addresses.put(
                        name,
                        List.copyOf(process.readConfig(ControllerConfig.class)
                                .listen()
                                .values()));
            } else if (ProcessNames.isGateway(name)) {
                addresses.put(
                        name, List.of(process.readConfig(GatewayConfig.class).listen()));
            }
        }
        return addresses;
    }

    public CertificateAuthority openAuthority() throws IOException {
        return CertificateAuthority.open(getAuthorityDirectory());
    }

    public Path getAuthorityDirectory() {
        return root.resolve("authority");
    }

    /** Holds a {@link ClientConfig}, with the first admin token. */
    public Path getClientFile() {
        return root.resolve("client.json");
    }

    /** Holds the network as last applied, with the ports and datapath IDs that were assigned. */
    public Path getNetworkFile() {
        return root.resolve("network.json");
    }

    public Path getBoundaryFile(String domain) {
        return root.resolve(BOUNDARY_DIRECTORY).resolve(domain + ".json");
    }

    /** In an external domain's deployment, holds the {@link DomainBoundary} as last applied. */
    public Path getOwnBoundaryFile() {
        return root.resolve("applied-boundary.json");
    }

    public Path getContractFile(String domain) {
        return root.resolve("contracts").resolve(domain + CONTRACT_SUFFIX);
    }

    public Path getOwnContractFile(String domain) {
        return root.resolve("requests").resolve(domain + CONTRACT_SUFFIX);
    }

    public Path getRequestFile(String process) {
        return root.resolve("requests").resolve(process + ".csr");
    }

    /**
     * A replica may bind another host than the one that its peers dial, as behind a NAT. A child gets the latter if it has that
     * in {@code dialed} already, since it would take a change for a move, or if the former is a wildcard.
     */
    private List<Address> readParentAddresses(String group, List<Address> dialed) throws IOException {
        List<Address> addresses = new ArrayList<>();
        for (String name : ProcessNames.getReplicaNames(group)) {
            ControllerConfig config = getProcess(name).readConfig(ControllerConfig.class);
            Address listen = config.getListenAddress(Service.CHILDREN);
            Address onPeerHost = new Address(
                    Objects.requireNonNull(config.replicas().get(name)).host(), listen.port());
            addresses.add(
                    dialed.contains(onPeerHost) || SiteLayout.WILDCARD_HOSTS.contains(listen.host())
                            ? onPeerHost
                            : listen);
        }
        return addresses;
    }

    private static Deployment checkUnused(Path root) throws IOException {
        Deployment deployment = new Deployment(root.toAbsolutePath());
        if (Files.exists(deployment.getAuthorityDirectory())
                || !deployment.listProcessNames().isEmpty()) {
            throw new IOException(root + " already holds a deployment");
        }
        return deployment;
    }

    /** Lets other machines read the metrics of every replica and gateway, from its next start. */
    public void publishMetrics() throws IOException {
        for (String name : readListenAddresses().keySet()) {
            ProcessDirectory process = getProcess(name);
            process.writeConfig(process.readConfig(ObjectNode.class).put("public_metrics", true));
        }
    }
}
