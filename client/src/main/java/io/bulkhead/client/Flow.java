package io.bulkhead.client;

import io.bulkhead.model.FlowSpec;
import io.bulkhead.model.FlowState;
import io.bulkhead.model.RefusalReason;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A stored flow.
 *
 * @param deleteRequested whether the latest change is a delete, which may still be pending
 * @param detail explains {@code reason} with numbers
 * @param forwarding whether {@code health} is OK or DEGRADED; a refused flow may still forward
 * @param healthCause null if {@code health} is OK
 * @param paths the active path, then the standby
 */
public record Flow(
        String id,
        long revision,
        FlowSpec spec,
        FlowState state,
        boolean deleteRequested,
        @Nullable RefusalReason reason,
        @Nullable String detail,
        boolean forwarding,
        Health health,
        @Nullable String healthCause,
        List<Path> paths,
        long changedAtMs) {

    /** An end-to-end path, as the parent sees it. {@code role} is {@code active} or {@code standby}. */
    public record Path(String role, List<String> domains, List<String> boundaryLinks, int latencyUs) {}
}
