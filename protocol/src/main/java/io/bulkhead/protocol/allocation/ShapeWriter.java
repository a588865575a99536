package io.bulkhead.protocol.allocation;

import com.google.protobuf.ByteString;
import com.google.protobuf.WireFormat;
import io.bulkhead.protocol.LegCredit;
import io.bulkhead.protocol.LegRequest;
import io.bulkhead.protocol.Reserve;
import io.bulkhead.protocol.SideRequest;
import java.util.Arrays;

/**
 * Encodes the shape of a {@link PackedRequest}. A storm has 200,000 of them, and the generated builders allocate 1 KB for
 * each. Fields may be added in any order.
 */
public final class ShapeWriter {
    private static final ThreadLocal<ShapeWriter> INSTANCES = ThreadLocal.withInitial(ShapeWriter::new);

    private byte[] bytes = new byte[256];
    private int size;
    private int requestOffset;
    private int fixedLegsOffset;
    private int fixedLegsEnd;

    private ShapeWriter() {}

    /** Returns this thread's writer, without the fields of its previous shape. */
    public static ShapeWriter beginShape() {
        ShapeWriter writer = INSTANCES.get();
        writer.size = 0;
        writer.fixedLegsEnd = 0;
        writer.requestOffset = writer.beginField(Reserve.REQUEST_FIELD_NUMBER);
        return writer;
    }

    public void addSide(int[] terminals, int[] avoidedSrlgs) {
        int offset = beginField(LegRequest.SIDES_FIELD_NUMBER);
        writePacked(SideRequest.TERMINALS_FIELD_NUMBER, terminals);
        writePacked(SideRequest.AVOIDED_SRLGS_FIELD_NUMBER, avoidedSrlgs);
        endField(offset);
    }

    /** {@code fieldNumber} is that of a boolean in {@link LegRequest}. */
    public void setFlag(int fieldNumber, boolean value) {
        writeUnsigned(fieldNumber, value ? 1 : 0);
    }

    public void addFixedLegId(long legId) {
        // Consecutive IDs share one packed field.
        if (size != fixedLegsEnd || size - fixedLegsOffset + Long.BYTES > 0x7f) {
            fixedLegsOffset = beginField(LegRequest.FIXED_LEG_IDS_FIELD_NUMBER);
        }
        writeFixed64(legId);
        endField(fixedLegsOffset);
        fixedLegsEnd = size;
    }

    public void addCredit(long legId, int bandwidthKbps, boolean isFirstLeg) {
        int offset = beginField(LegRequest.CREDITS_FIELD_NUMBER);
        writeVarint(LegCredit.LEG_ID_FIELD_NUMBER << 3 | WireFormat.WIRETYPE_FIXED64);
        writeFixed64(legId);
        writeUnsigned(LegCredit.BANDWIDTH_KBPS_FIELD_NUMBER, bandwidthKbps);
        writeUnsigned(LegCredit.FIRST_LEG_FIELD_NUMBER, isFirstLeg ? 1 : 0);
        endField(offset);
    }

    /** Merges {@code fields} into the shape. */
    public void addFields(LegRequest fields) {
        for (byte value : fields.toByteArray()) {
            writeByte(value);
        }
    }

    /** Ends the shape. {@code budgetsUs} has the target and the limit of each side. */
    public PackedRequest buildRequest(int bandwidthKbps, int[] budgetsUs) {
        endField(requestOffset);
        return new PackedRequest(ByteString.copyFrom(bytes, 0, size), bandwidthKbps, budgetsUs);
    }

    private void writeUnsigned(int fieldNumber, int value) {
        if (value != 0) {
            writeVarint(fieldNumber << 3 | WireFormat.WIRETYPE_VARINT);
            writeVarint(value);
        }
    }

    private void writePacked(int fieldNumber, int[] values) {
        if (values.length > 0) {
            int offset = beginField(fieldNumber);
            for (int value : values) {
                writeVarint(value);
            }
            endField(offset);
        }
    }

    /** Starts a length-delimited field, and returns the offset of the one byte that it reserves for the length. */
    private int beginField(int fieldNumber) {
        writeVarint(fieldNumber << 3 | WireFormat.WIRETYPE_LENGTH_DELIMITED);
        writeByte(0);
        return size - 1;
    }

    private void endField(int lengthOffset) {
        int offset = lengthOffset;
        int length = size - lengthOffset - 1;
        for (; length > 0x7f; length >>>= 7) {
            writeByte(0);
            System.arraycopy(bytes, offset, bytes, offset + 1, size - offset - 1);
            bytes[offset++] = (byte) (length | 0x80);
        }
        bytes[offset] = (byte) length;
    }

    private void writeVarint(int unsignedValue) {
        int rest = unsignedValue;
        for (; (rest & ~0x7f) != 0; rest >>>= 7) {
            writeByte(rest | 0x80);
        }
        writeByte(rest);
    }

    private void writeFixed64(long value) {
        for (int shift = 0; shift < Long.SIZE; shift += Byte.SIZE) {
            writeByte((int) (value >>> shift));
        }
    }

    private void writeByte(int value) {
        if (size == bytes.length) {
            bytes = Arrays.copyOf(bytes, 2 * size);
        }
        bytes[size++] = (byte) value;
    }
}
