package io.bulkhead.lab.dataplane.ovs;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import io.bulkhead.lab.dataplane.ovs.PacketSocket.CapturedFrame;
import io.bulkhead.lab.dataplane.ovs.RandomCase.Input;
import io.bulkhead.model.DomainInventory;
import io.bulkhead.model.QueueClasses;
import io.bulkhead.model.QueueModel;
import io.bulkhead.model.match.SampleFrame;
import io.bulkhead.model.network.Domain;
import io.bulkhead.model.network.Endpoint;
import io.bulkhead.model.network.Inventories;
import io.bulkhead.model.network.Link;
import io.bulkhead.model.network.Network;
import io.bulkhead.model.network.Switch;
import io.bulkhead.openflow.DataPlane;
import io.bulkhead.openflow.RuleId;
import io.bulkhead.openflow.SwitchCapacity;
import io.bulkhead.openflow.pipeline.Frames;
import io.bulkhead.openflow.pipeline.SwitchLayout;
import io.bulkhead.openflow.wire.Wire;
import io.bulkhead.softswitch.core.ControllerSession;
import io.bulkhead.softswitch.core.OpenFlowSwitch;
import io.bulkhead.softswitch.core.SwitchLimits;
import io.bulkhead.softswitch.link.Wiring;
import io.bulkhead.softswitch.pipeline.Frame;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Random;
import java.util.Set;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestInfo;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.projectfloodlight.openflow.protocol.OFFlowAdd;
import org.projectfloodlight.openflow.protocol.OFMessage;
import org.projectfloodlight.openflow.protocol.OFType;
import org.projectfloodlight.openflow.protocol.action.OFActionSetField;
import org.projectfloodlight.openflow.protocol.instruction.OFInstructionApplyActions;
import org.projectfloodlight.openflow.protocol.oxm.OFOxmTunnelId;

/** Runs the driver against one Open vSwitch bridge, and compares that bridge with the software switch. */
@Tag("ovs")
class OvsDifferentialIT {
    private static final long MIN_CAPTURE_NS = 1_000_000_000;
    private static final int FRAME_COUNT = 1500;
    private static final long BFD_DESTINATION_MAC = 0x002320000001L;

    private static final Network NETWORK = new Network(
            List.of(new Domain("north", null, null), new Domain("south", null, null)),
            List.of(new Switch("tested", "north"), new Switch("interior", "north"), new Switch("neighbour", "south")),
            List.of(
                    createLink("interior-1", "interior"),
                    createLink("interior-2", "interior"),
                    createLink("boundary-1", "neighbour"),
                    createLink("boundary-2", "neighbour")),
            List.of(
                    new Endpoint("local-1", "tested", 0x0a000001),
                    new Endpoint("local-2", "tested", 0x0a000002),
                    new Endpoint("remote", "interior", 0x0a000003)));
    private static final DomainInventory INVENTORY =
            Inventories.split(NETWORK, new Random(1)).domains().get(0);

    /** Tags the tests of {@link #STATION_NETWORK}. */
    private static final String STATIONS = "stations";

    private static final Network STATION_NETWORK =
            new Network(NETWORK.domains(), NETWORK.switches(), NETWORK.links(), StationCase.ENDPOINTS);

    /** The far end of one of the tested switch's ports. */
    private record Peer(PacketSocket socket, int interfaceIndex) {}

    @TempDir
    private Path directory;

    private final Map<Integer, Peer> peersByPort = new HashMap<>();
    private final Map<Integer, Integer> portsByInterface = new HashMap<>();
    private DomainInventory inventory;
    private OvsTopology topology;
    private BridgeWire wire;
    private DrivenSwitch bridge;

    @BeforeEach
    void startBridge(TestInfo test) throws IOException {
        Optional<String> missingPrerequisite = OvsNetwork.findMissingPrerequisite();
        assumeTrue(missingPrerequisite.isEmpty(), () -> "Skipped: " + missingPrerequisite.orElseThrow());
        Network network = test.getTags().contains(STATIONS) ? STATION_NETWORK : NETWORK;
        inventory = Inventories.split(network, new Random(1)).domains().get(0);
        topology = OvsTopology.build(network, directory);
        Wiring wiring = topology.getWiring();
        for (int linkEnd : wiring.getLinkEnds(0)) {
            int farEnd = Wiring.getOppositeEnd(linkEnd);
            addPort(
                    wiring.getPortOfLinkEnd(linkEnd),
                    OvsTopology.getLinkInterface(linkEnd),
                    topology.getDomainNamespace(topology.getDomainOfLinkEnd(farEnd)),
                    OvsTopology.getLinkInterface(farEnd));
        }
        for (int endpoint : topology.listPortOwners(0)) {
            if (wiring.getSwitchOfEndpoint(endpoint) == 0) {
                addPort(
                        network.endpoints().get(endpoint).port(),
                        OvsTopology.getAccessInterface(endpoint),
                        topology.getHostNamespace(endpoint),
                        OvsTopology.HOST_INTERFACE);
            }
        }
        wire = new BridgeWire(topology.getManagementSocket(0));
        bridge = new DrivenSwitch(inventory, wire);
    }

