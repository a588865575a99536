package io.bulkhead.controller.parent.update;

import io.bulkhead.allocation.RefusalProof;
import io.bulkhead.allocation.Shortage;
import io.bulkhead.controller.parent.child.NetworkChanges;
import io.bulkhead.controller.parent.state.Flow;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The next attempt for a flow whose update failed. */
final class Retry {
    /** A proof, and the {@link #seenVersion} of the update that found it. */
    record VersionedProof(RefusalProof proof, long cutId, long seenVersion) {}

    final Flow flow;

    /** Null if the attempt waits only for its time. Otherwise it also waits for {@link RetryCauses}. */
    final @Nullable Shortage shortage;

    /** The value of {@link NetworkChanges#getVersion} when the failed update began. */
    final long seenVersion;

    /** Newest first. The flow does not fit while any of them is valid. */
    List<VersionedProof> proofs = List.of();

    /** From this time on the attempt is made even if nothing has changed. */
    long expiryNs;

    long dueNs;

    /** A result of {@link RetryCauses#findCause}, from the time at which the attempt is scheduled. */
    int cause = RetryCauses.NONE;

    Retry(Flow flow, @Nullable Shortage shortage, long seenVersion) {
        this.flow = flow;
        this.shortage = shortage;
        this.seenVersion = seenVersion;
    }
}
