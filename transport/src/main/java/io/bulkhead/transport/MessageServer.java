package io.bulkhead.transport;

import com.google.protobuf.Message;
import com.google.protobuf.MessageLite;
import io.netty.bootstrap.ServerBootstrap;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelFutureListener;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.group.ChannelGroup;
import io.netty.channel.group.DefaultChannelGroup;
import io.netty.handler.ssl.SslHandler;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Function;
import java.util.function.ObjLongConsumer;

/** Accepts the connections of a {@link MessageProtocol}. Start one with {@link Transport#listen}. */
public final class MessageServer implements AutoCloseable {
    /** More than one, so that a restarted peer need not wait for its dead connection to time out. */
    private static final int MAX_CONNECTIONS_PER_IDENTITY = 2;

    /** Enough for all the replicas of a large network behind one address. */
    private static final int MAX_HANDSHAKES_PER_ADDRESS = 256;

    private final ChannelGroup channels;
    private final PeerLimits limits;
    private final Map<String, RateLimiter> rateLimiters = new HashMap<>();
    private final Map<Identity, Deque<MessageChannel<?, ?>>> connections = new HashMap<>();
    private final Map<InetAddress, Integer> handshakeCounts = new ConcurrentHashMap<>();
    private final int port;

    <I extends Message, O extends MessageLite> MessageServer(
            EventLoopGroup group,
            Function<Channel, TlsRenewal> tlsFactory,
            Address address,
            MessageProtocol<I, O> protocol)
            throws IOException {
        channels = new DefaultChannelGroup(group.next(), true);
        limits = protocol.limits();
        ChannelFuture binding = new ServerBootstrap()
                .group(group)
                .channel(Sockets.PLATFORM.serverChannelClass())
                .childHandler(new ChannelInitializer<>() {
                    @Override
                    protected void initChannel(Channel channel) {
                        channels.add(channel);
                        TlsRenewal tls = tlsFactory.apply(channel);
                        MessageChannel.install(channel, tls, protocol, MessageServer.this::admit);
                        limitHandshakes(channel, tls.getHandler());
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

    /** Reports, for each peer name, how many of its messages and connections were delayed. */
    public synchronized void collectThrottledCounts(ObjLongConsumer<String> collector) {
        rateLimiters.forEach((peerName, limiter) -> collector.accept(peerName, limiter.getThrottledCount()));
    }

    @Override
    public void close() {
        channels.close().awaitUninterruptibly();
    }

    private void limitHandshakes(Channel channel, SslHandler tls) {
        InetAddress source = ((InetSocketAddress) channel.remoteAddress()).getAddress();
        int handshakeCount = handshakeCounts.merge(source, 1, Integer::sum);
        tls.handshakeFuture()
                .addListener(done ->
                        handshakeCounts.computeIfPresent(source, (unused, count) -> count == 1 ? null : count - 1));
        if (handshakeCount > MAX_HANDSHAKES_PER_ADDRESS) {
            channel.close().addListener(ChannelFutureListener.FIRE_EXCEPTION_ON_FAILURE);
        }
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
