package io.bulkhead.client;

import com.fasterxml.jackson.annotation.JsonSetter;
import com.fasterxml.jackson.annotation.Nulls;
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
 * @param healthDetail says what to do about {@code healthCause}, if an operator can do something
 * @param maxQueueDelayMs how long its packets may wait in queues, beyond the latency of its path
 * @param measuredLossPpm the packets in a million that its active path has lately lost between domains
 * @param measuredLatencyUs null unless it exceeds the flow's bound
 * @param latencyErrorUs by how much the proven latency is below {@code measuredLatencyUs}
 * @param sharedSrlgs the SRLGs that both paths cross, of those that the parent knows
 * @param confirmedBy the domains or regions on whose word it is deleted
 * @param paths the active path, then the standby; empty with {@code receivers}
 * @param receivers one for each of the specification's {@code destinations}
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
        @Nullable String healthDetail,
        int maxQueueDelayMs,
        int measuredLossPpm,
        @Nullable Integer measuredLatencyUs,
        @Nullable Integer latencyErrorUs,
        @JsonSetter(nulls = Nulls.AS_EMPTY) List<String> sharedSrlgs,
        @JsonSetter(nulls = Nulls.AS_EMPTY) List<String> confirmedBy,
        List<Path> paths,
        @JsonSetter(nulls = Nulls.AS_EMPTY) List<Receiver> receivers,
        long changedAtMs) {

    /** The fields are those of a flow with one destination. */
    public record Receiver(
            String destination,
            FlowState state,
            @Nullable RefusalReason reason,
            @Nullable String detail,
            boolean forwarding,
            Health health,
            @Nullable String healthCause,
            @Nullable String healthDetail,
            int measuredLossPpm,
            @Nullable Integer measuredLatencyUs,
            @JsonSetter(nulls = Nulls.AS_EMPTY) List<String> sharedSrlgs,
            @JsonSetter(nulls = Nulls.AS_EMPTY) List<Path> paths) {}

    /** An end-to-end path, as the parent sees it. {@code role} is {@code active} or {@code standby}. */
    public record Path(String role, List<String> domains, List<String> boundaryLinks, int latencyUs) {}
}
