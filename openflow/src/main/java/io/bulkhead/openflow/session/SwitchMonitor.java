package io.bulkhead.openflow.session;

import io.bulkhead.model.BoundaryPort;
import io.bulkhead.openflow.DataPlane;
import io.bulkhead.openflow.DataPlane.HopCounter;
import io.bulkhead.openflow.pipeline.DesiredTables;
import io.bulkhead.openflow.pipeline.Frames;
import io.bulkhead.openflow.pipeline.SwitchLayout;
import io.bulkhead.openflow.wire.MeterStatistics;
import io.bulkhead.openflow.wire.PacketMessages;
import io.bulkhead.openflow.wire.PortState;
import io.bulkhead.openflow.wire.Wire;
import it.unimi.dsi.fastutil.ints.IntSet;
import java.util.ArrayList;
import java.util.List;
import java.util.OptionalLong;

/** Passes what one switch observes to the listener: port states, frames for the controller, and counters. */
final class SwitchMonitor {
    private final SwitchLayout layout;
    private final DesiredTables tables;
    private final DataPlane.Listener listener;
    private long counterXid = SwitchSession.NO_XID;
    private long counterRound;
    private List<HopCounter> counters = new ArrayList<>();

    /**
     * A probe counts once the switch has answered a later request. One that a broken connection lost would otherwise look
     * like a loss on its route.
     */
    private final List<Runnable> unconfirmedProbes = new ArrayList<>();

    /** How many of {@link #unconfirmedProbes} precede the outstanding counter request. */
    private int precedingProbeCount;

    SwitchMonitor(SwitchLayout layout, DesiredTables tables, DataPlane.Listener listener) {
        this.layout = layout;
        this.tables = tables;
        this.listener = listener;
    }

    /** Reports every port of the inventory. One that the switch lacks is down. */
    void reportPorts(IntSet upPorts) {
        for (int port : layout.getPorts()) {
            listener.onPortStatus(layout.getEntry().getNumber(), port, upPorts.contains(port));
        }
    }

    void reportPort(PortState port) {
        if (layout.getPorts().contains(port.number())) {
            listener.onPortStatus(layout.getEntry().getNumber(), port.number(), port.isUp());
        }
    }

    void reportFrame(byte[] packetIn) {
        byte[] frame = PacketMessages.getFrame(packetIn);
        OptionalLong nonce = Frames.decodeProbeNonce(frame);
        if (nonce.isPresent()) {
            listener.onProbe(nonce.getAsLong());
            return;
        }
        BoundaryPort port = layout.findBoundaryPortAt(PacketMessages.getInPort(packetIn));
        if (port != null) {
            Frames.decodeNeighbourMessage(frame)
                    .ifPresent(payload -> listener.onNeighbourMessage(port.getNumber(), payload));
        }
    }

    void recordProbe(int boundaryPort, int routeLabel) {
        Runnable counter = tables.findProbeCounter(boundaryPort, routeLabel);
        if (counter != null) {
            unconfirmedProbes.add(counter);
        }
    }

    void requestCounters(SwitchSession session, long round) {
        if (counterXid == SwitchSession.NO_XID && tables.hasCounters()) {
            counterXid = session.sendRequest(Requests.COUNTER_READ);
            counterRound = round;
            precedingProbeCount = unconfirmedProbes.size();
        }
    }

    void reportCounters(byte[] reply) {
        if (Wire.getXid(reply) != counterXid) {
            return;
        }
        List<Runnable> confirmedProbes = unconfirmedProbes.subList(0, precedingProbeCount);
        confirmedProbes.forEach(Runnable::run);
        confirmedProbes.clear();
        precedingProbeCount = 0;
        tables.collectCounters(new MeterStatistics(reply), counters);
        if (counters.size() > TableRead.MAX_ITEM_COUNT) {
            cancelCounterRead();
        } else if (Wire.isLastPart(reply)) {
            List<HopCounter> result = counters;
            cancelCounterRead();
            listener.onHopCounters(counterRound, result);
        }
    }

    /** Forgets what the switch may never have received. */
    void cancelRequests() {
        cancelCounterRead();
        unconfirmedProbes.clear();
    }

    private void cancelCounterRead() {
        counterXid = SwitchSession.NO_XID;
        counters = new ArrayList<>();
    }
}
