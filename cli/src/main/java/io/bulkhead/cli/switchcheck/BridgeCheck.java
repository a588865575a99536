package io.bulkhead.cli.switchcheck;

import io.bulkhead.deployment.SwitchesConfig;
import io.bulkhead.model.network.Network;
import io.bulkhead.model.network.Switch;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Collectors;

/** Compares a host's bridges with the setup of docs/switches.md. */
final class BridgeCheck {
    private static final Map<String, String> TLS_FILES =
            Map.of("private_key", "key.pem", "certificate", "cert.pem", "ca_cert", "ca.pem");
    private static final long MAX_BACKOFF_MS = 1_000;
    private static final long MIN_CONTROLLER_QUEUE_SIZE = 512;
    private static final long MIN_INACTIVITY_PROBE_MS = 15_000;

    private final Host host;
    private final Network network;
    private final SwitchesConfig config;
    private final Path tlsDirectory;
    private final List<Fault> faults = new ArrayList<>();

    BridgeCheck(Host host, Network network, SwitchesConfig config, Path tlsDirectory) {
        this.host = host;
        this.network = network;
        this.config = config;
        this.tlsDirectory = tlsDirectory;
    }

    List<Fault> getFaults() {
        return faults;
    }

    /** Checks all bridges if {@code names} is empty. Returns the names of those that it has checked. */
    List<String> checkBridges(List<String> names) throws IOException {
        Map<String, OvsRow> bridges = new TreeMap<>();
        OvsRow.readTable(host, "Bridge").forEach(bridge -> bridges.put(bridge.getString("name"), bridge));
        if (bridges.isEmpty() || !bridges.keySet().containsAll(names)) {
            throw new IllegalArgumentException("Open vSwitch has the bridges " + bridges.keySet() + "; expected "
                    + (names.isEmpty() ? "at least one" : names));
        }
        bridges.keySet().removeIf(name -> !names.isEmpty() && !names.contains(name));
        checkCredentials();
        PortCheck ports = new PortCheck(host, network, faults);
        List<OvsRow> controllers = OvsRow.readTable(host, "Controller");
        for (OvsRow bridge : bridges.values()) {
            checkSettings(bridge);
            checkControllers(bridge, bridge.selectReferenced("controller", controllers));
            List<Switch> matches = network.switches().stream()
                    .filter(element -> element.domain().equals(config.domain())
                            && HexFormat.of().toHexDigits(element.datapathId()).equals(bridge.getString("datapath_id")))
                    .toList();
            if (matches.isEmpty()) {
                addFault(
                        bridge,
                        "datapath_id=" + bridge.getString("datapath_id") + " is no switch of domain " + config.domain()
                                + ", so the bridge gets no rules, and its ports were not checked",
                        "# Set other_config:datapath-id to the switch's datapath_id in network.json, in 16 hexadecimal digits.");
            } else {
                ports.checkPorts(bridge, matches.get(0));
            }
        }
        new BufferCheck(host, faults).checkBuffers(ports.getCheckedInterfaces(), ports.getMaxLineRateKbps());
        return List.copyOf(bridges.keySet());
    }

    private void checkCredentials() throws IOException {
        List<OvsRow> rows = OvsRow.readTable(host, "SSL");
        boolean isCorrect =
                !rows.isEmpty() && rows.get(0).getString("bootstrap_ca_cert").equals("false");
        for (Map.Entry<String, String> file : TLS_FILES.entrySet()) {
            isCorrect = isCorrect
                    && hasSameContent(
                            Path.of(rows.get(0).getString(file.getKey())), tlsDirectory.resolve(file.getValue()));
        }
        if (!isCorrect) {
            faults.add(new Fault(
                    "host",
                    "Open vSwitch does not use the credentials in " + tlsDirectory
                            + ", so it may reach no controller, or trust another",
                    "ovs-vsctl set-ssl '%1$s/key.pem' '%1$s/cert.pem' '%1$s/ca.pem'".formatted(tlsDirectory)));
        }
    }

