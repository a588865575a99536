package io.bulkhead.controller.parent.operations;

import com.google.common.collect.LinkedHashMultiset;
import com.google.common.collect.Multiset;
import com.google.protobuf.ByteString;
import io.bulkhead.controller.parent.api.RequestHandler;
import io.bulkhead.controller.parent.child.Child;
import io.bulkhead.controller.parent.child.Children;
import io.bulkhead.controller.parent.child.ParentContext;
import io.bulkhead.controller.parent.state.DelayQueue;
import io.bulkhead.controller.parent.state.Flow;
import io.bulkhead.controller.parent.state.FlowTable;
import io.bulkhead.controller.parent.state.LogBatch;
import io.bulkhead.controller.parent.state.Timing;
import io.bulkhead.controller.parent.update.MigrationScheduler;
import io.bulkhead.controller.parent.update.Move;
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

/**
 * Searches again for the flows that an operator names. The next leader continues from the last checkpoint. While flows are
 * {@linkplain Baselines blocked}, a request for all flows begins with the {@link Unblocker}, and is repeated.
 */
final class Reoptimizer {
    /** How long the refused flows get for taking the capacity that a pass has freed. */
    static final long SETTLING_NS = 2_000 * Timing.MS;

    private static final int MAX_REPEAT_COUNT = 3;

    /** A flow that is examined twice has no shorter path the second time. */
    private static final long CHECKPOINT_INTERVAL_NS = 1_000 * Timing.MS;

    /** How long a restored reoptimization waits for absent domains, through which a flow may have a shorter path. */
    private static final long RESUME_TIMEOUT_NS = 30_000 * Timing.MS;

    /** An installed flow that cannot be examined now is tried this often before it counts as skipped. */
    private static final int MAX_ATTEMPT_COUNT = 10;

    private static final long RETRY_DELAY_NS = 2_000 * Timing.MS;

    private static final long NEVER = Long.MIN_VALUE;

    private record Attempt(Flow flow, boolean isNamed, int number) {}

    private final LogBatch batch;
    private final FlowTable flows;
    private final Children children;
    private final DrainTable drains;
    private final MigrationScheduler migrations;
    private final Baselines baselines;
    private final Unblocker unblocker;
    private final ObjectLinkedOpenHashSet<Flow> namedFlows = new ObjectLinkedOpenHashSet<>();

    /** In the order of their keys, so that a checkpoint needs only a range. */
    private final ArrayDeque<Flow> otherFlows = new ArrayDeque<>();

    /** The attempts that are moving their flows, or wait in {@link #retries} or {@link #dueRetries}. */
    private final Multiset<Attempt> attempts = LinkedHashMultiset.create();

    private final DelayQueue<Attempt> retries = new DelayQueue<>(RETRY_DELAY_NS);
    private final ArrayDeque<Attempt> dueRetries = new ArrayDeque<>();
    private final LongSupplier clock;
    private long resumeDeadlineNs = Long.MIN_VALUE;
    private int remainingRepeatCount;

    /** When the present pass over all flows has last shortened one, or {@link #NEVER}. */
    private long shortenedNs = NEVER;

    private final ReoptimizationProgress.Builder progress = ReoptimizationProgress.newBuilder();
    private boolean isCheckpointStale;
    private long checkpointNs;

