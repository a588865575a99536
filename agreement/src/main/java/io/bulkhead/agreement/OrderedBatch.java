package io.bulkhead.agreement;

import com.google.protobuf.ByteString;
import io.bulkhead.agreement.wire.SignedInput;
import java.util.List;

/**
 * A committed batch.
 *
 * @param timeNs never decreases, and was checked against the followers' clocks
 * @param wallTimeMs was within five minutes of the followers' clocks
 * @param leader the index of the replica that proposed the batch
 * @param inputs authentic, without signatures; those of one session are contiguous from sequence 0, across batches, and each occurs once
 * @param leaderData unchecked, so any value must be safe
 * @param depositions the leaders that have been deposed since the batch before
 */
public record OrderedBatch(
        long index,
        long timeNs,
        long wallTimeMs,
        int leader,
        List<SignedInput> inputs,
        ByteString leaderData,
        List<Deposition> depositions) {}