    private static boolean hasSameContent(Path file, Path expected) throws IOException {
        return Files.isRegularFile(file) && Files.mismatch(file, expected) < 0;
    }

    private void checkSettings(OvsRow bridge) {
        checkColumn(bridge, "datapath_type", "netdev", "only the userspace datapath is tested");
        checkColumn(bridge, "fail_mode", "secure", "without its controllers the bridge floods like a learning switch");
        checkColumn(bridge, "stp_enable", "false", "spanning tree blocks links that flows use");
        checkColumn(bridge, "rstp_enable", "false", "spanning tree blocks links that flows use");
        String name = bridge.getString("name");
        // An empty set enables OpenFlow 1.3 among others.
        if (!bridge.getStrings("protocols").isEmpty()
                && !bridge.getStrings("protocols").contains("OpenFlow13")) {
            addFault(
                    bridge,
                    "protocols lacks OpenFlow13, so no controller accepts the bridge",
                    "ovs-vsctl set Bridge " + name + " protocols=OpenFlow13");
        }
        if (!bridge.getMapValue("other_config", "disable-in-band", "false").equals("true")) {
            addFault(
                    bridge,
                    "in-band control is on, so hidden entries forward packets that no flow admits",
                    "ovs-vsctl set Bridge " + name + " other_config:disable-in-band=true");
        }
    }

    private void checkColumn(OvsRow bridge, String column, String expected, String consequence) {
        if (!bridge.getString(column).equals(expected)) {
            addFault(
                    bridge,
                    column + " is not " + expected + "; " + consequence,
                    "ovs-vsctl set Bridge " + bridge.getString("name") + " " + column + "=" + expected);
        }
    }

    private void checkControllers(OvsRow bridge, List<OvsRow> controllers) {
        List<String> expected =
                config.controllers().stream().map(address -> "ssl:" + address).toList();
        Set<String> actual =
                controllers.stream().map(row -> row.getString("target")).collect(Collectors.toSet());
        String name = bridge.getString("name");
        String tuning =
                ("for id in $(ovs-vsctl --bare --columns=controller list Bridge %s); do ovs-vsctl set Controller $id"
                                + " max_backoff=%d controller_queue_size=%d inactivity_probe=%d; done")
                        .formatted(name, MAX_BACKOFF_MS, MIN_CONTROLLER_QUEUE_SIZE, MIN_INACTIVITY_PROBE_MS);
        if (!actual.equals(Set.copyOf(expected))) {
            addFault(
                    bridge,
                    "its controllers are " + actual + ", not the domain's replicas, so a leader may not reach it",
                    "ovs-vsctl set-controller " + name + " " + String.join(" ", expected),
                    tuning);
        } else if (!controllers.stream().allMatch(BridgeCheck::isTuned)) {
            addFault(
                    bridge,
                    "a controller's max_backoff, controller_queue_size or inactivity_probe delays failovers or drops probes",
                    tuning);
        }
        if (controllers.stream().anyMatch(row -> row.getLong("controller_rate_limit", 0) != 0)) {
            addFault(
                    bridge,
                    "a controller_rate_limit drops probes",
                    "for id in $(ovs-vsctl --bare --columns=controller list Bridge " + name
                            + "); do ovs-vsctl clear Controller $id controller_rate_limit; done");
        }
    }

    private static boolean isTuned(OvsRow controller) {
        return controller.getLong("max_backoff", Long.MAX_VALUE) <= MAX_BACKOFF_MS
                && controller.getLong("controller_queue_size", 0) >= MIN_CONTROLLER_QUEUE_SIZE
                && controller.getLong("inactivity_probe", 0) >= MIN_INACTIVITY_PROBE_MS;
    }

    private void addFault(OvsRow bridge, String description, String... remedy) {
        faults.add(new Fault("bridge " + bridge.getString("name"), description, remedy));
    }
}
