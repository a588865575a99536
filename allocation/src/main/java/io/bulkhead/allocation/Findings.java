package io.bulkhead.allocation;

import io.bulkhead.protocol.CostCorrection;
import io.bulkhead.routing.BoundaryTopology;
import io.bulkhead.routing.InvalidClaimException;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collections;
import java.util.List;
import java.util.function.IntFunction;
import java.util.function.IntPredicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** What the answers of one negotiation have shown beyond the advertised costs. */
final class Findings {
    /** A transit domain is dropped after this many answers that missed their target. */
    static final int MAX_FAILURE_COUNT = 8;

    /** After this many shared SRLGs between two domains, one of them may be inventing them. */
    private static final int MAX_SRLG_CONFLICT_COUNT = 6;

    final List<Correction> corrections = new ArrayList<>();
    final List<CorrectedRequest> correctedRequests = new ArrayList<>();
    final List<SrlgConflict> srlgConflicts = new ArrayList<>();

    /** Those of {@link #corrections} that were taken over from an earlier refusal. */
    final List<Premise> premises = new ArrayList<>(0);

    /** One conflict for each two domains that had too many. The paths must not use both as transit domains. */
    final List<SrlgConflict> incompatibilities = new ArrayList<>();

    /** Transit domains whose answers failed too often, or made the search too large. */
    final BitSet droppedDomains = new BitSet();

    /** The domain of each failed answer. */
    private final IntArrayList failures = new IntArrayList(0);

    private int maxFailureCount = MAX_FAILURE_COUNT;

    /** The domains with a correction that depended on residual capacity. */
    final BitSet fullDomains = new BitSet();

    /** The latest domain whose correction was due to a full switch, or {@link BoundaryTopology#NO_DOMAIN}. */
    int fullSwitchDomain = BoundaryTopology.NO_DOMAIN;

    /** A region in which the domain of an endpoint does not answer, or {@link BoundaryTopology#NO_DOMAIN}. */
    int unavailableRegion = BoundaryTopology.NO_DOMAIN;

    /** Those of {@link #corrections} that exclude legs without proof that they cannot be used. */
    private final List<Correction> exclusions = new ArrayList<>(0);

    /** The requests ask for the conditions of their corrections. */
    boolean needsConditions;

    // Of the round that is being reviewed.
    private final List<Correction> proposedExclusions = new ArrayList<>(0);
    private boolean isCandidateCorrected;

    record CorrectedRequest(int domain, CostCorrection correction, Correction bounds) {
        /** Returns whether the child can test the bounds again. */
        boolean isPremise() {
            return correction.getBoundsConditionId() != 0 && correction.getCutConditionId() != 0;
        }
    }

    /** Legs of the two paths, in two domains, had the same shared SRLG. */
    record SrlgConflict(int srlg, int firstDomain, int secondDomain, boolean isBetweenEndDomains) {
        boolean hasSameDomains(SrlgConflict other) {
            return Math.min(firstDomain, secondDomain) == Math.min(other.firstDomain, other.secondDomain)
                    && Math.max(firstDomain, secondDomain) == Math.max(other.firstDomain, other.secondDomain);
        }

        boolean involvesDomain(int domain) {
            return firstDomain == domain || secondDomain == domain;
        }

        boolean appliesTo(AbstractPath first, AbstractPath second) {
            return (first.visitsDomain(firstDomain) && second.visitsDomain(secondDomain))
                    || (first.visitsDomain(secondDomain) && second.visitsDomain(firstDomain));
        }
    }

    /** {@code correction} is the parsed {@code message}. */
    void addCorrection(CostCorrection message, Correction correction) {
        int domain = correction.domain();
        corrections.add(correction);
        correctedRequests.add(new CorrectedRequest(domain, message, correction));
        if (message.getCapacityLimited()) {
            fullDomains.set(domain);
        }
        if (message.getSwitchFull()) {
            fullSwitchDomain = domain;
        }

        if (message.getEndpointUnavailable()) {
            unavailableRegion = domain;
        }
    }

    /** The premises must be for the same requests. */
    void addPremises(List<Premise> added, List<SrlgConflict> conflicts) {
        for (Premise premise : added) {
            if (hasPremise(premise)) {
                continue;
            }
            premises.add(premise);
            corrections.add(premise.bounds());
            if (premise.isCapacityLimited()) {
                fullDomains.set(premise.getDomain());
            }
        }
        for (SrlgConflict conflict : conflicts) {
            if (!srlgConflicts.contains(conflict)) {
                addSrlgConflict(conflict);
            }
        }
    }

    boolean hasPremise(Premise premise) {
        for (Premise known : premises) {
            if (known.hasSameCondition(premise)) {
                return true;
            }
        }
        return false;
    }

    /** Returns {@link #premises}, and one more for each correction that is one, as far as {@code obstacles} include them. */
    List<Premise> listPremises(Obstacles obstacles, IntFunction<@Nullable PremiseScope> findScope) {
        return Stream.concat(
                        premises.stream().filter(premise -> obstacles.includesCorrection(premise.bounds())),
                        correctedRequests.stream()
                                .filter(request ->
                                        request.isPremise() && obstacles.includesCorrection(request.bounds()))
                                .map(request -> Premise.of(
                                        request.correction(), request.bounds(), findScope.apply(request.domain()))))
                .toList();
    }

