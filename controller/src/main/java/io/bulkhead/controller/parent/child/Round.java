package io.bulkhead.controller.parent.child;

import io.bulkhead.protocol.LegAnswer;
import java.util.function.IntPredicate;
import java.util.function.ObjIntConsumer;

/** A wait for one answer from each of several domains. */
public record Round(RoundBatch batch, int index) {
    /** Hears that a round is complete. It must ignore a round that it has abandoned. */
    public interface Listener {
        void onAnswered(Round round, int lastDomain);
    }

    /** Returns an outstanding domain that satisfies {@code predicate}, or -1. */
    public int findOutstanding(IntPredicate predicate) {
        return batch.findOutstanding(index, predicate);
    }

    /** Passes on each answer with its domain. A worker may call this, since nothing changes a complete round. */
    public void passAnswers(ObjIntConsumer<LegAnswer> consumer) {
        batch.passAnswers(index, consumer);
    }
}
