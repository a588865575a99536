package io.bulkhead.allocation;

import io.bulkhead.protocol.CostCorrection;
import org.jspecify.annotations.Nullable;

/**
 * Lower bounds on the legs in one child, which are right while that child reports the condition {@code conditionId} as true.
 *
 * @param scope the flows for which they are right; null if only for the one that asked
 * @param reachability the weaker premise with only the unreachable legs, which change far less often than the latencies.
 *     Null if this is that premise, or if a search is known to need the latencies
 */
record Premise(
        long conditionId,
        Correction bounds,
        boolean isCapacityLimited,
        @Nullable PremiseScope scope,
        @Nullable Premise reachability) {
    static Premise of(CostCorrection message, Correction bounds, @Nullable PremiseScope scope) {
        boolean isCapacityLimited = message.getCapacityLimited();
        return new Premise(
                message.getBoundsConditionId(),
                bounds,
                isCapacityLimited,
                scope,
                new Premise(message.getCutConditionId(), bounds.omitLatencies(), isCapacityLimited, scope, null));
    }

    int getDomain() {
        return bounds.domain();
    }

    /** Returns the premise that a new search starts with. */
    Premise getWeakest() {
        return reachability == null ? this : reachability;
    }

    Premise requireLatencies() {
        return reachability == null ? this : new Premise(conditionId, bounds, isCapacityLimited, scope, null);
    }

    boolean hasSameCondition(Premise other) {
        return conditionId == other.conditionId && getDomain() == other.getDomain();
    }

    /** Returns this premise or its weaker one, whichever is still right; or null. */
    @Nullable
    Premise findValidPart(Cut.ConditionTest conditions) {
        if (conditions.isTrue(getDomain(), conditionId)) {
            return this;
        }
        return reachability == null ? null : reachability.findValidPart(conditions);
    }

    /** A correction with alternatives or SRLGs is about a pair, and says nothing of one path. */
    boolean contradictsCandidate(Candidate candidate) {
        AbstractPath first = candidate.paths.get(0);
        AbstractPath second = candidate.paths.size() == 2 ? candidate.paths.get(1) : null;
        return (second != null || bounds.isUnconditional())
                && (bounds.contradictsPaths(first, second) || bounds.contradictsPaths(second, first));
    }
}
