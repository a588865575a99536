package io.bulkhead.agreement;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnknownFieldSet;
import io.bulkhead.agreement.wire.StoreEntry;
import java.util.ArrayList;
import java.util.List;
import java.util.function.ToIntFunction;

/** A store entry with its digest, which covers the digest of its parent and so the whole chain. */
record Entry(StoreEntry content, ByteString digest) {
    /** About what an entry costs besides its records, on disk and in memory. */
    private static final int OVERHEAD_BYTES = 1_024;

    /** For an entry's own records, and again for those that it carries. A peer copies an entry in one message. */
    static final int MAX_RECORDS_BYTES = 4 << 20;

    /** Returns at least one list. Each has at most {@link #MAX_RECORDS_BYTES}, or a single record. */
    static <R> List<List<R>> partitionRecords(List<R> records, ToIntFunction<R> byteCounter) {
        List<List<R>> parts = new ArrayList<>(1);
        int startIndex = 0;
        long partBytes = 0;
        for (int index = 0; index < records.size(); index++) {
            int byteCount = byteCounter.applyAsInt(records.get(index));
            if (partBytes > 0 && partBytes + byteCount > MAX_RECORDS_BYTES) {
                parts.add(records.subList(startIndex, index));
                startIndex = index;
                partBytes = 0;
            }
            partBytes += byteCount;
        }
        parts.add(records.subList(startIndex, records.size()));
        return parts;
    }

    static Entry of(StoreEntry content) {
        return of(content, computeRecordsDigest(content.getRecords()));
    }

    static ByteString computeRecordsDigest(ByteString records) {
        return new Digest("bulkhead records").add(records).finish();
    }

    static Entry of(StoreEntry content, ByteString recordsDigest) {
        ByteString digest = new Digest("bulkhead entry")
                .add(content.getGeneration())
                .add(content.getIndex())
                .add(content.getFirstIndex())
                .add(content.getParentDigest())
                .add(content.getCarriedRecords())
                .add(recordsDigest)
                .finish();
        return new Entry(
                content.toBuilder()
                        .setUnknownFields(UnknownFieldSet.getDefaultInstance())
                        .build(),
                digest);
    }

    long getIndex() {
        return content.getIndex();
    }

    long getByteCount() {
        return OVERHEAD_BYTES
                + (long) content.getCarriedRecords().size()
                + content.getRecords().size();
    }
}
