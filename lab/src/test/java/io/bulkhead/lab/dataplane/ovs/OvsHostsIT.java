package io.bulkhead.lab.dataplane.ovs;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import com.google.common.collect.Sets;
import io.bulkhead.client.BulkheadClient;
import io.bulkhead.client.Flow;
import io.bulkhead.deployment.Hierarchy;
import io.bulkhead.deployment.OpenFlowAuthority;
import io.bulkhead.lab.Progress;
import io.bulkhead.lab.cluster.Cluster;
import io.bulkhead.lab.cluster.FaultInjector;
import io.bulkhead.lab.cluster.HeapPolicy;
import io.bulkhead.lab.cluster.LabDirectory;
import io.bulkhead.lab.cluster.Slowdown;
import io.bulkhead.lab.cluster.SwitchKind;
import io.bulkhead.lab.dataplane.LabClock;
import io.bulkhead.lab.dataplane.ovs.HostPrograms.Stream;
import io.bulkhead.lab.workload.Action;
import io.bulkhead.lab.workload.Action.Disk;
import io.bulkhead.lab.workload.Action.Failure;
import io.bulkhead.lab.workload.Action.ReplicaSelector;
import io.bulkhead.lab.workload.Target;
import io.bulkhead.model.FlowSpec;
import io.bulkhead.model.FlowState;
import io.bulkhead.model.IpProtocol;
import io.bulkhead.model.Protection;
import io.bulkhead.model.network.Domain;
import io.bulkhead.model.network.Endpoint;
import io.bulkhead.model.network.Link;
import io.bulkhead.model.network.Network;
import io.bulkhead.model.network.Switch;
import io.bulkhead.transport.PortAllocator;
import java.io.IOException;
import java.io.PrintWriter;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;

/**
 * A UDP stream and a TCP transfer between Linux hosts, across five domains of Open vSwitch bridges. Two disjoint paths
 * cross all five: a fast one with little capacity, and a slow one with much. A flow's requirements select between them.
 */
@Tag("ovs")
class OvsHostsIT {
    private static final int DOMAIN_COUNT = 5;
    private static final String FAST = "fast";
    private static final String SLOW = "slow";
    private static final Duration TIMEOUT = Duration.ofMinutes(2);
    private static final Network NETWORK = createNetwork();
    private static final List<FlowSpec> FLOWS = List.of(
            createFlow("udp", "west", "east", IpProtocol.UDP, 4713),
            createFlow("tcp", "west", "east", IpProtocol.TCP, 20000),
            createFlow("tcp-reply", "east", "west", IpProtocol.TCP, 20001));

    @TempDir(cleanup = CleanupMode.ON_SUCCESS)
    private Path directory;

    private final Progress progress = new Progress(new PrintWriter(System.out, true, StandardCharsets.UTF_8));
    private final List<AutoCloseable> resources = new ArrayList<>();
    private Cluster cluster;
    private OvsNetwork switches;
    private BulkheadClient client;
    private HostPrograms programs;
    private Stream udp;
    private Stream tcp;

    @BeforeEach
    void startCluster() throws Exception {
        Optional<String> missingPrerequisite = OvsNetwork.findMissingPrerequisite();
        assumeTrue(missingPrerequisite.isEmpty(), () -> "Skipped: " + missingPrerequisite.orElseThrow());
        assumeTrue(OvsNetwork.isOnPath("socat"), "Skipped: socat is not installed");
        LabDirectory lab = new LabDirectory(directory.resolve("lab"));
        lab.createLocal(NETWORK, addResource(new PortAllocator()), Set.of(), Slowdown.NONE);
        cluster = addResource(new Cluster(lab, lab.getLogDirectory(), Set.of(), HeapPolicy.COLLECT_LATE));
        cluster.start(SwitchKind.OVS, progress);
        cluster.waitUntilReady(progress);
        switches = (OvsNetwork) cluster.getDataPlane();
        client = addResource(cluster.createClient(TIMEOUT));
        requestFlows(1000, 100_000, FAST);
        for (String host : List.of("west", "east")) {
            // A host then confirms its gateway every 1.5 s, and gives up on it after 3 s without a reply.
            Command.run(switches.wrapHostCommand(
                    host, "ip ntable change name arp_cache dev eth0 base_reachable 300 delay_probe 1000".split(" ")));
        }
        programs = addResource(new HostPrograms(switches, directory));
        udp = programs.startStream("west", "UDP4-SENDTO:10.0.0.2:4713", "east", "UDP4-RECV:4713", 1);
        tcp = programs.startStream("west", "TCP4:10.0.0.2:20000,sourceport=20001", "east", "TCP4-LISTEN:20000", 6);
    }

