package io.bulkhead.gateway.http;

import io.bulkhead.model.SharedUsage;
import io.vertx.core.Future;
import io.vertx.core.Promise;
import io.vertx.core.Vertx;
import java.util.ArrayDeque;
import java.util.Collections;
import java.util.Comparator;
import java.util.Deque;
import java.util.function.Supplier;

/**
 * Bounds the changes that batches have at the parent, so that a single change or a failure report waits behind few of
 * them. Further batches wait here briefly, where they can still be refused without any effect.
 */
final class BatchWindow {
    /** Two full batches: the parent executes one while it stores the other. */
    private static final int MAX_SENT_CHANGE_COUNT = 10_000;

    private static final int MAX_QUEUED_CHANGE_COUNT = 40_000;
    private static final long QUEUE_TIMEOUT_MS = 2_000;

    private record QueuedBatch(String owner, int changeCount, Promise<Void> admission) {}

    private final Vertx vertx;
    private final Deque<QueuedBatch> queue = new ArrayDeque<>();
    private final SharedUsage sentChanges = new SharedUsage();
    private final SharedUsage queuedChanges = new SharedUsage();

    BatchWindow(Vertx vertx) {
        this.vertx = vertx;
    }

    /**
     * Calls {@code sender}, for each {@code owner} in order of arrival, or fails with 429 without calling it. A batch whose
     * {@code weight} exceeds the window is sent alone.
     */
    <T> Future<T> sendBatch(String owner, int weight, Supplier<Future<T>> sender) {
        int changeCount = Math.min(weight, MAX_SENT_CHANGE_COUNT);
        if (!queuedChanges.hasRoom(owner, changeCount, MAX_QUEUED_CHANGE_COUNT)) {
            return Future.failedFuture(createOverloadError());
        }
        QueuedBatch batch = new QueuedBatch(owner, changeCount, Promise.promise());
        queue.add(batch);
        queuedChanges.addAmount(owner, changeCount);
        long timerId = vertx.setTimer(QUEUE_TIMEOUT_MS, unused -> {
            if (queue.remove(batch)) {
                batch.admission().fail(createOverloadError());
                queuedChanges.addAmount(owner, -changeCount);
                admitBatches();
            }
        });
        admitBatches();
        return batch.admission().future().compose(unused -> {
            vertx.cancelTimer(timerId);
            return sender.get().andThen(result -> {
                sentChanges.addAmount(owner, -changeCount);
                // In a later event, or a queue of batches that fail at once would overflow the stack.
                vertx.runOnContext(event -> admitBatches());
            });
        });
    }

    /** The owner with the fewest changes at the parent goes first, so that no token waits for another's queue. */
    private void admitBatches() {
        while (!queue.isEmpty()) {
            QueuedBatch batch =
                    Collections.min(queue, Comparator.comparingLong(queued -> sentChanges.getAmount(queued.owner())));
            if (sentChanges.getTotal() + batch.changeCount() > MAX_SENT_CHANGE_COUNT) {
                return;
            }
            queue.remove(batch);
            queuedChanges.addAmount(batch.owner(), -batch.changeCount());
            sentChanges.addAmount(batch.owner(), batch.changeCount());
            batch.admission().complete();
        }
    }

    private ProblemException createOverloadError() {
        return new ProblemException(
                429,
                "the gateway has " + (sentChanges.getTotal() + queuedChanges.getTotal())
                        + " changes of batches in progress");
    }
}
