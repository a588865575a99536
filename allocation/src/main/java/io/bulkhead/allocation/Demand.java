package io.bulkhead.allocation;

import com.google.common.primitives.Ints;
import io.bulkhead.model.EndpointEntry;
import io.bulkhead.model.FlowSpec;
import io.bulkhead.protocol.PathRecord;
import io.bulkhead.routing.BoundaryTopology;
import io.bulkhead.routing.DiversityRules;
import io.bulkhead.routing.IntSets;
import io.bulkhead.routing.Latency;

/** A flow's specification, resolved against the parent's inventory. */
record Demand(
        BoundaryTopology topology,
        FlowSpec spec,
        int sourceDomain,
        int sourceEndpoint,
        int destinationDomain,
        int destinationEndpoint,
        long bandwidthKbps,
        int boundUs,
        DiversityRules rules) {

    static Demand resolveSpec(BoundaryTopology topology, FlowSpec spec) {
        EndpointEntry source = topology.getEndpoint(spec.getSource());
        EndpointEntry destination = topology.getEndpoint(spec.getDestination());
        return new Demand(
                topology,
                spec,
                source.getDomain(),
                source.getNumber(),
                destination.getDomain(),
                destination.getNumber(),
                Integer.toUnsignedLong(spec.getBandwidthKbps()),
                Latency.clampBound(spec.getMaxLatencyUs()),
                DiversityRules.of(spec));
    }

    /** Returns whether at most one of two paths may visit {@code domain}. A region keeps its own domains apart. */
    boolean isExclusive(int domain) {
        return rules.domain() && !isEndDomain(domain) && !topology.isRegion(domain) && !isOutside(domain);
    }

    boolean isOutside(int domain) {
        return domain == topology.getOutsideDomain();
    }

    boolean isEndDomain(int domain) {
        return domain == sourceDomain || domain == destinationDomain;
    }

    /**
     * Returns the index that follows the domain's port indexes. As an entry it is the flow's source, and as an exit
     * the flow's destination.
     */
    int getEndpointIndex(int domain) {
        return topology.exits[domain].length;
    }

    /** Returns the links of {@code path} between this flow's endpoints, without latencies; no links if the source has moved. */
    AbstractPath resolvePath(TopologyView view, PathRecord path) {
        int[] links = Ints.toArray(path.getRoute().getLinksList());
        boolean hasSameSource = links.length > 0 && topology.getFromDomain(links[0]) == sourceDomain;
        return new AbstractPath(
                topology,
                view.getEnd(sourceDomain, sourceEndpoint),
                view.getEnd(destinationDomain, destinationEndpoint),
                hasSameSource ? links : IntSets.EMPTY,
                new int[hasSameSource ? links.length + 1 : 1],
                0);
    }
}
