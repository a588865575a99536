package io.bulkhead.lab.cluster;

import io.bulkhead.client.BulkheadClient;
import io.bulkhead.client.ClientConfig;
import io.bulkhead.client.Status;
import io.bulkhead.deployment.JvmOptions;
import io.bulkhead.gateway.GatewayMain;
import io.bulkhead.lab.Progress;
import io.bulkhead.lab.behavior.Attacker;
import io.bulkhead.lab.dataplane.EmulatedNetwork;
import io.bulkhead.lab.process.ProcessGroup;
import io.bulkhead.lab.process.ResourceMonitor;
import io.bulkhead.lab.proxy.ControlProxy;
import io.bulkhead.model.network.Network;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** One host's share of a lab's processes, which on a single machine is all of them. Closing it stops them. */
public final class Cluster implements AutoCloseable {
    /** 27 JVMs that start together on 2 cores all finish late, and at nearly the same time. */
    private static final Duration STARTUP_STALL_TIMEOUT = Duration.ofMinutes(3);

    private final LabDirectory directory;
    private final Layout layout;
    private final Network network;
    private final String host;
    private final ProcessGroup processes;
    private final ReplicaLauncher launcher;
    private final Attacker attacker;
    private final ControlProxy proxy = new ControlProxy();
    private final Map<String, ControllerGroup> groups = new LinkedHashMap<>();
    private @Nullable EmulatedNetwork dataPlane;

    /**
     * Prepares the share of {@code host}, or that of the first host if it is null.
     *
     * @param compromisableDomains the domains that a {@code compromise} action may name
     */
    public Cluster(LabDirectory directory, @Nullable String host, Path logDirectory, Set<String> compromisableDomains)
            throws IOException {
        this.directory = directory;
        layout = directory.readLayout();
        network = directory.readNetwork();
        this.host = host == null ? layout.listHosts().get(0) : host;
        if (!layout.listHosts().contains(this.host)) {
            throw new IllegalArgumentException("host=\"" + host + "\"; expected one of " + layout.listHosts());
        }
        processes = new ProcessGroup(logDirectory);
        launcher = new ReplicaLauncher(compromisableDomains, listLocalReplicas().size());
        attacker = new Attacker(directory.getDeployment(), network);
        for (String group : layout.listGroups()) {
            groups.put(
                    group,
                    new ControllerGroup(group, layout.listReplicas(group), directory, launcher, processes, proxy));
        }
    }

    /** Starts the processes, and returns without waiting for elections. */
    public void start(SwitchKind switchKind, Progress progress) throws IOException {
        List<Layout.Replica> replicas = listLocalReplicas();
        if (isFirstHost()) {
            for (Layout.ProxyRoute route : layout.proxyRoutes()) {
                proxy.addRoute(
                        route.listenAddress().toSocketAddress(),
                        route.target().toSocketAddress(),
                        route.processes(),
                        route.oneWayDelayUs());
            }
        }
        processes.getClassArchive().build(progress);
        progress.report("starting " + replicas.size() + " controller replicas");
        for (Layout.Replica replica : replicas) {
            getGroup(replica.group()).startReplica(replica);
        }
        for (Layout.Gateway gateway : layout.gateways()) {
            if (gateway.host().equals(host)) {
                Path gatewayDirectory =
                        directory.getDeployment().getProcess(gateway.name()).path();
                processes.launch(
                        gateway.name(),
                        JvmOptions.GATEWAY.getOptionsForSharedMachine(launcher.jvmCount()),
                        GatewayMain.class,
                        List.of(gatewayDirectory.toString()));
            }
        }
        if (isFirstHost()) {
            progress.report("starting %,d switches".formatted(network.switches().size()));
            dataPlane = switchKind.startSwitches(
                    directory, network, layout.slowdown().createSwitchLimits(), processes);
        }
    }

