package io.bulkhead.lab.cluster;

import io.bulkhead.deployment.AddressPlan;
import io.bulkhead.deployment.Deployment;
import io.bulkhead.deployment.HostList;
import io.bulkhead.deployment.JsonFiles;
import io.bulkhead.lab.process.Directories;
import io.bulkhead.model.network.Domain;
import io.bulkhead.model.network.Inventories;
import io.bulkhead.model.network.Network;
import io.bulkhead.model.network.NetworkFile;
import io.bulkhead.transport.Address;
import io.bulkhead.transport.PortAllocator;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** A deployment, with the lab's own files under {@code lab/}. It can be copied to the other hosts of the lab. */
public record LabDirectory(Path root) {
    public LabDirectory {
        root = root.toAbsolutePath();
    }

    /** Returns {@code parent} and the domain IDs. */
    public static List<String> listGroups(Network network) {
        return Stream.concat(
                        Stream.of(Network.PARENT_GROUP),
                        network.domains().stream().map(Domain::id))
                .toList();
    }

    public static Set<String> listDomains(Network network) {
        return network.domains().stream().map(Domain::id).collect(Collectors.toUnmodifiableSet());
    }

    public static void checkGroups(Set<String> names, Network network) {
        List<String> groups = listGroups(network);
        for (String group : names) {
            if (!groups.contains(group)) {
                throw new IllegalArgumentException("group=\"" + group + "\"; expected parent or a domain ID");
            }
        }
    }

    /** Writes a deployment for this machine. Keep {@code ports} open while it runs. */
    public void createLocal(Network network, PortAllocator ports, Set<String> isolatableGroups, Slowdown slowdown)
            throws IOException {
        checkGroups(isolatableGroups, network);
        AddressPlan placement = (process, service) -> new Address(Address.LOOPBACK, ports.allocatePort());
        create(network, new LayoutPlanner(listGroups(network), placement, null, isolatableGroups, slowdown));
    }

    /** Writes a deployment for several machines. With a null {@code bindAddress}, each listens on its own name. */
    public void createDistributed(Network network, HostList hosts, @Nullable String bindAddress) throws IOException {
        hosts.checkSelectors(listGroups(network));
        Directories.createEmpty(root);
        create(network, new LayoutPlanner(listGroups(network), hosts, bindAddress, Set.of(), Slowdown.NONE));
    }

    public boolean exists() {
        return Files.exists(getLayoutFile());
    }

    /** Throws unless the lab was created for {@code network}. */
    public void checkNetwork(Network network) throws IOException {
        Network stored = readNetwork();
        if (!stored.domains().equals(network.domains())
                || !stored.switches().equals(network.switches())
                || !stored.links().equals(network.links())
                || !stored.endpoints().equals(network.endpoints())) {
            throw new IOException("directory " + root + " holds a lab for another network");
        }
    }

    public Layout readLayout() throws IOException {
        return JsonFiles.read(getLayoutFile(), Layout.class);
    }

    public Network readNetwork() throws IOException {
        return NetworkFile.read(getLabFile("network.json"));
    }

    public Deployment getDeployment() {
        return new Deployment(root);
    }

    public Path getLogDirectory() {
        return root.resolve("logs");
    }

    public Path getLabFile(String name) {
        return root.resolve("lab").resolve(name);
    }

    private void create(Network network, LayoutPlanner planner) throws IOException {
        Inventories inventories = Inventories.split(network, new SecureRandom());
        Deployment.create(root, inventories.parent(), inventories.domains(), Deployment.DEFAULT_GATEWAY_COUNT, planner);
        Files.createDirectories(getLabFile(""));
        NetworkFile.write(network, getLabFile("network.json"));
        JsonFiles.write(getLayoutFile(), planner.getLayout());
    }

    private Path getLayoutFile() {
        return getLabFile("layout.json");
    }
}
