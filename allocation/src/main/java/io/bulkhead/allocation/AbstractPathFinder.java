package io.bulkhead.allocation;

import io.bulkhead.routing.BoundaryTopology;
import io.bulkhead.routing.Latency;
import io.bulkhead.routing.SearchTree;
import java.util.BitSet;
import java.util.function.IntPredicate;
import org.jspecify.annotations.Nullable;

/**
 * A* for one flow over one view. The nodes are directed boundary links, so that a path can enter a domain more than
 * once.
 */
final class AbstractPathFinder implements PairSearch.PathFinder {

    /**
     * A longer search has probably met an obstacle near the destination, which its estimates do not know. It would visit
     * the whole network, so a {@link BackwardSearch} then alternates with it, and the first to finish has the result.
     */
    private static final int MAX_FORWARD_ONLY_COUNT = 16;

    final Demand demand;
    final TopologyView view;
    private final BoundaryTopology topology;
    private final IntPredicate hasCapacity;
    private final SearchTree tree;
    private final ExpandedPorts expandedPorts = ExpandedPorts.FORWARD.get();
    private final int[] remainingUs;
    private final int[] sourceLatenciesUs;
    private final int[] destinationLatenciesUs;
    private final int destinationNode;

    /** What the constraints of the present search add to every entry of {@code remainingUs}. */
    private int lastLegExcessUs;

    /** The source and destination domains must be available. {@code hasCapacity} tests a directed link. */
    AbstractPathFinder(Demand demand, TopologyView view, IntPredicate hasCapacity) {
        this.demand = demand;
        this.view = view;
        this.hasCapacity = hasCapacity;
        topology = demand.topology();
        destinationNode = topology.getDirectedLinkCount();
        tree = SearchTree.getThreadTree(destinationNode + 1);
        sourceLatenciesUs = view.getAccessLatenciesUs(demand.sourceDomain(), demand.sourceEndpoint());
        destinationLatenciesUs = view.getAccessLatenciesUs(demand.destinationDomain(), demand.destinationEndpoint());
        remainingUs = view.getRemainingUs(demand.destinationDomain(), demand.destinationEndpoint());
    }

    /**
     * Returns a path within {@code limitUs}. Without {@code penalizedLinks}, it is a shortest path and null proves that
     * none exists. With them, it has few of them, and none whenever that is possible.
     */
    @Nullable
    AbstractPath findPath(PathConstraints constraints, int limitUs, @Nullable BitSet penalizedLinks) {
        tree.clear();
        expandedPorts.clear(topology.getDomainCount());
        lastLegExcessUs = computeLastLegExcessUs(constraints);
        int sourceDomain = demand.sourceDomain();
        int sourceIndex = demand.getEndpointIndex(sourceDomain);
        if (sourceDomain == demand.destinationDomain()) {
            relaxDestination(SearchTree.NO_NODE, 0, sourceIndex, constraints, limitUs);
        }
        relaxExits(SearchTree.NO_NODE, sourceDomain, sourceIndex, constraints, limitUs, penalizedLinks);
        BackwardSearch backward = null;
        int settledCount = 0;
        for (int link = tree.settleNext(); link != SearchTree.NO_NODE; link = tree.settleNext()) {
            if (link == destinationNode) {
                return extractPath();
            }
            if (settledCount++ == MAX_FORWARD_ONLY_COUNT) {
                backward = new BackwardSearch(this, constraints, limitUs, penalizedLinks);
            }
            if (backward != null && !backward.settleNode()) {
                return backward.extractPath();
            }
            int domain = topology.getToDomain(link);
            int entryIndex = topology.exitIndexes[link ^ 1];
            if (domain == demand.destinationDomain()) {
                relaxDestination(link, tree.getCost(link), entryIndex, constraints, limitUs);
            }
            if (!constraints.avoidsDomain(domain)) {
                relaxExits(link, domain, entryIndex, constraints, limitUs, penalizedLinks);
            }
        }
        return null;
    }

    @Override
    public @Nullable AbstractPath findPath(
            int side, PathConstraints constraints, int limitUs, @Nullable BitSet penalizedLinks) {
        return findPath(constraints, limitUs, penalizedLinks);
    }

    /** {@code entryIndex} is a port index of the destination domain, or its endpoint index for a path that stays in it. */
    int getLastLegUs(int entryIndex, PathConstraints constraints) {
        int advertisedUs = entryIndex == destinationLatenciesUs.length
                ? computeInteriorBoundUs()
                : destinationLatenciesUs[entryIndex];
        int domain = demand.destinationDomain();
        int[] boundsUs = constraints.getLowerBoundsUs(domain);
        return boundsUs == null
                ? advertisedUs
                : Math.max(advertisedUs, boundsUs[demand.getCell(domain, entryIndex, demand.getEndpointIndex(domain))]);
    }

