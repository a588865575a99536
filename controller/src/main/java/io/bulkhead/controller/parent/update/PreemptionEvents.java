package io.bulkhead.controller.parent.update;

import io.bulkhead.allocation.CapacityDeficit;
import io.bulkhead.controller.parent.allocation.RefusalWatch.Relief;
import io.bulkhead.controller.parent.state.Flow;
import io.bulkhead.controller.parent.state.FlowRules;
import io.bulkhead.controller.parent.state.Path;
import io.bulkhead.model.FlowState;
import io.bulkhead.model.Refusal;
import io.bulkhead.model.RefusalReason;
import io.bulkhead.protocol.ChangeCause;
import io.bulkhead.protocol.FlowHealth;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The events by which a preemptible flow loses paths to a more urgent one. */
public final class PreemptionEvents {
    public interface Listener {
        /** A preemptible flow is being reconciled. */
        void onPreemptibleFlow(Flow flow);

        /** Returns whether preemption may lift this final refusal. If so, it is shown only by {@link #publishRefusal}. */
        boolean onRefused(Flow flow, Refusal refusal);
    }

    private final EngineContext context;
    private final Committer committer;
    private final RefusalPolicy refusals;

    PreemptionEvents(EngineContext context, Committer committer, RefusalPolicy refusals) {
        this.context = context;
        this.committer = committer;
        this.refusals = refusals;
    }

    public void setListener(Listener listener) {
        context.preemptionListener = listener;
    }

    /** Returns whether {@code flow} and its paths are preemptible, and nothing else is about to change its paths. */
    public boolean canYield(Flow flow) {
        FlowTask task = FlowTask.of(flow);
        return flow.isPreemptible()
                && !FlowRules.hasLivePath(flow, path -> !path.getPolicy().getIsPreemptible())
                && !flow.isDeleteRequested()
                && !task.isYielding
                && (task.update == null || task.update.newPaths.isEmpty())
                && flow.findAwaitedDirection() == null
                && FlowTask.findUnsurveyedChild(flow) == null
                && flow.isAligned()
                && flow.getDirections().stream()
                        .allMatch(direction ->
                                context.children.getSource(direction).getSession() != null)
                && !isIngressUnreachable(flow.getHealth());
    }

    /** The source's domain or switch may be unreachable behind a child that answers. */
    private static boolean isIngressUnreachable(@Nullable FlowHealth health) {
        return health != null
                && (health.getCause() == FlowHealth.Cause.SOURCE_DOMAIN_UNREACHABLE
                        || health.getCause() == FlowHealth.Cause.INGRESS_SWITCH_DISCONNECTED);
    }

    /** Withdraws {@code paths} in both directions of a flow that {@link #canYield}. It seeks no others until {@link #resumeFlow}. */
    public void withdrawPaths(Flow flow, List<Path> paths, Flow urgent) {
        FlowTask.of(flow).isYielding = true;
        for (Flow direction : flow.getDirections()) {
            committer.keepPaths(direction, FlowRules.omitPaths(direction, paths::contains));
        }
        context.log.setCause(flow, ChangeCause.PREEMPTION);
        context.log.publishState(
                flow,
                FlowState.REFUSED,
                Refusal.newBuilder()
                        .setReason(RefusalReason.PREEMPTED)
                        .setDetail("flow " + urgent.getSpec().getId() + " of priority " + urgent.getPriority()
                                + " had no other path")
                        .build());
        context.schedule.invalidateFlow(flow);
    }

    /** Negotiates an urgent flow again, without the premises of refusals: its trial's holds have kept those true until now. */
    public void retryFlow(Flow flow) {
        context.schedule.invalidateFlow(flow);
        FlowTask.of(flow).failedUpdateCount = 0;
        FlowTask.of(flow).relief = new Relief(CapacityDeficit.NONE, false, true);
    }

    public void resumeFlow(Flow flow) {
        FlowTask.of(flow).isYielding = false;
        context.schedule.invalidateFlow(flow);
    }

    /** Shows a refusal that the listener has deferred, unless the flow has changed since. */
    public void publishRefusal(Flow flow, Refusal refusal, long revision) {
        if (flow.getRevision() == revision
                && !flow.isDeleteRequested()
                && flow.getPaths().isEmpty()) {
            refusals.publishRefusal(flow, refusal);
        }
    }

    /** Returns whether the flow is neither waiting for an update nor in one. */
    public static boolean isIdle(Flow flow) {
        FlowTask task = FlowTask.of(flow);
        return task.update == null && !task.isScheduled && !task.isQueued();
    }
}
