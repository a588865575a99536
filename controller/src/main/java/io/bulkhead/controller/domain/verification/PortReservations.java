package io.bulkhead.controller.domain.verification;

import com.google.common.collect.Iterables;
import io.bulkhead.controller.domain.ingress.FlowPath;
import io.bulkhead.controller.domain.ingress.IngressFlow;
import io.bulkhead.controller.domain.ingress.IngressTable;
import io.bulkhead.controller.domain.state.DomainContext;
import io.bulkhead.controller.domain.transit.HopTable;
import io.bulkhead.openflow.DataPlane.FlowMatch;
import it.unimi.dsi.fastutil.ints.Int2LongMap;
import it.unimi.dsi.fastutil.ints.Int2LongOpenHashMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import java.util.HashSet;
import java.util.Set;

/** Sums the bandwidth that each port must carry, for the comparison with its speed. */
final class PortReservations {
    private PortReservations() {}

    static void updatePorts(DomainContext context, HopTable hops, IngressTable flows) {
        for (LinkDirection direction : context.linkVerifier.getDirections()) {
            direction.sender.outbound.reservedKbps = context.interior.getReservedKbps(direction.directedLink);
            direction.receiver.inbound.reservedKbps = direction.sender.outbound.reservedKbps;
        }
        Int2ObjectMap<PortCondition> boundaryPorts = context.linkVerifier.ports.getBoundaryPorts();
        Int2ObjectMap<PortCondition> accessPorts = context.linkVerifier.ports.getAccessPorts();
        if (!Iterables.any(
                Iterables.concat(boundaryPorts.values(), accessPorts.values()), PortCondition::mayLimitFlows)) {
            return;
        }
        for (PortCondition port : boundaryPorts.values()) {
            port.inbound.reservedKbps = 0;
            port.outbound.reservedKbps = context.interior.portLoads.getReservedKbps(port.number);
        }
        for (PortCondition port : accessPorts.values()) {
            port.inbound.reservedKbps = 0;
            port.outbound.reservedKbps = 0;
        }
        Int2LongMap widestHopsKbps = new Int2LongOpenHashMap();
        for (HopTable.InstalledHop hop : hops.getHops()) {
            boundaryPorts.get(hop.entryPort).inbound.reservedKbps += hop.getReservedKbps();
            if (!hop.getLeg().hasExitPort()) {
                accessPorts.get(hop.getEndpoint()).outbound.reservedKbps +=
                        hop.getReservedKbps() + Math.min(hop.getDuplicatedKbps(), hop.getReservedKbps());
                widestHopsKbps.mergeLong(accessPorts.get(hop.getEndpoint()).number, hop.getReservedKbps(), Math::max);
            }
        }
        // A flow's standby has a hop too, and only its source knows which. So this is a lower bound, in which only
        // the paths of one_plus_one flows count in full.
        for (PortCondition port : Set.copyOf(accessPorts.values())) {
            port.outbound.reservedKbps = Math.max(port.outbound.reservedKbps / 2, widestHopsKbps.get(port.number));
        }
        // The flows of one stream, in either form, share the packets that the source sends.
        Set<FlowMatch> countedMatches = new HashSet<>();
        for (IngressFlow flow : flows.getFlows()) {
            int bandwidthKbps = flow.paths.isEmpty() ? 0 : flow.paths.get(0).bandwidthKbps;
            if (bandwidthKbps > 0 && countedMatches.add(flow.getSharedMatch())) {
                accessPorts.get(flow.source.getNumber()).inbound.reservedKbps += bandwidthKbps;
            }
            for (FlowPath path : flow.listActivePaths()) {
                if (flow.destination != null && path.route == null) {
                    accessPorts.get(flow.destination.getNumber()).outbound.reservedKbps += bandwidthKbps;
                }
            }
        }
    }
}
