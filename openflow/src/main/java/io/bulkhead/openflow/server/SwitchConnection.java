package io.bulkhead.openflow.server;

import static java.util.Objects.requireNonNull;

import com.google.common.base.Throwables;
import io.bulkhead.openflow.session.SwitchChannel;
import io.bulkhead.openflow.session.SwitchDriver;
import io.bulkhead.openflow.session.SwitchSession;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.handler.ssl.SslHandler;
import io.netty.handler.ssl.SslHandshakeCompletionEvent;
import io.netty.util.AttributeKey;
import java.security.cert.X509Certificate;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Predicate;
import javax.net.ssl.SSLPeerUnverifiedException;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Passes batches of messages between one channel's event loop and the driver's thread. */
@SuppressWarnings("FutureReturnValueIgnored") // A failed write closes the channel, which ends the session.
final class SwitchConnection extends SimpleChannelInboundHandler<MessageDecoder.Batch> implements SwitchChannel {
    private static final Logger LOGGER = LoggerFactory.getLogger(SwitchConnection.class);

    /** Set once the switch is authenticated. */
    static final AttributeKey<Instant> CERTIFICATE_EXPIRY =
            AttributeKey.valueOf(SwitchConnection.class, "certificateExpiry");

    /** Reading pauses while this many batches wait for the driver's thread. */
    private static final int MAX_QUEUED_BATCH_COUNT = 64;

    /** A switch that leaves this much unread is disconnected, and resynchronized when it returns. */
    private static final long MAX_UNSENT_BYTES = 256L << 20;

    // Not lambdas, whose allocation is a call into the JVM without the optimizing compiler.
    private record WriteTask(SwitchConnection connection, List<byte[]> messages) implements Runnable {
        @Override
        public void run() {
            connection.writeMessages(messages);
        }
    }

    private record DeliveryTask(SwitchConnection connection, List<byte[]> messages) implements Runnable {
        @Override
        public void run() {
            connection.deliverMessages(messages);
        }
    }

    private final Channel channel;
    private final Predicate<X509Certificate> isSwitchCertificate;
    private final SwitchDriver driver;
    private final Executor driverExecutor;
    private final AtomicInteger queuedBatchCount = new AtomicInteger();

    // Only the event loop uses these fields.
    private List<byte[]> batch = new ArrayList<>();
    private boolean isAuthenticated;
    private String closeReason = "the connection was closed";

    /** Only the driver's thread uses this field. */
    private @Nullable SwitchSession session;

    SwitchConnection(
            Channel channel,
            Predicate<X509Certificate> isSwitchCertificate,
            SwitchDriver driver,
            Executor driverExecutor) {
        this.channel = channel;
        this.isSwitchCertificate = isSwitchCertificate;
        this.driver = driver;
        this.driverExecutor = driverExecutor;
    }

    @Override
    public void send(List<byte[]> messages) {
        channel.eventLoop().execute(new WriteTask(this, messages));
    }

    @Override
    public void close() {
        channel.close();
    }

    @Override
    public void userEventTriggered(ChannelHandlerContext context, Object event) throws SSLPeerUnverifiedException {
        if (event instanceof SslHandshakeCompletionEvent handshake && handshake.isSuccess() && !isAuthenticated) {
            SslHandler sslHandler = context.pipeline().get(SslHandler.class);
            X509Certificate certificate =
                    (X509Certificate) sslHandler.engine().getSession().getPeerCertificates()[0];
            if (!isSwitchCertificate.test(certificate)) {
                throw new SSLPeerUnverifiedException(
                        certificate.getSubjectX500Principal() + " is not a switch of this domain");
            }
            isAuthenticated = true;
            channel.attr(CERTIFICATE_EXPIRY).set(certificate.getNotAfter().toInstant());
            driverExecutor.execute(() -> session = driver.openSession(this));
        }
    }

    @Override
    protected void channelRead0(ChannelHandlerContext context, MessageDecoder.Batch decoded) {
        if (isAuthenticated) {
            batch.addAll(decoded.messages());
        }
    }

    @Override
    public void channelReadComplete(ChannelHandlerContext context) {
        if (batch.isEmpty()) {
            return;
        }
        List<byte[]> messages = batch;
        batch = new ArrayList<>();
        if (queuedBatchCount.incrementAndGet() == MAX_QUEUED_BATCH_COUNT) {
            updateAutoRead();
        }
        driverExecutor.execute(new DeliveryTask(this, messages));
    }

    @Override
    public void channelInactive(ChannelHandlerContext context) {
        String reason = closeReason;
        if (isAuthenticated) {
            driverExecutor.execute(() -> requireNonNull(session).close(reason));
        }
    }

    @Override
    public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
        if (channel.isOpen()) {
            closeReason = String.valueOf(Throwables.getRootCause(cause).getMessage());
            if (!isAuthenticated) {
                LOGGER.warn("Rejected the OpenFlow connection from {}: {}", this, closeReason);
            }
            channel.close();
        }
    }

    @Override
    public String toString() {
        return String.valueOf(channel.remoteAddress());
    }

    private void deliverMessages(List<byte[]> messages) {
        if (queuedBatchCount.getAndDecrement() == MAX_QUEUED_BATCH_COUNT) {
            channel.eventLoop().execute(this::updateAutoRead);
        }
        for (byte[] message : messages) {
            requireNonNull(session).onMessage(message);
        }
    }

    private void updateAutoRead() {
        channel.config().setAutoRead(queuedBatchCount.get() < MAX_QUEUED_BATCH_COUNT);
    }

    /** One buffer for the batch makes full TLS records and one system call. */
    private void writeMessages(List<byte[]> messages) {
        if (channel.isActive() && channel.bytesBeforeWritable() > MAX_UNSENT_BYTES) {
            closeReason = "more than " + MAX_UNSENT_BYTES + " bytes are unsent";
            channel.close();
            return;
        }
        int length = 0;
        for (int index = 0; index < messages.size(); index++) {
            length += messages.get(index).length;
        }
        byte[] bytes = new byte[length];
        for (int index = 0, offset = 0; index < messages.size(); index++) {
            byte[] message = messages.get(index);
            System.arraycopy(message, 0, bytes, offset, message.length);
            offset += message.length;
        }
        channel.writeAndFlush(channel.alloc().ioBuffer(length).writeBytes(bytes), channel.voidPromise());
    }
}
