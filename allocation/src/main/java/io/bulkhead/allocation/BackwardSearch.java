package io.bulkhead.allocation;

import io.bulkhead.routing.BoundaryTopology;
import io.bulkhead.routing.SearchTree;
import java.util.BitSet;
import org.jspecify.annotations.Nullable;

/**
 * The search of {@link AbstractPathFinder}, from the destination to the source. The label of a link is the cost from its far
 * end to the destination. One thread runs one such search at a time.
 */
final class BackwardSearch {
    private final Demand demand;
    private final BoundaryTopology topology;
    private final TopologyView view;
    private final AbstractPathFinder finder;
    private final PathConstraints constraints;
    private final int limitUs;
    private final @Nullable BitSet penalizedLinks;
    private final SearchTree tree;
    private final ExpandedPorts expandedPorts = ExpandedPorts.BACKWARD.get();
    private final int[] elapsedUs;
    private final int sourceNode;

    BackwardSearch(
            AbstractPathFinder finder, PathConstraints constraints, int limitUs, @Nullable BitSet penalizedLinks) {
        this.finder = finder;
        this.constraints = constraints;
        this.limitUs = limitUs;
        this.penalizedLinks = penalizedLinks;
        demand = finder.demand;
        view = finder.view;
        topology = demand.topology();
        sourceNode = topology.getDirectedLinkCount();
        elapsedUs = view.getElapsedUs(demand.sourceDomain(), demand.sourceEndpoint());
        tree = SearchTree.getBackwardThreadTree(sourceNode + 1);
        tree.clear();
        expandedPorts.clear(topology.getDomainCount());
        int[] exits = topology.exits[demand.destinationDomain()];
        if (demand.sourceDomain() == demand.destinationDomain()) {
            relaxSource(finder.getLastLegUs(exits.length, constraints), SearchTree.NO_NODE);
        }
        for (int entryIndex = 0; entryIndex < exits.length; entryIndex++) {
            relaxEntry(exits[entryIndex] ^ 1, finder.getLastLegUs(entryIndex, constraints), SearchTree.NO_NODE);
        }
    }

    /** Settles one node, and returns false once {@link #extractPath} has the result. */
    boolean settleNode() {
        int link = tree.settleNext();
        if (link == SearchTree.NO_NODE || link == sourceNode) {
            return false;
        }
        expandLink(link);
        return true;
    }

    private void expandLink(int exit) {
        int domain = topology.getFromDomain(exit);
        int[] exits = topology.exits[domain];
        int exitIndex = topology.exitIndexes[exit];
        long exitCost = tree.getCost(exit) + topology.getLatencyUs(exit);
        int[] boundsUs = constraints.getLowerBoundsUs(domain);
        if (domain == demand.sourceDomain()) {
            int legUs = view.getAccessLatenciesUs(domain, demand.sourceEndpoint())[exitIndex];
            int boundUs = boundsUs == null ? 0 : boundsUs[demand.getCell(domain, exits.length, exitIndex)];
            relaxSource(exitCost + Math.max(legUs, boundUs), exit);
        }
        if (constraints.avoidsDomain(domain)) {
            return;
        }
        int[] advertisedUs = view.getCosts(domain).portLatenciesUs;
        int dominator = boundsUs != null
                ? ExpandedPorts.NONE
                : expandedPorts.findOrAddDominator(domain, view.getCosts(domain), exitIndex, exitCost);
        int lastIndex = dominator == ExpandedPorts.NONE ? exits.length - 1 : dominator;
        for (int entryIndex = Math.max(0, dominator); entryIndex <= lastIndex; entryIndex++) {
            int legUs = advertisedUs[entryIndex * exits.length + exitIndex];
            if (boundsUs != null) {
                legUs = Math.max(legUs, boundsUs[entryIndex * (exits.length + 1) + exitIndex]);
            }
            if (exitCost + legUs < tree.getCost(exits[entryIndex] ^ 1) && entryIndex != exitIndex) {
                relaxEntry(exits[entryIndex] ^ 1, exitCost + legUs, exit);
            }
        }
    }

    private void relaxSource(long cost, int exit) {
        if (SearchTree.getLatencyUs(cost) <= limitUs && cost < tree.getCost(sourceNode)) {
            tree.setLabel(sourceNode, cost, 0, exit);
        }
    }

    private void relaxEntry(int entry, long legCost, int exit) {
        int estimateUs = elapsedUs[entry ^ 1] + topology.getLatencyUs(entry);
        long cost = legCost + (penalizedLinks != null && penalizedLinks.get(entry >> 1) ? SearchTree.PENALTY : 0);
        if (SearchTree.getLatencyUs(cost) > limitUs - estimateUs || cost >= tree.getCost(entry)) {
            return;
        }
        if (tree.hasLabel(entry) || (view.isUsable(entry) && finder.canUse(entry, constraints))) {
            tree.setLabel(entry, cost, estimateUs, exit);
        } else {
            tree.excludeNode(entry);
        }
    }

    @Nullable
    AbstractPath extractPath() {
        if (!tree.hasLabel(sourceNode)) {
            return null;
        }
        int[] links = new int[tree.countPredecessors(sourceNode)];
        int[] legLatenciesUs = new int[links.length + 1];
        int node = sourceNode;
        for (int leg = 0; leg < links.length; leg++) {
            links[leg] = tree.getPredecessor(node);
            legLatenciesUs[leg] =
                    tree.getDistanceUs(node) - tree.getDistanceUs(links[leg]) - topology.getLatencyUs(links[leg]);
            node = links[leg];
        }
        legLatenciesUs[links.length] = tree.getDistanceUs(node);
        return new AbstractPath(demand, links, legLatenciesUs, tree.getDistanceUs(sourceNode));
    }
}
