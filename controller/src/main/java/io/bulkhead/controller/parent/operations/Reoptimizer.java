package io.bulkhead.controller.parent.operations;

import com.google.common.collect.LinkedHashMultiset;
import com.google.common.collect.Multiset;
import com.google.protobuf.ByteString;
import io.bulkhead.controller.parent.api.RequestHandler;
import io.bulkhead.controller.parent.child.Child;
import io.bulkhead.controller.parent.child.Children;
import io.bulkhead.controller.parent.state.DelayQueue;
import io.bulkhead.controller.parent.state.Flow;
import io.bulkhead.controller.parent.state.FlowTable;
import io.bulkhead.controller.parent.state.LogBatch;
import io.bulkhead.controller.parent.state.Timing;
import io.bulkhead.controller.parent.update.Move;
import io.bulkhead.controller.parent.update.Mover;
import io.bulkhead.model.FlowState;
import io.bulkhead.model.RefusalReason;
import io.bulkhead.protocol.Outcome;
import io.bulkhead.protocol.ReoptimizationProgress;
import io.bulkhead.protocol.Reoptimize;
import io.bulkhead.protocol.StoredReoptimization;
import io.bulkhead.replication.StoreContents;
import it.unimi.dsi.fastutil.objects.ObjectLinkedOpenHashSet;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.function.LongSupplier;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** Searches again for the flows that an operator names. The next leader continues from the last checkpoint. */
final class Reoptimizer {
    /** A flow that is examined twice has no shorter path the second time. */
    private static final long CHECKPOINT_INTERVAL_NS = 1_000 * Timing.MS;

    /** How long a restored reoptimization waits for absent domains, through which a flow may have a shorter path. */
    private static final long RESUME_TIMEOUT_NS = 30_000 * Timing.MS;

    /** An installed flow that cannot be examined now is tried this often before it counts as skipped. */
    private static final int MAX_ATTEMPT_COUNT = 10;

    private static final long RETRY_DELAY_NS = 2_000 * Timing.MS;

    private record Attempt(Flow flow, boolean isNamed, int number) {}

    private final LogBatch batch;
    private final FlowTable flows;
    private final Children children;
    private final DrainTable drains;
    private final Mover mover;
    private final ObjectLinkedOpenHashSet<Flow> namedFlows = new ObjectLinkedOpenHashSet<>();

    /** In the order of their keys, so that a checkpoint needs only a range. */
    private final ArrayDeque<Flow> otherFlows = new ArrayDeque<>();

    /** The attempts that are moving their flows, or wait in {@link #retries} or {@link #dueRetries}. */
    private final Multiset<Attempt> attempts = LinkedHashMultiset.create();

    private final DelayQueue<Attempt> retries = new DelayQueue<>(RETRY_DELAY_NS);
    private final ArrayDeque<Attempt> dueRetries = new ArrayDeque<>();
    private final LongSupplier clock;
    private long resumeDeadlineNs = Long.MIN_VALUE;

    private final ReoptimizationProgress.Builder progress = ReoptimizationProgress.newBuilder();
    private boolean isCheckpointStale;
    private long checkpointNs;

    Reoptimizer(
            LogBatch batch, FlowTable flows, Children children, DrainTable drains, Mover mover, LongSupplier clock) {
        this.batch = batch;
        this.clock = clock;
        checkpointNs = clock.getAsLong();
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
            if (getProgress().getRemainingCount() > 0) {
                resumeDeadlineNs = clock.getAsLong() + RESUME_TIMEOUT_NS;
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
        for (Attempt attempt : attempts) {
            if (attempt.isNamed()) {
                stored.addNamedKeys(attempt.flow().key);
            } else {
                stored.addActiveKeys(attempt.flow().key);
            }
        }
        namedFlows.forEach(flow -> stored.addNamedKeys(flow.key));
        if (!otherFlows.isEmpty()) {
            stored.setFirstQueuedKey(otherFlows.getFirst().key).setLastQueuedKey(otherFlows.getLast().key);
        }
        batch.put(LogBatch.REOPTIMIZATION_TABLE, 0, stored.build());
    }

    Outcome addRequest(Reoptimize request) {
        List<Flow> named = new ArrayList<>();
        for (String id : request.getFlowIdsList()) {
            List<Flow> present = flows.listByRequestId(id);
            present.removeIf(Flow::isDeleteRequested);
            if (present.isEmpty()) {
                return RequestHandler.buildError(Outcome.Code.NOT_FOUND, "flows", id, "is not a known flow");
            }
            named.addAll(present);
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
        return progress.setRemainingCount(namedFlows.size() + otherFlows.size() + attempts.size())
                .build();
    }

    void startMoves(long nowNs) {
        if (nowNs < resumeDeadlineNs && children.getAll().stream().anyMatch(Child::hasUnreachableDomain)) {
            return;
        }
        resumeDeadlineNs = Long.MIN_VALUE;
        retries.drainDue(nowNs, dueRetries::add);
        while (!(namedFlows.isEmpty() && otherFlows.isEmpty() && dueRetries.isEmpty()) && mover.canStartMove()) {
            isCheckpointStale = true;
            Attempt attempt = takeAttempt();
            Move move = areEndpointsReachable(attempt.flow()) ? createMove(attempt.flow(), attempt.isNamed()) : null;
            if (move == null) {
                retryOrSkip(attempt);
            } else {
                mover.startMove(move, nowNs, ended -> countResult(attempt, ended));
            }
        }
        if (isCheckpointStale
                && (nowNs - checkpointNs >= CHECKPOINT_INTERVAL_NS
                        || getProgress().getRemainingCount() == 0)) {
            checkpointNs = nowNs;
            writeCheckpoint();
        }
    }

    private Attempt takeAttempt() {
        if (namedFlows.isEmpty() && !dueRetries.isEmpty()) {
            return dueRetries.remove();
        }
        Attempt attempt = namedFlows.isEmpty()
                ? new Attempt(otherFlows.remove(), false, 1)
                : new Attempt(namedFlows.removeFirst(), true, 1);
        attempts.add(attempt);
        return attempt;
    }

    private boolean areEndpointsReachable(Flow flow) {
        return children.getSource(flow).getSession() != null
                && children.findSession(flow.destination.getDomain()) != null;
    }

    private void retryOrSkip(Attempt attempt) {
        attempts.remove(attempt);
        Flow flow = attempt.flow();
        if (flow.getState() == FlowState.INSTALLED
                && (attempt.isNamed() || !flow.getSpec().getPinned())
                && attempt.number() < MAX_ATTEMPT_COUNT) {
            Attempt next = new Attempt(flow, attempt.isNamed(), attempt.number() + 1);
            attempts.add(next);
            retries.add(next, clock.getAsLong());
        } else {
            progress.setSkippedCount(progress.getSkippedCount() + 1);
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

    private void countResult(Attempt attempt, Move move) {
        isCheckpointStale = true;
        boolean isExamined = move.isUnnecessary
                || (move.refusal != null && move.refusal.getReason() != RefusalReason.DOMAIN_UNAVAILABLE);
        if (move.hasNewPaths()) {
            attempts.remove(attempt);
            progress.setMovedCount(progress.getMovedCount() + 1);
        } else if (isExamined) {
            attempts.remove(attempt);
            progress.setUnchangedCount(progress.getUnchangedCount() + 1);
        } else {
            retryOrSkip(attempt);
        }
    }
}
