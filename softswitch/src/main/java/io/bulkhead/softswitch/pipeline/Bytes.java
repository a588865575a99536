package io.bulkhead.softswitch.pipeline;

import org.projectfloodlight.openflow.protocol.OFBadRequestCode;

/** Big-endian fields of a message. The caller has checked the bounds. */
public final class Bytes {
    private Bytes() {}

    public static int readU8(byte[] bytes, int offset) {
        return bytes[offset] & 0xFF;
    }

    public static int readU16(byte[] bytes, int offset) {
        return readU8(bytes, offset) << 8 | readU8(bytes, offset + 1);
    }

    public static int readInt(byte[] bytes, int offset) {
        return readU16(bytes, offset) << 16 | readU16(bytes, offset + 2);
    }

    public static long readU32(byte[] bytes, int offset) {
        return Integer.toUnsignedLong(readInt(bytes, offset));
    }

    public static long readLong(byte[] bytes, int offset) {
        return readU32(bytes, offset) << 32 | readU32(bytes, offset + 4);
    }

    static long readUnsigned(byte[] bytes, int offset, int length) {
        long value = 0;
        for (int index = 0; index < length; index++) {
            value = value << 8 | readU8(bytes, offset + index);
        }
        return value;
    }

    /** Rounds a length up to the 8-byte alignment of OpenFlow's structures. */
    public static int alignLength(int length) {
        return (length + 7) & ~7;
    }

    /**
     * Returns the length of the instruction, action or band at {@code offset}, which has a 16-bit type and a 16-bit
     * length. Fails with {@code errorCode} unless it is aligned and ends by {@code endOffset}.
     */
    static int readItemLength(byte[] bytes, int offset, int endOffset, Enum<?> errorCode) throws OpenFlowException {
        int length = offset + 4 <= endOffset ? readU16(bytes, offset + 2) : 0;
        if (length == 0 || length % 8 != 0 || offset + length > endOffset) {
            throw new OpenFlowException(errorCode);
        }
        return length;
    }

    public static void checkLength(byte[] message, int minLength) throws OpenFlowException {
        if (message.length < minLength) {
            throw new OpenFlowException(OFBadRequestCode.BAD_LEN);
        }
    }
}
