package io.bulkhead.lab.run;

import com.google.common.util.concurrent.Futures;
import io.bulkhead.client.ApiJson;
import io.bulkhead.client.BulkheadClient;
import io.bulkhead.client.EventStream;
import io.bulkhead.client.Flow;
import io.bulkhead.client.FlowQuery;
import io.bulkhead.client.Status;
import io.bulkhead.lab.Progress;
import io.bulkhead.lab.cluster.Cluster;
import io.bulkhead.lab.evidence.EvidenceFiles;
import io.bulkhead.lab.workload.Scenario;
import io.bulkhead.model.FlowSpec;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;

/** The lab's client of the northbound API. It records each request that it sends and each state that it sees. */
public final class Operator implements AutoCloseable {
    /** Longer than any outage of the parent group that a scenario is expected to have. */
    private static final Duration RETRY_TIMEOUT = Duration.ofMinutes(10);

    private static final int READER_COUNT = 64;
    private static final Duration LISTING_RETRY_TIMEOUT = Duration.ofSeconds(10);

    /** Above this rate a client uses batches. Under faults it does not, since a batch in flight delays the next. */
    private static final int MAX_SINGLE_CHANGES_PER_MINUTE = 10_000;

    private static final List<String> SAVED_RESOURCES = List.of("status", "domains", "alarms");

    private final Cluster cluster;
    private final Progress progress;
    private final BulkheadClient client;
    private final RequestLog requests = new RequestLog();
    private final StateLog states = new StateLog();
    private final EventStream stream;

    public Operator(Cluster cluster, Progress progress) throws IOException {
        this.cluster = cluster;
        this.progress = progress;
        client = cluster.createClient(RETRY_TIMEOUT);
        stream = client.openEventStream(0, states);
    }

    /** Requests {@code flows}, and returns once each is installed or refused. */
    public void loadFlows(List<FlowSpec> flows) throws IOException, InterruptedException {
        progress.report("requesting %,d flows".formatted(flows.size()));
        InitialLoad load = new InitialLoad(client, requests, states, flows);
        load.sendFlows(progress);
        load.waitUntilResolved(progress, cluster);
        Status.FlowCounts counts = client.getStatus().flows();
        progress.report("%,d flows installed, %,d refused".formatted(counts.installed(), counts.refused()));
    }

    Set<String> getInstalledFlowIds() {
        return states.getInstalledFlowIds();
    }

    List<FlowSpec> listPossiblyUndeletedFlows() {
        return requests.listPossiblyUndeletedFlows();
    }

    ChangeSender createChangeSender(Scenario scenario) {
        return scenario.changes().size() * 60_000L > MAX_SINGLE_CHANGES_PER_MINUTE * scenario.durationMs()
                        && scenario.events().isEmpty()
                ? new BulkChangeSender(client::submitBatch, requests, progress)
                : new SingleChangeSender(client::submitBatch, requests, progress);
    }

    /**
     * Ends the event stream, and records a full listing. A scenario may end with the parent down, so a failure is only
     * reported: the judge decides whether the missing states are a violation.
     */
    void recordFinalListing() throws IOException {
        requests.close();
        long unacknowledgedCount = requests.countUnacknowledged();
        if (unacknowledgedCount > 0) {
            progress.report(unacknowledgedCount + " changes were not acknowledged");
        }
        states.checkStream();
        try (BulkheadClient listingClient = cluster.createClient(LISTING_RETRY_TIMEOUT)) {
            states.trackChanges();
            listingClient.forEachFlow(FlowQuery.INCLUDING_DELETED, states::recordListedFlow);
            stream.close();
            // A large listing takes seconds. A flow that changed meanwhile would disagree with the switches at the end.
            rereadFlows(listingClient, states.copyChangedFlowIds());
        } catch (IOException e) {
            stream.close();
            progress.report("the final listing failed: " + e.getMessage());
        }
    }

    /** Each read waits for the parent's replicas to agree, so one at a time would take a minute for 2,000 flows. */
    private void rereadFlows(BulkheadClient client, List<String> flowIds) throws IOException {
        ExecutorService readers = Executors.newFixedThreadPool(READER_COUNT);
        try {
            List<Future<?>> reads = new ArrayList<>();
            for (String flowId : flowIds) {
                reads.add(readers.submit(() -> {
                    states.recordFlow(readFlowOrTombstone(client, flowId));
                    return null;
                }));
            }
            for (Future<?> read : reads) {
                Futures.getChecked(read, IOException.class);
            }
        } finally {
            readers.shutdownNow();
        }
    }

    private static Flow readFlowOrTombstone(BulkheadClient client, String flowId) throws IOException {
        return ApiJson.MAPPER.treeToValue(
                client.getJson("/v1/flows/" + flowId, Map.of("include_deleted", "true")), Flow.class);
    }

    void writeEvidence(long timeZeroNs, Path outputDirectory) throws IOException {
        EvidenceFiles.writeRequests(requests.getRecords(timeZeroNs), outputDirectory);
        EvidenceFiles.writeStates(states.getRecords(timeZeroNs), outputDirectory);
    }

    /** Saves the parent's own view, for diagnosis. It is not evidence. */
    void saveResources(Path outputDirectory) {
        try (BulkheadClient resourceClient = cluster.createClient(Duration.ZERO)) {
            for (String name : SAVED_RESOURCES) {
                ApiJson.MAPPER
                        .writerWithDefaultPrettyPrinter()
                        .writeValue(
                                outputDirectory.resolve(name + ".json").toFile(),
                                resourceClient.getJson("/v1/" + name, Map.of()));
            }
        } catch (IOException e) {
            progress.report("cannot save the API's resources: " + e.getMessage());
        }
    }

    @Override
    public void close() throws IOException {
        try (client) {
            stream.close();
        }
    }
}
