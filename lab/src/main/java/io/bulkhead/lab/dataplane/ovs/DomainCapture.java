package io.bulkhead.lab.dataplane.ovs;

import io.bulkhead.lab.dataplane.LabClock;
import io.bulkhead.lab.dataplane.ovs.PacketSocket.CapturedFrame;
import io.bulkhead.lab.dataplane.replay.FlowHeaders;
import io.bulkhead.softswitch.link.Wiring;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntList;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.function.ObjIntConsumer;

/** Records by which ports the switches of one domain transmit the lab's packets. */
final class DomainCapture implements AutoCloseable {
    sealed interface Transmission {
        int switchIndex();
    }

    record LinkEntry(int switchIndex, int linkEnd) implements Transmission {}

    /** {@code endpointIndex} is the port's owner, and {@code frameHash} a result of {@link FlowHeaders#hashFrame}. */
    record Delivery(int switchIndex, int endpointIndex, int frameHash) implements Transmission {}

    private final PacketSocket socket;
    private final Int2ObjectMap<Transmission> transmissionsByInterface = new Int2ObjectOpenHashMap<>();

    // These two lists are parallel.
    private final IntList packetNumbers = new IntArrayList();
    private final List<Transmission> transmissions = new ArrayList<>();

    private final RepeatingTask task;
    private volatile long lastPacketNs = LabClock.getTimeNs();

    DomainCapture(OvsTopology topology, int domainIndex) throws IOException {
        Wiring wiring = topology.getWiring();
        NetworkNamespace namespace = topology.getDomainNamespace(domainIndex);
        for (int linkEnd : topology.listLinkEnds(domainIndex)) {
            transmissionsByInterface.put(
                    namespace.getInterfaceIndex(OvsTopology.getLinkInterface(linkEnd)),
                    new LinkEntry(wiring.getSwitchOfLinkEnd(linkEnd), linkEnd));
        }
        for (int endpoint : topology.listPortOwners(domainIndex)) {
            transmissionsByInterface.put(
                    namespace.getInterfaceIndex(OvsTopology.getAccessInterface(endpoint)),
                    new Delivery(wiring.getSwitchOfEndpoint(endpoint), endpoint, 0));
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
        if (transmission instanceof Delivery delivery) {
            transmission = new Delivery(
                    delivery.switchIndex(), delivery.endpointIndex(), FlowHeaders.hashFrame(frame.bytes()));
        }
        packetNumbers.add(packetNumber);
        transmissions.add(transmission);
        lastPacketNs = LabClock.getTimeNs();
    }
}
