package io.bulkhead.controller.domain;

import io.bulkhead.controller.Environment;
import io.bulkhead.openflow.DataPlane;
import io.bulkhead.replication.Write;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;

/**
 * Takes batches of changes to the log and the switches. A batch costs far more than a change in it, so the open batch
 * grows while another is in the log, and one that nobody awaits is not submitted until {@link #MAX_DELAY_NS} has passed.
 *
 * <p>An <em>early</em> change is one that a new leader may undo without harm, so it goes to the switches while its
 * batch is in the log. Any other change follows the commit.
 *
 * <p>A new leader programs all that is logged, in no particular order. So a change that moves traffic is logged only
 * after {@link #onSafeToMove}: whatever is in the log is then safe to program.
 */
final class UpdatePipeline {
    static final long BUSY_INTERVAL_NS = 20_000_000;
    static final long MAX_DELAY_NS = 100_000_000;

    /** Events that are more frequent than this show a storm. */
    private static final long STORM_EVENT_INTERVAL_NS = 1_000_000;

    private static final long MIN_STORM_BACKLOG_NS = 16 * STORM_EVENT_INTERVAL_NS;

    /** A storm has paused when it has had no event for 50 ms. */
    private static final long MAX_STORM_BACKLOG_NS = MIN_STORM_BACKLOG_NS + 50_000_000;

    /** Enough for all the batches of one update. */
    private static final int BURST_COUNT = 3;

    private static final int MAX_IN_FLIGHT_COUNT = 2;
    private static final long NO_GENERATION = 0;

    private static final class Batch {
        final long number;
        final List<Runnable> writers = new ArrayList<>();
        final List<Write> writes = new ArrayList<>();
        final List<Runnable> switchChanges = new ArrayList<>();
        final List<Runnable> confirmationActions = new ArrayList<>();
        boolean isAwaited;
        boolean isExpedited;

        /** It has moves, which were paced already. */
        boolean hasMoves;

        Batch(long number) {
            this.number = number;
        }
    }

    private static final class MoveGroup {
        final List<Runnable> moves = new ArrayList<>();
        long requiredBatch;
    }

    private final SwitchGenerations generations;
    private final DataPlane dataPlane;
    private final NetworkState network;
    private final Pacer pacer;
    private final ArrayDeque<Runnable> earlyChanges = new ArrayDeque<>();
    private final ArrayDeque<MoveGroup> flushedMoves = new ArrayDeque<>();
    private final ArrayDeque<Runnable> deferredActions = new ArrayDeque<>();
    private List<Runnable> earlyConfirmationActions = new ArrayList<>();
    private Batch open = new Batch(1);
    private MoveGroup openMoves = new MoveGroup();
    private boolean isFlushingMoves;
    private long lastReleaseBatch;
    private long lastCommittedBatch;
    private long lastConfirmedBatch;
    private boolean isOpenBatchEmpty = true;
    private long openedAtNs;
    private long waitingSinceNs;
    private long stormEndNs;

    UpdatePipeline(Environment environment, DataPlane dataPlane, NetworkState network, SwitchGenerations generations) {
        this.generations = generations;
        this.dataPlane = dataPlane;
        this.network = network;
        pacer = new Pacer(BUSY_INTERVAL_NS, BURST_COUNT, environment.getTimeNs());
        waitingSinceNs = environment.getTimeNs();
        stormEndNs = waitingSinceNs;
    }

    void addWrite(Write write) {
        open.writes.add(write);
    }

    /** Runs {@code writer}, which adds to the open batch, just before that is submitted. */
    void beforeSubmit(Runnable writer) {
        open.writers.add(writer);
    }

    /** Runs {@code change}, which calls the data plane, before the next move and as the open batch is submitted. */
    void addEarlyChange(Runnable change) {
        earlyChanges.add(change);
    }

    /** Runs {@code action} once the switches have answered for the early changes so far, and before any later move. */
    void onEarlyChangesConfirmed(Runnable action) {
        earlyConfirmationActions.add(action);
    }

    /** Runs {@code change}, which calls the data plane, once the open batch and all earlier ones are committed. */
    void addSwitchChange(Runnable change) {
        open.switchChanges.add(change);
    }

    /** Notes that the open batch, after its commit, takes traffic off links whose capacity is already free. */
    void markRelease() {
        lastReleaseBatch = open.number;
    }

    /** Submits the open batch as soon as the pacing allows. */
    void markAwaited() {
        open.isAwaited = true;
    }

