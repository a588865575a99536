package io.bulkhead.cli.switchcheck;

import com.fasterxml.jackson.databind.JsonNode;
import com.google.common.primitives.Longs;
import io.bulkhead.model.network.Endpoint;
import io.bulkhead.model.network.Link;
import io.bulkhead.model.network.Network;
import io.bulkhead.model.network.NetworkFile;
import io.bulkhead.model.network.Switch;
import io.bulkhead.openflow.pipeline.LengthFilter;
import io.bulkhead.openflow.pipeline.LinkQueues;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Optional;

/** Checks the ports that the network file gives a switch. */
final class PortCheck {
    /** The names under which ethtool shows and sets the offloads that merge frames. */
    private static final List<String> MERGING_OFFLOADS =
            List.of("generic-receive-offload", "large-receive-offload", "rx-gro-hw");

    /** A silent cut takes three intervals to detect, and a reroute must end within 2 s. */
    private static final long MAX_BFD_INTERVAL_MS = 250;

    private record Port(String subject, OvsRow port, OvsRow row, JsonNode device) {
        String name() {
            return row.getString("name");
        }

        /** A virtual interface has a kind, and reports a nominal speed. */
        boolean isPhysical() {
            return !device.path("linkinfo").has("info_kind");
        }

        long getSpeedKbps() {
            return row.getLong("link_speed", 0) / 1000;
        }
    }

    private final Host host;
    private final Network network;
    private final List<Fault> faults;
    private final List<OvsRow> portTable;
    private final List<OvsRow> interfaceTable;
    private final List<OvsRow> qosTable;
    private final List<String> checkedInterfaces = new ArrayList<>();
    private long maxLineRateKbps;

    PortCheck(Host host, Network network, List<Fault> faults) throws IOException {
        this.host = host;
        this.network = network;
        this.faults = faults;
        portTable = OvsRow.readTable(host, "Port");
        interfaceTable = OvsRow.readTable(host, "Interface");
        qosTable = OvsRow.readTable(host, "QoS");
    }

    List<String> getCheckedInterfaces() {
        return checkedInterfaces;
    }

    long getMaxLineRateKbps() {
        return maxLineRateKbps;
    }

    void checkPorts(OvsRow bridge, Switch element) throws IOException {
        for (Endpoint endpoint : network.endpoints()) {
            if (endpoint.switchId().equals(element.id())) {
                Optional<Port> port = checkPort(bridge, endpoint.port(), "endpoint " + endpoint.id());
                if (port.isPresent()) {
                    checkAccessPort(port.get());
                }
            }
        }
        for (Link link : network.links()) {
            if (link.a().equals(element.id()) || link.b().equals(element.id())) {
                Optional<Port> port = checkPort(
                        bridge, link.a().equals(element.id()) ? link.portA() : link.portB(), "link " + link.id());
                if (port.isPresent()) {
                    checkLinkPort(port.get(), link);
                }
            }
        }
    }

    /** Checks what all ports need, and returns the port if the bridge has it. */
    private Optional<Port> checkPort(OvsRow bridge, int number, String role) throws IOException {
        String subject = "bridge " + bridge.getString("name") + ", port " + number;
        for (OvsRow portRow : bridge.selectReferenced("ports", portTable)) {
            for (OvsRow row : portRow.selectReferenced("interfaces", interfaceTable)) {
                if (row.getLong("ofport", 0) == number) {
                    String name = row.getString("name");
                    JsonNode device = host.readJson("ip", "-json", "-details", "address", "show", "dev", name)
                            .path(0);
                    Port port = new Port(subject + " (" + name + ", " + role + ")", portRow, row, device);
                    checkedInterfaces.add(name);
                    checkSettings(port, number);
                    checkOffloads(port);
                    checkIpStack(port);
                    return Optional.of(port);
                }
            }
        }
        faults.add(new Fault(
                subject + " (" + role + ")",
                "no working interface has this port number",
                "# Add the port as in docs/switches.md, with ofport_request=" + number + "."));
        return Optional.empty();
    }

