package io.bulkhead.lab.dataplane;

import io.bulkhead.lab.dataplane.FlowRegistry.Traffic;
import io.bulkhead.lab.dataplane.replay.FlowHeaders;
import io.bulkhead.softswitch.link.Fabric;
import io.bulkhead.softswitch.link.Wiring;
import io.bulkhead.softswitch.pipeline.Frame;
import it.unimi.dsi.fastutil.HashCommon;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;

/** Sends the packets of the flows whose source is in one partition. Each flow has its own phase within its period. */
final class TrafficSource {
    private static final long SLOT_NS = 1_000_000;
    private static final int PERIOD_MS = 1000;
    private static final int SAMPLED_PERIOD_MS = 50;

    private static final class Sender {
        final int flowIndex;
        final FlowHeaders headers;
        final byte[] frame;

        /** The senders with the same period and phase. */
        final List<Sender> slot;

        int sequence;

        Sender(int flowIndex, FlowHeaders headers, byte[] frame, List<Sender> slot) {
            this.flowIndex = flowIndex;
            this.headers = headers;
            this.frame = frame;
            this.slot = slot;
        }
    }

    private final Wiring wiring;
    private final Fabric fabric;
    private final Int2ObjectOpenHashMap<Sender> sendersByFlow = new Int2ObjectOpenHashMap<>();
    private final List<List<Sender>> slots = createSlots(PERIOD_MS);
    private final List<List<Sender>> sampledSlots = createSlots(SAMPLED_PERIOD_MS);
    private boolean isTicking;
    private long sentPacketCount;

    TrafficSource(Wiring wiring, Fabric fabric) {
        this.wiring = wiring;
        this.fabric = fabric;
    }

    long getSentPacketCount() {
        return sentPacketCount;
    }

    /** Every partition is told of every flow, since a flow's source may move from one to another. */
    void setTraffic(Traffic traffic) {
        Sender previous = sendersByFlow.remove(traffic.flowIndex());
        if (previous != null) {
            previous.slot.remove(previous);
        }
        FlowHeaders headers = traffic.headers();
        if (headers == null || !fabric.hasSwitch(wiring.getSwitchOfEndpoint(headers.source()))) {
            return;
        }
        List<List<Sender>> period = traffic.isSampled() ? sampledSlots : slots;
        List<Sender> slot = period.get(Math.floorMod(HashCommon.mix(traffic.flowIndex()), period.size()));
        Sender sender = new Sender(traffic.flowIndex(), headers, headers.createFrame(wiring.getNetwork()), slot);
        slot.add(sender);
        sendersByFlow.put(sender.flowIndex, sender);
        if (!isTicking) {
            isTicking = true;
            scheduleSlot(Math.floorDiv(LabClock.getTimeNs(), SLOT_NS) + 1);
        }
    }

    void stopTraffic() {
        sendersByFlow.clear();
        slots.forEach(List::clear);
        sampledSlots.forEach(List::clear);
    }

    private void scheduleSlot(long timeMs) {
        fabric.schedule(timeMs * SLOT_NS, () -> {
            slots.get(Math.floorMod(timeMs, PERIOD_MS)).forEach(this::sendPacket);
            sampledSlots.get(Math.floorMod(timeMs, SAMPLED_PERIOD_MS)).forEach(this::sendPacket);
            isTicking = !sendersByFlow.isEmpty();
            if (isTicking) {
                scheduleSlot(timeMs + 1);
            }
        });
    }

    private void sendPacket(Sender sender) {
        Frame frame = new Frame(sender.frame);
        PacketTrace.attach(frame, sender.flowIndex, sender.sequence++, sender.headers, fabric.getTimeNs());
        sentPacketCount++;
        fabric.sendFromEndpoint(sender.headers.source(), frame);
    }

    private static List<List<Sender>> createSlots(int count) {
        return Stream.<List<Sender>>generate(ArrayList::new).limit(count).toList();
    }
}
