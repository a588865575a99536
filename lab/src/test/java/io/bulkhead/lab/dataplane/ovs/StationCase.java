package io.bulkhead.lab.dataplane.ovs;

import static io.bulkhead.openflow.DataPlane.MIN_LABEL;
import static io.bulkhead.openflow.DataPlane.NO_LABEL;

import io.bulkhead.lab.dataplane.ovs.RandomCase.Input;
import io.bulkhead.model.BoundaryPort;
import io.bulkhead.model.EthernetHeader;
import io.bulkhead.model.FlowSpec;
import io.bulkhead.model.LanHost;
import io.bulkhead.model.ParentInventory;
import io.bulkhead.model.QueueClasses;
import io.bulkhead.model.QueueModel;
import io.bulkhead.model.match.IpProtocols;
import io.bulkhead.model.match.PacketMatches;
import io.bulkhead.model.match.Prefixes;
import io.bulkhead.model.match.SampleFrame;
import io.bulkhead.model.network.Addresses;
import io.bulkhead.model.network.Endpoint;
import io.bulkhead.model.network.Inventories;
import io.bulkhead.model.network.Lan;
import io.bulkhead.model.network.Network;
import io.bulkhead.openflow.DataPlane;
import io.bulkhead.openflow.DataPlane.FlowMatch;
import io.bulkhead.openflow.DataPlane.IngressEntry;
import io.bulkhead.openflow.DataPlane.LegStart;
import io.bulkhead.openflow.DataPlane.StreamRule;
import io.bulkhead.openflow.pipeline.Frames;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.Random;

/** Every kind of match and delivery at switch 0, with each flow's frames and near misses of them. The lab starts no device that could answer. */
final class StationCase {
    /** The first two share a port. */
    static final List<Endpoint> ENDPOINTS = List.of(
            createLan(
                    "tagged",
                    20,
                    "10.1",
                    10,
                    List.of(LanHost.newBuilder()
                            .setIp(0x0a01000a)
                            .setMac(0x0200_0000_000aL)
                            .build())),
            createLan("routed", 20, "10.2", 0, List.of()),
            new Endpoint(
                    "host",
                    "tested",
                    0x0a030001,
                    21,
                    Network.UNASSIGNED,
                    new Lan(List.of(), 0x0a0300fe, List.of(), 0, 30)));

    private static final long RATE_KBPS = 100_000;
    private static final int MUTATION_COUNT = 12;

    private final Network network;
    private final ParentInventory parent;
    private final BoundaryPort boundary;
    private final List<FlowSpec> flows = new ArrayList<>();

    StationCase(Network network) {
        this.network = network;
        Inventories inventories = Inventories.split(network, new Random(1));
        parent = inventories.parent();
        boundary = inventories.domains().get(0).getPorts(0);
        for (Endpoint source : ENDPOINTS) {
            ENDPOINTS.stream().filter(other -> other != source).forEach(destination -> addFlows(source, destination));
        }
    }

    private static Endpoint createLan(String id, int port, String octets, int vlanId, List<LanHost> hosts) {
        Lan lan = new Lan(
                List.of(Prefixes.parsePrefix(octets + ".0.0/24"), Prefixes.parsePrefix(octets + ".8.0/21")),
                Addresses.parseIp(octets + ".0.1"),
                hosts,
                0x0200_0000_00f0L + vlanId,
                vlanId);
        return new Endpoint(id, "tested", 0, port, Network.UNASSIGNED, lan);
    }

    private void addFlows(Endpoint source, Endpoint destination) {
        FlowSpec base = FlowSpec.newBuilder()
                .setSource(source.id())
                .setDestination(destination.id())
                .build();
        flows.add(base.toBuilder().setPort(4713).setAllowFragments(true).build());
        flows.add(base.toBuilder()
                .setPort(4712)
                .setGroupIp(0xef010100 + flows.size())
                .build());
        flows.add(IpProtocols.setNumber(base.toBuilder().setPort(2404), IpProtocols.TCP)
                .build());
        flows.add(IpProtocols.setNumber(base.toBuilder(), IpProtocols.ICMP).build());
        flows.add(IpProtocols.setNumber(base.toBuilder(), 50).build());
        for (int vlanId : source.port() == destination.port() ? List.<Integer>of() : List.of(-1, 0, 10)) {
            EthernetHeader.Builder header = EthernetHeader.newBuilder()
                    .setDestinationMac(0x010c_cd01_0000L + flows.size())
                    .setEtherType(0x88b8 + 2 * (vlanId & 1));
            flows.add(base.toBuilder()
                    .setEthernet(vlanId < 0 ? header : header.setVlanId(vlanId).setPcp(flows.size() % 8))
                    .build());
        }
    }

