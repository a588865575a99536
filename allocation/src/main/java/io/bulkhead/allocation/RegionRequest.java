package io.bulkhead.allocation;

import io.bulkhead.allocation.RelatedPaths.GroupPath;
import io.bulkhead.allocation.RelatedPaths.Sharing;
import io.bulkhead.model.DomainEntry;
import io.bulkhead.model.EndpointEntry;
import io.bulkhead.model.FlowSpec;
import io.bulkhead.protocol.LegCredit;
import io.bulkhead.protocol.LegRequest;
import io.bulkhead.protocol.PathRecord;
import io.bulkhead.protocol.SideRequest;
import io.bulkhead.routing.BoundaryTopology;
import io.bulkhead.routing.DiversityRules;
import io.bulkhead.routing.Latency;
import io.bulkhead.routing.Terminal;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Optional;
import java.util.function.LongFunction;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** A parent's request for legs, resolved against a region's inventory and the legs that it has. Immutable. */
public final class RegionRequest {
    final LegRequest message;
    final Demand demand;

    /** Parts of the path from which every side must be disjoint. */
    final List<PathRecord> fixedPaths = new ArrayList<>(0);

    final RequestFactory requests;

    /** The request names a leg that the region does not have, or excludes the domain of an endpoint. */
    private boolean isImpossible;

    /**
     * @param ingressPaths the flow's paths if its ingress is in this region; null to take the request's word
     * @param reverseIngressPaths the same for the reverse direction of a bidirectional flow
     * @param findLeg returns the leg that is held or in use with an ID, or null
     */
    public RegionRequest(
            BoundaryTopology topology,
            LegRequest message,
            @Nullable List<PathRecord> ingressPaths,
            @Nullable List<PathRecord> reverseIngressPaths,
            LongFunction<@Nullable RegionLeg> findLeg) {
        this.message = message;
        isImpossible = !isWellFormed(topology, message);
        demand = resolveDemand(
                topology,
                message,
                isImpossible ? List.of() : message.getSides(0).getTerminalsList());
        for (long legId : message.getFixedLegIdsList()) {
            RegionLeg leg = findLeg.apply(legId);
            isImpossible |= leg == null && demand.isOutside(demand.sourceDomain());
            fixedPaths.add(findOwnPath(legId, ingressPaths)
                    .orElseGet(() -> createPart(legId, leg).build()));
        }
        List<GroupPath> groupPaths = new ArrayList<>(0);
        for (long legId : message.getGroupLegIdsList()) {
            RegionLeg leg = findLeg.apply(legId);
            EndpointEntry source = topology.findEndpoint(message.getGroupLegSourcesOrDefault(legId, -1));
            isImpossible |= leg == null && source == null;
            PathRecord part = createPart(legId, leg).build();
            Sharing sharing = message.getIgnoresGroupSrlgs() ? Sharing.NAMED_SRLGS : Sharing.NOTHING;
            if (message.getSwitchSharingLegIdsList().contains(legId)) {
                sharing = Sharing.SWITCHES;
            }
            groupPaths.add(
                    source == null
                            ? new GroupPath(topology.getOutsideDomain(), 0, part, sharing)
                            : new GroupPath(source.getDomain(), source.getNumber(), part, sharing));
        }
        List<GroupPath> replacedPaths = new ArrayList<>(0);
        for (LegCredit credit : message.getCreditsList()) {
            EndpointEntry source = topology.findEndpoint(message.getGroupLegSourcesOrDefault(credit.getLegId(), -1));
            if (source != null && ingressPaths == null) {
                PathRecord.Builder part = createPart(credit.getLegId(), findLeg.apply(credit.getLegId()));
                replacedPaths.add(new GroupPath(
                        source.getDomain(),
                        source.getNumber(),
                        part.setBandwidthKbps(credit.getBandwidthKbps()).build()));
            }
        }
        requests = new RequestFactory(
                demand,
                ingressPaths != null ? ingressPaths : resolveCredits(message.getCreditsList(), findLeg),
                new RelatedPaths(
                        reverseIngressPaths != null
                                ? reverseIngressPaths
                                : resolveCredits(message.getReverseCreditsList(), findLeg),
                        groupPaths,
                        replacedPaths),
                message.getKeepsReservations());
        isImpossible |= getExcludedDomains().stream().anyMatch(demand::isEndDomain);
    }

    private static boolean isWellFormed(BoundaryTopology topology, LegRequest message) {
        for (SideRequest side : message.getSidesList()) {
            List<Integer> terminals = side.getTerminalsList();
            if (terminals.isEmpty()
                    || terminals.size() % 2 != 0
                    || !side.getAvoidedSrlgsList().stream().allMatch(topology::hasSrlg)) {
                return false;
            }
            for (int terminal : terminals) {
                int number = Terminal.getNumber(terminal);
                if (Terminal.isEndpoint(terminal)
                        ? topology.findEndpoint(number) == null
                        : topology.findExit(topology.getOutsideDomain(), number) < 0) {
                    return false;
                }
            }
        }
        return message.getSidesCount() == 1 || message.getSidesCount() == 2;
    }

