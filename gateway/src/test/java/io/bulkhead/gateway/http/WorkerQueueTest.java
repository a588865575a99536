package io.bulkhead.gateway.http;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import io.vertx.core.Context;
import io.vertx.core.Future;
import io.vertx.core.Promise;
import io.vertx.core.Vertx;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

class WorkerQueueTest {
    private record StartedTask(String owner, Promise<Void> end) {}

    private final Vertx vertx = Vertx.vertx();
    private final Context context = vertx.getOrCreateContext();
    private final WorkerQueue queue = new WorkerQueue(vertx);
    private final List<StartedTask> startedTasks = new CopyOnWriteArrayList<>();

    @AfterEach
    void closeVertx() {
        vertx.close().await();
    }

    @Test
    void tokenLeavesAWorkerAndOthersGetTheNextTurns() {
        for (int count = 0; count < 100; count++) {
            submitTask("viewer", false, false);
        }
        submitTask("first", false, false);
        submitTask("second", false, false);
        awaitOwners("viewer", "viewer", "viewer", "first");

        context.runOnContext(unused -> startedTasks.get(3).end().complete());

        awaitOwners("viewer", "viewer", "viewer", "first", "second");
    }

    @Test
    void waitingReadGets429AndChangeKeepsItsTurn() {
        for (int count = 0; count < 3; count++) {
            submitTask("viewer", true, false);
        }
        submitTask("viewer", false, false);

        assertThatThrownBy(submitTask("viewer", true, false)::await)
                .isInstanceOfSatisfying(
                        ProblemException.class,
                        problem -> assertThat(problem.getProblem().status()).isEqualTo(429));
        context.runOnContext(unused -> startedTasks.get(0).end().complete());

        awaitOwners("viewer", "viewer", "viewer", "viewer");
    }

    @Test
    void taskOfAClosedConnectionNeverStarts() {
        for (int count = 0; count < 10; count++) {
            submitTask("gone", false, true);
        }
        submitTask("present", false, false);

        awaitOwners("present");
    }

    private Future<Void> submitTask(String owner, boolean canRefuse, boolean isCancelled) {
        Promise<Void> result = Promise.promise();
        context.runOnContext(unused -> queue.runTask(owner, canRefuse, () -> isCancelled, () -> {
                    StartedTask task = new StartedTask(owner, Promise.promise());
                    startedTasks.add(task);
                    return task.end().future();
                })
                .onComplete(result));
        return result.future();
    }

    private void awaitOwners(String... owners) {
        await().atMost(Duration.ofMinutes(1))
                .untilAsserted(
                        () -> assertThat(startedTasks).map(StartedTask::owner).containsExactly(owners));
    }
}
