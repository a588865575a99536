package io.bulkhead.lab.cluster;

import io.bulkhead.deployment.Deployment;
import io.bulkhead.deployment.Hierarchy;
import io.bulkhead.deployment.HostList;
import io.bulkhead.deployment.JsonFiles;
import io.bulkhead.lab.dataplane.HostStarter;
import io.bulkhead.lab.dataplane.StateDirectory;
import io.bulkhead.lab.process.Directories;
import io.bulkhead.model.network.Inventories;
import io.bulkhead.model.network.Network;
import io.bulkhead.model.network.NetworkFile;
import io.bulkhead.softswitch.host.HostLayout;
import io.bulkhead.transport.Address;
import io.bulkhead.transport.PortAllocator;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.util.List;
import java.util.Set;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** A deployment, with the lab's own files under {@code lab/}. It can be copied to the other hosts of the lab. */
public record LabDirectory(Path root) {
    public LabDirectory {
        root = root.toAbsolutePath();
    }

    public static void checkGroups(Set<String> names, Network network) {
        List<String> groups = Hierarchy.listGroups(network);
        for (String group : names) {
            if (!groups.contains(group)) {
                throw new IllegalArgumentException(
                        "group=\"" + group + "\"; expected parent, a region ID or a domain ID");
            }
        }
    }

    /** Writes a deployment for this machine. Keep {@code ports} open while it runs. */
    public void createLocal(Network network, PortAllocator ports, Set<String> isolatableGroups, Slowdown slowdown)
            throws IOException {
        checkGroups(isolatableGroups, network);
        Supplier<Address> addresses = () -> new Address(Address.LOOPBACK, ports.allocatePort());
        LayoutPlanner planner = new LayoutPlanner(
                Hierarchy.listGroups(network), (process, service) -> addresses.get(), null, isolatableGroups, slowdown);
        createDeployment(network, planner);
        HostLayout switchHosts = HostStarter.chooseLocalLayout(network, addresses);
        createLabFiles(network, planner.getLayout(switchHosts, machine -> addresses.get()), switchHosts);
    }

    /** Writes a deployment for several machines. With a null {@code bindAddress}, each listens on its own name. */
    public void createDistributed(
            Network network, HostList hosts, @Nullable String bindAddress, SwitchPlacement switches)
            throws IOException {
        hosts.checkSelectors(Hierarchy.listGroups(network));
        Directories.createEmpty(root);
        LayoutPlanner planner =
                new LayoutPlanner(Hierarchy.listGroups(network), hosts, bindAddress, Set.of(), Slowdown.NONE);
        createDeployment(network, planner);
        List<String> switchMachines = hosts.listSwitchHosts();
        HostLayout switchHosts = switches.createLayout(
                network, switchMachines.isEmpty() ? List.of(planner.getFirstMachine()) : switchMachines, hosts);
        createLabFiles(network, planner.getLayout(switchHosts, hosts::allocateAddress), switchHosts);
    }

    public boolean exists() {
        return Files.exists(getLayoutFile());
    }

    /** Throws unless the lab was created for {@code network}. */
    public void checkNetwork(Network network) throws IOException {
        // Releases before 0.5.0 stored the links as a workload has them, without room for the labels.
        if (!hasSameElements(readNetwork(), network)
                && !hasSameElements(NetworkFile.readWorkload(getSwitchState().getNetworkFile()), network)) {
            throw new IOException("directory " + root + " holds a lab for another network");
        }
    }

    private static boolean hasSameElements(Network first, Network second) {
        return first.domains().equals(second.domains())
                && first.switches().equals(second.switches())
                && first.links().equals(second.links())
                && first.endpoints().equals(second.endpoints());
    }

    public Layout readLayout() throws IOException {
        return JsonFiles.read(getLayoutFile(), Layout.class);
    }

    public Network readNetwork() throws IOException {
        return NetworkFile.read(getSwitchState().getNetworkFile());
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

    StateDirectory getSwitchState() {
        return new StateDirectory(getLabFile("switches"));
    }

    private void createDeployment(Network network, LayoutPlanner planner) throws IOException {
        Inventories inventories = Inventories.split(network, new SecureRandom());
        Deployment.create(
                        root,
                        Hierarchy.fromNetwork(network),
                        inventories.parent(),
                        inventories.domains(),
                        Deployment.DEFAULT_GATEWAY_COUNT,
                        planner)
                .publishMetrics();
    }

    private void createLabFiles(Network network, Layout layout, HostLayout switchHosts) throws IOException {
        getSwitchState().create(network, switchHosts, layout.slowdown().createSwitchLimits());
        JsonFiles.write(getLayoutFile(), layout);
    }

    private Path getLayoutFile() {
        return getLabFile("layout.json");
    }
}
