package io.bulkhead.simulator;

import io.bulkhead.simulator.RandomScenario.Result;
import java.util.Collections;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;

/** Runs a range of seeds in parallel. Runs share no state, so the thread count changes no result. */
public final class SeedRunner {
    private SeedRunner() {}

    /** Runs {@code seedCount} seeds from {@code firstSeed}. {@code listener} is called by one thread at a time. */
    public static void runSeeds(
            long firstSeed, long seedCount, RunOptions options, int threadCount, Consumer<Result> listener)
            throws InterruptedException, ExecutionException {
        AtomicLong nextIndex = new AtomicLong();
        Callable<Object> worker = Executors.callable(() -> {
            for (long index = nextIndex.getAndIncrement(); index < seedCount; index = nextIndex.getAndIncrement()) {
                Result result = RandomScenario.run(firstSeed + index, options, null);
                synchronized (nextIndex) {
                    listener.accept(result);
                }
            }
        });
        ExecutorService executor = Executors.newFixedThreadPool(threadCount);
        try {
            for (Future<Object> future : executor.invokeAll(Collections.nCopies(threadCount, worker))) {
                future.get();
            }
        } finally {
            nextIndex.set(seedCount);
            executor.shutdown();
        }
    }
}
