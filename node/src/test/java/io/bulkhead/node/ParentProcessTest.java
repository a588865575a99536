package io.bulkhead.node;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.bulkhead.deployment.Service;
import java.io.IOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Path;
import java.time.Duration;
import java.util.concurrent.Callable;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

final class ParentProcessTest {
    private final HttpClient client = HttpClient.newHttpClient();
    private final ParentGroup group;

    ParentProcessTest(@TempDir Path root) throws IOException {
        group = new ParentGroup(root);
    }

    @AfterEach
    void stopGroup() throws IOException {
        group.close();
    }

    @Test
    void reportsEachLossAndResumesAfterAnOrderlyRestartWithoutTheLostReplica() throws Exception {
        waitUntil(group::exchangeRequest);

        group.stopReplica(3);
        waitUntil(() -> fetchPage("/metrics")
                .body()
                .contains("bulkhead_replica_faulty_peers{fault=\"unreachable\",group=\"parent\"} 1"));
        waitUntil(() -> fetchPage("/readyz").statusCode() == 200);

        group.stopReplica(0);
        waitUntil(() -> fetchPage("/readyz").statusCode() == 503);
        assertThat(fetchPage("/metrics").body()).contains("bulkhead_replica_leader{group=\"parent\"} 0");

        group.startReplica(0);
        waitUntil(group::exchangeRequest);
    }

    /** Replica 1 leads the first view. */
    private HttpResponse<String> fetchPage(String path) throws IOException, InterruptedException {
        URI uri = URI.create("http://" + group.getAddress(1, Service.MONITORING) + path);
        return client.send(HttpRequest.newBuilder(uri).build(), HttpResponse.BodyHandlers.ofString());
    }

    private static void waitUntil(Callable<Boolean> condition) {
        await().atMost(Duration.ofMinutes(1)).until(condition);
    }
}
