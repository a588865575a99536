package io.bulkhead.agreement;

import io.bulkhead.agreement.wire.DiskState;
import io.bulkhead.agreement.wire.StoreEntry;
import java.util.List;

/**
 * What a replica finds on its disk when it starts.
 *
 * @param entries the chain that ends at the state's tip, oldest first
 * @param isDamaged whether the disk was corrupt, so that it is known to have lost data
 */
public record DiskContents(DiskState state, List<StoreEntry> entries, boolean isDamaged) {
    public static final DiskContents EMPTY = new DiskContents(DiskState.getDefaultInstance(), List.of(), false);
}
