package io.bulkhead.controller.parent.update;

import io.bulkhead.controller.Settings;
import io.bulkhead.controller.parent.state.Flow;
import io.bulkhead.model.FlowSpecs;
import io.bulkhead.model.FlowState;
import io.bulkhead.protocol.ChangeCause;
import io.bulkhead.routing.ShortageWatch;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** The flows that wait for an update, in the order in which they get capacity: by urgency, then by priority. Of equal repairs the narrowest is first, which restores the most flows. */
final class PlanningQueue {
    static final int NOT_QUEUED = -1;
    private static final int PRIORITY_COUNT = FlowSpecs.MAX_PRIORITY + 1;

    /** Each class has twice the bandwidth of the one before, and the last has 32 Mbit/s and more. */
    private static final int BANDWIDTH_CLASS_COUNT = 16;

    private static final int QUEUES_PER_URGENCY = PRIORITY_COUNT * BANDWIDTH_CLASS_COUNT;
    private static final int FIRST_RETRY_INDEX = Urgency.RETRIED.ordinal() * QUEUES_PER_URGENCY;

    private enum Urgency {
        DISCONNECTED,
        DEGRADED,
        REQUESTED,
        /** See {@link FlowTask#isResumed}. */
        RESUMED,
        RETRIED
    }

    private final List<ArrayDeque<Flow>> queues = new ArrayList<>();
    private final BitSet nonEmptyQueues = new BitSet();
    private int size;

    /** Queued flows that {@link #poll} passed over, because another member of their diversity group had an update. */
    private final List<Flow> deferredFlows = new ArrayList<>();

    /** Members of a diversity group take turns, but one that a domain stalls must not block the others. */
    private final long maxTurnWaitNs;

    /**
     * The flows that have needed an update during the warm-up, by the first queue index of a lower priority or urgency. Those queues wait,
     * since such a flow may need a child that is late, and holds no capacity meanwhile. Null after the warm-up.
     */
    private @Nullable NavigableMap<Integer, ArrayDeque<Flow>> warmUpFlows = new TreeMap<>();

    PlanningQueue(Settings settings) {
        maxTurnWaitNs = settings.deadlineNs() / 4;
        for (int index = 0; index <= FIRST_RETRY_INDEX; index++) {
            queues.add(new ArrayDeque<>());
        }
    }

    void endWarmUp() {
        warmUpFlows = null;
    }

    int getSize() {
        return size;
    }

    boolean hasRetries() {
        return nonEmptyQueues.length() > FIRST_RETRY_INDEX;
    }

    /** Moves a flow that is queued already. Its old entry stays behind, and {@link #poll} skips it. */
    void add(Flow flow, long nowNs) {
        int index = computeIndex(flow);
        if (index != FlowTask.of(flow).queueIndex) {
            remove(flow);
            FlowTask.of(flow).queueIndex = index;
            FlowTask.of(flow).queuedNs = nowNs;
            queues.get(index).add(flow);
            nonEmptyQueues.set(index);
            size++;
        }
    }

    private static int computeIndex(Flow flow) {
        if (isRetry(flow)) {
            // In the order of arrival, or flows that fail again and again would starve the lower priorities.
            return FIRST_RETRY_INDEX;
        }
        int bandwidthClass = flow.getCause() == ChangeCause.PATH_FAILURE
                ? ShortageWatch.getBandwidthClass(flow.getSpec().getBandwidthKbps())
                : 0;
        return getUrgency(flow).ordinal() * QUEUES_PER_URGENCY
                + (FlowSpecs.MAX_PRIORITY - flow.getPriority()) * BANDWIDTH_CLASS_COUNT
                + Math.min(bandwidthClass, BANDWIDTH_CLASS_COUNT - 1);
    }

    void remove(Flow flow) {
        if (FlowTask.of(flow).queueIndex != NOT_QUEUED) {
            FlowTask.of(flow).queueIndex = NOT_QUEUED;
            size--;
        }
    }

