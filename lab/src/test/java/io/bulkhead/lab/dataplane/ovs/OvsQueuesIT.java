package io.bulkhead.lab.dataplane.ovs;

import static com.google.common.base.Preconditions.checkState;
import static io.bulkhead.openflow.DataPlane.NO_LABEL;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import com.google.common.collect.Lists;
import io.bulkhead.lab.dataplane.ovs.PacketSocket.CapturedFrame;
import io.bulkhead.model.DomainInventory;
import io.bulkhead.model.EthernetHeader;
import io.bulkhead.model.IpProtocol;
import io.bulkhead.model.PacketMatch;
import io.bulkhead.model.QueueClasses;
import io.bulkhead.model.network.Domain;
import io.bulkhead.model.network.Endpoint;
import io.bulkhead.model.network.Inventories;
import io.bulkhead.model.network.Link;
import io.bulkhead.model.network.Network;
import io.bulkhead.model.network.Switch;
import io.bulkhead.openflow.DataPlane;
import io.bulkhead.openflow.DataPlane.FlowMatch;
import io.bulkhead.openflow.DataPlane.IngressEntry;
import io.bulkhead.openflow.DataPlane.LegStart;
import io.bulkhead.openflow.pipeline.Frames;
import io.bulkhead.openflow.pipeline.LinkQueues;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.Random;
import java.util.function.Consumer;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Compares the order of transmission, which does not depend on the machine's speed as a delay would. */
@Tag("ovs")
class OvsQueuesIT {
    private static final int CAPACITY_KBPS = 2000;
    private static final int ACCESS_QUEUE_FRAME_COUNT = 1_000;

    /** They take the link 1 s. */
    private static final int BULK_FRAME_COUNT = 250;

    private static final int FRAME_BYTES = 1000;
    private static final int BULK_PORT = 1;
    private static final int URGENT_PORT = 2;
    private static final int PORT_OFFSET = 36;
    private static final int LABEL_BYTES = 4;
    private static final int ETHERNET_HEADER_BYTES = 14;
    private static final int GOOSE_ETHER_TYPE = 0x88b8;
    private static final long FIRST_STREAM_MAC = 0x010c_cd01_0000L;
    private static final int LOCAL_ENDPOINT = 2;
    private static final int SOURCE_IP = 0x0a000001;
    private static final int DESTINATION_IP = 0x0a000002;

    private static final Network NETWORK = new Network(
            List.of(new Domain("north", null, null)),
            List.of(new Switch("near", "north"), new Switch("far", "north")),
            List.of(new Link("link", "near", "far", 100, CAPACITY_KBPS, List.of()).withCapacityKbps(CAPACITY_KBPS)),
            List.of(
                    new Endpoint("source", "near", SOURCE_IP),
                    new Endpoint("sink", "far", DESTINATION_IP),
                    new Endpoint("local", "near", DESTINATION_IP + 1)));
    private static final DomainInventory INVENTORY =
            Inventories.split(NETWORK, new Random(1)).domains().get(0);

    private static final LegStart LOCAL_START = new LegStart(
            NO_LABEL,
            LOCAL_ENDPOINT,
            NO_LABEL,
            INVENTORY.getEndpoints(LOCAL_ENDPOINT).getSwitchPort());

    @TempDir
    private Path directory;

    /** The datapath itself reorders the flows within a batch of 32 frames. */
    @ParameterizedTest
    @CsvSource({"7,0,125", "4,0,125", "0,218,250"})
    void higherPriorityOvertakesQueuedBulkFrames(int priority, int minIndex, int maxIndex) throws IOException {
        List<Integer> ports = captureOrder(0, priority, createBacklog(URGENT_PORT));

        assertThat(ports).hasSize(BULK_FRAME_COUNT + 1);
        assertThat(ports.indexOf(URGENT_PORT)).isBetween(minIndex, maxIndex);
    }

    @Test
    void lowerQueueWaitsForAllFramesOfHigherOne() throws IOException {
        List<byte[]> frames = createBacklog(BULK_PORT);
        // By then the first frames are queued, whatever their order within a batch.
        frames.set(BULK_FRAME_COUNT / 2, createFrame(URGENT_PORT));

        List<Integer> ports = captureOrder(7, 0, frames);

        assertThat(ports.indexOf(URGENT_PORT)).isEqualTo(BULK_FRAME_COUNT);
    }