    /** Without this bound, a search for a destination that a correction cut off would visit the whole graph. */
    private int computeLastLegExcessUs(PathConstraints constraints) {
        int domain = demand.destinationDomain();
        int[] boundsUs = constraints.getLowerBoundsUs(domain);
        if (boundsUs == null) {
            return 0;
        }
        int excessUs = Latency.UNREACHABLE;
        for (int entryIndex = 0; entryIndex < destinationLatenciesUs.length; entryIndex++) {
            int entry = topology.exits[domain][entryIndex] ^ 1;
            int advertisedUs = destinationLatenciesUs[entryIndex];
            if (advertisedUs < Latency.UNREACHABLE
                    && remainingUs[entry] < Latency.UNREACHABLE
                    && !constraints.avoidsLink(entry)) {
                int boundUs = boundsUs[demand.getCell(domain, entryIndex, demand.getEndpointIndex(domain))];
                excessUs = Math.min(excessUs, Math.max(0, boundUs - advertisedUs));
            }
        }
        return excessUs;
    }

    /** Latencies between endpoints are not advertised, but the triangle inequality bounds them. */
    private int computeInteriorBoundUs() {
        // The inequality does not hold at an endpoint whose domain is barred from transit.
        if (!view.isFullyAvailable(demand.sourceDomain())) {
            return 0;
        }
        int boundUs = 0;
        for (int portIndex = 0; portIndex < sourceLatenciesUs.length; portIndex++) {
            int sourceUs = sourceLatenciesUs[portIndex];
            int destinationUs = destinationLatenciesUs[portIndex];
            if ((sourceUs == Latency.UNREACHABLE) != (destinationUs == Latency.UNREACHABLE)) {
                return Latency.UNREACHABLE;
            }
            boundUs = Math.max(boundUs, Math.abs(sourceUs - destinationUs));
        }
        return boundUs;
    }

    private void relaxDestination(int entry, long entryCost, int entryIndex, PathConstraints constraints, int limitUs) {
        int legUs = getLastLegUs(entryIndex, constraints);
        if (SearchTree.getLatencyUs(entryCost) + legUs <= limitUs
                && entryCost + legUs < tree.getCost(destinationNode)) {
            tree.setLabel(destinationNode, entryCost + legUs, 0, entry);
        }
    }

    private void relaxExits(
            int entry,
            int domain,
            int entryIndex,
            PathConstraints constraints,
            int limitUs,
            @Nullable BitSet penalizedLinks) {
        int[] exits = topology.exits[domain];
        boolean isSource = entry == SearchTree.NO_NODE;
        int[] advertisedUs = isSource ? sourceLatenciesUs : view.getCosts(domain).portLatenciesUs;
        int advertisedOffset = isSource ? 0 : entryIndex * exits.length;
        int[] boundsUs = constraints.getLowerBoundsUs(domain);
        int boundsOffset = demand.getCell(domain, entryIndex, 0);
        long entryCost = isSource ? 0 : tree.getCost(entry);
        int slackUs = limitUs - SearchTree.getLatencyUs(entryCost) - lastLegExcessUs;
        int dominator = isSource || boundsUs != null
                ? ExpandedPorts.NONE
                : expandedPorts.findOrAddDominator(domain, view.getCosts(domain), entryIndex, entryCost);
        int lastIndex = dominator == ExpandedPorts.NONE ? exits.length - 1 : dominator;
        for (int exitIndex = Math.max(0, dominator); exitIndex <= lastIndex; exitIndex++) {
            int exit = exits[exitIndex];
            int legUs = advertisedUs[advertisedOffset + exitIndex];
            if (boundsUs != null) {
                legUs = Math.max(legUs, boundsUs[boundsOffset + exitIndex]);
            }
            int stepUs = legUs + topology.getLatencyUs(exit);
            long cost = entryCost + stepUs;
            if (cost >= tree.getCost(exit) || stepUs + remainingUs[exit] > slackUs || exitIndex == entryIndex) {
                continue;
            }
            if (penalizedLinks != null && penalizedLinks.get(exit >> 1)) {
                cost += SearchTree.PENALTY;
            }
            if (cost >= tree.getCost(exit)) {
                continue;
            }
            if (tree.hasLabel(exit) || canUse(exit, constraints)) {
                tree.setLabel(exit, cost, remainingUs[exit] + lastLegExcessUs, entry);
            } else {
                tree.excludeNode(exit);
            }
        }
    }

    /** An unusable link needs no test: its remaining latency is unreachable. */
    boolean canUse(int directedLink, PathConstraints constraints) {
        int domain = topology.getToDomain(directedLink);
        if (constraints.avoidsLink(directedLink)
                || (constraints.avoidsDomain(domain) && domain != demand.destinationDomain())) {
            return false;
        }
        return hasCapacity.test(directedLink);
    }

    private AbstractPath extractPath() {
        int linkCount = tree.countPredecessors(destinationNode);
        int[] links = new int[linkCount];
        int[] legLatenciesUs = new int[linkCount + 1];
        int node = destinationNode;
        int legEndUs = tree.getDistanceUs(node);
        for (int leg = linkCount; leg > 0; leg--) {
            node = tree.getPredecessor(node);
            links[leg - 1] = node;
            legLatenciesUs[leg] = legEndUs - tree.getDistanceUs(node);
            legEndUs = tree.getDistanceUs(node) - topology.getLatencyUs(node);
        }
        legLatenciesUs[0] = legEndUs;
        return new AbstractPath(demand, links, legLatenciesUs, tree.getDistanceUs(destinationNode));
    }
}
