package io.bulkhead.controller.domain.state;

import com.google.protobuf.InvalidProtocolBufferException;
import com.google.protobuf.MessageLite;
import com.google.protobuf.Parser;
import io.bulkhead.controller.domain.DomainTable;
import io.bulkhead.replication.StoreContents;
import io.bulkhead.replication.Write;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Typed access to the tables of a domain's store. */
public final class StoreTables {
    private StoreTables() {}

    /** Creates a write of {@code value}, or a deletion if that is null. */
    public static Write createWrite(DomainTable table, long key, @Nullable MessageLite value) {
        return new Write(table.getNumber(), key, value);
    }

    /** Returns the records in order of their keys, so that a restore is deterministic. */
    public static <T> List<T> readTable(StoreContents store, DomainTable table, Parser<T> parser) {
        long[] keys = store.getTable(table.getNumber()).keySet().toLongArray();
        Arrays.sort(keys);
        List<T> records = new ArrayList<>(keys.length);
        for (long key : keys) {
            records.add(readRecord(store, table, key, parser));
        }
        return records;
    }

    /** Requires {@code key} to be present. */
    public static <T> T readRecord(StoreContents store, DomainTable table, long key, Parser<T> parser) {
        try {
            return parser.parseFrom(store.getTable(table.getNumber()).get(key));
        } catch (InvalidProtocolBufferException e) {
            throw new IllegalStateException("key " + key + " of table " + table + " is not a valid record", e);
        }
    }
}
