package io.bulkhead.allocation;

import io.bulkhead.protocol.SideRequest;
import io.bulkhead.routing.BoundaryTopology;
import io.bulkhead.routing.Latency;
import io.bulkhead.routing.SearchTree;
import io.bulkhead.routing.Terminal;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.BitSet;
import java.util.function.IntPredicate;
import org.jspecify.annotations.Nullable;

/**
 * Searches a region for the sides of one request. A side is one {@link AbstractPath} that visits the outside domain
 * between its legs. The nodes of a search are directed links, as in {@link AbstractPathFinder}.
 */
final class RegionPathFinder {
    private static final int[] NO_ENDPOINT = {};

    private final Demand demand;
    private final BoundaryTopology topology;
    private final TopologyView view;
    private final IntPredicate hasCapacity;
    private final SearchTree tree;
    private final int destinationNode;
    private final int[] sourceLatenciesUs;
    private final int[] destinationLatenciesUs;
    /** The directed links that a search skipped for their capacity. */
    final BitSet fullLinks = new BitSet(0);

    /** What one search looks for. Without {@code remainingUs} it has no target, and labels every node. */
    @SuppressWarnings("ArrayRecordComponent") // Never compared.
    private record Query(
            PathConstraints constraints,
            boolean isInbound,
            int @Nullable [] remainingUs,
            int limitUs,
            @Nullable BitSet penalizedLinks) {
        int getRemainingUs(int link) {
            return remainingUs == null ? 0 : remainingUs[link];
        }
    }

    /** The children with the endpoints must be available. {@code hasCapacity} tests a directed link between two children. */
    RegionPathFinder(Demand demand, TopologyView view, IntPredicate hasCapacity) {
        this.demand = demand;
        this.view = view;
        this.hasCapacity = hasCapacity;
        topology = demand.topology();
        destinationNode = topology.getDirectedLinkCount();
        tree = SearchTree.getThreadTree(destinationNode + 1);
        sourceLatenciesUs = getAccessLatenciesUs(demand.sourceDomain(), demand.sourceEndpoint());
        destinationLatenciesUs = getAccessLatenciesUs(demand.destinationDomain(), demand.destinationEndpoint());
    }

    private int[] getAccessLatenciesUs(int domain, int endpoint) {
        return demand.isOutside(domain) ? NO_ENDPOINT : view.getAccessLatenciesUs(domain, endpoint);
    }

    boolean isCapacityLimited() {
        return !fullLinks.isEmpty();
    }

    /** Returns a path between the terminals of {@code side}, with the guarantees of {@link AbstractPathFinder#findPath}. */
    @Nullable
    AbstractPath findPath(SideRequest side, PathConstraints constraints, int limitUs, @Nullable BitSet penalizedLinks) {
        IntArrayList links = new IntArrayList();
        IntArrayList legLatenciesUs = new IntArrayList();
        int latencyUs = 0;
        for (int index = 0; index < side.getTerminalsCount(); index += 2) {
            int target = getNode(side.getTerminals(index + 1));
            if (target != destinationNode && !view.isUsable(target)) {
                return null;
            }
            int[] remainingUs = target == destinationNode
                    ? view.getRemainingUs(demand.destinationDomain(), demand.destinationEndpoint())
                    : view.getDistancesUs(target);
            Query query = new Query(constraints, false, remainingUs, limitUs - latencyUs, penalizedLinks);
            if (!runSearch(side.getTerminals(index), target, query)) {
                return null;
            }
            appendPath(target, links, legLatenciesUs);
            latencyUs += tree.getDistanceUs(target);
        }
        if (demand.isOutside(demand.destinationDomain())) {
            legLatenciesUs.add(0);
        }
        return new AbstractPath(demand, links.toIntArray(), legLatenciesUs.toIntArray(), latencyUs);
    }

    /** Appends the links up to {@code node}, each with the latency of the leg before it. */
    private void appendPath(int node, IntArrayList links, IntArrayList legLatenciesUs) {
        int predecessor = tree.getPredecessor(node);
        int legUs = tree.getDistanceUs(node);
        if (predecessor != SearchTree.NO_NODE) {
            appendPath(predecessor, links, legLatenciesUs);
            legUs -= tree.getDistanceUs(predecessor);
        }
        if (node != destinationNode) {
            links.add(node);
            legUs -= topology.getLatencyUs(node);
        }
        legLatenciesUs.add(legUs);
    }

    /** Returns the least latency from {@code origin} to each of {@code terminals}, or the reverse if {@code isInbound}. */
    int[] computeDistancesUs(int origin, boolean isInbound, PathConstraints constraints, int[] terminals) {
        runSearch(origin, SearchTree.NO_NODE, new Query(constraints, isInbound, null, Latency.UNBOUNDED, null));
        int[] distancesUs = new int[terminals.length];
        for (int index = 0; index < terminals.length; index++) {
            distancesUs[index] = tree.getDistanceUs(getNode(terminals[index]));
        }
        return distancesUs;
    }

    /** Returns the least latency to the far end of {@code link} in the last {@link #computeDistancesUs}. */
    int getDistanceUs(int link) {
        return tree.getDistanceUs(link);
    }