    @Test
    void taggedFramesNeverEnterLink() throws IOException {
        List<byte[]> frames = createBacklog(BULK_PORT);
        for (int etherType : List.of(0x8100, 0x88a8)) {
            frames.add(0, insertHeader(createFrame(URGENT_PORT), etherType, 0x8000, etherType, 0x8000));
            frames.add(0, insertHeader(createFrame(URGENT_PORT), etherType, 5));
        }

        List<Integer> ports = captureOrder(0, 0, frames);

        assertThat(ports).hasSize(BULK_FRAME_COUNT + 1).containsOnly(BULK_PORT);
    }

    /** {@link #captureOrder} finds the port only in a frame without a tag. */
    @ParameterizedTest
    @ValueSource(ints = {0x8100, 0x88a8})
    void priorityTagIsRemovedAndSelectsNoQueue(int etherType) throws IOException {
        List<byte[]> frames = createBacklog(BULK_PORT);
        frames.set(BULK_FRAME_COUNT / 2, insertHeader(createFrame(URGENT_PORT), etherType, 0xe000));

        assertThat(captureOrder(7, 0, frames).indexOf(URGENT_PORT)).isEqualTo(BULK_FRAME_COUNT);
    }

    /** Both flows end at an access port of their own switch, which has the queues of a link. */
    @ParameterizedTest
    @CsvSource({"0,7,0,125", "0,4,0,125", "4,7,0,125", "4,0,250,250"})
    void accessPortServesPrioritiesInOrder(int bulkPriority, int urgentPriority, int minIndex, int maxIndex)
            throws IOException {
        List<ByteBuffer> frames = captureFrames(bulkPriority, urgentPriority, createBacklog(URGENT_PORT), true);

        assertThat(frames).hasSize(BULK_FRAME_COUNT + 1);
        assertThat(Lists.transform(frames, frame -> (int) frame.getShort(PORT_OFFSET))
                        .indexOf(URGENT_PORT))
                .isBetween(minIndex, maxIndex);
        assertThat(frames)
                .extracting(frame -> frame.getLong(6) >>> Short.SIZE)
                .containsOnly(Frames.GATEWAY_MAC.getLong());
    }

    /** The bulk frames are too short to be captured, and their queue holds 1,000 of them. */
    @Test
    void fullAccessQueueDropsNoFrameOfAnotherQueue() throws IOException {
        byte[] bulkFrame = createFrame(BULK_PORT, FRAME_BYTES / 5);
        List<byte[]> frames = new ArrayList<>(Collections.nCopies(2_000, bulkFrame));
        for (int count = 0; count <= BULK_FRAME_COUNT; count++) {
            frames.addAll(List.of(bulkFrame, createFrame(URGENT_PORT)));
        }

        assertThat(captureFrames(0, 7, frames, true)).hasSize(BULK_FRAME_COUNT + 1);
    }

    /** A stream's frames are delivered unchanged, so they have no mark that could select a queue. */
    @Test
    @ExpectedToFail(withExceptions = AssertionError.class)
    void accessPortServesEthernetStreamsInOrder() throws IOException {
        List<byte[]> frames = new ArrayList<>(Collections.nCopies(BULK_FRAME_COUNT, createStreamFrame(BULK_PORT)));
        frames.add(createStreamFrame(URGENT_PORT));

        List<ByteBuffer> captured = captureFrames(NETWORK, frames, FRAME_BYTES, dataPlane -> {
            putStream(dataPlane, BULK_PORT, 0);
            putStream(dataPlane, URGENT_PORT, 7);
        });

        checkState(captured.size() == frames.size(), "captured %s frames", captured.size());
        assertThat(Lists.transform(captured, frame -> (int) frame.getShort(PORT_OFFSET))
                        .indexOf(URGENT_PORT))
                .isLessThan(BULK_FRAME_COUNT / 2);
    }

