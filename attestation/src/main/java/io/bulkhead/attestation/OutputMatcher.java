package io.bulkhead.attestation;

import io.bulkhead.attestation.wire.Output;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.ObjLongConsumer;
import org.jspecify.annotations.Nullable;

/** Finds, in sequence order, the outputs of one session that two replicas have sent. One of the two is honest. */
final class OutputMatcher {
    /** Bounds what one replica can make its peer store, by sending outputs that no other confirms. */
    private static final long MAX_UNMATCHED_BYTES = 48 << 20;

    private static final int OUTPUT_OVERHEAD_BYTES = 128;

    /** A replica that is further behind is not checked. */
    private static final int RETAINED_OUTPUT_COUNT = 16;

    private static final class Unmatched {
        final ArrayDeque<Output> outputs = new ArrayDeque<>();
        long byteCount;

        void add(Output output) {
            outputs.add(output);
            byteCount += OUTPUT_OVERHEAD_BYTES + output.getSerializedSize();
        }

        Output remove() {
            Output output = outputs.remove();
            byteCount -= OUTPUT_OVERHEAD_BYTES + output.getSerializedSize();
            return output;
        }

        @Nullable
        Output findFirst(long sequence) {
            Output first = outputs.peek();
            return first != null && first.getSequence() == sequence ? first : null;
        }
    }

    private final Map<String, Unmatched> unmatchedByReplica = new LinkedHashMap<>();
    private final @Nullable Output[] retainedOutputs = new Output[RETAINED_OUTPUT_COUNT];
    private final ObjLongConsumer<String> onFalseOutput;
    private long nextSequence;

    /** @param onFalseOutput receives the replica and the sequence of an output that contradicts a matched one */
    OutputMatcher(ObjLongConsumer<String> onFalseOutput) {
        this.onFalseOutput = onFalseOutput;
    }

    /** An output that is out of order, or beyond the memory limit, is dropped as if the connection had lost it. */
    void addOutput(String replica, Output output) {
        if (output.getSequence() < nextSequence) {
            checkOutput(replica, output);
            return;
        }
        Unmatched unmatched = unmatchedByReplica.computeIfAbsent(replica, unused -> new Unmatched());
        Output last = unmatched.outputs.peekLast();
        if ((last == null || output.getSequence() > last.getSequence()) && unmatched.byteCount < MAX_UNMATCHED_BYTES) {
            unmatched.add(output);
        }
    }

    /** Returns the next output of the session, or null if no two replicas have agreed on it yet. */
    @Nullable
    Output pollMatch() {
        List<Output> candidates = new ArrayList<>();
        for (Unmatched unmatched : unmatchedByReplica.values()) {
            Output output = unmatched.findFirst(nextSequence);
            if (output != null) {
                for (Output candidate : candidates) {
                    if (areEqual(candidate, output)) {
                        acceptOutput(output);
                        return output;
                    }
                }
                candidates.add(output);
            }
        }
        return null;
    }

    /** Returns whether two replicas have gone on without the next output, so that only the other two can still send it. */
    boolean isNextOutputSkipped() {
        int skippingCount = 0;
        for (Unmatched unmatched : unmatchedByReplica.values()) {
            Output first = unmatched.outputs.peek();
            skippingCount += first != null && first.getSequence() > nextSequence ? 1 : 0;
        }
        return skippingCount >= QuorumClient.QUORUM_SIZE;
    }

    private void acceptOutput(Output output) {
        retainedOutputs[(int) (nextSequence++ % RETAINED_OUTPUT_COUNT)] = output;
        unmatchedByReplica.forEach((replica, unmatched) -> {
            if (unmatched.findFirst(output.getSequence()) != null) {
                checkOutput(replica, unmatched.remove());
            }
        });
    }

    private void checkOutput(String replica, Output output) {
        Output matched = retainedOutputs[Math.floorMod(output.getSequence(), RETAINED_OUTPUT_COUNT)];
        if (matched != null && matched.getSequence() == output.getSequence() && !areEqual(matched, output)) {
            onFalseOutput.accept(replica, output.getSequence());
        }
    }

    /** ByteBuffer compares whole words, and ByteString single bytes. */
    private static boolean areEqual(Output first, Output second) {
        return first.getKindCase() == second.getKindCase()
                && first.getInputCount() == second.getInputCount()
                && first.getCloseReason().equals(second.getCloseReason())
                && first.getMessage()
                        .asReadOnlyByteBuffer()
                        .equals(second.getMessage().asReadOnlyByteBuffer());
    }
}
