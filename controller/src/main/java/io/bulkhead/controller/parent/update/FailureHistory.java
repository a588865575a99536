package io.bulkhead.controller.parent.update;

import io.bulkhead.controller.parent.child.ParentContext;
import io.bulkhead.controller.parent.child.TrustRegistry;
import io.bulkhead.controller.parent.state.Flow;
import io.bulkhead.controller.parent.state.Timing;
import io.bulkhead.routing.BoundaryTopology;
import it.unimi.dsi.fastutil.ints.Int2LongArrayMap;
import it.unimi.dsi.fastutil.ints.Int2LongMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectArrayMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.IntArrays;
import it.unimi.dsi.fastutil.ints.IntOpenHashSet;
import it.unimi.dsi.fastutil.ints.IntSet;
import java.util.BitSet;
import java.util.Collections;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * What each transit domain has cost one flow, over all its attempts and whatever ended them. It steers that flow alone, so
 * a false accusation can harm only flows that cross the accuser.
 */
final class FailureHistory {
    private static final long DOMAIN_LIFETIME_NS = 5_000 * Timing.MS;
    private static final long LINK_LIFETIME_NS = 3_000 * Timing.MS;

    /** A flow's next wait for an overdue domain would hold capacity that the other flows of the failure can use. */
    private static final long OVERDUE_LIFETIME_NS = 1_000 * Timing.MS;

    /** The same for a domain that is known to be at fault. */
    static final long FAULTY_LIFETIME_NS = 2_000 * Timing.MS;

    // Penalties are in thousandths of a deadline.
    static final int DEADLINE_PENALTY = 1_000;
    static final int LAST_RESORT_PENALTY = DEADLINE_PENALTY / 4;
    private static final int EXCLUDING_MULTIPLE = 2;
    private static final int EXCLUDING_PENALTY = EXCLUDING_MULTIPLE * DEADLINE_PENALTY;

    /** A fiber cut can end two attempts through an honest domain, so only the third makes it a last resort. */
    private static final int MIN_INTERRUPTION_PENALTY = LAST_RESORT_PENALTY / 3 + 1;

    /** Real cuts can cost a flow any time at an honest domain, so only one that {@code hasTimedOut} can be overdue. */
    private record Penalty(int value, boolean hasTimedOut, long atNs) {}

    private final Int2ObjectMap<Penalty> penalties = new Int2ObjectArrayMap<>(2);
    private final Int2LongMap linkFailureTimesNs = new Int2LongArrayMap();

    /** By domain: the waits for a grant on its word, in updates that it then ended. It gets no second such wait. */
    final Int2LongMap grantWaitsNs = new Int2LongArrayMap();

    /** In a region: until when the group above has to take the flow around {@link #escalatedDomains}. */
    long escalatedUntilNs = Long.MIN_VALUE;

    /** Empty again after a penalty's lifetime, and only then is the flow escalated again. */
    int[] escalatedDomains = IntArrays.EMPTY_ARRAY;

    /** Above a region: until when the paths that the region has placed count as impaired. */
    long inheritedUntilNs = Long.MIN_VALUE;

    /** Each round of a region includes one of its own, so it has two deadlines. */
    static int getAllowedPenalty(boolean isRegion) {
        return (isRegion ? 2 : 1) * DEADLINE_PENALTY;
    }

    /** Returns whether {@code domain} has just used up its time for the flow. */
    static boolean isOverdue(Flow flow, int domain, boolean isRegion, boolean isFaulty, long nowNs) {
        FailureHistory history = FlowTask.of(flow).history;
        Penalty penalty = history == null ? null : history.penalties.get(domain);
        return penalty != null
                && penalty.hasTimedOut()
                && penalty.value() >= getAllowedPenalty(isRegion)
                && nowNs - penalty.atNs() < (isFaulty ? FAULTY_LIFETIME_NS : OVERDUE_LIFETIME_NS);
    }

