package io.bulkhead.replay;

import com.google.common.util.concurrent.Futures;
import io.bulkhead.controller.Environment;
import java.util.ArrayDeque;
import java.util.Iterator;
import java.util.concurrent.Executor;
import java.util.concurrent.FutureTask;

/** Implements {@link Environment#forkTask} over a thread pool. Only the controller's thread calls it. */
public final class ForkedTasks {
    private final Executor executor;
    private final ArrayDeque<FutureTask<?>> unjoinedTasks = new ArrayDeque<>();

    public ForkedTasks(Executor executor) {
        this.executor = executor;
    }

    public Runnable forkTask(Runnable task) {
        FutureTask<?> future = new FutureTask<>(task, null);
        unjoinedTasks.add(future);
        executor.execute(future);
        return () -> joinTask(future);
    }

    /** Runs the tasks that no other thread has started instead of sleeping, since a wake-up on a busy machine takes milliseconds. */
    private void joinTask(FutureTask<?> future) {
        for (Iterator<FutureTask<?>> tasks = unjoinedTasks.iterator(); tasks.hasNext() && !future.isDone(); ) {
            tasks.next().run();
        }
        unjoinedTasks.remove(future);
        Futures.getUnchecked(future);
    }
}
