package io.bulkhead.controller.parent.operations;

import com.google.protobuf.ByteString;
import io.bulkhead.controller.parent.api.RequestHandler;
import io.bulkhead.controller.parent.child.Children;
import io.bulkhead.controller.parent.state.Flow;
import io.bulkhead.controller.parent.state.FlowTable;
import io.bulkhead.controller.parent.state.LogBatch;
import io.bulkhead.controller.parent.state.Timing;
import io.bulkhead.controller.parent.update.Move;
import io.bulkhead.controller.parent.update.Mover;
import io.bulkhead.protocol.Outcome;
import io.bulkhead.protocol.ReoptimizationProgress;
import io.bulkhead.protocol.Reoptimize;
import io.bulkhead.protocol.StoredReoptimization;
import io.bulkhead.replication.StoreContents;
import it.unimi.dsi.fastutil.objects.ObjectLinkedOpenHashSet;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** Searches again for the flows that an operator names. The next leader continues from the last checkpoint. */
final class Reoptimizer {
    /** A flow that is examined twice has no shorter path the second time. */
    private static final long CHECKPOINT_INTERVAL_NS = 1_000 * Timing.MS;

    private final LogBatch batch;
    private final FlowTable flows;
    private final Children children;
    private final DrainTable drains;
    private final Mover mover;
    private final ObjectLinkedOpenHashSet<Flow> namedFlows = new ObjectLinkedOpenHashSet<>();

    /** In the order of their keys, so that a checkpoint needs only a range. */
    private final ArrayDeque<Flow> otherFlows = new ArrayDeque<>();

    /** Whether each flow that is moving was named. */
    private final Map<Flow, Boolean> activeFlows = new LinkedHashMap<>();

    private final ReoptimizationProgress.Builder progress = ReoptimizationProgress.newBuilder();
    private boolean isCheckpointStale;
    private long checkpointNs;

    Reoptimizer(LogBatch batch, FlowTable flows, Children children, DrainTable drains, Mover mover, long nowNs) {
        this.batch = batch;
        checkpointNs = nowNs;
        this.flows = flows;
        this.children = children;
        this.drains = drains;
        this.mover = mover;
    }

    /** The flows must have been restored. */
    void restoreCheckpoint(StoreContents store) {
        for (ByteString value : store.getTable(LogBatch.REOPTIMIZATION_TABLE).values()) {
            StoredReoptimization stored = LogBatch.parseValue(StoredReoptimization.parser(), value);
            progress.mergeFrom(stored.getProgress());
            stored.getNamedKeysList().stream()
                    .map(flows::findByKey)
                    .filter(Objects::nonNull)
                    .forEach(namedFlows::add);
            Set<Long> activeKeys = Set.copyOf(stored.getActiveKeysList());
            if (!activeKeys.isEmpty() || stored.getLastQueuedKey() != 0) {
                queueFlows(flow -> activeKeys.contains(flow.key)
                        || (flow.key >= stored.getFirstQueuedKey() && flow.key <= stored.getLastQueuedKey()));
            }
        }
    }

    private void queueFlows(Predicate<Flow> filter) {
        otherFlows.clear();
        children.getAll().stream()
                .flatMap(child -> child.ingressFlows.stream())
                .filter(flow -> flow == flow.owner && filter.test(flow))
                .sorted(Comparator.comparingLong(flow -> flow.key))
                .forEachOrdered(otherFlows::add);
    }

    private void writeCheckpoint() {
        isCheckpointStale = false;
        StoredReoptimization.Builder stored = StoredReoptimization.newBuilder().setProgress(progress);
        activeFlows.forEach((flow, isNamed) -> {
            if (isNamed) {
                stored.addNamedKeys(flow.key);
            } else {
                stored.addActiveKeys(flow.key);
            }
        });
        namedFlows.forEach(flow -> stored.addNamedKeys(flow.key));
        if (!otherFlows.isEmpty()) {
            stored.setFirstQueuedKey(otherFlows.getFirst().key).setLastQueuedKey(otherFlows.getLast().key);
        }
        batch.put(LogBatch.REOPTIMIZATION_TABLE, 0, stored.build());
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
            queueFlows(flow -> true);
        }
        writeCheckpoint();
        return Outcome.getDefaultInstance();
    }

    ReoptimizationProgress getProgress() {
        return progress.setRemainingCount(namedFlows.size() + otherFlows.size() + activeFlows.size())
                .build();
    }

    void startMoves(long nowNs) {
        while (!(namedFlows.isEmpty() && otherFlows.isEmpty()) && mover.canStartMove()) {
            isCheckpointStale = true;
            boolean isNamed = !namedFlows.isEmpty();
            Move move = createMove(isNamed ? namedFlows.removeFirst() : otherFlows.remove(), isNamed);
            if (move == null) {
                progress.setSkippedCount(progress.getSkippedCount() + 1);
            } else {
                activeFlows.put(move.flow, isNamed);
                mover.startMove(move, nowNs, this::countResult);
            }
        }
        if (isCheckpointStale
                && (nowNs - checkpointNs >= CHECKPOINT_INTERVAL_NS
                        || getProgress().getRemainingCount() == 0)) {
            checkpointNs = nowNs;
            writeCheckpoint();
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
        activeFlows.remove(move.flow);
        isCheckpointStale = true;
        if (move.hasNewPaths()) {
            progress.setMovedCount(progress.getMovedCount() + 1);
        } else if (move.isUnnecessary || move.refusal != null) {
            progress.setUnchangedCount(progress.getUnchangedCount() + 1);
        } else {
            progress.setSkippedCount(progress.getSkippedCount() + 1);
        }
    }
}