    @AfterEach
    void stopBridge() throws IOException {
        peersByPort.values().forEach(peer -> peer.socket().close());
        if (wire != null) {
            wire.close();
        }
        if (topology != null) {
            topology.close();
        }
    }

    @ParameterizedTest
    @ValueSource(longs = {1, 2, 3})
    void bothSwitchesForwardAndCountAlike(long seed) throws IOException {
        RandomCase testCase = new RandomCase(INVENTORY, seed);
        compareSwitches(testCase::putRules, testCase.createInputs(FRAME_COUNT));
    }

    @Test
    @Tag(STATIONS)
    void bothSwitchesCarryStationTrafficAlikeAndReportItsRules() throws IOException {
        StationCase testCase = new StationCase(STATION_NETWORK);
        DrivenSwitch software = compareSwitches(testCase::putRules, testCase.createInputs());

        for (DrivenSwitch target : List.of(software, bridge)) {
            target.sentMessages.clear();
            startTerm(target, 2, testCase::putRules);
            assertThat(target.sentMessages)
                    .extracting(OFMessage::getType)
                    .doesNotContain(OFType.FLOW_MOD, OFType.METER_MOD);
        }
        DataPlane.SwitchRules rules = bridge.readRules.get();
        assertThat(rules.ingresses())
                .hasSize(testCase.getFlowCount())
                .hasSameElementsAs(software.readRules.get().ingresses());
        assertThat(rules.streams())
                .isNotEmpty()
                .hasSameElementsAs(software.readRules.get().streams());
    }

    /** Returns the software switch. */
    private DrivenSwitch compareSwitches(Consumer<DataPlane> putRules, List<Input> inputs) throws IOException {
        List<String> expectedOutputs = new ArrayList<>();
        OpenFlowSwitch device = new OpenFlowSwitch(
                NETWORK.switches().get(0).datapathId(),
                SwitchLimits.NONE,
                (port, frame, nowNs) -> expectedOutputs.add(describeOutput(
                        port.getNumber(),
                        port.getNumber() > NETWORK.links().size()
                                ? SampleFrame.removeQueueMark(frame.toByteArray())
                                : frame.toByteArray())));
        SwitchLayout.fromInventory(inventory).get(0).getPorts().forEach(port -> device.addPort(port, 1_000_000));
        DrivenSwitch software = new DrivenSwitch(inventory, connectSoftwareSwitch(device));
        DataPlane softwarePlane = startTerm(software, 1, putRules);
        inputs.forEach(input -> device.receiveFrame(
                device.getPort(input.port()), new Frame(input.frame().clone()), 0));
        readCounters(software, softwarePlane);

        DataPlane bridgePlane = startTerm(bridge, 1, putRules);
        List<String> outputs = sendToBridge(inputs, expectedOutputs.size());
        // Open vSwitch updates its counters in the background.
        long deadlineNs = System.nanoTime() + DrivenSwitch.TIMEOUT_NS;
        do {
            readCounters(bridge, bridgePlane);
        } while (!bridge.counters.containsAll(software.counters) && System.nanoTime() < deadlineNs);

        assertThat(expectedOutputs).hasSizeGreaterThan(inputs.size() / 10);
        assertThat(outputs).containsExactlyInAnyOrderElementsOf(expectedOutputs);
        assertThat(bridge.receivedFrames).isNotEmpty().containsExactlyInAnyOrderElementsOf(software.receivedFrames);
        assertThat(bridge.counters).containsExactlyInAnyOrderElementsOf(software.counters);
        return software;
    }

    @Test
    void floodedRouteGetsItsOwnProbeMeter() throws IOException {
        var port = INVENTORY.getPorts(0);
        var endpoint = INVENTORY.getEndpoints(0);
        DataPlane dataPlane = bridge.openDataPlane();
        for (int label = 500; label <= 501; label++) {
            dataPlane.putHop(
                    port.getNumber(),
                    label,
                    QueueClasses.STANDARD,
                    QueueModel.getHopLimit(500_000, QueueClasses.STANDARD),
                    new DataPlane.LegStart(
                            DataPlane.NO_LABEL, endpoint.getNumber(), DataPlane.NO_LABEL, endpoint.getSwitchPort()));
        }
        dataPlane.start(1, bridge);
        bridge.flushChanges(dataPlane);
        Peer peer = peersByPort.get(port.getSwitchPort());

        bridge.sentMessages.clear();
        for (int batch = 0;
                batch < 1_000
                        && bridge.sentMessages.stream().noneMatch(message -> message.getType() == OFType.METER_MOD);
                batch++) {
            sendProbeBatch(peer);
        }
        bridge.flushChanges(dataPlane);
        bridge.receivedFrames.clear();

        for (int batch = 0; batch < 20; batch++) {
            sendProbeBatch(peer);
        }

        assertThat(bridge.receivedFrames).containsOnly("probe 0").hasSizeLessThan(20 * 20);
    }

