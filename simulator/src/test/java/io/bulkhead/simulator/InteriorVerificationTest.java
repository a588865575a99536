package io.bulkhead.simulator;

import static com.google.common.base.Preconditions.checkState;
import static io.bulkhead.simulator.check.Checker.INTERIOR_MARKER;
import static io.bulkhead.simulator.runtime.Scheduler.MILLISECOND_NS;
import static io.bulkhead.simulator.runtime.Scheduler.SECOND_NS;
import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;

import io.bulkhead.controller.DomainSettings;
import io.bulkhead.model.FlowSpec;
import io.bulkhead.model.FlowState;
import io.bulkhead.model.network.Endpoint;
import io.bulkhead.model.network.Network;
import io.bulkhead.model.network.Switch;
import io.bulkhead.protocol.Alarm;
import io.bulkhead.protocol.FlowHealth;
import io.bulkhead.protocol.FlowHealth.Cause;
import io.bulkhead.protocol.FlowHealth.Level;
import io.bulkhead.protocol.FlowRecord;
import io.bulkhead.protocol.InteriorAlarm;
import io.bulkhead.protocol.InteriorRequest;
import io.bulkhead.protocol.PathRecord;
import io.bulkhead.simulator.cluster.Cluster;
import io.bulkhead.simulator.cluster.DomainWrapper;
import io.bulkhead.simulator.cluster.Group.Fault;
import io.bulkhead.simulator.cluster.ParentMode;
import io.bulkhead.simulator.network.Fabric;
import io.bulkhead.simulator.network.FlowKey;
import io.bulkhead.simulator.network.Packet;
import io.bulkhead.simulator.network.SwitchNode;
import io.bulkhead.simulator.network.Wire;
import io.bulkhead.simulator.runtime.Conditions;
import io.bulkhead.simulator.runtime.Host;
import io.bulkhead.simulator.runtime.Scheduler;
import io.bulkhead.softswitch.pipeline.Frame;
import io.bulkhead.softswitch.pipeline.Messages;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.projectfloodlight.openflow.protocol.match.Match;
import org.projectfloodlight.openflow.protocol.match.MatchField;
import org.projectfloodlight.openflow.types.EthType;
import org.projectfloodlight.openflow.types.TableId;
import org.projectfloodlight.openflow.types.U32;

/** Faults inside a domain that no switch reports. Packets decide what is true, since the tables do not show these. */
class InteriorVerificationTest {
    private static final int LABEL_TABLE = 2;
    private static final FlowSpec LOCAL = createFlow(1, "host-a0", "host-a3");
    private static final FlowSpec REGIONAL = createFlow(2, "host-a0", "host-b3");
    private static final FlowSpec REMOTE = createFlow(3, "host-a0", "host-e3");
    private static final FlowSpec BYSTANDER = createFlow(4, "host-a2", "host-b2");
    private static final List<FlowSpec> FLOWS_FROM_A0 = List.of(LOCAL, REGIONAL, REMOTE);

    private final Scheduler scheduler = new Scheduler(1, null);
    private final List<FlowSpec> flows = new ArrayList<>();
    private final Map<FlowSpec, List<Wire>> latestDeliveries = new HashMap<>();
    private Fabric fabric;
    private Cluster cluster;

    /** Apart from the packets that the test's own filter drops. */
    private int lostPacketCount;

