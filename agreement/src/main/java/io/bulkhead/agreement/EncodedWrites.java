package io.bulkhead.agreement;

import com.google.protobuf.ByteString;
import io.bulkhead.replication.Write;
import java.util.List;

/** One append, serialized and hashed. Any thread may do that work, which would otherwise delay the replica's votes. */
public final class EncodedWrites {
    final ByteString bytes;
    final ByteString digest;
    final List<StoreRecord> records;

    public EncodedWrites(List<Write> writes) {
        bytes = StoreRecord.encode(writes);
        digest = Entry.computeRecordsDigest(bytes);
        records = StoreRecord.decode(bytes);
    }
}
