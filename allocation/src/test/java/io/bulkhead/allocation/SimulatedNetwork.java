package io.bulkhead.allocation;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Iterables;
import com.google.common.collect.Lists;
import com.google.common.primitives.Ints;
import io.bulkhead.model.BoundaryLink;
import io.bulkhead.model.DomainInventory;
import io.bulkhead.model.EndpointEntry;
import io.bulkhead.model.FlowSpec;
import io.bulkhead.model.InteriorLink;
import io.bulkhead.model.Refusal;
import io.bulkhead.model.network.Inventories;
import io.bulkhead.model.network.Network;
import io.bulkhead.protocol.CapacityCut;
import io.bulkhead.protocol.CostAdvertisement;
import io.bulkhead.protocol.LegAnswer;
import io.bulkhead.protocol.PathRecord;
import io.bulkhead.protocol.RouteRecord;
import io.bulkhead.routing.BoundaryTopology;
import io.bulkhead.routing.CapacityLedger;
import io.bulkhead.routing.InteriorCuts;
import io.bulkhead.routing.InteriorGraph;
import io.bulkhead.routing.InteriorRouter;
import io.bulkhead.routing.InvalidClaimException;
import io.bulkhead.routing.Leg;
import io.bulkhead.routing.LegOffer;
import io.bulkhead.routing.LocalPlacement;
import io.bulkhead.routing.Reservation;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Random;
import java.util.function.BiFunction;
import java.util.function.ObjIntConsumer;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** A parent and its domains in one thread, which follow the reservation protocol with no messages or logs. */
final class SimulatedNetwork {
    final Network network;
    final BoundaryTopology topology;
    final List<SimulatedDomain> domains = new ArrayList<>();
    final BitSet failedLinks = new BitSet();
    final BitSet unavailableDomains = new BitSet();
    final BitSet avoidedDomains = new BitSet();

    /** By directed link of the whole network. */
    final long[] flatResidualsKbps;

    /** Changes the answer of a domain on its way to the parent. */
    BiFunction<Integer, LegAnswer, LegAnswer> answerFilter = (domain, answer) -> answer;

    /** As {@link #answerFilter}. */
    BiFunction<Integer, CostAdvertisement, CostAdvertisement> advertisementFilter = (domain, costs) -> costs;

    /** As {@link #answerFilter}. */
    BiFunction<Integer, List<CapacityCut>, List<CapacityCut>> cutFilter = (domain, cuts) -> cuts;

    final long[] boundaryResidualsKbps;
    final CutLedger cutLedger;
    private @Nullable TopologyView view;

    /** What the next negotiation must take into account. */
    RelatedPaths relatedPaths = RelatedPaths.NONE;

    /** {@code paths} are all that the flow should have, a kept survivor first; they are not reserved yet. */
    record Outcome(
            List<FlatPath> paths,
            List<FlatPath> reversePaths,
            @Nullable Refusal refusal,
            int roundCount) {
        Outcome(List<FlatPath> paths, @Nullable Refusal refusal, int roundCount) {
            this(paths, List.of(), refusal, roundCount);
        }
    }

    /** Uses {@link Negotiation#advanceBriefly}, as the parent does. */
    boolean defersLongSearches = true;

    SimulatedNetwork(Network network) {
        this.network = network;
        Inventories inventories = Inventories.split(network, new Random(1));
        topology = new BoundaryTopology(inventories.parent());
        inventories.domains().forEach(inventory -> domains.add(new SimulatedDomain(inventory)));
        cutLedger = new CutLedger(domains.size());
        boundaryResidualsKbps = new long[topology.getDirectedLinkCount()];
        Arrays.setAll(boundaryResidualsKbps, topology::getCapacityKbps);
        flatResidualsKbps = new long[2 * network.links().size()];
        Arrays.setAll(flatResidualsKbps, link -> network.links().get(link >> 1).reservableKbps());
    }

    void failLink(int linkIndex) {
        failedLinks.set(linkIndex);
        view = null;
        for (SimulatedDomain domain : domains) {
            for (InteriorLink link : domain.inventory.getLinksList()) {
                if (link.getId().equals(network.links().get(linkIndex).id())) {
                    domain.router.setLinkUsable(link.getNumber(), false);
                }
            }
        }
    }