    @Test
    void deletedEntriesAreRestoredWithoutAMove() {
        startCluster(false);
        List<List<PathRecord>> paths = listPaths();
        deleteIngressEntries();
        runSeconds(35);

        assertThat(lostPacketCount).isPositive();
        assertAllFlowsAreHealthy();
        assertThat(listPaths()).isEqualTo(paths);
        assertAlarm("a", "switch_tables_altered", INTERIOR_MARKER + "a0");
        runSeconds(90);
        assertNoAlarms();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void miscabledLinksAreNotUsed(boolean losesSignal) {
        startCluster(false);
        List<Wire> wires = List.of(getWire("a0", "a1"), getWire("a0", "a2"));
        swapCables(wires, losesSignal);
        runSeconds(losesSignal ? 1 : 11);
        addFlow(createFlow(5, "host-a0", "host-a3"));

        assertAllFlowsAreHealthy();
        assertAlarm(
                "a",
                "interior_link_miscabled",
                wires.get(0).link().id(),
                wires.get(1).link().id());

        swapCables(wires, losesSignal);
        runSeconds(10);
        addFlow(createFlow(6, "host-a0", "host-a3"));
        assertAllFlowsAreHealthy();
        assertThat(latestDeliveries.get(flows.get(flows.size() - 1))).contains(wires.get(0));
        assertNoAlarms();
    }

    @ParameterizedTest
    @CsvSource({"1, 40, 40, 0", "60, 300, 40, 0", "1, 40, 0, 2000", "30, 300, 80, 2000"})
    void slowControlChannelsAndOldCountersAreNoFinding(
            long jitterMs, long spikeMs, long roundTripMs, int counterAgeMs) {
        setConditions(jitterMs, spikeMs, roundTripMs, counterAgeMs);
        startCluster(false);
        List<List<PathRecord>> paths = listPaths();
        for (int count = 0; count < 100; count++) {
            assertAllFlowsAreHealthy();
            assertNoAlarms();
        }
        assertThat(listPaths()).isEqualTo(paths);
    }

    @Test
    void flowIsDownWhileItsEntryIsDeletedAgainAfterEachRepair() {
        startCluster(false);
        Host tool = new Host(scheduler, "tool");
        tool.repeat(20 * MILLISECOND_NS, this::deleteIngressEntries);
        runSeconds(35);
        FLOWS_FROM_A0.forEach(flow -> assertHealth(flow, Level.DOWN, Cause.RULE_MISSING));

        tool.kill();
        runSeconds(65);
        assertAllFlowsAreHealthy();
    }

    @ParameterizedTest
    @CsvSource({"a0, false", "a3, false", "e3, false", "a0, true", "b3, true", "e3, true"})
    void accessPortThatIsDownMakesItsFlowsDownAndMovesNone(String switchName, boolean hasRegions) {
        startCluster(hasRegions);
        String endpoint = "host-" + switchName;
        List<List<PathRecord>> paths = listPaths();
        fabric.setAccessPortUp(endpoint, false);
        runSeconds(3);
        assertOnlyFlowsOfEndpointAreDown(endpoint);
        assertAlarm(switchName.substring(0, 1), "access_port_down", endpoint);

        failOverAllGroups();
        assertOnlyFlowsOfEndpointAreDown(endpoint);

        fabric.setAccessPortUp(endpoint, true);
        failOverAllGroups();
        assertAllFlowsAreHealthy();
        assertThat(listPaths()).isEqualTo(paths);
    }

    /** The switches are inside the source domain, at its exit, and at the entry and the end of the last leg. */
    @ParameterizedTest
    @CsvSource({
        "a1, false",
        "a3, false",
        "e0, false",
        "e3, false",
        "a1, true",
        "a3, true",
        "b1, true",
        "e0, true",
        "e3, true"
    })
    void disconnectedSwitchMakesTheFlowsThroughItUnknown(String switchId, boolean hasRegions) {
        startCluster(hasRegions);
        List<List<PathRecord>> paths = listPaths();
        SwitchNode target = fabric.getSwitch(INTERIOR_MARKER + switchId);
        target.getHost().setIsolated(true);
        runSeconds(20);

        for (FlowSpec flow : flows) {
            boolean crossesTarget = latestDeliveries.get(flow).stream().anyMatch(wire -> wire.to() == target);
            assertThat(getRecord(flow).getHealth().getLevel())
                    .as(flow.getId())
                    .isEqualTo(crossesTarget ? Level.UNKNOWN : Level.OK);
        }
        assertHealth(REMOTE, Level.UNKNOWN, Cause.PATH_UNVERIFIED);
        assertThat(lostPacketCount).isZero();

        target.getHost().setIsolated(false);
        runSeconds(20);
        assertAllFlowsAreHealthy();
        assertThat(listPaths()).isEqualTo(paths);
    }

    @ParameterizedTest
    @CsvSource({"b, false", "e, false", "b, true", "e, true", "east, true"})
    void domainWithoutControllersMakesTheFlowsThatEndThereUnknown(String groupId, boolean hasRegions) {
        startCluster(hasRegions);
        List<List<PathRecord>> paths = listPaths();
        List<FlowSpec> endingFlows = groupId.equals("b") ? List.of(REGIONAL, BYSTANDER) : List.of(REMOTE);
        cluster.getGroup(groupId).injectFault(Fault.KILL, 15 * SECOND_NS, true);
        runSeconds(10);

        for (FlowSpec flow : flows) {
            assertThat(getRecord(flow).getHealth().getLevel())
                    .as(flow.getId())
                    .isEqualTo(endingFlows.contains(flow) ? Level.UNKNOWN : Level.OK);
        }
        runSeconds(15);
        assertThat(lostPacketCount).isZero();
        assertAllFlowsAreHealthy();
        assertThat(listPaths()).isEqualTo(paths);
    }

    /** The driver leaves them ready for 20 s. */
    @Test
    void silenceOfAllSwitchesMakesTheFlowsIntoTheirDomainUnknown() {
        startCluster(false);
        List<SwitchNode> targets = IntStream.range(0, 4)
                .mapToObj(index -> fabric.getSwitch(INTERIOR_MARKER + "e" + index))
                .toList();
        targets.forEach(target -> target.getHost().setIsolated(true));
        runSeconds(10);
        assertHealth(REMOTE, Level.UNKNOWN, Cause.PATH_UNVERIFIED);

        targets.forEach(target -> target.getHost().setIsolated(false));
        runSeconds(20);
        assertAllFlowsAreHealthy();
    }

    @ParameterizedTest
    @CsvSource({"a1, false", "e1, false", "a1, true", "e1, true"})
    void firstAndLastLegsLeaveADisconnectedSwitchWithoutTables(String switchId, boolean hasRegions) {
        startCluster(hasRegions);
        disconnectAndClearSwitch(switchId);
        runSeconds(30);

        assertThat(lostPacketCount).isPositive();
        assertAllFlowsAreHealthy();
    }

    @ParameterizedTest
    @CsvSource({"a0, false", "a3, false", "e3, false", "a0, true", "e3, true"})
    void flowThatNeedsADisconnectedSwitchWithoutTablesKeepsItsPath(String switchId, boolean hasRegions) {
        startCluster(hasRegions);
        List<List<PathRecord>> paths = listPaths();
        SwitchNode target = disconnectAndClearSwitch(switchId);
        runSeconds(40);
        assertThat(getRecord(REMOTE).getState()).isEqualTo(FlowState.INSTALLED);
        assertThat(getRecord(REMOTE).getHealth().getLevel()).isEqualTo(Level.UNKNOWN);

        target.getHost().setIsolated(false);
        runSeconds(20);
        assertAllFlowsAreHealthy();
        assertThat(listPaths()).isEqualTo(paths);
    }

    /** The label table is too small for the loopback entry, which an earlier release did not write either. */
    @Test
    void flowsStayOnADisconnectedSwitchWithoutALoopbackEntry() {
        startCluster(false);
        List<List<PathRecord>> paths = listPaths();
        SwitchNode target = removeLoopbackEntry("a1");

        target.getHost().setIsolated(true);
        failOverAllGroups();
        runSeconds(20);

        assertThat(lostPacketCount).isZero();
        assertThat(listPaths()).isEqualTo(paths);
    }

    @Test
    void flowsLeaveADisconnectedSwitchWithoutTablesThatRejectedItsLoopbackEntry() {
        startCluster(false);
        removeLoopbackEntry("a1");
        checkState(lostPacketCount == 0);

        disconnectAndClearSwitch("a1");
        runSeconds(60);
        checkState(lostPacketCount > 0);

        assertAllFlowsAreHealthy();
    }

    @Test
    void flowsLeaveADisconnectedSwitchThatHasLostOnlyItsSegments() {
        startCluster(false);
        SwitchNode target = fabric.getSwitch(INTERIOR_MARKER + "a1");
        target.getHost().setIsolated(true);
        // Labels below 16 are reserved, and include those of the tokens.
        for (int label = 16; label < 1_024; label++) {
            deleteLabelEntry(target, label);
        }
        runSeconds(60);
        checkState(lostPacketCount > 0);

        assertAllFlowsAreHealthy();
    }

    @Test
    void newLeaderMovesFlowsOffADisconnectedSwitchWithoutTables() {
        startCluster(false);
        disconnectAndClearSwitch("a1");
        failOverAllGroups();
        runSeconds(20);

        assertAllFlowsAreHealthy();
    }

    /** The driver closes the silent switches' connections one after another. {@code delayMs} varies the phase of its pings. */
    @ParameterizedTest
    @ValueSource(ints = {4_000, 5_000, 6_000, 7_000})
    void flowFromADomainWithSilentSwitchesStaysUnknown(int delayMs) {
        startCluster(false);
        scheduler.runFor(delayMs * MILLISECOND_NS);
        IntStream.range(0, 4)
                .forEach(index -> fabric.getSwitch(INTERIOR_MARKER + "a" + index)
                        .getHost()
                        .setIsolated(true));
        runSeconds(10);

        for (int count = 0; count < 300; count++) {
            assertHealth(BYSTANDER, Level.UNKNOWN, Cause.INGRESS_SWITCH_DISCONNECTED);
            scheduler.runFor(100 * MILLISECOND_NS);
        }
    }

    /** The switch has the source's counter, so only its neighbours' loopback tokens show the loss. */
    @Test
    void flowLeavesADisconnectedSwitchThatHasLostItsTables() {
        NetworkBuilder builder = new NetworkBuilder();
        List<Switch> source = builder.addDomain("a", 3);
        Switch destination = builder.addDomain("e", 1).get(0);
        for (int index = 1; index <= 2; index++) {
            builder.addLink(source.get(0), source.get(index), 100 * index, TestNetworks.WIDE_KBPS, List.of());
            builder.addLink(source.get(index), destination, 500, TestNetworks.WIDE_KBPS, List.of());
        }
        fabric = new Fabric(scheduler, builder.build());
        cluster = new Cluster(scheduler, fabric, Map.of(), DomainWrapper.NONE, ParentMode.MODEL);
        runSeconds(10);
        addFlow(createFlow(1, "host-a0", "host-e0"));
        runSeconds(3);
        checkState(lostPacketCount == 0);

        disconnectAndClearSwitch("a1");
        runSeconds(60);
        checkState(lostPacketCount > 0);

        assertAllFlowsAreHealthy();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void disconnectedIngressSwitchMakesItsFlowsUnknown(boolean hasRegions) {
        startCluster(hasRegions);
        Host ingress = fabric.getEndpointSwitch("host-a0").getHost();
        ingress.closeConnections();
        scheduler.runFor(MILLISECOND_NS);
        ingress.setIsolated(true);
        runSeconds(20);
        FLOWS_FROM_A0.forEach(flow -> assertHealth(flow, Level.UNKNOWN, Cause.INGRESS_SWITCH_DISCONNECTED));
        assertHealth(BYSTANDER, Level.OK, Cause.NONE);
        assertThat(lostPacketCount).isZero();

        fabric.setLinkCut(getWire("a1", "a3").link().id(), true, 0);
        runSeconds(20);
        FLOWS_FROM_A0.forEach(
                flow -> assertThat(getRecord(flow).getHealth().getLevel()).isIn(Level.UNKNOWN, Level.DOWN));

        ingress.setIsolated(false);
        runSeconds(20);
        assertAllFlowsAreHealthy();
    }

    @ParameterizedTest
    @CsvSource({"a, false, 0", "a, false, 40", "a, true, 0", "b, false, 0", "e, false, 0", "b, true, 0", "e, true, 0"})
    void flowsLeaveASlowLinkWithoutLossUnlessTheyMeetTheirBound(String domain, boolean hasRegions, long roundTripMs) {
        setConditions(1, 40, roundTripMs, 0);
        startCluster(hasRegions);
        FlowSpec tolerant = createFlow(5, "host-" + domain + "0", "host-" + domain + "3").toBuilder()
                .setMaxLatencyUs(500_000)
                .build();
        addFlow(tolerant);
        Wire slow = getWire(domain + "0", domain + "1");
        fabric.setExtraLatency(slow, 100 * MILLISECOND_NS);
        runSeconds(40);

        assertThat(listFlowsOn(slow)).containsExactly(tolerant);
        assertThat(lostPacketCount).isZero();
        assertAllFlowsAreHealthy();
        assertAlarm(domain, "interior_link_slow", slow.link().id());
    }

    @ParameterizedTest
    @CsvSource({"0.1, 90, false", "1, 30, false", "0.1, 90, true"})
    void firstLegsAndLocalFlowsLeaveALossyLink(double lossRate, int deadlineSeconds, boolean hasRegions) {
        startCluster(hasRegions);
        Wire lossy = getWire("a0", "a1");
        fabric.setFrameFilter((wire, frame) -> !wire.equals(lossy) || !scheduler.drawChance(lossRate));
        runSeconds(deadlineSeconds);

        assertThat(listFlowsOn(lossy)).isEmpty();
        assertThat(lostPacketCount).isZero();
        assertAllFlowsAreHealthy();
        assertAlarm("a", "interior_link_lossy", lossy.link().id());
    }

    @ParameterizedTest
    @CsvSource({"LATENCY_EXCEEDED, false", "PACKET_LOSS, false", "LATENCY_EXCEEDED, true", "PACKET_LOSS, true"})
    void flowWithNothingBetterKeepsItsPathAndIsDegraded(Cause cause, boolean hasRegions) {
        startCluster(hasRegions);
        fabric.setLinkCut(getWire("a0", "a2").link().id(), true, 0);
        fabric.setLinkCut(getWire("a0", "a3").link().id(), true, 0);
        Wire impaired = getWire("a0", "a1");
        List<List<PathRecord>> paths = listPaths();
        if (cause == Cause.PACKET_LOSS) {
            fabric.setFrameFilter((wire, frame) -> !wire.equals(impaired) || !scheduler.drawChance(0.1));
        } else {
            fabric.setExtraLatency(impaired, 100 * MILLISECOND_NS);
        }
        runSeconds(100);
        failOverAllGroups();
        FLOWS_FROM_A0.forEach(flow -> assertHealth(flow, Level.DEGRADED, cause));
        assertHealth(BYSTANDER, Level.OK, Cause.NONE);
        assertThat(listPaths()).isEqualTo(paths);

        FlowSpec added = createFlow(5, "host-a0", "host-e3");
        addFlow(added);
        assertThat(getRecord(added).getState()).isEqualTo(FlowState.INSTALLED);
        assertHealth(added, Level.DEGRADED, cause);

        fabric.setFrameFilter((wire, frame) -> true);
        fabric.setExtraLatency(impaired, 0);
        runSeconds(70);
        assertThat(lostPacketCount).isZero();
        assertAllFlowsAreHealthy();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void flowWithFragmentedDatagramsIsDegradedWithoutAMove(boolean hasRegions) {
        startCluster(hasRegions);
        List<List<PathRecord>> paths = listPaths();

        sendFirstFragment(fabric, LOCAL);
        sendFirstFragment(fabric, REMOTE);
        runSeconds(5);

        for (FlowSpec flow : flows) {
            boolean isDegraded = flow.equals(LOCAL) || flow.equals(REMOTE);
            assertHealth(
                    flow, isDegraded ? Level.DEGRADED : Level.OK, isDegraded ? Cause.FRAGMENTS_DROPPED : Cause.NONE);
        }
        runSeconds(65);
        assertAllFlowsAreHealthy();
        assertThat(listPaths()).isEqualTo(paths);
    }

    /** The flood of 1,000 fragments a second enters switch a0 by another port than the flow's one fragment a second. */
    @Test
    void floodOfFragmentsHidesNoFragmentsOfAnotherPort() {
        checkState(getCauseBesideFragmentFlood(false) == Cause.FRAGMENTS_DROPPED);

        assertThat(getCauseBesideFragmentFlood(true)).isEqualTo(Cause.FRAGMENTS_DROPPED);
    }

    private static Cause getCauseBesideFragmentFlood(boolean hasFlood) {
        ChainFixture fixture = new ChainFixture("200 a e");
        FlowSpec flow = fixture.putFlow(fixture.createFlow("a", "e"), 1_000);
        FlowSpec flood = fixture.createFlow("a", "e")
                .setSource(ChainFixture.TWIN_ENDPOINT)
                .build();
        for (int timeMs = 0; timeMs < 12_000; timeMs++) {
            if (hasFlood) {
                sendFirstFragment(fixture.fabric, flood);
            }
            if (timeMs % 1_000 == 995) {
                sendFirstFragment(fixture.fabric, flow);
            }
            fixture.runForMs(1);
        }
        return fixture.getRecord(flow).getHealth().getCause();
    }

    @Test
    void failoverHidesNoFragments() {
        startCluster(false);
        sendFirstFragment(fabric, REMOTE);
        runSeconds(2);

        failOverAllGroups();
        assertHealth(REMOTE, Level.DEGRADED, Cause.FRAGMENTS_DROPPED);

        runSeconds(50);
        assertAllFlowsAreHealthy();
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 160})
    void flowLeavesALinkThatIsSlightlyTooSlow(int earlierExcessMs) {
        startCluster(false);
        FlowSpec flow = createFlow(5, "host-a0", "host-a3").toBuilder()
                .setMaxLatencyUs(182_000)
                .build();
        addFlow(flow);
        Wire slow = getWire("a0", "a1");
        fabric.setExtraLatency(slow, earlierExcessMs * MILLISECOND_NS);
        runSeconds(45);
        assertThat(listFlowsOn(slow)).contains(flow);

        fabric.setExtraLatency(slow, 194 * MILLISECOND_NS);
        runSeconds(35);

        assertThat(listFlowsOn(slow)).isEmpty();
    }

    @Test
    void flappingLinkDoesNotDelayTheDetectionOfAnother() {
        startCluster(false);
        String flapping = getWire("a0", "a3").link().id();
        new Host(scheduler, "flapper").repeat(400 * MILLISECOND_NS, () -> {
            fabric.setLinkCut(flapping, true, 0);
            scheduler.schedule(200 * MILLISECOND_NS, () -> fabric.setLinkCut(flapping, false, 0));
        });
        runSeconds(20);

        Wire lossy = getWire("a0", "a1");
        fabric.setFrameFilter((wire, frame) -> !wire.equals(lossy));
        runSeconds(25);

        assertAlarm("a", "interior_link_lossy", lossy.link().id());
    }

    @Test
    void totalLossOnTheOnlyLinkOfASwitchIsFound() {
        ChainFixture fixture = new ChainFixture("200 a b");
        FlowSpec flow = fixture.putFlow(fixture.createFlow("a", "b"), 5_000);

        fixture.dropPackets(false, fixture.getWire("a")::equals);
        fixture.runForMs(25_000);

        assertThat(fixture.getRecord(flow).getHealth().getLevel()).isEqualTo(Level.DOWN);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void interiorCableInABoundaryOrAccessPortIsMiscabled(boolean isAccessPort) {
        startCluster(false);
        Wire interior = getWire("a3", "a1");
        int otherPort = isAccessPort
                ? fabric.getNetwork().getEndpoint("host-a3").port()
                : getWire("a3", "b0").fromPort();

        interior.from().swapCables(interior.fromPort(), otherPort);
        runSeconds(11);

        assertAlarm("a", "interior_link_miscabled", interior.link().id());
    }

    @ParameterizedTest
    @CsvSource({"a0, false, false", "e3, false, false", "e3, true, false", "b3, true, true"})
    void accessPortThatCannotBeReportedIsUnknown(String switchName, boolean areControllersDown, boolean hasRegions) {
        startCluster(hasRegions);
        String endpoint = "host-" + switchName;
        FlowSpec flow = switchName.equals("b3") ? REGIONAL : REMOTE;
        fabric.setAccessPortUp(endpoint, false);
        runSeconds(3);
        if (areControllersDown) {
            cluster.getGroup(switchName.substring(0, 1)).injectFault(Fault.KILL, 100 * SECOND_NS, true);
        } else {
            Host host = fabric.getEndpointSwitch(endpoint).getHost();
            host.closeConnections();
            scheduler.runFor(MILLISECOND_NS);
            host.setIsolated(true);
        }
        runSeconds(1);

        fabric.setAccessPortUp(endpoint, true);
        runSeconds(15);

        assertThat(getRecord(flow).getHealth().getLevel()).isEqualTo(Level.UNKNOWN);
    }

    /** The tokens of all of the switch's links are equally late, as behind a slow control processor. */
    @Test
    void latencyOnAllLinksOfASwitchIsFound() {
        startCluster(false);
        for (String neighbour : List.of("a1", "a2", "a3")) {
            fabric.setExtraLatency(getWire("a0", neighbour), 100 * MILLISECOND_NS);
        }
        runSeconds(40);

        assertHealth(LOCAL, Level.DEGRADED, Cause.LATENCY_EXCEEDED);
    }

    @Test
    void latencyOnAllLinksOfADomainIsFound() {
        startCluster(false);
        fabric.getWires().stream()
                .filter(wire -> wire.from().getDomain().equals("a")
                        && wire.to().getDomain().equals("a"))
                .forEach(wire -> fabric.setExtraLatency(wire, 100 * MILLISECOND_NS));
        runSeconds(40);

        assertHealth(LOCAL, Level.DEGRADED, Cause.LATENCY_EXCEEDED);
    }

    /** Each data packet is replaced by a frame that the next switch counts and then drops. */
    @Test
    void dropsInsideASwitchAreFoundForALocalFlow() {
        ChainFixture fixture = new ChainFixture("200 a b");
        FlowSpec flow = fixture.putFlow(
                fixture.createFlow("a", "a").setSource("host-a0").setDestination("host-a1"), 500);
        fixture.startTraffic(flow);
        fixture.fabric.setFrameFilter((wire, frame) -> {
            if (!ChainFixture.isProbe(frame)) {
                fixture.fabric.injectFrame(wire, new byte[frame.getLength()]);
            }
            return ChainFixture.isProbe(frame);
        });
        fixture.runForMs(60_000);

        assertThat(fixture.getRecord(flow).getHealth().getCause()).isEqualTo(Cause.PACKET_LOSS);
    }

    /** Deletes the loopback entry, and shrinks the label table so that a new leader cannot write it. */
    private SwitchNode removeLoopbackEntry(String switchId) {
        SwitchNode target = fabric.getSwitch(INTERIOR_MARKER + switchId);
        int entryCount = target.getTables().getFlowTable(LABEL_TABLE).getEntryCount() - 1;
        deleteLabelEntry(target, 14);
        target.getTables().setMaxEntryCount(LABEL_TABLE, entryCount);
        failOverAllGroups();
        checkState(target.getTables().getFlowTable(LABEL_TABLE).getEntryCount() == entryCount);
        return target;
    }

    private void deleteLabelEntry(SwitchNode target, int label) {
        Match match = Messages.FACTORY
                .buildMatch()
                .setExact(MatchField.ETH_TYPE, EthType.MPLS_UNICAST)
                .setExact(MatchField.MPLS_LABEL, U32.of(label))
                .build();
        target.executeMessage(
                Messages.FACTORY
                        .buildFlowDelete()
                        .setTableId(TableId.of(LABEL_TABLE))
                        .setMatch(match)
                        .build(),
                scheduler.getNowNs());
    }

    private SwitchNode disconnectAndClearSwitch(String switchId) {
        SwitchNode target = fabric.getSwitch(INTERIOR_MARKER + switchId);
        target.getHost().setIsolated(true);
        target.executeMessage(
                Messages.FACTORY.buildFlowDelete().setTableId(TableId.ALL).build(), scheduler.getNowNs());
        return target;
    }

    private static void sendFirstFragment(Fabric fabric, FlowSpec flow) {
        Endpoint source = fabric.getNetwork().getEndpoint(flow.getSource());
        ByteBuffer frame = ByteBuffer.allocate(1514).position(12).putShort((short) Frame.ETH_TYPE_IPV4);
        // Version and lengths; the flag for more fragments; TTL and UDP.
        frame.putInt(0x4500_05dc).putInt(0x2000).putInt(0x4011_0000).putInt(source.ip());
        frame.putInt(fabric.getNetwork().getEndpoint(flow.getDestination()).ip());
        frame.putShort((short) 30_000).putShort((short) flow.getPort());
        fabric.injectFrame(source, frame.array());
    }

    private void failOverAllGroups() {
        cluster.getGroups().forEach(group -> group.injectFault(Fault.KILL, SECOND_NS, false));
        runSeconds(10);
    }

    private void assertOnlyFlowsOfEndpointAreDown(String endpoint) {
        for (FlowSpec flow : flows) {
            boolean isDown =
                    flow.getSource().equals(endpoint) || flow.getDestination().equals(endpoint);
            assertHealth(flow, isDown ? Level.DOWN : Level.OK, isDown ? Cause.ACCESS_PORT_DOWN : Cause.NONE);
        }
    }

    private List<FlowSpec> listFlowsOn(Wire wire) {
        return flows.stream()
                .filter(flow -> latestDeliveries.get(flow).contains(wire))
                .toList();
    }

    private void setConditions(long jitterMs, long spikeMs, long roundTripMs, int counterAgeMs) {
        scheduler.setConditions(new Conditions(
                jitterMs * MILLISECOND_NS,
                spikeMs * MILLISECOND_NS,
                Conditions.FAST.maxCommitNs(),
                Conditions.FAST.maxWorkerDelayNs(),
                roundTripMs * MILLISECOND_NS,
                counterAgeMs,
                Conditions.FAST.settings(),
                DomainSettings.DEFAULTS));
    }

    private void startCluster(boolean hasRegions) {
        fabric = new Fabric(scheduler, createNetwork());
        Map<String, String> regionIds = hasRegions ? Map.of("a", "west", "b", "west", "e", "east") : Map.of();
        cluster = new Cluster(scheduler, fabric, regionIds, DomainWrapper.NONE, ParentMode.MODEL);
        cluster.setParentInputListener(message ->
                assertThat(new String(message.toByteArray(), ISO_8859_1)).doesNotContain(INTERIOR_MARKER));
        runSeconds(10);
        List.of(LOCAL, REGIONAL, REMOTE, BYSTANDER).forEach(this::addFlow);
        assertAllFlowsAreHealthy();
    }

    /** Three domains in a row. Each has three paths from its switch 0 to its switch 3; the shortest is through 1. */
    private static Network createNetwork() {
        NetworkBuilder builder = new NetworkBuilder();
        List<Switch> previous = List.of();
        for (String id : List.of("a", "b", "e")) {
            List<Switch> switches = builder.addDomain(id, 4);
            for (int index = 1; index <= 2; index++) {
                builder.addLink(switches.get(0), switches.get(index), 100 * index, TestNetworks.WIDE_KBPS, List.of());
                builder.addLink(switches.get(index), switches.get(3), 100 * index, TestNetworks.WIDE_KBPS, List.of());
            }
            builder.addLink(switches.get(0), switches.get(3), 1000, TestNetworks.WIDE_KBPS, List.of());
            if (!previous.isEmpty()) {
                builder.addLink(previous.get(3), switches.get(0), 500, TestNetworks.WIDE_KBPS, List.of());
            }
            previous = switches;
        }
        return builder.build();
    }

    private static FlowSpec createFlow(int port, String source, String destination) {
        return TestNetworks.createFlow(port, 1000).toBuilder()
                .setSource(source)
                .setDestination(destination)
                .setMaxLatencyUs(20_000)
                .build();
    }

    private void addFlow(FlowSpec flow) {
        flows.add(flow);
        cluster.getOperator().putFlow(flow);
        runSeconds(4);
        new Host(scheduler, flow.getId())
                .repeat(
                        50 * MILLISECOND_NS,
                        () -> fabric.sendPacket(FlowKey.of(flow), (wires, outcome) -> {
                            if (outcome.equals(Packet.DELIVERED)) {
                                latestDeliveries.put(flow, wires);
                            } else if (!outcome.equals("FILTERED")) {
                                lostPacketCount++;
                            }
                        }));
    }

    private void deleteIngressEntries() {
        fabric.getEndpointSwitch("host-a0")
                .executeMessage(
                        Messages.FACTORY
                                .buildFlowDelete()
                                .setTableId(TableId.of(0))
                                .build(),
                        scheduler.getNowNs());
    }

    private void swapCables(List<Wire> wires, boolean losesSignal) {
        wires.forEach(wire -> fabric.setLinkCut(wire.link().id(), losesSignal, 0));
        runSeconds(2);
        wires.get(0).from().swapCables(wires.get(0).fromPort(), wires.get(1).fromPort());
        wires.forEach(wire -> fabric.setLinkCut(wire.link().id(), false, 0));
    }

    private Wire getWire(String from, String to) {
        return fabric.getSwitch(INTERIOR_MARKER + from).getOutgoingWires().stream()
                .filter(wire -> wire.to().toString().equals(INTERIOR_MARKER + to))
                .findAny()
                .orElseThrow();
    }

    private FlowRecord getRecord(FlowSpec flow) {
        return Objects.requireNonNull(cluster.getOperator().findRecord(flow.getId()));
    }

    private List<List<PathRecord>> listPaths() {
        return flows.stream().map(flow -> getRecord(flow).getPathsList()).toList();
    }

    private void assertHealth(FlowSpec flow, Level level, Cause cause) {
        assertThat(getRecord(flow).getHealth())
                .as(flow.getId())
                .isEqualTo(
                        FlowHealth.newBuilder().setLevel(level).setCause(cause).build());
    }

    private void assertAllFlowsAreHealthy() {
        lostPacketCount = 0;
        latestDeliveries.clear();
        runSeconds(3);
        assertThat(lostPacketCount).isZero();
        assertThat(latestDeliveries).containsOnlyKeys(flows);
        for (FlowSpec flow : flows) {
            assertThat(getRecord(flow).getState()).isEqualTo(FlowState.INSTALLED);
            assertHealth(flow, Level.OK, Cause.NONE);
        }
    }

    private List<Alarm> listParentAlarms() {
        return Objects.requireNonNull(cluster.getOperator().findOverview()).getAlarmsList();
    }

    private void assertNoAlarms() {
        assertThat(listParentAlarms()).noneMatch(alarm -> alarm.getSubject().endsWith("/interior"));
    }

    private void assertAlarm(String domain, String kind, String... elementIds) {
        List<InteriorAlarm> alarms = new ArrayList<>();
        cluster.sendInteriorRequest(
                domain,
                InteriorRequest.newBuilder().setListAlarms(true).build(),
                reply -> alarms.addAll(reply.getAlarmsList()));
        runSeconds(1);
        assertThat(alarms)
                .filteredOn(alarm -> alarm.getKind().equals(kind))
                .extracting(InteriorAlarm::getElementId)
                .containsExactlyInAnyOrder(elementIds);
        assertThat(listParentAlarms())
                .anyMatch(alarm ->
                        alarm.getKind().equals(kind) && alarm.getSubject().endsWith(domain + "/interior"));
    }

    private void runSeconds(int seconds) {
        scheduler.runFor(seconds * SECOND_NS);
    }
}
