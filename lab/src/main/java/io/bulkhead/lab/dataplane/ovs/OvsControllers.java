package io.bulkhead.lab.dataplane.ovs;

import io.bulkhead.deployment.Deployment;
import io.bulkhead.deployment.ProcessDirectory;
import io.bulkhead.deployment.ProcessNames;
import io.bulkhead.deployment.SwitchesConfig;
import io.bulkhead.model.network.Domain;
import io.bulkhead.transport.Address;
import io.bulkhead.transport.PemFiles;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;

/** Connects each bridge to its domain's replicas, over TLS with the credentials that the deployment issued. */
final class OvsControllers implements AutoCloseable {
    private static final int MAX_BACKOFF_MS = 1000;
    private static final int INACTIVITY_PROBE_MS = 15_000;

    /** The maximum. With the default of 100 packet-ins, a storm loses more probes. */
    private static final int CONTROLLER_QUEUE_SIZE = 512;

    private final OvsTopology topology;
    private final ControlRelay relay = new ControlRelay();
    private final List<List<Integer>> relayPortsByDomain = new ArrayList<>();

    OvsControllers(OvsTopology topology) {
        this.topology = topology;
    }

    void connectBridges(Deployment deployment) throws IOException {
        for (Domain domain : topology.getWiring().getNetwork().domains()) {
            int domainIndex = relayPortsByDomain.size();
            ProcessDirectory directory = deployment.getProcess(ProcessNames.getSwitchesName(domain.id()));
            List<Integer> ports = new ArrayList<>();
            for (Address address : directory.readConfig(SwitchesConfig.class).controllers()) {
                ports.add(relay.addRoute(topology.getDomainNamespace(domainIndex), address.toSocketAddress()));
            }
            relayPortsByDomain.add(ports);
            Path credentials = directory.getCredentialsDirectory().toAbsolutePath();
            List<List<String>> commands = new ArrayList<>();
            commands.add(List.of(
                    "set-ssl",
                    credentials.resolve(PemFiles.KEY).toString(),
                    credentials.resolve(PemFiles.CERTIFICATE).toString(),
                    credentials.resolve(PemFiles.AUTHORITY).toString()));
            for (int switchIndex : topology.listSwitches(domainIndex)) {
                commands.addAll(describeControllers(switchIndex));
            }
            topology.getInstance(domainIndex).configure(commands);
        }
    }

    /** Returns the {@code ovs-vsctl} commands that set one bridge's controllers. */
    List<List<String>> describeControllers(int switchIndex) {
        String bridge = OvsTopology.getBridgeName(switchIndex);
        List<List<String>> commands = new ArrayList<>();
        for (int port : relayPortsByDomain.get(topology.getWiring().getDomainOfSwitch(switchIndex))) {
            String reference = "@" + bridge + "_" + port;
            commands.add(List.of(
                    "--id=" + reference,
                    "create",
                    "Controller",
                    "target=\"ssl:127.0.0.1:" + port + "\"",
                    "controller_queue_size=" + CONTROLLER_QUEUE_SIZE,
                    "max_backoff=" + MAX_BACKOFF_MS,
                    "inactivity_probe=" + INACTIVITY_PROBE_MS));
            commands.add(List.of("add", "Bridge", bridge, "controller", reference));
        }
        return commands;
    }

    @Override
    public void close() {
        relay.close();
    }
}