    Reoptimizer(ParentContext context, DrainTable drains, Baselines baselines, MigrationScheduler migrations) {
        batch = context.batch();
        clock = context::getTimeNs;
        checkpointNs = clock.getAsLong();
        flows = context.flows();
        children = context.children();
        this.drains = drains;
        this.baselines = baselines;
        this.migrations = migrations;
        unblocker = new Unblocker(context, baselines, migrations, this::countMove);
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
            if (stored.getReturnsDetours()) {
                unblocker.start(clock.getAsLong());
            }
            remainingRepeatCount = stored.getRemainingRepeatCount();
            shortenedNs = remainingRepeatCount > 0 ? clock.getAsLong() : NEVER;
            if (countRemaining() > 0) {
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
        StoredReoptimization.Builder stored = StoredReoptimization.newBuilder()
                .setProgress(progress)
                .setReturnsDetours(unblocker.isActive())
                .setRemainingRepeatCount(remainingRepeatCount);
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
            List<Flow> present = flows.listByRequestId(id).stream()
                    .filter(flow -> !flow.isDeleteRequested())
                    .toList();
            if (present.isEmpty()) {
                return RequestHandler.buildError(Outcome.Code.NOT_FOUND, "flows", id, "is not a known flow");
            }
            named.addAll(present);
        }
        if (countRemaining() == 0) {
            progress.clear();
        }
        namedFlows.addAll(named);
        if (named.isEmpty()) {
            queueFlows(flow -> true);
            unblocker.start(clock.getAsLong());
            remainingRepeatCount = MAX_REPEAT_COUNT;
            shortenedNs = NEVER;
        }
        writeCheckpoint();
        return Outcome.getDefaultInstance();
    }

    ReoptimizationProgress getProgress() {
        return progress.setRemainingCount(countRemaining())
                .setBlockedCount(baselines.listRecoverableFlows().size())
                .build();
    }

    /** Is 0 only at the end, and so 1 between two passes. */
    private int countRemaining() {
        int count = namedFlows.size() + otherFlows.size() + attempts.size() + unblocker.getRemainingCount();
        return Math.max(count, unblocker.isActive() || remainingRepeatCount > 0 ? 1 : 0);
    }

    void startMoves(long nowNs) {
        if (nowNs < resumeDeadlineNs && children.getAll().stream().anyMatch(Child::hasUnreachableDomain)) {
            return;
        }
        resumeDeadlineNs = Long.MIN_VALUE;
        retries.drainDue(nowNs, dueRetries::add);
        if (namedFlows.isEmpty() && baselines.hasReviewedStore()) {
            unblocker.startMoves(nowNs);
        }
        while (hasAttempt() && migrations.canStartMove()) {
            isCheckpointStale = true;
            Attempt attempt = takeAttempt();
            Move move = areEndpointsReachable(attempt.flow()) ? createMove(attempt.flow(), attempt.isNamed()) : null;
            if (move == null) {
                retryOrSkip(attempt);
            } else {
                migrations.startMove(move, nowNs, ended -> countResult(attempt, ended));
            }
        }
        if (remainingRepeatCount > 0
                && baselines.hasReviewedStore()
                && !unblocker.isActive()
                && otherFlows.isEmpty()
                && attempts.isEmpty()) {
            repeatIfUseful(nowNs);
        }
        if (isCheckpointStale && (nowNs - checkpointNs >= CHECKPOINT_INTERVAL_NS || countRemaining() == 0)) {
            checkpointNs = nowNs;
            writeCheckpoint();
        }
    }

    /** Paths that are shortened before the returns would take the capacity that those need. */
    private boolean hasAttempt() {
        return !namedFlows.isEmpty() || !dueRetries.isEmpty() || (!otherFlows.isEmpty() && !unblocker.isActive());
    }

    /** Each shortened path frees capacity, which may shorten one that was examined before it. */
    private void repeatIfUseful(long nowNs) {
        if (shortenedNs == NEVER || baselines.listRecoverableFlows().isEmpty()) {
            remainingRepeatCount = 0;
            isCheckpointStale = true;
        } else if (nowNs - shortenedNs >= SETTLING_NS) {
            remainingRepeatCount--;
            shortenedNs = NEVER;
            progress.clearUnchangedCount().clearSkippedCount();
            queueFlows(flow -> true);
        }
    }

    private void countMove() {
        isCheckpointStale = true;
        progress.setMovedCount(progress.getMovedCount() + 1);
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
            migrations.cancelRestoration(flow);
        }
        if (!MigrationScheduler.isMovable(flow) || (isPinned && !isNamed)) {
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
            shortenedNs = clock.getAsLong();
            countMove();
        } else if (isExamined) {
            attempts.remove(attempt);
            progress.setUnchangedCount(progress.getUnchangedCount() + 1);
        } else {
            retryOrSkip(attempt);
        }
    }
}
