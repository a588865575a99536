package io.bulkhead.lab.evidence;

import io.bulkhead.model.FlowState;
import org.jspecify.annotations.Nullable;

/** A flow's state as the client saw it through the API. */
public record StateRecord(
        long timeUs,
        String flowId,
        long revision,
        FlowState state,
        @Nullable String reason) {}
