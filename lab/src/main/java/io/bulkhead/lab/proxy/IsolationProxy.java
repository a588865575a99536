package io.bulkhead.lab.proxy;

import io.netty.bootstrap.Bootstrap;
import io.netty.bootstrap.ServerBootstrap;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.ChannelOption;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.nio.NioIoHandler;
import io.netty.channel.socket.nio.NioServerSocketChannel;
import io.netty.channel.socket.nio.NioSocketChannel;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashSet;
import java.util.List;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.TimeUnit;

/**
 * Relays TCP connections, and suspends those of isolated processes.
 *
 * <p>While a process is isolated, no byte, connection attempt or close reaches it or leaves it, and no peer gets an
 * error. Afterwards the held bytes arrive, as TCP's retransmissions would after a real partition. Any thread may call
 * the methods; all state belongs to one event loop.
 */
public final class IsolationProxy implements AutoCloseable {
    private final EventLoopGroup eventLoop = new MultiThreadIoEventLoopGroup(1, NioIoHandler.newFactory());
    private final Set<String> isolatedProcesses = new HashSet<>();
    private final Set<Relay> suspendedRelays = new HashSet<>();

    /** Relays {@code listenAddress} to {@code target} while none of {@code processes} is isolated. */
    public void addRoute(InetSocketAddress listenAddress, InetSocketAddress target, Set<String> processes)
            throws IOException {
        ChannelFuture binding = new ServerBootstrap()
                .group(eventLoop)
                .channel(NioServerSocketChannel.class)
                .childOption(ChannelOption.AUTO_READ, false)
                .childHandler(new ChannelInitializer<>() {
                    @Override
                    protected void initChannel(Channel client) {
                        new Relay(processes).start(client, target);
                    }
                })
                .bind(listenAddress)
                .awaitUninterruptibly();
        if (!binding.isSuccess()) {
            throw new IOException("cannot listen on " + listenAddress, binding.cause());
        }
    }

    public void isolate(Collection<String> processes) {
        eventLoop.submit(() -> isolatedProcesses.addAll(processes)).syncUninterruptibly();
    }

    public void reconnect(Collection<String> processes) {
        eventLoop
                .submit(() -> {
                    isolatedProcesses.removeAll(processes);
                    List<Relay> relays = new ArrayList<>(suspendedRelays);
                    suspendedRelays.clear();
                    relays.forEach(Relay::runPendingSteps);
                })
                .syncUninterruptibly();
    }

    @Override
    public void close() {
        eventLoop.shutdownGracefully(0, 5, TimeUnit.SECONDS).syncUninterruptibly();
    }

    /** One proxied connection. Whatever a side could observe is a step, and isolation delays the steps. */
    @SuppressWarnings("FutureReturnValueIgnored") // A failed write or close ends in channelInactive.
    private final class Relay {
        private final Set<String> processes;
        private final Queue<Runnable> pendingSteps = new ArrayDeque<>();

        Relay(Set<String> processes) {
            this.processes = processes;
        }

        void start(Channel client, InetSocketAddress target) {
            schedule(() -> {
                ChannelFuture connection = new Bootstrap()
                        .group(eventLoop)
                        .channel(NioSocketChannel.class)
                        .option(ChannelOption.AUTO_READ, false)
                        .handler(new Forwarder(client))
                        .connect(target);
                connection.addListener(result -> {
                    if (result.isSuccess()) {
                        client.pipeline().addLast(new Forwarder(connection.channel()));
                        client.read();
                        connection.channel().read();
                    } else {
                        schedule(client::close);
                    }
                });
            });
        }

        void schedule(Runnable step) {
            pendingSteps.add(step);
            runPendingSteps();
        }

        void runPendingSteps() {
            if (processes.stream().anyMatch(isolatedProcesses::contains)) {
                suspendedRelays.add(this);
                return;
            }
            for (Runnable step = pendingSteps.poll(); step != null; step = pendingSteps.poll()) {
                step.run();
            }
        }

        /** Reads again only after the last read has been written, which bounds the memory and orders the close. */
        private final class Forwarder extends ChannelInboundHandlerAdapter {
            private final Channel peer;

            Forwarder(Channel peer) {
                this.peer = peer;
            }

            @Override
            public void channelRead(ChannelHandlerContext context, Object message) {
                schedule(() -> peer.writeAndFlush(message).addListener(result -> context.read()));
            }

            @Override
            public void channelInactive(ChannelHandlerContext context) {
                schedule(peer::close);
            }

            @Override
            public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
                context.close();
            }
        }
    }
}
