package io.bulkhead.allocation;

import io.bulkhead.allocation.Negotiation.Crossing;
import io.bulkhead.model.EndpointEntry;
import io.bulkhead.model.FlowSpec;
import io.bulkhead.routing.BoundaryTopology;
import io.bulkhead.routing.DiversityRules;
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

    /** Returns the position of a leg in a matrix over the domain's port indexes and the endpoint index. */
    int getCell(int domain, int entryIndex, int exitIndex) {
        return entryIndex * (getEndpointIndex(domain) + 1) + exitIndex;
    }

    /** Returns the lower bounds that rule out {@code crossing}. */
    int[] createExclusion(Crossing crossing) {
        int domain = crossing.domain();
        int entryIndex = crossing.entryLink() == Crossing.ENDPOINT
                ? getEndpointIndex(domain)
                : topology.exitIndexes[crossing.entryLink() ^ 1];
        int exitIndex = crossing.exitLink() == Crossing.ENDPOINT
                ? getEndpointIndex(domain)
                : topology.exitIndexes[crossing.exitLink()];
        int[] boundsUs = createMatrix(domain);
        boundsUs[getCell(domain, entryIndex, exitIndex)] = Latency.UNREACHABLE;
        return boundsUs;
    }

    int[] createMatrix(int domain) {
        int size = getEndpointIndex(domain) + 1;
        return new int[size * size];
    }
}
