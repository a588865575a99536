package io.bulkhead.replay;

import com.google.protobuf.MessageLite;
import io.bulkhead.attestation.wire.Output;
import org.jspecify.annotations.Nullable;

/** An output whose {@code message}, if it has one, is not encoded yet. */
record PendingOutput(
        String origin,
        boolean isForGateway,
        Output.Builder header,
        @Nullable MessageLite message) {
    Output encode() {
        return message == null
                ? header.build()
                : header.setMessage(message.toByteString()).build();
    }
}
