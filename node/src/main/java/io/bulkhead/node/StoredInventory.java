package io.bulkhead.node;

import com.google.protobuf.ByteString;
import com.google.protobuf.BytesValue;
import com.google.protobuf.InvalidProtocolBufferException;
import io.bulkhead.replication.Replica;
import io.bulkhead.replication.StoreContents;
import io.bulkhead.replication.Write;
import org.jspecify.annotations.Nullable;

/** The inventory that {@code network apply} has put in a group's store. */
final class StoredInventory {
    /** The controllers number their tables from 0. */
    private static final int TABLE = 255;

    private static final long KEY = 0;

    private StoredInventory() {}

    static ByteString read(StoreContents store, ByteString initialInventory) throws InvalidProtocolBufferException {
        ByteString stored = store.getTable(TABLE).get(KEY);
        return stored == null ? initialInventory : BytesValue.parseFrom(stored).getValue();
    }

    /** Returns the encoded {@link BytesValue} that a follower has applied, if any. */
    static @Nullable ByteString findApplied(Replica replica) {
        return replica.findAppliedValue(TABLE, KEY);
    }

    static Write createWrite(ByteString inventory) {
        return new Write(TABLE, KEY, BytesValue.of(inventory));
    }
}
