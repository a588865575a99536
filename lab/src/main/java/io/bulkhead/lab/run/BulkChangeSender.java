package io.bulkhead.lab.run;

import io.bulkhead.client.BulkheadClient;
import io.bulkhead.client.ChangeResult;
import io.bulkhead.client.Problem;
import io.bulkhead.lab.Progress;
import io.bulkhead.model.FlowSpec;
import io.netty.util.concurrent.DefaultThreadFactory;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Sends changes as a bulk client does. Flows are partitioned over a few connections, each with one batch in flight.
 * A change counts as sent when it is queued, so its latency includes the wait for the batch before it.
 */
final class BulkChangeSender implements ChangeSender {
    private static final int PARTITION_COUNT = 4;
    private static final long POLL_INTERVAL_MS = 10;

    private final BatchApi api;
    private final RequestLog requests;
    private final Progress progress;
    private final List<BlockingQueue<Request>> queues = Stream.<BlockingQueue<Request>>generate(
                    LinkedBlockingQueue::new)
            .limit(PARTITION_COUNT)
            .toList();
    private final ExecutorService executor =
            Executors.newCachedThreadPool(new DefaultThreadFactory("lab-bulk-change", true));

    BulkChangeSender(BatchApi api, RequestLog requests, Progress progress) {
        this.api = api;
        this.requests = requests;
        this.progress = progress;
        queues.forEach(queue -> executor.execute(() -> sendBatches(queue)));
    }

    @Override
    public void sendChange(String flowId, @Nullable FlowSpec flow) {
        queues.get(Math.floorMod(flowId.hashCode(), PARTITION_COUNT)).add(Request.createAndLog(flowId, flow, requests));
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

    private void sendBatches(BlockingQueue<Request> queue) {
        try {
            while (!executor.isShutdown() || !queue.isEmpty()) {
                Request first = queue.poll(POLL_INTERVAL_MS, TimeUnit.MILLISECONDS);
                if (first != null) {
                    List<Request> batch = new ArrayList<>(List.of(first));
                    queue.drainTo(batch, BulkheadClient.MAX_BATCH_SIZE - 1);
                    submitBatch(batch);
                }
            }
        } catch (IOException e) {
            progress.report("a batch of changes failed: " + e.getMessage());
        } catch (InterruptedException runEnded) {
            Thread.currentThread().interrupt();
        }
    }

    private void submitBatch(List<Request> batch) throws IOException {
        List<ChangeResult> results = api.submitBatch(
                batch.stream().map(Request::change).toList(), UUID.randomUUID().toString());
        for (int index = 0; index < batch.size(); index++) {
            ChangeResult result = results.get(index);
            Problem problem = result.problem();
            if (problem == null) {
                batch.get(index).logEntry().recordAcknowledgement(result.revision());
            } else {
                progress.report("the API rejected the change of flow " + result.id() + ": " + problem.detail());
            }
        }
    }
}
