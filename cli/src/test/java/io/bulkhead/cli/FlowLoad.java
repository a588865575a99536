package io.bulkhead.cli;

import static io.bulkhead.cli.TestDeployment.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import io.bulkhead.client.BulkheadClient;
import io.bulkhead.client.ClientConfig;
import io.bulkhead.client.Flow;
import io.bulkhead.client.FlowQuery;
import io.bulkhead.model.FlowSpec;
import io.bulkhead.model.FlowState;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.stream.Collectors;

/** Puts copies of a flow without pause, and records which ones were acknowledged. */
final class FlowLoad implements AutoCloseable {
    private final Map<String, Long> acknowledgedRevisions = new ConcurrentHashMap<>();
    private final ScheduledExecutorService thread = Executors.newSingleThreadScheduledExecutor();
    private final BulkheadClient client;
    private int port = 10_000;

    FlowLoad(Path clientFile, FlowSpec template) throws IOException {
        client = new BulkheadClient(ClientConfig.readFile(clientFile), Duration.ofSeconds(5));
        Future<?> unused = thread.scheduleWithFixedDelay(() -> putFlow(template), 0, 30, TimeUnit.MILLISECONDS);
    }

    void waitForAcknowledgements(int count) {
        int expectedCount = acknowledgedRevisions.size() + count;
        waitUntil(count + " more puts are acknowledged", () -> acknowledgedRevisions.size() >= expectedCount);
    }

    /** Ends the load, and reads the flows through {@code reader}. */
    void assertAllInstalled(BulkheadClient reader) throws IOException, InterruptedException {
        thread.shutdown();
        assertThat(thread.awaitTermination(1, TimeUnit.MINUTES)).isTrue();
        assertThat(reader.listFlows(FlowQuery.ALL).stream().collect(Collectors.toMap(Flow::id, Flow::revision)))
                .containsAllEntriesOf(acknowledgedRevisions);
        waitUntil(
                "every acknowledged flow is installed",
                () -> reader.listFlows(FlowQuery.ALL).stream()
                        .filter(flow -> acknowledgedRevisions.containsKey(flow.id()))
                        .allMatch(flow -> flow.state() == FlowState.INSTALLED));
    }

    @Override
    public void close() {
        thread.shutdownNow();
        client.close();
    }

    private void putFlow(FlowSpec template) {
        port++;
        FlowSpec flow = template.toBuilder().setId("load-" + port).setPort(port).build();
        try {
            acknowledgedRevisions.put(flow.getId(), client.putFlow(flow));
        } catch (IOException e) {
            // The parent is down. An unacknowledged put may or may not take effect.
        }
    }
}