    /** Each flow also arrives on a route of its own. */
    void putRules(DataPlane dataPlane) {
        for (int index = 0; index < flows.size(); index++) {
            FlowSpec flow = flows.get(index);
            int source = network.getEndpointIndex(flow.getSource());
            int destination = network.getEndpointIndex(flow.getDestination());
            int port = network.endpoints().get(destination).port();
            FlowMatch match = new FlowMatch(
                    source,
                    Objects.requireNonNull(PacketMatches.resolve(
                            flow, parent.getEndpoints(source), parent.getEndpoints(destination), false)));
            IngressEntry local = new IngressEntry(2 * index + 1, new LegStart(NO_LABEL, destination, NO_LABEL, port));
            IngressEntry remote = new IngressEntry(
                    2 * index + 2, new LegStart(MIN_LABEL + index, 0, NO_LABEL, boundary.getSwitchPort()));
            dataPlane.putIngress(
                    match,
                    index % QueueClasses.COUNT,
                    RATE_KBPS,
                    index % 3 == 0 ? remote : local,
                    index % 3 == 0 ? local : remote);
            EthernetHeader header = match.findStreamHeader();
            if (header != null) {
                dataPlane.putStream(new StreamRule(DataPlane.FIRST_STREAM + index, destination, header));
            }
            dataPlane.putHop(
                    boundary.getNumber(),
                    MIN_LABEL + index,
                    QueueClasses.STANDARD,
                    QueueModel.getHopLimit(RATE_KBPS, QueueClasses.STANDARD),
                    new LegStart(
                            NO_LABEL, header == null ? destination : DataPlane.FIRST_STREAM + index, NO_LABEL, port));
        }
    }

    int getFlowCount() {
        return flows.size();
    }

    List<Input> createInputs() {
        Random random = new Random(1);
        List<Input> inputs = new ArrayList<>();
        for (int index = 0; index < flows.size(); index++) {
            Endpoint source = network.getEndpoint(flows.get(index).getSource());
            byte[] frame = new SampleFrame(
                            flows.get(index),
                            false,
                            source,
                            network.getEndpoint(flows.get(index).getDestination()))
                    .getSent();
            inputs.add(new Input(source.port(), frame));
            for (int count = 0; count < MUTATION_COUNT; count++) {
                inputs.add(new Input(source.port(), mutateFrame(frame, random)));
            }
            inputs.add(new Input(boundary.getSwitchPort(), addLabel(frame, MIN_LABEL + index)));
            inputs.add(new Input(boundary.getSwitchPort(), Frames.encodeProbe(MIN_LABEL + index, index)));
        }
        for (Endpoint endpoint : network.endpoints().subList(0, ENDPOINTS.size())) {
            for (long mac : List.of(endpoint.mac(), endpoint.lan().nextHopMac())) {
                for (int ip : List.of(endpoint.ip(), 0x0a01000a, 0x0a090909)) {
                    inputs.add(new Input(endpoint.port(), createArpRequest(endpoint, mac, ip)));
                }
            }
        }
        return inputs;
    }

    /** Flips a bit of the destination address, of the VLAN's ID or priority, or of an IP address. */
    private static byte[] mutateFrame(byte[] original, Random random) {
        byte[] frame = original.clone();
        boolean isTagged = frame[12] == (byte) 0x81;
        switch (random.nextInt(4)) {
            case 0 -> frame[5] ^= (byte) (1 << random.nextInt(8));
            case 1 -> frame[isTagged ? 14 + random.nextInt(2) : 11] ^= (byte) 0x20;
            default -> frame[(isTagged ? 30 : 26) + random.nextInt(8)] ^= (byte) (1 << random.nextInt(8));
        }
        return frame;
    }

    private static byte[] addLabel(byte[] frame, int label) {
        int payloadOffset = frame[12] == (byte) 0x81 ? 18 : 14;
        return ByteBuffer.allocate(18 + frame.length - payloadOffset)
                .put(frame, 0, 12)
                .putShort((short) 0x8847)
                .putInt(label << 12 | 0x1ff)
                .put(Arrays.copyOfRange(frame, payloadOffset, frame.length))
                .array();
    }

    private static byte[] createArpRequest(Endpoint endpoint, long mac, int ip) {
        ByteBuffer frame = ByteBuffer.allocate(64)
                .putInt(-1)
                .putShort((short) -1)
                .putShort((short) (mac >>> 32))
                .putInt((int) mac);
        if (endpoint.lan().vlanId() != 0) {
            frame.putShort((short) 0x8100).putShort((short) endpoint.lan().vlanId());
        }
        frame.putShort((short) 0x0806)
                .putLong(0x0001080006040001L)
                .putShort((short) (mac >>> 32))
                .putInt((int) mac)
                .putInt(ip);
        return frame.putShort((short) 0)
                .putInt(0)
                .putInt(endpoint.lan().gatewayIp())
                .array();
    }
}
