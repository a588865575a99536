package io.bulkhead.controller.domain.state;

import com.google.common.collect.Comparators;
import io.bulkhead.controller.DomainSettings;
import io.bulkhead.controller.Environment;
import io.bulkhead.openflow.DataPlane;
import io.bulkhead.replication.TokenBucket;
import io.bulkhead.replication.Write;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;

/**
 * Takes batches of changes to the log and the switches. A batch costs far more than a change in it, so the open batch
 * grows while another is in the log, and one that nobody awaits is not submitted until {@link DomainSettings#maxBatchDelayNs} has passed.
 *
 * <p>An <em>early</em> change is one that a new leader may undo without harm, so it goes to the switches while its
 * batch is in the log. Any other change follows the commit.
 *
 * <p>A new leader programs all that is logged, in no particular order. So a change that moves traffic is logged only
 * after {@link #onSafeToMove}: whatever is in the log is then safe to program.
 */
public final class UpdatePipeline {

    private static final int MIN_STORM_EVENT_COUNT = 16;

    /** A storm has paused when it has had no event for this long. */
    private static final long STORM_PAUSE_NS = 50_000_000;

    /** Enough for all the batches of one update. */
    private static final int BURST_COUNT = 3;

    private static final int MAX_IN_FLIGHT_COUNT = 2;
    private static final long NO_GENERATION = 0;

    private enum BatchState {
        /** It had no change at the last step. */
        EMPTY,
        OPEN,
        /** The tables add the records of what they changed. */
        CLOSING,
        LOGGING,
        /** It is committed, and its changes go to the switches. */
        PROGRAMMING,
        CONFIRMED
    }

    /** How soon the open batch is submitted, in increasing order. */
    private enum Urgency {
        DEFERRABLE,
        AWAITED,
        /** It has moves, which were paced already. */
        MOVING,
        EXPEDITED
    }

    private enum FlushState {
        OPEN,
        PROGRAMMING,
        CONFIRMED
    }

    private enum MoveState {
        OPEN,
        AWAITING_SEGMENTS,
        AWAITING_RELEASES,
        SAFE
    }

    private static final class Batch extends StateSequence<BatchState> {
        final long number;
        final List<Write> writes = new ArrayList<>();
        final List<Runnable> speculativeChanges = new ArrayList<>();
        Urgency urgency = Urgency.DEFERRABLE;
        long openedAtNs;

        Batch(long number) {
            super(BatchState.EMPTY);
            this.number = number;
        }

        void raiseUrgency(Urgency minUrgency) {
            urgency = Comparators.max(urgency, minUrgency);
        }
    }

    private static final class MoveGroup extends StateSequence<MoveState> {
        long requiredBatch;

        MoveGroup() {
            super(MoveState.OPEN);
        }
    }

    private final SwitchGenerations generations;
    private final DataPlane dataPlane;
    private final NetworkState network;
    private final TokenBucket batchLimit;
    private final DomainSettings settings;
    private final long minStormBacklogNs;
    private final ArrayDeque<MoveGroup> waitingMoves = new ArrayDeque<>();
    private final ArrayDeque<Runnable> deferredActions = new ArrayDeque<>();
    private StateSequence<FlushState> earlyChanges = new StateSequence<>(FlushState.OPEN);
    private Batch open = new Batch(1);
    private MoveGroup openMoves = new MoveGroup();
    private long lastReleaseBatch;
    private long lastCommittedBatch;
    private long lastConfirmedBatch;
    private long waitingSinceNs;
    private long stormEndNs;
    private long quietAtNs;

    UpdatePipeline(Environment environment, DataPlane dataPlane, NetworkState network, SwitchGenerations generations) {
        this.generations = generations;
        this.dataPlane = dataPlane;
        this.network = network;
        settings = environment.getDomainSettings();
        minStormBacklogNs = MIN_STORM_EVENT_COUNT * settings.stormEventIntervalNs();
        batchLimit = new TokenBucket(BURST_COUNT, settings.batchIntervalNs());
        waitingSinceNs = environment.getTimeNs();
        stormEndNs = waitingSinceNs;
        quietAtNs = waitingSinceNs;
    }

    public void addWrite(Write write) {
        open.writes.add(write);
    }

