package io.bulkhead.lab.dataplane.ovs;

import static io.bulkhead.lab.dataplane.ovs.OvsTopology.HOST_INTERFACE;

import io.bulkhead.model.LanHost;
import io.bulkhead.model.Prefix;
import io.bulkhead.model.match.Prefixes;
import io.bulkhead.model.network.Addresses;
import io.bulkhead.model.network.Endpoint;
import io.bulkhead.openflow.pipeline.Frames;
import io.bulkhead.softswitch.link.Wiring;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;

/**
 * The Linux hosts at the access ports. Each port has a namespace, which is the host itself if that is alone on its port. Any other
 * device has its own namespace, with a macvlan interface on the port's cable. Not every kernel has VLAN interfaces, so the devices
 * of an endpoint with a VLAN get none: its name leads to the port, where programs can send and capture tagged frames.
 */
final class OvsHosts implements AutoCloseable {
    /** @param name the ID of a host's endpoint, or that of a LAN with @ and the device's address */
    private record Device(String name, int ip, long mac) {}

    private final Wiring wiring;
    private final List<NetworkNamespace> namespaces = new ArrayList<>();
    private final List<NetworkNamespace> portNamespaces = new ArrayList<>();
    private final Map<String, NetworkNamespace> namespacesByName = new LinkedHashMap<>();

    OvsHosts(Wiring wiring) {
        this.wiring = wiring;
    }

    /** Each name becomes a symbolic link in {@code directory}, by which a user can enter its namespace. */
    void createNamespaces(Path directory) throws IOException {
        List<Endpoint> endpoints = wiring.getNetwork().endpoints();
        int[] endpointCounts = new int[endpoints.size()];
        for (int index = 0; index < endpoints.size(); index++) {
            int owner = wiring.getPortOwner(index);
            portNamespaces.add(owner == index ? createNamespace() : portNamespaces.get(owner));
            endpointCounts[owner]++;
        }
        for (int index = 0; index < endpoints.size(); index++) {
            Endpoint endpoint = endpoints.get(index);
            namespacesByName.put(endpoint.id(), getPortNamespace(index));
            if (endpoint.isLan() || endpointCounts[wiring.getPortOwner(index)] > 1) {
                for (Device device : listDevices(endpoint)) {
                    namespacesByName.put(device.name, createNamespace());
                }
            }
        }
        for (Map.Entry<String, NetworkNamespace> entry : namespacesByName.entrySet()) {
            Files.createSymbolicLink(
                    directory.resolve(entry.getKey()), entry.getValue().getPath());
        }
    }

    private NetworkNamespace createNamespace() throws IOException {
        NetworkNamespace namespace = NetworkNamespace.create();
        namespaces.add(namespace);
        return namespace;
    }

    private static List<Device> listDevices(Endpoint endpoint) {
        List<Device> devices = new ArrayList<>();
        if (endpoint.lan().vlanId() == 0) {
            if (!endpoint.isLan()) {
                devices.add(new Device(endpoint.id(), endpoint.ip(), endpoint.mac()));
            }
            for (LanHost host : endpoint.lan().hosts()) {
                devices.add(new Device(
                        endpoint.id() + "@" + Addresses.formatIp(host.getIp()), host.getIp(), host.getMac()));
            }
        }
        return devices;
    }

    NetworkNamespace getPortNamespace(int endpointIndex) {
        return portNamespaces.get(endpointIndex);
    }

    NetworkNamespace getNamespace(String name) {
        return Objects.requireNonNull(namespacesByName.get(name), () -> "the lab has no host " + name);
    }

    /** Follows the creation of the port's interface. */
    void configureEndpoint(int endpointIndex) throws IOException {
        Endpoint endpoint = wiring.getNetwork().endpoints().get(endpointIndex);
        NetworkNamespace port = getPortNamespace(endpointIndex);
        OvsTopology.runIp(port, List.of("link set " + HOST_INTERFACE + " up"));
        // The userspace datapath neither completes checksums nor segments packets.
        Command.run(port.wrapCommand("ethtool", "--offload", HOST_INTERFACE, "tx", "off"));
        for (Device device : listDevices(endpoint)) {
            NetworkNamespace namespace = getNamespace(device.name);
            if (!namespace.equals(port)) {
                OvsTopology.runIp(
                        port,
                        List.of("link add link %s name %s netns %s type macvlan mode bridge"
                                .formatted(HOST_INTERFACE, HOST_INTERFACE, namespace.getPath())));
            }
            OvsTopology.runIp(namespace, listCommands(endpoint, device));
        }
    }

    /** A device of a LAN has its usual configuration: an address within its prefix, and a default gateway. */
    private static List<String> listCommands(Endpoint endpoint, Device device) {
        Prefix prefix = endpoint.listPrefixes().stream()
                .filter(candidate -> Prefixes.containsIp(candidate, device.ip))
                .findFirst()
                .orElseThrow();
        int gatewayIp = endpoint.lan().gatewayIp() == 0
                ? Frames.GATEWAY_IP.getInt()
                : endpoint.lan().gatewayIp();
        return List.of(
                "link set lo up",
                "link set %s address %s up".formatted(HOST_INTERFACE, Addresses.formatMac(device.mac)),
                "address add %s/%d dev %s".formatted(Addresses.formatIp(device.ip), prefix.getLength(), HOST_INTERFACE),
                "route add default via %s dev %s%s"
                        .formatted(
                                Addresses.formatIp(gatewayIp),
                                HOST_INTERFACE,
                                Prefixes.containsIp(prefix, gatewayIp) ? "" : " onlink"));
    }

    @Override
    public void close() {
        namespaces.forEach(NetworkNamespace::close);
    }
}