    /**
     * Notes broken paths or commands. While these are frequent, batches are {@link #MAX_DELAY_NS} apart: more
     * changes are sure to follow, and the switchovers and the storm's last flows need the CPU time that a batch takes.
     */
    void recordStormEvents(int eventCount, long nowNs) {
        if (!isInStorm(nowNs)) {
            waitingSinceNs = nowNs;
        }
        long backlogNs = Math.max(0, stormEndNs - nowNs) + eventCount * STORM_EVENT_INTERVAL_NS;
        stormEndNs = nowNs + Math.min(backlogNs, MAX_STORM_BACKLOG_NS);
    }

    private boolean isInStorm(long nowNs) {
        return stormEndNs - nowNs > MIN_STORM_BACKLOG_NS;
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
        return !(open.writes.isEmpty()
                && open.writers.isEmpty()
                && earlyChanges.isEmpty()
                && earlyConfirmationActions.isEmpty()
                && open.switchChanges.isEmpty()
                && open.confirmationActions.isEmpty());
    }

    boolean hasOpenMoves() {
        return !openMoves.moves.isEmpty();
    }

    /** Returns whether no batch is in flight, or has been for a while. */
    boolean isIdle(long nowNs) {
        return getInFlightCount() == 0 && !isFlushingMoves && flushedMoves.isEmpty() && pacer.isFull(nowNs);
    }

    int getInFlightCount() {
        return (int) (open.number - 1 - lastConfirmedBatch);
    }

    long getBatchCount() {
        return open.number - 1;
    }

    /** Starts the wait of the open moves, or submits the open batch, if it is time for either. */
    void submitDueChanges(long nowNs) {
        if (isOpenBatchEmpty && hasOpenChanges()) {
            isOpenBatchEmpty = false;
            openedAtNs = nowNs;
        }
        open.isAwaited &= !isOpenBatchEmpty;
        open.hasMoves &= !isOpenBatchEmpty;
        boolean canAppend = lastCommittedBatch == open.number - 1 && getInFlightCount() < MAX_IN_FLIGHT_COUNT;
        if (open.hasMoves || open.isExpedited) {
            if (canAppend) {
                submitBatch();
            }
        } else if (isFlushingMoves || !hasToken(nowNs)) {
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
        return pacer.hasToken(nowNs) && (!isInStorm(nowNs) || nowNs - waitingSinceNs >= MAX_DELAY_NS);
    }

    private void takeToken(long nowNs) {
        pacer.takeToken(nowNs);
        waitingSinceNs = nowNs;
    }

    private boolean isBatchDue(long nowNs) {
        return !isOpenBatchEmpty && (open.isAwaited || hasOpenMoves() || nowNs - openedAtNs >= MAX_DELAY_NS);
    }

    private void submitBatch() {
        flushEarlyChanges(() -> {});
        open.writers.forEach(Runnable::run);
        Batch batch = open;
        open = new Batch(batch.number + 1);
        isOpenBatchEmpty = true;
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
        isFlushingMoves = true;
        flushEarlyChanges(() -> {
            isFlushingMoves = false;
            flushedMoves.add(group);
            runSafeMoves();
        });
    }

    private void flushEarlyChanges(Runnable onConfirmed) {
        while (!earlyChanges.isEmpty()) {
            earlyChanges.remove().run();
        }
        List<Runnable> actions = earlyConfirmationActions;
        earlyConfirmationActions = new ArrayList<>();
        dataPlane.flush(() -> {
            actions.forEach(Runnable::run);
            onConfirmed.run();
        });
    }

    private void flushBatch(Batch batch, long generation) {
        lastCommittedBatch = batch.number;
        batch.switchChanges.forEach(Runnable::run);
        if (generation != NO_GENERATION) {
            dataPlane.setGeneration(generation);
        }
        dataPlane.flush(() -> {
            lastConfirmedBatch = batch.number;
            batch.confirmationActions.forEach(Runnable::run);
            runSafeMoves();
        });
    }

    private void runSafeMoves() {
        while (!flushedMoves.isEmpty() && flushedMoves.element().requiredBatch <= lastConfirmedBatch) {
            flushedMoves.remove().moves.forEach(Runnable::run);
            open.hasMoves = true;
        }
    }

    /** Submits the open batch without pacing. */
    void expedite() {
        open.isExpedited = true;
    }

    boolean isExpedited() {
        return open.isExpedited;
    }

    boolean isConfirmed(long batchNumber) {
        return batchNumber <= lastConfirmedBatch;
    }
}
