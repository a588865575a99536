package io.bulkhead.controller.parent.update;

import io.bulkhead.controller.parent.state.Flow;
import io.bulkhead.controller.parent.state.FlowTable;
import io.bulkhead.controller.parent.state.Timing;
import io.bulkhead.protocol.ChangeCause;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;

/** Passes {@link Move}s to the planner at a limited rate, behind all other work, and reports their ends. */
public final class Mover {
    /** With a tick every 25 ms, 2,000 flows a second. */
    private static final int MAX_STARTS_PER_TICK = 50;

    private static final int MAX_ACTIVE_MOVE_COUNT = 512;

    /** With more flows than this queued or in an update, a failure is being repaired, and no move starts. */
    private static final int BUSY_UPDATE_COUNT = 2 * MAX_ACTIVE_MOVE_COUNT;

    /** Frees the slot of a move whose ingress does not answer. It retires nothing. */
    private static final long MOVE_TIMEOUT_NS = 2 * Timing.ENDPOINT_TIMEOUT_NS;

    private record ActiveMove(
            Move move, ChangeCause previousCause, int failedUpdateCount, long startNs, Consumer<Move> onEnded) {}

    private final FlowTable flows;
    private final PlanningQueue queue;
    private final ActiveUpdates updates;
    private final List<ActiveMove> activeMoves = new ArrayList<>();
    private int startCount;

    public Mover(FlowTable flows, PlanningQueue queue, ActiveUpdates updates) {
        this.flows = flows;
        this.queue = queue;
        this.updates = updates;
    }

    /** Returns whether the flow was placed for its revision, and nothing else is changing its paths. */
    public static boolean isMovable(Flow flow) {
        return flow.wasPlaced()
                && flow.isRoutedHere()
                && flow.getMove() == null
                && !flow.isDeleteRequested()
                && !flow.isScheduled()
                && !isUpdating(flow);
    }

    private static boolean isUpdating(Flow flow) {
        return flow.getUpdate() != null
                || flow.getQueueIndex() != PlanningQueue.NOT_QUEUED
                || flow.findAwaitedDirection() != null;
    }

    public boolean canStartMove() {
        return startCount < MAX_STARTS_PER_TICK
                && activeMoves.size() < MAX_ACTIVE_MOVE_COUNT
                && queue.getSize() + updates.getCount() <= BUSY_UPDATE_COUNT;
    }

    /** The flow must be movable. */
    public void startMove(Move move, long nowNs, Consumer<Move> onEnded) {
        Flow flow = move.flow;
        startCount++;
        activeMoves.add(new ActiveMove(move, flow.getCause(), flow.getFailedUpdateCount(), nowNs, onEnded));
        flow.setMove(move);
        flow.setRetry(null);
        flow.setCause(move.goal == Move.Goal.EVACUATE ? ChangeCause.MAINTENANCE : ChangeCause.REOPTIMIZATION);
        queue.add(flow);
    }

    /** Ends the moves that are over. The reconciler must run before the planner does again. */
    public void beginTick(long nowNs) {
        startCount = 0;
        activeMoves.removeIf(active -> {
            boolean isOver = !isUpdating(active.move().flow) || nowNs - active.startNs() > MOVE_TIMEOUT_NS;
            if (isOver) {
                endMove(active);
            }
            return isOver;
        });
    }

    private void endMove(ActiveMove active) {
        Flow flow = active.move().flow;
        flow.setMove(null);
        if (flow.getGeneration() == active.move().generation && flow.findAwaitedDirection() == null) {
            flow.setCause(active.previousCause());
            flow.setFailedUpdateCount(active.failedUpdateCount());
            flows.invalidate(flow);
        }
        active.onEnded().accept(active.move());
    }
}
