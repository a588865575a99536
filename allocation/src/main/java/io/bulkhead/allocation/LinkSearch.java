package io.bulkhead.allocation;

import io.bulkhead.allocation.DomainCosts.Access;
import io.bulkhead.routing.BoundaryTopology;
import io.bulkhead.routing.Latency;
import io.bulkhead.routing.LongMinHeap;
import it.unimi.dsi.fastutil.HashCommon;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * The one shortest-path search over virtual big switches: A* on flat arrays that a thread reuses. Its nodes are directed
 * boundary links, so a path can enter a domain more than once. No result depends on an earlier search.
 */
final class LinkSearch {
    /** Where a search starts or ends. {@code endpoint} means nothing at a link. */
    record End(int domain, int endpoint, Access access) {}

    /** A cost is a latency plus a multiple of this, so that fewer penalties always win. */
    private static final long PENALTY = 1L << 30;

    /** A queue entry is the key above the node, which leaves 13 bits for the penalty count. */
    private static final int NODE_BITS = 20;

    private static final long NO_COST = Long.MAX_VALUE;

    /** Of each domain. The first entries dominate most others. */
    private static final int MAX_DOMINATOR_COUNT = 4;

    /** Of one search. Later expansions label all exits at once, since most would be needed. */
    private static final int MAX_PARTIAL_COUNT = 24;

    private static final int NO_PORT = -1;
    private static final int GOAL_TREE_COUNT = 256;

    /** Each thread has one instance for each purpose. A search for a path may have a view compute distances. */
    enum Purpose {
        FORWARD,
        BACKWARD,
        DISTANCES
    }

    private static final ThreadLocal<@Nullable LinkSearch[]> INSTANCES =
            ThreadLocal.withInitial(() -> new LinkSearch[Purpose.values().length]);

    private final int originNode;
    private final int goalNode;
    private final ConstraintIndex constraints;
    private final ConstraintIndex penalties;
    private final @Nullable GoalTree[] goalTrees = new GoalTree[GOAL_TREE_COUNT];
    private final LongMinHeap queue = new LongMinHeap();

    // By node. A cost includes the node's own link, and is negative for a link that the search must not use.
    private final long[] costs;
    private final long[] keys;
    private final int[] predecessors;
    private final int[] labelledNodes;
    private int labelledCount;

    /** By domain: the nodes through which the search has first entered it. */
    private final int[] dominators;

    private final int[] dominatorCounts;

    /** The links into the goal's domain that the estimates count as closed for their capacity. */
    private final IntArrayList fullEntries = new IntArrayList();

    // The present search.
    private SearchGraph graph;
    private BoundaryTopology topology;
    private End origin;
    private int goalDomain;
    private int[] firstLegsUs = {};
    private int[] lastLegsUs = {};
    private int[] scratchLegsUs = {};
    private @Nullable GoalTree goalTree;
    private boolean isInbound;
    private boolean hasPenalties;
    private int limitUs;
    private long leastKey;
    private int partialCount;
    private boolean hasMetFullEntry;

    private LinkSearch(SearchGraph graph, End origin) {
        this.graph = graph;
        this.origin = origin;
        topology = graph.view.topology;
        originNode = topology.getDirectedLinkCount();
        goalNode = originNode + 1;
        constraints = new ConstraintIndex(topology.getLinkCount(), topology.getDomainCount());
        penalties = new ConstraintIndex(topology.getLinkCount(), topology.getDomainCount());
        costs = new long[goalNode + 1];
        Arrays.fill(costs, NO_COST);
        keys = new long[costs.length];
        predecessors = new int[costs.length];
        labelledNodes = new int[costs.length];
        dominatorCounts = new int[topology.getDomainCount()];
        dominators = new int[MAX_DOMINATOR_COUNT * dominatorCounts.length];
    }

    /** Returns a search from {@code origin}. If {@code isInbound}, traffic runs against the search and its links. */
    static LinkSearch prepareSearch(
            Purpose purpose, SearchGraph graph, End origin, PathConstraints constraints, boolean isInbound) {
        @Nullable LinkSearch[] instances = INSTANCES.get();
        LinkSearch search = instances[purpose.ordinal()];
        BoundaryTopology topology = graph.view.topology;
        if (search == null
                || search.originNode < topology.getDirectedLinkCount()
                || search.dominatorCounts.length < topology.getDomainCount()) {
            search = new LinkSearch(graph, origin);
            instances[purpose.ordinal()] = search;
        }
        search.graph = graph;
        search.topology = topology;
        search.origin = origin;
        search.isInbound = isInbound;
        search.constraints.load(graph.view, constraints);
        search.firstLegsUs = search.computeEndLegsUs(origin, isInbound);
        search.goalDomain = BoundaryTopology.NO_DOMAIN;
        return search;
    }

