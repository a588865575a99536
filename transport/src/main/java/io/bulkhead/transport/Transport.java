package io.bulkhead.transport;

import com.google.protobuf.Message;
import com.google.protobuf.MessageLite;
import io.netty.bootstrap.ServerBootstrap;
import io.netty.channel.ChannelOption;
import io.netty.channel.EventLoop;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.handler.ssl.SslContext;
import io.netty.util.concurrent.DefaultThreadFactory;
import java.io.IOException;
import java.util.concurrent.Executor;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.TimeUnit;

/** The I/O threads of a process, and the message servers and clients that run on them. */
public final class Transport implements AutoCloseable {
    private final Credentials credentials;
    private final EventLoopGroup group;
    /** Does the servers' public-key operations, so that a flood of handshakes delays no open connection. */
    private final ExecutorService handshakeExecutor =
            Executors.newFixedThreadPool(2, new DefaultThreadFactory("handshake", true));

    public Transport(Credentials credentials, int ioThreadCount) {
        this(credentials, ioThreadCount, "io");
    }

    public Transport(Credentials credentials, int ioThreadCount, String threadName) {
        this.credentials = credentials;
        this.group = new MultiThreadIoEventLoopGroup(
                ioThreadCount, new DefaultThreadFactory(threadName, true), Sockets.PLATFORM.ioHandlerFactory());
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
                group, channel -> context.newHandler(channel.alloc(), handshakeExecutor), address, protocol);
    }

    /** Returns at once, and connects again whenever the connection fails. */
    public <I extends Message, O extends MessageLite> MessageClient connect(
            Address address, MessageProtocol<I, O> protocol) throws IOException {
        return new MessageClient(
                group.next(), credentials.createClientContext(protocol.isAllowed()), address, protocol);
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
}
