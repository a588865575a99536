package io.bulkhead.transport;

import com.google.protobuf.Message;
import com.google.protobuf.MessageLite;
import io.bulkhead.protocol.ControlLink;
import io.netty.bootstrap.ServerBootstrap;
import io.netty.channel.Channel;
import io.netty.channel.ChannelOption;
import io.netty.channel.EventLoop;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.group.ChannelGroup;
import io.netty.channel.group.DefaultChannelGroup;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslHandler;
import io.netty.util.concurrent.DefaultThreadFactory;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Executor;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.function.UnaryOperator;

/** The I/O threads of a process, and the message servers and clients that run on them. */
public final class Transport implements AutoCloseable {
    private static final long RENEWAL_CHECK_INTERVAL_MS = 500;

    private final Credentials credentials;
    private final UnaryOperator<Address> peerAddresses;
    private final EventLoopGroup group;
    private final ChannelGroup messageChannels;
    /** Does the servers' public-key operations, so that a flood of handshakes delays no open connection. */
    private final ExecutorService handshakeExecutor =
            Executors.newFixedThreadPool(2, new DefaultThreadFactory("handshake", true));

    public Transport(Credentials credentials, int ioThreadCount) {
        this(credentials, ioThreadCount, "io", UnaryOperator.identity());
    }

    /** {@code peerAddresses} maps the address that {@link #connect} was given to the peer's present one, at each attempt. */
    public Transport(
            Credentials credentials, int ioThreadCount, String threadName, UnaryOperator<Address> peerAddresses) {
        this.peerAddresses = peerAddresses;
        this.credentials = credentials;
        this.group = new MultiThreadIoEventLoopGroup(
                ioThreadCount, new DefaultThreadFactory(threadName, true), Sockets.PLATFORM.ioHandlerFactory());
        messageChannels = new DefaultChannelGroup(group.next());
        repeat(RENEWAL_CHECK_INTERVAL_MS, this::renewSessions);
    }

    /** Returns a bootstrap with which the server of another protocol shares the I/O threads. */
    public ServerBootstrap createServerBootstrap() {
        return new ServerBootstrap()
                .group(group)
                .channel(Sockets.PLATFORM.serverChannelClass())
                .childOption(ChannelOption.ALLOCATOR, RecyclingAllocator.INSTANCE);
    }

    public <I extends Message, O extends MessageLite> MessageServer listen(
            Address address, MessageProtocol<I, O> protocol) throws IOException {
        SslContext context = credentials.createServerContext(protocol.isAllowed());
        return new MessageServer(
                group,
                channel -> addChannel(channel, opened -> context.newHandler(opened.alloc(), handshakeExecutor)),
                address,
                protocol);
    }

    /** Returns at once, and connects again whenever the connection fails. */
    public <I extends Message, O extends MessageLite> MessageClient connect(
            Address address, MessageProtocol<I, O> protocol) throws IOException {
        SslContext context = credentials.createMessageClientContext(protocol.isAllowed());
        return new MessageClient(
                group.next(),
                channel -> addChannel(channel, opened -> context.newHandler(opened.alloc())),
                () -> peerAddresses.apply(address),
                protocol);
    }

    /** Returns the open connections of all servers and clients whose peers match {@code isPeer}. Thread-safe. */
    public List<ControlLink> listLinks(Predicate<Identity> isPeer) {
        List<ControlLink> links = new ArrayList<>();
        for (Channel channel : messageChannels) {
            MessageChannel<?, ?> link = channel.pipeline().get(MessageChannel.class);
            if (link != null && link.isOpenTo(isPeer)) {
                links.add(link);
            }
        }
        return links;
    }

    /** Returns an executor that runs its tasks in order on one I/O thread, and drops them after {@link #close}. */
    public Executor createExecutor() {
        EventLoop loop = group.next();
        return task -> {
            try {
                loop.execute(task);
            } catch (RejectedExecutionException e) {
                // The connections that the task would use are closed.
            }
        };
    }

    /** Runs {@code task} on an I/O thread, with a delay of {@code intervalMs} between runs, until {@link #close}. */
    public void repeat(long intervalMs, Runnable task) {
        Future<?> unused = group.scheduleWithFixedDelay(task, intervalMs, intervalMs, TimeUnit.MILLISECONDS);
    }

    /** Runs {@code task} on an I/O thread after {@code delayNs}, unless {@link #close} comes first. */
    public void schedule(long delayNs, Runnable task) {
        if (!group.isShuttingDown()) {
            Future<?> unused = group.schedule(task, delayNs, TimeUnit.NANOSECONDS);
        }
    }

    /** Closes every server, client and connection. */
    @Override
    public void close() {
        group.shutdownGracefully(0, 1, TimeUnit.SECONDS).awaitUninterruptibly();
        handshakeExecutor.shutdownNow();
    }

    private TlsRenewal addChannel(Channel channel, Function<Channel, SslHandler> tlsFactory) {
        messageChannels.add(channel);
        return new TlsRenewal(channel, credentials, tlsFactory);
    }

    private void renewSessions() {
        for (Channel channel : messageChannels) {
            TlsRenewal renewal = channel.pipeline().get(TlsRenewal.class);
            if (renewal != null && renewal.isOutdated()) {
                channel.eventLoop().execute(renewal::startRenewal);
            }
        }
    }
}