    /** Returns the least latency to the far end of each directed link, and in one more element to {@code goal}. */
    int[] computeDistancesUs(@Nullable End goal) {
        if (goal != null) {
            setGoal(goal, 0);
        }
        limitUs = Latency.UNBOUNDED;
        restartSearch();
        expandNodes(Integer.MAX_VALUE);
        int[] distancesUs = new int[topology.getDirectedLinkCount() + 1];
        for (int link = 0; link < distancesUs.length; link++) {
            distancesUs[link] = getDistanceUs(link == distancesUs.length - 1 ? goalNode : link);
        }
        return distancesUs;
    }

    /** Starts a search for a path, which {@link #expandNodes} runs. See {@link SearchGraph#findPath}. */
    LinkSearch startSearch(End goal, int directUs, int newLimitUs, @Nullable PathConstraints penalized) {
        setGoal(goal, directUs);
        limitUs = newLimitUs;
        hasPenalties = penalized != null;
        if (penalized != null) {
            penalties.load(graph.view, penalized);
        }
        hasMetFullEntry = false;
        fullEntries.clear();
        selectGoalTree();
        restartSearch();
        return this;
    }

    private void setGoal(End goal, int directUs) {
        goalDomain = goal.domain;
        lastLegsUs = computeEndLegsUs(goal, !isInbound);
        lastLegsUs[lastLegsUs.length - 1] = Math.max(directUs, lastLegsUs[lastLegsUs.length - 1]);
    }

    private int[] computeEndLegsUs(End end, boolean areLegsInbound) {
        int[] legsUs = end.access.latenciesUs().clone();
        constraints.raiseLegs(end.domain, legsUs.length - 1, areLegsInbound, legsUs);
        graph.cuts.blockLegs(graph.view, end.domain, end.access.group(), areLegsInbound, legsUs);
        return legsUs;
    }

    /**
     * The estimates know which links into the goal's domain are closed. Their capacity counts only after the search has met
     * a full one, since a refusal watches each link that fails the test.
     */
    private void selectGoalTree() {
        int[] exits = topology.exits[goalDomain];
        int hash = goalDomain;
        for (int port = 0; port < exits.length; port++) {
            int entry = exits[port] ^ 1;
            if (constraints.avoidsLink(entry) || !graph.view.isUsable(entry)) {
                lastLegsUs[port] = Latency.UNREACHABLE;
            } else if (hasMetFullEntry && lastLegsUs[port] <= limitUs && !hasCapacity(entry)) {
                lastLegsUs[port] = Latency.UNREACHABLE;
                fullEntries.add(entry);
            }
            hash = 31 * hash + lastLegsUs[port];
        }
        int index = HashCommon.mix(hash) & (GOAL_TREE_COUNT - 1);
        GoalTree tree = goalTrees[index];
        if (tree == null) {
            tree = new GoalTree(originNode);
            goalTrees[index] = tree;
        }
        tree.setGoal(graph.view, goalDomain, lastLegsUs);
        goalTree = tree;
    }

    /** Returns whether the search has ended within {@code maxCount} expansions. */
    boolean expandNodes(int maxCount) {
        for (int count = 0; !queue.isEmpty(); ) {
            if (count == maxCount) {
                return false;
            }
            long entry = queue.removeMin();
            int node = (int) (entry & ((1 << NODE_BITS) - 1));
            long key = entry >>> NODE_BITS;
            if (node == goalNode && goalTree != null) {
                return true;
            }
            if (key == keys[node] && node != goalNode) {
                count++;
                boolean hadMetFullEntry = hasMetFullEntry;
                expandNode(node, key);
                if (hasMetFullEntry != hadMetFullEntry) {
                    selectGoalTree();
                    restartSearch();
                }
            }
        }
        return true;
    }

    private void restartSearch() {
        for (int index = 0; index < labelledCount; index++) {
            costs[labelledNodes[index]] = NO_COST;
        }
        Arrays.fill(dominatorCounts, 0);
        labelledCount = 0;
        leastKey = 0;
        partialCount = 0;
        queue.clear();
        setLabel(originNode, 0, 0, originNode);
    }

