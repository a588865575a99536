package io.bulkhead.transport;

import com.google.protobuf.Message;
import com.google.protobuf.MessageLite;
import io.netty.bootstrap.Bootstrap;
import io.netty.channel.Channel;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.ChannelOption;
import io.netty.channel.EventLoop;
import io.netty.channel.group.ChannelGroup;
import io.netty.channel.group.DefaultChannelGroup;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;

/** Keeps one connection to one address open. Start one with {@link Transport#connect}. */
public final class MessageClient implements AutoCloseable {
    private static final int CONNECT_TIMEOUT_MS = 2_000;
    private static final long MIN_RETRY_DELAY_MS = 100;
    private static final long MAX_RETRY_DELAY_MS = 500;
    private static final long RETRY_DELAY_STEP_MS = 10;
    /** A connection that lasts this long was accepted: TLS 1.3 reports a rejection only after the handshake. */
    private static final long STABLE_CONNECTION_NS = TimeUnit.SECONDS.toNanos(3);

    private final EventLoop eventLoop;
    private final ChannelGroup channels;
    private final Bootstrap bootstrap;
    private volatile boolean isClosed;
    private long retryDelayMs = MIN_RETRY_DELAY_MS;

    <I extends Message, O extends MessageLite> MessageClient(
            EventLoop eventLoop,
            Function<Channel, TlsRenewal> tlsFactory,
            Address address,
            MessageProtocol<I, O> protocol) {
        this.eventLoop = eventLoop;
        this.channels = new DefaultChannelGroup(eventLoop, true);
        RateLimiter rateLimiter = new RateLimiter(protocol.limits());
        this.bootstrap = new Bootstrap()
                .group(eventLoop)
                .channel(Sockets.PLATFORM.channelClass())
                .option(ChannelOption.CONNECT_TIMEOUT_MILLIS, CONNECT_TIMEOUT_MS)
                .remoteAddress(address.host(), address.port())
                .handler(new ChannelInitializer<>() {
                    @Override
                    protected void initChannel(Channel channel) {
                        channels.add(channel);
                        MessageChannel.install(
                                channel, tlsFactory.apply(channel), protocol, (peer, connection) -> rateLimiter);
                    }
                });
        eventLoop.execute(this::connect);
    }

    @Override
    public void close() {
        isClosed = true;
        channels.close().awaitUninterruptibly();
    }

    private void connect() {
        if (!isClosed) {
            long startNs = System.nanoTime();
            bootstrap.connect().channel().closeFuture().addListener(closed -> scheduleRetry(startNs));
        }
    }

    private void scheduleRetry(long attemptStartNs) {
        if (isClosed || eventLoop.isShuttingDown()) {
            return;
        }
        boolean wasStable = System.nanoTime() - attemptStartNs > STABLE_CONNECTION_NS;
        retryDelayMs =
                wasStable ? MIN_RETRY_DELAY_MS : Math.min(retryDelayMs + RETRY_DELAY_STEP_MS, MAX_RETRY_DELAY_MS);
        Future<?> unused = eventLoop.schedule(this::connect, wasStable ? 0 : retryDelayMs, TimeUnit.MILLISECONDS);
    }
}
