package io.bulkhead.replication;

import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.time.Duration;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.locks.LockSupport;

/** A TCP proxy from one replica to another, which can stop passing bytes without closing anything. */
final class TestLink implements AutoCloseable {
    private final ServerSocket serverSocket = new ServerSocket(0, 50, InetAddress.getLoopbackAddress());
    private final ExecutorService threads = Executors.newCachedThreadPool();
    private final Set<Socket> sockets = ConcurrentHashMap.newKeySet();
    private final AtomicInteger connectionCount = new AtomicInteger();
    private volatile boolean blocked;
    private volatile Duration delay = Duration.ZERO;

    TestLink(InetSocketAddress target) throws IOException {
        threads.execute(() -> {
            try {
                while (true) {
                    Socket client = serverSocket.accept();
                    threads.execute(() -> connect(client, target));
                }
            } catch (IOException e) {
                sockets.forEach(PeerConnection::abort);
            }
        });
    }

    InetSocketAddress getAddress() {
        return (InetSocketAddress) serverSocket.getLocalSocketAddress();
    }

    /** Unblocking closes the connections, since their bytes were dropped. */
    void setBlocked(boolean blocked) {
        if (this.blocked && !blocked) {
            sockets.forEach(PeerConnection::abort);
        }
        this.blocked = blocked;
    }

    int getConnectionCount() {
        return connectionCount.get();
    }

    void setDelay(Duration delay) {
        this.delay = delay;
    }

    @Override
    public void close() throws IOException {
        serverSocket.close();
        threads.shutdownNow();
    }

    private void connect(Socket client, InetSocketAddress target) {
        connectionCount.incrementAndGet();
        sockets.add(client);
        try {
            Socket server = new Socket(target.getAddress(), target.getPort());
            threads.execute(() -> copy(server, client));
            copy(client, server);
        } catch (IOException e) {
            PeerConnection.abort(client);
        } finally {
            sockets.remove(client);
        }
    }

    private void copy(Socket source, Socket destination) {
        byte[] buffer = new byte[1 << 16];
        try {
            destination.setTcpNoDelay(true);
            int length;
            while ((length = source.getInputStream().read(buffer)) >= 0) {
                LockSupport.parkNanos(delay.toNanos());
                if (!blocked) {
                    destination.getOutputStream().write(buffer, 0, length);
                }
            }
        } catch (IOException e) {
            // Either side has closed, which closes the other below.
        } finally {
            PeerConnection.abort(source);
            PeerConnection.abort(destination);
        }
    }
}