    private void expandNode(int node, long key) {

        keys[node] = -1;
        leastKey = leastKey == 0 ? key : leastKey;
        boolean isOrigin = node == originNode;
        int domain = getDomain(node);
        int portCount = topology.exits[domain].length;
        int entryPort = isOrigin ? portCount : topology.exitIndexes[node ^ 1];
        if (domain == goalDomain) {
            int legUs = isOrigin ? Math.max(firstLegsUs[portCount], lastLegsUs[portCount]) : lastLegsUs[entryPort];
            long cost = costs[node] + legUs;
            if (getLatencyUs(costs[node]) + legUs <= limitUs && cost < costs[goalNode]) {
                setLabel(goalNode, cost, cost, node);
            }
        }
        if (isOrigin) {
            relaxExits(node, key, domain, firstLegsUs, 0, portCount);
        } else if (!constraints.avoidsDomain(domain)) {
            DomainCosts domainCosts = graph.view.getCosts(domain);
            int[] legsUs = domainCosts.portLatenciesUs[entryPort];
            int dominator = constraints.hasBounds(domain) || !domainCosts.isMetric
                    ? NO_PORT
                    : findOrAddDominator(domain, node, legsUs);
            relaxExits(
                    node,
                    key,
                    domain,
                    getTransitLegsUs(domain, entryPort),
                    Math.max(0, dominator),
                    dominator == NO_PORT ? portCount : dominator + 1);
        }
    }

    private int getDomain(int node) {
        return node == originNode ? origin.domain : topology.fromDomains[node ^ 1];
    }

    /** The result is valid until the next call. */
    private int[] getTransitLegsUs(int domain, int entryPort) {
        DomainCosts domainCosts = graph.view.getCosts(domain);
        int[] legsUs = domainCosts.portLatenciesUs[entryPort];
        if (constraints.hasBounds(domain) || graph.cuts.hasFullCuts(domain)) {
            legsUs = copyLegs(legsUs);
            constraints.raiseLegs(domain, entryPort, isInbound, legsUs);
            graph.cuts.blockLegs(graph.view, domain, domainCosts.portGroups[entryPort], isInbound, legsUs);
        }
        return legsUs;
    }

    private int[] copyLegs(int[] legsUs) {
        if (scratchLegsUs.length < legsUs.length) {
            scratchLegsUs = new int[legsUs.length];
        }
        System.arraycopy(legsUs, 0, scratchLegsUs, 0, legsUs.length);
        return scratchLegsUs;
    }

    /**
     * Returns an earlier entry port through which the port of {@code node} is no farther. By the triangle inequality, only the
     * leg to that port can then lower a label.
     */
    private int findOrAddDominator(int domain, int node, int[] legsUs) {
        int firstIndex = domain * MAX_DOMINATOR_COUNT;
        for (int index = firstIndex; index < firstIndex + dominatorCounts[domain]; index++) {
            if (dominators[index] == node) {
                return NO_PORT;
            }
            int port = topology.exitIndexes[dominators[index] ^ 1];
            if (legsUs[port] < Latency.UNREACHABLE && costs[dominators[index]] + legsUs[port] <= costs[node]) {
                return port;
            }
        }
        if (dominatorCounts[domain] < MAX_DOMINATOR_COUNT) {
            dominators[firstIndex + dominatorCounts[domain]++] = node;
        }
        return NO_PORT;
    }

    /**
     * Labels only the exits that may be next, and queues {@code node} again for the rest (partial expansion). Where nothing
     * is in the way, that is the one exit of the goal's tree. The margin grows with the detour. A backward search runs only where
     * something is in the way, so it labels all exits.
     */
    private void relaxExits(int node, long key, int domain, int[] legsUs, int fromPort, int toPort) {
        int[] exits = topology.exits[domain];
        int[] remainingUs = goalTree == null ? graph.view.exitLatenciesUs : goalTree.getRemainingUs(graph.view, domain);
        int offset = graph.view.portOffsets[domain];
        long cost = costs[node];
        int slackUs = limitUs - getLatencyUs(cost);
        int marginUs = goalTree == null || isInbound || ++partialCount > MAX_PARTIAL_COUNT
                ? slackUs
                : (int) Math.min(slackUs, key - cost + Math.max(0, key - leastKey));
        int nextUs = Integer.MAX_VALUE;
        for (int port = fromPort; port < toPort; port++) {
            int restUs = legsUs[port] + remainingUs[offset + port];
            if (restUs > marginUs) {
                nextUs = Math.min(nextUs, restUs);
            } else if (exits[port] != (node ^ 1)) {
                int exit = exits[port];
                relaxExit(exit, cost + legsUs[port] + topology.getLatencyUs(exit), cost + restUs, node);
            }
        }
        if (nextUs <= slackUs) {
            queueNode(node, cost + nextUs);
        }
    }

