package io.bulkhead.simulator.network;

import java.util.List;

/**
 * Where the tables send a packet, whether or not the links are up.
 *
 * @param version the cookie of the ingress entry
 * @param isComplete whether it ends, without labels, at the destination's access port
 * @param loadedWireCount the number of wires before the first meter that admits next to nothing
 */
public record Walk(long version, SwitchNode ingress, List<Wire> wires, boolean isComplete, int loadedWireCount) {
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
        return "version %x %s%s".formatted(version, wires, isComplete ? "" : " (incomplete)");
    }
}