    /** Charges a whole deadline: the domain missed one, or may have lost packets. */
    static void penalizeDomain(Flow flow, int domain, long nowNs) {
        addPenalty(flow, domain, DEADLINE_PENALTY, true, nowNs);
    }

    /** Charges what the domain has left of one deadline. */
    static void exhaustDeadline(Flow flow, int domain, long nowNs) {
        exhaustAllowance(flow, domain, false, nowNs);
    }

    /** Charges what the domain has left of {@link #getAllowedPenalty}. */
    static void exhaustAllowance(Flow flow, int domain, boolean isRegion, long nowNs) {
        addPenalty(flow, domain, Math.max(1, getAllowedPenalty(isRegion) - getPenalty(flow, domain)), true, nowNs);
    }

    /** Charges the rest of the deadline, of which the last attempt has cost {@code penalty}. */
    static void recordTimeout(Flow flow, int domain, int penalty, long nowNs) {
        addPenalty(flow, domain, penalty, true, nowNs);
    }

    static void penalizeDomains(Flow flow, int[] domains, long nowNs) {
        for (int domain : domains) {
            penalizeDomain(flow, domain, nowNs);
        }
    }

    /** Charges an attempt that the domain's word has ended, and that had cost {@code penalty}. */
    static void recordInterruption(Flow flow, int domain, int penalty, long nowNs) {
        addPenalty(flow, domain, Math.max(penalty, MIN_INTERRUPTION_PENALTY), false, nowNs);
    }

    private static void addPenalty(Flow flow, int domain, int penalty, boolean hasTimedOut, long nowNs) {
        if (penalty > 0 && !flow.hasEndpointIn(domain)) {
            FailureHistory history = FlowTask.of(flow).getOrCreateHistory();
            Penalty previous = history.penalties.get(domain);
            // The cap keeps the sum from overflowing while a domain fails without end.
            history.penalties.put(
                    domain,
                    new Penalty(
                            Math.min(history.getPenalty(domain) + penalty, 4 * EXCLUDING_PENALTY),
                            hasTimedOut || (previous != null && previous.hasTimedOut()),
                            nowNs));
        }
    }

    static void penalizeLink(Flow flow, int link, long nowNs) {
        FlowTask.of(flow).getOrCreateHistory().linkFailureTimesNs.put(link, nowNs);
    }

    static int getPenalty(Flow flow, int domain) {
        FailureHistory history = FlowTask.of(flow).history;
        return history == null ? 0 : history.getPenalty(domain);
    }

    private int getPenalty(int domain) {
        Penalty penalty = penalties.get(domain);
        return penalty == null ? 0 : penalty.value();
    }

    int getMaxPenalty() {
        int maxValue = 0;
        for (Penalty penalty : penalties.values()) {
            maxValue = Math.max(maxValue, penalty.value());
        }
        return maxValue;
    }

    /** Is false for most flows of a cut that has ended their first attempts. */
    boolean avoidsAnything() {
        return !linkFailureTimesNs.isEmpty() || getMaxPenalty() >= LAST_RESORT_PENALTY;
    }

    static long countPenalizedDomains(Flow flow) {
        FailureHistory history = FlowTask.of(flow).history;
        return history == null || !history.avoidsAnything()
                ? 0
                : listPenalizedDomains(flow).count();
    }

    /** Returns the domains that are last resorts for the flow, or worse. */
    static IntStream listPenalizedDomains(Flow flow) {
        FailureHistory history = FlowTask.of(flow).history;
        return history == null
                ? IntStream.empty()
                : history.penalties
                        .keySet()
                        .intStream()
                        .filter(domain -> history.getPenalty(domain) >= LAST_RESORT_PENALTY);
    }

    /** Brings the flow's history up to date for a new attempt, and returns it unless nothing is left. */
    static @Nullable FailureHistory refreshHistory(
            ParentContext parent, DomainFaultScores scores, Flow flow, long nowNs) {
        FlowTask task = FlowTask.of(flow);
        FailureHistory history = task.history;
        if (history != null) {
            history.removeExpired(nowNs);
            history.raisePenalties(domain -> scores.isFaulty(domain, nowNs));
            history.removeExplained(
                    parent.topology(), domain -> parent.trust().isSuspect(domain) || scores.isFaulty(domain, nowNs));
            task.history = history.isEmpty() || history.isObsolete(parent.trust()) ? null : history;
        }
        return task.history;
    }

