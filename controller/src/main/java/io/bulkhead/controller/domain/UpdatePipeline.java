package io.bulkhead.controller.domain;

import io.bulkhead.openflow.DataPlane;
import io.bulkhead.replication.LeaderLog;
import io.bulkhead.replication.Write;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;

/**
 * Takes batches of changes through the log and then the switches, in order, with any number of batches in flight.
 *
 * <p>A new leader programs all that is logged, in no particular order. So a change that moves traffic is logged only
 * after {@link #onSafeToMove}: whatever is in the log is then safe to program.
 */
final class UpdatePipeline {
    private static final class Batch {
        final long number;
        final List<Write> writes = new ArrayList<>();
        final List<Runnable> switchChanges = new ArrayList<>();
        final List<Runnable> confirmationActions = new ArrayList<>();
        final List<Runnable> moves = new ArrayList<>();
        long requiredReleaseBatch;
        boolean isCommitted;
        boolean areSegmentsConfirmed;

        Batch(long number) {
            this.number = number;
        }

        boolean hasChanges() {
            return !writes.isEmpty() || !switchChanges.isEmpty() || !confirmationActions.isEmpty();
        }
    }

    private final LeaderLog log;
    private final DataPlane dataPlane;
    private final NetworkState network;
    private final ArrayDeque<Batch> uncommittedBatches = new ArrayDeque<>();
    private final ArrayDeque<Batch> batchesWithMoves = new ArrayDeque<>();
    private Batch open = new Batch(1);
    private long lastReleaseBatch;
    private long lastConfirmedBatch;
    private int inFlightCount;

    UpdatePipeline(LeaderLog log, DataPlane dataPlane, NetworkState network) {
        this.log = log;
        this.dataPlane = dataPlane;
        this.network = network;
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
        open.moves.add(move);
    }

    /** Returns whether the open batch needs {@link #submit}. */
    boolean hasOpenWork() {
        return open.hasChanges() || !open.moves.isEmpty();
    }

    int getInFlightCount() {
        return inFlightCount;
    }

    void submit() {
        if (!hasOpenWork()) {
            return;
        }
        Batch batch = open;
        open = new Batch(batch.number + 1);
        if (!batch.moves.isEmpty()) {
            batch.requiredReleaseBatch = lastReleaseBatch;
            batchesWithMoves.add(batch);
            dataPlane.flush(() -> {
                batch.areSegmentsConfirmed = true;
                runSafeMoves();
            });
        }
        if (batch.hasChanges()) {
            inFlightCount++;
            uncommittedBatches.add(batch);
            if (batch.writes.isEmpty()) {
                markCommitted(batch);
            } else {
                log.append(batch.writes, () -> markCommitted(batch));
            }
        }
    }

    private void markCommitted(Batch committed) {
        committed.isCommitted = true;
        while (!uncommittedBatches.isEmpty() && uncommittedBatches.element().isCommitted) {
            Batch batch = uncommittedBatches.remove();
            batch.switchChanges.forEach(Runnable::run);
            dataPlane.flush(() -> markConfirmed(batch));
        }
    }

    private void markConfirmed(Batch batch) {
        inFlightCount--;
        lastConfirmedBatch = batch.number;
        batch.confirmationActions.forEach(Runnable::run);
        runSafeMoves();
    }

    private void runSafeMoves() {
        while (!batchesWithMoves.isEmpty()) {
            Batch batch = batchesWithMoves.element();
            if (!batch.areSegmentsConfirmed || batch.requiredReleaseBatch > lastConfirmedBatch) {
                return;
            }
            batchesWithMoves.remove().moves.forEach(Runnable::run);
        }
    }
}
