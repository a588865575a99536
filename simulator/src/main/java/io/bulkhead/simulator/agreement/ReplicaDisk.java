package io.bulkhead.simulator.agreement;

import io.bulkhead.agreement.DiskContents;
import io.bulkhead.agreement.DiskStore;
import io.bulkhead.agreement.DiskWrite;
import io.bulkhead.agreement.wire.DiskState;
import io.bulkhead.agreement.wire.StoreEntry;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;

/** A replica's disk, on which each write is atomic. */
final class ReplicaDisk {
    private final NavigableMap<Long, StoreEntry> entries = new TreeMap<>();
    private DiskState state = DiskState.getDefaultInstance();

    ReplicaDisk copy() {
        ReplicaDisk copy = new ReplicaDisk();
        copy.entries.putAll(entries);
        copy.state = state;
        return copy;
    }

    /** Returns what restoring a backup of this disk writes at {@code wallTimeMs}. */
    ReplicaDisk restore(long wallTimeMs) {
        ReplicaDisk restored = copy();
        restored.state = DiskStore.createRestoredState(state, wallTimeMs);
        return restored;
    }

    DiskContents readContents() {
        return new DiskContents(state, List.copyOf(entries.values()), false);
    }

    void applyWrite(DiskWrite write) {
        write.entries().forEach(entry -> entries.put(entry.getIndex(), entry));
        state = write.state();
        entries.headMap(write.firstIndex()).clear();
        entries.tailMap(state.getTip().getStatement().getIndex(), false).clear();
    }
}
