package io.bulkhead.controller.parent.state;

import io.bulkhead.model.EndpointEntry;
import io.bulkhead.model.FlowState;
import io.bulkhead.model.FlowWeights;
import it.unimi.dsi.fastutil.ints.Int2IntOpenHashMap;

/** The sums of the {@link FlowWeights} of the flows whose delete is not confirmed. */
public final class StoredWeights {
    private final Int2IntOpenHashMap regionWeightsByChild = new Int2IntOpenHashMap();
    private final Int2IntOpenHashMap domainWeightsByChild = new Int2IntOpenHashMap();
    private final Int2IntOpenHashMap domainWeightsByEndpoint = new Int2IntOpenHashMap();
    private int totalWeight;

    /** Returns the weight of {@code direction} in the region or the domain in which it starts. */
    public static int computeWeight(Flow direction, boolean isRegion) {
        Flow flow = direction.owner;
        return FlowWeights.computeDomainWeight(flow.getSpec(), isRegion ? null : DirectionMatches.findMatch(flow));
    }

    public int getTotalWeight() {
        return totalWeight;
    }

    /** Returns the weight of the directions that start in {@code child}. */
    public int getChildWeight(int child, boolean isRegion) {
        return (isRegion ? regionWeightsByChild : domainWeightsByChild).get(child);
    }

    /** Returns the weight, in its domain, of the directions that start at {@code source}. */
    public int getEndpointWeight(EndpointEntry source) {
        return domainWeightsByEndpoint.get(source.getNumber());
    }

    void addFlow(Flow flow) {
        adjustWeights(flow, 1);
    }

    /** Must precede a change of the flow's request, and its state {@code DELETED}. */
    void removeFlow(Flow flow) {
        adjustWeights(flow, -1);
    }

    private void adjustWeights(Flow flow, int sign) {
        if (flow.state == FlowState.DELETED) {
            return;
        }
        int weight = sign * computeWeight(flow, true);
        int domainWeight = sign * computeWeight(flow, false);
        totalWeight += weight;
        for (Flow direction : flow.getDirections()) {
            regionWeightsByChild.addTo(direction.source.getDomain(), weight);
            domainWeightsByChild.addTo(direction.source.getDomain(), domainWeight);
            domainWeightsByEndpoint.addTo(direction.source.getNumber(), domainWeight);
        }
    }
}
