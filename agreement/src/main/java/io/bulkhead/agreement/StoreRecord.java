package io.bulkhead.agreement;

import com.google.protobuf.ByteString;
import com.google.protobuf.CodedOutputStream;
import com.google.protobuf.MessageLite;
import com.google.protobuf.UnsafeByteOperations;
import io.bulkhead.replication.Write;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;

/**
 * One write within an entry: a table number (one byte), a key (eight), the value's length or -1 for a deletion (four),
 * and the value. Instances are compared by identity.
 */
final class StoreRecord {
    private static final int HEADER_BYTES = 1 + Long.BYTES + Integer.BYTES;

    final int table;
    final long key;
    private final ByteString records;
    private final int offset;
    private final int valueLength;

    private StoreRecord(ByteString records, ByteBuffer input) {
        this.records = records;
        offset = input.position();
        table = Byte.toUnsignedInt(input.get());
        key = input.getLong();
        valueLength = input.getInt();
        input.position(offset + getByteCount());
    }

    static List<StoreRecord> decode(ByteString records) {
        List<StoreRecord> decoded = new ArrayList<>();
        ByteBuffer input = records.asReadOnlyByteBuffer().slice();
        while (input.hasRemaining()) {
            decoded.add(new StoreRecord(records, input));
        }
        return decoded;
    }

    static ByteString copyRecords(List<StoreRecord> records) {
        ByteBuffer output = ByteBuffer.allocate(
                records.stream().mapToInt(StoreRecord::getByteCount).sum());
        for (StoreRecord record : records) {
            record.records
                    .substring(record.offset, record.offset + record.getByteCount())
                    .copyTo(output);
        }
        return UnsafeByteOperations.unsafeWrap(output.array());
    }

    static ByteString encode(List<Write> writes) {
        ByteBuffer output = ByteBuffer.allocate(
                writes.stream().mapToInt(StoreRecord::countBytes).sum());
        for (Write write : writes) {
            MessageLite value = write.value();
            output.put((byte) write.table())
                    .putLong(write.key())
                    .putInt(value == null ? -1 : value.getSerializedSize());
            if (value != null) {
                writeMessage(value, output);
            }
        }
        return UnsafeByteOperations.unsafeWrap(output.array());
    }

    static int countBytes(Write write) {
        MessageLite value = write.value();
        return HEADER_BYTES + (value == null ? 0 : value.getSerializedSize());
    }

    /** Serializes {@code message} deterministically at the position of {@code output}, which has an array. */
    static void writeMessage(MessageLite message, ByteBuffer output) {
        int size = message.getSerializedSize();
        CodedOutputStream stream =
                CodedOutputStream.newInstance(output.array(), output.arrayOffset() + output.position(), size);
        stream.useDeterministicSerialization();
        try {
            message.writeTo(stream);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
        output.position(output.position() + size);
    }

    boolean isDeletion() {
        return valueLength < 0;
    }

    int getByteCount() {
        return HEADER_BYTES + Math.max(valueLength, 0);
    }

    ByteString getValue() {
        return records.substring(offset + HEADER_BYTES, offset + getByteCount());
    }
}
