package io.bulkhead.lab.dataplane.ovs;

import io.netty.bootstrap.Bootstrap;
import io.netty.bootstrap.ServerBootstrap;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFactory;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelFutureListener;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.ChannelOption;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.ServerChannel;
import io.netty.channel.nio.NioIoHandler;
import io.netty.channel.socket.nio.NioServerSocketChannel;
import io.netty.channel.socket.nio.NioSocketChannel;
import io.netty.util.concurrent.DefaultThreadFactory;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.channels.ServerSocketChannel;
import java.util.concurrent.TimeUnit;

/**
 * Lets switches in a namespace reach controllers outside it, without an interface or address on the host. It copies
 * bytes, so TLS stays end to end.
 */
@SuppressWarnings("FutureReturnValueIgnored") // Any failure closes both channels, and the switch reconnects.
final class ControlRelay implements AutoCloseable {
    private final EventLoopGroup group =
            new MultiThreadIoEventLoopGroup(1, new DefaultThreadFactory("ovs-relay", true), NioIoHandler.newFactory());

    /** Returns the loopback port in {@code namespace} that leads to {@code target}. */
    int addRoute(NetworkNamespace namespace, InetSocketAddress target) throws IOException {
        ServerSocketChannel listener = namespace.callInside(ServerSocketChannel::open);
        ChannelFactory<ServerChannel> factory = () -> new NioServerSocketChannel(listener);
        Channel serverChannel = new ServerBootstrap()
                .group(group)
                .channelFactory(factory)
                .childOption(ChannelOption.AUTO_READ, false)
                .childHandler(new ChannelInitializer<>() {
                    @Override
                    protected void initChannel(Channel inbound) {
                        connectOutbound(inbound, target);
                    }
                })
                .bind(InetAddress.getLoopbackAddress(), 0)
                .syncUninterruptibly()
                .channel();
        return ((InetSocketAddress) serverChannel.localAddress()).getPort();
    }

    @Override
    public void close() {
        group.shutdownGracefully(0, 0, TimeUnit.SECONDS).syncUninterruptibly();
    }

    private static void connectOutbound(Channel inbound, InetSocketAddress target) {
        ChannelFuture connection = new Bootstrap()
                .group(inbound.eventLoop())
                .channel(NioSocketChannel.class)
                .handler(new Forwarder(inbound))
                .connect(target);
        inbound.pipeline().addLast(new Forwarder(connection.channel()));
        connection.addListener(result -> {
            if (result.isSuccess()) {
                inbound.config().setAutoRead(true);
            } else {
                inbound.close();
            }
        });
    }

    private static final class Forwarder extends ChannelInboundHandlerAdapter {
        private final Channel peer;

        Forwarder(Channel peer) {
            this.peer = peer;
        }

        @Override
        public void channelRead(ChannelHandlerContext context, Object bytes) {
            peer.writeAndFlush(bytes);
        }

        @Override
        public void channelWritabilityChanged(ChannelHandlerContext context) {
            peer.config().setAutoRead(context.channel().isWritable());
        }

        @Override
        public void channelInactive(ChannelHandlerContext context) {
            peer.writeAndFlush(Unpooled.EMPTY_BUFFER).addListener(ChannelFutureListener.CLOSE);
        }

        @Override
        public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
            context.close();
        }
    }
}
