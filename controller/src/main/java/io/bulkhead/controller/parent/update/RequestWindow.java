package io.bulkhead.controller.parent.update;

import io.bulkhead.controller.parent.state.Flow;
import io.bulkhead.model.FlowSpecs;
import io.bulkhead.model.FlowState;
import io.bulkhead.protocol.ChangeCause;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Queue;
import java.util.stream.Stream;

/**
 * Bounds the requests that are being installed, so that an import, which is acknowledged as fast as the log takes it, does not
 * queue in the children until they miss their deadlines. Further requests wait here, by priority. Repairs never do.
 *
 * <p>A request leaves the window when it is installed or refused, or after half a deadline. That time slows down while most
 * children lag, and a single one that stalls cannot keep the window full.
 */
final class RequestWindow {
    private static final int BUSY_COUNT_MULTIPLE = 4;

    /** Compared by identity, since a flow can enter again. */
    static final class Slot {
        final FlowTask task;
        final long startNs;

        Slot(FlowTask task, long startNs) {
            this.task = task;
            this.startNs = startNs;
        }
    }

    private final EngineContext context;
    private final int maxCount;

    /** The oldest first. Includes released ones. */
    private final Queue<Slot> slots = new ArrayDeque<>();

    private final List<ArrayDeque<Flow>> waitingByPriority = Stream.generate(ArrayDeque<Flow>::new)
            .limit(FlowSpecs.MAX_PRIORITY + 1)
            .toList();
    private int usedCount;
    private int waitingCount;

    RequestWindow(EngineContext context) {
        this.context = context;
        maxCount = BUSY_COUNT_MULTIPLE * Math.max(1, context.settings.busyUpdateCount());
    }

    int getWaitingCount() {
        return waitingCount;
    }

    /** Returns false if {@code flow} must wait. It is scheduled again when it is its turn. */
    boolean admitFlow(Flow flow, FlowTask task, long nowNs) {
        boolean isNewRequest = task.admittedRevision != flow.getRevision()
                && flow.getState() == FlowState.PENDING
                && flow.getCause() == ChangeCause.REQUEST
                && flow.isVisible()
                && !hasLostPath(flow)
                && flow.findAwaitedDirection() == null;
        if (!isNewRequest) {
            return true;
        }
        if (task.windowSlot != null || (waitingCount == 0 && usedCount < maxCount)) {
            occupySlot(flow, nowNs);
            return true;
        }
        if (!task.awaitsWindow) {
            task.awaitsWindow = true;
            waitingByPriority.get(flow.getPriority()).add(flow);
            waitingCount++;
        }
        return false;
    }

    /** Such a flow needs a repair too, which its pending request hides. */
    private static boolean hasLostPath(Flow flow) {
        return flow.getPathsRevision() != 0
                && (flow.lacksUsablePath()
                        || (flow.isDiverse() && flow.getPaths().size() < 2));
    }

    private void occupySlot(Flow flow, long nowNs) {
        FlowTask task = FlowTask.of(flow);
        task.admittedRevision = flow.getRevision();
        if (task.windowSlot == null) {
            task.windowSlot = new Slot(task, nowNs);
            slots.add(task.windowSlot);
            usedCount++;
        }
    }

    void releaseSlot(FlowTask task) {
        if (task.windowSlot != null) {
            task.windowSlot = null;
            usedCount--;
        }
    }

    /** Schedules the waiting flows that have room now. */
    void admitWaitingFlows(long nowNs) {
        long maxStartNs = context.parent.deadlines().findStartNs(context.settings.deadlineNs() / 2);
        while (!slots.isEmpty() && slots.element().startNs <= maxStartNs) {
            Slot slot = slots.remove();
            if (slot.task.windowSlot == slot) {
                releaseSlot(slot.task);
            }
        }
        for (int priority = FlowSpecs.MAX_PRIORITY; priority >= 0 && waitingCount > 0; priority--) {
            Queue<Flow> waiting = waitingByPriority.get(priority);
            while (usedCount < maxCount && !waiting.isEmpty()) {
                Flow flow = waiting.remove();
                waitingCount--;
                FlowTask.of(flow).awaitsWindow = false;
                if (!flow.isDeleteRequested()) {
                    occupySlot(flow, nowNs);
                    context.schedule.scheduleFlow(flow);
                }
            }
        }
    }
}
