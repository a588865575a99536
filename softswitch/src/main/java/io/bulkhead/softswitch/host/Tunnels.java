package io.bulkhead.softswitch.host;

import io.bulkhead.softswitch.link.ReliableChannel;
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
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A host's UDP socket, with a {@link ReliableChannel} to each host that it shares a link with. */
final class Tunnels {
    private static final Logger LOG = LoggerFactory.getLogger(Tunnels.class);
    private static final int SOCKET_BUFFER_BYTES = 4 << 20;

    private static final long TIMER_INTERVAL_MS = 150;

    private static final int MAX_DATAGRAMS_PER_READ = 64;

    private final HostLayout layout;
    private final Map<Integer, ReliableChannel> peersByHost = new HashMap<>();
    private final Map<InetSocketAddress, ReliableChannel> peersByAddress = new HashMap<>();
    private final Channel socket;
    private boolean isTimerScheduled;
    private boolean hasReportedOverflow;

    Tunnels(SwitchHostConfig config, EventLoop eventLoop, Consumer<byte[]> batchReceiver) throws IOException {
        layout = config.layout();
        int hostIndex = config.hostIndex();
        long session = new SecureRandom().nextLong() | 1;
        for (int host : layout.listNeighbours(config.wiring(), hostIndex)) {
            InetSocketAddress address = layout.addresses().get(host).toSocketAddress();
            ReliableChannel peer =
                    new ReliableChannel(session, datagram -> sendDatagram(datagram, address), batchReceiver);
            peersByHost.put(host, peer);
            peersByAddress.put(address, peer);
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
                .bind(layout.addresses().get(hostIndex).toSocketAddress())
                .awaitUninterruptibly();
        if (!binding.isSuccess()) {
            throw new IOException(
                    "cannot bind UDP address " + layout.addresses().get(hostIndex), binding.cause());
        }
        socket = binding.channel();
    }

    void startReceiving() {
        socket.config().setAutoRead(true);
    }

    void close() {

        socket.close().awaitUninterruptibly();
    }

    /** Any thread may call it. */
    void sendBatches(List<byte[]> batches) {
        socket.eventLoop().execute(() -> {
            for (byte[] batch : batches) {
                int host = layout.getHostOfPartition(BatchCodec.getTargetPartition(batch));
                if (!Objects.requireNonNull(peersByHost.get(host)).offerMessage(batch) && !hasReportedOverflow) {
                    hasReportedOverflow = true;
                    LOG.warn(
                            "Losing frames: the host at {} does not acknowledge them",
                            layout.addresses().get(host));
                }
            }
            long nowNs = System.nanoTime();
            peersByHost.values().forEach(peer -> peer.flush(nowNs));
            scheduleTimer();
        });
    }

    /** The timer runs only on demand, since a machine may have hundreds of hosts that are mostly idle. */
    @SuppressWarnings("FutureReturnValueIgnored") // The task is never cancelled, and a closed socket ends it.
    private void scheduleTimer() {
        if (!isTimerScheduled && socket.isOpen()) {
            isTimerScheduled = true;
            socket.eventLoop().schedule(this::runTimers, TIMER_INTERVAL_MS, TimeUnit.MILLISECONDS);
        }
    }

    private void runTimers() {
        isTimerScheduled = false;
        long nowNs = System.nanoTime();
        for (ReliableChannel peer : peersByHost.values()) {
            peer.advanceTime(nowNs);
            if (!peer.isIdle()) {
                scheduleTimer();
            }
        }
    }

    @SuppressWarnings("FutureReturnValueIgnored") // A void promise reports failures to exceptionCaught.
    private void sendDatagram(byte[] datagram, InetSocketAddress address) {
        socket.writeAndFlush(new DatagramPacket(Unpooled.wrappedBuffer(datagram), address), socket.voidPromise());
    }

    private final class DatagramHandler extends SimpleChannelInboundHandler<DatagramPacket> {
        @Override
        protected void channelRead0(ChannelHandlerContext context, DatagramPacket packet) {
            ReliableChannel peer = peersByAddress.get(packet.sender());
            if (peer != null) {
                peer.receiveDatagram(packet.content().nioBuffer(), System.nanoTime());
                scheduleTimer();
            }
        }

        @Override
        public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
            LOG.warn("A tunnel datagram failed: {}", cause.toString());
        }
    }
}
