package io.bulkhead.gateway.http;

import io.bulkhead.model.SharedUsage;
import io.vertx.core.Future;
import io.vertx.core.Promise;
import io.vertx.core.Vertx;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;

/**
 * Gives the tokens turns at the worker threads. A task allocates its data only at its turn, so the waiting ones take little
 * memory. Only the gateway's event loop uses this class.
 */
public final class WorkerQueue {
    public static final int WORKER_COUNT = 4;

    /** Leaves a worker for the other tokens. */
    private static final int MAX_WORKER_COUNT_OF_OWNER = WORKER_COUNT - 1;

    private static final long QUEUE_TIMEOUT_MS = 5_000;

    private final Vertx vertx;
    private final SharedUsage runningTasks = new SharedUsage();

    /** In the order of the owners' turns. */
    private final Map<String, Set<Promise<Void>>> turnsByOwner = new LinkedHashMap<>();

    WorkerQueue(Vertx vertx) {
        this.vertx = vertx;
    }

    /**
     * Starts {@code task} at its turn, which lasts until its future completes.
     *
     * @param canRefuse whether to fail with 429 after the queue timeout
     * @param isCancelled whether the task's client has gone, so that it needs no turn
     */
    <T> Future<T> runTask(String owner, boolean canRefuse, BooleanSupplier isCancelled, Supplier<Future<T>> task) {
        Promise<Void> turn = Promise.promise();
        if (canRefuse) {
            long timerId = vertx.setTimer(QUEUE_TIMEOUT_MS, unused -> {
                removeTurn(owner, turn);
                turn.fail(new ProblemException(
                        429, "the gateway had no free worker for this token within " + QUEUE_TIMEOUT_MS + " ms"));
            });
            turn.future().onComplete(unused -> vertx.cancelTimer(timerId));
        }
        Future<T> result = turn.future()
                .compose(unused -> Future.succeededFuture()
                        .<T>compose(started -> isCancelled.getAsBoolean()
                                ? Future.failedFuture(
                                        new ProblemException(400, "the connection closed before the response"))
                                : task.get())
                        .andThen(finished -> vertx.runOnContext(later -> {
                            runningTasks.addAmount(owner, -1);
                            startNextTask();
                        })));
        turnsByOwner.computeIfAbsent(owner, unused -> new LinkedHashSet<>()).add(turn);
        startNextTask();
        return result;
    }

    private void startNextTask() {
        if (runningTasks.getTotal() == WORKER_COUNT) {
            return;
        }
        turnsByOwner.keySet().stream()
                .filter(owner -> runningTasks.getAmount(owner) < MAX_WORKER_COUNT_OF_OWNER)
                .findFirst()
                .ifPresent(this::startTurn);
    }

    private void startTurn(String owner) {
        Set<Promise<Void>> turns = Objects.requireNonNull(turnsByOwner.remove(owner));
        turnsByOwner.put(owner, turns);
        Promise<Void> turn = turns.iterator().next();
        removeTurn(owner, turn);
        runningTasks.addAmount(owner, 1);
        turn.complete();
    }

    private void removeTurn(String owner, Promise<Void> turn) {
        turnsByOwner.computeIfPresent(owner, (unused, turns) -> {
            turns.remove(turn);
            return turns.isEmpty() ? null : turns;
        });
    }
}
