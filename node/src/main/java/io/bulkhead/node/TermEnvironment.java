package io.bulkhead.node;

import io.bulkhead.controller.Environment;
import io.bulkhead.replay.ForkedTasks;
import io.bulkhead.replication.LeaderLog;
import io.bulkhead.replication.Write;
import java.security.SecureRandom;
import java.util.List;
import java.util.concurrent.Executor;
import java.util.random.RandomGenerator;

/** The environment of one controller. Once it has ended, none of that controller's callbacks runs. */
final class TermEnvironment implements Environment, LeaderLog {
    private static final SecureRandom RANDOM = new SecureRandom();
    private static final long MAX_HEAP_BYTES = Runtime.getRuntime().maxMemory();

    private final LeaderLog log;
    private final Executor loop;
    private final Executor workers;
    private final ForkedTasks forkedTasks;
    private volatile boolean hasEnded;

    TermEnvironment(LeaderLog log, Executor loop, Executor workers) {
        this.log = log;
        this.loop = loop;
        this.workers = workers;
        forkedTasks = new ForkedTasks(workers);
    }

    void end() {
        hasEnded = true;
    }

    @Override
    public long getTimeNs() {
        return System.nanoTime();
    }

    @Override
    public long getWallTimeMs() {
        return System.currentTimeMillis();
    }

    @Override
    public RandomGenerator getRandom() {
        return RANDOM;
    }

    @Override
    public long getMaxHeapBytes() {
        return MAX_HEAP_BYTES;
    }

    @Override
    public LeaderLog getLog() {
        return this;
    }

    @Override
    public long getTerm() {
        return log.getTerm();
    }

    @Override
    public void append(List<Write> writes, Runnable onCommit) {
        log.append(writes, () -> runUnlessEnded(onCommit));
    }

    @Override
    public void runOnWorker(Runnable task, Runnable onDone) {
        workers.execute(() -> {
            Runnable completion = runTask(task, onDone);
            loop.execute(() -> runUnlessEnded(completion));
        });
    }

    @Override
    public Runnable forkTask(Runnable task) {
        return forkedTasks.forkTask(task);
    }

    /** Returns what the controller's thread should run next. */
    private Runnable runTask(Runnable task, Runnable onDone) {
        try {
            runUnlessEnded(task);
            return onDone;
        } catch (RuntimeException | Error e) {
            return () -> {
                throw new IllegalStateException("a worker task failed", e);
            };
        }
    }

    private void runUnlessEnded(Runnable callback) {
        if (!hasEnded) {
            callback.run();
        }
    }
}
