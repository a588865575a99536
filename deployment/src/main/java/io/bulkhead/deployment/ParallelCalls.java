package io.bulkhead.deployment;

import java.io.IOException;
import java.io.InterruptedIOException;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import org.jspecify.annotations.Nullable;

/** Makes a blocking call for each of many processes, so that their waits for a disk or an unreachable host overlap. */
final class ParallelCalls {
    private static final int THREAD_COUNT = 32;

    interface Call<T> {
        @Nullable
        T callProcess(String process) throws IOException, InterruptedException;
    }

    private ParallelCalls() {}

    /** Returns the results that are not null, by process name. */
    static <T> Map<String, T> callAll(Collection<String> processes, Call<T> call) throws IOException {
        ExecutorService threads = Executors.newFixedThreadPool(THREAD_COUNT);
        try {
            Map<String, T> results = new ConcurrentSkipListMap<>();
            List<Future<?>> futures = new ArrayList<>();
            for (String process : processes) {
                futures.add(threads.submit(() -> {
                    T result = call.callProcess(process);
                    return result != null && results.put(process, result) == null;
                }));
            }
            for (Future<?> future : futures) {
                future.get();
            }
            return results;
        } catch (ExecutionException e) {
            if (e.getCause() instanceof IOException failure) {
                throw failure;
            }
            throw new IOException(
                    String.valueOf(e.getCause() == null ? e : e.getCause().getMessage()), e);
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
            throw new InterruptedIOException("interrupted while calling " + processes);
        } finally {
            threads.shutdownNow();
        }
    }
}
