package io.bulkhead.softswitch.host;

import io.bulkhead.softswitch.link.ReliableChannel;
import io.bulkhead.transport.Address;
import io.netty.bootstrap.Bootstrap;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelOption;
import io.netty.channel.EventLoop;
import io.netty.channel.FixedRecvByteBufAllocator;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.channel.socket.DatagramPacket;
import io.netty.channel.socket.nio.NioDatagramChannel;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.security.SecureRandom;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A host's UDP socket, with a {@link ReliableChannel} to each host. It has a thread of its own. */
final class Tunnels {
    private static final Logger LOG = LoggerFactory.getLogger(Tunnels.class);
    private static final int SOCKET_BUFFER_BYTES = 4 << 20;
    private static final long TIMER_INTERVAL_MS = 10;
    private static final int MAX_DATAGRAMS_PER_READ = 64;

    private final HostLayout layout;
    private final List<InetSocketAddress> addresses;
    private final List<ReliableChannel> peers = new ArrayList<>();
    private final Channel socket;
    private final Future<?> timer;
    private boolean hasReportedOverflow;

    Tunnels(HostLayout layout, int hostIndex, EventLoop eventLoop, Consumer<byte[]> batchReceiver) throws IOException {
        this.layout = layout;
        addresses = layout.addresses().stream().map(Address::toSocketAddress).toList();
        long session = new SecureRandom().nextLong() | 1;
        for (InetSocketAddress address : addresses) {
            peers.add(new ReliableChannel(session, datagram -> sendDatagram(datagram, address), batchReceiver));
        }
        ChannelFuture binding = new Bootstrap()
                .group(eventLoop)
                .channel(NioDatagramChannel.class)
                .option(ChannelOption.AUTO_READ, false)
                .option(ChannelOption.SO_RCVBUF, SOCKET_BUFFER_BYTES)
                .option(ChannelOption.SO_SNDBUF, SOCKET_BUFFER_BYTES)
                .option(
                        ChannelOption.RECVBUF_ALLOCATOR,
                        new FixedRecvByteBufAllocator(ReliableChannel.MAX_DATAGRAM_LENGTH)
                                .maxMessagesPerRead(MAX_DATAGRAMS_PER_READ))
                .handler(new DatagramHandler())
                .bind(addresses.get(hostIndex))
                .awaitUninterruptibly();
        if (!binding.isSuccess()) {
            throw new IOException(
                    "cannot bind UDP address " + layout.addresses().get(hostIndex), binding.cause());
        }
        socket = binding.channel();
        timer = eventLoop.scheduleWithFixedDelay(this::runTimers, 0, TIMER_INTERVAL_MS, TimeUnit.MILLISECONDS);
    }

    void startReceiving() {
        socket.config().setAutoRead(true);
    }

    void close() {
        timer.cancel(false);
        socket.close().awaitUninterruptibly();
    }

    /** Any thread may call it. */
    void sendBatches(List<byte[]> batches) {
        socket.eventLoop().execute(() -> {
            for (byte[] batch : batches) {
                int host = layout.getHostOfPartition(BatchCodec.getTargetPartition(batch));
                if (!peers.get(host).offerMessage(batch) && !hasReportedOverflow) {
                    hasReportedOverflow = true;
                    LOG.warn("Losing frames: the host at {} does not acknowledge them", addresses.get(host));
                }
            }
            long nowNs = System.nanoTime();
            peers.forEach(peer -> peer.flush(nowNs));
        });
    }

    private void runTimers() {
        long nowNs = System.nanoTime();
        peers.forEach(peer -> peer.advanceTime(nowNs));
    }

    @SuppressWarnings("FutureReturnValueIgnored") // A void promise reports failures to exceptionCaught.
    private void sendDatagram(byte[] datagram, InetSocketAddress address) {
        socket.writeAndFlush(new DatagramPacket(Unpooled.wrappedBuffer(datagram), address), socket.voidPromise());
    }

    private final class DatagramHandler extends SimpleChannelInboundHandler<DatagramPacket> {
        @Override
        protected void channelRead0(ChannelHandlerContext context, DatagramPacket packet) {
            int host = addresses.indexOf(packet.sender());
            if (host >= 0) {
                peers.get(host).receiveDatagram(packet.content().nioBuffer(), System.nanoTime());
            }
        }

        @Override
        public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
            LOG.warn("A tunnel datagram failed: {}", cause.toString());
        }
    }
}