    /** Runs {@code writer}, which adds to the open batch, just before that is submitted. */
    public void beforeSubmit(Runnable writer) {
        open.addEntryAction(BatchState.CLOSING, writer);
    }

    /** Runs {@code change}, which calls the data plane, before the next move and as the open batch is submitted. */
    public void addEarlyChange(Runnable change) {
        earlyChanges.addEntryAction(FlushState.PROGRAMMING, change);
    }

    /** As {@link #addEarlyChange}, but no move waits for it. */
    public void addSpeculativeChange(Runnable change) {
        open.speculativeChanges.add(change);
    }

    /** Runs {@code action} once the switches have answered for the early changes so far, and before any later move. */
    public void onEarlyChangesConfirmed(Runnable action) {
        earlyChanges.addEntryAction(FlushState.CONFIRMED, action);
    }

    /** Runs {@code change}, which calls the data plane, once the open batch and all earlier ones are committed. */
    public void addSwitchChange(Runnable change) {
        open.addEntryAction(BatchState.PROGRAMMING, change);
    }

    /** Notes that the open batch, after its commit, takes traffic off links whose capacity is already free. */
    public void markRelease() {
        lastReleaseBatch = open.number;
    }

    /** Submits the open batch as soon as the pacing allows. */
    public void markAwaited() {
        open.raiseUrgency(Urgency.AWAITED);
    }

    /**
     * Notes commands. While these are frequent, batches are half of {@link DomainSettings#maxBatchDelayNs} apart: more changes are
     * sure to follow, and the storm's last flows need the CPU time that a batch takes.
     */
    public void recordStormEvents(int eventCount, long nowNs) {
        long backlogNs = Math.max(0, stormEndNs - nowNs) + eventCount * settings.stormEventIntervalNs();
        stormEndNs = nowNs + Math.min(backlogNs, minStormBacklogNs + STORM_PAUSE_NS);
        if (isInStorm(nowNs)) {
            quietAtNs = nowNs + settings.stormDurationNs();
        }
    }

    /** Returns whether commands were frequent lately. They pause between two steps of the parent. */
    public boolean isStormRecent(long nowNs) {
        return nowNs - quietAtNs < 0;
    }

    /** As {@link #recordStormEvents}, but the first batch waits too, so that the switchovers of all domains precede it. */
    public void recordBrokenPaths(int pathCount, long nowNs) {
        waitingSinceNs = isInStorm(nowNs) ? waitingSinceNs : nowNs;
        recordStormEvents(pathCount, nowNs);
    }

    private boolean isInStorm(long nowNs) {
        return stormEndNs - nowNs > minStormBacklogNs;
    }

    /** Runs {@code action} once the switches have answered for the open batch and all earlier ones. */
    public void onConfirmed(Runnable action) {
        open.addEntryAction(BatchState.CONFIRMED, action);
    }

    /** As {@link #onConfirmed}, but if the switch was unavailable, also waits until it is synchronized or dead. */
    void onSettled(int switchNumber, Runnable action) {
        onConfirmed(() -> network.runWhenSettled(switchNumber, false, action));
    }

    /** Runs {@code move}, in order, once the switches have answered for all segments and releases so far. */
    public void onSafeToMove(Runnable move) {
        openMoves.addEntryAction(MoveState.SAFE, move);
    }

    /** Keeps {@code action}, for which no flow waits, until {@link #runDeferredActions}. */
    public void defer(Runnable action) {
        deferredActions.add(action);
    }

    public void runDeferredActions() {
        while (!deferredActions.isEmpty()) {
            deferredActions.remove().run();
        }
    }

    public boolean hasOpenChanges() {
        return !open.writes.isEmpty()
                || !open.speculativeChanges.isEmpty()
                || open.hasEntryActions()
                || earlyChanges.hasEntryActions();
    }

    public boolean hasOpenMoves() {
        return openMoves.hasEntryActions();
    }

    private boolean isFlushingMoves() {
        return !waitingMoves.isEmpty() && waitingMoves.getLast().getState() == MoveState.AWAITING_SEGMENTS;
    }

    /** Returns whether no batch is in flight, or has been for a while. */
    public boolean isIdle(long nowNs) {
        return getInFlightCount() == 0 && waitingMoves.isEmpty() && batchLimit.isFull(nowNs);
    }

    public int getInFlightCount() {
        return (int) (open.number - 1 - lastConfirmedBatch);
    }

