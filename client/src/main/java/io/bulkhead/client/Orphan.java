package io.bulkhead.client;

import io.bulkhead.model.FlowSpec;
import io.bulkhead.model.IpProtocol;
import org.jspecify.annotations.Nullable;

/**
 * An ingress entry that a switch has and the parent's log lacks, after a loss of state.
 *
 * @param id names the match and the entry's version
 * @param state {@code kept}, or {@code discarding} until its switch confirms the discard
 * @param destination null if its packets are addressed to no endpoint
 * @param reverse whether it carries the replies of a bidirectional flow, whose source port is {@code port}
 * @param match its packets as text, in place of {@code destinationIp} and {@code protocol}; null for one port between two hosts
 * @param storedFlowId the flow that has its match and an earlier request, if there is one
 * @param spec its request by its domain's word, unless that has lost it too
 * @param revision that of {@code spec}, or 0
 */
public record Orphan(
        String id,
        String state,
        String domain,
        String source,
        @Nullable String destination,
        @Nullable String destinationIp,
        @Nullable IpProtocol protocol,
        int port,
        boolean reverse,
        @Nullable String match,
        int bandwidthKbps,
        int pathCount,
        @Nullable String storedFlowId,
        @Nullable FlowSpec spec,
        long revision) {}
