package io.bulkhead.transport;

import com.google.protobuf.MessageLite;
import io.netty.bootstrap.ServerBootstrap;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.group.ChannelGroup;
import io.netty.channel.group.DefaultChannelGroup;
import io.netty.channel.socket.nio.NioServerSocketChannel;
import io.netty.handler.ssl.SslContext;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashMap;
import java.util.Map;

/** Accepts the connections of a {@link MessageProtocol}. Start one with {@link Transport#listen}. */
public final class MessageServer implements AutoCloseable {
    /** More than one, so that a restarted peer need not wait for its dead connection to time out. */
    private static final int MAX_CONNECTIONS_PER_IDENTITY = 2;

    private final ChannelGroup channels;
    private final PeerLimits limits;
    private final Map<String, RateLimiter> rateLimiters = new HashMap<>();
    private final Map<Identity, Deque<MessageChannel<?, ?>>> connections = new HashMap<>();
    private final int port;

    <I extends MessageLite, O extends MessageLite> MessageServer(
            EventLoopGroup group, SslContext context, Address address, MessageProtocol<I, O> protocol)
            throws IOException {
        channels = new DefaultChannelGroup(group.next(), true);
        limits = protocol.limits();
        ChannelFuture binding = new ServerBootstrap()
                .group(group)
                .channel(NioServerSocketChannel.class)
                .childHandler(new ChannelInitializer<>() {
                    @Override
                    protected void initChannel(Channel channel) {
                        channels.add(channel);
                        MessageChannel.install(channel, context, protocol, MessageServer.this::admit);
                    }
                })
                .bind(address.toSocketAddress())
                .awaitUninterruptibly();
        if (!binding.isSuccess()) {
            throw new IOException("cannot listen on " + address + ": " + binding.cause(), binding.cause());
        }
        channels.add(binding.channel());
        port = ((InetSocketAddress) binding.channel().localAddress()).getPort();
    }

    public int getPort() {
        return port;
    }

    @Override
    public void close() {
        channels.close().awaitUninterruptibly();
    }

    private synchronized RateLimiter admit(Identity peer, MessageChannel<?, ?> connection) {
        Deque<MessageChannel<?, ?>> open = connections.computeIfAbsent(peer, unused -> new ArrayDeque<>());
        open.removeIf(earlier -> !earlier.getChannel().isActive());
        open.add(connection);
        if (open.size() > MAX_CONNECTIONS_PER_IDENTITY) {
            open.remove().close("it has " + MAX_CONNECTIONS_PER_IDENTITY + " newer connections");
        }
        return rateLimiters.computeIfAbsent(peer.getPeerName(), unused -> new RateLimiter(limits));
    }
}
