package io.bulkhead.agreement;

import io.bulkhead.agreement.wire.DiskState;

/**
 * The contents of a disk, hashed and indexed. That takes time in proportion to the store, so a process does it while the rest
 * of it starts. One {@link Agreement} takes it over.
 */
public final class IndexedDisk {
    final DiskState state;
    final boolean isDamaged;
    final EntryChain chain = new EntryChain();
    final StoreIndex index;

    public IndexedDisk(DiskContents contents) {
        state = contents.state();
        isDamaged = contents.isDamaged();
        chain.moveTo(
                state.getTip().getStatement().getIndex(),
                contents.entries().stream().map(Entry::of).toList());
        index = new StoreIndex().moveTo(chain);
    }
}
