package io.bulkhead.lab.dataplane.ovs;

import com.google.common.util.concurrent.Uninterruptibles;
import com.sun.security.auth.module.UnixSystem;
import io.bulkhead.deployment.Deployment;
import io.bulkhead.lab.dataplane.EmulatedNetwork;
import io.bulkhead.lab.dataplane.EvidenceWriter;
import io.bulkhead.lab.dataplane.FlowRegistry;
import io.bulkhead.lab.dataplane.FlowRegistry.Traffic;
import io.bulkhead.lab.dataplane.LabClock;
import io.bulkhead.lab.dataplane.replay.PathReplay;
import io.bulkhead.lab.dataplane.replay.TableChange;
import io.bulkhead.model.FlowSpec;
import io.bulkhead.model.network.Network;
import io.bulkhead.softswitch.link.Condition;
import java.io.File;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * An {@link EmulatedNetwork} of Open vSwitch bridges. It lives in this process: closing it, or the end of the process,
 * removes every daemon, interface and namespace. Links have no delay and no capacity limit.
 */
public final class OvsNetwork implements EmulatedNetwork {
    private static final List<String> PROGRAMS = List.of(
            "ovs-vswitchd", "ovsdb-server", "ovsdb-tool", "ovs-vsctl", "ip", "tc", "ethtool", "nsenter", "setpriv");

    /** A packet that no switch has transmitted for this long is lost. */
    private static final long DRAIN_NS = 500_000_000;

    private final Network network;
    private final OvsTopology topology;
    private final OvsControllers controllers;
    private final FlowMonitor monitor;
    private final LinkFaults faults;
    private final FlowRegistry flows;
    private final Set<String> deletedSwitches = new HashSet<>();
    private final List<DomainCapture> captures = new ArrayList<>();
    private @Nullable HostTraffic traffic;
    private @Nullable PacketEvidence packetEvidence;
    private boolean isClosed;

    private OvsNetwork(Network network, OvsTopology topology, FlowMonitor monitor) {
        this.network = network;
        this.topology = topology;
        this.monitor = monitor;
        controllers = new OvsControllers(topology);
        faults = new LinkFaults(topology);
        flows = new FlowRegistry(network);
    }

    /** Returns why this machine or user cannot run the network, if so. */
    public static Optional<String> findMissingPrerequisite() {
        if (!System.getProperty("os.name").equals("Linux") || new UnixSystem().getUid() != 0) {
            return Optional.of("Open vSwitch runs in network namespaces, which need root on Linux");
        }
        return PROGRAMS.stream()
                .filter(program -> !isOnPath(program))
                .findFirst()
                .map(program -> program + " is not on the PATH; install openvswitch-switch, iproute2 and ethtool");
    }

    /** Builds the network in the new {@code stateDirectory}, and points its bridges at the deployment's replicas. */
    public static OvsNetwork start(Path deploymentDirectory, Network network, Path stateDirectory) throws IOException {
        OvsTopology topology = OvsTopology.build(network, stateDirectory);
        OvsNetwork ovsNetwork = new OvsNetwork(network, topology, new FlowMonitor(topology));
        try {
            ovsNetwork.controllers.connectBridges(new Deployment(deploymentDirectory));
            return ovsNetwork;
        } catch (IOException | RuntimeException e) {
            ovsNetwork.close();
            throw e;
        }
    }

    @Override
    public synchronized long cut(Elements elements, boolean isSilent, long notBeforeNs) throws IOException {
        long timeNs = faults.setCondition(elements, isSilent ? Condition.SILENTLY_DOWN : Condition.DOWN, notBeforeNs);
        for (String switchId : elements.switchIds()) {
            if (deletedSwitches.add(switchId)) {
                int switchIndex = network.getSwitchIndex(switchId);
                configureSwitch(switchIndex, List.of(List.of("del-br", OvsTopology.getBridgeName(switchIndex))));
            }
        }
        return timeNs;
    }

    @Override
    public synchronized long repair(Elements elements, long notBeforeNs) throws IOException {
        long timeNs = faults.setCondition(elements, Condition.UP, notBeforeNs);
        for (String switchId : elements.switchIds()) {
            if (deletedSwitches.remove(switchId)) {
                int switchIndex = network.getSwitchIndex(switchId);
                List<List<String>> commands = topology.describeBridge(switchIndex);
                commands.addAll(controllers.describeControllers(switchIndex));
                configureSwitch(switchIndex, commands);
            }
        }
        return timeNs;
    }

