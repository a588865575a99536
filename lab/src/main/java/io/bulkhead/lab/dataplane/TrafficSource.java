package io.bulkhead.lab.dataplane;

import io.bulkhead.lab.dataplane.FlowRegistry.Traffic;
import io.bulkhead.lab.dataplane.replay.FlowHeaders;
import io.bulkhead.model.match.SampleFrame;
import io.bulkhead.softswitch.link.Fabric;
import io.bulkhead.softswitch.link.Wiring;
import io.bulkhead.softswitch.pipeline.CachedFrame;
import io.bulkhead.softswitch.pipeline.Frame;
import it.unimi.dsi.fastutil.HashCommon;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Sends the packets of the flows whose source is in one partition, in slots. Flows with the same source and
 * destination domains share a slot: they use the same switches and entries, so forwarding them together avoids cache misses.
 */
final class TrafficSource {
    private static final Logger LOG = LoggerFactory.getLogger(TrafficSource.class);
    private static final long SLOT_NS = 25_000_000;
    private static final long MIN_SLOT_GAP_NS = SLOT_NS / 2;
    private static final long REPORTED_LAG_NS = 250_000_000;

    /** One packet a second. */
    private static final int SLOT_COUNT = 40;

    /** Twenty packets a second. */
    private static final int SAMPLED_SLOT_COUNT = 2;

    /** A lone switch uses few slots, at the times of its hellos, since it costs a wake-up on every hop to use one. */
    private static final int SINGLE_SWITCH_SLOT_STRIDE = 4;

    private static final class Sender {
        final int flowIndex;
        final FlowHeaders headers;
        final CachedFrame frame;
        final int deliveredHash;

        /** The senders with the same period and phase. */
        final List<Sender> slot;

        int sequence;

        Sender(int flowIndex, FlowHeaders headers, SampleFrame sample, List<Sender> slot) {
            this.flowIndex = flowIndex;
            this.headers = headers;
            frame = new CachedFrame(sample.getSent());
            deliveredHash = FlowHeaders.hashFrame(ByteBuffer.wrap(sample.getDelivered()));
            this.slot = slot;
        }
    }

    private final Wiring wiring;
    private final Fabric fabric;
    private final Int2ObjectOpenHashMap<Sender> sendersByFlow = new Int2ObjectOpenHashMap<>();
    private final List<List<Sender>> slots = createSlots(SLOT_COUNT);
    private final List<List<Sender>> sampledSlots = createSlots(SAMPLED_SLOT_COUNT);
    private final int slotStride;
    private final int sampledSlotStride;
    private boolean isTicking;
    private boolean isSampleTicking;
    private long sentPacketCount;
    private long maxLagNs;

    TrafficSource(Wiring wiring, Fabric fabric, boolean isSingleSwitch) {
        slotStride = isSingleSwitch ? SINGLE_SWITCH_SLOT_STRIDE : 1;
        sampledSlotStride = isSingleSwitch ? SAMPLED_SLOT_COUNT : 1;
        this.wiring = wiring;
        this.fabric = fabric;
    }

    long getSentPacketCount() {
        return sentPacketCount;
    }

    /** A partition is also told of a flow whose source has moved to another. */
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
        long sourceDomain = wiring.getDomainOfSwitch(wiring.getSwitchOfEndpoint(headers.source()));
        int destinationDomain = wiring.getDomainOfSwitch(wiring.getSwitchOfEndpoint(headers.destination()));
        int stride = traffic.isSampled() ? sampledSlotStride : slotStride;
        List<Sender> slot = period.get(
                stride * Math.floorMod(HashCommon.mix(sourceDomain << 32 | destinationDomain), period.size() / stride));
        Sender sender =
                new Sender(traffic.flowIndex(), headers, headers.createSample(wiring.getNetwork(), false), slot);
        slot.add(sender);
        sendersByFlow.put(sender.flowIndex, sender);
        if (traffic.isSampled() && !isSampleTicking) {
            isSampleTicking = true;
            scheduleSampledSlot(getNextSlotNumber(stride));
        } else if (!traffic.isSampled() && !isTicking) {
            isTicking = true;
            scheduleSlot(getNextSlotNumber(stride));
        }
    }

    void stopTraffic() {
        if (!sendersByFlow.isEmpty() && maxLagNs > REPORTED_LAG_NS) {
            LOG.warn("The flows outside the sample fell up to {} ms behind their schedule", maxLagNs / 1_000_000);
        }
        sendersByFlow.clear();
        slots.forEach(List::clear);
        sampledSlots.forEach(List::clear);
    }

    /** The sample keeps its rate: after a pause of the thread, the missed slots are sent at their own times. */
    private void scheduleSampledSlot(long slotNumber) {
        fabric.schedule(slotNumber * SLOT_NS, () -> {
            sampledSlots.get(Math.floorMod(slotNumber, SAMPLED_SLOT_COUNT)).forEach(this::sendPacket);
            scheduleSampledSlot(slotNumber + sampledSlotStride);
        });
    }

    /** The other flows catch up gradually, since sending a backlog at once would delay the controllers' messages. */
    private void scheduleSlot(long slotNumber) {
        long dueNs = Math.max(slotNumber * SLOT_NS, LabClock.getTimeNs() + MIN_SLOT_GAP_NS);
        maxLagNs = Math.max(maxLagNs, dueNs - slotNumber * SLOT_NS);
        fabric.schedule(dueNs, () -> {
            slots.get(Math.floorMod(slotNumber, SLOT_COUNT)).forEach(this::sendPacket);
            scheduleSlot(slotNumber + slotStride);
        });
    }

    private static long getNextSlotNumber(int stride) {
        return (Math.floorDiv(LabClock.getTimeNs(), stride * SLOT_NS) + 1) * stride;
    }

    private void sendPacket(Sender sender) {
        Frame frame = sender.frame.createFrame();
        PacketTrace.attach(
                frame, sender.flowIndex, sender.sequence++, sender.headers, sender.deliveredHash, fabric.getTimeNs());
        sentPacketCount++;
        fabric.sendFromEndpoint(sender.headers.source(), frame);
    }

    private static List<List<Sender>> createSlots(int count) {
        return Stream.<List<Sender>>generate(ArrayList::new).limit(count).toList();
    }
}
