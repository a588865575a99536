package io.bulkhead.controller.parent.operations;

import io.bulkhead.controller.parent.api.RequestHandler;
import io.bulkhead.controller.parent.child.Children;
import io.bulkhead.controller.parent.state.Flow;
import io.bulkhead.controller.parent.state.FlowTable;
import io.bulkhead.controller.parent.update.Move;
import io.bulkhead.controller.parent.update.Mover;
import io.bulkhead.protocol.Outcome;
import io.bulkhead.protocol.ReoptimizationProgress;
import io.bulkhead.protocol.Reoptimize;
import it.unimi.dsi.fastutil.objects.ObjectLinkedOpenHashSet;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Searches again for the flows that an operator names. Its queue is not logged, and ends with the leader's term. */
final class Reoptimizer {
    private final FlowTable flows;
    private final Children children;
    private final DrainTable drains;
    private final Mover mover;
    private final ObjectLinkedOpenHashSet<Flow> namedFlows = new ObjectLinkedOpenHashSet<>();
    private final ArrayDeque<Flow> otherFlows = new ArrayDeque<>();
    private final ReoptimizationProgress.Builder progress = ReoptimizationProgress.newBuilder();
    private int activeCount;

    Reoptimizer(FlowTable flows, Children children, DrainTable drains, Mover mover) {
        this.flows = flows;
        this.children = children;
        this.drains = drains;
        this.mover = mover;
    }

    Outcome addRequest(Reoptimize request) {
        List<Flow> named = new ArrayList<>();
        for (String id : request.getFlowIdsList()) {
            Flow flow = flows.findById(id);
            if (flow == null || flow.isDeleteRequested()) {
                return RequestHandler.buildError(Outcome.Code.NOT_FOUND, "flows", id, "is not a known flow");
            }
            named.add(flow);
        }
        if (getProgress().getRemainingCount() == 0) {
            progress.clear();
        }
        namedFlows.addAll(named);
        if (named.isEmpty()) {
            otherFlows.clear();
            children.getAll().forEach(child -> otherFlows.addAll(child.ingressFlows));
            otherFlows.removeIf(flow -> flow != flow.owner);
        }
        return Outcome.getDefaultInstance();
    }

    ReoptimizationProgress getProgress() {
        return progress.setRemainingCount(namedFlows.size() + otherFlows.size() + activeCount)
                .build();
    }

    void startMoves(long nowNs) {
        while (!(namedFlows.isEmpty() && otherFlows.isEmpty()) && mover.canStartMove()) {
            boolean isNamed = !namedFlows.isEmpty();
            Move move = createMove(isNamed ? namedFlows.removeFirst() : otherFlows.remove(), isNamed);
            if (move == null) {
                progress.setSkippedCount(progress.getSkippedCount() + 1);
            } else {
                activeCount++;
                mover.startMove(move, nowNs, this::countResult);
            }
        }
    }

    /** Returns null for a flow that is being routed anyway, or that is pinned and not named. */
    private @Nullable Move createMove(Flow flow, boolean isNamed) {
        boolean isPinned = flow.getSpec().getPinned();
        if (isNamed) {
            mover.cancelRestoration(flow);
        }
        if (!Mover.isMovable(flow) || (isPinned && !isNamed)) {
            return null;
        }
        if (isPinned && flow.isAligned() && drains.getSelection().isCrossedByAny(flow.getPaths())) {
            return drains.getSelection().createEvacuation(flow);
        }
        if (flow.isCompliant()) {
            return new Move(flow, Move.Goal.SHORTEN);
        }
        return isPinned ? new Move(flow, Move.Goal.RESTORE) : null;
    }

    private void countResult(Move move) {
        activeCount--;
        if (move.hasNewPaths()) {
            progress.setMovedCount(progress.getMovedCount() + 1);
        } else if (move.isUnnecessary || move.refusal != null) {
            progress.setUnchangedCount(progress.getUnchangedCount() + 1);
        } else {
            progress.setSkippedCount(progress.getSkippedCount() + 1);
        }
    }
}
