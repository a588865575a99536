package io.bulkhead.allocation;

import io.bulkhead.allocation.LinkSearch.End;
import io.bulkhead.routing.Latency;
import java.util.function.IntPredicate;
import org.jspecify.annotations.Nullable;

/** Searches one view for paths between the endpoints of one flow, whose domains must be available. */
final class AbstractPathFinder implements PairSearch.PathFinder {
    final PathRisks risks;
    final SearchGraph graph;
    private final End source;
    private final End destination;
    private final int directUs;

    AbstractPathFinder(Demand demand, TopologyView view, IntPredicate hasCapacity) {
        this(demand, new SearchGraph(view, hasCapacity));
    }

    AbstractPathFinder(Demand demand, SearchGraph graph) {
        this.graph = graph;
        source = graph.view.getEnd(demand.sourceDomain(), demand.sourceEndpoint());
        destination = graph.view.getEnd(demand.destinationDomain(), demand.destinationEndpoint());
        directUs = source.domain() == destination.domain() ? computeDirectBoundUs() : 0;
        risks = new PathRisks(demand, graph.view, source, destination);
    }

    /** Latencies between endpoints are not advertised, but the triangle inequality bounds them. */
    private int computeDirectBoundUs() {
        // The inequality does not hold at an endpoint whose domain is excluded from transit.
        if (!graph.view.isFullyAvailable(source.domain())) {
            return 0;
        }
        int[] sourceUs = source.access().latenciesUs();
        int[] destinationUs = destination.access().latenciesUs();
        int boundUs = 0;
        for (int port = 0; port < sourceUs.length - 1; port++) {
            int nearUs = Math.min(sourceUs[port], destinationUs[port]);
            boundUs = Math.max(boundUs, Latency.inferBoundUs(nearUs, Math.max(sourceUs[port], destinationUs[port])));
        }
        return boundUs;
    }

    @Nullable
    AbstractPath findPath(PathConstraints constraints, int limitUs) {
        return findPath(0, constraints, limitUs, null);
    }

    @Override
    public @Nullable AbstractPath findPath(
            int side, PathConstraints constraints, int limitUs, @Nullable PathConstraints penalized) {
        return graph.findPath(source, destination, directUs, constraints, limitUs, penalized);
    }
}
