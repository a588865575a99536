package io.bulkhead.agreement;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnknownFieldSet;
import io.bulkhead.agreement.wire.StoreEntry;

/** A store entry with its digest, which covers the digest of its parent and so the whole chain. */
record Entry(StoreEntry content, ByteString digest) {
    /** About what an entry costs besides its records, on disk and in memory. */
    private static final int OVERHEAD_BYTES = 1_024;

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