    /** Sends 20 probes of route 500, and waits for one of route 501, so that no queue of the bridge overflows. */
    private void sendProbeBatch(Peer peer) throws IOException {
        for (int count = 0; count < 20; count++) {
            peer.socket().sendFrame(peer.interfaceIndex(), Frames.encodeProbe(500, 0));
        }
        peer.socket().sendFrame(peer.interfaceIndex(), Frames.encodeProbe(501, 1));
        bridge.runUntil(() -> bridge.receivedFrames.remove("probe 1"));
    }

    @Test
    void newLeaderFindsNothingToChange() throws IOException {
        RandomCase testCase = new RandomCase(INVENTORY, 1);
        startTerm(bridge, 1, testCase::putRules);
        bridge.sentMessages.clear();
        startTerm(bridge, 2, testCase::putRules);

        assertThat(bridge.sentMessages)
                .extracting(OFMessage::getType)
                .doesNotContain(OFType.FLOW_MOD, OFType.METER_MOD);
    }

    @Test
    void fullTableIsReportedUntilItIsEnlarged() throws IOException {
        OvsInstance instance = topology.getInstance(0);
        instance.configure(List.of(
                List.of("--id=@table", "create", "Flow_Table", "name=labels", "flow_limit=8", "overflow_policy=refuse"),
                List.of("set", "Bridge", OvsTopology.getBridgeName(0), "flow_tables:2=@table")));
        DataPlane dataPlane = bridge.openDataPlane();
        new RandomCase(INVENTORY, 1).putRules(dataPlane);
        dataPlane.start(1, bridge);
        bridge.flushChanges(dataPlane);
        assertThat(bridge.status).isEqualTo("ready");
        assertThat(bridge.capacity.freeSegmentCount()).isZero();
        assertThat(bridge.capacity.rejectedRules())
                .allMatch(rule -> rule.isFull())
                .anyMatch(rule -> rule.id() instanceof RuleId.SegmentId)
                // Flows are forwarded without the loopback entry and the deliveries' marks, so those yield to the
                // segments.
                .filteredOn(rule -> !(rule.id() instanceof RuleId.SegmentId
                        || rule.id() instanceof RuleId.IngressId
                        || rule.id() instanceof RuleId.DeliveryQueueId))
                .singleElement()
                .matches(rule -> rule.id() instanceof RuleId.LoopbackId);
        // The table also has the entries that meter a stream's slower receivers.
        assertThat(bridge.capacity.rejectedRules().stream()
                        .map(rule -> rule.id())
                        .filter(RuleId.IngressId.class::isInstance)
                        .map(id -> ((RuleId.IngressId) id).version()))
                .hasSameElementsAs(listRejectedVersions());

        instance.configure(List.of(List.of("set", "Flow_Table", "labels", "flow_limit=1000")));
        bridge.runUntil(() -> bridge.capacity.equals(SwitchCapacity.UNLIMITED));
    }

    /** Reads from the transcript the versions of the copies whose entries got an error. Each copy sets its receiver, then its version. */
    private List<Long> listRejectedVersions() {
        Set<Long> errorXids = bridge.transcript.stream()
                .filter(message -> Wire.getType(message) == Wire.ERROR)
                .map(Wire::getXid)
                .collect(Collectors.toSet());
        List<Long> tunnelIds = bridge.sentMessages.stream()
                .filter(message -> message instanceof OFFlowAdd && errorXids.contains(message.getXid()))
                .flatMap(message -> ((OFFlowAdd) message).getInstructions().stream())
                .filter(OFInstructionApplyActions.class::isInstance)
                .flatMap(instruction -> ((OFInstructionApplyActions) instruction).getActions().stream())
                .filter(action -> action instanceof OFActionSetField set && set.getField() instanceof OFOxmTunnelId)
                .map(action -> ((OFOxmTunnelId) ((OFActionSetField) action).getField())
                        .getValue()
                        .getValue())
                .toList();
        return IntStream.range(0, tunnelIds.size() / 2)
                .mapToObj(index -> tunnelIds.get(2 * index + 1))
                .toList();
    }