    private void checkSettings(Port port, int number) {
        if (port.row.getLong("ofport_request", 0) != number) {
            addFault(
                    port,
                    "its number is not configured, so it may change at a restart",
                    createSetting(port, "ofport_request=" + number));
        }
        if (!port.row.getString("admin_state").equals("up")) {
            addFault(port, "the interface is administratively down", "ip link set dev " + port.name() + " up");
        }
        if (port.row.getLong("ingress_policing_rate", 0) != 0
                || port.row.getLong("ingress_policing_kpkts_rate", 0) != 0) {
            addFault(
                    port,
                    "ingress policing ignores the flows' reservations",
                    createSetting(port, "ingress_policing_rate=0 ingress_policing_kpkts_rate=0"));
        }
    }

    private void checkOffloads(Port port) throws IOException {
        JsonNode features = host.readJson("ethtool", "--json", "--show-offload", port.name())
                .path(0);
        for (String offload : MERGING_OFFLOADS) {
            if (features.path(offload).path("active").asBoolean()) {
                addFault(
                        port,
                        offload + " merges TCP segments into frames that Open vSwitch drops",
                        "ethtool -K " + port.name() + " " + offload + " off");
            }
        }
    }

    private void checkIpStack(Port port) throws IOException {
        String name = port.name();
        // The filters are listed in the order in which they run.
        boolean dropsAll = host.readText("tc", "filter", "show", "dev", name, "ingress")
                .lines()
                .filter(line -> line.contains(" handle ") || line.contains(" fh "))
                .limit(1)
                .anyMatch(line -> line.contains("protocol all")
                        && line.contains("direct-action")
                        && line.contains(LinkQueues.DROP_PROGRAM));
        if (!dropsAll) {
            addFault(
                    port,
                    "its frames also reach the host's own IP stack, without any flow",
                    "tc qdisc del dev " + name + " ingress 2>/dev/null || tc qdisc del dev " + name
                            + " clsact 2>/dev/null || true",
                    "tc qdisc add dev " + name + " clsact",
                    "tc filter add dev " + name + " ingress bpf direct-action " + LinkQueues.DROP_PROGRAM);
        }
        List<String> addresses = port.device.path("addr_info").findValuesAsText("local");
        if (!addresses.isEmpty()) {
            addFault(
                    port,
                    "it has the addresses " + addresses + ", so the host's own packets can leave by it",
                    "echo 1 >/proc/sys/net/ipv6/conf/" + name + "/disable_ipv6",
                    "ip address flush dev " + name);
        }
    }

    private void checkAccessPort(Port port) throws IOException {
        if (hasBfd(port)) {
            addFault(
                    port,
                    "BFD is on, so the port is down unless the endpoint runs it too",
                    createSetting(port, "bfd:enable=false"));
        }
        long mtu = port.device.path("mtu").asLong();
        if (mtu < network.hostMtu()) {
            addFault(
                    port,
                    "its MTU of " + mtu + " is below host_mtu=" + network.hostMtu()
                            + ", so a longer packet is dropped together with other flows' frames",
                    createSetting(port, "mtu_request=" + network.hostMtu()));
        }
        LengthFilter filter = new LengthFilter(network.hostMtu());
        checkLengthFilter(port, filter);
        String egressFilters = host.readText("tc", "filter", "show", "dev", port.name(), "egress");
        if (!egressFilters.contains(" name " + LinkQueues.ACCESS_PROGRAM.getName() + " ")) {
            addFault(
                    port,
                    "no filter selects its queues and restores the gateway's source address",
                    createObjectCommand(filter),
                    "tc qdisc replace dev " + port.name() + " clsact",
                    "tc " + LinkQueues.createAccessCommand(port.name(), getObjectFile(filter)));
        }
        // No frame waits at a virtual interface, which has no line rate.
        if (port.isPhysical() && port.getSpeedKbps() > 0) {
            checkQueues(port, port.getSpeedKbps(), true);
        }
    }

