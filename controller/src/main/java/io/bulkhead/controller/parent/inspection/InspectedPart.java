package io.bulkhead.controller.parent.inspection;

import io.bulkhead.controller.parent.operations.PathPart;
import io.bulkhead.controller.parent.state.Flow;
import io.bulkhead.controller.parent.state.Path;
import io.bulkhead.model.Diversity;
import io.bulkhead.model.EndpointEntry;
import io.bulkhead.protocol.DisjointLegs;
import io.bulkhead.protocol.LegQuery;
import io.bulkhead.protocol.RouteRecord;
import io.bulkhead.routing.BoundaryTopology;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * A path or a part of one, and what an inspection compares its legs with.
 *
 * @param partners the parts of the flow's other path, or of another member's of its diversity group
 * @param rules how {@code part} must be disjoint from {@code partners}; its legs are ignored
 */
public record InspectedPart(PathPart part, List<PathPart> partners, DisjointLegs rules) {
    static InspectedPart of(Path path, @Nullable Path partner) {
        Flow direction = path.direction;
        List<Diversity> diversity = partner == null || partner.flow == path.flow
                ? direction.getSpec().getDiversityList()
                : List.of(Diversity.SRLG);
        return partner == null
                ? new InspectedPart(toPart(path), List.of(), DisjointLegs.getDefaultInstance())
                : new InspectedPart(
                        toPart(path),
                        List.of(toPart(partner)),
                        DisjointLegs.newBuilder()
                                .setNodeDisjoint(diversity.contains(Diversity.NODE))
                                .setSrlgDisjoint(diversity.contains(Diversity.SRLG))
                                .setDomainDisjoint(diversity.contains(Diversity.DOMAIN))
                                .addEndpoints(direction.source.getNumber())
                                .addEndpoints(direction.destination.getNumber())
                                .build());
    }

    private static PathPart toPart(Path path) {
        return new PathPart(
                path.getRecord(),
                path.direction.source.getNumber(),
                path.flow.getSpec().getPinned());
    }

    List<PathPart.Visit> listVisits(BoundaryTopology topology) {
        List<PathPart.Visit> partnerVisits = partners.stream()
                .flatMap(partner -> partner.listVisits(topology).stream())
                .toList();
        return part.listVisits(topology).stream()
                .map(visit ->
                        new PathPart.Visit(visit.link(), visit.domain(), createQuery(topology, visit, partnerVisits)))
                .toList();
    }

    private LegQuery createQuery(BoundaryTopology topology, PathPart.Visit visit, List<PathPart.Visit> partnerVisits) {
        LegQuery.Builder query = visit.leg().toBuilder();
        RouteRecord route = part.record().getRoute();
        if (visit.link() == PathPart.NO_LINK && route.getLinksCount() > 0) {
            query.setExitPort(route.getLinks(0) >> 1);
        }
        List<LegQuery> partnerLegs = partnerVisits.stream()
                .filter(other -> other.domain() == visit.domain())
                .map(PathPart.Visit::leg)
                .toList();
        if (!partnerLegs.isEmpty()) {
            query.setPartner(rules.toBuilder()
                    .clearLegs()
                    .addAllLegs(partnerLegs)
                    .clearEndpoints()
                    .addAllEndpoints(rules.getEndpointsList().stream()
                            .filter(number -> isInDomain(topology, number, visit.domain()))
                            .toList()));
        }
        return query.build();
    }

    private static boolean isInDomain(BoundaryTopology topology, int endpointNumber, int domain) {
        EndpointEntry endpoint = topology.findEndpoint(endpointNumber);
        return endpoint != null && endpoint.getDomain() == domain;
    }

    /** Returns whether the part breaks its rules in what this group can see. Its children check the rest. */
    boolean overlapsPartners(BoundaryTopology topology) {
        return sharesBoundaryLink() || (rules.getDomainDisjoint() && sharesTransitDomain(topology));
    }

    private boolean sharesTransitDomain(BoundaryTopology topology) {
        Set<Integer> partnerDomains = partners.stream()
                .flatMap(partner -> partner.listVisits(topology).stream())
                .map(PathPart.Visit::domain)
                .collect(Collectors.toSet());
        return part.listVisits(topology).stream()
                .map(PathPart.Visit::domain)
                .anyMatch(domain -> partnerDomains.contains(domain)
                        && !topology.isRegion(domain)
                        && rules.getEndpointsList().stream().noneMatch(number -> isInDomain(topology, number, domain)));
    }

    private boolean sharesBoundaryLink() {
        return partners.stream()
                .flatMap(partner -> partner.record().getRoute().getLinksList().stream())
                .anyMatch(link ->
                        part.record().getRoute().getLinksList().stream().anyMatch(own -> own >> 1 == link >> 1));
    }
}
