package io.bulkhead.controller.domain;

import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import com.google.protobuf.MessageLite;
import com.google.protobuf.Parser;
import io.bulkhead.replication.StoreContents;
import io.bulkhead.replication.Write;
import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Typed access to the tables of a domain's store. */
final class StoreTables {
    private StoreTables() {}

    /** Creates a write of {@code value}, or a deletion if that is null. */
    static Write createWrite(DomainTable table, long key, @Nullable MessageLite value) {
        return new Write(table.getNumber(), key, value);
    }

    /** Returns the records in order of their keys, so that a restore is deterministic. */
    static <T> List<T> readTable(StoreContents store, DomainTable table, Parser<T> parser) {
        Long2ObjectMap<ByteString> entries = store.getTable(table.getNumber());
        long[] keys = entries.keySet().toLongArray();
        Arrays.sort(keys);
        List<T> records = new ArrayList<>(keys.length);
        for (long key : keys) {
            try {
                records.add(parser.parseFrom(entries.get(key)));
            } catch (InvalidProtocolBufferException e) {
                throw new IllegalStateException("key " + key + " of table " + table + " is not a valid record", e);
            }
        }
        return records;
    }
}
