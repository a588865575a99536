package io.bulkhead.replication;

import com.google.protobuf.ByteString;
import com.google.protobuf.CodedInputStream;
import com.google.protobuf.CodedOutputStream;
import com.google.protobuf.MessageLite;
import com.google.protobuf.UnsafeByteOperations;
import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectMaps;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import java.io.IOException;
import java.util.List;
import java.util.stream.Stream;

/**
 * The contents of a store, and the encoding of changes to it, which log entries and snapshots share. Not thread-safe.
 *
 * <p>A record is a table number (one byte), a key (varint), and then 0 for a deletion, or else the value's length plus
 * one (varint) and the value.
 */
final class Tables implements StoreContents {
    static final int TABLE_COUNT = 256;

    private final List<Long2ObjectOpenHashMap<ByteString>> tables;

    Tables() {
        this(Stream.generate(() -> new Long2ObjectOpenHashMap<ByteString>(0))
                .limit(TABLE_COUNT)
                .toList());
    }

    private Tables(List<Long2ObjectOpenHashMap<ByteString>> tables) {
        this.tables = tables;
    }

    @Override
    public Long2ObjectMap<ByteString> getTable(int table) {
        return Long2ObjectMaps.unmodifiable(tables.get(table));
    }

    /** Returns an independent copy. It shares the values, so it costs two array copies per table. */
    Tables copy() {
        return new Tables(tables.stream().map(Long2ObjectOpenHashMap::clone).toList());
    }

    /** Applies all records up to the end of {@code input}. */
    void applyRecords(CodedInputStream input) throws IOException {
        while (!input.isAtEnd()) {
            Long2ObjectOpenHashMap<ByteString> table = tables.get(Byte.toUnsignedInt(input.readRawByte()));
            long key = input.readUInt64();
            int length = input.readUInt32() - 1;
            if (length < 0) {
                table.remove(key);
            } else {
                table.put(key, UnsafeByteOperations.unsafeWrap(input.readRawBytes(length)));
            }
        }
    }

    /** Writes the records that turn an empty store into this one. */
    void writeRecords(CodedOutputStream output) throws IOException {
        for (int table = 0; table < TABLE_COUNT; table++) {
            for (Long2ObjectMap.Entry<ByteString> entry : Long2ObjectMaps.fastIterable(tables.get(table))) {
                writeHeader(output, table, entry.getLongKey(), entry.getValue().size());
                output.writeRawBytes(entry.getValue());
            }
        }
    }

    static void writeRecord(CodedOutputStream output, Write write) throws IOException {
        MessageLite value = write.value();
        writeHeader(output, write.table(), write.key(), value == null ? -1 : value.getSerializedSize());
        if (value != null) {
            value.writeTo(output);
        }
    }

    static int computeRecordSize(Write write) {
        MessageLite value = write.value();
        int length = value == null ? -1 : value.getSerializedSize();
        return 1
                + CodedOutputStream.computeUInt64SizeNoTag(write.key())
                + CodedOutputStream.computeUInt32SizeNoTag(length + 1)
                + Math.max(length, 0);
    }

    private static void writeHeader(CodedOutputStream output, int table, long key, int length) throws IOException {
        output.writeRawByte((byte) table);
        output.writeUInt64NoTag(key);
        output.writeUInt32NoTag(length + 1);
    }
}
