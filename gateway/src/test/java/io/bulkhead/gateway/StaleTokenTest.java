package io.bulkhead.gateway;

import static io.bulkhead.gateway.TestCluster.SPEC_JSON;
import static io.bulkhead.gateway.TestCluster.TIMEOUT;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.bulkhead.gateway.TestCluster.Response;
import java.time.Clock;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.FutureTask;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A gateway whose copy of the tokens lags behind the parent's. */
class StaleTokenTest extends GatewayTestBase {
    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            GET    | /v1/caller        | ''
            GET    | /v1/endpoints     | ''
            GET    | /v1/audit         | ''
            GET    | /v1/flows/f1      | ''
            GET    | /v1/flows/absent  | ''
            GET    | /v1/events        | ''
            DELETE | /v1/flows/f1      | ''
            PUT    | /v1/flows/f1      | {}
            POST   | /v1/flows:batch   | {"requests": [{"op": "delete", "id": "f1"}], "dry_run": true}
            POST   | /v1/tokens        | {"name": "admin", "role": "admin"}
            """)
    void rejectsTokenThatAnotherGatewayRevoked(String method, String path, String body) throws Exception {
        cluster.send("PUT", "/v1/flows/f1", SPEC_JSON);
        String secret = cluster.createToken("alice", "admin");
        int laggingIndex = cluster.startGateway(Clock.systemUTC(), TIMEOUT);
        cluster.replicas.delayOutputsUntilNextRequest(laggingIndex);
        assertThat(cluster.send("DELETE", "/v1/tokens/alice", "").getStatus()).isEqualTo(204);

        Response response = cluster.sendRequest(laggingIndex, secret, method, path, body);

        assertProblem(response, 401, "Authorization", "");
        assertThat(response.getHeader("ETag")).isEmpty();
    }

    @Test
    void rejectsRetryWithRevokedToken() throws Exception {
        String secret = cluster.createToken("alice", "operator");
        int laggingIndex = cluster.startGateway(Clock.systemUTC(), TIMEOUT);
        cluster.sendRequest(0, secret, "PUT", "/v1/flows/f1", SPEC_JSON, "Idempotency-Key", "first");
        cluster.replicas.delayOutputsUntilNextRequest(laggingIndex);
        cluster.send("DELETE", "/v1/tokens/alice", "");

        Response retry =
                cluster.sendRequest(laggingIndex, secret, "PUT", "/v1/flows/f1", SPEC_JSON, "Idempotency-Key", "first");

        assertProblem(retry, 401, "Authorization", "");
    }

    @Test
    void acceptsTokenThatAnotherGatewayCreated() throws Exception {
        int laggingIndex = cluster.startGateway(Clock.systemUTC(), TIMEOUT);
        cluster.replicas.delayOutputsUntilNextRequest(laggingIndex);
        String secret = cluster.createToken("alice", "operator");

        Response response = cluster.sendRequest(laggingIndex, secret, "PUT", "/v1/flows/f1", SPEC_JSON);

        assertThat(response.getStatus()).isEqualTo(202);
    }

    @Test
    void answersUnavailableWhenItCannotCheckToken() throws Exception {
        String secret = cluster.createToken("alice", "viewer");
        int isolatedIndex = cluster.startGateway(Clock.systemUTC(), Duration.ofSeconds(1));
        cluster.parent.stopReplies();

        for (String token : List.of(secret, "perhaps-new")) {
            assertThat(cluster.sendRequest(isolatedIndex, token, "GET", "/v1/caller", "")
                            .getStatus())
                    .isEqualTo(503);
        }
    }

    @Test
    void rejectsWaitingReadWhoseTokenIsRevoked() throws Exception {
        List<String> ids = cluster.putFlows(1);
        String secret = cluster.createToken("alice", "viewer");
        int requestCount = cluster.parent.getSequenceRequestCount();
        FutureTask<Response> read = new FutureTask<>(
                () -> cluster.sendRequest(0, secret, "GET", "/v1/flows/" + ids.get(0) + "?wait=60s", ""));
        new Thread(read).start();
        await().atMost(TIMEOUT).until(() -> cluster.parent.getSequenceRequestCount() > requestCount);

        cluster.send("DELETE", "/v1/tokens/alice", "");
        cluster.installFlows(ids);

        assertProblem(read.get(), 401, "Authorization", "");
    }

    @Test
    void streamsNoEventAfterRevocation() throws Exception {
        List<String> ids = cluster.putFlows(1);
        String secret = cluster.createToken("alice", "viewer");
        FutureTask<Response> stream = new FutureTask<>(() -> cluster.sendRequest(0, secret, "GET", "/v1/events", ""));
        new Thread(stream).start();
        await().atMost(TIMEOUT)
                .until(() -> cluster.send("GET", "/metrics", "").raw().body().contains("event_streams 1"));

        cluster.send("DELETE", "/v1/tokens/alice", "");
        cluster.installFlows(ids);

        assertThat(stream.get().raw().body()).contains("subscribed").doesNotContain(ids.get(0));
    }
}
