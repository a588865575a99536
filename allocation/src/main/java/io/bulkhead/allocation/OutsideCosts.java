package io.bulkhead.allocation;

import io.bulkhead.protocol.CostAdvertisement;
import io.bulkhead.routing.Latency;
import java.util.BitSet;

/** The rest of the network as one virtual big switch, from which a region can tell that its own paths are a detour. */
public final class OutsideCosts {
    private OutsideCosts() {}

    /** Returns the least latency between the far ends of every two ports of {@code region}, over its siblings. */
    public static CostAdvertisement compute(TopologyView view, int region, BitSet avoidedDomains) {
        BitSet barredDomains = (BitSet) avoidedDomains.clone();
        barredDomains.set(region);
        TopologyView siblings = view.withoutTransit(barredDomains);
        int[] exits = view.topology.exits[region];
        CostAdvertisement.Builder costs = CostAdvertisement.newBuilder();
        for (int exit : exits) {
            costs.addPorts(exit >> 1);
            for (int otherExit : exits) {
                int distanceUs = siblings.getDistancesUs(otherExit ^ 1)[exit];
                costs.addPortLatenciesUs(
                        distanceUs >= Latency.UNREACHABLE
                                ? Latency.UNREACHABLE
                                : distanceUs
                                        - view.topology.getLatencyUs(exit)
                                        - view.topology.getLatencyUs(otherExit));
            }
        }
        return costs.build();
    }
}
