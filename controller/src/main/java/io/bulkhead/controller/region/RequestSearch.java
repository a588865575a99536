package io.bulkhead.controller.region;

import io.bulkhead.allocation.RegionNegotiation;
import io.bulkhead.allocation.RegionRequest;
import io.bulkhead.allocation.RoundSearch;
import io.bulkhead.allocation.Step;
import io.bulkhead.allocation.TopologyView;
import io.bulkhead.protocol.LegAnswer;
import it.unimi.dsi.fastutil.ints.IntArrays;
import java.util.List;

/** The negotiation of one request of the parent, and what its answer needs from the rounds. It runs on any thread. */
final class RequestSearch implements RoundSearch {
    /** A search for the legs of one side costs about as much as this many of the parent's. */
    private static final int NODE_COUNT = 16;

    final RegionNegotiation negotiation;

    /** Of the last Ask. */
    int[] directedLinks = IntArrays.EMPTY_ARRAY;

    /** Of the last search. */
    long[] residualsKbps = {};

    private final RegionRequest request;
    private final boolean isPair;
    private final List<List<Integer>> culpritSets;

    RequestSearch(
            RegionNegotiation negotiation, RegionRequest request, boolean isPair, List<List<Integer>> culpritSets) {
        this.negotiation = negotiation;
        this.request = request;
        this.isPair = isPair;
        this.culpritSets = culpritSets;
    }

    @Override
    public void addAnswer(int domain, LegAnswer answer) {
        negotiation.addAnswer(domain, answer);
    }

    @Override
    public void discardHolds() {
        negotiation.discardHolds();
    }

    @Override
    public Step advanceBriefly(TopologyView view, long[] residualKbps) {
        residualsKbps = residualKbps;
        return isPair ? new Step.Deferred(() -> advanceSearch(view)) : advanceSearch(view);
    }

    private Step advanceSearch(TopologyView view) {
        while (true) {
            Step step = negotiation.advance(view, residualsKbps);
            if (!(step instanceof Step.Ask ask)) {
                return step;
            }
            List<Integer> culprits = CulpritSets.findCrossedSet(
                    culpritSets, domain -> ask.domains().get(domain) && !request.hasEndpointIn(domain));
            if (culprits.isEmpty()) {
                directedLinks = ask.directedLinks();
                return ask;
            }
            negotiation.dropOneDomain(culprits);
        }
    }

    @Override
    public int getLastNodeCount() {
        return NODE_COUNT;
    }
}
