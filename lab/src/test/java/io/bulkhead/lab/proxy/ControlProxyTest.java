package io.bulkhead.lab.proxy;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatExceptionOfType;

import io.bulkhead.transport.PortAllocator;
import io.netty.buffer.UnpooledByteBufAllocator;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.net.SocketTimeoutException;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.FutureTask;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(60)
class ControlProxyTest {
    private static final int SILENCE_TIMEOUT_MS = 200;
    private static final int ONE_WAY_DELAY_US = 5_000;
    private static final List<String> REPLICA = List.of("replica");

    private final PortAllocator ports = new PortAllocator();
    private final UnpooledByteBufAllocator allocator = new UnpooledByteBufAllocator(true);
    private final ControlProxy proxy = new ControlProxy(allocator);
    private final InetSocketAddress proxyAddress =
            new InetSocketAddress(InetAddress.getLoopbackAddress(), ports.allocatePort());
    private ServerSocket server;

    @BeforeEach
    void startServer() throws IOException {
        server = new ServerSocket(0, 1, InetAddress.getLoopbackAddress());
        proxy.addRoute(
                proxyAddress, (InetSocketAddress) server.getLocalSocketAddress(), Set.of("replica"), ONE_WAY_DELAY_US);
    }

    @AfterEach
    void stopServer() throws IOException {
        proxy.close();
        server.close();
        ports.close();
    }

    @Test
    void relaysEveryByteBeforeTheClose() throws Exception {
        byte[] payload = new byte[8 << 20];
        new Random(1).nextBytes(payload);
        proxy.isolate(List.of("another-replica"));
        FutureTask<Boolean> sender = new FutureTask<>(() -> {
            try (Socket client = connectClient()) {
                client.getOutputStream().write(payload);
            }
            return true;
        });
        new Thread(sender).start();

        try (Socket accepted = server.accept()) {
            assertThat(accepted.getInputStream().readAllBytes()).isEqualTo(payload);
        }
        assertThat(sender.get()).isTrue();
    }

    @Test
    void delaysBothDirections() throws IOException {
        try (Socket client = connectClient();
                Socket accepted = server.accept()) {
            long startNs = System.nanoTime();
            client.getOutputStream().write(1);
            accepted.getOutputStream().write(accepted.getInputStream().read());

            assertThat(client.getInputStream().read()).isEqualTo(1);
            assertThat(System.nanoTime() - startNs).isGreaterThanOrEqualTo(2 * 1_000L * ONE_WAY_DELAY_US);
        }
    }

    @Test
    void closesTheClientIfTheTargetRefuses() throws IOException {
        server.close();
        try (Socket client = connectClient()) {
            assertThat(client.getInputStream().read()).isEqualTo(-1);
        }
    }

    @Test
    void closeReleasesTheBytesThatItHolds() throws IOException, InterruptedException {
        proxy.isolate(REPLICA);
        try (Socket client = connectClient()) {
            client.getOutputStream().write(1);
            while (allocator.metric().usedDirectMemory() == 0) {
                Thread.sleep(1);
            }

            proxy.close();
        }

        assertThat(allocator.metric().usedDirectMemory()).isZero();
    }

    @Test
    void holdsBothDirectionsUntilReconnect() throws IOException {
        try (Socket client = connectClient();
                Socket accepted = server.accept()) {
            proxy.isolate(REPLICA);
            client.getOutputStream().write(1);
            accepted.getOutputStream().write(2);
            assertSilent(client);
            assertSilent(accepted);

            proxy.reconnect(REPLICA);
            assertThat(accepted.getInputStream().read()).isEqualTo(1);
            assertThat(client.getInputStream().read()).isEqualTo(2);
        }
    }

    @Test
    void hidesACloseUntilReconnect() throws IOException {
        Socket client = connectClient();
        try (Socket accepted = server.accept()) {
            proxy.isolate(REPLICA);
            client.close();
            assertSilent(accepted);

            proxy.reconnect(REPLICA);
            assertThat(accepted.getInputStream().read()).isEqualTo(-1);
        }
    }

    @Test
    void hidesANewConnectionUntilReconnect() throws IOException {
        proxy.isolate(REPLICA);
        try (Socket client = connectClient()) {
            client.getOutputStream().write(1);
            server.setSoTimeout(SILENCE_TIMEOUT_MS);
            assertThatExceptionOfType(SocketTimeoutException.class).isThrownBy(server::accept);

            proxy.reconnect(REPLICA);
            server.setSoTimeout(0);
            try (Socket accepted = server.accept()) {
                assertThat(accepted.getInputStream().read()).isEqualTo(1);
            }
        }
    }

    private Socket connectClient() throws IOException {
        return new Socket(proxyAddress.getAddress(), proxyAddress.getPort());
    }

    private static void assertSilent(Socket socket) throws IOException {
        socket.setSoTimeout(SILENCE_TIMEOUT_MS);
        assertThatExceptionOfType(SocketTimeoutException.class).isThrownBy(socket.getInputStream()::read);
        socket.setSoTimeout(0);
    }
}