    /** Returns the node at which a search reaches {@code terminal}. */
    private int getNode(int terminal) {
        return Terminal.isEndpoint(terminal)
                ? destinationNode
                : topology.findExit(topology.getOutsideDomain(), Terminal.getNumber(terminal)) ^ 1;
    }

    /** Returns whether it reached {@code target}. In an inbound search, traffic runs against the nodes' direction. */
    private boolean runSearch(int origin, int target, Query query) {
        tree.clear();
        if (Terminal.isEndpoint(origin)) {
            int domain = query.isInbound() ? demand.destinationDomain() : demand.sourceDomain();
            relaxLegs(SearchTree.NO_NODE, domain, demand.getEndpointIndex(domain), query);
        } else if (view.isUsable(getNode(origin))) {
            tree.setLabel(getNode(origin) ^ 1, 0, 0, SearchTree.NO_NODE);
        }
        for (int node = tree.settleNext(); node != SearchTree.NO_NODE; node = tree.settleNext()) {
            if (node == target) {
                return true;
            }
            if (node != destinationNode && !demand.isOutside(topology.getToDomain(node))) {
                relaxLegs(node, topology.getToDomain(node), topology.exitIndexes[node ^ 1], query);
            }
        }
        return false;
    }

    private void relaxLegs(int entry, int domain, int entryIndex, Query query) {
        PathConstraints constraints = query.constraints();
        boolean isAtEndpoint = entry == SearchTree.NO_NODE;
        long entryCost = isAtEndpoint ? 0 : tree.getCost(entry);
        int slackUs = query.limitUs() - SearchTree.getLatencyUs(entryCost);
        int[] exits = topology.exits[domain];
        int[] boundsUs = constraints.getLowerBoundsUs(domain);
        if (domain == demand.destinationDomain() && !query.isInbound()) {
            int legUs = Math.max(
                    isAtEndpoint ? 0 : destinationLatenciesUs[entryIndex],
                    boundsUs == null ? 0 : boundsUs[demand.getCell(domain, entryIndex, exits.length)]);
            if (legUs <= slackUs && entryCost + legUs < tree.getCost(destinationNode)) {
                tree.setLabel(destinationNode, entryCost + legUs, 0, entry);
            }
        }
        if (!isAtEndpoint && (constraints.avoidsDomain(domain) || (boundsUs == null && isDominated(entry, domain)))) {
            return;
        }
        // Row entryIndex of each matrix, or that column if traffic runs against the search.
        int[] advertisedUs = isAtEndpoint
                ? (query.isInbound() ? destinationLatenciesUs : sourceLatenciesUs)
                : view.getCosts(domain).portLatenciesUs;
        int advertisedStride = query.isInbound() && !isAtEndpoint ? exits.length : 1;
        int advertisedOffset = isAtEndpoint ? 0 : entryIndex * (query.isInbound() ? 1 : exits.length);
        int boundsStride = query.isInbound() ? exits.length + 1 : 1;
        int boundsOffset = entryIndex * (query.isInbound() ? 1 : exits.length + 1);
        for (int exitIndex = 0; exitIndex < exits.length; exitIndex++) {
            int exit = exits[exitIndex];
            int legUs = advertisedUs[advertisedOffset + exitIndex * advertisedStride];
            if (boundsUs != null) {
                legUs = Math.max(legUs, boundsUs[boundsOffset + exitIndex * boundsStride]);
            }
            int stepUs = legUs + topology.getLatencyUs(exit);
            if (entryCost + stepUs < tree.getCost(exit)
                    && stepUs + query.getRemainingUs(exit) <= slackUs
                    && exitIndex != entryIndex) {
                relaxExit(exit, entryCost + stepUs, entry, query);
            }
        }
    }

    /**
     * Returns whether the search has reached the port of {@code entry} from the inside, at no more cost. A domain's advertised
     * latencies are distances, so then no exit is closer from this entry. Most entries of a distant domain are such.
     */
    private boolean isDominated(int entry, int domain) {
        return tree.hasLabel(entry ^ 1)
                && tree.getCost(entry ^ 1) - topology.getLatencyUs(entry) <= tree.getCost(entry)
                && !topology.isRegion(domain);
    }

    private void relaxExit(int exit, long unpenalizedCost, int entry, Query query) {
        boolean isPenalized =
                query.penalizedLinks() != null && query.penalizedLinks().get(exit >> 1);
        long cost = unpenalizedCost + (isPenalized ? SearchTree.PENALTY : 0);
        if (cost >= tree.getCost(exit) || !canUse(query.isInbound() ? exit ^ 1 : exit, query.constraints())) {
            return;
        }
        if (query.remainingUs() == null && topology.isOuterLink(exit >> 1)) {
            tree.setLabelWithoutQueueing(exit, cost, entry);
        } else {
            tree.setLabel(exit, cost, query.getRemainingUs(exit), entry);
        }
    }

    private boolean canUse(int directedLink, PathConstraints constraints) {
        if (topology.isOuterLink(directedLink >> 1)) {
            return true;
        }
        if (!view.isUsable(directedLink) || constraints.avoidsLink(directedLink)) {
            return false;
        }
        boolean fits = hasCapacity.test(directedLink);
        if (!fits) {
            fullLinks.set(directedLink);
        }
        return fits;
    }
}
