package io.bulkhead.transport;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import io.netty.buffer.ByteBuf;
import io.netty.channel.ChannelHandlerContext;
import io.netty.handler.codec.ByteToMessageDecoder;
import io.netty.handler.codec.TooLongFrameException;
import java.util.List;

/**
 * Splits a stream into length-prefixed frames, each a {@link ByteString}. A large frame is a rope of chunks, so its
 * bytes are copied once, as they arrive, and no copy stalls the other connections of the thread.
 */
final class FrameDecoder extends ByteToMessageDecoder {
    static final int CHUNK_BYTES = 256 << 10;

    private final int maxFrameBytes;
    private ByteString frame = ByteString.EMPTY;
    /** Negative between frames. */
    private long frameBytes = -1;

    FrameDecoder(int maxFrameBytes) {
        this.maxFrameBytes = maxFrameBytes;
    }

    @Override
    protected void decode(ChannelHandlerContext context, ByteBuf input, List<Object> output) {
        if (frameBytes < 0) {
            if (input.readableBytes() < Integer.BYTES) {
                return;
            }
            frameBytes = input.readUnsignedInt();
        }
        if (frameBytes > maxFrameBytes) {
            input.skipBytes(input.readableBytes());
            throw new TooLongFrameException("a message has " + frameBytes + " bytes; the limit is " + maxFrameBytes);
        }
        int chunkBytes = (int) Math.min(frameBytes - frame.size(), CHUNK_BYTES);
        if (input.readableBytes() >= chunkBytes) {
            byte[] chunk = new byte[chunkBytes];
            input.readBytes(chunk);
            frame = frame.concat(UnsafeByteOperations.unsafeWrap(chunk));
            if (frame.size() == frameBytes) {
                output.add(frame);
                frame = ByteString.EMPTY;
                frameBytes = -1;
            }
        }
    }
}