    /** Lets {@link #poll} consider again the flows that it passed over. */
    void restoreDeferredFlows() {
        for (int index = deferredFlows.size() - 1; index >= 0; index--) {
            Flow flow = deferredFlows.get(index);
            if (FlowTask.of(flow).queueIndex != NOT_QUEUED) {
                queues.get(FlowTask.of(flow).queueIndex).addFirst(flow);
                nonEmptyQueues.set(FlowTask.of(flow).queueIndex);
            }
        }
        deferredFlows.clear();
    }

    @Nullable
    Flow poll(boolean includesRetries, long nowNs) {
        int queueCount = Math.min(includesRetries ? queues.size() : FIRST_RETRY_INDEX, findFirstBlockedIndex());
        for (int index = nonEmptyQueues.nextSetBit(0);
                index >= 0 && index < queueCount;
                index = nonEmptyQueues.nextSetBit(index)) {
            ArrayDeque<Flow> queue = queues.get(index);
            for (Flow flow = queue.poll(); flow != null; flow = queue.poll()) {
                if (FlowTask.of(flow).queueIndex == index && awaitsTurn(flow, nowNs)) {
                    deferredFlows.add(flow);
                } else if (FlowTask.of(flow).queueIndex == index) {
                    remove(flow);
                    recordWarmUpFlow(flow);
                    return flow;
                }
            }
            nonEmptyQueues.clear(index);
        }
        return null;
    }

    /** During the warm-up, has less urgent flows wait until {@code flow} is compliant. */
    void recordWarmUpFlow(Flow flow) {
        if (warmUpFlows != null) {
            int blockedIndex = (computeIndex(flow) / BANDWIDTH_CLASS_COUNT + 1) * BANDWIDTH_CLASS_COUNT;
            warmUpFlows
                    .computeIfAbsent(blockedIndex, unused -> new ArrayDeque<>())
                    .add(flow);
        }
    }

    /** Returns the index of the first queue that waits for one of {@link #warmUpFlows} to get its paths. */
    private int findFirstBlockedIndex() {
        while (warmUpFlows != null && !warmUpFlows.isEmpty()) {
            Map.Entry<Integer, ArrayDeque<Flow>> first = warmUpFlows.firstEntry();
            Flow flow = first.getValue().peek();
            if (flow == null) {
                warmUpFlows.pollFirstEntry();
            } else if (flow.isCompliant() || flow.isDeleteRequested()) {
                first.getValue().remove();
            } else {
                return first.getKey();
            }
        }
        return queues.size();
    }

    private boolean awaitsTurn(Flow flow, long nowNs) {
        return flow.getGroup() != null
                && nowNs - FlowTask.of(flow).queuedNs < maxTurnWaitNs
                && flow.getGroup().getMembers().stream()
                        .anyMatch(member -> UpdateEngine.hasUpdate(member) || precedesRestart(member, flow, nowNs));
    }

    /** A refused flow whose updates keep timing out would otherwise always have a prepared path that excludes {@code member}. */
    private boolean precedesRestart(Flow member, Flow flow, long nowNs) {
        long updateEndNs = FlowTask.of(flow).updateEndNs;
        return flow.getState() == FlowState.REFUSED
                && updateEndNs > nowNs - maxTurnWaitNs
                && FlowTask.of(member).queueIndex != NOT_QUEUED
                && FlowTask.of(member).updateEndNs < updateEndNs;
    }

    static boolean isRetry(Flow flow) {
        return getUrgency(flow) == Urgency.RETRIED;
    }

    private static Urgency getUrgency(Flow flow) {
        if (flow.getCause() == ChangeCause.PATH_FAILURE) {
            return flow.getPaths().isEmpty() ? Urgency.DISCONNECTED : Urgency.DEGRADED;
        }
        if (flow.getCause() == ChangeCause.REQUEST) {
            return Urgency.REQUESTED;
        }
        return FlowTask.of(flow).isResumed ? Urgency.RESUMED : Urgency.RETRIED;
    }
}
