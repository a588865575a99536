package io.bulkhead.lab.judge;

import io.bulkhead.lab.evidence.PathRecord.TablePath;
import io.bulkhead.lab.flat.FlatNetwork;
import io.bulkhead.model.FlowSpec;
import java.util.List;
import java.util.stream.IntStream;

/**
 * A path from the switch tables, with the direction of each link.
 *
 * @param isContiguous whether the links form a walk from the flow's source and, if complete, to its destination
 */
@SuppressWarnings("ArrayRecordComponent") // Paths are compared by their links, never as records.
record TracedPath(
        String id,
        List<String> links,
        int source,
        int[] arcs,
        boolean isComplete,
        boolean isDuplicate,
        boolean isContiguous) {
    /** Traces {@code path} for the first of {@code revisions}, which is not empty, whose endpoints it fits. */
    static TracedPath trace(FlatNetwork network, TablePath path, List<FlowSpec> revisions) {
        TracedPath traced = trace(network, path, revisions.get(0));
        for (int i = 1; i < revisions.size() && !traced.isContiguous(); i++) {
            traced = trace(network, path, revisions.get(i));
        }
        return traced;
    }

    private static TracedPath trace(FlatNetwork network, TablePath path, FlowSpec flow) {
        int source = network.getEndpointSwitch(flow.getSource());
        int[] arcs = new int[path.links().size()];
        int current = source;
        boolean isContiguous = true;
        for (int i = 0; i < arcs.length; i++) {
            int forward = 2 * network.getNetwork().getLinkIndex(path.links().get(i));
            arcs[i] = network.getTail(forward) == current ? forward : forward + 1;
            isContiguous &= network.getTail(arcs[i]) == current;
            current = network.getHead(arcs[i]);
        }
        isContiguous &= !path.isComplete() || current == network.getEndpointSwitch(flow.getDestination());
        return new TracedPath(
                path.pathId(), path.links(), source, arcs, path.isComplete(), path.isDuplicate(), isContiguous);
    }

    int getLastSwitch(FlatNetwork network) {
        return arcs.length == 0 ? source : network.getHead(arcs[arcs.length - 1]);
    }

    IntStream streamSwitches(FlatNetwork network) {
        return IntStream.concat(IntStream.of(source), IntStream.of(arcs).map(network::getHead));
    }

    boolean entersDomain(FlatNetwork network, int domain) {
        return streamSwitches(network).anyMatch(index -> network.getDomain(index) == domain);
    }
}