    @AfterEach
    void stopCluster() throws Exception {
        for (AutoCloseable resource : resources) {
            resource.close();
        }
    }

    @Test
    void programsLoseNothingWhileControllersChangePathsAndFail() throws Exception {
        Stream unrequested = programs.startStream("west", "UDP4-SENDTO:10.0.0.2:4714", "east", "UDP4-RECV:4714", 1);
        for (int round = 0; round < 5; round++) {
            moveFlowsBackAndForth();
        }

        for (String group : List.of("parent", "d0", "d2")) {
            applyAction(new Action.Fail(group, Failure.KILL, ReplicaSelector.LEADER));
        }
        moveFlowsBackAndForth();

        for (String group : Hierarchy.listGroups(NETWORK)) {
            applyAction(new Action.Fail(group, Failure.KILL, ReplicaSelector.ALL));
        }
        waitUntilReceived(udp, udp.getSentCount() + 800);
        for (String group : Hierarchy.listGroups(NETWORK)) {
            applyAction(new Action.Restore(group, Failure.KILL, Disk.KEPT));
        }
        cluster.waitUntilReady(progress);
        moveFlowsBackAndForth();

        assertNothingWasLost();
        assertThat(unrequested.getSentCount()).isPositive();
        assertThat(unrequested.readReceivedNumbers()).isEmpty();
    }

    @Test
    void programsLoseNothingWhileDomainsMigrateToOpenFlowAuthorities() throws Exception {
        for (Domain domain : NETWORK.domains()) {
            OvsAuthorityIT.removeOpenFlowAuthority(cluster.getDirectory().getDeployment(), domain.id());
        }
        restartDomain("d2");
        moveFlowsBackAndForth();

        for (OpenFlowAuthority authority :
                OpenFlowAuthority.listAll(cluster.getDirectory().getDeployment())) {
            authority.replaceAuthority();
        }
        moveFlowsBackAndForth();
        restartDomain("d2");
        moveFlowsBackAndForth();

        assertNothingWasLost();
        // These replicas have reloaded their certificates without a restart.
        switches.restartSwitchDaemon("d1");
        assertProgramsRecover();
    }

    @Test
    void programsRecoverFromCutsAndFromRestartOfSwitches() throws Exception {
        Target fastBoundary = new Target.Links(List.of(getLinkId(FAST, 1, "out")));
        applyAction(new Action.Cut(fastBoundary, false));
        waitUntilFlowsUse(SLOW);
        assertProgramsRecover();
        applyAction(new Action.Repair(fastBoundary));

        applyAction(new Action.Cut(new Target.Links(List.of(getLinkId(SLOW, 2, "in"))), true));
        waitUntilFlowsUse(FAST);
        assertProgramsRecover();

        switches.restartSwitchDaemon("d2");
        assertProgramsRecover();
        switches.restartSwitchDaemon("d0");
        assertProgramsRecover();
    }