    /** Open vSwitch would accept 4 bytes more than it can send, and drop the rest of that frame's batch. */
    @ParameterizedTest
    @ValueSource(ints = {1500, 2000})
    void oversizedFrameDropsNoOtherFrame(int hostMtu) throws IOException {
        int fullFrameBytes = ETHERNET_HEADER_BYTES + hostMtu;
        List<byte[]> frames = new ArrayList<>();
        for (int count = 0; count <= BULK_FRAME_COUNT; count++) {
            frames.add(createFrame(BULK_PORT, fullFrameBytes + 4));
            frames.add(createFrame(URGENT_PORT, fullFrameBytes));
        }

        List<ByteBuffer> captured = captureFrames(NETWORK.withHostMtu(hostMtu), frames, fullFrameBytes, dataPlane -> {
            putFlow(dataPlane, BULK_PORT, 0, LOCAL_START);
            putFlow(dataPlane, URGENT_PORT, 7, LOCAL_START);
        });

        assertThat(captured).hasSize(BULK_FRAME_COUNT + 1);
    }

    /** No protocol of the kernel takes this frame. {@link #captureOrder} reads the counter. */
    @Test
    void gooseFrameCountsAsNoDropOfItsAccessPort() throws IOException {
        List<byte[]> frames = createBacklog(BULK_PORT);
        frames.add(0, insertHeader(createFrame(URGENT_PORT), 0x8100, 10, 0x88b8));

        assertThat(captureOrder(0, 0, frames)).hasSize(BULK_FRAME_COUNT + 1);
    }

    /** Returns {@link #BULK_FRAME_COUNT} frames to {@link #BULK_PORT}, and one to {@code lastPort}. */
    private static List<byte[]> createBacklog(int lastPort) {
        List<byte[]> frames = new ArrayList<>(Collections.nCopies(BULK_FRAME_COUNT, createFrame(BULK_PORT)));
        frames.add(createFrame(lastPort));
        return frames;
    }

    /** Inserts 16-bit {@code words} before the EtherType. */
    private static byte[] insertHeader(byte[] frame, int... words) {
        ByteBuffer result = ByteBuffer.allocate(frame.length + 2 * words.length).put(frame, 0, 12);
        Arrays.stream(words).forEach(word -> result.putShort((short) word));
        return result.put(frame, 12, frame.length - 12).array();
    }

    /** Returns the UDP destination ports of the labelled frames, in their order of transmission. */
    private List<Integer> captureOrder(int bulkPriority, int urgentPriority, List<byte[]> frames) throws IOException {
        return Lists.transform(captureFrames(bulkPriority, urgentPriority, frames, false), frame ->
                (int) frame.getShort(PORT_OFFSET + LABEL_BYTES));
    }

    /** With {@code isLocal}, the frames leave by the access port of {@link #LOCAL_ENDPOINT} instead of the link. */
    private List<ByteBuffer> captureFrames(int bulkPriority, int urgentPriority, List<byte[]> frames, boolean isLocal)
            throws IOException {
        LegStart start = isLocal
                ? LOCAL_START
                : new LegStart(NO_LABEL, 1, NO_LABEL, INVENTORY.getLinks(0).getPortA());
        return captureFrames(NETWORK, frames, FRAME_BYTES + (isLocal ? 0 : LABEL_BYTES), dataPlane -> {
            putFlow(dataPlane, BULK_PORT, bulkPriority, start);
            putFlow(dataPlane, URGENT_PORT, urgentPriority, start);
        });
    }

