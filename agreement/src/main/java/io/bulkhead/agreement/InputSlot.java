package io.bulkhead.agreement;

import com.google.protobuf.ByteString;
import io.bulkhead.agreement.wire.SignedInput;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** What a replica knows of the input with one digest. Instances are compared by identity. */
final class InputSlot {
    private static final int OVERHEAD_BYTES = 512;

    final ByteString digest;
    /** Null while only a committed batch names the input. */
    @Nullable
    SignedInput input;
    /** Null until the signature has been checked. */
    @Nullable
    Boolean isAuthentic;
    /** The queue in which the input waits; null if it is only retained. */
    @Nullable
    InputQueue queue;

    /** By replica: until when the copy that it was sent may still be in transit. */
    final long[] transitEndNs = new long[Quorums.REPLICA_COUNT];

    long sinceNs;
    long proposedView = -1;
    /** The last committed batch that has the input, or 0. */
    long batchIndex;
    /** The last batch, committed or proposed, that has the input. */
    long pinnedIndex;

    InputSlot(ByteString digest) {
        this.digest = digest;
    }

    SignedInput getInput() {
        return Objects.requireNonNull(input);
    }

    long getByteCount() {
        return OVERHEAD_BYTES + (input == null ? 0L : input.getSerializedSize());
    }
}
