package io.bulkhead.allocation;

import com.google.common.primitives.Ints;
import io.bulkhead.allocation.Correction.Alternative;
import io.bulkhead.allocation.Findings.SrlgConflict;
import io.bulkhead.routing.BoundaryTopology;
import io.bulkhead.routing.IntSets;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.PriorityQueue;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * One conflict-based search for two abstract paths that share no risk and contradict no finding. It branches on which
 * path avoids a shared boundary link, domain or SRLG, and on the alternatives of a correction.
 */
final class PairSearch {
    /** A node takes up to 50 us, so one round takes 100 ms at most. */
    static final int MAX_NODE_COUNT = 2000;

    static final int NO_TOTAL_LIMIT = Integer.MAX_VALUE;

    /** The search for a pair that is shorter than a compliant one is optional. */
    private static final int MAX_IMPROVEMENT_NODE_COUNT = 100;

    /**
     * Depth first, because any compliant pair will do: the alternatives of several corrections multiply, and an order by
     * latency would visit all their combinations. See journal/refusals.md.
     */
    private static final Comparator<Node> ORDER = Comparator.comparingInt((Node node) -> -node.depth)
            .thenComparing(node -> node.conflict != null)
            .thenComparingInt(node -> node.first.latencyUs + node.second.latencyUs)
            .thenComparingInt(node -> -node.serial);

    /** Finds the first path of a pair ({@code side} 0) or the second, as {@link AbstractPathFinder} does. */
    interface PathFinder {
        @Nullable
        AbstractPath findPath(int side, PathConstraints constraints, int limitUs, @Nullable BitSet penalizedLinks);
    }

    /** The constraints of each side in a branch that ended because {@code failedSide} has no path under its own. */
    record Leaf(List<PathConstraints> limits, int failedSide) {}

    private final Demand demand;
    private final BoundaryTopology topology;
    private final PathFinder finder;
    private final Findings findings;
    private final List<Branching> branchings = new ArrayList<>();
    private final PriorityQueue<Node> queue = new PriorityQueue<>(ORDER);
    private final int maxTotalUs;
    private final int maxNodeCount;
    private @Nullable List<Leaf> leaves;
    private int leastLatencyUs;
    private int nodeCount;

    /** The depth of the nodes that are being added. */
    private int depth;

    /** {@code maxTotalUs} limits the latency of both paths together; it is {@link #NO_TOTAL_LIMIT} if none is held. */
    PairSearch(Demand demand, PathFinder finder, Findings findings, int maxTotalUs) {
        this.maxTotalUs = maxTotalUs;
        maxNodeCount = maxTotalUs == NO_TOTAL_LIMIT ? MAX_NODE_COUNT : MAX_IMPROVEMENT_NODE_COUNT;
        this.demand = demand;
        this.finder = finder;
        this.findings = findings;
        topology = demand.topology();
        for (Correction correction : findings.corrections) {
            if (!correction.isUnconditional()) {
                branchings.add(new Branching(correction));
                branchings.add(new Branching(correction.swapSides()));
            }
        }
    }

    /** Returns null if no pair exists under {@code constraints}, or if {@link #isTruncated}. */
    @Nullable
    Candidate findPair(PathConstraints constraints) {
        AbstractPath shortest = finder.findPath(0, constraints, Math.min(demand.boundUs(), maxTotalUs / 2), null);
        if (shortest == null) {
            return null;
        }
        leastLatencyUs = shortest.latencyUs;
        addNode(constraints, shortest, constraints, shortest);
        return expandNodes();
    }

    /**
     * Searches for sides that differ in their terminals and constraints. If it returns null, every pair satisfies the
     * constraints of one of the leaves that it has added to {@code leafSink}, whatever the terminals.
     */
    @Nullable
    Candidate findPair(PathConstraints firstLimits, PathConstraints secondLimits, List<Leaf> leafSink) {
        leaves = leafSink;
        addNode(firstLimits, null, secondLimits, null);
        Candidate candidate = expandNodes();
        queue.forEach(open -> addLeaf(open.firstLimits, open.secondLimits, 0));
        return candidate;
    }

    private void addLeaf(PathConstraints firstLimits, PathConstraints secondLimits, int failedSide) {
        if (leaves != null) {
            leaves.add(new Leaf(List.of(firstLimits, secondLimits), failedSide));
        }
    }

