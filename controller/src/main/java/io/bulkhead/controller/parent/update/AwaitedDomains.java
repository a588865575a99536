package io.bulkhead.controller.parent.update;

import io.bulkhead.routing.Negotiation;
import java.util.function.IntPredicate;

/** One round of a {@link RoundBatch}: the domains whose answer is outstanding, and the answers so far. */
record AwaitedDomains(RoundBatch batch, int round) {
    /** Returns an outstanding domain that satisfies {@code predicate}, or -1. */
    int findOutstanding(IntPredicate predicate) {
        return batch.findOutstanding(round, predicate);
    }

    void passAnswers(Negotiation negotiation) {
        batch.passAnswers(round, negotiation);
    }
}
