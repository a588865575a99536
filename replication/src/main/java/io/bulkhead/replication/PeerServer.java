package io.bulkhead.replication;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.bulkhead.replication.PeerConnection.Frame;
import io.bulkhead.replication.PeerConnection.FrameType;
import java.io.IOException;
import java.net.ServerSocket;
import java.net.Socket;
import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.Map;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import javax.net.ssl.SSLContext;
import javax.net.ssl.SSLPeerUnverifiedException;
import org.apache.ratis.util.IOUtils;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Accepts the other replicas of the group, and serves each on a thread of its own. */
final class PeerServer {
    private static final Logger LOGGER = LoggerFactory.getLogger(PeerServer.class);

    /** Bounds the threads that unauthenticated clients hold. The oldest handshake yields to a new one. */
    private static final int MAX_HANDSHAKES = 16;

    private static final long PROGRESS_INTERVAL_NS = TimeUnit.MILLISECONDS.toNanos(100);

    private final ServerSocket serverSocket;
    private final SSLContext sslContext;
    private final Supplier<?> certificate;
    private final Set<String> peerIds;
    private final Executor executor;

    // Guarded by this.
    private final Queue<Socket> handshakingSockets = new ArrayDeque<>();
    private final Map<String, Socket> socketsByPeerId = new HashMap<>();

    /** Also has each replaced socket whose thread has not ended. */
    private final Map<Socket, String> peerIdsBySocket = new HashMap<>();

    PeerServer(ReplicaConfig config, Executor executor) throws IOException {
        this.sslContext = config.sslContext();
        this.certificate = config.certificate();
        this.peerIds = config.peers().stream().map(Member::id).collect(Collectors.toUnmodifiableSet());
        this.executor = executor;
        serverSocket = new ServerSocket();
        try {
            serverSocket.setReuseAddress(true);
            serverSocket.bind(config.listenAddress());
        } catch (IOException e) {
            serverSocket.close();
            throw new IOException("cannot listen on " + config.listenAddress() + ": " + e.getMessage(), e);
        }
    }

    void start(PeerService service) {
        executor.execute(() -> {
            while (!serverSocket.isClosed()) {
                try {
                    startHandshake(serverSocket.accept(), service);
                } catch (IOException e) {
                    if (!serverSocket.isClosed()) {
                        LOGGER.warn("Cannot accept a connection: {}", e.toString());
                        LockSupport.parkNanos(TimeUnit.SECONDS.toNanos(1));
                    }
                }
            }
        });
    }

    synchronized void close() {
        IOUtils.cleanup(LOGGER, serverSocket);
        handshakingSockets.forEach(PeerConnection::abort);
        socketsByPeerId.values().forEach(PeerConnection::abort);
    }

    private synchronized void startHandshake(Socket socket, PeerService service) {
        if (serverSocket.isClosed()) {
            PeerConnection.abort(socket);
            return;
        }
        if (handshakingSockets.size() == MAX_HANDSHAKES) {
            PeerConnection.abort(handshakingSockets.remove());
        }
        handshakingSockets.add(socket);
        executor.execute(() -> serve(socket, service));
    }

    private void serve(Socket socket, PeerService service) {
        try (socket) {
            Object presentedCertificate = certificate.get();
            PeerConnection connection = new PeerConnection(socket, sslContext, false, peerIds);
            register(connection.getPeerId(), socket);
            while (!socket.isClosed()) {
                answer(connection, presentedCertificate, service);
            }
        } catch (SSLPeerUnverifiedException | UnsupportedFormatException e) {
            LOGGER.warn("Rejected {}: {}", socket.getRemoteSocketAddress(), e.getMessage());
        } catch (IOException e) {
            LOGGER.debug("The connection from {} ended", socket.getRemoteSocketAddress(), e);
        } finally {
            unregister(socket, service);
        }
    }

    private void answer(PeerConnection connection, Object presentedCertificate, PeerService service)
            throws IOException {
        Frame request = connection.read(new PeerConnection.ProgressListener() {
            private long reportedNs = System.nanoTime();

            @Override
            public void onProgress() throws IOException {
                if (System.nanoTime() - reportedNs >= PROGRESS_INTERVAL_NS) {
                    reportedNs = System.nanoTime();
                    service.onProgress(connection.getPeerId());
                    connection.write(FrameType.PROGRESS, new byte[0]);
                }
            }
        });
        Frame reply;
        try {
            reply = new Frame(FrameType.REPLY, service.handle(connection.getPeerId(), request));
        } catch (IOException | RuntimeException e) {
            reply = new Frame(FrameType.REFUSAL, e.toString().getBytes(UTF_8));
        }
        if (!presentedCertificate.equals(certificate.get())) {
            connection.write(FrameType.RENEW, new byte[0]);
        }
        connection.write(reply.type(), reply.body());
    }

    /** A peer has one connection, so a new one replaces any that a partition left half open. */
    private synchronized void register(String peerId, Socket socket) {
        handshakingSockets.remove(socket);
        peerIdsBySocket.put(socket, peerId);
        Socket previous = socketsByPeerId.put(peerId, socket);
        if (previous != null) {
            PeerConnection.abort(previous);
        }
    }

    /** Reports only the end of a peer's last connection: a replaced one's request may still append, and record a contact. */
    private synchronized void unregister(Socket socket, PeerService service) {
        handshakingSockets.remove(socket);
        String peerId = peerIdsBySocket.remove(socket);
        if (peerId != null) {
            socketsByPeerId.remove(peerId, socket);
            if (!peerIdsBySocket.containsValue(peerId)) {
                service.onDisconnected(peerId);
            }
        }
    }
}
