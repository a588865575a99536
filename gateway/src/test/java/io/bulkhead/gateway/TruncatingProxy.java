package io.bulkhead.gateway;

import com.google.common.io.ByteStreams;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.net.URI;
import java.time.Duration;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;

/** Relays one TCP connection, and closes it after {@code byteCount} bytes from the server. */
final class TruncatingProxy implements AutoCloseable {
    private final ExecutorService executor = Executors.newCachedThreadPool();
    private final ServerSocket listener;
    private final String url;
    private final Future<?> relay;

    TruncatingProxy(String serverUrl, int byteCount) throws IOException {
        URI uri = URI.create(serverUrl);
        listener = new ServerSocket(0, 1, InetAddress.getByName(uri.getHost()));
        url = "https://" + uri.getHost() + ":" + listener.getLocalPort();
        relay = executor.submit(() -> {
            try (listener;
                    Socket client = listener.accept();
                    Socket server = new Socket(uri.getHost(), uri.getPort())) {
                Future<?> unused = executor.submit(() -> client.getInputStream().transferTo(server.getOutputStream()));
                if (ByteStreams.limit(server.getInputStream(), byteCount).transferTo(client.getOutputStream())
                        < byteCount) {
                    throw new IOException("the server sent fewer than " + byteCount + " bytes");
                }
            }
            return null;
        });
    }

    String getUrl() {
        return url;
    }

    void awaitTruncation(Duration timeout) throws Exception {
        relay.get(timeout.toMillis(), TimeUnit.MILLISECONDS);
    }

    @Override
    public void close() throws IOException {
        listener.close();
        executor.shutdownNow();
    }
}