    void failDomain(int domain) {
        unavailableDomains.set(domain);
        view = null;
    }

    /** Has every domain report its present cuts, which include all requests so far. */
    void reportCuts() {
        for (int domain = 0; domain < domains.size(); domain++) {
            InteriorCuts cuts = domains.get(domain).cuts;
            cuts.searchCuts();
            int maxGroup = topology.exits[domain].length + topology.getEndpointCount(domain);
            try {
                cutLedger.setCuts(
                        domain,
                        cutLedger.getCuts(domain).withChanges(cutFilter.apply(domain, cuts.takeChanges()), maxGroup),
                        Long.MAX_VALUE);
            } catch (InvalidClaimException exception) {
                throw new AssertionError("honest cuts were rejected", exception);
            }
        }
    }

    TopologyView getView() {
        if (view == null) {
            view = createView();
        }
        return view;
    }

    private TopologyView createView() {
        @Nullable DomainCosts[] costs = new DomainCosts[domains.size()];
        for (int domain = 0; domain < costs.length; domain++) {
            try {
                costs[domain] = unavailableDomains.get(domain)
                        ? null
                        : DomainCosts.parse(
                                topology,
                                domain,
                                advertisementFilter.apply(
                                        domain, domains.get(domain).router.computeAdvertisement()));
            } catch (InvalidClaimException exception) {
                throw new AssertionError("an honest advertisement was rejected", exception);
            }
        }
        BitSet usableLinks = new BitSet();
        for (BoundaryLink link : topology.getInventory().getBoundaryLinksList()) {
            usableLinks.set(link.getNumber(), !failedLinks.get(network.getLinkIndex(link.getId())));
        }
        return new TopologyView(topology, costs, usableLinks);
    }

    /** Routes a flow as the controllers do: a local flow first in its domain, and then at the parent. */
    Outcome routeFlow(FlowSpec spec, List<FlatPath> heldPaths, @Nullable FlatPath survivor) {
        Outcome local = routeLocally(spec, heldPaths, survivor);
        return local != null && local.refusal == null ? local : negotiateFlow(spec, heldPaths, survivor, false);
    }

    /** Returns null unless the flow is its domain's to route. */
    @Nullable
    Outcome routeLocally(FlowSpec spec, List<FlatPath> heldPaths, @Nullable FlatPath survivor) {
        EndpointEntry source = topology.getEndpoint(spec.getSource());
        EndpointEntry destination = topology.getEndpoint(spec.getDestination());
        SimulatedDomain domain = domains.get(source.getDomain());
        if (source.getDomain() != destination.getDomain()
                || spec.getExcludeDomainsList().contains(domain.inventory.getId())
                || heldPaths.stream().anyMatch(path -> path.record().hasRoute())) {
            return null;
        }
        LocalPlacement placement = domain.router.placeLocalFlow(
                spec,
                domain.graph.findEndpointSwitch(source.getNumber()),
                domain.graph.findEndpointSwitch(destination.getNumber()),
                Lists.transform(
                        heldPaths,
                        path -> new Reservation(
                                domain.getLeg(path.record().getFirstLegId()),
                                path.record().getBandwidthKbps())),
                survivor == null ? null : domain.getLeg(survivor.record().getFirstLegId()));
        List<FlatPath> paths = new ArrayList<>();
        for (Leg leg : placement.legs()) {
            domain.legs.put(leg.getId(), leg);
            paths.add(flattenPath(
                    spec,
                    PathRecord.newBuilder()
                            .setBandwidthKbps(spec.getBandwidthKbps())
                            .setLatencyUs(leg.getLatencyUs())
                            .setFirstLegId(leg.getId())
                            .addAllSharedSrlgs(Arrays.stream(domain.graph.getSharedSrlgs(leg))
                                    .boxed()
                                    .toList())
                            .build()));
        }
        return new Outcome(paths, placement.refusal(), 0);
    }

    private Step advanceNegotiation(Negotiation negotiation) {
        TopologyView view = getView();
        negotiation.setCuts(cutLedger.createSnapshot());
        Step step = defersLongSearches
                ? negotiation.advanceBriefly(view, boundaryResidualsKbps)
                : negotiation.advance(view, boundaryResidualsKbps);
        return step instanceof Step.Deferred deferred ? deferred.search().get() : step;
    }

