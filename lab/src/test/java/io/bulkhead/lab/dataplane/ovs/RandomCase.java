package io.bulkhead.lab.dataplane.ovs;

import static io.bulkhead.openflow.DataPlane.MIN_LABEL;
import static io.bulkhead.openflow.DataPlane.NO_LABEL;
import static java.nio.charset.StandardCharsets.US_ASCII;

import io.bulkhead.model.AccessPort;
import io.bulkhead.model.BoundaryPort;
import io.bulkhead.model.DomainInventory;
import io.bulkhead.model.EthernetHeader;
import io.bulkhead.model.InteriorLink;
import io.bulkhead.model.IpProtocol;
import io.bulkhead.model.PacketMatch;
import io.bulkhead.model.QueueClasses;
import io.bulkhead.model.QueueModel;
import io.bulkhead.openflow.DataPlane;
import io.bulkhead.openflow.DataPlane.FlowMatch;
import io.bulkhead.openflow.DataPlane.IngressEntry;
import io.bulkhead.openflow.DataPlane.LegStart;
import io.bulkhead.openflow.pipeline.Frames;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.stream.Stream;

/** Seeded rules and frames for switch 0. Labels and ports come from small ranges, so that many frames match. */
final class RandomCase {
    record Input(int port, byte[] frame) {}

    private static final int LABEL_COUNT = 8;
    private static final int TRANSPORT_PORT_COUNT = 6;
    private static final long RATE_KBPS = 100_000;
    private static final int STREAM_COUNT = 12;

    /** The receivers of the later streams have different rates. */
    private static final int EQUAL_RATE_STREAM_COUNT = 6;

    private static final long FIRST_STREAM_MAC = 0x010c_cd01_0000L;
    private static final int GOOSE_ETHER_TYPE = 0x88b8;
    private static final int STREAM_VLAN_ID = 10;

    /** No host has it, so none answers a delivered packet. */
    private static final int DESTINATION_IP = 0xc6336401;

    private final long seed;
    private final DomainInventory inventory;
    private final List<AccessPort> localEndpoints;
    private final List<Integer> interiorPorts;
    private final List<Integer> boundaryPorts;

    RandomCase(DomainInventory inventory, long seed) {
        this.seed = seed;
        this.inventory = inventory;
        localEndpoints = inventory.getEndpointsList().stream()
                .filter(endpoint -> endpoint.getSwitchNumber() == 0)
                .toList();
        interiorPorts =
                inventory.getLinksList().stream().map(InteriorLink::getPortA).toList();
        boundaryPorts = inventory.getPortsList().stream()
                .map(BoundaryPort::getSwitchPort)
                .toList();
    }

    /** Puts the same rules on every call. */
    void putRules(DataPlane dataPlane) {
        Random random = new Random(seed);
        List<Integer> linkPorts = new ArrayList<>(interiorPorts);
        linkPorts.addAll(boundaryPorts);
        for (int label = MIN_LABEL; label < MIN_LABEL + LABEL_COUNT - 1; label++) {
            int outPort = choose(random, linkPorts);
            boolean pops = boundaryPorts.contains(outPort) || random.nextBoolean();
            dataPlane.putSegment(0, label, pops ? NO_LABEL : chooseLabel(random), outPort);
            for (BoundaryPort port : inventory.getPortsList()) {
                dataPlane.putHop(
                        port.getNumber(),
                        label,
                        label % (QueueClasses.OVERBOOKED + 1),
                        QueueModel.getHopLimit(RATE_KBPS, label % (QueueClasses.OVERBOOKED + 1)),
                        chooseLegStart(random));
                if (random.nextBoolean()) {
                    dataPlane.putExitCounter(port.getNumber(), label);
                }
            }
        }
        for (int port = 1; port < TRANSPORT_PORT_COUNT; port++) {
            for (IpProtocol protocol : List.of(IpProtocol.UDP, IpProtocol.TCP)) {
                FlowMatch match =
                        new FlowMatch(choose(random, localEndpoints).getNumber(), DESTINATION_IP, protocol, port);
                IngressEntry active = new IngressEntry(1, chooseLegStart(random));
                LegStart second = chooseLegStart(random);
                // A path within one switch has no second.
                boolean isDuplicate = random.nextBoolean()
                        && Stream.of(active.start(), second)
                                .allMatch(start -> interiorPorts.contains(start.outPort())
                                        || boundaryPorts.contains(start.outPort()));
                dataPlane.putIngress(
                        match, port % QueueClasses.COUNT, RATE_KBPS, active, new IngressEntry(2, second, isDuplicate));
            }
        }
        putStreams(dataPlane, random);
    }

    /** Receivers on this switch and elsewhere, some with two copies, share the entry of each stream. */
    private void putStreams(DataPlane dataPlane, Random random) {
        for (int index = 0; index < STREAM_COUNT; index++) {
            EthernetHeader.Builder header = EthernetHeader.newBuilder()
                    .setDestinationMac(FIRST_STREAM_MAC + index)
                    .setEtherType(GOOSE_ETHER_TYPE);
            if (index % 2 == 0) {
                header.setVlanId(STREAM_VLAN_ID).setPcp(4);
            }
            for (int receiver = 1; receiver <= 4; receiver++) {
                PacketMatch match = PacketMatch.newBuilder()
                        .setEthernet(header)
                        .setReceiver(receiver)
                        .build();
                AccessPort local = localEndpoints.get(localEndpoints.size() - 1);
                boolean isLocal = receiver == index % EQUAL_RATE_STREAM_COUNT + 1 && localEndpoints.size() > 1;
                LegStart start = isLocal
                        ? new LegStart(NO_LABEL, local.getNumber(), NO_LABEL, local.getSwitchPort())
                        : chooseRemoteStart(random);
                dataPlane.putIngress(
                        new FlowMatch(localEndpoints.get(0).getNumber(), match),
                        index % QueueClasses.COUNT,
                        index < EQUAL_RATE_STREAM_COUNT ? RATE_KBPS : RATE_KBPS * (1 + (receiver + index) % 3),
                        new IngressEntry(100 + 2 * receiver, start),
                        isLocal
                                ? null
                                : new IngressEntry(
                                        101 + 2 * receiver, chooseRemoteStart(random), random.nextBoolean()));
            }
        }
    }

