package io.bulkhead.transport;

import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.handler.ssl.SslHandler;
import io.netty.util.concurrent.Future;
import java.io.IOException;
import java.lang.ref.WeakReference;
import java.net.Socket;
import java.security.cert.X509Certificate;
import java.util.List;
import java.util.Map;
import java.util.WeakHashMap;
import javax.net.ssl.SSLEngine;
import javax.net.ssl.SSLException;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The peer certificate of each TLS session of a process. Ending a session at this level covers every protocol and
 * library alike: its owner sees a failed connection. Thread-safe.
 */
final class OpenSessions {
    private static final Logger LOG = LoggerFactory.getLogger(OpenSessions.class);

    private final Map<SSLEngine, X509Certificate> engines = new WeakHashMap<>();
    private final Map<Socket, X509Certificate> sockets = new WeakHashMap<>();

    /** A channel refers to its engine, so a strong reference would keep the entry for ever. */
    private final Map<SSLEngine, WeakReference<Channel>> channels = new WeakHashMap<>();

    /** A closed engine tells neither its channel nor the peer, so a revocation closes the channel too. */
    void addHandler(SslHandler handler) {
        Future<Channel> handshake = handler.handshakeFuture();
        var unused = handshake.addListener(done -> {
            if (done.isSuccess()) {
                synchronized (this) {
                    channels.put(handler.engine(), new WeakReference<>(handshake.getNow()));
                }
            }
        });
    }

    synchronized void addEngine(SSLEngine engine, X509Certificate peer) {
        engines.put(engine, peer);
    }

    synchronized void addSocket(Socket socket, X509Certificate peer) {
        sockets.put(socket, peer);
    }

    void closeRevoked(KeyMaterial material) {
        // Without this object's lock, which a handshake takes while it holds the engine's.
        selectRevoked(engines, material).forEach(this::closeEngine);
        selectRevoked(sockets, material).forEach(OpenSessions::closeSocket);
    }

    private synchronized <T> List<T> selectRevoked(Map<T, X509Certificate> sessions, KeyMaterial material) {
        return sessions.entrySet().stream()
                .filter(session -> material.isRevoked(session.getValue()))
                .map(Map.Entry::getKey)
                .toList();
    }

    private synchronized @Nullable Channel findChannel(SSLEngine engine) {
        WeakReference<Channel> channel = channels.get(engine);
        return channel == null ? null : channel.get();
    }

    private void closeEngine(SSLEngine engine) {
        engine.closeOutbound();
        try {
            engine.closeInbound();
        } catch (SSLException e) {
            LOG.debug("Closed a session before the peer's close_notify", e);
        }
        Channel channel = findChannel(engine);
        ChannelHandlerContext context =
                channel == null ? null : channel.pipeline().context(SslHandler.class);
        // A renewed connection has another engine.
        if (context != null && ((SslHandler) context.handler()).engine().equals(engine)) {
            var unused = context.close();
        }
    }

    private static void closeSocket(Socket socket) {
        try (socket) {
            // Otherwise close waits for a thread that is blocked in a write.
            socket.setSoLinger(true, 0);
        } catch (IOException e) {
            LOG.debug("The socket was already closed", e);
        }
    }
}
