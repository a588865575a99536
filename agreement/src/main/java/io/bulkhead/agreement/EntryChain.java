package io.bulkhead.agreement;

import com.google.protobuf.ByteString;
import java.util.Collection;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** The consecutive entries that make up one state of the store. */
final class EntryChain {
    private final NavigableMap<Long, Entry> entries = new TreeMap<>();

    Collection<Entry> getEntries() {
        return entries.values();
    }

    long getFirstIndex() {
        return entries.isEmpty() ? 0 : entries.firstKey();
    }

    long getLastIndex() {
        return entries.isEmpty() ? 0 : entries.lastKey();
    }

    @Nullable
    Entry findEntry(long index, ByteString digest) {
        Entry entry = entries.get(index);
        return entry != null && entry.digest().equals(digest) ? entry : null;
    }

    Entry getFirstEntry() {
        return entries.firstEntry().getValue();
    }

    /** Makes this the chain that ends at {@code lastIndex}. {@code added} has those of its entries that this lacks. */
    void moveTo(long lastIndex, List<Entry> added) {
        added.forEach(entry -> entries.put(entry.getIndex(), entry));
        entries.tailMap(lastIndex, false).clear();
        if (!entries.isEmpty()) {
            entries.headMap(entries.lastEntry().getValue().content().getFirstIndex())
                    .clear();
        }
    }

    EntryChain copy() {
        EntryChain copy = new EntryChain();
        copy.entries.putAll(entries);
        return copy;
    }
}
