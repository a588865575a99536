package io.bulkhead.openflow.server;

import io.netty.buffer.ByteBuf;
import io.netty.channel.ChannelHandlerContext;
import io.netty.handler.codec.DecoderException;
import io.netty.handler.codec.LengthFieldBasedFrameDecoder;
import org.jspecify.annotations.Nullable;
import org.projectfloodlight.openflow.exceptions.OFParseError;
import org.projectfloodlight.openflow.protocol.OFFactories;
import org.projectfloodlight.openflow.protocol.OFFactory;
import org.projectfloodlight.openflow.protocol.OFMessage;
import org.projectfloodlight.openflow.protocol.OFVersion;

/** Splits the stream into OpenFlow 1.3 messages, and checks each header before it decodes the body. */
final class MessageDecoder extends LengthFieldBasedFrameDecoder {
    private static final OFFactory FACTORY = OFFactories.getFactory(OFVersion.OF_13);
    private static final int VERSION = OFVersion.OF_13.getWireVersion();
    private static final int HEADER_LENGTH = 8;
    private static final int MAX_MESSAGE_LENGTH = 0xffff;
    private static final int LENGTH_OFFSET = 2;
    private static final int HELLO_TYPE = 0;
    private static final int EXPERIMENTER_TYPE = 4;

    MessageDecoder() {
        // The length includes the header.
        super(MAX_MESSAGE_LENGTH, LENGTH_OFFSET, Short.BYTES, -(LENGTH_OFFSET + Short.BYTES), 0);
    }

    @Override
    protected @Nullable Object decode(ChannelHandlerContext context, ByteBuf input) throws Exception {
        ByteBuf frame = (ByteBuf) super.decode(context, input);
        if (frame == null) {
            return null;
        }
        try {
            return decodeMessage(frame);
        } finally {
            frame.release();
        }
    }

    private static @Nullable OFMessage decodeMessage(ByteBuf frame) throws OFParseError {
        if (frame.readableBytes() < HEADER_LENGTH) {
            throw new DecoderException("message length " + frame.readableBytes() + " is below " + HEADER_LENGTH);
        }
        int version = frame.getUnsignedByte(frame.readerIndex());
        int type = frame.getUnsignedByte(frame.readerIndex() + 1);
        // A hello has the switch's highest version; the switch itself closes if it lacks the one in ours.
        if (type == HELLO_TYPE && version >= VERSION) {
            return null;
        }
        if (version != VERSION) {
            throw new DecoderException("wire version " + version + " is not OpenFlow 1.3 (" + VERSION + ")");
        }
        // Open vSwitch announces role changes in an extension that openflowj cannot decode.
        return type == EXPERIMENTER_TYPE ? null : FACTORY.getReader().readFrom(frame);
    }
}
