package io.bulkhead.routing;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.PriorityQueue;
import org.jspecify.annotations.Nullable;

/**
 * One conflict-based search for the legs of one or two sides inside a domain.
 *
 * <p>When the shortest paths of two sides share a risk, at least one side of any solution avoids it, so the search
 * branches on which. That holds whichever ports the sides use. Therefore the leaves of the tree cover all solutions for
 * all ports, and {@link CorrectionBuilder} can turn them into a correction.
 */
final class LegSearch {
    private static final Comparator<Node> BY_LATENCY = Comparator.comparingInt(Node::getTotalLatencyUs);

    private final InteriorGraph graph;
    private final InteriorPathFinder finder;
    private final InteriorRisks risks;
    private final List<InteriorSide> sides;
    private final List<List<RiskList>> leaves = new ArrayList<>();
    private final List<Solution> solutions = new ArrayList<>();
    private @Nullable Solution best;
    private boolean truncated;

    LegSearch(InteriorGraph graph, InteriorPathFinder finder, InteriorRisks risks, List<InteriorSide> sides) {
        this.graph = graph;
        this.finder = finder;
        this.risks = risks;
        this.sides = sides;
    }

    /**
     * Searches until a solution is within the targets, the tree is complete, or {@code maxBranchCount} is reached.
     *
     * @param freeBranchCount after this many branches, a node that is above a target becomes a leaf
     * @param symmetric the two sides are equal and the leaves are not needed, so mirrored branches can be skipped
     */
    void run(int freeBranchCount, int maxBranchCount, boolean symmetric) {
        InteriorSide firstSide = sides.get(0);
        SidePaths first = findPaths(firstSide, firstSide.avoidedRisks, null);
        if (sides.size() == 1) {
            leaves.add(List.of(firstSide.avoidedRisks));
            if (first != null) {
                addSolution(List.of(first));
            }
            return;
        }
        InteriorSide secondSide = sides.get(1);
        SidePaths second = symmetric ? first : findPaths(secondSide, secondSide.avoidedRisks, null);
        PriorityQueue<Node> queue = new PriorityQueue<>(BY_LATENCY);
        addNode(queue, firstSide.avoidedRisks, first, secondSide.avoidedRisks, second);
        int branchCount = 0;
        while (!queue.isEmpty() && !isWithinTargets()) {
            Node node = queue.remove();
            boolean isMirrored = symmetric && branchCount == 0;
            truncated |= branchCount == maxBranchCount;
            boolean isLeaf = truncated || (branchCount >= freeBranchCount && node.exceedsTarget());
            int conflict = isLeaf ? RiskSet.NO_RISK : findBranchingConflict(node, !symmetric && branchCount == 0);
            if (conflict == RiskSet.NO_RISK) {
                leaves.add(List.of(node.firstRisks, node.secondRisks));
                continue;
            }
            branchCount++;
            RiskList firstRisks = node.firstRisks.withRisk(conflict);
            addNode(queue, firstRisks, findPaths(firstSide, firstRisks, null), node.secondRisks, node.second);
            if (!isMirrored) {
                RiskList secondRisks = node.secondRisks.withRisk(conflict);
                addNode(queue, node.firstRisks, node.first, secondRisks, findPaths(secondSide, secondRisks, null));
            }
        }
    }

    /** Returns the paths of each side in the best solution, or none. */
    List<SidePaths> getBestPaths() {
        return best == null ? List.of() : best.paths;
    }

    boolean isWithinTargets() {
        return best != null && best.excessUs == 0;
    }

    boolean isTruncated() {
        return truncated;
    }

    /** Returns, for each leaf, the risks that each side avoids. Complete unless {@link #isWithinTargets}. */
    List<List<RiskList>> getLeaves() {
        return leaves;
    }

    private void addNode(
            PriorityQueue<Node> queue,
            RiskList firstRisks,
            @Nullable SidePaths first,
            RiskList secondRisks,
            @Nullable SidePaths second) {
        if (first == null || second == null) {
            leaves.add(List.of(firstRisks, secondRisks));
        } else {
            queue.add(new Node(firstRisks, first, secondRisks, second));
        }
    }

