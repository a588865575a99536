package io.bulkhead.allocation;

import io.bulkhead.allocation.LinkSearch.End;
import io.bulkhead.protocol.SideRequest;
import io.bulkhead.routing.BoundaryTopology;
import io.bulkhead.routing.Latency;
import io.bulkhead.routing.Terminal;
import java.util.Arrays;
import java.util.BitSet;
import java.util.function.IntPredicate;
import org.jspecify.annotations.Nullable;

/** Searches a region for the sides of one request. A side is one {@link AbstractPath} that visits the outside domain between its legs. */
final class RegionPathFinder {
    /** The directed links that a search skipped for their capacity. */
    final BitSet fullLinks = new BitSet(0);

    final PathRisks risks;
    private final BoundaryTopology topology;
    private final SearchGraph graph;
    private final End source;
    private final End destination;

    /** The children with the endpoints must be available. {@code hasCapacity} tests a directed link between two children. */
    RegionPathFinder(Demand demand, TopologyView view, IntPredicate hasCapacity) {
        topology = demand.topology();
        graph = new SearchGraph(view, link -> {
            boolean fits = topology.isOuterLink(link >> 1) || hasCapacity.test(link);
            if (!fits) {
                fullLinks.set(link);
            }
            return fits;
        });
        source = view.getEnd(demand.sourceDomain(), demand.sourceEndpoint());
        destination = view.getEnd(demand.destinationDomain(), demand.destinationEndpoint());
        risks = new PathRisks(demand, view, source, destination);
    }

    boolean isCapacityLimited() {
        return !fullLinks.isEmpty();
    }

    /** Returns a path between the terminals of {@code side}, with the guarantees of {@link SearchGraph#findPath}. */
    @Nullable
    AbstractPath findPath(
            SideRequest side, PathConstraints constraints, int limitUs, @Nullable PathConstraints penalized) {
        AbstractPath path = null;
        for (int index = 0; index < side.getTerminalsCount(); index += 2) {
            AbstractPath leg = graph.findPath(
                    getEnd(side.getTerminals(index), source),
                    getEnd(side.getTerminals(index + 1), destination),
                    Terminal.isEndpoint(side.getTerminals(index)) ? 0 : Latency.UNREACHABLE,
                    constraints,
                    limitUs - (path == null ? 0 : path.latencyUs),
                    penalized);
            if (leg == null) {
                return null;
            }
            path = path == null ? leg : path.appendPath(leg);
        }
        return path;
    }

    private End getEnd(int terminal, End endpoint) {
        return Terminal.isEndpoint(terminal) ? endpoint : graph.view.getEndBefore(getEntry(terminal));
    }

    private int getEntry(int portTerminal) {
        return topology.findExit(topology.getOutsideDomain(), Terminal.getNumber(portTerminal));
    }

    /** Returns the least latency from {@code origin} to each of {@code terminals}, or the reverse if {@code isInbound}. */
    int[] computeDistancesUs(int origin, boolean isInbound, PathConstraints constraints, int[] terminals) {
        boolean hasGoal = !isInbound && destination.domain() != topology.getOutsideDomain();
        int[] linkDistancesUs = graph.computeDistancesUs(
                getEnd(origin, isInbound ? destination : source), hasGoal ? destination : null, constraints, isInbound);
        return Arrays.stream(terminals)
                .map(terminal -> linkDistancesUs[
                        Terminal.isEndpoint(terminal) ? linkDistancesUs.length - 1 : getEntry(terminal) ^ 1])
                .toArray();
    }
}
