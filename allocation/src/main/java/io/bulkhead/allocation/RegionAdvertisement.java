package io.bulkhead.allocation;

import io.bulkhead.model.EndpointEntry;
import io.bulkhead.protocol.AccessCosts;
import io.bulkhead.protocol.CostAdvertisement;
import io.bulkhead.routing.BoundaryTopology;
import io.bulkhead.routing.Latency;
import io.bulkhead.routing.Terminal;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;

/** Reduces a region to its virtual big switch. */
public final class RegionAdvertisement {
    private final TopologyView view;
    private final BoundaryTopology topology;

    /** By port index of the region, and then by directed link: the least latency from that port to the link's far end. */
    private final int[][] linkDistancesUs;

    private final CostAdvertisement.Builder advertisement = CostAdvertisement.newBuilder();

    private RegionAdvertisement(TopologyView view) {
        this.view = view;
        topology = view.topology;
        linkDistancesUs = new int[topology.exits[topology.getOutsideDomain()].length][];
    }

    /** {@code excludedDomains} carry no transit. The result never has a latency that the group above would reject. */
    public static CostAdvertisement compute(TopologyView view, BitSet excludedDomains) {
        CostAdvertisement.Builder costs = computeCosts(view, excludedDomains);
        TopologyView silentView = view.findViewWithSilentSwitches();
        return (silentView == null ? costs : costs.setWithSilentSwitches(computeCosts(silentView, excludedDomains)))
                .build();
    }

    private static CostAdvertisement.Builder computeCosts(TopologyView view, BitSet excludedDomains) {
        RegionAdvertisement builder = new RegionAdvertisement(view);
        builder.addPortCosts(excludedDomains);
        builder.addAccessCosts();
        boolean omitsDomains = !excludedDomains.isEmpty()
                || view.topology.getInventory().getDomainsList().stream()
                        .anyMatch(child -> !view.isFullyAvailable(child.getNumber()));
        return builder.advertisement.setOmitsDomains(omitsDomains);
    }

    /** Returns the terminals of a region's ports, by the port indexes of its outside domain. */
    static int[] listPortTerminals(BoundaryTopology topology) {
        return Arrays.stream(topology.exits[topology.getOutsideDomain()])
                .map(link -> Terminal.ofPort(link >> 1))
                .toArray();
    }

    private void addPortCosts(BitSet excludedDomains) {
        int outside = topology.getOutsideDomain();
        int[] entries = topology.exits[outside];
        for (int row = 0; row < entries.length; row++) {
            advertisement.addPorts(entries[row] >> 1);
            linkDistancesUs[row] = view.computeDistancesUs(entries[row], excludedDomains);
            for (int column = 0; column < entries.length; column++) {
                advertisement.addPortLatenciesUs(Math.max(
                        linkDistancesUs[row][entries[column] ^ 1], topology.getLightLatencyUs(outside, row, column)));
            }
        }
    }

    /** Adds one row for each row of each available child. */
    private void addAccessCosts() {
        AccessCosts.Builder[][] rowsByChild = new AccessCosts.Builder[topology.getDomainCount()][];
        List<AccessCosts.Builder> rows = new ArrayList<>();
        for (EndpointEntry endpoint : topology.getInventory().getEndpointsList()) {
            int child = endpoint.getDomain();
            if (!view.isAvailable(child)) {
                continue;
            }
            DomainCosts costs = view.getCosts(child);
            if (rowsByChild[child] == null) {
                rowsByChild[child] = new AccessCosts.Builder[costs.accesses.length];
            }
            int rowIndex = costs.accessIndexes[topology.getEndpointIndex(endpoint.getNumber())];
            if (rowsByChild[child][rowIndex] == null) {
                rowsByChild[child][rowIndex] = createRow(topology.exits[child], costs.accesses[rowIndex].latenciesUs());
                rows.add(rowsByChild[child][rowIndex]);
            }
            rowsByChild[child][rowIndex].addEndpoints(endpoint.getNumber());
        }
        rows.forEach(advertisement::addAccessCosts);
    }

    private AccessCosts.Builder createRow(int[] childExits, int[] accessLatenciesUs) {
        AccessCosts.Builder row = AccessCosts.newBuilder();
        for (int[] distancesUs : linkDistancesUs) {
            int latencyUs = Latency.UNREACHABLE;
            for (int index = 0; index < childExits.length; index++) {
                latencyUs = Math.min(latencyUs, distancesUs[childExits[index] ^ 1] + accessLatenciesUs[index]);
            }
            row.addLatenciesUs(latencyUs);
        }
        return row;
    }
}
