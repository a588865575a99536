package io.bulkhead.transport;

import com.google.protobuf.ByteString;
import io.netty.channel.Channel;
import io.netty.channel.ChannelDuplexHandler;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelPromise;
import io.netty.channel.PendingWriteQueue;
import io.netty.handler.ssl.SslHandler;
import java.nio.channels.ClosedChannelException;
import java.security.cert.X509Certificate;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Replaces a connection's TLS session once either side has a new certificate, so that revoking the previous one does not end
 * the connection. No message is lost or reordered. It runs on the channel's thread.
 *
 * <p>The client's last frame in a session is {@link #END}. The server answers with its own, and the client then starts a
 * full handshake on the same socket. So neither side receives bytes of the next session while it reads the previous one.
 */
@SuppressWarnings("FutureReturnValueIgnored") // A failed operation closes the channel, which its listener learns.
final class TlsRenewal extends ChannelDuplexHandler {
    private static final long HANDSHAKE_TIMEOUT_MS = 20_000;

    /** The bodies of two frames. No protobuf message is such a single byte. */
    private static final ByteString END = ByteString.copyFrom(new byte[] {1});

    private static final ByteString END_REQUEST = ByteString.copyFrom(new byte[] {2});

    private final Channel channel;
    private final Credentials credentials;
    private final Function<Channel, SslHandler> tlsFactory;
    private SslHandler tls;

    /** The session presents this certificate of the process, or a later one. */
    private volatile X509Certificate certificate;

    private boolean isReplacementQueued;

    /** A client's writes, from its {@link #END} until the server's. */
    private @Nullable PendingWriteQueue heldWrites;

    TlsRenewal(Channel channel, Credentials credentials, Function<Channel, SslHandler> tlsFactory) {
        this.channel = channel;
        this.credentials = credentials;
        this.tlsFactory = tlsFactory;
        certificate = credentials.getCertificate();
        tls = createHandler();
    }

    SslHandler getHandler() {
        return tls;
    }

    /** Thread-safe. */
    boolean isOutdated() {
        return !certificate.equals(credentials.getCertificate());
    }

    void startRenewal() {
        ChannelHandlerContext context = channel.pipeline().context(this);
        if (context == null || !isOutdated() || !isEstablished()) {
            return;
        }
        if (isClient()) {
            endClientSession(context);
        } else {
            sendFrame(context, END_REQUEST);
        }
    }

    @Override
    public void channelRead(ChannelHandlerContext context, Object frame) {
        boolean isEnd = END.equals(frame);
        if (!isEnd && !END_REQUEST.equals(frame)) {
            context.fireChannelRead(frame);
            return;
        }
        if (!isEnd && isClient() && isEstablished()) {
            endClientSession(context);
        } else if (isEnd && (isClient() ? heldWrites != null && !isReplacementQueued : isEstablished())) {
            isReplacementQueued = true;
            // Not from within the handler that it removes.
            channel.eventLoop().execute(() -> replaceSession(context));
        }
        // As a heartbeat, the frame counts toward the peer's rate limit.
        context.fireChannelRead(ByteString.EMPTY);
    }

    @Override
    public void write(ChannelHandlerContext context, Object message, ChannelPromise promise) {
        if (heldWrites == null) {
            context.write(message, promise);
        } else {
            heldWrites.add(message, promise);
        }
    }

    @Override
    public void channelInactive(ChannelHandlerContext context) {
        PendingWriteQueue writes = heldWrites;
        heldWrites = null;
        if (writes != null) {
            writes.removeAndFailAll(new ClosedChannelException());
        }
        context.fireChannelInactive();
    }

    private boolean isClient() {
        return channel.parent() == null;
    }

    private boolean isEstablished() {
        return channel.isActive() && tls.handshakeFuture().isSuccess() && heldWrites == null && !isReplacementQueued;
    }

    private void endClientSession(ChannelHandlerContext context) {
        sendFrame(context, END);
        heldWrites = channel.isActive() ? new PendingWriteQueue(context) : null;
    }

    private void replaceSession(ChannelHandlerContext context) {
        if (!isClient()) {
            sendFrame(context, END);
        }
        if (!channel.isActive()) {
            return;
        }
        SslHandler previous = tls;
        certificate = credentials.getCertificate();
        tls = createHandler();
        channel.pipeline().replace(previous, null, tls);
        isReplacementQueued = false;
        PendingWriteQueue writes = heldWrites;
        heldWrites = null;
        if (writes != null) {
            writes.removeAndWriteAll();
            context.flush();
        }
    }

    private SslHandler createHandler() {
        SslHandler handler = tlsFactory.apply(channel);
        handler.setHandshakeTimeoutMillis(HANDSHAKE_TIMEOUT_MS);
        handler.setCloseNotifyFlushTimeoutMillis(100);
        return handler;
    }

    private static void sendFrame(ChannelHandlerContext context, ByteString body) {
        context.writeAndFlush(
                context.alloc().ioBuffer().writeInt(body.size()).writeBytes(body.toByteArray()), context.voidPromise());
    }
}
