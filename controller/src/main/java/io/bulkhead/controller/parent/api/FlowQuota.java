package io.bulkhead.controller.parent.api;

import com.google.common.collect.LinkedHashMultiset;
import com.google.common.collect.Multiset;
import io.bulkhead.controller.parent.child.Child;
import io.bulkhead.controller.parent.child.Children;
import io.bulkhead.controller.parent.child.MemberLimits;
import io.bulkhead.controller.parent.state.StoredWeights;
import io.bulkhead.model.FlowWeights;
import io.bulkhead.protocol.Outcome;
import io.bulkhead.protocol.Submit;
import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** What one request may still add before the heap of the parent, a gateway or a child would be too small. */
final class FlowQuota {
    /** A domain or a region in which a flow starts. */
    private static final class Ingress {
        final String id;
        final int maxWeight;
        long weight;

        Ingress(String id, int maxWeight, int weight) {
            this.id = id;
            this.maxWeight = maxWeight;
            this.weight = weight;
        }
    }

    private final Children children;
    private final StoredWeights stored;
    private final int maxWeight;
    private final Map<String, Ingress> ingressesById = new HashMap<>();
    private int weight;

    FlowQuota(Children children, Submit submit, StoredWeights stored) {
        this.stored = stored;
        this.children = children;
        maxWeight = submit.hasMaxFlowCount() ? submit.getMaxFlowCount() : Integer.MAX_VALUE;
        weight = stored.getTotalWeight();
    }

    /** Counts all of {@code charge}, or returns why its put is rejected. */
    @Nullable
    Outcome tryAddCharge(FlowWeights.Charge charge) {
        if (charge.weight() > 0 && charge.weight() > maxWeight - weight) {
            return createRejection(maxWeight + " flows", "the parent's replicas and the gateways");
        }
        Multiset<Ingress> addedWeights = LinkedHashMultiset.create();
        for (FlowWeights.SourceCharge added : charge.sources()) {
            Child child = children.getChild(added.source().getDomain());
            addedWeights.add(
                    ingressesById.computeIfAbsent(
                            child.id,
                            id -> new Ingress(
                                    id, child.getMaxFlowCount(), stored.getChildWeight(child.number, child.isRegion))),
                    child.isRegion ? added.regionWeight() : added.domainWeight());
            MemberLimits.Limit limit = child.memberLimits.findLimit(added.source());
            if (limit != null) {
                addedWeights.add(
                        ingressesById.computeIfAbsent(
                                limit.id(),
                                id -> new Ingress(id, limit.maxFlowCount(), child.memberLimits.computeWeight(limit))),
                        added.domainWeight());
            }
        }
        for (Ingress ingress : addedWeights.elementSet()) {
            if (ingress.weight + addedWeights.count(ingress) > ingress.maxWeight) {
                return createRejection(ingress.maxWeight + " flows that start in " + ingress.id, "its replicas");
            }
        }
        addedWeights.forEachEntry((ingress, added) -> ingress.weight += added);
        weight += charge.weight();
        return null;
    }

    private static Outcome createRejection(String limit, String processes) {
        return RequestHandler.buildError(
                Outcome.Code.FLOW_LIMIT,
                "",
                "",
                "the limit of " + limit + " is reached; delete flows, or raise the heap limit of " + processes);
    }
}
