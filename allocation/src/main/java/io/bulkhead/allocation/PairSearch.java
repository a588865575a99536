package io.bulkhead.allocation;

import io.bulkhead.allocation.Correction.Alternative;
import io.bulkhead.allocation.Findings.SrlgConflict;
import io.bulkhead.routing.BoundaryTopology;
import io.bulkhead.routing.IntSets;
import it.unimi.dsi.fastutil.objects.ObjectArraySet;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.PriorityQueue;
import java.util.Set;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * One conflict-based search for two abstract paths that share no risk and contradict no finding. It branches on which
 * path avoids a shared {@linkplain PathRisks risk}, and on the alternatives of a correction.
 */
final class PairSearch {
    /** A node takes up to 50 us, so one round takes 100 ms at most. */
    static final int MAX_NODE_COUNT = 2000;

    /** For the searches within a step of the controller. */
    static final int BRIEF_NODE_COUNT = 100;

    /** For a search whose failure proves nothing: for a shorter pair than a compliant one, or for one within the cuts. */
    static final int OPTIONAL_NODE_COUNT = 12;

    static final int NO_TOTAL_LIMIT = Integer.MAX_VALUE;

    /**
     * Depth first, because any compliant pair will do: the alternatives of several corrections multiply, and an order by
     * latency would visit all their combinations. See journal/refusals.md.
     */
    private static final Comparator<Node> ORDER = Comparator.comparingInt((Node node) -> -node.depth)
            .thenComparing(node -> node.conflict != null)
            .thenComparingInt(node -> node.first.latencyUs + node.second.latencyUs)
            .thenComparingInt(node -> -node.serial);

    /** Finds the first path of a pair ({@code side} 0) or the second, as {@link SearchGraph#findPath} does. */
    interface PathFinder {
        @Nullable
        AbstractPath findPath(int side, PathConstraints constraints, int limitUs, @Nullable PathConstraints penalized);
    }

    /** The constraints of each side in a branch that ended because {@code failedSide} has no path under its own. */
    record Leaf(List<PathConstraints> limits, int failedSide) {}

    private final Demand demand;
    private final PathRisks risks;
    private final PathFinder finder;
    private final Findings findings;
    private final List<Branching> branchings = new ArrayList<>();
    private final PriorityQueue<Node> queue = new PriorityQueue<>(ORDER);
    private final int maxTotalUs;
    private final int maxNodeCount;
    private @Nullable List<Leaf> leaves;

    /** Null if the sides differ in their terminals. */
    private @Nullable SearchGraph graph;

    private PathConstraints rootLimits = PathConstraints.NONE;
    private Obstacles obstacles = new Obstacles();
    private final Set<Correction> probed = new ObjectArraySet<>();
    private int leastLatencyUs;
    private int nodeCount;

    /** The depth of the nodes that are being added. */
    private int depth;

    /** {@code maxTotalUs} limits the latency of both paths together; it is {@link #NO_TOTAL_LIMIT} if none is held. */
    PairSearch(Demand demand, PathFinder finder, PathRisks risks, Findings findings, int maxTotalUs, int maxNodeCount) {
        this.maxTotalUs = maxTotalUs;
        this.maxNodeCount = maxNodeCount;
        this.demand = demand;
        this.finder = finder;
        this.findings = findings;
        this.risks = risks;
        for (Correction correction : findings.corrections) {
            if (!correction.isUnconditional()) {
                branchings.add(new Branching(correction, correction));
                branchings.add(new Branching(correction.swapSides(), correction));
            }
        }
    }

    /** Returns null if no pair exists under {@code constraints}, or if {@link #isTruncated}. The finder must search {@code finderGraph}. */
    @Nullable
    Candidate findPair(PathConstraints constraints, SearchGraph finderGraph) {
        graph = finderGraph;
        rootLimits = constraints;
        SearchHints hints = finderGraph.hints;
        if ((hints.bottleneck != null && finderGraph.view.id.equals(hints.viewId) && isBottleneck(hints.bottleneck))
                || findings.corrections.stream()
                        .anyMatch(correction ->
                                correction.domain() == hints.bottleneckDomain && isBottleneck(correction))) {
            return null;
        }
        AbstractPath shortest = finder.findPath(0, constraints, Math.min(demand.boundUs(), maxTotalUs / 2), null);
        if (shortest == null) {
            finderGraph.addObstacles(obstacles);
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
        } else {
            Objects.requireNonNull(graph).addObstacles(obstacles);
        }
    }

    /** Returns what a search that has found no pair depends on. */
    Obstacles getObstacles() {
        return obstacles;
    }

    /**
     * Ends the search if no path at all avoids a risk. Without latency bounds, most flows that lack a pair have such a risk
     * (Menger's theorem), and one failed search is a much smaller proof than a tree of them.
     */
    private boolean isBottleneck(UnaryOperator<PathConstraints> avoidRisk) {
        Obstacles proof = new Obstacles();
        boolean isBottleneck = lacksPath(avoidRisk.apply(rootLimits), proof);
        if (isBottleneck) {
            endSearch(proof).bottleneck = avoidRisk;
        }
        return isBottleneck;
    }

