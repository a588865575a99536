package io.bulkhead.allocation;

import com.google.common.collect.Lists;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * The premises of recent refusals for capacity, which spare other flows the rounds to learn them. Searches read it on any thread, and see
 * changes only after {@link #publishPremises}, which must not run beside them.
 */
public final class PremisePool {
    /** Bounds what one child's corrections cost a search. */
    private static final int MAX_PREMISES_PER_SCOPE = 12;

    private static final long LIFETIME_NS = 5_000_000_000L;

    private static final class Entry {
        final PremiseScope scope;
        final Premise premise;
        final int domain;
        final long conditionId;

        /** A more urgent flow may displace holds that the premise counts. */
        int minRank;

        long addedNs;
        boolean isTrue;
        boolean isRemoved;

        Entry(PremiseScope scope, Premise premise, int minRank) {
            this.scope = scope;
            this.premise = premise;
            this.minRank = minRank;
            domain = premise.getDomain();
            conditionId = premise.conditionId();
        }
    }

    /** Oldest first. */
    private final Map<PremiseScope, List<Entry>> entriesByScope = new HashMap<>();

    private final List<Entry> entries = new ArrayList<>();
    private final List<Entry> unpublished = new ArrayList<>();

    /** Adds the premises of a refusal at {@code rank}. Its requests must have admitted all of the children's links. */
    public void addPremises(CapacityDeficit shortage, int rank) {
        for (Premise premise : shortage.premises) {
            PremiseScope scope = premise.isCapacityLimited() ? premise.scope() : null;
            if (scope != null && premise.reachability() != null) {
                unpublished.add(new Entry(scope, premise.requireLatencies(), rank));
            }
            if (scope != null) {
                unpublished.add(new Entry(scope, premise.getWeakest(), rank));
            }
        }
    }

    /** Has the following searches use the premises so far whose conditions are true. */
    public void publishPremises(Cut.ConditionTest conditions, long nowNs) {
        unpublished.forEach(entry -> insertEntry(entry, nowNs));
        unpublished.clear();
        for (Entry entry : entries) {
            if (!entry.isRemoved && nowNs - entry.addedNs > LIFETIME_NS) {
                removeEntry(entry);
            }
            entry.isTrue = !entry.isRemoved && conditions.isTrue(entry.domain, entry.conditionId);
        }
        entries.removeIf(entry -> entry.isRemoved);
    }

    private void insertEntry(Entry added, long nowNs) {
        List<Entry> siblings = entriesByScope.computeIfAbsent(added.scope, scope -> new ArrayList<>(2));
        for (Entry sibling : siblings) {
            if (sibling.conditionId == added.conditionId) {
                sibling.minRank = Math.min(sibling.minRank, added.minRank);
                sibling.addedNs = nowNs;
                return;
            }
        }
        added.addedNs = nowNs;
        siblings.add(added);
        entries.add(added);
        if (siblings.size() > MAX_PREMISES_PER_SCOPE) {
            removeEntry(Collections.min(siblings, Comparator.comparingLong(entry -> entry.addedNs)));
        }
    }

    private void removeEntry(Entry entry) {
        entry.isRemoved = true;
        entriesByScope.computeIfPresent(
                entry.scope, (scope, siblings) -> siblings.remove(entry) && siblings.isEmpty() ? null : siblings);
    }

    /** Returns whether {@link #publishPremises} has anything to do. */
    public boolean hasPremises() {
        return !entries.isEmpty() || !unpublished.isEmpty();
    }

    boolean isEmpty() {
        return entries.isEmpty();
    }

    /** Returns the latest premise of {@code scope} that a flow of {@code rank} may use and that satisfies {@code predicate}. */
    @Nullable
    Premise findPremise(PremiseScope scope, int rank, Predicate<Premise> predicate) {
        for (Entry entry : Lists.reverse(entriesByScope.getOrDefault(scope, List.of()))) {
            if (entry.isTrue && entry.minRank <= rank && predicate.test(entry.premise)) {
                return entry.premise;
            }
        }
        return null;
    }
}
