package io.bulkhead.transport;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.Unpooled;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.embedded.EmbeddedChannel;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;

/** The channels' timers run on virtual time, so every tick is punctual. */
final class HeartbeatHandlerTest {
    private static final long INTERVAL_MS = 60_000;

    private static EmbeddedChannel createChannel(HeartbeatHandler handler) {
        EmbeddedChannel channel = new EmbeddedChannel(handler, new ChannelInboundHandlerAdapter() {
            @Override
            public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
                context.close().syncUninterruptibly();
            }
        });
        channel.freezeTime();
        handler.setInterval(channel, INTERVAL_MS);
        return channel;
    }

    private static int countTicksUntilClosed(EmbeddedChannel channel, Runnable beforeTick) {
        int tickCount = 0;
        for (; channel.isOpen() && tickCount < 100; tickCount++) {
            beforeTick.run();
            channel.advanceTimeBy(INTERVAL_MS, TimeUnit.MILLISECONDS);
            channel.runPendingTasks();
        }
        return tickCount;
    }

    @Test
    void closesASilentConnectionAfterFourIntervals() {
        assertThat(countTicksUntilClosed(createChannel(new HeartbeatHandler(null)), () -> {}))
                .isEqualTo(5);
    }

    @Test
    void keepsASilentConnectionLongerWhileARedundantOneIsHeard() {
        RedundantPeers peers = new RedundantPeers();
        EmbeddedChannel silent = createChannel(new HeartbeatHandler(peers));
        EmbeddedChannel other = createChannel(new HeartbeatHandler(peers));

        assertThat(countTicksUntilClosed(silent, () -> other.writeInbound(Unpooled.EMPTY_BUFFER)))
                .isEqualTo(19);
    }
}
