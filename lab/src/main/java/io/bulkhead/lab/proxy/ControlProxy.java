package io.bulkhead.lab.proxy;

import com.google.common.collect.Sets;
import io.netty.bootstrap.ServerBootstrap;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelFutureListener;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.epoll.EpollIoHandler;
import io.netty.channel.epoll.EpollServerSocketChannel;
import io.netty.channel.epoll.EpollSocketChannel;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.TimeUnit;

/**
 * Relays TCP connections with an optional delay, and suspends those of isolated processes.
 *
 * <p>While a process is isolated, no byte, connection attempt or close reaches it or leaves it, and no peer gets an
 * error. Afterwards the held bytes arrive, as TCP's retransmissions would after a real partition. Any thread may call
 * the methods; all state belongs to one event loop.
 */
public final class ControlProxy implements AutoCloseable {
    /** Bounds the memory of one direction of a connection. At a one-way delay of 5 ms it allows 200 MB/s. */
    private static final int WINDOW_BYTES = 1 << 20;

    /** Epoll, because NIO rounds each delay up to a whole millisecond. */
    private final EventLoopGroup eventLoop = new MultiThreadIoEventLoopGroup(1, EpollIoHandler.newFactory());

    private final Set<String> isolatedKeys = new HashSet<>();
    private final Set<Relay> suspendedRelays = new HashSet<>();

    /** The buffers whose writes are delayed or suspended. */
    private final Set<ByteBuf> heldBuffers = Sets.newIdentityHashSet();

    private final ByteBufAllocator allocator;

    public ControlProxy() {
        this(ByteBufAllocator.DEFAULT);
    }

    ControlProxy(ByteBufAllocator allocator) {
        this.allocator = allocator;
    }

    /** Relays {@code listenAddress} to {@code target} while none of {@code isolationKeys} is isolated. */
    public void addRoute(
            InetSocketAddress listenAddress, InetSocketAddress target, Set<String> isolationKeys, int oneWayDelayUs)
            throws IOException {
        ChannelFuture binding = new ServerBootstrap()
                .group(eventLoop)
                .channel(EpollServerSocketChannel.class)
                .childHandler(new ChannelInitializer<>() {
                    @Override
                    protected void initChannel(Channel client) {
                        new Relay(isolationKeys, oneWayDelayUs).start(client, target);
                    }
                })
                .bind(listenAddress)
                .awaitUninterruptibly();
        if (!binding.isSuccess()) {
            throw new IOException("cannot listen on " + listenAddress, binding.cause());
        }
    }

    public void isolate(Collection<String> isolationKeys) {
        eventLoop.submit(() -> isolatedKeys.addAll(isolationKeys)).syncUninterruptibly();
    }

    public void reconnect(Collection<String> isolationKeys) {
        eventLoop
                .submit(() -> {
                    isolatedKeys.removeAll(isolationKeys);
                    List<Relay> relays = new ArrayList<>(suspendedRelays);
                    suspendedRelays.clear();
                    relays.forEach(Relay::runPendingSteps);
                })
                .syncUninterruptibly();
    }

    @Override
    public void close() {
        eventLoop.shutdownGracefully(0, 5, TimeUnit.SECONDS).syncUninterruptibly();
        heldBuffers.forEach(ByteBuf::release);
        heldBuffers.clear();
    }

    /** One proxied connection. Whatever a side could observe is a step, and isolation holds the steps back. */
    @SuppressWarnings("FutureReturnValueIgnored") // A failed write or close ends in channelInactive.
    private final class Relay {
        private final Set<String> isolationKeys;
        private final int oneWayDelayUs;
        private final Queue<Runnable> pendingSteps = new ArrayDeque<>();
        private boolean isConnecting;

        Relay(Set<String> isolationKeys, int oneWayDelayUs) {
            this.isolationKeys = isolationKeys;
            this.oneWayDelayUs = oneWayDelayUs;
        }

        void start(Channel client, InetSocketAddress target) {
            Channel server = new EpollSocketChannel();
            server.config().setAllocator(allocator);
            client.config().setAllocator(allocator);
            server.pipeline().addLast(new Forwarder(client));
            client.pipeline().addLast(new Forwarder(server));
            eventLoop.register(server);
            schedule(() -> {
                isConnecting = true;
                server.connect(target).addListener(result -> {
                    isConnecting = false;
                    if (!result.isSuccess()) {
                        schedule(client::close);
                    }
                    runPendingSteps();
                });
            });
        }

        /** Tasks with equal delays run in order. */
        void schedule(Runnable step) {
            Runnable arrival = () -> {
                pendingSteps.add(step);
                runPendingSteps();
            };
            if (oneWayDelayUs == 0) {
                arrival.run();
            } else {
                eventLoop.schedule(arrival, oneWayDelayUs, TimeUnit.MICROSECONDS);
            }
        }

        void runPendingSteps() {
            if (!Collections.disjoint(isolatedKeys, isolationKeys)) {
                suspendedRelays.add(this);
                return;
            }
            while (!isConnecting && !pendingSteps.isEmpty()) {
                pendingSteps.remove().run();
            }
        }

        private final class Forwarder extends ChannelInboundHandlerAdapter {
            private final Channel peer;
            private long unwrittenByteCount;

            Forwarder(Channel peer) {
                this.peer = peer;
            }

            @Override
            public void channelRead(ChannelHandlerContext context, Object message) {
                ByteBuf buffer = (ByteBuf) message;
                int byteCount = buffer.readableBytes();
                heldBuffers.add(buffer);
                addUnwrittenBytes(context.channel(), byteCount);
                schedule(() -> {
                    heldBuffers.remove(buffer);
                    peer.writeAndFlush(buffer).addListener(result -> addUnwrittenBytes(context.channel(), -byteCount));
                });
            }

            @Override
            public void channelInactive(ChannelHandlerContext context) {
                schedule(() -> peer.writeAndFlush(Unpooled.EMPTY_BUFFER).addListener(ChannelFutureListener.CLOSE));
            }

            @Override
            public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
                context.close();
            }

            private void addUnwrittenBytes(Channel source, int byteCount) {
                unwrittenByteCount += byteCount;
                source.config().setAutoRead(unwrittenByteCount < WINDOW_BYTES);
            }
        }
    }
}
