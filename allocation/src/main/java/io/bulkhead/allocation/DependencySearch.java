package io.bulkhead.allocation;

import io.bulkhead.routing.BoundaryTopology;
import io.bulkhead.routing.SearchTree;
import java.util.BitSet;

/**
 * Finds the domains and boundary links that a flow can reach from one of its endpoints within its bound. A path that a
 * change makes possible is unchanged up to its first changed element, so that element is among them.
 */
final class DependencySearch {
    private final Demand demand;
    private final BoundaryTopology topology;
    private final TopologyView view;
    private final PathConstraints constraints;
    private final BitSet fullLinks;
    private final SearchTree tree;
    private final ExpandedPorts expandedPorts = ExpandedPorts.FORWARD.get();

    DependencySearch(Demand demand, TopologyView view, PathConstraints constraints, BitSet fullLinks) {
        this.demand = demand;
        this.view = view;
        this.constraints = constraints;
        this.fullLinks = fullLinks;
        topology = demand.topology();
        tree = SearchTree.getThreadTree(topology.getDirectedLinkCount());
    }

    /** Searches from the source, or against the traffic from the destination if {@code isInbound}. */
    BitSet findElements(boolean isInbound) {
        int origin = isInbound ? demand.destinationDomain() : demand.sourceDomain();
        BitSet elements = new BitSet();
        elements.set(origin);
        tree.clear();
        expandedPorts.clear(topology.getDomainCount());
        relaxExits(origin, demand.getEndpointIndex(origin), 0, isInbound);
        for (int link = tree.settleNext(); link != SearchTree.NO_NODE; link = tree.settleNext()) {
            int domain = topology.getToDomain(link);
            boolean allowsTransit = !constraints.avoidsDomain(domain);
            if (allowsTransit || demand.isEndDomain(domain)) {
                elements.set(domain);
                elements.set(RefusalProof.getLinkElement(topology, link >> 1), !view.isUsable(link));
            }
            if (allowsTransit && view.isUsable(link)) {
                relaxExits(domain, topology.exitIndexes[link ^ 1], tree.getCost(link), isInbound);
            }
        }
        return elements;
    }

    /** Entries, exits and links are in the direction of the search. */
    private void relaxExits(int domain, int entryIndex, long entryCost, boolean isInbound) {
        int[] exits = topology.exits[domain];
        boolean isOrigin = entryIndex == exits.length;
        int[] advertisedUs = isOrigin
                ? view.getAccessLatenciesUs(domain, isInbound ? demand.destinationEndpoint() : demand.sourceEndpoint())
                : view.getCosts(domain).portLatenciesUs;
        int firstCell = isOrigin ? 0 : entryIndex * (isInbound ? 1 : exits.length);
        int stride = isInbound && !isOrigin ? exits.length : 1;
        int[] boundsUs = constraints.getLowerBoundsUs(domain);
        int dominator = isOrigin || boundsUs != null
                ? ExpandedPorts.NONE
                : expandedPorts.findOrAddDominator(domain, view.getCosts(domain), entryIndex, entryCost);
        int lastIndex = dominator == ExpandedPorts.NONE ? exits.length - 1 : dominator;
        for (int exitIndex = Math.max(0, dominator); exitIndex <= lastIndex; exitIndex++) {
            int exit = exits[exitIndex];
            int legUs = advertisedUs[firstCell + exitIndex * stride];
            if (boundsUs != null) {
                int cell = isInbound
                        ? demand.getCell(domain, exitIndex, entryIndex)
                        : demand.getCell(domain, entryIndex, exitIndex);
                legUs = Math.max(legUs, boundsUs[cell]);
            }
            long cost = entryCost + legUs + topology.getLatencyUs(exit);
            if (cost < tree.getCost(exit)
                    && cost <= demand.boundUs()
                    && !constraints.avoidsLink(exit)
                    && !fullLinks.get(isInbound ? exit ^ 1 : exit)) {
                tree.setLabel(exit, cost, 0, SearchTree.NO_NODE);
            }
        }
    }
}
