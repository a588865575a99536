package io.bulkhead.controller.domain.verification;

import io.bulkhead.model.BoundaryPort;
import io.bulkhead.model.DomainInventory;
import io.bulkhead.model.InteriorLink;
import io.bulkhead.openflow.DataPlane.PortCounters;
import io.bulkhead.protocol.CounterRequest;
import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Finds the links whose queues may hold a backlog, which OpenFlow does not show. A link transmits for as long as any frame
 * waits. So if it was idle at some time between two readings, all frames from before the first have left it.
 */
final class PortUtilization {

    /** Far enough below 1 for frames that a counter lacks, and for a shaper that is slower than the link's capacity. */
    private static final double MIN_BUSY_UTILIZATION = 0.6;

    /** The preamble, the frame check sequence and the interframe gap, which a link may also have to transmit. */
    private static final int FRAME_OVERHEAD_BYTES = 24;

    /** Several full-size frames on a link of 1 Mbit/s. */
    private static final long MIN_INTERVAL_NS = 50_000_000;

    private static final class Port {
        /** 0 while it is unknown. */
        long capacityKbps;

        @Nullable
        PortCounters reference;

        boolean isBusy;

        void addReading(PortCounters reading) {
            if (reference == null || reading.ageNs() < reference.ageNs()) {
                reference = reading;
            } else if (reading.ageNs() - reference.ageNs() >= MIN_INTERVAL_NS) {
                long byteCount = reading.sentByteCount()
                        - reference.sentByteCount()
                        + FRAME_OVERHEAD_BYTES * (reading.sentCount() - reference.sentCount());
                double rateKbps = byteCount * 8e6 / (reading.ageNs() - reference.ageNs());
                isBusy = capacityKbps > 0 && rateKbps >= MIN_BUSY_UTILIZATION * capacityKbps;
                reference = reading;
            }
        }
    }

    private final List<BoundaryPort> boundaryPorts;
    private final Long2ObjectMap<Port> portsByKey = new Long2ObjectOpenHashMap<>();

    PortUtilization(DomainInventory inventory) {
        boundaryPorts = inventory.getPortsList();
        for (InteriorLink link : inventory.getLinksList()) {
            setCapacity(link.getSwitchA(), link.getPortA(), link.getCapacityKbps());
            setCapacity(link.getSwitchB(), link.getPortB(), link.getCapacityKbps());
        }
    }

    private void setCapacity(int switchNumber, int switchPort, long capacityKbps) {
        portsByKey.computeIfAbsent(PortMonitor.getKey(switchNumber, switchPort), unused -> new Port()).capacityKbps =
                capacityKbps;
    }

    /** Only the parent's inventory has the capacities of boundary links. */
    void setBoundaryCapacities(CounterRequest request) {
        for (BoundaryPort port : boundaryPorts) {
            int index = request.getExitPortsList().indexOf(port.getNumber());
            if (index >= 0 && index < request.getExitCapacitiesKbpsCount()) {
                setCapacity(port.getSwitchNumber(), port.getSwitchPort(), request.getExitCapacitiesKbps(index));
            }
        }
    }

    /** Returns whether one of the switch's links may never have been idle since the previous reading. */
    boolean addReadings(int switchNumber, List<PortCounters> readings) {
        boolean isBusy = false;
        for (PortCounters reading : readings) {
            Port port = portsByKey.get(PortMonitor.getKey(switchNumber, reading.port()));
            if (port != null) {
                port.addReading(reading);
                isBusy |= port.isBusy;
            }
        }
        return isBusy;
    }
}