    public long getBatchCount() {
        return open.number - 1;
    }

    /** Starts the wait of the open moves, or submits the open batch, if it is time for either. */
    public void submitDueChanges(long nowNs) {
        if (open.getState() == BatchState.EMPTY && (hasOpenChanges() || isExpedited())) {
            open.enterState(BatchState.OPEN);
            open.openedAtNs = nowNs;
        } else if (open.getState() == BatchState.EMPTY) {
            open.urgency = Urgency.DEFERRABLE;
        }
        boolean canAppend = lastCommittedBatch == open.number - 1 && getInFlightCount() < MAX_IN_FLIGHT_COUNT;
        if (open.urgency.compareTo(Urgency.MOVING) >= 0) {
            if (canAppend) {
                submitBatch();
            }
        } else if (isFlushingMoves() || !hasToken(nowNs)) {
            // The open batch waits for the moves, so that one commit serves both.
            return;
        } else if (hasOpenMoves() && lastReleaseBatch < open.number) {
            takeToken(nowNs);
            flushMoves();
        } else if (canAppend && isBatchDue(nowNs)) {
            takeToken(nowNs);
            submitBatch();
            if (hasOpenMoves()) {
                flushMoves();
            }
        }
    }

    private boolean hasToken(long nowNs) {
        return batchLimit.hasToken(nowNs)
                && (!isInStorm(nowNs) || nowNs - waitingSinceNs >= settings.maxBatchDelayNs() / 2);
    }

    private void takeToken(long nowNs) {
        batchLimit.chargeTokens(1, nowNs);
        waitingSinceNs = nowNs;
    }

    private boolean isBatchDue(long nowNs) {
        return open.getState() == BatchState.OPEN
                && (open.urgency == Urgency.AWAITED
                        || hasOpenMoves()
                        || nowNs - open.openedAtNs >= settings.maxBatchDelayNs());
    }

    private void submitBatch() {
        open.speculativeChanges.forEach(Runnable::run);
        flushEarlyChanges(() -> {});
        open.enterState(BatchState.CLOSING);
        Batch batch = open;
        open = new Batch(batch.number + 1);
        batch.enterState(BatchState.LOGGING);
        if (batch.writes.isEmpty()) {
            flushBatch(batch, NO_GENERATION);
        } else {
            generations.appendGeneration(batch.writes, generation -> flushBatch(batch, generation));
        }
    }

    private void flushMoves() {
        MoveGroup group = openMoves;
        openMoves = new MoveGroup();
        group.requiredBatch = lastReleaseBatch;
        group.enterState(MoveState.AWAITING_SEGMENTS);
        waitingMoves.add(group);
        flushEarlyChanges(() -> {
            group.enterState(MoveState.AWAITING_RELEASES);
            runSafeMoves();
        });
    }

    private void flushEarlyChanges(Runnable onConfirmed) {
        StateSequence<FlushState> flushed = earlyChanges;
        flushed.enterState(FlushState.PROGRAMMING);
        earlyChanges = new StateSequence<>(FlushState.OPEN);
        dataPlane.flush(() -> {
            flushed.enterState(FlushState.CONFIRMED);
            onConfirmed.run();
        });
    }

    private void flushBatch(Batch batch, long generation) {
        lastCommittedBatch = batch.number;
        batch.enterState(BatchState.PROGRAMMING);
        if (generation != NO_GENERATION) {
            dataPlane.setGeneration(generation);
        }
        dataPlane.flush(() -> {
            lastConfirmedBatch = batch.number;
            batch.enterState(BatchState.CONFIRMED);
            runSafeMoves();
        });
    }

    private void runSafeMoves() {
        while (!waitingMoves.isEmpty()
                && waitingMoves.element().getState() == MoveState.AWAITING_RELEASES
                && waitingMoves.element().requiredBatch <= lastConfirmedBatch) {
            waitingMoves.remove().enterState(MoveState.SAFE);
            open.raiseUrgency(Urgency.MOVING);
        }
    }

    /** Submits the open batch without pacing. */
    public void expedite() {
        open.raiseUrgency(Urgency.EXPEDITED);
    }

    public boolean isExpedited() {
        return open.urgency == Urgency.EXPEDITED;
    }

    public boolean isConfirmed(long batchNumber) {
        return batchNumber <= lastConfirmedBatch;
    }
}
