package io.bulkhead.allocation;

import io.bulkhead.allocation.LinkSearch.End;
import io.bulkhead.allocation.LinkSearch.Purpose;
import java.util.Objects;
import java.util.function.IntPredicate;
import org.jspecify.annotations.Nullable;

/** What one flow may use of a view. It runs that flow's searches, on one thread at a time. */
final class SearchGraph {
    /** A longer search from the source has probably met an obstacle near its goal, which a search from there finds at once. */
    private static final int FORWARD_EXPANSION_COUNT = 16;

    /** In a shortage, a search from the destination ends first in 19 of 20 cases. See journal/shortages.md. */
    private static final int BACKWARD_EXPANSION_COUNT = 160;

    final TopologyView view;

    /** Tests a directed link. */
    final IntPredicate hasCapacity;

    final FlowCuts cuts;

    final SearchHints hints;

    private @Nullable LinkSearch latest;

    SearchGraph(TopologyView view, IntPredicate hasCapacity) {
        this(view, hasCapacity, FlowCuts.NONE);
    }

    SearchGraph(TopologyView view, IntPredicate hasCapacity, FlowCuts cuts) {
        this(view, hasCapacity, cuts, new SearchHints());
    }

    SearchGraph(TopologyView view, IntPredicate hasCapacity, FlowCuts cuts, SearchHints hints) {
        this.view = view;
        this.hasCapacity = hasCapacity;
        this.cuts = cuts;
        this.hints = hints;
    }

    /**
     * Returns a path within {@code limitUs}. Without {@code penalized}, it is a shortest path and null proves that none
     * exists. With it, the path has few of those links and domains, and none whenever that is possible.
     *
     * @param directUs the advertised latency of a leg between the two ends, if they are in one domain
     */
    @Nullable
    AbstractPath findPath(
            End source,
            End destination,
            int directUs,
            PathConstraints constraints,
            int limitUs,
            @Nullable PathConstraints penalized) {
        latest = runSearches(source, destination, directUs, constraints, limitUs, penalized);
        return latest.extractPath(source, destination);
    }

    /** Must directly follow a {@link #findPath} that has returned null. */
    void addObstacles(Obstacles obstacles) {
        Objects.requireNonNull(latest).addObstacles(obstacles);
    }

    /** Returns the search that has ended first. */
    private LinkSearch runSearches(
            End source,
            End destination,
            int directUs,
            PathConstraints constraints,
            int limitUs,
            @Nullable PathConstraints penalized) {
        boolean prefersBackward = hints.prefersBackward;
        LinkSearch first = prepareSearch(prefersBackward, source, destination, constraints)
                .startSearch(prefersBackward ? source : destination, directUs, limitUs, penalized);
        int firstCount = prefersBackward ? BACKWARD_EXPANSION_COUNT : FORWARD_EXPANSION_COUNT;
        if (first.expandNodes(firstCount)) {
            return first;
        }
        LinkSearch second = prepareSearch(!prefersBackward, source, destination, constraints)
                .startSearch(prefersBackward ? destination : source, directUs, limitUs, penalized);
        while (!second.expandNodes(prefersBackward ? FORWARD_EXPANSION_COUNT : BACKWARD_EXPANSION_COUNT)) {
            if (first.expandNodes(firstCount)) {
                return first;
            }
        }
        hints.prefersBackward = !prefersBackward;
        return second;
    }

    private LinkSearch prepareSearch(boolean isBackward, End source, End destination, PathConstraints constraints) {
        return LinkSearch.prepareSearch(
                isBackward ? Purpose.BACKWARD : Purpose.FORWARD,
                this,
                isBackward ? destination : source,
                constraints,
                isBackward);
    }

    /** See {@link LinkSearch#computeDistancesUs}. */
    int[] computeDistancesUs(End origin, @Nullable End goal, PathConstraints constraints, boolean isInbound) {
        return LinkSearch.prepareSearch(Purpose.DISTANCES, this, origin, constraints, isInbound)
                .computeDistancesUs(goal);
    }
}
