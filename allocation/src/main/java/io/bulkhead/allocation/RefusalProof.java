package io.bulkhead.allocation;

import io.bulkhead.allocation.Negotiation.Options;
import io.bulkhead.routing.BoundaryTopology;
import java.util.BitSet;
import java.util.List;

/**
 * Why a flow has no paths. It stays valid while its cut holds, and one of {@code dependencies} has no changed element.
 *
 * @param dependencies sets of domains and boundary links, numbered as by {@link #getLinkElement}
 * @param options what the search avoided
 */
public record RefusalProof(Cut cut, List<BitSet> dependencies, Options options) {
    /** A domain's element is its number, and those of the boundary links follow. */
    public static int getLinkElement(BoundaryTopology topology, int link) {
        return topology.getDomainCount() + link;
    }

    /** Returns whether both prove the same refusal, so that either is sufficient. */
    public boolean hasSameConclusion(RefusalProof other) {
        return cut.requests.equals(other.cut.requests)
                && options.singlePath() == other.options.singlePath()
                && options.avoidsSameElements(other.options);
    }
}
