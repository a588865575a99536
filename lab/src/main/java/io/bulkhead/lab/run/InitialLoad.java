package io.bulkhead.lab.run;

import io.bulkhead.client.BulkheadClient;
import io.bulkhead.client.Change;
import io.bulkhead.client.ChangeResult;
import io.bulkhead.client.Problem;
import io.bulkhead.lab.Progress;
import io.bulkhead.lab.cluster.Cluster;
import io.bulkhead.lab.dataplane.LabClock;
import io.bulkhead.model.FlowSpec;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Optional;

/** Requests a workload's flows through the API, in file order, and waits until each is installed or refused. */
final class InitialLoad {
    private static final int BATCH_SIZE = 2_000;
    private static final Duration STALL_TIMEOUT = Duration.ofSeconds(60);
    private static final Duration SETTLING_TIME = Duration.ofSeconds(1);

    private final BulkheadClient client;
    private final RequestLog requests;
    private final StateLog states;
    private final List<FlowSpec> flows;
    private int sentCount;

    InitialLoad(BulkheadClient client, RequestLog requests, StateLog states, List<FlowSpec> flows) {
        this.client = client;
        this.requests = requests;
        this.states = states;
        this.flows = flows;
    }

    /** Sends one batch at a time: the order of arrival decides which flows get scarce capacity. */
    void sendFlows(Progress progress) throws IOException {
        while (sentCount < flows.size()) {
            sendBatch(flows.subList(sentCount, Math.min(sentCount + BATCH_SIZE, flows.size())));
            if (sentCount % (10 * BATCH_SIZE) == 0) {
                progress.report("  " + describeCounts());
            }
        }
    }

    void waitUntilResolved(Progress progress, Cluster cluster) throws IOException, InterruptedException {
        progress.waitUntil(
                () -> {
                    cluster.checkAlive();
                    return findOutstanding();
                },
                STALL_TIMEOUT);
    }

    /** A refusal can become an installation on its first retries, so the states must also have settled. */
    private Optional<String> findOutstanding() throws IOException {
        if (states.countResolvedFlows() < flows.size()) {
            return Optional.of(describeCounts());
        }
        return LabClock.getTimeNs() - states.getLastEventTimeNs() < SETTLING_TIME.toNanos()
                ? Optional.of("flow states are still changing")
                : Optional.empty();
    }

    private void sendBatch(List<FlowSpec> batch) throws IOException {
        List<RequestLog.Entry> entries = batch.stream()
                .map(flow -> requests.recordSend(flow.getId(), flow))
                .toList();
        List<ChangeResult> results =
                client.submitBatch(batch.stream().map(Change::createPut).toList(), false);
        for (int index = 0; index < batch.size(); index++) {
            ChangeResult result = results.get(index);
            Problem problem = result.problem();
            if (problem != null) {
                throw new IOException("the API rejected flow " + result.id() + ": " + problem.detail());
            }
            entries.get(index).recordAcknowledgement(result.revision());
        }
        sentCount += batch.size();
    }

    private String describeCounts() throws IOException {
        return "%,d of %,d flows acknowledged, %,d installed or refused"
                .formatted(sentCount, flows.size(), states.countResolvedFlows());
    }
}
