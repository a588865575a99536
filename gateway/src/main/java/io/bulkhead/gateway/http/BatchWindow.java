package io.bulkhead.gateway.http;

import io.vertx.core.Future;
import io.vertx.core.Promise;
import io.vertx.core.Vertx;
import java.util.ArrayDeque;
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

    private record QueuedBatch(int changeCount, Promise<Void> admission) {}

    private final Vertx vertx;
    private final Deque<QueuedBatch> queue = new ArrayDeque<>();
    private int sentChangeCount;
    private int queuedChangeCount;

    BatchWindow(Vertx vertx) {
        this.vertx = vertx;
    }

    /** Calls {@code sender} in order of arrival, or fails with 429 without calling it. */
    <T> Future<T> sendBatch(int changeCount, Supplier<Future<T>> sender) {
        if (queuedChangeCount + changeCount > MAX_QUEUED_CHANGE_COUNT) {
            return Future.failedFuture(createOverloadError());
        }
        QueuedBatch batch = new QueuedBatch(changeCount, Promise.promise());
        queue.add(batch);
        queuedChangeCount += changeCount;
        long timerId = vertx.setTimer(QUEUE_TIMEOUT_MS, unused -> {
            if (queue.remove(batch)) {
                batch.admission().fail(createOverloadError());
                queuedChangeCount -= changeCount;
                admitBatches();
            }
        });
        admitBatches();
        return batch.admission().future().compose(unused -> {
            vertx.cancelTimer(timerId);
            return sender.get().andThen(result -> {
                sentChangeCount -= changeCount;
                // In a later event, or a queue of batches that fail at once would overflow the stack.
                vertx.runOnContext(event -> admitBatches());
            });
        });
    }

    private void admitBatches() {
        while (!queue.isEmpty() && sentChangeCount + queue.element().changeCount() <= MAX_SENT_CHANGE_COUNT) {
            QueuedBatch batch = queue.remove();
            queuedChangeCount -= batch.changeCount();
            sentChangeCount += batch.changeCount();
            batch.admission().complete();
        }
    }

    private ProblemException createOverloadError() {
        return new ProblemException(
                429, "the gateway has " + (sentChangeCount + queuedChangeCount) + " changes of batches in progress");
    }
}
