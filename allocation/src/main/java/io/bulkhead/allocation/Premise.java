package io.bulkhead.allocation;

import io.bulkhead.allocation.Findings.CorrectedRequest;

/** Lower bounds on the legs in one child, which are right while that child reports the condition {@code conditionId} as true. */
record Premise(long conditionId, Correction bounds, boolean isCapacityLimited) {
    static Premise ofBounds(CorrectedRequest answer) {
        return new Premise(
                answer.correction().getBoundsConditionId(),
                answer.bounds(),
                answer.correction().getCapacityLimited());
    }

    /** Keeps only the unreachable legs, which change far less often than the latencies. */
    static Premise ofCut(CorrectedRequest answer) {
        return new Premise(
                answer.correction().getCutConditionId(),
                answer.bounds().omitLatencies(),
                answer.correction().getCapacityLimited());
    }

    int getDomain() {
        return bounds.domain();
    }
}
