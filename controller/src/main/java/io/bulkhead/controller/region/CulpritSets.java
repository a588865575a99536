package io.bulkhead.controller.region;

import com.google.common.primitives.Ints;
import io.bulkhead.controller.parent.child.TrustRegistry;
import io.bulkhead.controller.parent.state.Timing;
import java.util.ArrayList;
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

    private record Lifetime(long startNs, long endNs) {}

    private final Map<List<Integer>, Lifetime> lifetimes = new LinkedHashMap<>();
    private final TrustRegistry trust;

    CulpritSets(TrustRegistry trust) {
        this.trust = trust;
    }

    /**
     * The group above excuses one wrong guess. So if the latest lossy route, created at {@code routeCreatedNs}, has already
     * avoided a part of an earlier set, legs avoid every domain that is in both.
     */
    void addSet(List<Integer> domains, long routeCreatedNs, long nowNs) {
        List<List<Integer>> sets = new ArrayList<>(List.of(domains));
        lifetimes.forEach((earlier, lifetime) -> {
            if (routeCreatedNs > lifetime.startNs() && !domains.containsAll(earlier)) {
                domains.stream().filter(earlier::contains).map(List::of).forEach(sets::add);
            }
        });
        for (List<Integer> set : sets) {
            lifetimes.merge(
                    set,
                    new Lifetime(nowNs, nowNs + LIFETIME_NS),
                    (first, next) -> new Lifetime(first.startNs(), next.endNs()));
        }
    }

    List<List<Integer>> copySets() {
        return List.copyOf(lifetimes.keySet());
    }

    /** Returns a set of which every member satisfies {@code isTransit}, or an empty list. */
    static List<Integer> findCrossedSet(List<List<Integer>> sets, IntPredicate isTransit) {
        for (List<Integer> domains : sets) {
            if (domains.stream().allMatch(isTransit::test)) {
                return domains;
            }
        }
        return List.of();
    }

    /** Removes the sets that have expired, or had a member released since their latest loss. Returns whether there were any. */
    boolean removeObsoleteSets(long nowNs) {
        return lifetimes.entrySet().removeIf(entry -> {
            long endNs = entry.getValue().endNs();
            return nowNs >= endNs || trust.hasReleaseSince(Ints.toArray(entry.getKey()), endNs - LIFETIME_NS);
        });
    }
}
