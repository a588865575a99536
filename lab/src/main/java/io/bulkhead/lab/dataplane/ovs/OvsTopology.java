package io.bulkhead.lab.dataplane.ovs;

import io.bulkhead.model.network.Network;
import io.bulkhead.openflow.pipeline.LengthFilter;
import io.bulkhead.openflow.pipeline.LinkQueues;
import io.bulkhead.softswitch.link.Wiring;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;

/**
 * The namespaces, veth pairs, daemons and bridges of a network. Interface names are limited to 15 characters, so they
 * are made from the indexes of {@link Wiring}.
 */
final class OvsTopology implements AutoCloseable {
    static final String HOST_INTERFACE = "eth0";

    /** A port is down after three missed intervals. BFD runs on the thread that also forwards packets. */
    private static final int BFD_INTERVAL_MS = 250;

    private interface IndexTask {
        void run(int index) throws IOException;
    }

    private final Wiring wiring;
    private final Network network;
    private final List<NetworkNamespace> domainNamespaces = new ArrayList<>();
    private final OvsHosts hosts;
    private final List<OvsInstance> instances = new ArrayList<>();

    private OvsTopology(Network network) {
        this.network = network;
        wiring = new Wiring(network);
        hosts = new OvsHosts(wiring);
    }

    /** Builds the network, and returns once BFD is up on every link. The bridges have no controllers yet. */
    static OvsTopology build(Network network, Path directory) throws IOException {
        OvsTopology topology = new OvsTopology(network);
        try {
            topology.createNamespaces(directory);
            int domainCount = network.domains().size();
            String accessFile = writeObjectFile(new LengthFilter(network.hostMtu()), directory);
            String boundaryFile = writeObjectFile(LengthFilter.forBoundaryPort(network.hostMtu()), directory);
            runInParallel(domainCount, topology::createInterfaces);
            runInParallel(network.endpoints().size(), topology.hosts::configureEndpoint);
            runInParallel(domainCount, domainIndex -> topology.createQueues(domainIndex, accessFile));
            runInParallel(
                    domainCount, domainIndex -> topology.attachLengthFilters(domainIndex, accessFile, boundaryFile));
            runInParallel(domainCount, topology::createBridges);
            runInParallel(domainCount, topology::waitUntilLinksAreUp);
            return topology;
        } catch (IOException | RuntimeException e) {
            topology.close();
            throw e;
        }
    }

    /** Returns the file's path, quoted for a batch of {@code ip} or {@code tc}. */
    private static String writeObjectFile(LengthFilter filter, Path directory) throws IOException {
        Path file = Files.write(directory.resolve(filter.getName() + ".o"), filter.encodeObject());
        return "'" + file.toAbsolutePath() + "'";
    }

    static String getBridgeName(int switchIndex) {
        return "s" + switchIndex;
    }

    static String getLinkInterface(int linkEnd) {
        return "l" + linkEnd;
    }

    static String getAccessInterface(int endpointIndex) {
        return "e" + endpointIndex;
    }

    Wiring getWiring() {
        return wiring;
    }

    NetworkNamespace getDomainNamespace(int domainIndex) {
        return domainNamespaces.get(domainIndex);
    }

    OvsHosts getHosts() {
        return hosts;
    }

    /** Returns the namespace with the far end of the endpoint's port. */
    NetworkNamespace getHostNamespace(int endpointIndex) {
        return hosts.getPortNamespace(endpointIndex);
    }

    OvsInstance getInstance(int domainIndex) {
        return instances.get(domainIndex);
    }

    Path getManagementSocket(int switchIndex) {
        return getInstance(wiring.getDomainOfSwitch(switchIndex)).getManagementSocket(getBridgeName(switchIndex));
    }

    int getDomainOfLinkEnd(int linkEnd) {
        return wiring.getDomainOfSwitch(wiring.getSwitchOfLinkEnd(linkEnd));
    }

    int[] listSwitches(int domainIndex) {
        return IntStream.range(0, network.switches().size())
                .filter(switchIndex -> wiring.getDomainOfSwitch(switchIndex) == domainIndex)
                .toArray();
    }

