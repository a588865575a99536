package io.bulkhead.controller.parent.update;

import io.bulkhead.controller.parent.child.NetworkChanges;
import io.bulkhead.controller.parent.state.Flow;
import io.bulkhead.routing.Shortage;
import org.jspecify.annotations.Nullable;

/** The next attempt for a flow whose update failed. */
final class Retry {
    final Flow flow;

    /** Null if the attempt waits only for its time. Otherwise it also waits for capacity here, or another topology. */
    final @Nullable Shortage shortage;

    /** The value of {@link NetworkChanges#getVersion} when the failed update began. */
    final long seenVersion;

    /** From this time on the attempt is made even if nothing has changed. */
    final long expiryNs;

    long dueNs;

    Retry(Flow flow, @Nullable Shortage shortage, long seenVersion, long expiryNs) {
        this.flow = flow;
        this.shortage = shortage;
        this.seenVersion = seenVersion;
        this.expiryNs = expiryNs;
    }
}
