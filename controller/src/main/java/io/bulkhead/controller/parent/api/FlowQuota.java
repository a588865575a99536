package io.bulkhead.controller.parent.api;

import io.bulkhead.controller.parent.child.Child;
import io.bulkhead.controller.parent.child.Children;
import io.bulkhead.controller.parent.child.MemberLimits;
import io.bulkhead.model.EndpointEntry;
import io.bulkhead.model.FlowLimits;
import io.bulkhead.protocol.Outcome;
import io.bulkhead.protocol.Submit;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.IntSupplier;
import org.jspecify.annotations.Nullable;

/** How many flows one request may still add before the heap of the parent, a gateway or a child would be too small. */
final class FlowQuota {
    /** A domain or a region in which a flow starts. */
    private record Ingress(String id, int maxFlowCount, IntSupplier storedCount) {}

    private final Children children;
    private final int maxFlowCount;
    private final Map<String, Integer> flowCountsById = new HashMap<>();
    private int flowCount;

    /** Those that the request has added. {@link #maxFlowCount} is already reduced by the stored ones. */
    private int exclusionCount;

    /** @param flowCount the stored flows, including those whose deletion is not confirmed yet */
    FlowQuota(Children children, Submit submit, int flowCount) {
        this.children = children;
        maxFlowCount = submit.hasMaxFlowCount() ? submit.getMaxFlowCount() : Integer.MAX_VALUE;
        this.flowCount = flowCount;
    }

    /** Counts new flows whose directions enter the network at {@code sources}, or returns why they are all rejected. */
    @Nullable
    Outcome tryAddFlows(int count, List<EndpointEntry> sources) {
        if (!hasRoomFor(count)) {
            return createTotalRejection();
        }
        List<Ingress> ingresses = new ArrayList<>();
        for (EndpointEntry source : sources) {
            Child child = children.getChild(source.getDomain());
            ingresses.add(new Ingress(child.id, child.getMaxFlowCount(), child.ingressFlows::size));
            MemberLimits.Limit limit = child.memberLimits.findLimit(source);
            if (limit != null) {
                ingresses.add(
                        new Ingress(limit.id(), limit.maxFlowCount(), () -> child.memberLimits.countFlows(limit)));
            }
        }
        for (Ingress ingress : ingresses) {
            if (flowCountsById.computeIfAbsent(
                            ingress.id(), unused -> ingress.storedCount().getAsInt())
                    > ingress.maxFlowCount() - count) {
                return createRejection(ingress.maxFlowCount() + " flows that start in " + ingress.id(), "its replicas");
            }
        }
        ingresses.forEach(ingress -> flowCountsById.merge(ingress.id(), 1, Integer::sum));
        flowCount += count;
        return null;
    }

    void addExclusions(int count) {
        exclusionCount += count;
    }

    boolean isFull() {
        return !hasRoomFor(1);
    }

    private boolean hasRoomFor(int count) {
        return flowCount + exclusionCount / FlowLimits.EXCLUSIONS_PER_FLOW <= maxFlowCount - count;
    }

    Outcome createTotalRejection() {
        return createRejection(maxFlowCount + " flows", "the parent's replicas and the gateways");
    }

    private static Outcome createRejection(String limit, String processes) {
        return RequestHandler.buildError(
                Outcome.Code.FLOW_LIMIT,
                "",
                "",
                "the limit of " + limit + " is reached; delete flows, or raise the heap limit of " + processes);
    }
}