    private static Demand resolveDemand(BoundaryTopology topology, LegRequest message, List<Integer> terminals) {
        EndpointEntry source = resolveEnd(topology, terminals, 0);
        EndpointEntry destination = resolveEnd(topology, terminals, terminals.size() - 1);
        FlowSpec spec = FlowSpec.newBuilder()
                .setBandwidthKbps(message.getBandwidthKbps())
                .setBidirectional(message.getBidirectional())
                .addAllExcludeDomains(message.getExcludedDomainsList())
                .build();
        return new Demand(
                topology,
                spec,
                source.getDomain(),
                source.getNumber(),
                destination.getDomain(),
                destination.getNumber(),
                Integer.toUnsignedLong(message.getBandwidthKbps()),
                Latency.UNBOUNDED,
                new DiversityRules(message.getNodeDisjoint(), message.getSrlgDisjoint(), message.getDomainDisjoint()));
    }

    private static EndpointEntry resolveEnd(BoundaryTopology topology, List<Integer> terminals, int index) {
        return !terminals.isEmpty() && Terminal.isEndpoint(terminals.get(index))
                ? topology.getEndpoint(Terminal.getNumber(terminals.get(index)))
                : EndpointEntry.newBuilder()
                        .setDomain(topology.getOutsideDomain())
                        .build();
    }

    /** The parent knows a path that the region has placed as one first leg, whose ID no child has. */
    private static Optional<PathRecord> findOwnPath(long legId, @Nullable List<PathRecord> ingressPaths) {
        return Stream.ofNullable(ingressPaths)
                .flatMap(List::stream)
                .filter(path -> RegionLeg.computePathId(path) == legId)
                .findFirst();
    }

    /** The region passes the IDs of first legs through unchanged, so one that it does not know is a child's. */
    private static PathRecord.Builder createPart(long legId, @Nullable RegionLeg leg) {
        return leg == null
                ? PathRecord.newBuilder().setFirstLegId(legId)
                : PathRecord.newBuilder().setRoute(leg.route());
    }

    /** Omits the credits for other flows' paths that start in this region. */
    private List<PathRecord> resolveCredits(List<LegCredit> credits, LongFunction<@Nullable RegionLeg> findLeg) {
        List<PathRecord> parts = new ArrayList<>(credits.size());
        for (LegCredit credit : credits) {
            RegionLeg leg = findLeg.apply(credit.getLegId());
            if ((leg != null || credit.getFirstLeg()) && !message.containsGroupLegSources(credit.getLegId())) {
                parts.add(createPart(credit.getLegId(), leg)
                        .setBandwidthKbps(credit.getBandwidthKbps())
                        .build());
            }
        }
        return parts;
    }

    /** Returns the child with the flow's source, or the outside domain. */
    public int getSourceDomain() {
        return demand.sourceDomain();
    }

    public int getDestinationDomain() {
        return demand.destinationDomain();
    }

    public boolean hasEndpointIn(int domain) {
        return demand.isEndDomain(domain);
    }

    /** Returns the bandwidth of one direction's reservations on {@code directedLink} that the request may use. */
    public long getCreditKbps(int directedLink, boolean isReverse) {
        RelatedPaths related = requests.related();
        return RequestFactory.sumCreditsKbps(
                related.addReplacedPaths(isReverse ? related.reversePaths() : requests.heldPaths()), directedLink);
    }

    boolean isImpossible() {
        return isImpossible;
    }

    private BitSet getExcludedDomains() {
        BitSet domains = new BitSet();
        for (String id : message.getExcludedDomainsList()) {
            DomainEntry domain = demand.topology().findDomain(id);
            if (domain != null) {
                domains.set(domain.getNumber());
            }
        }
        return domains;
    }

    /** Returns what every side must avoid. */
    PathConstraints createConstraints() {
        BitSet links = new BitSet();
        BitSet domains = getExcludedDomains();
        for (PathRecord path : fixedPaths) {
            for (int link : path.getRoute().getLinksList()) {
                links.set(link >> 1);
                int domain = demand.topology().getToDomain(link);
                if (demand.isExclusive(domain)) {
                    domains.set(domain);
                }
            }
        }
        PathConstraints constraints = PathConstraints.NONE.withoutLinks(links).withoutDomains(domains);
        return RelatedPathRules.avoidGroup(constraints, requests.related().groupPaths());
    }
}