    private List<ByteBuffer> captureFrames(
            Network network, List<byte[]> frames, int minLength, Consumer<DataPlane> putRules) throws IOException {
        Optional<String> missingPrerequisite = OvsNetwork.findMissingPrerequisite();
        assumeTrue(missingPrerequisite.isEmpty(), () -> "Skipped: " + missingPrerequisite.orElseThrow());
        try (OvsTopology topology = OvsTopology.build(network, directory);
                PacketSocket sender = PacketSocket.openSender(topology.getHostNamespace(0));
                PacketSocket capture = PacketSocket.openCapture(topology.getDomainNamespace(0));
                BridgeWire wire = new BridgeWire(topology.getManagementSocket(0))) {
            DrivenSwitch bridge = new DrivenSwitch(INVENTORY, wire);
            DataPlane dataPlane = bridge.openDataPlane();
            putRules.accept(dataPlane);
            OvsTopology.runIp(
                    topology.getHostNamespace(0),
                    List.of("link set %s mtu %d".formatted(OvsTopology.HOST_INTERFACE, network.hostMtu() + 4)));
            Command.run(
                    topology.getDomainNamespace(0).wrapCommand("tc", "-batch", "-"),
                    LinkQueues.createCommands(
                            OvsTopology.getAccessInterface(LOCAL_ENDPOINT),
                            CAPACITY_KBPS,
                            false,
                            LinkQueues.createAccessBuffer(ACCESS_QUEUE_FRAME_COUNT, network.hostMtu())));
            dataPlane.start(1, bridge);
            bridge.flushChanges(dataPlane);

            int interfaceIndex = topology.getHostNamespace(0).getInterfaceIndex(OvsTopology.HOST_INTERFACE);
            for (byte[] frame : frames) {
                sender.sendFrame(interfaceIndex, frame);
            }
            List<ByteBuffer> captured = readFrames(capture, minLength);
            // The controllers take this counter for a fault of the port.
            assertThat(Command.run(topology.getDomainNamespace(0)
                            .wrapCommand("ip", "-json", "-stats", "link", "show", OvsTopology.getAccessInterface(0))))
                    .containsPattern("\"rx\":\\{[^}]*\"dropped\":0,");
            return captured;
        }
    }

    /** The rate is high enough that the meter passes every frame. */
    private static void putFlow(DataPlane dataPlane, int port, int priority, LegStart start) {
        FlowMatch match = new FlowMatch(0, DESTINATION_IP, IpProtocol.UDP, port);
        dataPlane.putIngress(match, QueueClasses.fromPriority(priority), 100_000, new IngressEntry(1, start), null);
    }

    /** {@code port} only tells the streams apart. */
    private static void putStream(DataPlane dataPlane, int port, int priority) {
        EthernetHeader header = EthernetHeader.newBuilder()
                .setDestinationMac(FIRST_STREAM_MAC + port)
                .setEtherType(GOOSE_ETHER_TYPE)
                .build();
        FlowMatch match =
                new FlowMatch(0, PacketMatch.newBuilder().setEthernet(header).build());
        dataPlane.putIngress(
                match, QueueClasses.fromPriority(priority), 100_000, new IngressEntry(1, LOCAL_START), null);
    }

    private static byte[] createStreamFrame(int port) {
        return ByteBuffer.wrap(createFrame(port))
                .putLong(0, (FIRST_STREAM_MAC + port) << Short.SIZE)
                .putShort(12, (short) GOOSE_ETHER_TYPE)
                .array();
    }

    private static List<ByteBuffer> readFrames(PacketSocket capture, int minLength) {
        List<ByteBuffer> frames = new ArrayList<>();
        long deadlineNs = System.nanoTime() + DrivenSwitch.TIMEOUT_NS;
        while (frames.size() <= BULK_FRAME_COUNT && System.nanoTime() < deadlineNs) {
            CapturedFrame frame = capture.captureFrame();
            if (frame != null && frame.bytes().limit() >= minLength) {
                frames.add(ByteBuffer.allocate(frame.bytes().limit())
                        .put(frame.bytes().duplicate()));
            }
        }
        return frames;
    }

    private static byte[] createFrame(int port) {
        return createFrame(port, FRAME_BYTES);
    }

    private static byte[] createFrame(int port, int frameBytes) {
        ByteBuffer frame = ByteBuffer.allocate(frameBytes).position(12).putShort((short) 0x0800);
        frame.putShort((short) 0x4500)
                .putShort((short) (frameBytes - ETHERNET_HEADER_BYTES))
                .putInt(0);
        frame.put((byte) 64)
                .put((byte) 17)
                .putShort((short) 0)
                .putInt(SOURCE_IP)
                .putInt(DESTINATION_IP);
        return frame.putShort((short) 1).putShort((short) port).array();
    }
}
