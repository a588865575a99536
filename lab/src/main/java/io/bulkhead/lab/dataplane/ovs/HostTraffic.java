package io.bulkhead.lab.dataplane.ovs;

import io.bulkhead.lab.dataplane.FlowRegistry.Traffic;
import io.bulkhead.lab.dataplane.LabClock;
import io.bulkhead.lab.dataplane.replay.FlowHeaders;
import io.bulkhead.model.match.SampleFrame;
import io.bulkhead.model.network.Network;
import it.unimi.dsi.fastutil.HashCommon;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.concurrent.locks.LockSupport;

/** Sends each flow's packets from its source host's interface. Thread-safe. */
final class HostTraffic implements AutoCloseable {
    record SentPacket(int flowIndex, FlowHeaders headers, int deliveredHash, long sentNs) {}

    private static final long PERIOD_NS = 1_000_000_000;
    private static final long SAMPLED_PERIOD_NS = 50_000_000;
    private static final long PAUSE_NS = 500_000;

    /** After a stall, missed packets are made up gradually, so that they do not queue in the switches. */
    private static final int MAX_BURST_PACKET_COUNT = 64;

    private record Host(PacketSocket socket, int interfaceIndex) {}

    private static final class Sender {
        final int flowIndex;
        final FlowHeaders headers;
        final byte[] frame;
        final int deliveredHash;
        final long periodNs;
        long dueNs;
        boolean isCancelled;

        Sender(Traffic traffic, FlowHeaders headers, SampleFrame sample) {
            flowIndex = traffic.flowIndex();
            this.headers = headers;
            frame = sample.getSent().clone();
            deliveredHash = FlowHeaders.hashFrame(ByteBuffer.wrap(sample.getDelivered()));
            periodNs = traffic.isSampled() ? SAMPLED_PERIOD_NS : PERIOD_NS;
            dueNs = LabClock.getTimeNs() + Math.floorMod(HashCommon.mix((long) flowIndex), periodNs);
        }
    }

    private final Network network;
    private final List<Host> hosts = new ArrayList<>();
    private final Map<Integer, Sender> sendersByFlow = new HashMap<>();
    private final Queue<Sender> schedule = new PriorityQueue<>(Comparator.comparingLong(sender -> sender.dueNs));

    /** Indexed by {@link PacketTag} number. */
    private final List<SentPacket> sentPackets = new ArrayList<>();

    private final RepeatingTask task;

    HostTraffic(OvsTopology topology) throws IOException {
        network = topology.getWiring().getNetwork();
        for (int index = 0; index < network.endpoints().size(); index++) {
            NetworkNamespace namespace = topology.getHostNamespace(index);
            hosts.add(new Host(
                    PacketSocket.openSender(namespace), namespace.getInterfaceIndex(OvsTopology.HOST_INTERFACE)));
        }
        task = RepeatingTask.start("ovs-traffic", () -> {
            sendDuePackets();
            LockSupport.parkNanos(PAUSE_NS);
        });
    }

    synchronized void setTraffic(Traffic traffic) {
        Sender previous = sendersByFlow.remove(traffic.flowIndex());
        if (previous != null) {
            previous.isCancelled = true;
        }
        FlowHeaders headers = traffic.headers();
        if (headers != null) {
            Sender sender = new Sender(traffic, headers, headers.createSample(network, false));
            sendersByFlow.put(sender.flowIndex, sender);
            schedule.add(sender);
        }
    }

    /** Stops all flows, and returns every packet that was sent. */
    List<SentPacket> stopSending() throws IOException {
        task.stop();
        task.checkFailure();
        return sentPackets;
    }

    @Override
    public void close() {
        task.stop();
        Closer.closeConcurrently(hosts, host -> host.socket().close());
    }

    private synchronized void sendDuePackets() {
        for (int count = 0; count < MAX_BURST_PACKET_COUNT && isPacketDue(); count++) {
            Sender sender = schedule.remove();
            if (!sender.isCancelled) {
                Host host = hosts.get(sender.headers.source());
                PacketTag.writeNumber(sender.frame, sentPackets.size());
                sentPackets.add(
                        new SentPacket(sender.flowIndex, sender.headers, sender.deliveredHash, LabClock.getTimeNs()));
                host.socket().sendFrame(host.interfaceIndex(), sender.frame);
                sender.dueNs += sender.periodNs;
                schedule.add(sender);
            }
        }
    }

    private boolean isPacketDue() {
        return !schedule.isEmpty() && schedule.element().dueNs <= LabClock.getTimeNs();
    }
}