    @Test
    void tsharkFindsNoMalformedMessage() throws IOException {
        assumeTrue(OvsNetwork.isOnPath("tshark"), "Skipped: tshark is not installed");
        RandomCase testCase = new RandomCase(INVENTORY, 1);
        DataPlane dataPlane = startTerm(bridge, 1, testCase::putRules);
        dataPlane.sendProbe(0, DataPlane.MIN_LABEL, 1);
        dataPlane.sendToNeighbour(0, new byte[] {1});
        sendToBridge(testCase.createInputs(100), 0);
        readCounters(bridge, dataPlane);
        startTerm(bridge, 2, new RandomCase(INVENTORY, 2)::putRules);

        Path dump = Files.write(
                directory.resolve("control.txt"),
                bridge.transcript.stream()
                        .map(message -> "000000 " + HexFormat.ofDelimiter(" ").formatHex(message))
                        .toList());
        String capture = directory.resolve("control.pcap").toString();
        Command.run(List.of("text2pcap", "-T", "40000,6653", dump.toString(), capture));

        assertThat(listPackets(capture, "openflow_v4")).hasSameSizeAs(bridge.transcript);
        assertThat(listPackets(capture, "_ws.malformed")).isEmpty();
    }

    private static List<String> listPackets(String capture, String filter) throws IOException {
        return Command.run(List.of("tshark", "-n", "-r", capture, "-Y", filter))
                .lines()
                .filter(line -> line.matches(" *\\d+ .*"))
                .toList();
    }

    private static DataPlane startTerm(DrivenSwitch target, long term, Consumer<DataPlane> putRules)
            throws IOException {
        DataPlane dataPlane = target.openDataPlane();
        putRules.accept(dataPlane);
        dataPlane.start(term, target);
        target.flushChanges(dataPlane);
        target.runUntil(() -> target.status.equals("ready"));
        return dataPlane;
    }

    private static void readCounters(DrivenSwitch target, DataPlane dataPlane) throws IOException {
        target.counters.clear();
        dataPlane.requestHopCounters(1, null);
        target.runUntil(() -> !target.counters.isEmpty());
    }

    /** Returns what the bridge transmits, other than BFD. Captures for at least 1 s, to catch surplus frames. */
    private List<String> sendToBridge(List<Input> inputs, int expectedCount) throws IOException {
        List<String> outputs = new ArrayList<>();
        try (PacketSocket capture = PacketSocket.openCapture(topology.getDomainNamespace(0))) {
            for (Input input : inputs) {
                Peer peer = peersByPort.get(input.port());
                peer.socket().sendFrame(peer.interfaceIndex(), input.frame());
                bridge.exchangeMessages();
            }
            long startNs = System.nanoTime();
            for (CapturedFrame frame = capture.captureFrame();
                    frame != null
                            || System.nanoTime() - startNs
                                    < (outputs.size() < expectedCount ? DrivenSwitch.TIMEOUT_NS : MIN_CAPTURE_NS);
                    frame = capture.captureFrame()) {
                if (frame != null
                        && portsByInterface.containsKey(frame.interfaceIndex())
                        && frame.bytes().getLong(0) >>> 16 != BFD_DESTINATION_MAC) {
                    byte[] bytes = new byte[frame.bytes().limit()];
                    frame.bytes().get(0, bytes);
                    outputs.add(describeOutput(portsByInterface.get(frame.interfaceIndex()), bytes));
                }
            }
        }
        return outputs;
    }

    private void addPort(int port, String name, NetworkNamespace peerNamespace, String peerName) throws IOException {
        portsByInterface.put(topology.getDomainNamespace(0).getInterfaceIndex(name), port);
        peersByPort.put(
                port, new Peer(PacketSocket.openSender(peerNamespace), peerNamespace.getInterfaceIndex(peerName)));
    }

    private static DrivenSwitch.Wire connectSoftwareSwitch(OpenFlowSwitch device) {
        List<byte[]> replies = new ArrayList<>();
        ControllerSession session = device.connect(replies::add);
        return new DrivenSwitch.Wire() {
            @Override
            public void sendMessage(byte[] message) {
                device.receiveMessage(session, message, 0);
            }

            @Override
            public List<byte[]> receiveMessages() {
                List<byte[]> messages = List.copyOf(replies);
                replies.clear();
                return messages;
            }
        };
    }

    private static String describeOutput(int port, byte[] frame) {
        return "port " + port + ": " + HexFormat.of().formatHex(frame);
    }

    private static Link createLink(String id, String farSwitch) {
        return new Link(id, "tested", farSwitch, 100, 1_000_000, List.of());
    }
}
