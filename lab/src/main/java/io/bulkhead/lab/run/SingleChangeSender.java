package io.bulkhead.lab.run;

import io.bulkhead.client.ApiException;
import io.bulkhead.client.Change;
import io.bulkhead.client.ChangeResult;
import io.bulkhead.client.Problem;
import io.bulkhead.lab.Progress;
import io.bulkhead.model.FlowSpec;
import io.netty.util.concurrent.DefaultThreadFactory;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Sends operator changes open-loop: each on its own thread, however many are unacknowledged.
 *
 * <p>The changes of one flow must also take effect in order, although an outage can delay an attempt without bound.
 * So each change is sent in a batch with its unacknowledged predecessors, under their idempotency key. The parent
 * executes exactly one of the batches that share a key. The changes that it lacked are then sent under a new key.
 */
final class SingleChangeSender implements ChangeSender {
    private static final Duration RETRY_DELAY = Duration.ofMillis(100);
    private static final int KEY_REUSED_STATUS = 422;

    /** A duplicate match (409) ends when an earlier change of the other flow takes effect. */
    private static final Set<Integer> RETRYABLE_STATUSES = Set.of(409, 429, 503);

    private record Batch(List<Change> changes, String idempotencyKey) {}

    private final BatchApi api;
    private final RequestLog requests;
    private final Progress progress;
    private final Map<String, FlowQueue> queuesByFlowId = new HashMap<>();
    private final ExecutorService executor =
            Executors.newCachedThreadPool(new DefaultThreadFactory("lab-change", true));

    SingleChangeSender(BatchApi api, RequestLog requests, Progress progress) {
        this.api = api;
        this.requests = requests;
        this.progress = progress;
    }

    @Override
    public void sendChange(String flowId, @Nullable FlowSpec flow) {

        FlowQueue queue = queuesByFlowId.computeIfAbsent(flowId, unused -> new FlowQueue());
        Batch batch = queue.addRequest(Request.createAndLog(flowId, flow, requests));
        executor.execute(() -> {
            try {
                submitUntilAnswered(queue, batch);
            } catch (IOException e) {
                if (!executor.isShutdown()) {
                    progress.report("the change of flow " + flowId + " failed: " + e.getMessage());
                }
            } catch (InterruptedException runEnded) {
                Thread.currentThread().interrupt();
            }
        });
    }

    @Override
    public void awaitAcknowledgements(Duration timeout) throws InterruptedException {
        executor.shutdown();
        executor.awaitTermination(timeout.toMillis(), TimeUnit.MILLISECONDS);
    }

    @Override
    public void close() {
        executor.shutdownNow();
    }

    private void submitUntilAnswered(FlowQueue queue, Batch firstBatch) throws IOException, InterruptedException {
        for (Batch batch = firstBatch; batch != null; ) {
            List<ChangeResult> results;
            try {
                results = api.submitBatch(batch.changes(), batch.idempotencyKey());
            } catch (ApiException e) {
                if (e.getProblem().status() == KEY_REUSED_STATUS) {
                    // The thread whose batch was executed sends the remaining changes.
                    return;
                }
                throw e;
            }
            batch = queue.recordResults(batch, results);
            if (needsRetry(results)) {
                Thread.sleep(RETRY_DELAY.toMillis());
            }
        }
    }

    /** Only the last change is retried, since it replaces the earlier ones. */
    private static boolean needsRetry(List<ChangeResult> results) {
        Problem problem = results.get(results.size() - 1).problem();
        return problem != null && RETRYABLE_STATUSES.contains(problem.status());
    }

    /** The unanswered requests of one flow. Thread-safe. */
    private static final class FlowQueue {
        private final List<Request> unanswered = new ArrayList<>();
        private String idempotencyKey = UUID.randomUUID().toString();

        synchronized Batch addRequest(Request request) {
            unanswered.add(request);
            return createBatch();
        }

        /** Returns the batch that the caller must send next, if any. */
        synchronized @Nullable Batch recordResults(Batch batch, List<ChangeResult> results) {
            if (!batch.idempotencyKey().equals(idempotencyKey)) {
                return null;
            }
            for (int index = 0; index < results.size(); index++) {
                ChangeResult result = results.get(index);
                if (result.problem() == null) {
                    unanswered.get(index).logEntry().recordAcknowledgement(result.revision());
                }
            }
            unanswered
                    .subList(0, results.size() - (needsRetry(results) ? 1 : 0))
                    .clear();
            idempotencyKey = UUID.randomUUID().toString();
            return unanswered.isEmpty() ? null : createBatch();
        }

        private Batch createBatch() {
            return new Batch(unanswered.stream().map(Request::change).toList(), idempotencyKey);
        }
    }
}
