package io.bulkhead.controller.parent.update;

import io.bulkhead.controller.parent.state.Flow;
import io.bulkhead.model.FlowSpecs;
import io.bulkhead.protocol.ChangeCause;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The flows that wait for an update, in the order in which they get capacity: by urgency, then by priority. */
public final class PlanningQueue {
    public static final int NOT_QUEUED = -1;
    private static final int PRIORITY_COUNT = FlowSpecs.MAX_PRIORITY + 1;

    private enum Urgency {
        DISCONNECTED,
        DEGRADED,
        REQUESTED,
        RETRIED
    }

    private final List<ArrayDeque<Flow>> queues = new ArrayList<>();
    private int size;

    /** Queued flows that {@link #poll} passed over, because another member of their diversity group had an update. */
    private final List<Flow> deferredFlows = new ArrayList<>();

    public PlanningQueue() {
        for (int index = 0; index < Urgency.values().length * PRIORITY_COUNT; index++) {
            queues.add(new ArrayDeque<>());
        }
    }

    public int getSize() {
        return size;
    }

    public boolean hasRetries() {
        return queues.subList(Urgency.RETRIED.ordinal() * PRIORITY_COUNT, queues.size()).stream()
                .anyMatch(queue -> !queue.isEmpty());
    }

    /** Moves a flow that is queued already. Its old entry stays behind, and {@link #poll} skips it. */
    void add(Flow flow) {
        int index = getUrgency(flow).ordinal() * PRIORITY_COUNT + FlowSpecs.MAX_PRIORITY - flow.getPriority();
        if (index != flow.getQueueIndex()) {
            remove(flow);
            flow.setQueueIndex(index);
            queues.get(index).add(flow);
            size++;
        }
    }

    void remove(Flow flow) {
        if (flow.getQueueIndex() != NOT_QUEUED) {
            flow.setQueueIndex(NOT_QUEUED);
            size--;
        }
    }

    /** Lets {@link #poll} consider again the flows that it passed over. */
    void restoreDeferredFlows() {
        for (int index = deferredFlows.size() - 1; index >= 0; index--) {
            Flow flow = deferredFlows.get(index);
            if (flow.getQueueIndex() != NOT_QUEUED) {
                queues.get(flow.getQueueIndex()).addFirst(flow);
            }
        }
        deferredFlows.clear();
    }

    @Nullable
    Flow poll(boolean includesRetries) {
        int queueCount = includesRetries ? queues.size() : Urgency.RETRIED.ordinal() * PRIORITY_COUNT;
        for (int index = 0; index < queueCount; index++) {
            ArrayDeque<Flow> queue = queues.get(index);
            for (Flow flow = queue.poll(); flow != null; flow = queue.poll()) {
                if (flow.getQueueIndex() == index
                        && flow.getGroup() != null
                        && flow.getGroup().hasActiveUpdate()) {
                    deferredFlows.add(flow);
                } else if (flow.getQueueIndex() == index) {
                    remove(flow);
                    return flow;
                }
            }
        }
        return null;
    }

    private static Urgency getUrgency(Flow flow) {
        if (flow.getCause() == ChangeCause.PATH_FAILURE) {
            return flow.getPaths().isEmpty() ? Urgency.DISCONNECTED : Urgency.DEGRADED;
        }
        return flow.getCause() == ChangeCause.REQUEST ? Urgency.REQUESTED : Urgency.RETRIED;
    }
}
