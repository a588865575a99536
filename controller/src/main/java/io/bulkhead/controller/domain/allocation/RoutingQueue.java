package io.bulkhead.controller.domain.allocation;

import io.bulkhead.controller.domain.ingress.IngressFlow;
import io.bulkhead.routing.RepairRanks;
import io.bulkhead.routing.ShortageWatch;
import it.unimi.dsi.fastutil.objects.ObjectLinkedOpenHashSet;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.IntPredicate;
import org.jspecify.annotations.Nullable;

/** The delegated flows that lack compliant paths: those to route next, and the refused ones that wait for a retry. */
public final class RoutingQueue {
    /** As at the parent: each class has twice the bandwidth of the one before, and the last has 32 Mbit/s and more. */
    private static final int BANDWIDTH_CLASS_COUNT = 16;

    /** Flows that have lost every path, then all others; each from the highest priority down, and the narrowest repair first. */
    private final List<ObjectLinkedOpenHashSet<IngressFlow>> queues = new ArrayList<>();

    private final ObjectLinkedOpenHashSet<IngressFlow> refusedFlows = new ObjectLinkedOpenHashSet<>();
    private final ObjectLinkedOpenHashSet<IngressFlow> capacityLimitedFlows = new ObjectLinkedOpenHashSet<>();

    /** By rank: the repairs that wait for more urgent ones of the parent. */
    private final NavigableMap<Integer, Set<IngressFlow>> yieldingFlows = new TreeMap<>();

    /** By rank: the bandwidth of the flows that were added to {@link #yieldingFlows} since that rank last resumed. */
    private final long[] yieldingKbps = new long[RepairRanks.COUNT];

    private int queuedCount;

    public RoutingQueue() {
        for (int index = 0; index < RepairRanks.COUNT * BANDWIDTH_CLASS_COUNT; index++) {
            queues.add(new ObjectLinkedOpenHashSet<>());
        }
    }

    /** Queues the flow if it needs routing, and otherwise forgets it. */
    public void reviewFlow(IngressFlow flow) {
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
        yieldingFlows.values().forEach(flows -> flows.remove(flow));
        if (flow.needsLocalRouting()) {
            int bandwidthClass = isRepair(flow)
                    ? ShortageWatch.getBandwidthClass(flow.getSpec().getBandwidthKbps())
                    : 0;
            flow.queueIndex =
                    computeRank(flow) * BANDWIDTH_CLASS_COUNT + Math.min(bandwidthClass, BANDWIDTH_CLASS_COUNT - 1);
            queues.get(flow.queueIndex).add(flow);
            queuedCount++;
        }
    }

    static boolean isRepair(IngressFlow flow) {
        return flow.pathsRevision == flow.request.getRevision();
    }

    static int computeRank(IngressFlow flow) {
        return RepairRanks.computeRank(flow.isDisconnected(), flow.getSpec().getPriority());
    }

    void addYieldingFlow(IngressFlow flow) {
        yieldingFlows
                .computeIfAbsent(computeRank(flow), unused -> new ObjectLinkedOpenHashSet<>())
                .add(flow);
        yieldingKbps[computeRank(flow)] += flow.getSpec().getBandwidthKbps();
    }

    long sumMoreUrgentYieldingKbps(int rank) {
        return Arrays.stream(yieldingKbps, 0, rank).sum();
    }

    /** Queues the yielding flows, from the lowest rank up while {@code isDue} accepts it. Returns whether there were any. */
    boolean resumeYieldingFlows(IntPredicate isDue) {
        boolean hasResumed = false;
        while (!yieldingFlows.isEmpty() && isDue.test(yieldingFlows.firstKey())) {
            yieldingKbps[yieldingFlows.firstKey()] = 0;
            yieldingFlows.pollFirstEntry().getValue().forEach(this::reviewFlow);
            hasResumed = true;
        }
        return hasResumed;
    }

    boolean hasYieldingFlows() {
        return !yieldingFlows.isEmpty();
    }

    boolean hasQueuedFlows() {
        return queuedCount > 0;
    }

    /** Returns the next flow of at most {@code maxRank}. */
    @Nullable
    IngressFlow pollFlow(int maxRank) {
        for (int index = 0; queuedCount > 0 && index / BANDWIDTH_CLASS_COUNT <= maxRank; index++) {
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

    public void retryRefusedFlows() {
        List.copyOf(refusedFlows).forEach(this::reviewFlow);
    }

    public void retryCapacityLimitedFlows() {
        List.copyOf(capacityLimitedFlows).forEach(this::reviewFlow);
    }

    public int getRefusedCount() {
        return refusedFlows.size();
    }
}
