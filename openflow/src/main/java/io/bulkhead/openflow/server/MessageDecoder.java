package io.bulkhead.openflow.server;

import io.bulkhead.openflow.wire.Wire;
import io.netty.buffer.ByteBuf;
import io.netty.channel.ChannelHandlerContext;
import io.netty.handler.codec.ByteToMessageDecoder;
import io.netty.handler.codec.DecoderException;
import java.util.ArrayList;
import java.util.List;

/** Splits the stream into messages, which their 16-bit length limits to 64 KiB, and emits them in batches. */
final class MessageDecoder extends ByteToMessageDecoder {
    record Batch(List<byte[]> messages) {}

    @Override
    protected void decode(ChannelHandlerContext context, ByteBuf input, List<Object> output) {
        List<byte[]> messages = new ArrayList<>();
        while (input.readableBytes() >= Wire.HEADER_LENGTH) {
            int length = input.getUnsignedShort(input.readerIndex() + Wire.LENGTH_OFFSET);
            if (length < Wire.HEADER_LENGTH) {
                throw new DecoderException("message length " + length + " is below " + Wire.HEADER_LENGTH);
            }
            if (input.readableBytes() < length) {
                break;
            }
            byte[] message = new byte[length];
            input.readBytes(message);
            messages.add(message);
        }
        if (!messages.isEmpty()) {
            output.add(new Batch(messages));
        }
    }
}
