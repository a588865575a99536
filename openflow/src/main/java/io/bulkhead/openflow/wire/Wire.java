package io.bulkhead.openflow.wire;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import java.util.Arrays;
import java.util.Objects;
import org.projectfloodlight.openflow.exceptions.OFParseError;
import org.projectfloodlight.openflow.protocol.OFFactories;
import org.projectfloodlight.openflow.protocol.OFFactory;
import org.projectfloodlight.openflow.protocol.OFMessage;
import org.projectfloodlight.openflow.protocol.OFVersion;

/** Reads headers and big-endian unsigned fields. The caller checks the bounds first, with {@link #checkLength}. */
public final class Wire {
    public static final OFFactory FACTORY = OFFactories.getFactory(OFVersion.OF_13);

    public static final int VERSION = 4;
    public static final int HEADER_LENGTH = 8;
    public static final int LENGTH_OFFSET = 2;

    // Message types.
    public static final int HELLO = 0;
    public static final int ERROR = 1;
    public static final int ECHO_REQUEST = 2;
    public static final int ECHO_REPLY = 3;
    public static final int FEATURES_REQUEST = 5;
    public static final int FEATURES_REPLY = 6;
    public static final int PACKET_IN = 10;
    public static final int PORT_STATUS = 12;
    public static final int PACKET_OUT = 13;
    public static final int FLOW_MOD = 14;
    public static final int MULTIPART_REQUEST = 18;
    public static final int MULTIPART_REPLY = 19;
    public static final int BARRIER_REQUEST = 20;
    public static final int BARRIER_REPLY = 21;
    public static final int ROLE_REPLY = 25;
    public static final int METER_MOD = 29;

    /** The offset of a multipart message's first item. */
    public static final int MULTIPART_BODY_OFFSET = 16;

    private static final int XID_OFFSET = 4;
    private static final int MULTIPART_FLAGS_OFFSET = 10;
    private static final int REPLY_MORE_FLAG = 1;

    private Wire() {}

    public static int getVersion(byte[] message) {
        return message[0] & 0xff;
    }

    public static int getType(byte[] message) {
        return message[1] & 0xff;
    }

    public static long getXid(byte[] message) {
        return readU32(message, XID_OFFSET);
    }

    public static void setXid(byte[] message, long xid) {
        writeU32(message, XID_OFFSET, xid);
    }

    public static boolean haveEqualBodies(byte[] first, byte[] second) {
        return Arrays.equals(first, HEADER_LENGTH, first.length, second, HEADER_LENGTH, second.length);
    }

    public static void writeU32(byte[] bytes, int offset, long value) {
        for (int index = 0; index < Integer.BYTES; index++) {
            bytes[offset + index] = (byte) (value >>> (24 - 8 * index));
        }
    }

    /** Returns false only for a part of a multipart reply that more parts follow. */
    public static boolean isLastPart(byte[] reply) {
        if (getType(reply) != MULTIPART_REPLY) {
            return true;
        }
        checkLength(reply, MULTIPART_BODY_OFFSET);
        return (readU16(reply, MULTIPART_FLAGS_OFFSET) & REPLY_MORE_FLAG) == 0;
    }

    /** Returns the length of the item at {@code offset}, whose length field is {@code fieldOffset} bytes into it. */
    public static int readItemLength(byte[] message, int offset, int fieldOffset, int minLength) {
        checkLength(message, offset + minLength);
        int length = readU16(message, offset + fieldOffset);
        if (length < minLength) {
            throw new MalformedMessageException("item length " + length + " is below " + minLength);
        }
        checkLength(message, offset + length);
        return length;
    }

    public static void checkLength(byte[] message, int minLength) {
        if (message.length < minLength) {
            throw new MalformedMessageException("length " + message.length + " is below " + minLength);
        }
    }

    public static int readU16(byte[] bytes, int offset) {
        return (bytes[offset] & 0xff) << 8 | (bytes[offset + 1] & 0xff);
    }

    public static long readU32(byte[] bytes, int offset) {
        return (long) readU16(bytes, offset) << 16 | readU16(bytes, offset + 2);
    }

    /** Reads a pair of duration_sec and duration_nsec. */
    static long readDurationNs(byte[] message, int offset) {
        return readU32(message, offset) * 1_000_000_000 + readU32(message, offset + Integer.BYTES);
    }

    public static long readU64(byte[] bytes, int offset) {
        return readU32(bytes, offset) << 32 | readU32(bytes, offset + 4);
    }

    /** Rounds a length up to the 8-byte alignment of OpenFlow's structures. */
    public static int alignLength(int length) {
        return (length + 7) & ~7;
    }

    public static OFMessage decodeMessage(byte[] message) {
        checkLength(message, readU16(message, LENGTH_OFFSET));
        try {
            // The reader returns null for a message that is shorter than its type requires.
            return Objects.requireNonNull(FACTORY.getReader().readFrom(Unpooled.wrappedBuffer(message)), "truncated");
        } catch (OFParseError | RuntimeException e) {
            throw new MalformedMessageException("cannot decode type " + getType(message) + ": " + e.getMessage(), e);
        }
    }

    public static byte[] encodeMessage(OFMessage message) {
        ByteBuf buffer = Unpooled.buffer();
        message.writeTo(buffer);
        return ByteBufUtil.getBytes(buffer);
    }

    /** Without the optimizing compiler, {@code clone} is a call into the JVM. */
    public static byte[] copyMessage(byte[] message) {
        return Arrays.copyOf(message, message.length);
    }
}