    Outcome negotiateFlow(FlowSpec spec, List<FlatPath> heldPaths, @Nullable FlatPath survivor, boolean singlePath) {
        Negotiation negotiation = new Negotiation(
                spec,
                new Negotiation.Options(
                        Lists.transform(heldPaths, FlatPath::record),
                        survivor == null ? null : survivor.record(),
                        singlePath,
                        avoidedDomains,
                        new BitSet()),
                relatedPaths);
        Holds holds = new Holds(spec);
        int roundCount = 0;
        Step step = advanceNegotiation(negotiation);
        for (; step instanceof Step.Ask ask; roundCount++) {
            assertThat(holds.tryHoldLinks(ask, heldPaths)).as("links fit").isTrue();
            holds.releaseLegs(ask);
            holds.answerRequests(ask, negotiation);
            step = advanceNegotiation(negotiation);
        }
        List<Long> heldLegIds = holds.releaseAll();
        if (step instanceof Step.Invalid invalid) {
            throw new InvalidAnswerException(invalid);
        }
        if (step instanceof Step.Refused refused) {
            return new Outcome(List.of(), refused.refusal(), roundCount);
        }
        Step.Agreed agreed = (Step.Agreed) step;
        List<FlatPath> paths = new ArrayList<>();
        if (agreed.keepsSurvivor()) {
            paths.add(Objects.requireNonNull(survivor));
        }
        List<Long> agreedLegIds = new ArrayList<>();
        for (PathRecord record : Iterables.concat(agreed.newPaths(), agreed.reversePaths())) {
            agreedLegIds.add(record.getFirstLegId());
            agreedLegIds.addAll(record.getRoute().getLegIdsList());
        }
        assertThat(heldLegIds).as("legs held at the agreement").containsExactlyInAnyOrderElementsOf(agreedLegIds);
        agreed.newPaths().forEach(record -> paths.add(flattenPath(spec, record)));
        List<FlatPath> reversePaths = agreed.reversePaths().stream()
                .map(record -> flattenPath(swapEndpoints(spec), record))
                .toList();
        return new Outcome(paths, reversePaths, null, roundCount);
    }

    static FlowSpec swapEndpoints(FlowSpec spec) {
        return spec.toBuilder()
                .setSource(spec.getDestination())
                .setDestination(spec.getSource())
                .build();
    }

    /** Reserves the path's bandwidth if {@code sign} is 1, and releases it if it is -1. */
    void applyReservation(FlowSpec spec, FlatPath path, int sign) {
        long bandwidthKbps = (long) sign * path.record().getBandwidthKbps();
        path.links().forEach(link -> flatResidualsKbps[link] -= bandwidthKbps);
        path.record().getRoute().getLinksList().forEach(link -> boundaryResidualsKbps[link] -= bandwidthKbps);
        visitLegs(
                spec,
                path.record(),
                (leg, domain) -> domains.get(domain).router.getLedger().reserve(leg, bandwidthKbps));
    }

    private void visitLegs(FlowSpec spec, PathRecord record, ObjIntConsumer<Leg> visitor) {
        int domain = topology.getEndpoint(spec.getSource()).getDomain();
        visitor.accept(domains.get(domain).getLeg(record.getFirstLegId()), domain);
        RouteRecord route = record.getRoute();
        for (int index = 0; index < route.getLinksCount(); index++) {
            domain = topology.getToDomain(route.getLinks(index));
            visitor.accept(domains.get(domain).getLeg(route.getLegIds(index)), domain);
        }
    }

    FlatPath flattenPath(FlowSpec spec, PathRecord record) {
        List<Integer> links = new ArrayList<>();
        visitLegs(spec, record, (leg, domain) -> {
            for (int link : leg.getLinks()) {
                links.add(flattenLink(
                        domains.get(domain).inventory.getLinks(link >> 1).getId(), link));
            }
            if (leg.hasExitPort()) {
                links.add(flattenLink(
                        topology.getLink(leg.getExitPort()).getId(), topology.findExit(domain, leg.getExitPort())));
            }
        });
        return new FlatPath(record, links);
    }

    private int flattenLink(String id, int directedLink) {
        return 2 * network.getLinkIndex(id) + (directedLink & 1);
    }

