package io.bulkhead.lab.evidence;

import io.bulkhead.model.FlowSpec;
import org.jspecify.annotations.Nullable;

/**
 * An operator request.
 *
 * @param flow null for a delete
 * @param ackedUs null without an acknowledgement
 * @param revision null without an acknowledgement
 */
public record RequestRecord(
        String flowId,
        @Nullable FlowSpec flow,
        long sentUs,
        @Nullable Long ackedUs,
        @Nullable Long revision) {}
