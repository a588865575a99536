package io.bulkhead.lab.run;

import io.bulkhead.client.BulkheadClient;
import io.bulkhead.client.ChangeResult;
import io.bulkhead.client.Problem;
import io.bulkhead.lab.Progress;
import io.bulkhead.lab.workload.Change;
import io.bulkhead.model.FlowSpec;
import java.io.IOException;
import java.net.HttpURLConnection;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;

/**
 * Sends operator changes open-loop: each on its own thread, however many are unacknowledged.
 *
 * <p>The changes of one flow must also take effect in order. A change whose predecessors are unacknowledged is
 * therefore sent on the condition that the flow has the revision that they will give it. If that condition fails, it is
 * sent again, unconditionally, once they have ended. One thread calls the methods.
 */
final class ChangeSender implements AutoCloseable {
    private static final Duration RETRY_DELAY = Duration.ofMillis(100);
    private static final int HTTP_TOO_MANY_REQUESTS = 429;

    private final BulkheadClient client;
    private final RequestLog requests;
    private final Progress progress;
    private final ExecutorService executor = Executors.newCachedThreadPool(task -> {
        Thread thread = new Thread(task, "lab-change");
        thread.setDaemon(true);
        return thread;
    });

    /** For each flow, latches that open when its recent changes end. */
    private final Map<String, List<CountDownLatch>> completions = new HashMap<>();

    ChangeSender(BulkheadClient client, RequestLog requests, Progress progress) {
        this.client = client;
        this.requests = requests;
        this.progress = progress;
    }

    void sendChange(Change change) {
        List<CountDownLatch> unfinished = completions.computeIfAbsent(change.flowId(), id -> new ArrayList<>());
        unfinished.removeIf(latch -> latch.getCount() == 0);
        List<CountDownLatch> predecessors = List.copyOf(unfinished);
        // A predecessor that ends just now is counted twice. The condition then fails, which keeps the order.
        long expectedRevision = requests.getRevision(change.flowId()) + predecessors.size();
        CountDownLatch completion = new CountDownLatch(1);
        unfinished.add(completion);
        executor.execute(() -> {
            try {
                sendInOrder(change, predecessors, expectedRevision);
            } catch (IOException e) {
                if (!executor.isShutdown()) {
                    progress.report("the change of flow " + change.flowId() + " failed: " + e.getMessage());
                }
            } catch (InterruptedException runEnded) {
                Thread.currentThread().interrupt();
            } finally {
                completion.countDown();
            }
        });
    }

    /** Waits up to {@code timeout} for the unacknowledged changes. No change may be sent afterwards. */
    void awaitAcknowledgements(Duration timeout) throws InterruptedException {
        executor.shutdown();
        if (!executor.awaitTermination(timeout.toMillis(), TimeUnit.MILLISECONDS)) {
            progress.report("some changes are still unacknowledged");
        }
    }

    @Override
    public void close() {
        executor.shutdownNow();
    }

    private void sendInOrder(Change change, List<CountDownLatch> predecessors, long expectedRevision)
            throws IOException, InterruptedException {
        FlowSpec flow = change.flow();
        io.bulkhead.client.Change request = flow == null
                ? io.bulkhead.client.Change.createDelete(change.flowId())
                : io.bulkhead.client.Change.createPut(flow);
        RequestLog.Entry entry = requests.recordSend(change.flowId(), flow);
        if (!predecessors.isEmpty()) {
            ChangeResult result = submit(request.withExpectedRevision(expectedRevision));
            if (result.problem() == null) {
                entry.recordAcknowledgement(result.revision());
                return;
            }
            for (CountDownLatch predecessor : predecessors) {
                predecessor.await();
            }
        }
        while (true) {
            ChangeResult result = submit(request);
            Problem problem = result.problem();
            if (problem == null) {
                entry.recordAcknowledgement(result.revision());
                return;
            } else if (!isRetryable(problem)) {
                throw new IOException(problem.detail());
            }
            Thread.sleep(RETRY_DELAY.toMillis());
        }
    }

    private ChangeResult submit(io.bulkhead.client.Change request) throws IOException {
        return client.submitBatch(List.of(request), false).get(0);
    }

    /** A duplicate match ends when an earlier change of the other flow takes effect. */
    private static boolean isRetryable(Problem problem) {
        return problem.status() == HttpURLConnection.HTTP_CONFLICT
                || problem.status() == HTTP_TOO_MANY_REQUESTS
                || problem.status() == HttpURLConnection.HTTP_UNAVAILABLE;
    }
}
