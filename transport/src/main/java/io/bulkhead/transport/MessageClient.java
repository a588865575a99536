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
import java.util.function.Supplier;

/** Keeps one connection to one peer open. Start one with {@link Transport#connect}. */
public final class MessageClient implements AutoCloseable {
    private static final int CONNECT_TIMEOUT_MS = 2_000;
    private static final long MIN_RETRY_DELAY_MS = 100;
    private static final long MAX_RETRY_DELAY_MS = 500;
    private static final long RETRY_DELAY_STEP_MS = 10;
    /** Each attempt costs both sides a handshake throughout an upgrade, and the peer's restart takes about this long. */
    private static final long OTHER_RELEASE_RETRY_DELAY_MS = 3_000;
    /** A connection that lasts this long was accepted: TLS 1.3 reports a rejection only after the handshake. */
    private static final long STABLE_CONNECTION_NS = TimeUnit.SECONDS.toNanos(3);

    private final EventLoop eventLoop;
    private final Supplier<Address> addressSupplier;
    private final ChannelGroup channels;
    private final Bootstrap bootstrap;
    private volatile boolean isClosed;
    private long retryDelayMs = MIN_RETRY_DELAY_MS;

    <I extends Message, O extends MessageLite> MessageClient(
            EventLoop eventLoop,
            Function<Channel, TlsRenewal> tlsFactory,
            Supplier<Address> addressSupplier,
            MessageProtocol<I, O> protocol) {
        this.eventLoop = eventLoop;
        this.addressSupplier = addressSupplier;
        this.channels = new DefaultChannelGroup(eventLoop, true);
        RateLimiter rateLimiter = new RateLimiter(protocol.limits());
        this.bootstrap = new Bootstrap()
                .group(eventLoop)
                .channel(Sockets.PLATFORM.channelClass())
                .option(ChannelOption.CONNECT_TIMEOUT_MILLIS, CONNECT_TIMEOUT_MS)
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
            Address address = addressSupplier.get();
            Channel channel = bootstrap.connect(address.host(), address.port()).channel();
            channel.closeFuture()
                    .addListener(closed -> scheduleRetry(startNs, channel.hasAttr(ProtocolVersion.MISMATCH)));
        }
    }

    private void scheduleRetry(long attemptStartNs, boolean isOtherRelease) {
        if (isClosed || eventLoop.isShuttingDown()) {
            return;
        }
        boolean wasStable = System.nanoTime() - attemptStartNs > STABLE_CONNECTION_NS;
        retryDelayMs =
                wasStable ? MIN_RETRY_DELAY_MS : Math.min(retryDelayMs + RETRY_DELAY_STEP_MS, MAX_RETRY_DELAY_MS);
        long delayMs = isOtherRelease ? OTHER_RELEASE_RETRY_DELAY_MS : wasStable ? 0 : retryDelayMs;
        Future<?> unused = eventLoop.schedule(this::connect, delayMs, TimeUnit.MILLISECONDS);
    }
}
