package io.bulkhead.controller.domain;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import io.bulkhead.model.BoundaryPort;
import io.bulkhead.model.DomainInventory;
import io.bulkhead.openflow.DataPlane;
import io.bulkhead.protocol.ChildBoundary;
import io.bulkhead.routing.Leg;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import java.util.Objects;

/**
 * The reservations that leave by each boundary port. The parent may have freed a stale path's capacity, so this domain
 * closes a port that stale paths overbook. It stays closed until they end, since the parent would offer the same path again.
 */
final class PortLoads {
    private static final class Load {
        /** 0 until a Welcome has it. */
        long capacityKbps;

        long reservedKbps;
        int stalePathCount;
        boolean staysClosed;
    }

    private final NetworkState network;
    private final Multiset<Integer> staleLabels = HashMultiset.create();
    private final Int2ObjectMap<Load> loads = new Int2ObjectOpenHashMap<>();

    PortLoads(DomainInventory inventory, NetworkState network) {
        this.network = network;
        for (BoundaryPort port : inventory.getPortsList()) {
            loads.put(port.getNumber(), new Load());
        }
    }

    void setCapacities(ChildBoundary boundary) {
        for (ChildBoundary.Port port : boundary.getPortsList()) {
            Load load = loads.get(port.getNumber());
            if (load != null) {
                load.capacityKbps = port.getCapacityKbps();
                reviewPort(port.getNumber(), load);
            }
        }
    }

    void changeLoad(Leg leg, long changeKbps) {
        if (leg.hasExitPort()) {
            Load load = getLoad(leg.getExitPort());
            load.reservedKbps += changeKbps;
            if (load.stalePathCount > 0) {
                reviewPort(leg.getExitPort(), load);
            }
        }
    }

    /** Follows the path's {@link #changeLoad}. */
    void addStalePath(Leg leg, int routeLabel) {
        if (leg.hasExitPort()) {
            Load load = getLoad(leg.getExitPort());
            load.stalePathCount++;
            // An earlier release stored no label, so its reuse could not be noticed.
            load.staysClosed |= routeLabel == DataPlane.NO_LABEL;
            staleLabels.add(routeLabel);
            reviewPort(leg.getExitPort(), load);
        }
    }

    void removeStalePath(Leg leg, int routeLabel) {
        if (leg.hasExitPort()) {
            Load load = getLoad(leg.getExitPort());
            load.stalePathCount--;
            staleLabels.remove(routeLabel);
            reviewPort(leg.getExitPort(), load);
        }
    }

    boolean hasStalePaths(int port) {
        return getLoad(port).stalePathCount > 0;
    }

    /** Returns whether a silent switch may still send packets with {@code routeLabel}. */
    boolean isStaleLabel(int routeLabel) {
        return !staleLabels.isEmpty() && staleLabels.contains(routeLabel);
    }

    private Load getLoad(int port) {
        return Objects.requireNonNull(loads.get(port));
    }

    private void reviewPort(int port, Load load) {
        boolean hasStalePaths = load.stalePathCount > 0;
        load.staysClosed =
                hasStalePaths && (load.staysClosed || (load.capacityKbps > 0 && load.reservedKbps > load.capacityKbps));
        network.setPortClosed(port, load.staysClosed || (hasStalePaths && load.capacityKbps == 0));
    }
}
