package io.bulkhead.deployment;

import static org.assertj.core.api.Assertions.assertThat;

import io.bulkhead.transport.Address;
import java.io.IOException;
import java.net.InetAddress;
import java.net.NetworkInterface;
import java.net.Socket;
import java.net.URI;
import java.net.URLConnection;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class MonitoringServerTest implements MonitoringServer.Probes {
    @Test
    void answersBesideUnfinishedRequests() throws IOException {
        List<Socket> idleClients = new ArrayList<>();
        try (MonitoringServer server =
                new MonitoringServer(new Address(Address.LOOPBACK, 0), false, registry -> {}, this)) {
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

    /** The other machine has a multicast address, since this one may have any unicast address. */
    @ParameterizedTest
    @CsvSource({"127.0.0.1, true", "::1, true", "192.0.2.1, true", "233.252.0.1, false"})
    void onlyTheServersMachineIsLocal(String client, boolean isLocal) throws IOException {
        assertThat(MetricsAccess.isLocal(InetAddress.getByName(client), InetAddress.getByName("192.0.2.1")))
                .isEqualTo(isLocal);
    }

    @Test
    void everyAddressOfTheMachineIsLocal() throws IOException {
        InetAddress server = InetAddress.getByName("192.0.2.1");

        assertThat(NetworkInterface.networkInterfaces().flatMap(NetworkInterface::inetAddresses))
                .allMatch(client -> MetricsAccess.isLocal(client, server));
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
