package io.bulkhead.controller.parent.update;

import com.google.common.collect.Iterables;
import io.bulkhead.controller.parent.allocation.RefusalWatch.Relief;
import io.bulkhead.controller.parent.state.DiversityGroup;
import io.bulkhead.controller.parent.state.Flow;
import io.bulkhead.controller.parent.state.FlowLog;
import io.bulkhead.model.FlowState;
import io.bulkhead.protocol.ChangeCause;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.PriorityQueue;
import java.util.function.Consumer;

/** The flows that {@link Reconciler} examines in this step. */
final class FlowSchedule {
    private record Postponement(Flow flow, long resumeNs) {}

    final PlannedRefusals plannedRefusals = new PlannedRefusals();

    private final FlowLog log;
    private final PriorityQueue<Postponement> postponements =
            new PriorityQueue<>(Comparator.comparingLong(Postponement::resumeNs));
    private List<Flow> scheduledFlows = new ArrayList<>();
    private Consumer<Flow> reconciler = flow -> {};

    FlowSchedule(FlowLog log) {
        this.log = log;
    }

    /** Ends the flow's update or its suspension, and has it reconciled. */
    void invalidateFlow(Flow flow) {
        FlowTask task = FlowTask.of(flow);
        task.generation++;
        task.resumeNs = FlowTask.NOT_POSTPONED;
        task.relief = task.relief == null ? null : Relief.NONE;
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

    /** A search in progress starts again, because it avoids paths that no longer exist. A postponement stays in force. */
    void retryMembers(DiversityGroup group) {
        for (Flow member : group.getMembers()) {
            FlowTask task = FlowTask.of(member);

            boolean isInstalling = task.update != null && !task.update.newPaths.isEmpty();
            if (!member.isCompliant() && task.resumeNs == FlowTask.NOT_POSTPONED && !isInstalling) {
                invalidateFlow(member);
            }
        }
    }

    /** Starts no update of the flow before {@code resumeNs}, unless its generation changes. */
    void postponeFlow(Flow flow, long resumeNs) {
        FlowTask.of(flow).resumeNs = resumeNs;
        postponements.add(new Postponement(flow, resumeNs));
    }

    void resumeDueFlows(long nowNs) {
        while (!postponements.isEmpty() && postponements.element().resumeNs() <= nowNs) {
            Postponement due = postponements.remove();
            FlowTask task = FlowTask.of(due.flow());
            if (task.resumeNs == due.resumeNs()) {
                task.resumeNs = FlowTask.NOT_POSTPONED;
                retryFlow(due.flow(), Relief.NONE);
            }
        }
    }

    /** Ends a suspension. The next change of a flow that has been refused twice is a retry, whatever came before. */
    void retryFlow(Flow flow, Relief relief) {
        FlowTask task = FlowTask.of(flow);
        task.relief = relief;
        if (flow.getState() == FlowState.REFUSED && task.failedUpdateCount > 1) {
            log.setCause(flow, ChangeCause.RETRY);
        }
        scheduleFlow(flow);
    }

    void setReconciler(Consumer<Flow> reconciler) {
        this.reconciler = reconciler;
    }

    void reconcileFlows() {
        while (!scheduledFlows.isEmpty()) {
            List<Flow> drained = scheduledFlows;
            scheduledFlows = new ArrayList<>();
            Prefetcher.forEachFlow(drained, this::reconcileFlow);
        }
    }

    /** Reconciles a flow that has just been scheduled, while it is still in the processor's cache. */
    void reconcileFlowEarly(Flow flow) {
        if (Iterables.getLast(scheduledFlows, null) == flow) {
            reconcileFlow(scheduledFlows.remove(scheduledFlows.size() - 1));
        }
    }

    private void reconcileFlow(Flow flow) {
        FlowTask.of(flow).isScheduled = false;
        reconciler.accept(flow);
    }

    boolean isEmpty() {
        return scheduledFlows.isEmpty();
    }
}