    /** Returns the conditions of the corrections that are no premises. */
    Stream<Cut.ChildCondition> streamOtherConditions() {
        return correctedRequests.stream()
                .filter(request -> !request.isPremise() && request.correction().getBoundsConditionId() != 0)
                .map(request -> new Cut.ChildCondition(
                        request.domain(), request.correction().getBoundsConditionId()));
    }

    void addSrlgConflict(SrlgConflict conflict) {
        long conflictCount =
                srlgConflicts.stream().filter(conflict::hasSameDomains).count();
        if (conflictCount < MAX_SRLG_CONFLICT_COUNT || conflict.isBetweenEndDomains) {
            srlgConflicts.add(conflict);
        } else if (incompatibilities.stream().noneMatch(conflict::hasSameDomains)) {
            incompatibilities.add(conflict);
        }
    }

    /** Adds what the answer of {@code plan} shows, after the round's SRLG conflicts have been added. */
    void reviewPlan(DomainPlan plan, boolean isEndDomain) throws InvalidClaimException {
        boolean exceedsLimit = countIncompatibleDomains(plan.domain) > 1;
        if (plan.hasAnswer() && !plan.isWithinTargets()) {
            plan.addFindings(this);
            failures.add(plan.domain);
            exceedsLimit = getFailureCount(plan.domain) >= maxFailureCount;
        }
        if (exceedsLimit && !isEndDomain) {
            dropDomain(plan.domain);
        }
    }

    /** Lets the dropped domains be tried again, and drops none for its failures from now on. */
    void restoreDroppedDomains() {
        maxFailureCount = Integer.MAX_VALUE;
        droppedDomains.clear();
    }

    /** Forgets the answers of the domains that match. */
    void discardAnswers(IntPredicate isObsolete) {
        corrections.removeIf(correction -> isObsolete.test(correction.domain()));
        correctedRequests.removeIf(request -> isObsolete.test(request.domain()));
        premises.removeIf(premise -> isObsolete.test(premise.getDomain()));
        failures.removeIf(isObsolete);
        discardExclusions();
    }

    /** Returns whether a search under these findings may miss compliant paths. */
    boolean isInconclusive() {
        return !exclusions.isEmpty()
                || !incompatibilities.isEmpty()
                || correctedRequests.stream()
                        .anyMatch(request -> request.correction().getInconclusive());
    }

    /** Returns a region that gave up on a late or faulty domain, or {@link BoundaryTopology#NO_DOMAIN}. */
    int findRegionWithFaultyDomain() {
        return correctedRequests.stream()
                .filter(request -> request.correction().getOmitsFaultyDomain())
                .mapToInt(CorrectedRequest::domain)
                .findFirst()
                .orElse(BoundaryTopology.NO_DOMAIN);
    }

    void proposeExclusion(Correction exclusion) {
        proposedExclusions.add(exclusion);
    }

    void markCandidateCorrected() {
        isCandidateCorrected = true;
    }

    /** Ends the review of a round. Its exclusions are needed only if no correction makes the next search differ. */
    void closeRound() {
        if (!isCandidateCorrected) {
            exclusions.addAll(proposedExclusions);
            corrections.addAll(proposedExclusions);
        }
        proposedExclusions.clear();
        isCandidateCorrected = false;
    }

    /** Returns whether there were any. */
    boolean discardExclusions() {
        boolean hadExclusions = corrections.removeAll(exclusions);
        exclusions.clear();
        return hadExclusions;
    }

    int getFailureCount(int domain) {
        return failures.isEmpty() ? 0 : Collections.frequency(failures, domain);
    }

    private int countIncompatibleDomains(int domain) {
        int count = 0;
        for (SrlgConflict conflict : incompatibilities) {
            count += conflict.involvesDomain(domain) ? 1 : 0;
        }
        return count;
    }

    /** The domain's corrections stay, since they affect no path that avoids it. */
    void dropDomain(int domain) {
        incompatibilities.removeIf(conflict -> conflict.involvesDomain(domain));
        droppedDomains.set(domain);
        srlgConflicts.removeIf(conflict -> conflict.involvesDomain(domain));
    }

    /** Returns {@code constraints} with the bounds that hold for a path that avoids its SRLGs, whatever its partner. */
    PathConstraints applyUnconditionalBounds(PathConstraints constraints, boolean isSinglePath) {
        PathConstraints result = constraints;
        for (int index = 0; index < corrections.size(); index++) {
            Correction correction = corrections.get(index);
            Correction.Alternative alternative = correction.alternatives().get(0);
            if (isSinglePath || correction.isUnconditional()) {
                result = result.withLowerBounds(correction.domain(), alternative.firstBounds())
                        .withLowerBounds(correction.domain(), alternative.secondBounds());
            }
        }
        return result;
    }
}
