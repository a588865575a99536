package io.bulkhead.allocation;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.TreeMap;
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
    private final Map<PremiseScope, NavigableMap<Long, List<Entry>>> entriesByScope = new HashMap<>();

    private final List<Entry> entries = new ArrayList<>();
    private final List<Entry> unpublished = new ArrayList<>();

    /** The domains of the entries that are true. */
    private final BitSet domains = new BitSet();

    /** Adds the premises of a refusal at {@code rank}. Its requests must have admitted all of the children's links. */
    public void addPremises(CapacityDeficit shortage, int rank) {
        for (Premise premise : shortage.premises) {
            PremiseScope scope = premise.isCapacityLimited() ? premise.scope() : null;
            if (scope != null && premise.reachability() != null) {
                addPremise(scope, premise.requireLatencies(), rank);
            }
            if (scope != null) {
                addPremise(scope, premise.getWeakest(), rank);
            }
        }
    }

    /** A flow without credits can use no link that the lender could not, whatever the lender's credits. */
    private void addPremise(PremiseScope scope, Premise premise, int rank) {
        unpublished.add(new Entry(scope, premise, rank));
        if (!scope.credits().isEmpty()) {
            unpublished.add(new Entry(scope.omitCredits(), premise, rank));
        }
    }

    /** Has the following searches use the premises so far whose conditions are true. */
    public void publishPremises(Cut.ConditionTest conditions, long nowNs) {
        unpublished.forEach(entry -> insertEntry(entry, nowNs));
        unpublished.clear();
        domains.clear();
        for (Entry entry : entries) {
            if (!entry.isRemoved && nowNs - entry.addedNs > LIFETIME_NS) {
                removeEntry(entry);
            }
            entry.isTrue = !entry.isRemoved && conditions.isTrue(entry.domain, entry.conditionId);
            if (entry.isTrue) {
                domains.set(entry.domain);
            }
        }
        entries.removeIf(entry -> entry.isRemoved);
    }

    private void insertEntry(Entry added, long nowNs) {
        List<Entry> siblings = entriesByScope
                .computeIfAbsent(getKey(added.scope), scope -> new TreeMap<>())
                .computeIfAbsent(added.scope.bandwidthKbps(), unused -> new ArrayList<>(2));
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
        entriesByScope.computeIfPresent(getKey(entry.scope), (key, byBandwidth) -> {
            byBandwidth.computeIfPresent(
                    entry.scope.bandwidthKbps(),
                    (unused, siblings) -> siblings.remove(entry) && siblings.isEmpty() ? null : siblings);
            return byBandwidth.isEmpty() ? null : byBandwidth;
        });
    }

    private static PremiseScope getKey(PremiseScope scope) {
        return Objects.requireNonNullElse(scope.omitBandwidth(), scope);
    }

    /** Returns whether {@link #publishPremises} has anything to do. */
    public boolean hasPremises() {
        return !entries.isEmpty() || !unpublished.isEmpty();
    }

    boolean hasDomain(int domain) {
        return domains.get(domain);
    }

    boolean isEmpty() {
        return entries.isEmpty();
    }

    /** Returns the latest premise of {@code scope} that a flow of {@code rank} may use and that satisfies {@code predicate}. */
    @Nullable
    Premise findPremise(PremiseScope scope, int rank, Predicate<Premise> predicate) {
        NavigableMap<Long, List<Entry>> byBandwidth = entriesByScope.get(getKey(scope));
        for (Map.Entry<Long, List<Entry>> siblings =
                        byBandwidth == null ? null : byBandwidth.floorEntry(scope.bandwidthKbps());
                siblings != null;
                siblings = Objects.requireNonNull(byBandwidth).lowerEntry(siblings.getKey())) {
            for (int index = siblings.getValue().size() - 1; index >= 0; index--) {
                Entry entry = siblings.getValue().get(index);
                if (entry.isTrue && entry.minRank <= rank && predicate.test(entry.premise)) {
                    return entry.premise;
                }
            }
        }
        return null;
    }
}