    @Override
    public synchronized void putFlows(Collection<FlowSpec> specs) {
        specs.forEach(spec -> applyTraffic(flows.putFlow(spec, LabClock.getTimeNs())));
    }

    @Override
    public synchronized void removeFlow(String flowId) {
        applyTraffic(flows.removeFlow(flowId));
    }

    @Override
    public synchronized void startTraffic(Set<String> sampledFlowIds) throws IOException {
        for (int domainIndex = 0; domainIndex < network.domains().size(); domainIndex++) {
            captures.add(new DomainCapture(topology, domainIndex));
        }
        traffic = new HostTraffic(topology);
        flows.setSample(sampledFlowIds).forEach(this::applyTraffic);
    }

    @Override
    public synchronized void stopTraffic() throws IOException {
        if (traffic == null || packetEvidence != null) {
            return;
        }
        PacketEvidence evidence = new PacketEvidence(topology.getWiring(), faults, traffic.stopSending());
        do {
            Uninterruptibles.sleepUninterruptibly(DRAIN_NS, TimeUnit.NANOSECONDS);
        } while (captures.stream().anyMatch(capture -> LabClock.getTimeNs() - capture.getLastPacketNs() < DRAIN_NS));
        for (DomainCapture capture : captures) {
            capture.finishCapture(evidence::addTransmission);
        }
        packetEvidence = evidence;
    }

    @Override
    public void injectFrames(String switchId, String linkId, List<byte[]> frames, int framesPerSecond)
            throws IOException {
        if (framesPerSecond > 0) {
            throw new IOException("injecting frames needs --switch software");
        }
    }

    @Override
    public void setTransitPolicy(String domainId, TransitPolicy policy) throws IOException {
        if (policy != TransitPolicy.FORWARD) {
            throw new IOException("transit policy " + policy + " needs --switch software");
        }
    }

    @Override
    public synchronized void writeEvidence(long timeZeroNs, long endNs, Path outputDirectory) throws IOException {
        Uninterruptibles.sleepUninterruptibly(endNs - LabClock.getTimeNs(), TimeUnit.NANOSECONDS);
        PacketEvidence packets =
                packetEvidence == null ? new PacketEvidence(topology.getWiring(), faults, List.of()) : packetEvidence;
        try (EvidenceWriter writer = new EvidenceWriter(outputDirectory.resolve(EvidenceWriter.PATHS_FILE))) {
            PathReplay replay = new PathReplay(topology.getWiring(), flows.getDeclarations(), timeZeroNs, record -> {
                writer.writePaths(record);
                if (!record.isReverse()) {
                    packets.addPaths(record);
                }
            });
            for (TableChange change : monitor.getChanges()) {
                if (change.timeNs() <= endNs) {
                    replay.applyChange(change);
                }
            }
            replay.reportPaths(endNs);
        }
        try (EvidenceWriter writer = new EvidenceWriter(outputDirectory.resolve(EvidenceWriter.PACKETS_FILE))) {
            packets.writePackets(flows, timeZeroNs, writer);
        }
    }

    /** Returns a command that runs {@code command} on an endpoint's Linux host. */
    public List<String> wrapHostCommand(String name, String... command) {
        return topology.getHosts().getNamespace(name).wrapCommand(command);
    }

    /** Kills a domain's {@code ovs-vswitchd} and starts it again. Its switches return with empty tables. */
    public synchronized void restartSwitchDaemon(String domainId) throws IOException {
        topology.getInstance(network.getDomainIndex(domainId)).restartSwitchDaemon();
    }

    private void configureSwitch(int switchIndex, List<List<String>> commands) throws IOException {
        topology.getInstance(topology.getWiring().getDomainOfSwitch(switchIndex))
                .configure(commands);
    }

    @Override
    public synchronized void close() {
        if (isClosed) {
            return;
        }
        isClosed = true;
        try (topology;
                controllers;
                monitor) {
            captures.forEach(DomainCapture::close);
            if (traffic != null) {
                traffic.close();
            }
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    public static boolean isOnPath(String program) {
        return Stream.of(System.getenv().getOrDefault("PATH", "").split(File.pathSeparator, -1))
                .anyMatch(directory -> Files.isExecutable(Path.of(directory, program)));
    }

    private void applyTraffic(@Nullable Traffic change) {
        if (change != null && traffic != null) {
            traffic.setTraffic(change);
        }
    }
}
