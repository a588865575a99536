package io.bulkhead.softswitch.pipeline;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import java.nio.ByteBuffer;
import org.projectfloodlight.openflow.exceptions.OFParseError;
import org.projectfloodlight.openflow.protocol.OFBadRequestCode;
import org.projectfloodlight.openflow.protocol.OFFactories;
import org.projectfloodlight.openflow.protocol.OFFactory;
import org.projectfloodlight.openflow.protocol.OFMessage;
import org.projectfloodlight.openflow.protocol.OFVersion;

/**
 * Conversion between OpenFlow 1.3 messages and their wire format. The switch reads and writes the frequent messages as
 * bytes, because openflowj makes about 25 objects of a flow-mod, and leaves the others to openflowj.
 */
public final class Messages {
    public static final OFFactory FACTORY = OFFactories.getFactory(OFVersion.OF_13);

    public static final int VERSION = 4;
    public static final int HEADER_LENGTH = 8;
    public static final int NO_BUFFER = -1;

    // Message types.
    public static final int HELLO = 0;
    public static final int ECHO_REQUEST = 2;
    public static final int ECHO_REPLY = 3;
    public static final int PACKET_IN = 10;
    public static final int PACKET_OUT = 13;
    public static final int FLOW_MOD = 14;
    public static final int GROUP_MOD = 15;
    public static final int MULTIPART_REQUEST = 18;
    public static final int MULTIPART_REPLY = 19;
    public static final int BARRIER_REQUEST = 20;
    public static final int BARRIER_REPLY = 21;
    public static final int METER_MOD = 29;

    private static final int XID_OFFSET = 4;

    private Messages() {}

    public static int getType(byte[] message) {
        return Bytes.readU8(message, 1);
    }

    public static int getXid(byte[] message) {
        return Bytes.readInt(message, XID_OFFSET);
    }

    /** Returns a buffer for a message of {@code length} bytes, positioned after its header. */
    public static ByteBuffer startMessage(int type, int length, int xid) {
        return ByteBuffer.allocate(length)
                .put((byte) VERSION)
                .put((byte) type)
                .putShort((short) length)
                .putInt(xid);
    }

    @SuppressWarnings("ByteBufferBackingArray") // startMessage allocated the buffer.
    public static byte[] finishMessage(ByteBuffer message) {
        return message.array();
    }

    /** Writes the seconds and the remaining nanoseconds. */
    public static void writeDuration(ByteBuffer output, long durationNs) {
        output.putInt((int) (durationNs / 1_000_000_000)).putInt((int) (durationNs % 1_000_000_000));
    }

    /** As {@link #decode}, for a controller's request. */
    public static OFMessage decodeRequest(byte[] bytes) throws OpenFlowException {
        try {
            return decode(bytes);
        } catch (IllegalArgumentException e) {
            throw new OpenFlowException(OFBadRequestCode.BAD_TYPE);
        }
    }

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