    static final class SimulatedDomain {
        final DomainInventory inventory;
        final InteriorGraph graph;
        final InteriorRouter router;
        final InteriorCuts cuts;
        final Map<Long, Leg> legs = new HashMap<>();

        SimulatedDomain(DomainInventory inventory) {
            this.inventory = inventory;
            graph = new InteriorGraph(inventory);
            router = new InteriorRouter(graph);
            cuts = router.createCuts();
        }

        Leg getLeg(long id) {
            return Objects.requireNonNull(legs.get(id), "unknown leg");
        }
    }

    static final class InvalidAnswerException extends RuntimeException {
        private static final long serialVersionUID = 1;

        final int domain;
        final String kind;

        InvalidAnswerException(Step.Invalid invalid) {
            super(invalid.toString());
            domain = invalid.domain();
            kind = invalid.kind();
        }
    }

    /** What the parent and the domains hold for one negotiation. */
    final class Holds {
        private final long bandwidthKbps;
        private final boolean isBidirectional;
        private final Map<Integer, List<Leg>> legsByDomain = new HashMap<>();
        private int[] links = {};

        Holds(FlowSpec spec) {
            isBidirectional = spec.getBidirectional();
            bandwidthKbps = spec.getBandwidthKbps();
        }

        /** Returns false, and keeps the earlier links, if one has no room. A bidirectional flow is not checked. */
        boolean tryHoldLinks(Step.Ask ask, List<FlatPath> heldPaths) {
            for (int link : ask.directedLinks()) {
                if (boundaryResidualsKbps[link] < bandwidthKbps
                        && !isBidirectional
                        && !Ints.contains(links, link)
                        && heldPaths.stream()
                                .noneMatch(path ->
                                        path.record().getRoute().getLinksList().contains(link))) {
                    return false;
                }
            }
            replaceLinks(
                    isBidirectional
                            ? Arrays.stream(ask.directedLinks())
                                    .flatMap(link -> IntStream.of(link, link ^ 1))
                                    .toArray()
                            : ask.directedLinks());
            return true;
        }

        /** Releases the legs that {@code ask} replaces or no longer needs. */
        void releaseLegs(Step.Ask ask) {
            ask.requests().forEach(request -> replaceLegs(request.domain(), List.of()));
            for (int domain : List.copyOf(legsByDomain.keySet())) {
                if (!ask.domains().get(domain)) {
                    replaceLegs(domain, List.of());
                }
            }
        }

        void answerRequests(Step.Ask ask, Negotiation negotiation) {
            for (Step.DomainRequest request : ask.requests()) {
                SimulatedDomain domain = domains.get(request.domain());
                LegOffer offer =
                        domain.router.answerRequest(request.packed().unpackRequest(), null, null, domain.legs::get);
                List<Leg> legs = Lists.newArrayList(Iterables.concat(offer.legs(), offer.reverseLegs()));
                legs.forEach(leg -> domain.legs.put(leg.getId(), leg));
                replaceLegs(request.domain(), legs);
                negotiation.addAnswer(request.domain(), answerFilter.apply(request.domain(), offer.answer()));
            }
        }

        /** Returns the IDs of the legs that were held. */
        List<Long> releaseAll() {
            List<Long> legIds = new ArrayList<>();
            legsByDomain.values().forEach(legs -> legs.forEach(leg -> legIds.add(leg.getId())));
            replaceLinks(new int[0]);
            List.copyOf(legsByDomain.keySet()).forEach(domain -> replaceLegs(domain, List.of()));
            return legIds;
        }

        private void replaceLinks(int[] newLinks) {
            for (int link : links) {
                boundaryResidualsKbps[link] += bandwidthKbps;
            }
            links = newLinks;
            for (int link : links) {
                boundaryResidualsKbps[link] -= bandwidthKbps;
            }
        }

        private void replaceLegs(int domain, List<Leg> newLegs) {
            CapacityLedger ledger = domains.get(domain).router.getLedger();
            legsByDomain.getOrDefault(domain, List.of()).forEach(leg -> ledger.release(leg, bandwidthKbps));
            legsByDomain.put(domain, newLegs);
            newLegs.forEach(leg -> ledger.reserve(leg, bandwidthKbps));
        }
    }
}
