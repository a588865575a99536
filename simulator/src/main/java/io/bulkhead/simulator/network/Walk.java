package io.bulkhead.simulator.network;

import java.util.List;
import java.util.stream.Stream;

/**
 * Where the tables send a packet, whether or not the links are up.
 *
 * @param version the cookie of the ingress entry, or the tunnel ID that it gives this copy
 * @param isDuplicate whether it is its flow's second path, and carries every packet too
 * @param isComplete whether it ends, without labels, at the destination's access port
 * @param loadedWireCount the number of wires before the first meter that admits next to nothing
 * @param isThrottled whether it has such a meter, in its last switch too
 */
public record Walk(
        long version,
        boolean isDuplicate,
        SwitchNode ingress,
        List<Wire> wires,
        boolean isComplete,
        int loadedWireCount,
        boolean isThrottled) {
    /** Returns whether the tables and the meters let the flow's traffic through. */
    public boolean isOpen() {
        return isComplete && !isThrottled;
    }

    public List<String> listDomains() {
        return Stream.concat(Stream.of(ingress), wires.stream().map(Wire::to))
                .map(SwitchNode::getDomain)
                .distinct()
                .toList();
    }

    public boolean hasLoop() {
        return wires.stream().distinct().count() < wires.size();
    }

    public boolean crossesCompromisedDomain() {
        return ingress.wasCompromised()
                || wires.stream().anyMatch(wire -> wire.to().wasCompromised());
    }

    public boolean crosses(SwitchNode node) {
        for (Wire wire : wires) {
            if (wire.to().equals(node)) {
                return true;
            }
        }
        return ingress.equals(node);
    }

    @Override
    public String toString() {
        return "version %x %s%s".formatted(version, wires, isOpen() ? "" : isComplete ? " (shut)" : " (incomplete)");
    }
}
