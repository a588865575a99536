package io.bulkhead.openflow.session;

import io.bulkhead.model.BoundaryPort;
import io.bulkhead.openflow.DataPlane;
import io.bulkhead.openflow.DataPlane.PortCounters;
import io.bulkhead.openflow.RuleId.HopId;
import io.bulkhead.openflow.pipeline.Frames;
import io.bulkhead.openflow.pipeline.SwitchLayout;
import io.bulkhead.openflow.wire.PacketMessages;
import io.bulkhead.openflow.wire.PortStatistics;
import io.bulkhead.openflow.wire.Wire;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.ints.IntOpenHashSet;
import it.unimi.dsi.fastutil.ints.IntSet;
import java.util.ArrayList;
import java.util.List;
import java.util.OptionalLong;
import java.util.function.Consumer;

/** Passes what one switch observes to the listener: port states, and frames for the controller. */
final class SwitchMonitor {
    private final SwitchLayout layout;
    private final DataPlane.Listener listener;
    private final Consumer<HopId> onProbe;
    private final IntSet unconfirmedDownPorts = new IntOpenHashSet();

    private final IntSet downPorts = new IntOpenHashSet();

    /** By port. Linking the first lambda takes milliseconds, which a failure must not wait for. */
    private final Int2ObjectMap<Consumer<byte[]>> echoHandlers = new Int2ObjectOpenHashMap<>();

    SwitchMonitor(SwitchLayout layout, DataPlane.Listener listener, Consumer<HopId> onProbe) {
        this.layout = layout;
        this.listener = listener;
        for (int port : layout.getPorts()) {
            echoHandlers.put(port, reply -> confirmDownPort(port));
        }
        this.onProbe = onProbe;
    }

    /** Reports every port of the inventory. One that the switch lacks is down. */
    void reportPorts(SwitchSession session, IntSet upPorts) {
        for (int port : layout.getPorts()) {
            reportPort(session, port, upPorts.contains(port));
        }
    }

    /**
     * A stalled connection or process can deliver a loss of signal long after its repair. So a loss is reported only if no
     * repair has arrived before the reply to an echo request.
     */
    void reportPort(SwitchSession session, int number, boolean isUp) {
        if (!layout.getPorts().contains(number)) {
            return;
        }
        if (isUp) {
            unconfirmedDownPorts.remove(number);
            reportStatus(number, true);
        } else if (downPorts.contains(number)) {
            reportStatus(number, false);
        } else {
            unconfirmedDownPorts.add(number);
            if (!session.sendQuery(Requests.ECHO, echoHandlers.get(number))) {
                confirmDownPort(number);
            }
        }
    }

    boolean hasDownPort() {
        return !downPorts.isEmpty();
    }

    private void reportStatus(int port, boolean isUp) {
        if (isUp) {
            downPorts.remove(port);
        } else {
            downPorts.add(port);
        }
        listener.onPortStatus(layout.getEntry().getNumber(), port, isUp);
    }

    private void confirmDownPort(int number) {
        if (unconfirmedDownPorts.remove(number)) {
            reportStatus(number, false);
        }
    }

    void readPortCounters(SwitchSession session, Consumer<List<PortCounters>> onRead) {
        List<PortCounters> counters = new ArrayList<>();
        session.sendQuery(Requests.PORT_COUNTER_READ, reply -> {
            if (Wire.getType(reply) == Wire.MULTIPART_REPLY && counters.size() <= TableRead.MAX_ITEM_COUNT) {
                PortStatistics.readCounters(reply, counters::add);
                if (Wire.isLastPart(reply)) {
                    onRead.accept(counters);
                }
            }
        });
    }

    void reportFrame(byte[] packetIn) {
        byte[] frame = PacketMessages.getFrame(packetIn);
        OptionalLong nonce = Frames.decodeProbeNonce(frame);
        if (nonce.isPresent()) {
            if (Frames.isLinkToken(frame)) {
                listener.onLinkToken(
                        layout.getEntry().getNumber(), PacketMessages.getInPort(packetIn), nonce.getAsLong());
            } else {
                Frames.decodeLastHop(frame).ifPresent(onProbe);
                listener.onProbe(nonce.getAsLong());
            }
            return;
        }
        BoundaryPort port = layout.findBoundaryPortAt(PacketMessages.getInPort(packetIn));
        if (port != null) {
            Frames.decodeNeighbourMessage(frame)
                    .ifPresent(payload -> listener.onNeighbourMessage(port.getNumber(), payload));
        }
    }
}