    private @Nullable Candidate expandNodes() {
        while (!queue.isEmpty() && !isTruncated()) {
            Node node = queue.remove();
            depth = node.depth + 1;
            if (!branchOnIncompatibility(node)
                    && !branchOnConflict(node)
                    && !branchOnCorrection(node)
                    && !branchOnSrlg(node)) {
                return new Candidate(
                        demand, List.of(node.first, node.second), List.of(node.firstLimits, node.secondLimits));
            }
        }
        return null;
    }

    int getNodeCount() {
        return nodeCount;
    }

    boolean isTruncated() {
        return nodeCount >= maxNodeCount && !queue.isEmpty();
    }

    /** The known paths are the shortest under their limits, if the caller has them. */
    private void addNode(
            PathConstraints firstLimits,
            @Nullable AbstractPath knownFirst,
            PathConstraints secondLimits,
            @Nullable AbstractPath knownSecond) {
        nodeCount++;
        AbstractPath first =
                knownFirst != null ? knownFirst : finder.findPath(0, firstLimits, getLimitUs(leastLatencyUs), null);
        if (first == null) {
            addLeaf(firstLimits, secondLimits, 0);
            return;
        }
        int limitUs = getLimitUs(first.latencyUs);
        AbstractPath shortestSecond =
                knownSecond != null ? knownSecond : finder.findPath(1, secondLimits, limitUs, null);
        if (shortestSecond == null || shortestSecond.latencyUs > limitUs) {
            addLeaf(firstLimits, secondLimits, 1);
            return;
        }
        AbstractPath second = findConflict(first, shortestSecond) == null
                ? shortestSecond
                : Objects.requireNonNullElse(
                        finder.findPath(1, secondLimits, limitUs, getSharedLinks(first)), shortestSecond);
        queue.add(new Node(
                firstLimits,
                first,
                secondLimits,
                second,
                shortestSecond,
                findConflict(first, second),
                depth,
                nodeCount));
    }

    private int getLimitUs(int partnerLatencyUs) {
        return Math.min(demand.boundUs(), maxTotalUs - partnerLatencyUs);
    }

    /** Returns the boundary links with which a partner would share a risk with {@code path}. */
    private BitSet getSharedLinks(AbstractPath path) {
        BitSet links = new BitSet(topology.getLinkCount());
        for (int link : path.links) {
            links.set(link >> 1);
            if (demand.rules().srlg()) {
                for (int srlg : topology.linkSrlgs[link >> 1]) {
                    for (int member : topology.srlgLinks[srlg]) {
                        links.set(member);
                    }
                }
            }
            int domain = topology.getToDomain(link);
            if (demand.isExclusive(domain)) {
                for (int exit : topology.exits[domain]) {
                    links.set(exit >> 1);
                }
            }
        }
        return links;
    }

    /** Returns how a path avoids a risk that the two share, or null. A branch on a wider risk excludes more. */
    private @Nullable UnaryOperator<PathConstraints> findConflict(AbstractPath first, AbstractPath second) {
        if (demand.rules().domain()) {
            for (int link : second.links) {
                int domain = topology.getToDomain(link);
                if (demand.isExclusive(domain) && first.visitsDomain(domain)) {
                    return limits -> limits.withoutDomain(domain);
                }
            }
        }
        if (demand.rules().srlg()) {
            int[] firstSrlgs = first.getBoundarySrlgs();
            for (int srlg : second.getBoundarySrlgs()) {
                if (Ints.contains(firstSrlgs, srlg)) {
                    return limits -> limits.withoutSrlgs(srlg);
                }
            }
        }
        for (int link : second.links) {
            if (Ints.contains(first.links, link) || Ints.contains(first.links, link ^ 1)) {
                return limits -> limits.withoutLink(link >> 1);
            }
        }
        return null;
    }

    /** The parent cannot tell which of the two domains is wrong, so it tries without each. */
    private boolean branchOnIncompatibility(Node node) {
        for (SrlgConflict conflict : findings.incompatibilities) {
            if (conflict.appliesTo(node.first, node.second)) {
                for (int domain : new int[] {conflict.firstDomain(), conflict.secondDomain()}) {
                    if (!demand.isEndDomain(domain)) {
                        addNode(
                                node.firstLimits.withoutDomain(domain),
                                null,
                                node.secondLimits.withoutDomain(domain),
                                null);
                    }
                }
                return true;
            }
        }
        return false;
    }

