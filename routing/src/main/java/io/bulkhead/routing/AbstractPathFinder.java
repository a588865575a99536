package io.bulkhead.routing;

import java.util.Arrays;
import java.util.BitSet;
import java.util.function.IntPredicate;
import org.jspecify.annotations.Nullable;

/**
 * A* for one flow over one view. The nodes are directed boundary links, so that a path can enter a domain more than
 * once.
 */
final class AbstractPathFinder implements PairSearch.PathFinder {

    private final Demand demand;
    private final BoundaryTopology topology;
    private final TopologyView view;
    private final IntPredicate hasCapacity;
    private final SearchTree tree;
    private int[] remainingUs;
    private final int[] sourceLatenciesUs;
    private final int[] destinationLatenciesUs;
    private final int destinationNode;

    /** By port index of the destination domain: the last leg's latency that {@code remainingUs} assumes. */
    private int[] assumedLastLegsUs;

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
        assumedLastLegsUs = destinationLatenciesUs;
        remainingUs = hasCapacity instanceof ProposedLinks proposed
                ? proposed.getRemainingUs()
                : view.getRemainingUs(demand.destinationDomain(), demand.destinationEndpoint());
    }

    /**
     * Returns a path within {@code limitUs}. Without {@code penalizedLinks}, it is a shortest path and null proves that
     * none exists. With them, it has few of them, and none whenever that is possible.
     */
    @Nullable
    AbstractPath findPath(PathConstraints constraints, int limitUs, @Nullable BitSet penalizedLinks) {
        tree.clear();
        lastLegExcessUs = computeLastLegExcessUs(constraints);
        int sourceDomain = demand.sourceDomain();
        int sourceIndex = demand.getEndpointIndex(sourceDomain);
        if (sourceDomain == demand.destinationDomain()) {
            relaxDestination(SearchTree.NO_NODE, 0, sourceIndex, computeInteriorBoundUs(), constraints, limitUs);
        }
        relaxExits(SearchTree.NO_NODE, sourceDomain, sourceIndex, constraints, limitUs, penalizedLinks);
        for (int link = tree.settleNext(); link != SearchTree.NO_NODE; link = tree.settleNext()) {
            if (link == destinationNode) {
                return extractPath();
            }
            int domain = topology.getToDomain(link);
            int entryIndex = topology.exitIndexes[link ^ 1];
            if (domain == demand.destinationDomain()) {
                relaxDestination(
                        link, tree.getCost(link), entryIndex, destinationLatenciesUs[entryIndex], constraints, limitUs);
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

    /**
     * Searches backwards from the destination, and so replaces the view's estimates, which know neither capacity nor
     * corrections, with exact ones. That costs as much as one search that fails, and makes the following ones short.
     */
    @Override
    public void restrictSearches(PathConstraints constraints) {
        int destination = demand.destinationDomain();
        int[] lastLegsUs = new int[destinationLatenciesUs.length];
        tree.clear();
        for (int entryIndex = 0; entryIndex < lastLegsUs.length; entryIndex++) {
            lastLegsUs[entryIndex] = getLastLegUs(entryIndex, destinationLatenciesUs[entryIndex], constraints);
            relaxEntry(topology.exits[destination][entryIndex] ^ 1, lastLegsUs[entryIndex], constraints);
        }
        int[] exactUs = new int[destinationNode];
        Arrays.fill(exactUs, Latency.UNREACHABLE);
        for (int link = tree.settleNext(); link != SearchTree.NO_NODE; link = tree.settleNext()) {
            exactUs[link] = tree.getDistanceUs(link);
            if (!constraints.avoidsDomain(topology.getFromDomain(link))) {
                relaxEntries(link, exactUs[link] + topology.getLatencyUs(link), constraints);
            }
        }
        assumedLastLegsUs = lastLegsUs;
        remainingUs = exactUs;
    }

    private void relaxEntries(int exit, int exitRemainingUs, PathConstraints constraints) {
        int domain = topology.getFromDomain(exit);
        int[] exits = topology.exits[domain];
        int exitIndex = topology.exitIndexes[exit];
        int[] advertisedUs = view.getCosts(domain).portLatenciesUs;
        int[] boundsUs = constraints.getLowerBoundsUs(domain);
        for (int entryIndex = 0; entryIndex < exits.length; entryIndex++) {
            int legUs = advertisedUs[entryIndex * exits.length + exitIndex];
            if (boundsUs != null) {
                legUs = Math.max(legUs, boundsUs[entryIndex * (exits.length + 1) + exitIndex]);
            }
            if (entryIndex != exitIndex) {
                relaxEntry(exits[entryIndex] ^ 1, exitRemainingUs + legUs, constraints);
            }
        }
    }

    private void relaxEntry(int entry, int entryRemainingUs, PathConstraints constraints) {
        if (entryRemainingUs >= tree.getCost(entry)
                || entryRemainingUs + topology.getLatencyUs(entry) > demand.boundUs()) {
            return;
        }
        if (tree.hasLabel(entry) || (view.isUsable(entry) && canUse(entry, constraints))) {
            tree.setLabel(entry, entryRemainingUs, 0, SearchTree.NO_NODE);
        } else {
            tree.excludeNode(entry);
        }
    }

    private int getLastLegUs(int entryIndex, int advertisedUs, PathConstraints constraints) {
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
            int advertisedUs = assumedLastLegsUs[entryIndex];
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

    private void relaxDestination(
            int entry, long entryCost, int entryIndex, int advertisedUs, PathConstraints constraints, int limitUs) {
        int legUs = getLastLegUs(entryIndex, advertisedUs, constraints);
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
        for (int exitIndex = 0; exitIndex < exits.length; exitIndex++) {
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
    private boolean canUse(int directedLink, PathConstraints constraints) {
        int domain = topology.getToDomain(directedLink);
        if (constraints.avoidsLink(directedLink)
                || (constraints.avoidsDomain(domain) && domain != demand.destinationDomain())) {
            return false;
        }
        return hasCapacity.test(directedLink);
    }

    private AbstractPath extractPath() {
        int linkCount = 0;
        for (int node = tree.getPredecessor(destinationNode); node >= 0; node = tree.getPredecessor(node)) {
            linkCount++;
        }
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
