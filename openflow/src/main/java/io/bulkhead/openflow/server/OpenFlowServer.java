package io.bulkhead.openflow.server;

import static com.google.common.base.Preconditions.checkArgument;

import io.bulkhead.openflow.session.SwitchDriver;
import io.netty.bootstrap.ServerBootstrap;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.ChannelOption;
import io.netty.channel.EventLoop;
import io.netty.channel.group.ChannelGroup;
import io.netty.channel.group.DefaultChannelGroup;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslHandler;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.security.cert.X509Certificate;
import java.time.Instant;
import java.util.Comparator;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.function.Predicate;
import java.util.function.Supplier;

/** Connects switches to a {@link SwitchDriver} over mutual TLS, and ticks the driver. Every replica runs one. */
public final class OpenFlowServer implements AutoCloseable {
    /** All the switches of a domain connect at once, possibly to a machine with few cores. */
    private static final long HANDSHAKE_TIMEOUT_MS = 60_000;

    /**
     * How peers are authenticated.
     *
     * @param sslContext called for each connection, so that certificates can be rotated
     * @param isSwitchCertificate tells whether a certificate, whose chain is valid, is of one of this domain's switches
     */
    public record Tls(Supplier<SslContext> sslContext, Predicate<X509Certificate> isSwitchCertificate) {}

    private final SwitchDriver driver;
    private final Executor driverExecutor;
    private final ChannelGroup channels;
    private final Channel serverChannel;

    private OpenFlowServer(SwitchDriver driver, Executor driverExecutor, ChannelGroup channels, Channel serverChannel) {
        this.driver = driver;
        this.driverExecutor = driverExecutor;
        this.channels = channels;
        this.serverChannel = serverChannel;
    }

    /**
     * Listens on {@code address}.
     *
     * @param bootstrap has its event loop group and channel type set; the group does TLS and framing
     * @param driverExecutor runs tasks in order on the driver's thread
     */
    public static OpenFlowServer start(
            ServerBootstrap bootstrap, InetSocketAddress address, Tls tls, SwitchDriver driver, Executor driverExecutor)
            throws IOException {
        checkArgument(tls.sslContext().get().isServer(), "sslContext is a client context");
        Map<EventLoop, Handoff> handoffs = new ConcurrentHashMap<>();
        ChannelGroup channels =
                new DefaultChannelGroup(bootstrap.config().group().next(), true);
        ChannelFuture binding = bootstrap
                .clone()
                .option(ChannelOption.SO_REUSEADDR, true)
                .childOption(ChannelOption.TCP_NODELAY, true)
                .childHandler(new ChannelInitializer<>() {
                    @Override
                    protected void initChannel(Channel channel) {
                        channels.add(channel);
                        Handoff handoff = handoffs.computeIfAbsent(
                                channel.eventLoop(), loop -> new Handoff(loop, driverExecutor));
                        channel.pipeline()
                                .addLast(createSslHandler(tls.sslContext().get(), channel))
                                .addLast(new MessageDecoder())
                                .addLast(new SwitchConnection(channel, tls.isSwitchCertificate(), driver, handoff));
                    }
                })
                .bind(address)
                .awaitUninterruptibly();
        if (!binding.isSuccess()) {
            throw new IOException(
                    "cannot listen for switches on " + address + ": "
                            + binding.cause().getMessage(),
                    binding.cause());
        }
        channels.add(binding.channel());
        OpenFlowServer server = new OpenFlowServer(driver, driverExecutor, channels, binding.channel());
        server.scheduleTick();
        return server;
    }

    public InetSocketAddress getAddress() {
        return (InetSocketAddress) serverChannel.localAddress();
    }

    /** Returns when the first certificate of the connected switches expires. Any thread may call it. */
    public Optional<Instant> findCertificateExpiry() {
        return channels.stream()
                .map(channel ->
                        channel.attr(SwitchConnection.CERTIFICATE_EXPIRY).get())
                .filter(Objects::nonNull)
                .min(Comparator.naturalOrder());
    }

    /** Closes every connection. The switches keep their rules. */
    @Override
    public void close() {
        channels.close().awaitUninterruptibly();
    }

    private static SslHandler createSslHandler(SslContext sslContext, Channel channel) {
        SslHandler handler = sslContext.newHandler(channel.alloc());
        handler.engine().setNeedClientAuth(true);
        handler.setHandshakeTimeoutMillis(HANDSHAKE_TIMEOUT_MS);
        return handler;
    }

    /** A tick passes through the same two threads as a switch's reply, so it is late whenever replies are. */
    @SuppressWarnings("FutureReturnValueIgnored") // Closing the server channel ends the ticks.
    private void scheduleTick() {
        if (serverChannel.isOpen()) {
            serverChannel
                    .eventLoop()
                    .schedule(
                            () -> driverExecutor.execute(this::runTick),
                            SwitchDriver.TICK_INTERVAL_MS,
                            TimeUnit.MILLISECONDS);
        }
    }

    private void runTick() {
        scheduleTick();
        driver.tick();
    }
}
