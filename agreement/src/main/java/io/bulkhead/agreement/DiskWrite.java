package io.bulkhead.agreement;

import io.bulkhead.agreement.wire.DiskState;
import io.bulkhead.agreement.wire.StoreEntry;
import java.util.List;

/** Entries to add to the disk, and then the state to store. Entries below {@code firstIndex} may then be deleted. */
public record DiskWrite(List<StoreEntry> entries, DiskState state, long firstIndex) {}
