package io.bulkhead.openflow.wire;

import java.util.Arrays;

/** Writes one message from front to back. Skipped bytes are 0. */
public final class MessageWriter {
    private static final int LENGTH_OFFSET = 2;

    private byte[] bytes;
    private int position = Wire.HEADER_LENGTH;

    /** The xid is 0. */
    public MessageWriter(int type, int maxLength) {
        bytes = new byte[maxLength];
        bytes[0] = Wire.VERSION;
        bytes[1] = (byte) type;
    }

    /** Raises the maximum length by {@code length}. */
    void extend(int length) {
        bytes = Arrays.copyOf(bytes, bytes.length + length);
    }

    public int getPosition() {
        return position;
    }

    public MessageWriter writeU8(int value) {
        bytes[position++] = (byte) value;
        return this;
    }

    public MessageWriter writeU16(int value) {
        setU16(position, value);
        position += Short.BYTES;
        return this;
    }

    public MessageWriter writeU32(long value) {
        int offset = position;
        bytes[offset] = (byte) (value >>> 24);
        bytes[offset + 1] = (byte) (value >>> 16);
        bytes[offset + 2] = (byte) (value >>> 8);
        bytes[offset + 3] = (byte) value;
        position = offset + Integer.BYTES;
        return this;
    }

    public MessageWriter writeU64(long value) {
        return writeU32(value >>> 32).writeU32(value);
    }

    /** Writes the low {@code length} bytes of {@code value}. */
    public MessageWriter writeUnsigned(long value, int length) {
        return switch (length) {
            case 1 -> writeU8((int) value);
            case 2 -> writeU16((int) value);
            case 4 -> writeU32(value);
            case 6 -> writeU16((int) (value >>> 32)).writeU32(value);
            case 8 -> writeU64(value);
            default -> throw new IllegalArgumentException("length " + length + "; expected 1, 2, 4, 6 or 8");
        };
    }

    public MessageWriter writeBytes(byte[] source, int offset, int length) {
        System.arraycopy(source, offset, bytes, position, length);
        position += length;
        return this;
    }

    public MessageWriter skipBytes(int count) {
        position += count;
        return this;
    }

    public MessageWriter padToAlignment() {
        position = Wire.alignLength(position);
        return this;
    }

    /** Completes the structure that starts at {@code offset} with a 16-bit type and a 16-bit length. */
    public MessageWriter closeStructure(int offset) {
        setU16(offset + LENGTH_OFFSET, position - offset);
        return this;
    }

    public byte[] finishMessage() {
        closeStructure(0);
        return position == bytes.length ? bytes : Arrays.copyOf(bytes, position);
    }

    private void setU16(int offset, int value) {
        bytes[offset] = (byte) (value >>> 8);
        bytes[offset + 1] = (byte) value;
    }
}
