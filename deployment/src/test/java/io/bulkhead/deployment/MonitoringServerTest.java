package io.bulkhead.deployment;

import static org.assertj.core.api.Assertions.assertThat;

import io.bulkhead.transport.Address;
import java.io.IOException;
import java.net.Socket;
import java.net.URI;
import java.net.URLConnection;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class MonitoringServerTest implements MonitoringServer.Probes {
    @Test
    void answersBesideUnfinishedRequests() throws IOException {
        List<Socket> idleClients = new ArrayList<>();
        try (MonitoringServer server = new MonitoringServer(new Address(Address.LOOPBACK, 0), registry -> {}, this)) {
            for (int index = 0; index < 20; index++) {
                idleClients.add(new Socket(Address.LOOPBACK, server.getPort()));
                idleClients.get(index).getOutputStream().write('G');
            }
            URLConnection probe = URI.create("http://" + Address.LOOPBACK + ":" + server.getPort() + "/healthz")
                    .toURL()
                    .openConnection();
            probe.setReadTimeout(60_000);

            assertThat(probe.getInputStream()).asString(StandardCharsets.UTF_8).contains("healthy");
        } finally {
            for (Socket client : idleClients) {
                client.close();
            }
        }
    }

    @Override
    public boolean isHealthy() {
        return true;
    }

    @Override
    public boolean isReady() {
        return true;
    }

    @Override
    public Object getStatus() {
        return Map.of();
    }
}
