package io.bulkhead.softswitch.host;

import io.bulkhead.transport.Address;
import io.netty.bootstrap.Bootstrap;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.ChannelOption;
import io.netty.channel.EventLoop;
import io.netty.channel.WriteBufferWaterMark;
import io.netty.channel.socket.nio.NioChannelOption;
import io.netty.channel.socket.nio.NioSocketChannel;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslHandler;
import io.netty.util.concurrent.Future;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.concurrent.TimeUnit;
import jdk.net.ExtendedSocketOptions;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import org.slf4j.event.Level;

/**
 * Connects the switches of one domain to one of its controllers. While the controller is unreachable, one switch at a
 * time retries, so that an outage costs ten attempts a second rather than ten for each switch.
 */
final class ControllerDialer {
    static final long RETRY_DELAY_MS = 100;

    private static final Logger LOG = LoggerFactory.getLogger(ControllerDialer.class);
    private static final int MAX_ATTEMPT_COUNT = 8;
    private static final int CONNECT_TIMEOUT_MS = 2_000;
    private static final long HANDSHAKE_TIMEOUT_MS = 30_000;

    private final EventLoop eventLoop;
    private final Address address;
    private final SslContext sslContext;
    private final Bootstrap bootstrap;
    private final Queue<ControllerConnection> waiting = new ArrayDeque<>();
    private int attemptCount;
    private boolean isReachable;
    private boolean hasReportedFailure;

    ControllerDialer(EventLoop eventLoop, Address address, SslContext sslContext) {
        this.eventLoop = eventLoop;
        this.address = address;
        this.sslContext = sslContext;
        // The kernel answers keep-alives for a paused controller, so they detect only a lost machine.
        bootstrap = new Bootstrap()
                .group(eventLoop)
                .channel(NioSocketChannel.class)
                .option(ChannelOption.CONNECT_TIMEOUT_MILLIS, CONNECT_TIMEOUT_MS)
                .option(ChannelOption.TCP_NODELAY, true)
                .option(ChannelOption.SO_KEEPALIVE, true)
                .option(NioChannelOption.of(ExtendedSocketOptions.TCP_KEEPIDLE), 10)
                .option(NioChannelOption.of(ExtendedSocketOptions.TCP_KEEPINTERVAL), 1)
                .option(NioChannelOption.of(ExtendedSocketOptions.TCP_KEEPCOUNT), 10)
                .option(ChannelOption.WRITE_BUFFER_WATER_MARK, new WriteBufferWaterMark(1 << 20, 4 << 20));
    }

    /** Retries until {@link ControllerConnection#attachChannel} can be called. */
    void dial(ControllerConnection connection) {
        waiting.add(connection);
        startAttempts();
    }

    private void startAttempts() {
        while (!waiting.isEmpty()
                && attemptCount < (isReachable ? MAX_ATTEMPT_COUNT : 1)
                && !eventLoop.isShuttingDown()) {
            attemptCount++;
            ControllerConnection connection = waiting.remove();
            ChannelFuture attempt = bootstrap.handler(new FailureLogger()).connect(address.host(), address.port());
            attempt.addListener(result -> startHandshake(connection, attempt));
        }
    }

    private void startHandshake(ControllerConnection connection, ChannelFuture attempt) {
        if (!attempt.isSuccess()) {
            retryLater(connection, attempt);
            return;
        }
        SslHandler tls = sslContext.newHandler(attempt.channel().alloc());
        tls.setHandshakeTimeoutMillis(HANDSHAKE_TIMEOUT_MS);
        tls.handshakeFuture().addListener(handshake -> {
            if (!handshake.isSuccess()) {
                retryLater(connection, handshake);
                return;
            }
            isReachable = true;
            attemptCount--;
            connection.attachChannel(attempt.channel());
            startAttempts();
        });
        attempt.channel().pipeline().addFirst(tls);
    }

    private void retryLater(ControllerConnection connection, Future<?> failure) {
        if (eventLoop.isShuttingDown()) {
            return;
        }
        if (isReachable || !hasReportedFailure) {
            LOG.info("The controller at {} is unreachable: {}", address, String.valueOf(failure.cause()));
        }
        hasReportedFailure = true;
        isReachable = false;
        waiting.add(connection);
        runAfterRetryDelay(() -> {
            attemptCount--;
            startAttempts();
        });
    }

    @SuppressWarnings("FutureReturnValueIgnored") // The tasks only queue attempts, and are never cancelled.
    void runAfterRetryDelay(Runnable task) {
        if (!eventLoop.isShuttingDown()) {
            eventLoop.schedule(task, RETRY_DELAY_MS, TimeUnit.MILLISECONDS);
        }
    }

    /** The last handler of every connection. */
    private final class FailureLogger extends ChannelInboundHandlerAdapter {
        @Override
        @SuppressWarnings("FutureReturnValueIgnored") // A failed close needs no handling.
        public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
            boolean isRoutine = cause instanceof IOException || cause.getCause() instanceof IOException;
            LOG.atLevel(isRoutine ? Level.DEBUG : Level.WARN)
                    .setCause(cause)
                    .log("Closing a connection to {}", address);
            context.close();
        }
    }
}
