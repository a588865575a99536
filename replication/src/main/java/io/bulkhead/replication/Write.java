package io.bulkhead.replication;

import com.google.protobuf.MessageLite;
import org.jspecify.annotations.Nullable;

/** Sets {@code key} of {@code table} (0 to 255) to {@code value}, or deletes it if {@code value} is null. */
public record Write(int table, long key, @Nullable MessageLite value) {
    public Write {
        if (table < 0 || table >= Tables.TABLE_COUNT) {
            throw new IllegalArgumentException("table must be from 0 to 255, but is " + table);
        }
    }
}