    private void checkLengthFilter(Port port, LengthFilter filter) {
        if (!port.device.at("/xdp/prog/name").asText().equals(filter.getName())) {
            addFault(
                    port,
                    "no filter drops its frames above an MTU of " + filter.mtu()
                            + " bytes, which make Open vSwitch drop other flows' frames",
                    createObjectCommand(filter),
                    "ip -force " + LengthFilter.createCommand(port.name(), getObjectFile(filter)));
        }
    }

    private static String getObjectFile(LengthFilter filter) {
        return "/run/" + filter.getName() + ".o";
    }

    private static String createObjectCommand(LengthFilter filter) {
        return "bulkhead switch filter --mtu " + filter.mtu() + " " + getObjectFile(filter);
    }

    private void checkLinkPort(Port port, Link link) throws IOException {
        if (!hasBfd(port)) {
            addFault(
                    port,
                    "BFD is off, so a silent cut takes seconds to detect; enable it at both ends",
                    createSetting(port, "bfd:enable=true bfd:min_tx=50 bfd:min_rx=50"));
        } else if (getBfdNumber(port, "min_tx", 100) > MAX_BFD_INTERVAL_MS
                || getBfdNumber(port, "min_rx", 1_000) > MAX_BFD_INTERVAL_MS
                || getBfdNumber(port, "mult", 3) > 3
                || getBfdNumber(port, "decay_min_rx", 0) > MAX_BFD_INTERVAL_MS) {
            addFault(
                    port,
                    "BFD waits longer than three times " + MAX_BFD_INTERVAL_MS
                            + " ms, so a silent cut is detected late",
                    createSetting(port, "bfd:min_tx=50 bfd:min_rx=50 bfd:mult=3 bfd:decay_min_rx=0"));
        }
        long mtu = port.device.path("mtu").asLong();
        int hostMtu = network.hostMtu();
        if (mtu < hostMtu + 2 * LinkQueues.LABEL_BYTES) {
            addFault(
                    port,
                    "its MTU of " + mtu + " drops labelled packets of " + hostMtu + " bytes",
                    createSetting(port, "mtu_request=" + LinkQueues.computeLinkMtu(hostMtu)));
        }
        if (network.isBoundary(link)) {
            checkLengthFilter(port, LengthFilter.forBoundaryPort(hostMtu));
        }
        long speedKbps = port.getSpeedKbps();
        if (port.isPhysical() && speedKbps > 0 && speedKbps < link.capacityKbps()) {
            addFault(
                    port,
                    "its speed of " + NetworkFile.formatMbps(speedKbps) + " Mbit/s is below capacity_mbps="
                            + NetworkFile.formatMbps(link.capacityKbps()),
                    "# Correct the interface's negotiation, or capacity_mbps in network.json.");
        }
        checkQueues(port, link.capacityKbps(), false);
    }

    private void checkQueues(Port port, long capacityKbps, boolean isAccessPort) throws IOException {
        maxLineRateKbps = Math.max(maxLineRateKbps, capacityKbps);
        if (port.port.selectReferenced("qos", qosTable).stream()
                .noneMatch(qos -> qos.getString("type").equals("linux-noop"))) {
            addFault(
                    port,
                    "its QoS is not linux-noop, so Open vSwitch deletes its queues",
                    "ovs-vsctl set Port " + port.port.getString("name")
                            + " qos=@qos -- --id=@qos create QoS type=linux-noop");
        }
        new QueueCheck(host, port.name(), capacityKbps, port.isPhysical(), isAccessPort, network.hostMtu())
                .findFault(port.subject)
                .ifPresent(faults::add);
    }

    private static boolean hasBfd(Port port) {
        return port.row.getMapValue("bfd", "enable", "false").equals("true");
    }

    private static long getBfdNumber(Port port, String key, long defaultValue) {
        return Objects.requireNonNullElse(Longs.tryParse(port.row.getMapValue("bfd", key, "")), defaultValue);
    }

    private static String createSetting(Port port, String assignments) {
        return "ovs-vsctl set Interface " + port.name() + " " + assignments;
    }

    private void addFault(Port port, String description, String... remedy) {
        faults.add(new Fault(port.subject, description, remedy));
    }
}
