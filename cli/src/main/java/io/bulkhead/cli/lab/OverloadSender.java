package io.bulkhead.cli.lab;

import com.google.common.primitives.ImmutableLongArray;
import com.google.common.util.concurrent.RateLimiter;
import io.bulkhead.client.ApiException;
import io.bulkhead.client.BulkheadClient;
import io.bulkhead.client.Change;
import io.bulkhead.client.ChangeResult;
import io.bulkhead.client.ClientConfig;
import io.bulkhead.client.Flow;
import io.bulkhead.model.FlowSpec;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.concurrent.Callable;
import java.util.stream.IntStream;

/** One connection of {@link OverloadCommand}. Its counts are of changes, and are valid once {@link #call} has returned. */
final class OverloadSender implements Callable<Void> {
    private static final int BATCH_SIZE = BulkheadClient.MAX_BATCH_SIZE;
    private static final int CHANGES_PER_DELETE = 10;
    private static final int BATCHES_PER_REPEAT = 4;
    private static final Duration RETRY_TIMEOUT = Duration.ofMinutes(4);
    private static final long RETRY_DELAY_MS = 1_000;

    private record AnsweredBatch(int number, ImmutableLongArray revisions) {}

    long offeredCount;
    long acknowledgedCount;
    long throttledCount;
    long repeatedCount;
    long differentReplyCount;

    private final ClientConfig config;
    private final List<Flow> flows;
    private final RateLimiter limiter;
    private final long deadlineNs;
    private final String keyPrefix = UUID.randomUUID() + "-";
    private final List<AnsweredBatch> answeredBatches = new ArrayList<>();
    private final Map<String, Long> expectedRevisions = new HashMap<>();

    OverloadSender(ClientConfig config, List<Flow> flows, RateLimiter limiter, long deadlineNs) {
        this.config = config;
        this.flows = flows;
        this.limiter = limiter;
        this.deadlineNs = deadlineNs;
        flows.forEach(flow -> expectedRevisions.put(flow.id(), flow.revision()));
    }

    @Override
    public Void call() throws IOException, InterruptedException {
        try (BulkheadClient client = new BulkheadClient(config, Duration.ZERO)) {
            for (int number = 1; awaitNextBatch(); number++) {
                offerBatch(client, number);
                if (number % BATCHES_PER_REPEAT == 0) {
                    repeatBatch(client, (answeredBatches.size() - 1) / 2);
                }
            }
            repeatBatch(client, 0);
        }
        return null;
    }

    long countWrongRevisions(Map<String, Long> revisions) {
        return expectedRevisions.entrySet().stream()
                .filter(expected -> !expected.getValue().equals(revisions.get(expected.getKey())))
                .count();
    }

    private boolean awaitNextBatch() {
        long remainingNs = deadlineNs - System.nanoTime();
        return remainingNs > 0 && limiter.tryAcquire(BATCH_SIZE, Duration.ofNanos(remainingNs));
    }

    private void offerBatch(BulkheadClient client, int number) throws IOException, InterruptedException {
        offeredCount += BATCH_SIZE;
        List<ChangeResult> results = sendBatch(client, number, true);
        if (results.isEmpty()) {
            throttledCount += BATCH_SIZE;
            return;
        }
        answeredBatches.add(new AnsweredBatch(
                number, ImmutableLongArray.copyOf(results.stream().mapToLong(ChangeResult::revision))));
        for (ChangeResult result : results) {
            if (result.problem() == null) {
                acknowledgedCount++;
                expectedRevisions.put(result.id(), result.revision());
            }
        }
    }

    private void repeatBatch(BulkheadClient client, int batchIndex) throws IOException, InterruptedException {
        if (answeredBatches.isEmpty()) {
            return;
        }
        AnsweredBatch batch = answeredBatches.get(batchIndex);
        List<ChangeResult> results = sendBatch(client, batch.number(), false);
        repeatedCount += BATCH_SIZE;
        differentReplyCount += IntStream.range(0, BATCH_SIZE)
                .filter(index ->
                        results.get(index).revision() != batch.revisions().get(index))
                .count();
    }

    /** Returns no results if the first attempt of a new batch gets 429. After any other failure its outcome is unknown. */
    private List<ChangeResult> sendBatch(BulkheadClient client, int number, boolean isNew)
            throws IOException, InterruptedException {
        List<Change> changes = createChanges(number);
        for (boolean isFirstAttempt = isNew; ; isFirstAttempt = false) {
            try {
                return client.submitBatch(changes, keyPrefix + number);
            } catch (IOException e) {
                if (isFirstAttempt
                        && e instanceof ApiException error
                        && error.getProblem().status() == 429) {
                    return List.of();
                }
                if (System.nanoTime() - deadlineNs > RETRY_TIMEOUT.toNanos()) {
                    throw e;
                }
                Thread.sleep(RETRY_DELAY_MS);
            }
        }
    }

    /** Each put gives its flow a new, slightly higher latency bound. A put of the same flow follows each delete. */
    private List<Change> createChanges(int number) {
        List<Change> changes = new ArrayList<>();
        for (int index = 0; changes.size() < BATCH_SIZE; index++) {
            FlowSpec spec = flows.get(index % flows.size()).spec();
            if (changes.size() % CHANGES_PER_DELETE == 0) {
                changes.add(Change.createDelete(spec.getId()));
            }
            changes.add(Change.createPut(spec.toBuilder()
                    .setMaxLatencyUs(spec.getMaxLatencyUs() + number + index)
                    .build()));
        }
        return changes;
    }
}
