package io.bulkhead.replication;

import com.google.protobuf.ByteString;
import it.unimi.dsi.fastutil.longs.Long2ObjectMap;

/** An immutable copy of the committed state of a replicated store. */
public interface StoreContents {
    /** Returns the entries of {@code table}, in no particular order. */
    Long2ObjectMap<ByteString> getTable(int table);
}