    /** Records the solutions that are cheap to find from {@code node}, and returns a conflict unless it is a leaf. */
    private int findBranchingConflict(Node node, boolean tryBothOrders) {
        if (isDominated(node)) {
            return RiskSet.NO_RISK;
        }
        RiskSet firstRisks = risks.markRisks(node.first);
        int conflict = risks.findConflict(node.second);
        if (conflict == RiskSet.NO_RISK) {
            addSolution(List.of(node.first, node.second));
            return RiskSet.NO_RISK;
        }
        SidePaths secondDetour = findPaths(sides.get(1), node.secondRisks, firstRisks);
        if (secondDetour != null) {
            // A conflict that even the detour has is a bottleneck, and a branch on it ends sooner.
            int bottleneck = risks.findConflict(secondDetour);
            if (bottleneck == RiskSet.NO_RISK) {
                addSolution(List.of(node.first, secondDetour));
            } else {
                conflict = bottleneck;
            }
        }
        if (tryBothOrders) {
            SidePaths firstDetour = findPaths(sides.get(0), node.firstRisks, risks.markRisks(node.second));
            if (firstDetour != null && risks.findConflict(firstDetour) == RiskSet.NO_RISK) {
                addSolution(List.of(firstDetour, node.second));
            }
        }
        return isWithinTargets() || isDominated(node) ? RiskSet.NO_RISK : conflict;
    }

    private boolean isDominated(Node node) {
        for (Solution solution : solutions) {
            if (solution.paths.get(0).latencyUs() <= node.first.latencyUs()
                    && solution.paths.get(1).latencyUs() <= node.second.latencyUs()) {
                return true;
            }
        }
        return false;
    }

    private void addSolution(List<SidePaths> paths) {
        int excessUs = 0;
        int latencyUs = 0;
        for (int side = 0; side < paths.size(); side++) {
            SidePaths sidePaths = paths.get(side);
            // The loop can be cut out, which gives a shorter path over other ports. The correction shows it.
            if (risks.hasLoop(sidePaths)) {
                return;
            }
            excessUs += Math.max(0, sidePaths.latencyUs() - sidePaths.side().targetUs);
            latencyUs += sidePaths.latencyUs();
        }
        Solution solution = new Solution(paths, excessUs, latencyUs);
        solutions.add(solution);
        if (best == null || solution.isBetterThan(best)) {
            best = solution;
        }
    }

    private @Nullable SidePaths findPaths(InteriorSide side, RiskList avoidedRisks, @Nullable RiskSet penalizedRisks) {
        finder.setAvoidedRisks(avoidedRisks);
        int[][] legLinks = new int[side.getLegCount()][];
        int latencyUs = 0;
        for (int leg = 0; leg < legLinks.length; leg++) {
            int[] links = finder.findPath(
                    side.getStartSwitch(leg), side.getEndSwitch(leg), side.limitUs - latencyUs, penalizedRisks);
            if (links == null) {
                return null;
            }
            legLinks[leg] = links;
            for (int link : links) {
                latencyUs += graph.latenciesUs[link >> 1];
            }
        }
        return new SidePaths(side, legLinks, latencyUs);
    }

    /** The risks that each side avoids, and its shortest paths without them. */
    private record Node(RiskList firstRisks, SidePaths first, RiskList secondRisks, SidePaths second) {
        boolean exceedsTarget() {
            return first.latencyUs() > first.side().targetUs || second.latencyUs() > second.side().targetUs;
        }

        int getTotalLatencyUs() {
            return first.latencyUs() + second.latencyUs();
        }
    }

    /** {@code excessUs} is the latency above the targets. */
    private record Solution(List<SidePaths> paths, int excessUs, int latencyUs) {
        boolean isBetterThan(Solution other) {
            return excessUs != other.excessUs ? excessUs < other.excessUs : latencyUs < other.latencyUs;
        }
    }
}
