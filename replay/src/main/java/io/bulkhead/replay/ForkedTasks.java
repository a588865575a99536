package io.bulkhead.replay;

import com.google.common.util.concurrent.Futures;
import io.bulkhead.controller.Environment;
import java.util.concurrent.Executor;
import java.util.concurrent.FutureTask;

/** Implements {@link Environment#forkTask} over a thread pool. */
public final class ForkedTasks {
    private ForkedTasks() {}

    /** The returned join runs {@code task} itself if {@code executor} has not started it. */
    public static Runnable forkTask(Runnable task, Executor executor) {
        FutureTask<?> future = new FutureTask<>(task, null);
        executor.execute(future);
        return () -> {
            future.run();
            Futures.getUnchecked(future);
        };
    }
}
