package io.bulkhead.lab.dataplane.ovs;

import io.bulkhead.lab.dataplane.LabClock;
import io.bulkhead.lab.dataplane.ovs.PacketSocket.CapturedFrame;
import io.bulkhead.model.network.Endpoint;
import io.bulkhead.model.network.Network;
import io.bulkhead.softswitch.link.Wiring;
import io.bulkhead.softswitch.pipeline.Frame;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntList;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.function.ObjIntConsumer;

/** Records by which ports the switches of one domain transmit the lab's packets. */
final class DomainCapture implements AutoCloseable {
    sealed interface Transmission {
        int switchIndex();
    }

    record LinkEntry(int switchIndex, int linkEnd) implements Transmission {}

    /** {@code isAcceptable} tells whether the frame was plain IPv4 with the endpoint's MAC address. */
    record Delivery(int switchIndex, int endpointIndex, boolean isAcceptable) implements Transmission {}

    private final Network network;
    private final PacketSocket socket;
    private final Int2ObjectMap<Transmission> transmissionsByInterface = new Int2ObjectOpenHashMap<>();

    // These two lists are parallel.
    private final IntList packetNumbers = new IntArrayList();
    private final List<Transmission> transmissions = new ArrayList<>();

    private final RepeatingTask task;
    private volatile long lastPacketNs = LabClock.getTimeNs();

    DomainCapture(OvsTopology topology, int domainIndex) throws IOException {
        Wiring wiring = topology.getWiring();
        network = wiring.getNetwork();
        NetworkNamespace namespace = topology.getDomainNamespace(domainIndex);
        for (int linkEnd : topology.listLinkEnds(domainIndex)) {
            transmissionsByInterface.put(
                    namespace.getInterfaceIndex(OvsTopology.getLinkInterface(linkEnd)),
                    new LinkEntry(wiring.getSwitchOfLinkEnd(linkEnd), linkEnd));
        }
        for (int endpoint : topology.listEndpoints(domainIndex)) {
            transmissionsByInterface.put(
                    namespace.getInterfaceIndex(OvsTopology.getAccessInterface(endpoint)),
                    new Delivery(wiring.getSwitchOfEndpoint(endpoint), endpoint, true));
        }
        socket = PacketSocket.openCapture(namespace);
        task = RepeatingTask.start("ovs-capture-" + domainIndex, this::captureFrame);
    }

    long getLastPacketNs() {
        return lastPacketNs;
    }

    /** Ends the capture, and passes each transmission with its packet's number to {@code consumer}, in order. */
    void finishCapture(ObjIntConsumer<Transmission> consumer) throws IOException {
        task.stop();
        task.checkFailure();
        int missedCount = socket.takeMissedFrameCount();
        if (missedCount > 0) {
            throw new IOException("the packet capture missed " + missedCount + " frames: this machine is too slow");
        }
        for (int index = 0; index < transmissions.size(); index++) {
            consumer.accept(transmissions.get(index), packetNumbers.getInt(index));
        }
    }

    @Override
    public void close() {
        task.stop();
        socket.close();
    }

    private void captureFrame() {
        CapturedFrame frame = socket.captureFrame();
        if (frame == null) {
            return;
        }
        int packetNumber = PacketTag.readNumber(frame.bytes());
        Transmission transmission = transmissionsByInterface.get(frame.interfaceIndex());
        if (packetNumber == PacketTag.NO_PACKET || transmission == null) {
            return;
        }
        if (transmission instanceof Delivery delivery
                && !isAcceptable(frame.bytes(), network.endpoints().get(delivery.endpointIndex()))) {
            transmission = new Delivery(delivery.switchIndex(), delivery.endpointIndex(), false);
        }
        packetNumbers.add(packetNumber);
        transmissions.add(transmission);
        lastPacketNs = LabClock.getTimeNs();
    }

    private static boolean isAcceptable(ByteBuffer frame, Endpoint endpoint) {
        return frame.getLong(0) >>> 16 == endpoint.mac() && frame.getShort(12) == Frame.ETH_TYPE_IPV4;
    }
}
