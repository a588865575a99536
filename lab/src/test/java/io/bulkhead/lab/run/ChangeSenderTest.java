package io.bulkhead.lab.run;

import static org.assertj.core.api.Assertions.assertThat;

import io.bulkhead.client.ApiException;
import io.bulkhead.client.Change;
import io.bulkhead.client.ChangeResult;
import io.bulkhead.client.Problem;
import io.bulkhead.lab.Progress;
import io.bulkhead.lab.evidence.RequestRecord;
import io.bulkhead.model.FlowSpec;
import java.io.PrintWriter;
import java.io.Writer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Phaser;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

@Timeout(30)
class ChangeSenderTest {
    private final List<Change> appliedChanges = new ArrayList<>();
    private final Set<String> usedKeys = new HashSet<>();

    @ParameterizedTest
    @ValueSource(ints = {1, 2, 3})
    void changesOfAFlowAreSentDuringAnOutageAndAppliedInOrder(int firstBatchSize) throws InterruptedException {
        Phaser outage = new Phaser(3);
        CompletableFuture<Void> firstExecution = new CompletableFuture<>();
        ChangeSender.BatchApi api = (changes, key) -> {
            if (!firstExecution.isDone()) {
                outage.arriveAndAwaitAdvance();
                if (changes.size() != firstBatchSize) {
                    firstExecution.join();
                }
            }
            List<ChangeResult> results = executeBatch(changes, key);
            firstExecution.complete(null);
            return results;
        };
        FlowSpec flow = FlowSpec.newBuilder().setId("f1").build();
        RequestLog requests = new RequestLog();

        try (ChangeSender sender =
                new SingleChangeSender(api, requests, new Progress(new PrintWriter(Writer.nullWriter())))) {
            sender.sendChange("f1", flow);
            sender.sendChange("f1", null);
            sender.sendChange("f1", flow);
            sender.awaitAcknowledgements(Duration.ofSeconds(20));
        }

        assertThat(appliedChanges).extracting(Change::op).containsExactly("put", "delete", "put");
        assertThat(requests.getRecords(0)).extracting(RequestRecord::revision).containsExactly(1L, 2L, 3L);
    }

    private synchronized List<ChangeResult> executeBatch(List<Change> changes, String key) throws ApiException {
        if (!usedKeys.add(key)) {
            throw new ApiException(new Problem(422, "Unprocessable", "the key was already used", null, null));
        }
        List<ChangeResult> results = new ArrayList<>();
        for (Change change : changes) {
            appliedChanges.add(change);
            results.add(new ChangeResult(change.id(), appliedChanges.size(), null));
        }
        return results;
    }
}
