package io.bulkhead.controller.region;

import io.bulkhead.controller.parent.state.Timing;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.IntPredicate;

/**
 * Sets of children of which one delivers nothing, and the losses do not show which. None may be excluded, but a leg
 * through all of a set delivers nothing too, and would have the group above exclude the whole region.
 */
final class CulpritSets {
    /** As long as the exclusion of one domain. */
    private static final long LIFETIME_NS = 30_000 * Timing.MS;

    private final Map<List<Integer>, Long> expiryTimesNs = new LinkedHashMap<>();

    void addSet(List<Integer> domains, long nowNs) {
        expiryTimesNs.put(domains, nowNs + LIFETIME_NS);
    }

    /** Returns a set of which every member satisfies {@code isTransit}, or an empty list. */
    List<Integer> findCrossedSet(IntPredicate isTransit, long nowNs) {
        expiryTimesNs.values().removeIf(expiryNs -> nowNs >= expiryNs);
        for (List<Integer> domains : expiryTimesNs.keySet()) {
            if (domains.stream().allMatch(isTransit::test)) {
                return domains;
            }
        }
        return List.of();
    }
}
