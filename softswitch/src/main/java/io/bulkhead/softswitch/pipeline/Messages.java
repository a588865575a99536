package io.bulkhead.softswitch.pipeline;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import org.projectfloodlight.openflow.exceptions.OFParseError;
import org.projectfloodlight.openflow.protocol.OFFactories;
import org.projectfloodlight.openflow.protocol.OFFactory;
import org.projectfloodlight.openflow.protocol.OFMessage;
import org.projectfloodlight.openflow.protocol.OFVersion;

/** Conversion between OpenFlow 1.3 messages and their wire format. */
public final class Messages {
    public static final OFFactory FACTORY = OFFactories.getFactory(OFVersion.OF_13);

    private Messages() {}

    public static byte[] encode(OFMessage message) {
        ByteBuf buffer = Unpooled.buffer();
        message.writeTo(buffer);
        return ByteBufUtil.getBytes(buffer);
    }

    /**
     * Decodes one whole message.
     *
     * @throws IllegalArgumentException if {@code bytes} is malformed or has a type that openflowj does not know
     */
    public static OFMessage decode(byte[] bytes) {
        try {
            OFMessage message = OFFactories.getGenericReader().readFrom(Unpooled.wrappedBuffer(bytes));
            if (message == null) {
                throw new OFParseError("message is truncated");
            }
            return message;
        } catch (OFParseError | IndexOutOfBoundsException | NullPointerException e) {
            // openflowj reports a truncated element inside a message with the unchecked exceptions.
            throw new IllegalArgumentException("malformed OpenFlow message of " + bytes.length + " bytes", e);
        }
    }
}