    /** Waits until every group on every host has a leader, and the parent sees all domains and boundary links up. */
    public void waitUntilReady(Progress progress) throws IOException, InterruptedException {
        List<String> unready = new ArrayList<>(groups.keySet());
        progress.waitUntil(
                () -> {
                    checkAlive();
                    unready.removeIf(group -> getGroup(group).isReady());
                    return unready.isEmpty()
                            ? Optional.empty()
                            : Optional.of(unready.size() + " of " + groups.size() + " groups are not ready, such as "
                                    + unready.get(0));
                },
                STARTUP_STALL_TIMEOUT);
        progress.report("all " + groups.size() + " groups have a leader");
        try (BulkheadClient client = createClient(Duration.ZERO)) {
            progress.waitUntil(
                    () -> {
                        checkAlive();
                        return findUnreadyTopology(client);
                    },
                    STARTUP_STALL_TIMEOUT);
        }
        progress.report("all domains and boundary links are up");
        processes.getClassArchive().saveRecordings(progress);
    }

    public BulkheadClient createClient(Duration retryTimeout) throws IOException {
        return new BulkheadClient(
                ClientConfig.readFile(directory.getDeployment().getClientFile()), retryTimeout);
    }

    /** Throws if a process has exited that no fault has killed. */
    public void checkAlive() throws IOException {
        processes.checkAlive();
    }

    public ResourceMonitor startResourceMonitor(Path outputFile) throws IOException {
        Map<String, Path> dataDirectories = new HashMap<>();
        for (Layout.Replica replica : listLocalReplicas()) {
            dataDirectories.put(
                    replica.name(),
                    directory.getDeployment().getProcess(replica.name()).getDataDirectory());
        }
        return new ResourceMonitor(processes, dataDirectories, outputFile);
    }

    /** Writes the Prometheus metrics of each replica that has no failure. */
    public void saveMetrics(Path outputDirectory, Progress progress) throws IOException {
        Files.createDirectories(outputDirectory);
        for (ControllerGroup group : groups.values()) {
            for (Layout.Replica replica : group.listHealthyReplicas()) {
                try {
                    byte[] metrics = MonitoringClient.readResource(replica, "/metrics");
                    Files.write(outputDirectory.resolve(replica.name() + ".prom"), metrics);
                } catch (IOException e) {
                    progress.report("cannot save the metrics of " + replica.name() + ": " + e.getMessage());
                }
            }
        }
    }

    public ControllerGroup getGroup(String name) {
        ControllerGroup group = groups.get(name);
        if (group == null) {
            throw new IllegalArgumentException("controller=\"" + name + "\"; expected one of " + groups.keySet());
        }
        return group;
    }

    public EmulatedNetwork getDataPlane() {
        if (dataPlane == null) {
            throw new IllegalStateException(
                    "the switches run on host " + layout.listHosts().get(0) + ", not on " + host);
        }
        return dataPlane;
    }

    public LabDirectory getDirectory() {
        return directory;
    }

    public Layout getLayout() {
        return layout;
    }

    public Network getNetwork() {
        return network;
    }

    public boolean isFirstHost() {
        return host.equals(layout.listHosts().get(0));
    }

    Attacker getAttacker() {
        return attacker;
    }

    boolean isCompromisable(String group) {
        return launcher.compromisableDomains().contains(group);
    }

    boolean isLocal(Layout.Replica replica) {
        return replica.host().equals(host);
    }

    @Override
    public void close() {
        try (proxy;
                processes) {
            if (dataPlane != null) {
                dataPlane.close();
            }
        }
    }

    private List<Layout.Replica> listLocalReplicas() {
        return layout.replicas().stream().filter(this::isLocal).toList();
    }

    private static Optional<String> findUnreadyTopology(BulkheadClient client) {
        Status status;
        try {
            status = client.getStatus();
        } catch (IOException e) {
            return Optional.of("the API is not ready: " + e.getMessage());
        }
        int domainCount = status.domains().unreachable();
        int linkCount = status.boundaryLinks().down() + status.boundaryLinks().unconfirmed();
        return domainCount + linkCount == 0
                ? Optional.empty()
                : Optional.of(domainCount + " domains and " + linkCount + " boundary links are not up");
    }
}
