package io.bulkhead.lab.run;

import io.bulkhead.client.BulkheadClient;
import io.bulkhead.client.Change;
import io.bulkhead.client.ChangeResult;
import io.bulkhead.client.Problem;
import io.bulkhead.lab.Progress;
import io.bulkhead.model.FlowSpec;
import java.io.IOException;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Sends operator changes open-loop: each on its own thread, however many are unacknowledged.
 *
 * <p>The changes of one flow must also take effect in order, although an outage can delay an attempt without bound.
 * So a change is conditional on the flow's acknowledged revision, which makes a late attempt harmless. If its successor
 * is due before the acknowledgement, the two are sent together as a batch. A third change waits for them. One thread
 * calls the methods.
 */
final class ChangeSender implements AutoCloseable {
    private static final Duration RETRY_DELAY = Duration.ofMillis(100);

    /** A duplicate match (409) ends when an earlier change of the other flow takes effect. */
    private static final Set<Integer> RETRYABLE_STATUSES = Set.of(409, 429, 503);

    private final BulkheadClient client;
    private final RequestLog requests;
    private final Progress progress;
    private final ExecutorService executor = Executors.newCachedThreadPool(task -> {
        Thread thread = new Thread(task, "lab-change");
        thread.setDaemon(true);
        return thread;
    });

    private final Map<String, Transmission> latestByFlowId = new HashMap<>();

    ChangeSender(BulkheadClient client, RequestLog requests, Progress progress) {
        this.client = client;
        this.requests = requests;
        this.progress = progress;
    }

    void sendChange(String flowId, @Nullable FlowSpec flow) {
        Change request = flow == null ? Change.createDelete(flowId) : Change.createPut(flow);
        Transmission previous = latestByFlowId.get(flowId);
        if (previous == null || previous.completion.getCount() == 0) {
            Transmission first = new Transmission(request.withExpectedRevision(requests.getLiveRevision(flowId)));
            first.recordSend();
            startTransmission(first, () -> submitUntilAnswered(List.of(first)));
        } else {
            Transmission next = new Transmission(request);
            startTransmission(next, () -> sendAfter(previous, next));
        }
    }

    /** Waits up to {@code timeout} for the unacknowledged changes. No change may be sent afterwards. */
    void awaitAcknowledgements(Duration timeout) throws InterruptedException {
        executor.shutdown();
        executor.awaitTermination(timeout.toMillis(), TimeUnit.MILLISECONDS);
        long unacknowledgedCount = requests.countUnacknowledged();
        if (unacknowledgedCount > 0) {
            progress.report(unacknowledgedCount + " changes were not acknowledged");
        }
    }

    @Override
    public void close() {
        executor.shutdownNow();
    }

    private void startTransmission(Transmission transmission, Task task) {
        String flowId = transmission.request.id();
        latestByFlowId.put(flowId, transmission);
        executor.execute(() -> {
            try {
                task.run();
            } catch (IOException e) {
                if (!executor.isShutdown()) {
                    progress.report("the change of flow " + flowId + " failed: " + e.getMessage());
                }
            } catch (InterruptedException runEnded) {
                Thread.currentThread().interrupt();
            } finally {
                transmission.completion.countDown();
            }
        });
    }

    private void sendAfter(Transmission previous, Transmission next) throws IOException, InterruptedException {
        Long condition = previous.request.ifRevision();
        if (condition == null) {
            previous.completion.await();
            next.recordSend();
            submitUntilAnswered(List.of(next));
            return;
        }
        next.recordSend();
        boolean isAcknowledged = false;
        if (condition == 0 && next.request.flow() == null) {
            // After a delete, a late creation would meet its condition again, so the delete goes alone. If it arrives
            // first it changes nothing, yet succeeds as a repeat of an earlier delete. Only a later answer is reliable.
            client.submitBatch(List.of(next.request), false);
        } else {
            isAcknowledged = submitUntilAnswered(List.of(previous, next));
        }
        previous.completion.await();
        if (!isAcknowledged) {
            submitUntilAnswered(List.of(next));
        }
    }

    /** Submits {@code batch} until its last change is acknowledged or rejected for good, and returns which. */
    private boolean submitUntilAnswered(List<Transmission> batch) throws IOException, InterruptedException {
        while (true) {
            List<ChangeResult> results = client.submitBatch(
                    batch.stream().map(transmission -> transmission.request).toList(), false);
            for (int index = 0; index < batch.size(); index++) {
                if (results.get(index).problem() == null) {
                    batch.get(index).recordAcknowledgement(results.get(index).revision());
                }
            }
            Problem problem = results.get(batch.size() - 1).problem();
            if (problem == null || !RETRYABLE_STATUSES.contains(problem.status())) {
                return problem == null;
            }
            Thread.sleep(RETRY_DELAY.toMillis());
        }
    }

    @FunctionalInterface
    private interface Task {
        void run() throws IOException, InterruptedException;
    }

    /** One change, from its first attempt until its last has been answered. */
    private final class Transmission {
        final Change request;
        final CountDownLatch completion = new CountDownLatch(1);

        private volatile RequestLog.@Nullable Entry entry;

        Transmission(Change request) {
            this.request = request;
        }

        void recordSend() {
            entry = requests.recordSend(request.id(), request.flow());
        }

        void recordAcknowledgement(long revision) {
            Objects.requireNonNull(entry).recordAcknowledgement(revision);
        }
    }
}
