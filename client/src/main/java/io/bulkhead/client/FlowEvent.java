package io.bulkhead.client;

import com.fasterxml.jackson.annotation.JsonSetter;
import com.fasterxml.jackson.annotation.Nulls;
import io.bulkhead.model.FlowState;
import io.bulkhead.model.RefusalReason;
import java.util.List;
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
        @Nullable String healthCause,
        @JsonSetter(nulls = Nulls.AS_EMPTY) List<Receiver> receivers) {
    /** One of a stream's receivers. */
    public record Receiver(
            String destination,
            FlowState state,
            @Nullable RefusalReason reason,
            boolean forwarding,
            Health health,
            @Nullable String healthCause) {}
}
