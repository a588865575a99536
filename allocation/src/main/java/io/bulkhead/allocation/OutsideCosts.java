package io.bulkhead.allocation;

import io.bulkhead.protocol.CostAdvertisement;
import io.bulkhead.routing.Latency;
import java.util.BitSet;

/** The rest of the network as one virtual big switch, from which a region can tell that its own paths are a detour. */
public final class OutsideCosts {
    private OutsideCosts() {}

    /**
     * Returns the least latency between every two ports of {@code region}, over its siblings. It includes the links at both
     * ports, which have no latency in the region's inventory.
     */
    public static CostAdvertisement compute(TopologyView view, int region, BitSet avoidedDomains) {
        BitSet excludedDomains = (BitSet) avoidedDomains.clone();
        excludedDomains.set(region);
        TopologyView siblings = view.withoutTransit(excludedDomains);
        int[] exits = view.topology.exits[region];
        CostAdvertisement.Builder costs = CostAdvertisement.newBuilder();
        for (int exit : exits) {
            costs.addPorts(exit >> 1);
            for (int otherExit : exits) {
                costs.addPortLatenciesUs(Math.min(
                        Latency.UNREACHABLE, siblings.getDistancesUs(otherExit ^ 1)[siblings.getPortOffset(exit)]));
            }
        }
        return costs.build();
    }
}
