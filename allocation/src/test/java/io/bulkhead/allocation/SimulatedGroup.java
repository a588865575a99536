package io.bulkhead.allocation;

import static org.assertj.core.api.Assertions.assertThat;

import io.bulkhead.model.BoundaryLink;
import io.bulkhead.model.DomainEntry;
import io.bulkhead.model.FlowSpec;
import io.bulkhead.model.ParentInventory;
import io.bulkhead.protocol.CostAdvertisement;
import io.bulkhead.protocol.LegAnswer;
import io.bulkhead.protocol.LegRequest;
import io.bulkhead.protocol.PathRecord;
import io.bulkhead.protocol.RouteRecord;
import io.bulkhead.routing.BoundaryTopology;
import io.bulkhead.routing.InvalidClaimException;
import io.bulkhead.routing.LegOffer;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.BiConsumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** The top group or a region over a {@link SimulatedNetwork}. It negotiates one flow at a time, so it needs no holds. */
final class SimulatedGroup {
    private final SimulatedNetwork network;
    private final BoundaryTopology topology;
    private final Map<Integer, SimulatedGroup> regions = new HashMap<>();
    private final Map<Long, RegionLeg> legs = new HashMap<>();
    private TopologyView view;

    SimulatedGroup(SimulatedNetwork network, Map<String, ParentInventory> inventories, String id) {
        this.network = network;
        topology = new BoundaryTopology(Objects.requireNonNull(inventories.get(id)));
        for (DomainEntry child : topology.getInventory().getDomainsList()) {
            if (topology.isRegion(child.getNumber())) {
                regions.put(child.getNumber(), new SimulatedGroup(network, inventories, child.getId()));
            }
        }
        view = createView();
    }

    /** Has every tier advertise again. */
    void refreshViews() {
        regions.values().forEach(SimulatedGroup::refreshViews);
        view = createView();
    }

    private TopologyView createView() {
        @Nullable DomainCosts[] costs = new DomainCosts[topology.getDomainCount()];
        for (DomainEntry child : topology.getInventory().getDomainsList()) {
            SimulatedGroup region = regions.get(child.getNumber());
            CostAdvertisement advertisement = region == null
                    ? network.domains.get(child.getNumber()).router.computeAdvertisement()
                    : RegionAdvertisement.compute(region.view, new BitSet());
            try {
                costs[child.getNumber()] = DomainCosts.parse(topology, child.getNumber(), advertisement);
            } catch (InvalidClaimException exception) {
                throw new AssertionError("an honest advertisement was rejected", exception);
            }
        }
        BitSet usableLinks = new BitSet();
        for (BoundaryLink link : topology.getInventory().getBoundaryLinksList()) {
            usableLinks.set(link.getNumber(), !network.failedLinks.get(network.network.getLinkIndex(link.getId())));
        }
        return new TopologyView(topology, costs, usableLinks);
    }

    /** Returns the final step of the top group's negotiation. */
    Step negotiateFlow(FlowSpec spec, List<PathRecord> heldPaths, @Nullable PathRecord survivor) {
        Negotiation negotiation =
                new Negotiation(spec, new Negotiation.Options(heldPaths, survivor, false, new BitSet(), new BitSet()));
        return runRounds(() -> negotiation.advance(view, network.boundaryResidualsKbps), negotiation::addAnswer);
    }

    private LegAnswer answerRequest(LegRequest request) {
        RegionNegotiation negotiation = new RegionNegotiation(
                new RegionRequest(topology, request, null, null, legs::get), new BitSet(), new BitSet());
        Step.Answered answered = (Step.Answered)
                runRounds(() -> negotiation.advance(view, network.boundaryResidualsKbps), negotiation::addAnswer);
        answered.legs().forEach(leg -> legs.put(leg.id(), leg));
        return answered.answer();
    }

    private Step runRounds(Supplier<Step> advance, BiConsumer<Integer, LegAnswer> addAnswer) {
        Step step = advance.get();
        for (; step instanceof Step.Ask ask; step = advance.get()) {
            ask.requests()
                    .forEach(request -> addAnswer.accept(
                            request.domain(),
                            askChild(request.domain(), request.packed().unpackRequest())));
        }
        assertThat(step).isNotInstanceOf(Step.Invalid.class);
        return step;
    }

    private LegAnswer askChild(int child, LegRequest request) {
        SimulatedGroup region = regions.get(child);
        if (region != null) {
            return region.answerRequest(request);
        }
        SimulatedNetwork.SimulatedDomain domain = network.domains.get(child);
        LegOffer offer = domain.router.answerRequest(request, null, null, domain.legs::get);
        offer.legs().forEach(leg -> domain.legs.put(leg.getId(), leg));
        return offer.answer();
    }

    /** Returns {@code path} as a two-tier parent would record it. */
    PathRecord expandPath(FlowSpec spec, PathRecord path) {
        RouteRecord.Builder route = RouteRecord.newBuilder();
        expandRoute(topology.getEndpoint(spec.getSource()).getNumber(), path.getRoute(), route);
        return path.toBuilder().setRoute(route).build();
    }

    private void expandRoute(int source, RouteRecord route, RouteRecord.Builder expanded) {
        if (route.getPrefixId() != 0) {
            Objects.requireNonNull(regions.get(topology.getEndpoint(source).getDomain()))
                    .expandLeg(source, route.getPrefixId(), expanded);
        }
        for (int index = 0; index < route.getLinksCount(); index++) {
            int child = topology.getToDomain(route.getLinks(index));
            SimulatedGroup region = regions.get(child);
            if (region != null) {
                region.expandLeg(source, route.getLegIds(index), expanded);
            } else if (child != topology.getOutsideDomain()) {
                expanded.addLinks(route.getLinks(index)).addLegIds(route.getLegIds(index));
            }
        }
    }

    private void expandLeg(int source, long legId, RouteRecord.Builder expanded) {
        expandRoute(source, Objects.requireNonNull(legs.get(legId)).route(), expanded);
    }
}