    int[] listLinkEnds(int domainIndex) {
        return IntStream.range(0, wiring.getLinkEndCount())
                .filter(linkEnd -> getDomainOfLinkEnd(linkEnd) == domainIndex)
                .toArray();
    }

    /** See {@link Wiring#getPortOwner}. */
    int[] listPortOwners(int domainIndex) {
        return IntStream.range(0, network.endpoints().size())
                .filter(endpoint -> wiring.getPortOwner(endpoint) == endpoint)
                .filter(endpoint -> wiring.getDomainOfSwitch(wiring.getSwitchOfEndpoint(endpoint)) == domainIndex)
                .toArray();
    }

    /** Returns the {@code ovs-vsctl} commands that add a switch with its ports. */
    List<List<String>> describeBridge(int switchIndex) {
        String bridge = getBridgeName(switchIndex);
        List<List<String>> commands = new ArrayList<>();
        commands.add(List.of("add-br", bridge));
        commands.add(List.of(
                "set",
                "Bridge",
                bridge,
                "datapath_type=netdev",
                "fail_mode=secure",
                "protocols=OpenFlow13",
                "other_config:disable-in-band=true",
                "other_config:datapath-id=%016x"
                        .formatted(network.switches().get(switchIndex).datapathId()),
                "external_ids:bulkhead-switch="
                        + network.switches().get(switchIndex).id()));
        for (int linkEnd : wiring.getLinkEnds(switchIndex)) {
            String name = getLinkInterface(linkEnd);
            addPort(commands, bridge, name, wiring.getPortOfLinkEnd(linkEnd));
            // Without this, Open vSwitch deletes the interface's queues.
            commands.add(List.of("--id=@" + name, "create", "QoS", "type=linux-noop"));
            commands.add(List.of("set", "Port", name, "qos=@" + name));
            commands.add(List.of(
                    "set",
                    "Interface",
                    name,
                    "bfd:enable=true",
                    "bfd:min_tx=" + BFD_INTERVAL_MS,
                    "bfd:min_rx=" + BFD_INTERVAL_MS));
        }
        for (int endpoint = 0; endpoint < network.endpoints().size(); endpoint++) {
            if (wiring.getSwitchOfEndpoint(endpoint) == switchIndex && wiring.getPortOwner(endpoint) == endpoint) {
                addPort(
                        commands,
                        bridge,
                        getAccessInterface(endpoint),
                        network.endpoints().get(endpoint).port());
            }
        }
        return commands;
    }

    @Override
    public void close() {
        Closer.closeConcurrently(instances, OvsInstance::close);
        domainNamespaces.forEach(NetworkNamespace::close);
        hosts.close();
    }

    /** The symbolic links let a user enter a namespace by its domain's or endpoint's ID. */
    private void createNamespaces(Path directory) throws IOException {
        for (int index = 0; index < network.domains().size(); index++) {
            Path domainDirectory = directory
                    .resolve("domains")
                    .resolve(network.domains().get(index).id());
            NetworkNamespace namespace = NetworkNamespace.create();
            domainNamespaces.add(namespace);
            instances.add(new OvsInstance(domainDirectory, namespace, chooseNiceness()));
            Files.createSymbolicLink(domainDirectory.resolve("netns"), namespace.getPath());
        }
        hosts.createNamespaces(Files.createDirectories(directory.resolve("hosts")));
    }

    /**
     * A daemon that waits for a core drops packets and BFD sessions, so Open vSwitch's own start-up script uses -10. Even
     * light traffic keeps a daemon busy, though, so on a small machine that would starve the controllers.
     */
    private int chooseNiceness() {
        return Runtime.getRuntime().availableProcessors()
                        >= 2 * network.domains().size()
                ? -10
                : 0;
    }

