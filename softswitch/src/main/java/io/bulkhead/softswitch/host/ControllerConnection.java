package io.bulkhead.softswitch.host;

import io.bulkhead.softswitch.core.ControllerSession;
import io.bulkhead.softswitch.core.MessageSender;
import io.bulkhead.softswitch.core.OpenFlowSwitch;
import io.bulkhead.softswitch.link.Condition;
import io.bulkhead.softswitch.pipeline.Messages;
import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.handler.codec.ByteToMessageDecoder;
import io.netty.handler.codec.CorruptedFrameException;
import io.netty.handler.ssl.SslHandler;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** The connection of one switch to one controller, which is dialled again whenever it closes. */
@SuppressWarnings("FutureReturnValueIgnored") // Writes report to exceptionCaught; closes need no handling.
final class ControllerConnection {
    private static final int HEADER_LENGTH = 8;
    private static final int LENGTH_OFFSET = 2;

    /** Beyond this many messages delayed by the switch's rate limit, TCP pushes back on the controller. */
    private static final int MAX_DELAYED_MESSAGE_COUNT = 100_000;

    private final Partition partition;
    private final int switchIndex;
    private final OpenFlowSwitch openFlowSwitch;
    private final ControllerDialer dialer;
    private Condition condition = Condition.UP;
    private boolean isDialing;
    private @Nullable Channel channel;
    private @Nullable ByteBuf output;

    ControllerConnection(Partition partition, int switchIndex, ControllerDialer dialer) {
        this.partition = partition;
        this.switchIndex = switchIndex;
        this.dialer = dialer;
        openFlowSwitch = partition.getFabric().getSwitch(switchIndex);
    }

    void requestDial() {
        if (channel == null && !isDialing && condition == Condition.UP) {
            isDialing = true;
            dialer.dial(this);
        }
    }

    /** Starts OpenFlow on a channel whose TLS handshake has completed. */
    void attachChannel(Channel connected) {
        isDialing = false;
        if (condition != Condition.UP) {
            connected.close();
            return;
        }
        channel = connected;
        ControllerSession session = openFlowSwitch.connect(new MessageEncoder(connected));
        String tlsName = Objects.requireNonNull(connected.pipeline().context(SslHandler.class))
                .name();
        connected.pipeline().addAfter(tlsName, "openflow", new MessageDecoder(session));
        connected.closeFuture().addListener(closed -> {
            openFlowSwitch.disconnect(session);
            channel = null;
            dialer.runAfterRetryDelay(this::requestDial);
        });
        partition.flushOutput();
    }

    /** A switch that fails silently leaves its connection open and unanswered, until it reboots. */
    void setCondition(Condition newCondition) {
        if (newCondition == condition) {
            return;
        }
        condition = newCondition;
        if (channel != null && condition != Condition.SILENTLY_DOWN) {
            channel.close();
        }
        requestDial();
    }

    void flushOutput() {
        ByteBuf bytes = output;
        output = null;
        if (bytes != null && channel != null) {
            channel.writeAndFlush(bytes, channel.voidPromise());
        } else if (bytes != null) {
            bytes.release();
        }
    }

    private void updateBackpressure(Channel target) {
        boolean canRead = target.isWritable() && openFlowSwitch.getDelayedMessageCount() < MAX_DELAYED_MESSAGE_COUNT;
        if (canRead != target.config().isAutoRead()) {
            target.config().setAutoRead(canRead);
            if (!canRead) {
                awaitCapacity(target);
            }
        }
    }

    private void awaitCapacity(Channel target) {
        dialer.runAfterRetryDelay(() -> {
            updateBackpressure(target);
            if (target.isActive() && !target.config().isAutoRead()) {
                awaitCapacity(target);
            }
        });
    }

    /** Collects messages until {@link #flushOutput}, which makes them one TLS write. */
    private final class MessageEncoder implements MessageSender {
        private final Channel target;

        MessageEncoder(Channel target) {
            this.target = target;
        }

        @Override
        public void send(byte[] message) {
            // Packet-ins are the only unbounded output that does not stop when reading does.
            if (Messages.getType(message) != Messages.PACKET_IN || target.isWritable()) {
                getOutput().writeBytes(message);
            }
        }

        private ByteBuf getOutput() {
            if (output == null) {
                output = target.alloc().directBuffer();
                partition.addUnflushedConnection(ControllerConnection.this);
            }
            return output;
        }
    }

    private final class MessageDecoder extends ByteToMessageDecoder {
        private final ControllerSession session;

        MessageDecoder(ControllerSession session) {
            this.session = session;
        }

        @Override
        protected void decode(ChannelHandlerContext context, ByteBuf input, List<Object> decoded) {
            while (input.readableBytes() >= HEADER_LENGTH) {
                int length = input.getUnsignedShort(input.readerIndex() + LENGTH_OFFSET);
                if (length < HEADER_LENGTH) {
                    input.skipBytes(input.readableBytes());
                    throw new CorruptedFrameException("OpenFlow message length is " + length + "; expected at least 8");
                }
                if (input.readableBytes() < length) {
                    return;
                }
                byte[] message = new byte[length];
                input.readBytes(message);
                partition.receiveMessage(switchIndex, session, message);
            }
        }

        /** The superclass would request another read, since no message is passed on; that defeats backpressure. */
        @Override
        public void channelReadComplete(ChannelHandlerContext context) {
            discardSomeReadBytes();
            partition.flushOutput();
            updateBackpressure(context.channel());
        }
    }
}
