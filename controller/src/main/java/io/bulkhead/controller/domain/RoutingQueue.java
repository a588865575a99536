package io.bulkhead.controller.domain;

import io.bulkhead.routing.Shortage;
import it.unimi.dsi.fastutil.objects.ObjectLinkedOpenHashSet;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The delegated flows that lack compliant paths: those to route next, and the refused ones that wait for a retry. */
final class RoutingQueue {
    private static final int PRIORITY_COUNT = 8;

    /** As at the parent: each class has twice the bandwidth of the one before, and the last has 32 Mbit/s and more. */
    private static final int BANDWIDTH_CLASS_COUNT = 16;

    /** Flows that have lost every path, then all others; each from the highest priority down, and the narrowest repair first. */
    private final List<ObjectLinkedOpenHashSet<IngressFlow>> queues = new ArrayList<>();

    private final ObjectLinkedOpenHashSet<IngressFlow> refusedFlows = new ObjectLinkedOpenHashSet<>();
    private final ObjectLinkedOpenHashSet<IngressFlow> capacityLimitedFlows = new ObjectLinkedOpenHashSet<>();

    private int queuedCount;

    RoutingQueue() {
        for (int index = 0; index < 2 * PRIORITY_COUNT * BANDWIDTH_CLASS_COUNT; index++) {
            queues.add(new ObjectLinkedOpenHashSet<>());
        }
    }

    /** Queues the flow if it needs routing, and otherwise forgets it. */
    void reviewFlow(IngressFlow flow) {
        if (flow.destination == null) {
            return;
        }
        if (flow.queueIndex != IngressFlow.NOT_QUEUED) {
            queues.get(flow.queueIndex).remove(flow);
            queuedCount--;
            flow.queueIndex = IngressFlow.NOT_QUEUED;
        }
        refusedFlows.remove(flow);
        capacityLimitedFlows.remove(flow);
        if (flow.needsLocalRouting()) {
            int priority = Math.max(0, Math.min(flow.getSpec().getPriority(), PRIORITY_COUNT - 1));
            int rank = (flow.isDisconnected() ? 0 : PRIORITY_COUNT) + PRIORITY_COUNT - 1 - priority;
            int bandwidthClass = flow.pathsRevision == flow.request.getRevision()
                    ? Shortage.getBandwidthClass(flow.getSpec().getBandwidthKbps())
                    : 0;
            flow.queueIndex = rank * BANDWIDTH_CLASS_COUNT + Math.min(bandwidthClass, BANDWIDTH_CLASS_COUNT - 1);
            queues.get(flow.queueIndex).add(flow);
            queuedCount++;
        }
    }

    boolean hasQueuedFlows() {
        return queuedCount > 0;
    }

    @Nullable
    IngressFlow pollFlow() {
        for (int index = 0; queuedCount > 0; index++) {
            ObjectLinkedOpenHashSet<IngressFlow> queue = queues.get(index);
            if (!queue.isEmpty()) {
                IngressFlow flow = queue.removeFirst();
                queuedCount--;
                flow.queueIndex = IngressFlow.NOT_QUEUED;
                return flow;
            }
        }
        return null;
    }

    void addRefusedFlow(IngressFlow flow, boolean isCapacityLimited) {
        refusedFlows.add(flow);
        if (isCapacityLimited) {
            capacityLimitedFlows.add(flow);
        }
    }

    void retryRefusedFlows() {
        List.copyOf(refusedFlows).forEach(this::reviewFlow);
    }

    void retryCapacityLimitedFlows() {
        List.copyOf(capacityLimitedFlows).forEach(this::reviewFlow);
    }

    int getRefusedCount() {
        return refusedFlows.size();
    }
}
