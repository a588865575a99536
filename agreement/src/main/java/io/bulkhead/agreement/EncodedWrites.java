package io.bulkhead.agreement;

import com.google.protobuf.ByteString;
import io.bulkhead.replication.Write;
import java.util.List;

/** One append, serialized and hashed. Any thread may do that work, which would otherwise delay the replica's votes. */
public final class EncodedWrites {
    /** The records of one entry. */
    record Part(ByteString bytes, ByteString digest, List<StoreRecord> records) {
        static final Part EMPTY = encode(List.of());

        private static Part encode(List<Write> writes) {
            ByteString bytes = StoreRecord.encode(writes);
            return new Part(bytes, Entry.computeRecordsDigest(bytes), StoreRecord.decode(bytes));
        }
    }

    /** At least one. */
    final List<Part> parts;

    public EncodedWrites(List<Write> writes) {
        parts = Entry.partitionRecords(writes, StoreRecord::countBytes).stream()
                .map(Part::encode)
                .toList();
    }

    long getByteCount() {
        return parts.stream().mapToLong(part -> part.bytes.size()).sum();
    }
}