    private LegStart chooseRemoteStart(Random random) {
        return random.nextBoolean()
                ? new LegStart(chooseLabel(random), 0, NO_LABEL, choose(random, boundaryPorts))
                : new LegStart(chooseLabel(random), 0, chooseLabel(random), choose(random, interiorPorts));
    }

    private Input createStreamInput(int index) {
        AccessPort source = localEndpoints.get(0);
        ByteBuffer frame = ByteBuffer.allocate(80)
                .putLong((FIRST_STREAM_MAC + index) << 16 | source.getMac() >>> 32)
                .putInt((int) source.getMac());
        if (index % 2 == 0) {
            frame.putShort((short) 0x8100).putShort((short) (4 << 13 | STREAM_VLAN_ID));
        }
        return new Input(
                source.getSwitchPort(),
                frame.putShort((short) GOOSE_ETHER_TYPE).putInt(index).array());
    }

    List<Input> createInputs(int count) {
        Random random = new Random(~seed);
        List<Input> inputs = new ArrayList<>();
        for (int index = 0; index < count; index++) {
            AccessPort source = choose(random, localEndpoints);
            List<Integer> ports =
                    choose(random, List.of(interiorPorts, boundaryPorts, List.of(source.getSwitchPort())));
            byte[] frame = switch (random.nextInt(12)) {
                case 0 -> createArpRequest(random, source);
                case 1 -> Frames.encodeNeighbourMessage(Integer.toString(index).getBytes(US_ASCII));
                case 2 -> Frames.encodeProbe(chooseLabel(random), index);
                default -> createIpFrame(random, source, index);
            };
            inputs.add(new Input(choose(random, ports), frame));
        }
        for (int index = 0; index < STREAM_COUNT; index++) {
            inputs.add(createStreamInput(index));
        }
        return inputs;
    }

    private LegStart chooseLegStart(Random random) {
        AccessPort endpoint = choose(random, inventory.getEndpointsList());
        int segmentLabel = random.nextBoolean() ? chooseLabel(random) : NO_LABEL;
        return switch (random.nextInt(3)) {
            case 0 -> new LegStart(chooseLabel(random), 0, NO_LABEL, choose(random, boundaryPorts));
            case 1 -> new LegStart(chooseLabel(random), 0, chooseLabel(random), choose(random, interiorPorts));
            default ->
                localEndpoints.contains(endpoint)
                        ? new LegStart(NO_LABEL, endpoint.getNumber(), NO_LABEL, endpoint.getSwitchPort())
                        : new LegStart(NO_LABEL, endpoint.getNumber(), segmentLabel, choose(random, interiorPorts));
        };
    }

    /** Returns a TCP or UDP packet under up to two labels. */
    private static byte[] createIpFrame(Random random, AccessPort source, int index) {
        int labelCount = random.nextInt(3);
        ByteBuffer frame = startFrame(source, 80 + 4 * labelCount, labelCount == 0 ? 0x0800 : 0x8847);
        for (int remaining = labelCount; remaining > 0; remaining--) {
            int ttl = choose(random, List.of(1, 2, 64, 255));
            frame.putInt(chooseLabel(random) << 12 | (remaining == 1 ? 0x100 : 0) | ttl);
        }
        boolean isTcp = random.nextBoolean();
        frame.put((byte) 0x45).put((byte) (random.nextInt(64) << 2)).putShort((short) 66);
        frame.putShort((short) index).putShort((short) 0).put((byte) 64).put((byte) (isTcp ? 6 : 17));
        frame.putShort((short) 0).putInt(source.getIp()).putInt(DESTINATION_IP);
        frame.putShort((short) 1000).putShort((short) random.nextInt(TRANSPORT_PORT_COUNT));
        return (isTcp ? frame.putLong(0).putShort((short) 0x5010) : frame.putShort((short) 46)).array();
    }

    private static byte[] createArpRequest(Random random, AccessPort source) {
        ByteBuffer frame = startFrame(source, 60, 0x0806).putLong(0x0001080006040001L);
        frame.position(28).putInt(source.getIp()).position(38);
        return frame.putInt(random.nextBoolean() ? Frames.GATEWAY_IP.getInt() : DESTINATION_IP)
                .array();
    }

    private static ByteBuffer startFrame(AccessPort source, int length, int etherType) {
        return ByteBuffer.allocate(length)
                .put(Frames.GATEWAY_MAC.getBytes())
                .putLong(source.getMac() << 16 | etherType);
    }

    private static int chooseLabel(Random random) {
        return MIN_LABEL + random.nextInt(LABEL_COUNT);
    }

    private static <T> T choose(Random random, List<T> values) {
        return values.get(random.nextInt(values.size()));
    }
}