    @Test
    void protectedFlowLosesNothingInTwentyCuts() throws Exception {
        client.putFlow(createFlow("trip", "west", "east", IpProtocol.UDP, 7000).toBuilder()
                .setBandwidthKbps(7000)
                .setMaxLatencyUs(100_000)
                .setPriority(7)
                .setProtection(Protection.ONE_PLUS_ONE)
                .build());
        waitUntilTripHasPaths(2);
        // SO_RCVBUFFORCE keeps the packets of a receiver that waits for a core.
        Stream trip = programs.startStream(
                "west",
                "UDP4-SENDTO:10.0.0.2:7000",
                "east",
                "UDP4-RECV:7000,setsockopt-listen=1:33:x00000004",
                new HostPrograms.Pace(32, 1, 1_000_000));

        for (int index = 0; index < 10; index++) {
            Target link = selectLink(index);
            applyAction(new Action.Cut(link, false));
            waitUntilTripHasPaths(1);
            waitUntilReceived(trip, trip.getSentCount() + 200);
            applyAction(new Action.Repair(link));
            waitUntilTripHasPaths(2);
        }
        for (String group : Hierarchy.listGroups(NETWORK)) {
            applyAction(new Action.Fail(group, Failure.KILL, ReplicaSelector.ALL));
        }
        for (int index = 0; index < 10; index++) {
            Target link = selectLink(index + 1);
            applyAction(new Action.Cut(link, true));
            int cutNumber = trip.getSentCount() + 100;
            waitUntilReceived(trip, cutNumber + 200);
            assertThat(trip.readReceivedNumbers()).containsOnlyOnce(cutNumber);
            applyAction(new Action.Repair(link));
            int repairNumber = trip.getSentCount();
            waitUntilReceived(trip, repairNumber + 200);
            assertThat(Collections.frequency(trip.readReceivedNumbers(), repairNumber + 1))
                    .isEqualTo(2);
        }

        int sentCount = trip.getSentCount();
        waitUntilReceived(trip, sentCount + 200);
        assertThat(Sets.difference(Set.copyOf(listNumbers(sentCount)), Set.copyOf(trip.readReceivedNumbers())))
                .isEmpty();
        progress.report("0 of " + sentCount + " packets were lost");
    }

    /** The planes take turns. The links include both hosts' first ones, interior ones and boundary ones. */
    private static Target selectLink(int index) {
        String plane = index % 2 == 0 ? FAST : SLOW;
        List<Link> links = NETWORK.links().stream()
                .filter(link -> link.id().startsWith(plane))
                .toList();
        return new Target.Links(List.of(links.get(index).id()));
    }

    private void waitUntilTripHasPaths(int expectedCount) throws Exception {
        progress.waitUntil(
                () -> {
                    Flow flow = client.getFlow("trip", Duration.ofSeconds(1));
                    return flow.paths().size() == expectedCount
                            ? Optional.empty()
                            : Optional.of("flow trip has " + flow.paths() + "; expected " + expectedCount + " paths");
                },
                TIMEOUT);
    }

    private void restartDomain(String domain) throws Exception {
        applyAction(new Action.Fail(domain, Failure.KILL, ReplicaSelector.ALL));
        applyAction(new Action.Restore(domain, Failure.KILL, Disk.KEPT));
        cluster.waitUntilReady(progress);
    }

    private void assertNothingWasLost() throws Exception {
        int udpCount = udp.getSentCount();
        waitUntilReceived(udp, udpCount + 100);
        assertThat(udp.readReceivedNumbers().stream().sorted().limit(udpCount)).isEqualTo(listNumbers(udpCount));
        assertTransferIsIntact();
    }

    private void moveFlowsBackAndForth() throws Exception {
        requestFlows(20_000, 100_000, SLOW);
        waitUntilReceived(udp, udp.getSentCount() + 20);
        requestFlows(1000, 2000, FAST);
        waitUntilReceived(udp, udp.getSentCount() + 20);
    }

    private void requestFlows(int bandwidthKbps, int maxLatencyUs, String expectedPlane) throws Exception {
        for (FlowSpec flow : FLOWS) {
            client.putFlow(flow.toBuilder()
                    .setBandwidthKbps(bandwidthKbps)
                    .setMaxLatencyUs(maxLatencyUs)
                    .build());
        }
        waitUntilFlowsUse(expectedPlane);
    }

