package io.bulkhead.transport;

import io.netty.buffer.Unpooled;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.handler.ssl.SslHandshakeCompletionEvent;
import java.net.SocketTimeoutException;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Sends empty frames, and fails the channel when the peer has been silent for about 2 s.
 *
 * <p>Unlike Netty's IdleStateHandler it counts ticks, not elapsed time, so a pause of this process is not blamed on the
 * peer. A late tick counts for less, because a peer on an overloaded machine is probably late too.
 */
final class HeartbeatHandler extends ChannelInboundHandlerAdapter {
    private static final long TICK_MS = 400;
    private static final long TIMEOUT_MS = 2_000;
    private static final long LATE_TICK_NS = TimeUnit.MILLISECONDS.toNanos(TICK_MS + 20);
    private static final long LATE_TICK_WEIGHT_MS = TICK_MS / 8;

    private @Nullable Future<?> timer;
    private long lastTickNs;
    private long silenceMs;

    @Override
    public void userEventTriggered(ChannelHandlerContext context, Object event) {
        if (event instanceof SslHandshakeCompletionEvent handshake && handshake.isSuccess()) {
            lastTickNs = System.nanoTime();
            timer = context.executor()
                    .scheduleWithFixedDelay(() -> onTick(context), TICK_MS, TICK_MS, TimeUnit.MILLISECONDS);
        }
        context.fireUserEventTriggered(event);
    }

    @Override
    public void channelRead(ChannelHandlerContext context, Object bytes) {
        silenceMs = 0;
        context.fireChannelRead(bytes);
    }

    @Override
    public void channelInactive(ChannelHandlerContext context) {
        if (timer != null) {
            timer.cancel(false);
        }
        context.fireChannelInactive();
    }

    private void onTick(ChannelHandlerContext context) {
        long nowNs = System.nanoTime();
        if (context.channel().config().isAutoRead()) {
            silenceMs += nowNs - lastTickNs > LATE_TICK_NS ? LATE_TICK_WEIGHT_MS : TICK_MS;
        }
        lastTickNs = nowNs;
        if (silenceMs > TIMEOUT_MS) {
            context.fireExceptionCaught(new SocketTimeoutException("no heartbeat for " + TIMEOUT_MS + " ms"));
        } else if (context.channel().isWritable()) {
            context.channel().writeAndFlush(Unpooled.EMPTY_BUFFER, context.voidPromise());
        }
    }
}
