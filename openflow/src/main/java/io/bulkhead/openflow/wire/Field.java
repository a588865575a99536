package io.bulkhead.openflow.wire;

import io.bulkhead.model.Prefix;
import io.bulkhead.model.match.Prefixes;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** The fields of the OpenFlow basic class that the pipeline matches or sets, in ascending order of their numbers. */
public enum Field {
    IN_PORT(0, 4),
    METADATA(2, 8),
    ETH_DST(3, 6),
    ETH_SRC(4, 6),
    ETH_TYPE(5, 2),
    VLAN_VID(6, 2, 13),
    VLAN_PCP(7, 1, 3),
    IP_PROTO(10, 1),
    IPV4_SRC(11, 4),
    IPV4_DST(12, 4),
    TCP_SRC(13, 2),
    TCP_DST(14, 2),
    UDP_SRC(15, 2),
    UDP_DST(16, 2),
    ARP_OP(21, 2),
    ARP_SPA(22, 4),
    ARP_TPA(23, 4),
    ARP_SHA(24, 6),
    ARP_THA(25, 6),
    MPLS_LABEL(34, 4, 20),
    MPLS_TC(35, 1, 3),
    MPLS_BOS(36, 1, 1),
    TUNNEL_ID(38, 8);

    /** A header holds the class, the field's number, a mask flag and, in its last byte, the value's length. */
    static final int HEADER_LENGTH = 4;

    /** The one field of the experimenter class: number 42 of the ONF's extensions for OpenFlow 1.3, with a mask. */
    static final long MASKED_TCP_FLAGS_HEADER = 0xffff_5508L;

    private static final int MASK_FLAG = 1 << 8;
    private static final int NUMBER_SHIFT = 9;
    private static final long BASIC_CLASS = 0x8000_0000L;
    private static final @Nullable Field[] FIELDS_BY_NUMBER = new Field[64];

    static {
        for (Field field : values()) {
            FIELDS_BY_NUMBER[(int) ((field.header - BASIC_CLASS) >>> NUMBER_SHIFT)] = field;
        }
    }

    private final long header;
    private final int length;
    private final long fullMask;

    Field(int number, int length) {
        this(number, length, length * Byte.SIZE);
    }

    Field(int number, int length, int bitCount) {
        this.fullMask = -1L >>> (Long.SIZE - bitCount);
        this.header = BASIC_CLASS | (long) number << NUMBER_SHIFT | length;
        this.length = length;
    }

    /** Returns whether {@code header} is that of one of these fields, with or without a mask, or of the TCP flags. */
    static boolean isKnown(long header) {
        return findField(header) != null || header == MASKED_TCP_FLAGS_HEADER;
    }

    private static @Nullable Field findField(long header) {
        long number = (header >>> NUMBER_SHIFT) - (BASIC_CLASS >>> NUMBER_SHIFT);
        return number >= 0 && number < FIELDS_BY_NUMBER.length ? FIELDS_BY_NUMBER[(int) number] : null;
    }

    boolean hasHeader(long candidate) {
        return header == candidate;
    }

    /**
     * Returns the field at {@code offset} of a structure that ends at {@code end}: without a mask that selects all its bits, and
     * empty if the mask selects none.
     */
    static byte[] readNormalized(byte[] message, int offset, int end) {
        byte[] bytes = Arrays.copyOfRange(message, offset, offset + readFieldLength(message, offset, end));
        long header = Wire.readU32(bytes, 0);
        Field field = findField(header);
        if (field != null && header == (field.header | MASK_FLAG) + field.length) {
            long mask = field.readValue(bytes, HEADER_LENGTH + field.length) & field.fullMask;
            if (mask == 0) {
                return new byte[0];
            } else if (mask == field.fullMask) {
                Wire.writeU32(bytes, 0, field.header);
                return Arrays.copyOf(bytes, HEADER_LENGTH + field.length);
            }
        }
        return bytes;
    }

    /** Returns whether the fields from {@code offset} to {@code end} are known, have no masks, and are in ascending order. */
    static boolean areNormalized(byte[] message, int offset, int end) {
        long lastHeader = 0;
        for (; offset < end; offset += readFieldLength(message, offset, end)) {
            long header = offset + HEADER_LENGTH > end ? 0 : Wire.readU32(message, offset);
            Field field = findField(header);
            if (field == null || field.header != header || header <= lastHeader) {
                return false;
            }
            lastHeader = header;
        }
        return true;
    }

    private long readValue(byte[] message, int offset) {
        long value = 0;
        for (int index = 0; index < length; index++) {
            value = value << 8 | (message[offset + index] & 0xff);
        }
        return value;
    }

    void writeTo(MessageWriter writer, long value) {
        writer.writeU32(header).writeUnsigned(value, length);
    }

    void writeMaskedTo(MessageWriter writer, long value, long mask) {
        writer.writeU32((header | MASK_FLAG) + length)
                .writeUnsigned(value, length)
                .writeUnsigned(mask, length);
    }

    /** Returns this field's exact value in the match at {@code matchOffset}, or -1 if it has none. */
    public long findValue(byte[] message, int matchOffset) {
        int offset = findValueOffset(message, matchOffset, header);
        return offset < 0 ? -1 : readValue(message, offset);
    }

    /** Returns the addresses that this field has in the match at {@code matchOffset}: all, if it is absent. */
    public Prefix readPrefix(byte[] message, int matchOffset) {
        int offset = findValueOffset(message, matchOffset, (header | MASK_FLAG) + length);
        if (offset >= 0) {
            return Prefixes.create(
                    (int) readValue(message, offset), Long.bitCount(readValue(message, offset + length)));
        }
        long address = findValue(message, matchOffset);
        return address < 0 ? Prefix.getDefaultInstance() : Prefixes.fromIp((int) address);
    }

    private static int findValueOffset(byte[] message, int matchOffset, long fieldHeader) {
        int end = matchOffset + readMatchLength(message, matchOffset);
        for (int offset = matchOffset + HEADER_LENGTH; offset < end; offset += readFieldLength(message, offset, end)) {
            if (readFieldLength(message, offset, end) > HEADER_LENGTH && Wire.readU32(message, offset) == fieldHeader) {
                return offset + HEADER_LENGTH;
            }
        }
        return -1;
    }

    /** Returns the length of a match without its padding. */
    static int readMatchLength(byte[] message, int matchOffset) {
        return Wire.readItemLength(message, matchOffset, Short.BYTES, HEADER_LENGTH);
    }

    /** Returns the length, header included, of the field at {@code offset} in a match that ends at {@code end}. */
    static int readFieldLength(byte[] message, int offset, int end) {
        int length = offset + HEADER_LENGTH > end ? HEADER_LENGTH : HEADER_LENGTH + (message[offset + 3] & 0xff);
        if (offset + length > end) {
            throw new MalformedMessageException("the field at offset " + offset + " exceeds its match");
        }
        return length;
    }
}
