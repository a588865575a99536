package io.bulkhead.controller;

import com.google.protobuf.ByteString;
import com.google.protobuf.MessageLite;
import io.bulkhead.replication.StoreContents;
import io.bulkhead.replication.Write;
import it.unimi.dsi.fastutil.longs.Long2ObjectLinkedOpenHashMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** The contents of a store after some writes. */
public final class PatchedStore implements StoreContents {
    private final StoreContents base;
    private final Map<Integer, Long2ObjectMap<ByteString>> changedTables = new HashMap<>();

    public PatchedStore(StoreContents base, List<Write> writes) {
        this.base = base;
        for (Write write : writes) {
            Long2ObjectMap<ByteString> table = changedTables.computeIfAbsent(
                    write.table(), number -> new Long2ObjectLinkedOpenHashMap<>(base.getTable(number)));
            MessageLite value = write.value();
            if (value == null) {
                table.remove(write.key());
            } else {
                table.put(write.key(), value.toByteString());
            }
        }
    }

    @Override
    public Long2ObjectMap<ByteString> getTable(int table) {
        Long2ObjectMap<ByteString> changed = changedTables.get(table);
        return changed != null ? changed : base.getTable(table);
    }
}
