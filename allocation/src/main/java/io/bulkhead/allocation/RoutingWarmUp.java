package io.bulkhead.allocation;

import io.bulkhead.model.FlowSpec;
import io.bulkhead.model.network.Inventories;
import io.bulkhead.protocol.LegAnswer;
import io.bulkhead.protocol.LegRequest;
import io.bulkhead.protocol.PathRecord;
import io.bulkhead.protocol.RouteRecord;
import io.bulkhead.routing.BoundaryTopology;
import io.bulkhead.routing.InteriorCuts;
import io.bulkhead.routing.InteriorGraph;
import io.bulkhead.routing.InteriorRouter;
import io.bulkhead.routing.InvalidClaimException;
import io.bulkhead.routing.Leg;
import io.bulkhead.routing.LegOffer;
import io.bulkhead.routing.ReportedCuts;
import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.Random;
import org.jspecify.annotations.Nullable;

/**
 * Runs path search on synthetic networks, so that the JIT compiler has seen partners, corrections and refusals before
 * the first real failure. Otherwise it discards its compiled code in the middle of the reroute. Deterministic, and
 * shares no state with real searches.
 */
public final class RoutingWarmUp {
    /** Takes 2.4 s on the calling thread, and about 15 s of CPU time on the compiler threads. */
    public static final int PARENT_NETWORK_COUNT = 8;

    private static final int FLOW_COUNT = 1000;
    private static final int FAILURE_PERCENT = 4;

    private final Random random;
    private final BoundaryTopology topology;
    private final List<InteriorGraph> graphs;
    private final List<InteriorRouter> routers;
    private final Long2ObjectMap<Leg> legs = new Long2ObjectOpenHashMap<>();
    private final long[] residualsKbps;
    private final CutLedger cuts;
    private final BitSet usableLinks = new BitSet();
    private int agreedCount;
    private int refusedCount;

    /** How the negotiations ended. */
    public record Result(int agreedCount, int refusedCount) {}

    private RoutingWarmUp(int seed) {
        random = new Random(seed);
        Inventories inventories = WarmUpNetwork.createInventories(random);
        topology = new BoundaryTopology(inventories.parent());
        graphs = inventories.domains().stream().map(InteriorGraph::new).toList();
        routers = graphs.stream().map(InteriorRouter::new).toList();
        cuts = new CutLedger(routers.size());
        residualsKbps = new long[topology.getDirectedLinkCount()];
        Arrays.setAll(residualsKbps, topology::getCapacityKbps);
        usableLinks.set(0, topology.getLinkCount());
    }

    /** Loads each of {@code networkCount} networks, fails links and reroutes. One network is enough for C1. */
    public static Result run(int networkCount) {
        int agreedCount = 0;
        int refusedCount = 0;
        for (int seed = 0; seed < networkCount; seed++) {
            RoutingWarmUp warmUp = new RoutingWarmUp(seed);
            warmUp.loadAndReroute(seed % 2 == 1);
            agreedCount += warmUp.agreedCount;
            refusedCount += warmUp.refusedCount;
        }
        return new Result(agreedCount, refusedCount);
    }

    /** Warms up a region's side of the search, on loaded networks with failed links. */
    public static void runRegion(int networkCount) {
        for (int seed = 0; seed < networkCount; seed++) {
            RoutingWarmUp warmUp = new RoutingWarmUp(seed);
            warmUp.loadAndReroute(seed % 2 == 1);
            warmUp.negotiateOverRegion();
        }
    }

    private void negotiateOverRegion() {
        try {
            WarmUpRegion region = new WarmUpRegion(
                    createView(false), domain -> routers.get(domain).computeAdvertisement(), this::answerRequest);
            for (int index = 0; index < FLOW_COUNT; index++) {
                region.negotiateFlow(WarmUpNetwork.createFlow(random), residualsKbps);
            }
        } catch (InvalidClaimException exception) {
            throw new IllegalStateException("the warm-up region has invalid costs", exception);
        }
    }

    private void loadAndReroute(boolean hasUnavailableDomain) {
        TopologyView view = createView(false);
        List<FlowSpec> specs = new ArrayList<>();
        List<List<PathRecord>> paths = new ArrayList<>();
        for (int index = 0; index < FLOW_COUNT; index++) {
            specs.add(WarmUpNetwork.createFlow(random));
            paths.add(negotiateFlow(view, specs.get(index), List.of()));
        }
        failLinks();
        view = createView(hasUnavailableDomain);
        reportCuts();
        for (int index = 0; index < FLOW_COUNT; index++) {
            List<PathRecord> held = paths.get(index);
            negotiateFlow(view, specs.get(index), held.subList(0, Math.min(held.size(), random.nextInt(3))));
        }
    }