    private boolean branchOnConflict(Node node) {
        if (node.conflict != null) {
            branchOnRisk(node, node.conflict);
        }
        return node.conflict != null;
    }

    private boolean branchOnSrlg(Node node) {
        for (SrlgConflict conflict : findings.srlgConflicts) {
            if (isUndecided(node, conflict.srlg()) && conflict.appliesTo(node.first, node.second)) {
                branchOnRisk(node, limits -> limits.withoutSrlgs(conflict.srlg()));
                return true;
            }
        }
        return false;
    }

    private boolean branchOnCorrection(Node node) {
        Branching branching = chooseBranching(node);
        if (branching == null) {
            return false;
        }
        Correction correction = branching.correction;
        for (int srlg : IntSets.union(correction.firstAssumedSrlgs(), correction.secondAssumedSrlgs())) {
            if (isUndecided(node, srlg)) {
                branchOnRisk(node, limits -> limits.withoutSrlgs(srlg));
                return true;
            }
        }
        int maxQueueSize = queue.size() + correction.alternatives().size();
        for (Alternative alternative : correction.alternatives()) {
            boolean keepsFirst = !correction.raisesPath(alternative.firstBoundsUs(), node.first);
            boolean keepsSecond = !correction.raisesPath(alternative.secondBoundsUs(), node.shortestSecond);
            addNode(
                    node.firstLimits.withLowerBounds(correction.domain(), alternative.firstBoundsUs()),
                    keepsFirst ? node.first : null,
                    node.secondLimits.withLowerBounds(correction.domain(), alternative.secondBoundsUs()),
                    keepsSecond ? node.shortestSecond : null);
        }
        branching.failureCount += maxQueueSize - queue.size();
        return true;
    }

    /** Of the corrections that the node contradicts, returns the one that is likely to leave the fewest branches. */
    private @Nullable Branching chooseBranching(Node node) {
        Branching best = null;
        for (int index = branchings.size() - 1; index >= 0; index--) {
            Branching branching = branchings.get(index);
            Correction correction = branching.correction;
            if ((best == null || branching.failsMoreOftenThan(best))
                    && canAssume(correction.firstAssumedSrlgs(), node.firstLimits, node.secondLimits)
                    && canAssume(correction.secondAssumedSrlgs(), node.secondLimits, node.firstLimits)
                    && correction.contradictsPaths(node.first, node.second)) {
                best = branching;
            }
        }
        return best;
    }

    /** Returns whether a path avoids each of {@code srlgs}, or may yet be made to. */
    private static boolean canAssume(int[] srlgs, PathConstraints limits, PathConstraints partnerLimits) {
        for (int srlg : srlgs) {
            if (!limits.avoidsSrlg(srlg) && partnerLimits.avoidsSrlg(srlg)) {
                return false;
            }
        }
        return true;
    }

    private static boolean isUndecided(Node node, int srlg) {
        return !node.firstLimits.avoidsSrlg(srlg) && !node.secondLimits.avoidsSrlg(srlg);
    }

    private void branchOnRisk(Node node, UnaryOperator<PathConstraints> avoidRisk) {
        // With equal terminals and constraints, the two branches mirror each other.
        if (leaves != null || !node.firstLimits.equals(node.secondLimits)) {
            addNode(node.firstLimits, node.first, avoidRisk.apply(node.secondLimits), null);
        }
        addNode(avoidRisk.apply(node.firstLimits), null, node.secondLimits, node.shortestSecond);
    }

    /** {@code first} is a shortest path, and {@code second} shares as little with it as the latency bound allows. */
    private record Node(
            PathConstraints firstLimits,
            AbstractPath first,
            PathConstraints secondLimits,
            AbstractPath second,
            AbstractPath shortestSecond,
            @Nullable UnaryOperator<PathConstraints> conflict,
            int depth,
            int serial) {}

    /** A correction, and how many of its alternatives have left no pair of paths in this search. */
    private static final class Branching {
        final Correction correction;
        int failureCount;

        Branching(Correction correction) {
            this.correction = correction;
        }

        boolean failsMoreOftenThan(Branching other) {
            return (1 + failureCount) * other.correction.alternatives().size()
                    > (1 + other.failureCount) * correction.alternatives().size();
        }
    }
}
