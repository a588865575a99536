package io.bulkhead.lab.cluster;

import com.fasterxml.jackson.databind.DeserializationFeature;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.ObjectReader;
import io.bulkhead.deployment.ControllerStatus;
import java.io.IOException;
import java.io.InputStream;
import java.net.Proxy;
import java.net.URI;
import java.net.URLConnection;
import java.util.Optional;

/** Reads a replica's monitoring port, which isolation does not cover. */
final class MonitoringClient {
    private static final int TIMEOUT_MS = 2_000;
    private static final ObjectReader STATUS_READER = new ObjectMapper()
            .readerFor(ControllerStatus.class)
            .without(DeserializationFeature.FAIL_ON_UNKNOWN_PROPERTIES);

    private MonitoringClient() {}

    /** Returns nothing for a replica that does not answer, such as one that is starting. */
    static Optional<ControllerStatus> findStatus(Layout.Replica replica) {
        try {
            return Optional.of(STATUS_READER.readValue(readResource(replica, "/status")));
        } catch (IOException unreachable) {
            return Optional.empty();
        }
    }

    static byte[] readResource(Layout.Replica replica, String path) throws IOException {
        URLConnection connection = URI.create("http://" + replica.monitoringAddress() + path)
                .toURL()
                .openConnection(Proxy.NO_PROXY);
        connection.setConnectTimeout(TIMEOUT_MS);
        connection.setReadTimeout(TIMEOUT_MS);
        try (InputStream body = connection.getInputStream()) {
            return body.readAllBytes();
        }
    }
}
