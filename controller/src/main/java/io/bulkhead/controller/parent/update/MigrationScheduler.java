package io.bulkhead.controller.parent.update;

import com.google.common.collect.Lists;
import io.bulkhead.controller.parent.state.Flow;
import io.bulkhead.controller.parent.state.PinnedPaths;
import io.bulkhead.protocol.ChangeCause;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;

/** Passes {@link Move}s to the planner at a limited rate, behind all other work, and reports their ends. */
public final class MigrationScheduler {
    /** With a tick every 25 ms, 2,000 flows a second. */
    private static final int MAX_STARTS_PER_TICK = 50;

    private static final int MAX_ACTIVE_MOVE_COUNT = 512;

    /** With more flows than this queued or in an update, a failure is being repaired, and moves yield. */
    private static final int BUSY_UPDATE_COUNT = 2 * MAX_ACTIVE_MOVE_COUNT;

    /** Frees the slot of a move whose ingress does not answer. It retires nothing. */
    private final long moveTimeoutNs;

    /** A domain can keep any number of its own flows in an update, so moves yield for at most this long. */
    private final long maxYieldNs;

    private record ActiveMove(
            Move move, ChangeCause previousCause, int failedUpdateCount, long startNs, Consumer<Move> onEnded) {}

    private final EngineContext context;
    private final Committer committer;
    private final ActiveUpdates updates;
    private final FlowDemands demands;
    private final List<ActiveMove> activeMoves = new ArrayList<>();
    private int startCount;
    private long idleNs;
    private boolean isStarved;

    MigrationScheduler(EngineContext context, ActiveUpdates updates, FlowDemands demands, Committer committer) {
        this.context = context;
        this.committer = committer;
        moveTimeoutNs = 2 * context.settings.endpointTimeoutNs();
        maxYieldNs = 2 * context.settings.deadlineNs();
        idleNs = context.parent.getTimeNs();
        this.updates = updates;
        this.demands = demands;
    }

    /** Returns whether the flow was placed for its revision, nothing else is changing its paths, and those of its group are known. */
    public static boolean isMovable(Flow flow) {
        return flow.wasPlaced() && isIdle(flow) && !GroupMembers.hasUnknownMember(flow);
    }

    /** Returns whether this group may change the flow's paths, and nothing else is changing them. */
    public static boolean isIdle(Flow flow) {
        return flow.isRoutedHere()
                && FlowTask.of(flow).move == null
                && !flow.isDeleteRequested()
                && !FlowTask.of(flow).isScheduled
                && !isUpdating(flow);
    }

    private static boolean isUpdating(Flow flow) {
        return FlowTask.of(flow).update != null || FlowTask.of(flow).isQueued() || flow.findAwaitedDirection() != null;
    }

    /** Ends a pinned flow's search for a lost path, which would keep it from being moved. */
    public void cancelRestoration(Flow flow) {
        FlowTask task = FlowTask.of(flow);
        if (PinnedPaths.isPinned(flow) && task.move == null && !flow.isDeleteRequested() && !flow.isCompliant()) {
            if (task.update != null) {
                updates.cancelUpdate(task.update);
            }
            demands.endDemand(flow);
            context.schedule.postponeFlow(flow, context.parent.getTimeNs());
        }
    }

    public boolean canStartMove() {
        return startCount < MAX_STARTS_PER_TICK
                && activeMoves.size() < MAX_ACTIVE_MOVE_COUNT
                && (isStarved || !isBusy());
    }

    /** Returns whether so many flows are queued or in an update that background work should yield. */
    public boolean isBusy() {
        return demands.getQueuedCount() + updates.getCount() > BUSY_UPDATE_COUNT;
    }

    /** The flow must be movable. */
    public void startMove(Move move, long nowNs, Consumer<Move> onEnded) {
        Flow flow = move.flow;
        startCount++;
        activeMoves.add(new ActiveMove(move, flow.getCause(), FlowTask.of(flow).failedUpdateCount, nowNs, onEnded));
        FlowTask.of(flow).move = move;
        FlowTask.of(flow).resumeNs = FlowTask.NOT_POSTPONED;
        context.log.setCause(
                flow, move.goal == Move.Goal.EVACUATE ? ChangeCause.MAINTENANCE : ChangeCause.REOPTIMIZATION);
        demands.submitFlow(flow, nowNs);
    }

    /** Exchanges the roles of the two paths of an idle, aligned flow. */
    public void activateStandby(Flow flow) {
        startCount++;
        context.log.setCause(flow, ChangeCause.MAINTENANCE);
        committer.selectPaths(flow, Lists.reverse(flow.getPaths()));
    }

    /** Ends the moves that are over. The reconciler must run before the planner does again. */
    public void beginTick(long nowNs) {
        startCount = 0;
        idleNs = isBusy() ? idleNs : nowNs;
        isStarved = nowNs - idleNs > maxYieldNs;
        activeMoves.removeIf(active -> {
            boolean isOver = !isUpdating(active.move().flow)
                    || context.parent.deadlines().getWaitNs(active.startNs()) > moveTimeoutNs;
            if (isOver) {
                endMove(active);
            }
            return isOver;
        });
    }

    private void endMove(ActiveMove active) {
        Flow flow = active.move().flow;
        FlowTask.of(flow).move = null;
        if (FlowTask.of(flow).generation == active.move().generation && flow.findAwaitedDirection() == null) {
            context.log.setCause(flow, active.previousCause());
            FlowTask.of(flow).failedUpdateCount = active.failedUpdateCount();
            context.schedule.invalidateFlow(flow);
        }
        active.onEnded().accept(active.move());
    }
}
