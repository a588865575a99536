package io.bulkhead.client;

import io.bulkhead.model.FlowState;
import io.bulkhead.model.RefusalReason;
import org.jspecify.annotations.Nullable;

/** A flow's state after a change. {@code sequence} is the same on every gateway. */
public record FlowEvent(
        long sequence,
        String id,
        long revision,
        FlowState state,
        @Nullable RefusalReason reason,
        boolean forwarding,
        Health health,
        @Nullable String healthCause) {}
