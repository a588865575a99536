package io.bulkhead.transport;

import io.netty.channel.Channel;
import io.netty.channel.ChannelFutureListener;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import java.net.SocketTimeoutException;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;

/**
 * Sends empty frames, and fails the channel when the peer has been silent for several intervals.
 *
 * <p>Unlike Netty's IdleStateHandler it counts ticks, not elapsed time, so a pause of this process is not attributed to the
 * peer. A late tick counts for less, because a peer on an overloaded machine is probably late too. So does a tick in which a
 * redundant connection was heard: the network works then, and closing would turn a late peer into a lost one.
 */
final class HeartbeatHandler extends ChannelInboundHandlerAdapter {
    /** Detects a silent peer in 2 to 2.5 s. */
    static final long ACTIVE_INTERVAL_MS = 500;

    /** For a connection that is only kept ready for a failover, as eight of every nine are. */
    static final long IDLE_INTERVAL_MS = 4_000;

    private static final long READ_PAUSE_INTERVAL_MS = 100;
    private static final int MAX_SILENT_TICKS = 4;
    private static final long MAX_PUNCTUAL_DELAY_MS = 20;
    private static final double LATE_TICK_WEIGHT = 0.125;

    private final @Nullable RedundantPeers redundantPeers;
    private @Nullable Future<?> timer;
    private long intervalMs;
    private long lastTickNs;
    private double silentTicks;
    private boolean hasSentSinceTick;
    private boolean isPauseTimerPending;
    private final AtomicLong receiveCount = new AtomicLong();

    HeartbeatHandler(@Nullable RedundantPeers redundantPeers) {
        this.redundantPeers = redundantPeers;
    }

    /** Starts the heartbeats, or changes their interval. Must be called on the channel's thread. */
    void setInterval(Channel channel, long newIntervalMs) {
        if (newIntervalMs != intervalMs && channel.isActive()) {
            cancelTimer();
            intervalMs = newIntervalMs;
            lastTickNs = System.nanoTime();
            silentTicks = 0;
            timer = channel.eventLoop()
                    .scheduleWithFixedDelay(() -> onTick(channel), intervalMs, intervalMs, TimeUnit.MILLISECONDS);
        }
    }

    /** A message stands for the next heartbeat. Must be called on the channel's thread. */
    void recordSend() {
        hasSentSinceTick = true;
    }

    /** Thread-safe. */
    long getReceiveCount() {
        return receiveCount.get();
    }

    /**
     * A side that has paused its reads neither answers pings nor sees answers, which must not look like a partition to
     * either side. Must be called on the channel's thread.
     */
    void coverReadPause(Channel channel) {
        if (!isPauseTimerPending && !channel.config().isAutoRead() && channel.isActive()) {
            isPauseTimerPending = true;
            Future<?> unused = channel.eventLoop()
                    .schedule(
                            () -> {
                                isPauseTimerPending = false;
                                receiveCount.incrementAndGet();
                                sendHeartbeat(channel);
                                coverReadPause(channel);
                            },
                            READ_PAUSE_INTERVAL_MS,
                            TimeUnit.MILLISECONDS);
        }
    }

    @Override
    public void channelRead(ChannelHandlerContext context, Object bytes) {
        silentTicks = 0;
        receiveCount.incrementAndGet();
        if (redundantPeers != null) {
            redundantPeers.recordReceipt(System.nanoTime());
        }
        context.fireChannelRead(bytes);
    }

    @Override
    public void channelInactive(ChannelHandlerContext context) {
        cancelTimer();
        context.fireChannelInactive();
    }

    private void cancelTimer() {
        if (timer != null) {
            timer.cancel(false);
        }
    }

    private void onTick(Channel channel) {
        long nowNs = System.nanoTime();
        if (channel.config().isAutoRead()) {
            long delayMs = TimeUnit.NANOSECONDS.toMillis(nowNs - lastTickNs) - intervalMs;
            boolean isMasked = redundantPeers != null
                    && silentTicks >= 2
                    && redundantPeers.hasReceiptSince(nowNs - TimeUnit.MILLISECONDS.toNanos(2 * intervalMs));
            silentTicks += isMasked || delayMs > MAX_PUNCTUAL_DELAY_MS ? LATE_TICK_WEIGHT : 1;
        }
        lastTickNs = nowNs;
        if (silentTicks > MAX_SILENT_TICKS) {
            channel.pipeline()
                    .fireExceptionCaught(
                            new SocketTimeoutException("no heartbeat for " + MAX_SILENT_TICKS * intervalMs + " ms"));
        } else if (hasSentSinceTick) {
            hasSentSinceTick = false;
        } else {
            sendHeartbeat(channel);
        }
    }

    static void sendHeartbeat(Channel channel) {
        if (channel.isWritable()) {
            // The write fails once a revocation has ended the TLS session.
            channel.writeAndFlush(channel.alloc().ioBuffer(Integer.BYTES).writeInt(0))
                    .addListener(ChannelFutureListener.FIRE_EXCEPTION_ON_FAILURE);
        }
    }
}