    private void waitUntilFlowsUse(String plane) throws Exception {
        for (FlowSpec spec : FLOWS) {
            progress.waitUntil(
                    () -> {
                        Flow flow = client.getFlow(spec.getId(), Duration.ofSeconds(1));
                        boolean usesPlane = flow.state() == FlowState.INSTALLED
                                && flow.paths().stream()
                                                .flatMap(path -> path.boundaryLinks().stream())
                                                .filter(link -> link.startsWith(plane))
                                                .count()
                                        == DOMAIN_COUNT - 1;
                        return usesPlane
                                ? Optional.empty()
                                : Optional.of("flow %s is %s (%s) on %s; expected the %s path"
                                        .formatted(flow.id(), flow.state(), flow.detail(), flow.paths(), plane));
                    },
                    TIMEOUT);
        }
    }

    private void assertProgramsRecover() throws Exception {
        waitUntilReceived(udp, udp.getSentCount() + 50);
        assertTransferIsIntact();
    }

    private void assertTransferIsIntact() throws Exception {
        waitUntilReceived(tcp, tcp.getSentCount() + 50);
        List<Integer> numbers = tcp.readReceivedNumbers();
        assertThat(numbers).isEqualTo(listNumbers(numbers.size()));
    }

    private void waitUntilReceived(Stream stream, int minNumber) throws IOException, InterruptedException {
        progress.waitUntil(
                () -> stream.readReceivedNumbers().stream().anyMatch(number -> number >= minNumber)
                        ? Optional.empty()
                        : Optional.of("line " + minNumber + " has not arrived"),
                TIMEOUT);
    }

    private void applyAction(Action action) throws IOException, InterruptedException {
        progress.report(action.toString());
        new FaultInjector(cluster).applyAction(action, LabClock.getTimeNs());
    }

    private <T extends AutoCloseable> T addResource(T resource) {
        resources.add(0, resource);
        return resource;
    }

    private static List<Integer> listNumbers(int count) {
        return IntStream.range(0, count).boxed().toList();
    }

    private static FlowSpec createFlow(String id, String source, String destination, IpProtocol protocol, int port) {
        return FlowSpec.newBuilder()
                .setId(id)
                .setSource(source)
                .setDestination(destination)
                .setProtocol(protocol)
                .setPort(port)
                .build();
    }

    private static String getLinkId(String plane, int domain, String side) {
        return plane + "-" + domain + "-" + side;
    }

    /** In each domain, each path has two switches and a link between them. The hosts' switches join both paths. */
    private static Network createNetwork() {
        List<Switch> switches = new ArrayList<>(List.of(new Switch("west", "d0"), new Switch("east", "d4")));
        List<Link> links = new ArrayList<>();
        for (String plane : List.of(FAST, SLOW)) {
            int latencyUs = plane.equals(FAST) ? 100 : 2000;
            long capacityKbps = plane.equals(FAST) ? 10_000 : 1_000_000;
            String previousSwitch = "west";
            String nextLink = plane + "-west";
            for (int domain = 0; domain < DOMAIN_COUNT; domain++) {
                for (String side : List.of("in", "out")) {
                    String name = getLinkId(plane, domain, side);
                    switches.add(new Switch(name, "d" + domain));
                    links.add(new Link(nextLink, previousSwitch, name, latencyUs, capacityKbps, List.of()));
                    previousSwitch = name;
                    nextLink = name;
                }
            }
            links.add(new Link(nextLink, previousSwitch, "east", latencyUs, capacityKbps, List.of()));
        }
        return new Network(
                IntStream.range(0, DOMAIN_COUNT)
                        .mapToObj(index -> new Domain("d" + index, null, null))
                        .toList(),
                switches,
                links,
                List.of(new Endpoint("west", "west", 0x0a000001), new Endpoint("east", "east", 0x0a000002)));
    }
}
