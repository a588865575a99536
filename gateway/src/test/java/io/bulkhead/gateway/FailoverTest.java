package io.bulkhead.gateway;

import static io.bulkhead.gateway.TestCluster.ADMIN_TOKEN;
import static io.bulkhead.gateway.TestCluster.SPEC_JSON;
import static io.bulkhead.gateway.TestCluster.TIMEOUT;
import static io.bulkhead.gateway.TestCluster.createSpec;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import io.bulkhead.client.BulkheadClient;
import io.bulkhead.client.Change;
import io.bulkhead.client.EventStream;
import io.bulkhead.client.FlowEvent;
import io.bulkhead.gateway.TestCluster.Response;
import java.nio.file.Path;
import java.time.Clock;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionService;
import java.util.concurrent.ExecutorCompletionService;
import java.util.concurrent.FutureTask;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import javax.net.ssl.SSLException;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class FailoverTest extends GatewayTestBase {
    @Test
    void resendsUnansweredChangeToNewGenerationAndAppliesItOnce() throws Exception {
        BulkheadClient client = cluster.createClient();
        cluster.parent.stopReplies();
        FutureTask<Long> put = new FutureTask<>(
                () -> client.submitChange(Change.createPut(createSpec("f1")).withExpectedRevision(0L)));
        new Thread(put).start();
        await().atMost(TIMEOUT).until(() -> cluster.parent.getSubmitCount() == 1);

        cluster.replicas.startGeneration(2);

        assertThat(put.get()).isEqualTo(1);
        assertThat(cluster.parent.getSubmitCount()).isEqualTo(1);
        assertThat(client.getStatus().term()).isEqualTo(2);
    }

    @Test
    void followsTheLowerGenerationOfARestoredGroup() throws Exception {
        BulkheadClient client = cluster.createClient();
        cluster.replicas.startGeneration(5);
        client.putFlow(createSpec("f1"));

        cluster.replicas.startGeneration(1);

        assertThat(client.getStatus().term()).isEqualTo(1);
        assertThat(client.getFlow("f1", Duration.ZERO).revision()).isEqualTo(1);
    }

    @Test
    void waitingReadFindsFlowAfterMirrorIsCopiedAgain() throws Exception {
        cluster.replicas.startGeneration(5);
        cluster.createClient().putFlow(createSpec("f1"));
        int readCount = cluster.parent.getSequenceRequestCount();
        FutureTask<Response> read = new FutureTask<>(() -> cluster.send("GET", "/v1/flows/f1?wait=1s", ""));
        new Thread(read).start();
        await().atMost(TIMEOUT).until(() -> cluster.parent.getSequenceRequestCount() > readCount);

        cluster.parent.setFeeding(false);
        cluster.replicas.startGeneration(1);
        await().atMost(TIMEOUT).until(() -> read.isDone() || cluster.parent.getSequenceRequestCount() > readCount + 1);
        cluster.parent.setFeeding(true);

        assertThat(read.get().getStatus()).isEqualTo(200);
    }

    @Test
    void answersUnavailableWhenLeaderIsSilent() throws Exception {
        int gatewayIndex = cluster.startGateway(Clock.systemUTC(), Duration.ofSeconds(1));
        cluster.parent.stopReplies();

        Response response = cluster.sendRequest(gatewayIndex, ADMIN_TOKEN, "GET", "/v1/flows", "");

        assertThat(response.getStatus()).isEqualTo(503);
        assertThat(response.getHeader("Retry-After")).isEqualTo("1");
        assertThat(cluster.sendRequest(gatewayIndex, "", "GET", "/readyz", "").getStatus())
                .isEqualTo(503);
        assertThat(cluster.sendRequest(gatewayIndex, "", "GET", "/healthz", "").getStatus())
                .isEqualTo(200);
    }

    @Test
    void lateAttemptThroughAnotherGatewayDoesNotUndoLaterChange() throws Exception {
        int lateIndex = cluster.startGateway(Clock.systemUTC(), TIMEOUT);
        cluster.send("PUT", "/v1/flows/f1", SPEC_JSON, "Idempotency-Key", "first");
        cluster.send("PUT", "/v1/flows/f1", SPEC_JSON.replace("256", "512"), "Idempotency-Key", "second");

        Response late = cluster.sendRequest(
                lateIndex, ADMIN_TOKEN, "PUT", "/v1/flows/f1", SPEC_JSON, "Idempotency-Key", "first");

        assertThat(late.getJson().path("revision").asLong()).isEqualTo(1);
        assertThat(cluster.createClient().getFlow("f1", Duration.ZERO).spec().getBandwidthKbps())
                .isEqualTo(512);
        assertProblem(
                cluster.send("DELETE", "/v1/flows/f1", "", "Idempotency-Key", "first"), 422, "Idempotency-Key", "");
    }

    @Test
    void refusesBatchesBeyondWindowWithoutEffect() throws Exception {
        String body = IntStream.range(0, BulkheadClient.MAX_BATCH_SIZE)
                .mapToObj("{\"op\": \"delete\", \"id\": \"f%d\"}"::formatted)
                .collect(Collectors.joining(",", "{\"requests\": [", "]}"));
        CompletionService<Response> responses = new ExecutorCompletionService<>(task -> new Thread(task).start());
        cluster.parent.setPaused(true);
        for (int count = 0; count < 3; count++) {
            var unused = responses.submit(() -> cluster.send("POST", "/v1/flows:batch", body));
        }

        Response refused = responses.take().get();
        cluster.parent.setPaused(false);

        assertThat(refused.getStatus()).isEqualTo(429);
        assertThat(refused.getHeader("Retry-After")).isEqualTo("1");
        assertThat(List.of(responses.take().get(), responses.take().get()))
                .map(Response::getStatus)
                .containsOnly(200);
        assertThat(cluster.send("POST", "/v1/flows:batch", body).getStatus()).isEqualTo(200);
        assertThat(cluster.parent.getSubmitCount()).isEqualTo(3);
    }

    @Test
    void clientSkipsGatewayWithInvalidCertificate(@TempDir Path otherDirectory) throws Exception {
        try (TestCluster untrusted = new TestCluster(otherDirectory)) {
            List<String> urls = List.of(untrusted.getUrl(0), cluster.getUrl(0));
            CompletableFuture<FlowEvent> event = new CompletableFuture<>();

            assertThat(cluster.createClient(urls).putFlow(createSpec("f1"))).isEqualTo(1);
            EventStream stream = cluster.createClient(urls).openEventStream(0, event::complete);
            assertThat(event).succeedsWithin(TIMEOUT);
            stream.close();
            assertThatThrownBy(() -> cluster.createClient(urls.subList(0, 1)).getStatus())
                    .hasCauseInstanceOf(SSLException.class);
        }
    }

    @Test
    void clientMovesToNextGateway() throws Exception {
        cluster.startGateway(Clock.systemUTC(), TIMEOUT);
        BulkheadClient client = cluster.createClient();
        client.putFlow(createSpec("f1"));

        cluster.stopGateway(0);

        assertThat(client.deleteFlow("f1")).isEqualTo(2);
    }
}
