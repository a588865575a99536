package io.bulkhead.controller;

import com.google.protobuf.ByteString;
import com.google.protobuf.MessageLite;
import com.google.protobuf.Parser;
import io.bulkhead.controller.parent.state.LogBatch;
import io.bulkhead.replication.StoreContents;
import io.bulkhead.replication.Write;
import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import it.unimi.dsi.fastutil.longs.LongAVLTreeSet;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BiFunction;
import java.util.function.LongPredicate;
import org.jspecify.annotations.Nullable;

/** Collects the writes that remove a store's references to elements that its inventory lacks, in the order of the keys. */
public final class RecordCleaner {
    private final StoreContents store;
    private final List<Write> writes = new ArrayList<>();

    public RecordCleaner(StoreContents store) {
        this.store = store;
    }

    /** {@code cleaner} takes a key and its record, and returns the record to keep, or null to delete it. */
    public <M extends MessageLite> void cleanTable(
            int table, Parser<M> parser, BiFunction<Long, M, @Nullable M> cleaner) {
        Long2ObjectMap<ByteString> entries = store.getTable(table);
        for (long key : new LongAVLTreeSet(entries.keySet())) {
            M record = LogBatch.parseValue(parser, entries.get(key));
            M cleaned = cleaner.apply(key, record);
            if (!record.equals(cleaned)) {
                writes.add(new Write(table, key, cleaned));
            }
        }
    }

    public void deleteKeys(int table, LongPredicate isObsolete) {
        for (long key : new LongAVLTreeSet(store.getTable(table).keySet())) {
            if (isObsolete.test(key)) {
                writes.add(new Write(table, key, null));
            }
        }
    }

    public List<Write> getWrites() {
        return writes;
    }
}
