package io.bulkhead.controller.domain;

import io.bulkhead.controller.Environment;
import io.bulkhead.openflow.DataPlane;
import io.bulkhead.replication.LeaderLog;
import io.bulkhead.replication.Write;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;

/**
 * Takes batches of changes through the log and then the switches, in order. A batch costs far more than a change in it,
 * so under load the open batch grows while one is in the log and one on the switches. An idle domain never waits.
 *
 * <p>A new leader programs all that is logged, in no particular order. So a change that moves traffic is logged only
 * after {@link #onSafeToMove}: whatever is in the log is then safe to program.
 */
final class UpdatePipeline {
    static final long BUSY_INTERVAL_NS = 15_000_000;
    static final long MAX_BUSY_INTERVAL_NS = 100_000_000;

    /** Lengthens the interval after a large batch, because CPU time delays a storm's flows more than waiting does. */
    private static final long DELAY_PER_CHANGE_NS = 1_000_000;

    private static final long MAX_EXTRA_DELAY_NS = MAX_BUSY_INTERVAL_NS - BUSY_INTERVAL_NS;

    /** Enough for all the batches of one update. */
    private static final int BURST_COUNT = 3;

    private static final int MAX_IN_FLIGHT_COUNT = 2;

    private static final class Batch {
        final long number;
        final List<Write> writes = new ArrayList<>();
        final List<Runnable> switchChanges = new ArrayList<>();
        final List<Runnable> confirmationActions = new ArrayList<>();

        Batch(long number) {
            this.number = number;
        }
    }

    private static final class MoveGroup {
        final List<Runnable> moves = new ArrayList<>();
        long requiredBatch;
        boolean isFlushPending;
    }

    private final LeaderLog log;
    private final DataPlane dataPlane;
    private final NetworkState network;
    private final Pacer batchPacer;
    private final Pacer movePacer;
    private final ArrayDeque<MoveGroup> waitingMoves = new ArrayDeque<>();
    private final ArrayDeque<Runnable> deferredActions = new ArrayDeque<>();
    private Batch open = new Batch(1);
    private MoveGroup openMoves = new MoveGroup();
    private long lastReleaseBatch;
    private long lastFlushedBatch;
    private long lastConfirmedBatch;
    private long extraDelayNs;

    UpdatePipeline(Environment environment, DataPlane dataPlane, NetworkState network) {
        this.log = environment.getLog();
        this.dataPlane = dataPlane;
        this.network = network;
        batchPacer = new Pacer(BUSY_INTERVAL_NS, BURST_COUNT, environment.getTimeNs());
        movePacer = new Pacer(BUSY_INTERVAL_NS, BURST_COUNT, environment.getTimeNs());
    }

    void addWrite(Write write) {
        open.writes.add(write);
    }

    /** Runs {@code change}, which calls the data plane, once the open batch and all earlier ones are committed. */
    void addSwitchChange(Runnable change) {
        open.switchChanges.add(change);
    }

    /** Notes that the open batch takes traffic off links whose capacity is already free in the ledger. */
    void markRelease() {
        lastReleaseBatch = open.number;
    }

    /** Runs {@code action} once the switches have answered for the open batch and all earlier ones. */
    void onConfirmed(Runnable action) {
        open.confirmationActions.add(action);
    }

    /** As {@link #onConfirmed}, but if the switch was unavailable, also waits until it is synchronized or dead. */
    void onSettled(int switchNumber, Runnable action) {
        onConfirmed(() -> network.runWhenSettled(switchNumber, false, action));
    }

    /** Runs {@code move}, in order, once the switches have answered for all segments and releases so far. */
    void onSafeToMove(Runnable move) {
        openMoves.moves.add(move);
    }

    /** Keeps {@code action}, for which no flow waits, until {@link #runDeferredActions}. */
    void defer(Runnable action) {
        deferredActions.add(action);
    }

    void runDeferredActions() {
        while (!deferredActions.isEmpty()) {
            deferredActions.remove().run();
        }
    }

    boolean hasOpenChanges() {
        return !open.writes.isEmpty() || !open.switchChanges.isEmpty() || !open.confirmationActions.isEmpty();
    }

    boolean hasOpenMoves() {
        return !openMoves.moves.isEmpty();
    }

    /** Returns whether no batch is in flight, or has been for a while. */
    boolean isIdle(long nowNs) {
        return getInFlightCount() == 0 && waitingMoves.isEmpty() && batchPacer.isFull(nowNs);
    }

    int getInFlightCount() {
        return (int) (open.number - 1 - lastConfirmedBatch);
    }

    long getBatchCount() {
        return open.number - 1;
    }

    boolean canSubmitBatch(long nowNs) {
        return lastFlushedBatch == open.number - 1
                && getInFlightCount() < MAX_IN_FLIGHT_COUNT
                && batchPacer.hasToken(nowNs);
    }

    /** Requires {@link #canSubmitBatch}. */
    void submitBatch(long nowNs) {
        extraDelayNs = Math.min(MAX_EXTRA_DELAY_NS, open.switchChanges.size() * DELAY_PER_CHANGE_NS);
        batchPacer.takeToken(nowNs, extraDelayNs);
        Batch batch = open;
        open = new Batch(batch.number + 1);
        if (batch.writes.isEmpty()) {
            flushBatch(batch);
        } else {
            log.append(batch.writes, () -> flushBatch(batch));
        }
    }

    /** Starts the wait of the moves added so far, unless it is too soon after the last ones. */
    void submitMoves(long nowNs) {
        if (!hasOpenMoves() || !movePacer.hasToken(nowNs)) {
            return;
        }
        movePacer.takeToken(nowNs, extraDelayNs);
        MoveGroup group = openMoves;
        openMoves = new MoveGroup();
        group.requiredBatch = lastReleaseBatch;
        waitingMoves.add(group);
        // Otherwise the flush of the batch that they wait for carries their segments too.
        if (lastReleaseBatch <= lastFlushedBatch) {
            group.isFlushPending = true;
            dataPlane.flush(() -> {
                group.isFlushPending = false;
                runSafeMoves();
            });
        }
    }

    private void flushBatch(Batch batch) {
        lastFlushedBatch = batch.number;
        batch.switchChanges.forEach(Runnable::run);
        dataPlane.flush(() -> {
            lastConfirmedBatch = batch.number;
            batch.confirmationActions.forEach(Runnable::run);
            runSafeMoves();
        });
    }

    private void runSafeMoves() {
        while (!waitingMoves.isEmpty()) {
            MoveGroup group = waitingMoves.element();
            if (group.isFlushPending || group.requiredBatch > lastConfirmedBatch) {
                return;
            }
            waitingMoves.remove().moves.forEach(Runnable::run);
        }
    }
}
