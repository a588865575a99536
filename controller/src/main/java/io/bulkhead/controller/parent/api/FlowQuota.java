package io.bulkhead.controller.parent.api;

import io.bulkhead.controller.parent.child.Child;
import io.bulkhead.model.FlowLimits;
import io.bulkhead.protocol.Outcome;
import io.bulkhead.protocol.Submit;
import it.unimi.dsi.fastutil.ints.Int2IntMap;
import it.unimi.dsi.fastutil.ints.Int2IntOpenHashMap;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** How many flows one request may still add before the heap of the parent, a gateway or a child would be too small. */
final class FlowQuota {
    /** Assumed until a child has had a session. The serial collector keeps a survivor space of the 512 MiB empty. */
    private static final long DEFAULT_DOMAIN_HEAP_BYTES = 496L << 20;

    private static final long DEFAULT_REGION_HEAP_BYTES = 2048L << 20;

    private final int maxFlowCount;
    private final Int2IntMap flowCountsByChild = new Int2IntOpenHashMap();
    private int flowCount;

    /** Those that the request has added. {@link #maxFlowCount} is already reduced by the stored ones. */
    private int exclusionCount;

    /** @param flowCount the stored flows, including those whose deletion is not confirmed yet */
    FlowQuota(Submit submit, int flowCount) {
        maxFlowCount = submit.hasMaxFlowCount() ? submit.getMaxFlowCount() : Integer.MAX_VALUE;
        this.flowCount = flowCount;
    }

    /** A child's word limits only the flows that start in it. */
    static int getMaxFlowCount(Child child) {
        long heapBytes = child.getMaxHeapBytes();
        return child.isRegion
                ? FlowLimits.REGION.computeMaxFlowCount(heapBytes == 0 ? DEFAULT_REGION_HEAP_BYTES : heapBytes)
                : FlowLimits.DOMAIN.computeMaxFlowCount(heapBytes == 0 ? DEFAULT_DOMAIN_HEAP_BYTES : heapBytes);
    }

    /** Counts a new flow that enters the network at {@code ingresses}, or returns why it is rejected. */
    @Nullable
    Outcome tryAddFlow(List<Child> ingresses) {
        if (isFull()) {
            return createTotalRejection();
        }
        for (Child child : ingresses) {
            flowCountsByChild.putIfAbsent(child.number, child.ingressFlows.size());
            if (flowCountsByChild.get(child.number) >= getMaxFlowCount(child)) {
                return createRejection(getMaxFlowCount(child) + " flows that start in " + child.id, "its replicas");
            }
        }
        ingresses.forEach(child -> flowCountsByChild.mergeInt(child.number, 1, Integer::sum));
        flowCount++;
        return null;
    }

    void addExclusions(int count) {
        exclusionCount += count;
    }

    boolean isFull() {
        return flowCount + exclusionCount / FlowLimits.EXCLUSIONS_PER_FLOW >= maxFlowCount;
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
