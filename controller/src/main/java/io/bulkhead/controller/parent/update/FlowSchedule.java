package io.bulkhead.controller.parent.update;

import io.bulkhead.controller.parent.state.DiversityGroup;
import io.bulkhead.controller.parent.state.Flow;
import io.bulkhead.controller.parent.state.FlowLog;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;

/** The flows that {@link Reconciler} examines in this step. */
final class FlowSchedule {
    private final FlowLog log;
    private List<Flow> scheduledFlows = new ArrayList<>();

    FlowSchedule(FlowLog log) {
        this.log = log;
    }

    /** Ends the flow's update or its wait for a retry, and has it reconciled. */
    void invalidateFlow(Flow flow) {
        FlowTask task = FlowTask.of(flow);
        task.generation++;
        task.retry = null;
        scheduleFlow(flow);
    }

    void scheduleFlow(Flow flow) {
        FlowTask task = FlowTask.of(flow);
        if (!task.isScheduled) {
            task.isScheduled = true;
            scheduledFlows.add(flow);
        }
        log.notifyListeners(flow);
    }

    /** A search in progress starts again, because it avoids paths that no longer exist. A backoff stays in force. */
    void retryMembers(DiversityGroup group) {
        for (Flow member : group.getMembers()) {
            FlowTask task = FlowTask.of(member);
            boolean isBackingOff = task.retry != null && task.retry.shortage == null;
            boolean isInstalling = task.update != null && !task.update.newPaths.isEmpty();
            if (!member.isCompliant() && !isBackingOff && !isInstalling) {
                invalidateFlow(member);
            }
        }
    }

    void drainFlows(Consumer<Flow> consumer) {
        while (!scheduledFlows.isEmpty()) {
            List<Flow> drained = scheduledFlows;
            scheduledFlows = new ArrayList<>();
            for (Flow flow : drained) {
                FlowTask.of(flow).isScheduled = false;
                consumer.accept(flow);
            }
        }
    }

    boolean isEmpty() {
        return scheduledFlows.isEmpty();
    }
}
