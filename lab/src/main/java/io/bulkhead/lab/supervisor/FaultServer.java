package io.bulkhead.lab.supervisor;

import com.fasterxml.jackson.databind.ObjectMapper;
import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import io.bulkhead.deployment.ApiToken;
import io.bulkhead.deployment.JsonFiles;
import io.bulkhead.lab.Deadlines;
import io.bulkhead.lab.cluster.FaultInjector;
import io.bulkhead.lab.cluster.LabDirectory;
import io.bulkhead.lab.dataplane.LabClock;
import io.bulkhead.lab.workload.Action;
import io.bulkhead.lab.workload.EventJson;
import io.bulkhead.model.io.JsonFields;
import java.io.IOException;
import java.net.HttpURLConnection;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.MessageDigest;

/** Applies the actions that {@code lab fault} posts. It listens on loopback, and needs a token from a private file. */
public final class FaultServer implements AutoCloseable {
    /** The time to tell all switch hosts the instant of a cut. */
    private static final long LEAD_TIME_MS = 50;

    private static final int MAX_BODY_BYTES = 1 << 20;
    private static final ObjectMapper MAPPER = new ObjectMapper();

    record Endpoint(int port, String token) {}

    private final LabDirectory directory;
    private final FaultInjector injector;
    private final String token = ApiToken.generateSecret();
    private final HttpServer server;

    public FaultServer(LabDirectory directory, FaultInjector injector) throws IOException {
        this.directory = directory;
        this.injector = injector;
        server = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
        server.createContext("/", this::handleRequest);
        server.start();
        JsonFiles.write(
                getEndpointFile(directory), new Endpoint(server.getAddress().getPort(), token));
    }

    static Path getEndpointFile(LabDirectory directory) {
        return directory.getLabFile("supervisor.json");
    }

    @Override
    public void close() throws IOException {
        server.stop(0);
        Files.deleteIfExists(getEndpointFile(directory));
    }

    private void handleRequest(HttpExchange exchange) throws IOException {
        String authorization = String.valueOf(exchange.getRequestHeaders().getFirst("Authorization"));
        if (!MessageDigest.isEqual(encodeText(authorization), encodeText("Bearer " + token))) {
            sendResponse(exchange, HttpURLConnection.HTTP_UNAUTHORIZED, "the token is invalid");
            return;
        }
        try {
            byte[] body = exchange.getRequestBody().readNBytes(MAX_BODY_BYTES);
            Action action = EventJson.parseAction(new JsonFields(MAPPER.readTree(body)));
            injector.checkAction(action);
            FaultInjector.Effect effect =
                    injector.applyAction(action, Deadlines.addMillis(LabClock.getTimeNs(), LEAD_TIME_MS));
            sendResponse(
                    exchange,
                    HttpURLConnection.HTTP_OK,
                    EventJson.describeAction(action) + ": " + effect.describeTargets());
        } catch (IOException | IllegalArgumentException | IllegalStateException e) {
            sendResponse(exchange, HttpURLConnection.HTTP_BAD_REQUEST, String.valueOf(e.getMessage()));
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
            exchange.close();
        }
    }

    private static void sendResponse(HttpExchange exchange, int status, String text) throws IOException {
        try (exchange) {
            byte[] body = encodeText(text);
            exchange.sendResponseHeaders(status, body.length);
            exchange.getResponseBody().write(body);
        }
    }

    private static byte[] encodeText(String text) {
        return text.getBytes(StandardCharsets.UTF_8);
    }
}
