package io.bulkhead.allocation;

import io.bulkhead.model.DomainEntry;
import io.bulkhead.model.FlowSpec;
import io.bulkhead.model.ParentInventory;
import io.bulkhead.model.network.Network;
import io.bulkhead.model.network.RegionSplitter;
import io.bulkhead.protocol.CostAdvertisement;
import io.bulkhead.protocol.LegAnswer;
import io.bulkhead.protocol.LegRequest;
import io.bulkhead.protocol.PathRecord;
import io.bulkhead.routing.BoundaryTopology;
import io.bulkhead.routing.InvalidClaimException;
import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.BiFunction;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;

/** A region over the first domains of {@link RoutingWarmUp}'s network, with the top group above it. */
final class WarmUpRegion {
    private static final String ID = "region";

    private final BoundaryTopology topology;
    private final BoundaryTopology topTopology;
    private final BiFunction<Integer, LegRequest, LegAnswer> domains;
    private final Long2ObjectMap<RegionLeg> legs = new Long2ObjectOpenHashMap<>();
    private final TopologyView view;
    private final TopologyView topView;

    /** {@code flatView} has the network with two tiers, and {@code domains} answers for each domain. */
    WarmUpRegion(
            TopologyView flatView,
            IntFunction<CostAdvertisement> advertisements,
            BiFunction<Integer, LegRequest, LegAnswer> domains)
            throws InvalidClaimException {
        this.domains = domains;
        ParentInventory flat = flatView.topology.getInventory();
        Map<String, String> regionIds = new HashMap<>();
        flat.getDomainsList()
                .subList(0, flat.getDomainsCount() * 2 / 3)
                .forEach(domain -> regionIds.put(domain.getId(), ID));
        Map<String, ParentInventory> inventories = RegionSplitter.split(flat, regionIds);
        topology = new BoundaryTopology(Objects.requireNonNull(inventories.get(ID)));
        topTopology = new BoundaryTopology(Objects.requireNonNull(inventories.get(Network.PARENT_GROUP)));
        view = createView(topology, flatView, advertisements);
        CostAdvertisement own = RegionAdvertisement.compute(view, new BitSet());
        topView = createView(
                topTopology, flatView, child -> topTopology.isRegion(child) ? own : advertisements.apply(child));
    }

    private static TopologyView createView(
            BoundaryTopology topology, TopologyView flatView, IntFunction<CostAdvertisement> advertisements)
            throws InvalidClaimException {
        @Nullable DomainCosts[] costs = new DomainCosts[topology.getDomainCount()];
        for (DomainEntry child : topology.getInventory().getDomainsList()) {
            costs[child.getNumber()] =
                    DomainCosts.parse(topology, child.getNumber(), advertisements.apply(child.getNumber()));
        }
        BitSet usableLinks = new BitSet();
        topology.getInventory()
                .getBoundaryLinksList()
                .forEach(link -> usableLinks.set(link.getNumber(), flatView.isUsable(2 * link.getNumber())));
        return new TopologyView(topology, costs, usableLinks);
    }

    /** Negotiates a flow from the top, and then a partner for its first path. It reserves nothing. */
    void negotiateFlow(FlowSpec spec, long[] residualsKbps) {
        if (negotiatePaths(spec, List.of(), residualsKbps) instanceof Step.Agreed agreed) {
            negotiatePaths(spec, agreed.newPaths(), residualsKbps);
        }
    }

    private Step negotiatePaths(FlowSpec spec, List<PathRecord> heldPaths, long[] residualsKbps) {
        Negotiation negotiation = new Negotiation(
                spec,
                new Negotiation.Options(
                        heldPaths, heldPaths.isEmpty() ? null : heldPaths.get(0), false, new BitSet(), new BitSet()));
        Step step = negotiation.advance(topView, residualsKbps);
        for (; step instanceof Step.Ask ask; step = negotiation.advance(topView, residualsKbps)) {
            for (Step.DomainRequest request : ask.requests()) {
                int child = request.domain();
                negotiation.addAnswer(
                        child,
                        topTopology.isRegion(child)
                                ? answerRequest(request.packed().unpackRequest(), residualsKbps)
                                : domains.apply(child, request.packed().unpackRequest()));
            }
        }
        return step;
    }

    private LegAnswer answerRequest(LegRequest request, long[] residualsKbps) {
        RegionNegotiation negotiation = new RegionNegotiation(
                new RegionRequest(topology, request, null, null, legs::get), new BitSet(), new BitSet());
        Step step = negotiation.advance(view, residualsKbps);
        for (; step instanceof Step.Ask ask; step = negotiation.advance(view, residualsKbps)) {
            ask.requests()
                    .forEach(childRequest -> negotiation.addAnswer(
                            childRequest.domain(),
                            domains.apply(
                                    childRequest.domain(), childRequest.packed().unpackRequest())));
        }
        Step.Answered answered = (Step.Answered) step;
        answered.legs().forEach(leg -> legs.put(leg.id(), leg));
        return answered.answer();
    }
}