    private void createInterfaces(int domainIndex) throws IOException {
        List<String> commands = new ArrayList<>(List.of("link set lo up"));
        int linkMtu = LinkQueues.computeLinkMtu(network.hostMtu());
        for (int linkEnd : listLinkEnds(domainIndex)) {
            int farEnd = Wiring.getOppositeEnd(linkEnd);
            if (linkEnd < farEnd) {
                commands.add("link add name %s mtu %d type veth peer name %s mtu %d netns %s"
                        .formatted(
                                getLinkInterface(linkEnd),
                                linkMtu,
                                getLinkInterface(farEnd),
                                linkMtu,
                                getDomainNamespace(getDomainOfLinkEnd(farEnd)).getPath()));
            }
        }
        for (int endpoint : listPortOwners(domainIndex)) {
            commands.add("link add name %s mtu %d up type veth peer name %s mtu %d netns %s"
                    .formatted(
                            getAccessInterface(endpoint),
                            network.hostMtu(),
                            HOST_INTERFACE,
                            network.hostMtu(),
                            getHostNamespace(endpoint).getPath()));
        }
        runIp(getDomainNamespace(domainIndex), commands);
    }

    private void createQueues(int domainIndex, String objectFile) throws IOException {
        List<String> commands = new ArrayList<>();
        for (int linkEnd : listLinkEnds(domainIndex)) {
            long capacityKbps =
                    network.links().get(Wiring.getLinkIndex(linkEnd)).capacityKbps();
            commands.addAll(LinkQueues.createCommands(getLinkInterface(linkEnd), capacityKbps, false));
        }
        // The kernel would count each tagged frame as dropped, although the daemon forwards its copy.
        for (int endpoint : listPortOwners(domainIndex)) {
            String name = getAccessInterface(endpoint);
            commands.add("qdisc add dev " + name + " clsact");
            commands.add("filter add dev " + name + " ingress bpf direct-action " + LinkQueues.DROP_PROGRAM);
            commands.add(LinkQueues.createAccessCommand(name, objectFile));
        }
        Command.run(getDomainNamespace(domainIndex).wrapCommand("tc", "-batch", "-"), commands);
    }

    private void attachLengthFilters(int domainIndex, String accessFile, String boundaryFile) throws IOException {
        List<String> commands = new ArrayList<>();
        for (int endpoint : listPortOwners(domainIndex)) {
            commands.add(LengthFilter.createCommand(getAccessInterface(endpoint), accessFile));
        }
        for (int linkEnd : listLinkEnds(domainIndex)) {
            if (getDomainOfLinkEnd(Wiring.getOppositeEnd(linkEnd)) != domainIndex) {
                commands.add(LengthFilter.createCommand(getLinkInterface(linkEnd), boundaryFile));
            }
        }
        runIp(getDomainNamespace(domainIndex), commands);
    }

    private void createBridges(int domainIndex) throws IOException {
        runIp(
                getDomainNamespace(domainIndex),
                IntStream.of(listLinkEnds(domainIndex))
                        .mapToObj(linkEnd -> "link set " + getLinkInterface(linkEnd) + " up")
                        .toList());
        List<List<String>> commands = new ArrayList<>();
        // The default is a thread per core, for each daemon.
        commands.add(List.of(
                "set",
                "Open_vSwitch",
                ".",
                "other_config:n-handler-threads=1",
                "other_config:n-revalidator-threads=1"));
        for (int switchIndex : listSwitches(domainIndex)) {
            commands.addAll(describeBridge(switchIndex));
        }
        getInstance(domainIndex).configure(commands);
    }

    private void waitUntilLinksAreUp(int domainIndex) throws IOException {
        List<List<String>> commands = new ArrayList<>(List.of(List.of("init")));
        for (int linkEnd : listLinkEnds(domainIndex)) {
            commands.add(List.of("wait-until", "Interface", getLinkInterface(linkEnd), "bfd_status:forwarding=true"));
        }
        getInstance(domainIndex).configure(commands);
    }

    private static void addPort(List<List<String>> commands, String bridge, String name, int port) {
        commands.add(List.of("add-port", bridge, name));
        commands.add(List.of("set", "Interface", name, "ofport_request=" + port));
    }

    static void runIp(NetworkNamespace namespace, List<String> commands) throws IOException {
        Command.run(namespace.wrapCommand("ip", "-batch", "-"), commands);
    }

    private static void runInParallel(int count, IndexTask task) throws IOException {
        try {
            IntStream.range(0, count).parallel().forEach(index -> {
                try {
                    task.run(index);
                } catch (IOException e) {
                    throw new UncheckedIOException(e);
                }
            });
        } catch (UncheckedIOException e) {
            throw e.getCause();
        }
    }
}