    private void removeExpired(long nowNs) {
        escalatedDomains = escalatedUntilNs < nowNs - DOMAIN_LIFETIME_NS ? IntArrays.EMPTY_ARRAY : escalatedDomains;
        linkFailureTimesNs.values().removeIf((long atNs) -> nowNs - atNs > LINK_LIFETIME_NS);
        penalties.values().removeIf(penalty -> nowNs - penalty.atNs() > DOMAIN_LIFETIME_NS);
    }

    /**
     * A loss penalizes the domains on both sides of it, and their link. If one is a suspect, the others are cleared once.
     * The suspect's own links stay excluded: a lying neighbour and a broken link can make an honest domain suspect.
     */
    private void removeExplained(BoundaryTopology topology, IntPredicate isSuspect) {
        if (hasPenalizedDomain(isSuspect)) {
            IntSet owners = IntOpenHashSet.toSet(
                    penalties.keySet().intStream().filter(isSuspect).map(topology::getOwner));
            linkFailureTimesNs
                    .keySet()
                    .removeIf((int link) -> IntStream.of(2 * link, 2 * link + 1)
                            .map(topology::getToDomain)
                            .noneMatch(domain -> isSuspect.test(domain) || owners.contains(domain)));
            penalties
                    .int2ObjectEntrySet()
                    .removeIf(entry -> !isSuspect.test(entry.getIntKey())
                            && entry.getValue().value() < EXCLUDING_PENALTY);
        }
    }

    /** One long attempt is enough at a domain that seems at fault. A liar can make a neighbour seem so, and a cut ends short ones. */
    private void raisePenalties(IntPredicate isFaulty) {
        for (int domain : penalties.keySet().toIntArray()) {
            Penalty penalty = penalties.get(domain);
            if (penalty.value() >= LAST_RESORT_PENALTY && isFaulty.test(domain)) {
                penalties.put(domain, new Penalty(Math.max(penalty.value(), DEADLINE_PENALTY), true, penalty.atNs()));
            }
        }
    }

    /** An operator has released a domain since it failed, which clears the neighbours and links that were penalized with it. */
    private boolean isObsolete(TrustRegistry trust) {
        return hasPenalizedDomain(
                domain -> trust.getReleasedNs(domain) >= penalties.get(domain).atNs());
    }

    private boolean hasPenalizedDomain(IntPredicate predicate) {
        for (int domain : penalties.keySet().toIntArray()) {
            if (predicate.test(domain)) {
                return true;
            }
        }
        return false;
    }

    private boolean isEmpty() {
        return penalties.isEmpty() && linkFailureTimesNs.isEmpty() && escalatedDomains.length == 0;
    }

    /** Returns whether it has excluded anything. */
    boolean addAvoided(BoundaryTopology topology, BitSet excludedDomains, BitSet lastResorts, BitSet excludedLinks) {
        boolean hasExcluded = !linkFailureTimesNs.isEmpty();
        for (Int2ObjectMap.Entry<Penalty> entry : penalties.int2ObjectEntrySet()) {
            int domain = entry.getIntKey();
            int penalty = entry.getValue().value();
            // Domains that were next to the same losses stay last resorts: the flow may need the honest one.
            if (penalty >= EXCLUDING_MULTIPLE * getAllowedPenalty(topology.isRegion(domain))
                    && Collections.frequency(penalties.values(), entry.getValue()) == 1) {
                excludedDomains.set(domain);
                hasExcluded = true;
            } else if (penalty >= LAST_RESORT_PENALTY) {
                lastResorts.set(domain);
            }
        }
        linkFailureTimesNs.keySet().forEach((int link) -> excludedLinks.set(link));
        return hasExcluded;
    }
}
