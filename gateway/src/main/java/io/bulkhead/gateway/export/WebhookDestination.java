package io.bulkhead.gateway.export;

import io.bulkhead.gateway.http.Json;
import java.io.IOException;
import java.io.InputStream;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import javax.net.ssl.SSLContext;

/** Posts {@code {"events": [...]}}. Only a 2xx response confirms them. A redirect is not followed. */
final class WebhookDestination implements Destination {
    private static final Duration TIMEOUT = Duration.ofSeconds(10);

    /** About 40 KB, which the default limits of web servers accept. */
    private static final int MAX_BATCH_SIZE = 100;

    private final HttpClient client;
    private final HttpRequest.Builder request;

    WebhookDestination(URI url, SSLContext tls, String authorization) {
        client = HttpClient.newBuilder()
                .version(HttpClient.Version.HTTP_1_1)
                .sslContext(tls)
                .connectTimeout(TIMEOUT)
                .build();
        request = HttpRequest.newBuilder(url).timeout(TIMEOUT).header("Content-Type", "application/json");
        if (!authorization.isEmpty()) {
            request.header("Authorization", authorization);
        }
    }

    @Override
    public int getMaxBatchSize() {
        return MAX_BATCH_SIZE;
    }

    @Override
    public void sendEvents(List<ExportEvent> events) throws IOException, InterruptedException {
        byte[] body = Json.MAPPER.writeValueAsBytes(Map.of("events", events));
        HttpResponse<InputStream> response = client.send(
                request.copy()
                        .POST(HttpRequest.BodyPublishers.ofByteArray(body))
                        .build(),
                HttpResponse.BodyHandlers.ofInputStream());
        // The timeout does not cover the response's body, so that is not read.
        response.body().close();
        if (response.statusCode() / 100 != 2) {
            throw new IOException("the response has status " + response.statusCode());
        }
    }
}
