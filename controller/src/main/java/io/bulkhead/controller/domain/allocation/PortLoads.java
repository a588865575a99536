package io.bulkhead.controller.domain.allocation;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import com.google.common.primitives.Longs;
import io.bulkhead.controller.domain.state.NetworkState;
import io.bulkhead.model.BoundaryPort;
import io.bulkhead.model.DomainInventory;
import io.bulkhead.openflow.DataPlane;
import io.bulkhead.protocol.ChildBoundary;
import io.bulkhead.protocol.LegRequest;
import io.bulkhead.protocol.SideRequest;
import io.bulkhead.routing.Credits;
import io.bulkhead.routing.FullSwitches;
import io.bulkhead.routing.InteriorGraph;
import io.bulkhead.routing.Leg;
import io.bulkhead.routing.LegOffer;
import io.bulkhead.routing.Reservation;
import io.bulkhead.routing.Terminal;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * The reservations that leave by each boundary port. The parent may have freed a stale path's capacity, so this domain
 * denies a hold that does not fit beside the stale paths, and closes a port while they overbook it.
 */
public final class PortLoads {
    /** For a stale path that was only discarded from an old log. Its route may be valid, so its label is not stale. */
    public static final int DISCARDED_LABEL = -2;

    private static final class Load {
        /** 0 until a Welcome has it. */
        long capacityKbps;

        long reservedKbps;
        int stalePathCount;

        /** An earlier release stored no label for them, so its reuse could not be noticed. */
        int unlabeledPathCount;

        /** The least bandwidth that has been denied since the last {@link #takeResolvedShortage}, or 0. */
        long deniedKbps;

        /** The excess over the capacity of moves that were admitted with a credit for their old paths. */
        long creditedKbps;

        boolean canAdmit(long bandwidthKbps) {
            return stalePathCount == 0 || reservedKbps + bandwidthKbps <= capacityKbps;
        }
    }

    private final NetworkState network;
    private final Multiset<Integer> staleLabels = HashMultiset.create();
    private final Int2ObjectMap<Load> loads = new Int2ObjectOpenHashMap<>();

    public PortLoads(DomainInventory inventory, NetworkState network) {
        this.network = network;
        for (BoundaryPort port : inventory.getPortsList()) {
            loads.put(port.getNumber(), new Load());
        }
    }

    public void setCapacities(ChildBoundary boundary) {
        for (ChildBoundary.Port port : boundary.getPortsList()) {
            Load load = loads.get(port.getNumber());
            if (load != null) {
                load.capacityKbps = port.getCapacityKbps();
                reviewPort(port.getNumber(), load);
            }
        }
    }

    public void changeLoad(Leg leg, long changeKbps) {
        if (leg.hasExitPort()) {
            getLoad(leg.getExitPort()).reservedKbps += changeKbps;
        }
    }

    /** Must follow a whole Commands, within which a flow counts with both its hold and its hop or path. */
    public void reviewPorts() {
        if (!staleLabels.isEmpty()) {
            loads.forEach((port, load) -> reviewPort(port, load));
        }
    }

    /** Returns the rejection of a request with a port that lacks its bandwidth beside the stale paths, or null. */
    @Nullable
    LegOffer checkRequest(InteriorGraph graph, LegRequest request, int bandwidthKbps, Credits credits) {
        for (SideRequest side : staleLabels.isEmpty() ? List.<SideRequest>of() : request.getSidesList()) {
            for (int index = 0; index < side.getTerminalsCount(); index++) {
                int terminal = side.getTerminals(index);
                boolean isExit = index % 2 == 1;
                if (!Terminal.isEndpoint(terminal)
                        && (isExit || request.getBidirectional())
                        && !admitBandwidth(
                                Terminal.getNumber(terminal),
                                Integer.toUnsignedLong(bandwidthKbps),
                                isExit ? credits.forward() : credits.reverse())) {
                    return FullSwitches.excludePort(graph, request, Terminal.getNumber(terminal), isExit);
                }
            }
        }
        return null;
    }

    private boolean admitBandwidth(int port, long bandwidthKbps, List<Reservation> credits) {
        Load load = loads.get(port);
        if (load == null || load.capacityKbps == 0 || load.stalePathCount == 0) {
            return true;
        }
        long creditKbps = credits.stream()
                .filter(credit -> credit.leg().hasExitPort() && credit.leg().getExitPort() == port)
                .mapToLong(Reservation::bandwidthKbps)
                .sum();
        if (load.canAdmit(Math.max(0, bandwidthKbps - creditKbps))) {
            load.creditedKbps = Math.max(load.creditedKbps, load.reservedKbps + bandwidthKbps - load.capacityKbps);
            return true;
        }
        long neededKbps = Math.max(1, bandwidthKbps - creditKbps);
        load.deniedKbps = load.deniedKbps == 0 ? neededKbps : Math.min(load.deniedKbps, neededKbps);
        return false;
    }

    /** Returns, once, whether a request that was denied may now be admitted. */
    boolean takeResolvedShortage() {
        boolean isResolved = false;
        for (Load load : loads.values()) {
            if (load.deniedKbps > 0 && load.canAdmit(load.deniedKbps)) {
                load.deniedKbps = 0;
                isResolved = true;
            }
        }
        return isResolved;
    }

    /** Follows the path's {@link #changeLoad}. */
    public void addStalePath(Leg leg, int routeLabel) {
        if (leg.hasExitPort()) {
            Load load = getLoad(leg.getExitPort());
            load.stalePathCount++;
            load.unlabeledPathCount += routeLabel == DataPlane.NO_LABEL ? 1 : 0;
            staleLabels.add(routeLabel);
            reviewPort(leg.getExitPort(), load);
        }
    }

    public void removeStalePath(Leg leg, int routeLabel) {
        if (leg.hasExitPort()) {
            Load load = getLoad(leg.getExitPort());
            load.stalePathCount--;
            load.unlabeledPathCount -= routeLabel == DataPlane.NO_LABEL ? 1 : 0;
            staleLabels.remove(routeLabel);
            reviewPort(leg.getExitPort(), load);
        }
    }

    /** Returns whether the exit port of {@code leg} lacks the capacity for its reservations beside the stale paths. */
    public boolean isOverbooked(Leg leg) {
        return !staleLabels.isEmpty()
                && leg.hasExitPort()
                && !getLoad(leg.getExitPort()).canAdmit(0);
    }

    public long getReservedKbps(int port) {
        return getLoad(port).reservedKbps;
    }

    public boolean hasStalePaths(int port) {
        return getLoad(port).stalePathCount > 0;
    }

    /** Returns whether a silent switch may still send packets with {@code routeLabel}. */
    public boolean isStaleLabel(int routeLabel) {
        return !staleLabels.isEmpty() && staleLabels.contains(routeLabel);
    }

    private Load getLoad(int port) {
        return Objects.requireNonNull(loads.get(port));
    }

    private void reviewPort(int port, Load load) {
        load.creditedKbps = Longs.constrainToRange(load.reservedKbps - load.capacityKbps, 0, load.creditedKbps);
        network.setPortClosed(port, load.unlabeledPathCount > 0 || !load.canAdmit(-load.creditedKbps));
    }
}