    private void relaxExit(int exit, long cost, long key, int node) {
        if (cost >= costs[exit]) {
            return;
        }
        int domain = topology.fromDomains[exit ^ 1];
        if (costs[exit] == NO_COST && !canUse(exit, domain)) {
            labelledNodes[labelledCount++] = exit;
            costs[exit] = -1;
            return;
        }
        long penalty = hasPenalties && (penalties.avoidsLink(exit) || penalties.avoidsDomain(domain)) ? PENALTY : 0;
        if (cost + penalty < costs[exit]) {
            setLabel(exit, cost + penalty, key + penalty, node);
        }
    }

    private boolean isAvoided(int exit) {
        int domain = topology.fromDomains[exit ^ 1];
        return constraints.avoidsLink(exit)
                || (goalTree != null && domain != goalDomain && constraints.avoidsDomain(domain));
    }

    private boolean canUse(int exit, int domain) {
        if (isAvoided(exit)) {
            return false;
        }
        boolean hasCapacity = hasCapacity(exit);
        hasMetFullEntry |= !hasCapacity && domain == goalDomain && goalTree != null;
        return hasCapacity;
    }

    private boolean hasCapacity(int node) {
        return graph.hasCapacity.test(isInbound ? node ^ 1 : node);
    }

    private void setLabel(int node, long cost, long key, int predecessor) {
        if (costs[node] == NO_COST) {
            labelledNodes[labelledCount++] = node;
        }
        costs[node] = cost;
        predecessors[node] = predecessor;
        queueNode(node, key);
    }

    private void queueNode(int node, long key) {
        keys[node] = key;
        queue.add(key << NODE_BITS | node);
    }

    private static int getLatencyUs(long cost) {
        return (int) (cost & (PENALTY - 1));
    }

    private int getDistanceUs(int node) {
        return costs[node] == NO_COST || costs[node] < 0 ? Latency.UNREACHABLE : getLatencyUs(costs[node]);
    }

    /** Adds what a search that has ended without a path depended on. */
    void addObstacles(Obstacles obstacles) {
        obstacles.domains.set(origin.domain);
        obstacles.domains.set(goalDomain);
        for (int index = 0; index < labelledCount; index++) {
            int node = labelledNodes[index];
            if (node < originNode && costs[node] >= 0) {
                obstacles.domains.set(topology.fromDomains[node ^ 1]);
            } else if (node < originNode && !isAvoided(node)) {
                obstacles.fullLinks.set(isInbound ? node ^ 1 : node);
            }
        }
        fullEntries.forEach((int entry) -> obstacles.fullLinks.set(isInbound ? entry ^ 1 : entry));
    }

    /**
     * Has the path reach {@code exit} from the first of its visits to that domain that is as fast. A detour that costs nothing may
     * pass a switch twice, and no correction could then exclude it. The goal needs none of this: its first label wins a tie.
     */
    private void removeDetour(int exit) {
        int domain = topology.fromDomains[exit];
        for (int node = predecessors[exit]; node != originNode; ) {
            node = predecessors[node];
            if (getDomain(node) == domain && exit != (node ^ 1)) {
                int[] legsUs =
                        node == originNode ? firstLegsUs : getTransitLegsUs(domain, topology.exitIndexes[node ^ 1]);
                int directUs = legsUs[topology.exitIndexes[exit]] + topology.getLatencyUs(exit);
                if (getDistanceUs(node) + directUs == getDistanceUs(exit)) {
                    predecessors[exit] = node;
                }
            }
        }
    }

    /** Returns the path of a search that has ended, in the direction of the traffic, or null if there is none. */
    @Nullable
    AbstractPath extractPath(End source, End destination) {
        if (costs[goalNode] == NO_COST) {
            return null;
        }
        int linkCount = 0;
        for (int node = predecessors[goalNode]; node != originNode; node = predecessors[node]) {
            removeDetour(node);
            linkCount++;
        }
        int[] links = new int[linkCount];
        int[] legLatenciesUs = new int[linkCount + 1];
        int legEndUs = getDistanceUs(goalNode);
        for (int leg = linkCount, node = predecessors[goalNode]; leg > 0; leg--, node = predecessors[node]) {
            links[isInbound ? linkCount - leg : leg - 1] = isInbound ? node ^ 1 : node;
            legLatenciesUs[isInbound ? linkCount - leg : leg] = legEndUs - getDistanceUs(node);
            legEndUs = getDistanceUs(node) - topology.getLatencyUs(node);
        }
        legLatenciesUs[isInbound ? linkCount : 0] = legEndUs;
        return new AbstractPath(topology, source, destination, links, legLatenciesUs, getDistanceUs(goalNode));
    }
}