    private void reportCuts() {
        for (int domain = 0; domain < routers.size(); domain++) {
            InteriorCuts interior = routers.get(domain).createCuts();
            interior.searchCuts();
            try {
                cuts.setCuts(
                        domain,
                        ReportedCuts.NONE.withChanges(
                                interior.takeChanges(), graphs.get(domain).getSwitchCount()),
                        Long.MAX_VALUE);
            } catch (InvalidClaimException exception) {
                throw new IllegalStateException("warm-up domain " + domain + " has invalid cuts", exception);
            }
        }
    }

    private void failLinks() {
        for (int link = 0; link < topology.getLinkCount(); link++) {
            usableLinks.set(link, random.nextInt(100) >= FAILURE_PERCENT);
        }
        for (int domain = 0; domain < routers.size(); domain++) {
            for (int link = 0; link < graphs.get(domain).getLinkCount(); link++) {
                routers.get(domain).setLinkUsable(link, random.nextInt(100) >= FAILURE_PERCENT);
            }
        }
    }

    private TopologyView createView(boolean hasUnavailableDomain) {
        @Nullable DomainCosts[] costs = new DomainCosts[routers.size()];
        for (int domain = hasUnavailableDomain ? 1 : 0; domain < costs.length; domain++) {
            try {
                costs[domain] =
                        DomainCosts.parse(topology, domain, routers.get(domain).computeAdvertisement());
            } catch (InvalidClaimException exception) {
                throw new IllegalStateException("warm-up domain " + domain + " has invalid costs", exception);
            }
        }
        return new TopologyView(topology, costs, usableLinks);
    }

    /** Returns the new paths, which stay reserved. */
    private List<PathRecord> negotiateFlow(TopologyView view, FlowSpec spec, List<PathRecord> heldPaths) {
        placeIfLocal(spec, heldPaths);
        Negotiation negotiation = new Negotiation(
                spec,
                new Negotiation.Options(
                        new ArrayList<>(heldPaths),
                        heldPaths.isEmpty() ? null : heldPaths.get(0),
                        random.nextInt(32) == 0,
                        createRareBit(topology.getDomainCount()),
                        createRareBit(topology.getLinkCount())));
        Step step = advanceNegotiation(negotiation, view);
        while (step instanceof Step.Ask ask) {
            // An Ask is sometimes not sent, as when its links no longer fit.
            if (random.nextInt(64) != 0 && cuts.hasRoom(ask.charge())) {
                cuts.addCharge(ask.charge(), 0);
                ask.requests()
                        .forEach(request -> negotiation.addAnswer(
                                request.domain(),
                                answerRequest(request.domain(), request.packed().unpackRequest())));
            }
            step = advanceNegotiation(negotiation, view);
        }
        if (step instanceof Step.Agreed agreed) {
            agreedCount++;
            agreed.newPaths().forEach(path -> reservePath(spec, path));
            return agreed.newPaths();
        }
        refusedCount++;
        return List.of();
    }

    private Step advanceNegotiation(Negotiation negotiation, TopologyView view) {
        negotiation.setCuts(cuts.createSnapshot());
        Step step = negotiation.advanceBriefly(view, residualsKbps);
        return step instanceof Step.Deferred deferred ? deferred.search().get() : step;
    }

    private void placeIfLocal(FlowSpec spec, List<PathRecord> heldPaths) {
        int domain = topology.getEndpoint(spec.getSource()).getDomain();
        InteriorGraph graph = graphs.get(domain);
        int source =
                graph.findEndpointSwitch(topology.getEndpoint(spec.getSource()).getNumber());
        int destination = graph.findEndpointSwitch(
                topology.getEndpoint(spec.getDestination()).getNumber());
        if (destination >= 0) {
            Leg survivor =
                    heldPaths.isEmpty() ? null : legs.get(heldPaths.get(0).getFirstLegId());
            routers.get(domain).placeLocalFlow(spec, source, destination, List.of(), survivor);
        }
    }

    private BitSet createRareBit(int bitCount) {
        BitSet bits = new BitSet();
        bits.set(random.nextInt(bitCount), random.nextInt(16) == 0);
        return bits;
    }

    private LegAnswer answerRequest(int domain, LegRequest request) {
        LegOffer offer = routers.get(domain).answerRequest(request, null, null, legs::get);
        offer.legs().forEach(leg -> legs.put(leg.getId(), leg));
        return offer.answer();
    }

    private void reservePath(FlowSpec spec, PathRecord path) {
        int bandwidthKbps = path.getBandwidthKbps();
        int sourceDomain = topology.getEndpoint(spec.getSource()).getDomain();
        routers.get(sourceDomain).getLedger().reserve(legs.get(path.getFirstLegId()), bandwidthKbps);
        RouteRecord route = path.getRoute();
        for (int index = 0; index < route.getLinksCount(); index++) {
            residualsKbps[route.getLinks(index)] -= bandwidthKbps;
            routers.get(topology.getToDomain(route.getLinks(index)))
                    .getLedger()
                    .reserve(legs.get(route.getLegIds(index)), bandwidthKbps);
        }
    }
}
