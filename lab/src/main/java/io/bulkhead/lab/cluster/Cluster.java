package io.bulkhead.lab.cluster;

import io.bulkhead.client.BulkheadClient;
import io.bulkhead.client.ClientConfig;
import io.bulkhead.client.Status;
import io.bulkhead.lab.Progress;
import io.bulkhead.lab.behavior.Attacker;
import io.bulkhead.lab.channel.CommandClient;
import io.bulkhead.lab.clock.ClockLog;
import io.bulkhead.lab.clock.ClockServer;
import io.bulkhead.lab.dataplane.EmulatedNetwork;
import io.bulkhead.lab.process.ResourceMonitor;
import io.bulkhead.lab.proxy.ControlProxy;
import io.bulkhead.model.network.Network;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** A lab as its first machine sees it, which may be its only one. Closing it stops that machine's processes. */
public final class Cluster implements AutoCloseable {
    /** 27 JVMs that start together on 2 cores all finish late, and at nearly the same time. */
    private static final Duration STARTUP_STALL_TIMEOUT = Duration.ofMinutes(3);

    private final LabDirectory directory;
    private final Layout layout;
    private final Network network;
    private final Share share;
    private final Machines machines;
    private final Attacker attacker;
    private final ControlProxy proxy = new ControlProxy();
    private final Map<String, ControllerGroup> groups = new LinkedHashMap<>();
    private @Nullable EmulatedNetwork dataPlane;
    private @Nullable ClockServer clockServer;
    private List<String> remoteFailures = List.of();

    /** @param compromisableGroups the groups that a {@code compromise} action may name */
    public Cluster(LabDirectory directory, Path logDirectory, Set<String> compromisableGroups, HeapPolicy heapPolicy)
            throws IOException {
        this.directory = directory;
        layout = directory.readLayout();
        network = directory.readNetwork();
        share = new Share(directory, layout, layout.getFirstMachine(), logDirectory, compromisableGroups, heapPolicy);
        machines = new Machines(layout, layout.getFirstMachine(), share);
        attacker = new Attacker(directory.getDeployment(), network);
        for (String group : layout.listGroups()) {
            groups.put(group, new ControllerGroup(group, layout.listReplicas(group), machines, proxy));
        }
    }

    /** Starts this machine's processes, and returns without waiting for them. */
    public void start(SwitchKind switchKind, Progress progress) throws IOException {
        for (Layout.ProxyRoute route : layout.proxyRoutes()) {
            proxy.addRoute(
                    route.listenAddress().toSocketAddress(),
                    route.target().toSocketAddress(),
                    route.isolationKeys(),
                    route.oneWayDelayUs());
        }
        if (hasOtherMachines()) {
            clockServer = new ClockServer(layout.machines().get(0));
        }
        share.startControllers(progress);
        progress.report("starting %,d switches".formatted(network.switches().size()));
        dataPlane = switchKind.startSwitches(directory, layout, network, share);
    }

    /** Waits until all switches run, every group has a leader, and the parent sees all domains and boundary links up. */
    public void waitUntilReady(Progress progress) throws IOException, InterruptedException {
        machines.waitUntilJoined(progress);
        progress.waitUntil(
                () -> {
                    checkAlive();
                    int hostCount = getDataPlane().countStartingHosts();
                    return hostCount == 0 ? Optional.empty() : Optional.of(hostCount + " switch hosts are starting");
                },
                STARTUP_STALL_TIMEOUT);
        List<String> unready = new ArrayList<>(groups.keySet());
        progress.waitUntil(
                () -> {
                    checkAlive();
                    CommandClient.callAll(
                                    unready,
                                    group -> Optional.of(group)
                                            .filter(name -> getGroup(name).isReady()))
                            .forEach(ready -> ready.ifPresent(unready::remove));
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
        share.getProcesses().getClassArchive().saveRecordings(progress);
    }

    public BulkheadClient createClient(Duration retryTimeout) throws IOException {
        return new BulkheadClient(
                ClientConfig.readFile(directory.getDeployment().getClientFile()), retryTimeout);
    }

    /** Throws if a process has exited that no fault has killed. */
    public void checkAlive() throws IOException {
        if (!remoteFailures.isEmpty()) {
            throw new IOException(remoteFailures.get(0));
        }
        machines.checkAlive();
    }

    public ResourceMonitor startResourceMonitor(Path outputFile) throws IOException {
        return share.startResourceMonitor(outputFile);
    }

    /** Copies the other machines' logs to this one, and stops their processes. */
    public void releaseOtherMachines(Progress progress) throws IOException {
        if (clockServer != null) {
            remoteFailures = machines.releaseOthers(progress);
            clockServer.close();
            clockServer = null;
            progress.report("the other machines have stopped");
        }
    }

    /** Returns the bound on the error of any switch's clock between two times, after {@link #releaseOtherMachines}. */
    public long readMaxClockErrorNs(long fromNs, long untilNs) throws IOException {
        List<Long> errorsNs = CommandClient.callAll(
                directory.getSwitchState().listMachines(),
                machine -> machine.equals(layout.getFirstMachine())
                        ? 0
                        : ClockLog.inDirectory(machines.getLogCopy(machine)).readMaxErrorNs(fromNs, untilNs));
        return errorsNs.stream().reduce(0L, Math::max);
    }

    /** Writes the Prometheus metrics of each replica that has no failure. */
    public void saveMetrics(Path outputDirectory, Progress progress) throws IOException {
        Files.createDirectories(outputDirectory);
        List<Layout.Replica> replicas = groups.values().stream()
                .flatMap(group -> group.listHealthyReplicas().stream())
                .toList();
        CommandClient.callAll(replicas, replica -> {
            Path file = outputDirectory.resolve(replica.name() + ".prom");
            try {
                Files.write(file, MonitoringClient.readResource(replica, "/metrics"));
            } catch (IOException e) {
                progress.report("cannot save the metrics of " + replica.name() + ": " + e.getMessage());
            }
            return file;
        });
    }

    public ControllerGroup getGroup(String name) {
        ControllerGroup group = groups.get(name);
        if (group == null) {
            throw new IllegalArgumentException("controller=\"" + name + "\"; expected one of " + groups.keySet());
        }
        return group;
    }

    public EmulatedNetwork getDataPlane() {
        return Objects.requireNonNull(dataPlane, "start has not been called");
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

    public boolean hasOtherMachines() {
        return layout.machines().size() > 1;
    }

    Attacker getAttacker() {
        return attacker;
    }

    boolean isCompromisable(String group) {
        return share.isCompromisable(group);
    }

    boolean isLocal(Layout.Replica replica) {
        return replica.host().equals(layout.getFirstMachine());
    }

    @Override
    public void close() {
        try (proxy;
                share) {
            if (clockServer != null) {
                clockServer.close();
            }
            if (dataPlane != null) {
                dataPlane.close();
            }
        }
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
