package io.bulkhead.controller.domain.verification;

import io.bulkhead.controller.domain.state.Interior;
import io.bulkhead.controller.domain.verification.PortCondition.Kind;
import io.bulkhead.model.AccessPort;
import io.bulkhead.model.BoundaryPort;
import io.bulkhead.model.InteriorLink;
import io.bulkhead.model.SwitchEntry;
import io.bulkhead.openflow.DataPlane;
import io.bulkhead.openflow.DataPlane.PortCounters;
import io.bulkhead.protocol.ChildBoundary;
import it.unimi.dsi.fastutil.ints.Int2ObjectLinkedOpenHashMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectLinkedOpenHashMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collection;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Keeps the {@link PortCondition} of every port of the domain: its outages, its speed, and the frames that it drops. */
public final class PortMonitor {
    private static final int ROUNDS_PER_READ = 10;

    private final Interior interior;
    private final DataPlane dataPlane;
    private final Long2ObjectMap<PortCondition> portsByKey = new Long2ObjectLinkedOpenHashMap<>();
    private final Int2ObjectMap<PortCondition> boundaryPorts = new Int2ObjectLinkedOpenHashMap<>();
    private final Int2ObjectMap<PortCondition> accessPorts = new Int2ObjectLinkedOpenHashMap<>();
    private final BitSet readSwitches = new BitSet();
    private List<PortCondition> faultyPorts = List.of();

    PortMonitor(Interior interior, DataPlane dataPlane) {
        this.interior = interior;
        this.dataPlane = dataPlane;
        for (InteriorLink link : interior.inventory.getLinksList()) {
            addPort(Kind.INTERIOR, link.getNumber(), link.getId(), link.getSwitchA(), link.getPortA()).lineRateKbps =
                    link.getCapacityKbps();
            addPort(Kind.INTERIOR, link.getNumber(), link.getId(), link.getSwitchB(), link.getPortB()).lineRateKbps =
                    link.getCapacityKbps();
        }
        for (BoundaryPort port : interior.inventory.getPortsList()) {
            boundaryPorts.put(
                    port.getNumber(),
                    addPort(
                            Kind.BOUNDARY,
                            port.getNumber(),
                            port.getLinkId(),
                            port.getSwitchNumber(),
                            port.getSwitchPort()));
        }
        for (AccessPort port : interior.inventory.getEndpointsList()) {
            if (findPort(port.getSwitchNumber(), port.getSwitchPort()) == null) {
                addPort(Kind.ACCESS, port.getNumber(), port.getId(), port.getSwitchNumber(), port.getSwitchPort());
            }
            accessPorts.put(port.getNumber(), getPort(port.getSwitchNumber(), port.getSwitchPort()));
        }
    }

    private PortCondition addPort(Kind kind, int number, String elementId, int switchNumber, int switchPort) {
        PortCondition port = new PortCondition(kind, number, elementId, switchNumber, switchPort);
        portsByKey.put(getKey(switchNumber, switchPort), port);
        return port;
    }

    static long getKey(int switchNumber, int switchPort) {
        return (long) switchNumber << Integer.SIZE | Integer.toUnsignedLong(switchPort);
    }

    @Nullable
    PortCondition findPort(int switchNumber, int switchPort) {
        return portsByKey.get(getKey(switchNumber, switchPort));
    }

    PortCondition getPort(int switchNumber, int switchPort) {
        return Objects.requireNonNull(findPort(switchNumber, switchPort));
    }

    Collection<PortCondition> getPorts() {
        return portsByKey.values();
    }

    Int2ObjectMap<PortCondition> getBoundaryPorts() {
        return boundaryPorts;
    }

    /** By endpoint. A port that several share has the number and the ID of the first. */
    Int2ObjectMap<PortCondition> getAccessPorts() {
        return accessPorts;
    }

    /** Returns those of the latest {@link #collectFaults}. */
    Collection<PortCondition> getFaultyPorts() {
        return faultyPorts;
    }

    /** Only the parent's inventory has the capacities of boundary links. */
    public void setLineRates(ChildBoundary boundary) {
        for (ChildBoundary.Port entry : boundary.getPortsList()) {
            PortCondition port = boundaryPorts.get(entry.getNumber());
            if (port != null) {
                port.lineRateKbps = entry.getLineRateKbps();
            }
        }
    }

    public void recordState(int switchNumber, int switchPort, boolean isUp, boolean isOutage, long speedKbps) {
        getPort(switchNumber, switchPort).recordState(isUp, isOutage, speedKbps);
    }

    /** For a switch that is ahead of the log. It must precede the switch's first reading. */
    public void discardDrops(int switchNumber) {
        portsByKey.values().stream()
                .filter(port -> port.switchNumber == switchNumber)
                .forEach(PortCondition::discardDrops);
    }

    /** Reads the counters of the switches whose turn it is, and of those that have never been read. */
    void startRound(long round) {
        portsByKey.values().forEach(port -> port.startRound(round));
        for (SwitchEntry entry : interior.inventory.getSwitchesList()) {
            int number = entry.getNumber();
            if (interior.network.isSwitchReady(number)
                    && (!readSwitches.get(number) || (round + number) % ROUNDS_PER_READ == 0)) {
                readSwitches.set(number);
                dataPlane.readPortCounters(number, readings -> recordCounters(number, readings));
            }
        }
    }

    private void recordCounters(int switchNumber, List<PortCounters> readings) {
        for (PortCounters reading : readings) {
            PortCondition port = findPort(switchNumber, reading.port());
            if (port != null) {
                port.recordCounters(reading);
            }
        }
    }

    void collectFaults() {
        faultyPorts = new ArrayList<>(0);
        for (PortCondition port : portsByKey.values()) {
            if (port.hasFault()) {
                faultyPorts.add(port);
            }
        }
    }
}