    /** The same for a risk inside a domain: each alternative of its correction leaves one side without a path. */
    private boolean isBottleneck(Correction correction) {
        Obstacles proof = new Obstacles();
        proof.branchedCorrections.add(correction);
        boolean isBottleneck = !correction.isUnconditional()
                && correction.firstAssumedSrlgs().length + correction.secondAssumedSrlgs().length == 0
                && correction.alternatives().stream()
                        .allMatch(alternative -> Stream.of(alternative.firstBounds(), alternative.secondBounds())
                                .anyMatch(bounds -> bounds != null
                                        && lacksPath(rootLimits.withLowerBounds(correction.domain(), bounds), proof)));
        if (isBottleneck) {
            endSearch(proof).bottleneckDomain = correction.domain();
        }
        return isBottleneck;
    }

    private boolean lacksPath(PathConstraints limits, Obstacles proof) {
        boolean lacksPath = finder.findPath(0, limits, demand.boundUs(), null) == null;
        if (lacksPath) {
            Objects.requireNonNull(graph).addObstacles(proof);
        }
        return lacksPath;
    }

    /** Returns the hints, without a bottleneck. */
    private SearchHints endSearch(Obstacles proof) {
        queue.clear();
        obstacles = proof;
        SearchHints hints = Objects.requireNonNull(graph).hints;
        hints.viewId = graph.view.id;
        hints.bottleneck = null;
        hints.bottleneckDomain = BoundaryTopology.NO_DOMAIN;
        return hints;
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
        if (shortestSecond == null) {
            addLeaf(firstLimits, secondLimits, 1);
        }
        // Only a limit on the total can be below a known path.
        if (shortestSecond == null || shortestSecond.latencyUs > limitUs) {
            return;
        }
        AbstractPath second = findPartner(first, shortestSecond, secondLimits, limitUs);
        queue.add(new Node(
                firstLimits,
                first,
                secondLimits,
                second,
                shortestSecond,
                risks.findConflict(first, second),
                depth,
                nodeCount));
    }

    private int getLimitUs(int partnerLatencyUs) {
        return Math.min(demand.boundUs(), maxTotalUs - partnerLatencyUs);
    }

    /** Returns a second path that shares as little as possible with {@code first}, so that what it shares is worth a branch. */
    private AbstractPath findPartner(
            AbstractPath first, AbstractPath shortestSecond, PathConstraints secondLimits, int limitUs) {
        if (risks.findConflict(first, shortestSecond) == null) {
            return shortestSecond;
        }
        PathConstraints disjointLimits = risks.avoidPath(secondLimits, first);
        AbstractPath partner = finder.findPath(1, disjointLimits, limitUs, null);
        if (partner == null && risks.findUplinkConflict(first, shortestSecond) == null) {
            partner = finder.findPath(1, secondLimits, limitUs, disjointLimits);
        }
        return partner == null ? shortestSecond : partner;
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
            boolean keepsFirst = !correction.raisesPath(alternative.firstBounds(), node.first);
            boolean keepsSecond = !correction.raisesPath(alternative.secondBounds(), node.shortestSecond);
            addNode(
                    node.firstLimits.withLowerBounds(correction.domain(), alternative.firstBounds()),
                    keepsFirst ? node.first : null,
                    node.secondLimits.withLowerBounds(correction.domain(), alternative.secondBounds()),
                    keepsSecond ? node.shortestSecond : null);
        }
        int failureCount = maxQueueSize - queue.size();
        obstacles.branchedCorrections.add(branching.original);
        // A correction is probed once, when a node first has no child.
        if (graph != null && failureCount == correction.alternatives().size() && probed.add(branching.original)) {
            isBottleneck(branching.original);
        }
        branching.failureCount += failureCount;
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
        int queueSize = queue.size();
        // With equal terminals and constraints, the two branches mirror each other.
        if (leaves != null || !node.firstLimits.equals(node.secondLimits)) {
            addNode(node.firstLimits, node.first, avoidRisk.apply(node.secondLimits), null);
        }
        addNode(avoidRisk.apply(node.firstLimits), null, node.secondLimits, node.shortestSecond);
        if (graph != null && queue.size() == queueSize) {
            isBottleneck(avoidRisk);
        }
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

        /** {@link #correction}, or the same with the sides exchanged. */
        final Correction original;

        int failureCount;

        Branching(Correction correction, Correction original) {
            this.original = original;
            this.correction = correction;
        }

        boolean failsMoreOftenThan(Branching other) {
            return (1 + failureCount) * other.correction.alternatives().size()
                    > (1 + other.failureCount) * correction.alternatives().size();
        }
    }
}
