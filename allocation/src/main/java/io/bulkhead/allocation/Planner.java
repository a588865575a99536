package io.bulkhead.allocation;

import io.bulkhead.allocation.Findings.SrlgConflict;
import io.bulkhead.allocation.Negotiation.Options;
import io.bulkhead.model.Refusal;
import io.bulkhead.model.RefusalReason;
import io.bulkhead.protocol.LegAnswer;
import io.bulkhead.protocol.PathRecord;
import io.bulkhead.routing.BoundaryTopology;
import io.bulkhead.routing.IntSets;
import io.bulkhead.routing.InvalidClaimException;
import io.bulkhead.routing.Latency;
import io.bulkhead.routing.Refusals;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Objects;
import java.util.function.IntPredicate;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The rounds of a {@link Negotiation}: read the answers, search again with what they showed, and ask. */
final class Planner {
    static final int MAX_ROUND_COUNT = 40;

    /**
     * Advertised costs cannot show the detours by which two paths avoid each other in an end domain. If these exceed
     * this share of the pair's latency, one more round may choose better ports. See journal/abstraction.md.
     */
    static final int TOLERANCE_PERCENT = 5;

    /** Partners are sought in a reroute storm, where a round costs the most.  */
    private static final int PARTNER_TOLERANCE_PERCENT = 20;

    /** With a third tier, the ports of the second round are often worse than those of the first. See journal/regions.md. */
    private static final int REGION_IMPROVEMENT_ROUND_COUNT = 3;

    /** A region escalates a flow if leaving it saves this share of the new paths' latency. See journal/regions.md. */
    private static final int ESCALATION_PERCENT = 5;

    /** Where a flow of {@code rank} finds other flows' premises. */
    record Lender(PremisePool pool, int rank) {}

    private final Demand demand;
    private final Options options;
    private final RequestFactory requests;
    private final CandidateSearch search;
    private final Findings findings = new Findings();

    /** The directed boundary links that count as full, whatever their residual. */
    private final BitSet contestedLinks = new BitSet(0);

    private final CapacityDeficit earlier;
    private final @Nullable Lender lender;
    private final @Nullable TopologyView outsideView;

    /** All of {@link #earlier} applies. */
    private boolean hasAssumedPremises;

    private @Nullable PathRecord survivor;
    private @Nullable Candidate candidate;
    private CutLedger.Snapshot cuts = CutLedger.Snapshot.NONE;
    private int maxRoundCount = MAX_ROUND_COUNT;

    /** The cuts have left no candidate, or corrections know more, or the flow has lost its capacity before its admission. */
    private boolean ignoresCuts;

    private int askCount;
    private int answeredCount;
    private boolean isCandidateCompliant;
    private int earlierNodeCount;

    /** The candidate of the last round, if all its requests were answered. */
    private @Nullable Candidate answered;

    Planner(
            Demand demand,
            Options options,
            RelatedPaths related,
            CapacityDeficit earlier,
            @Nullable Lender lender,
            boolean needsConditions,
            @Nullable TopologyView outsideView) {
        findings.needsConditions = needsConditions;
        this.outsideView = outsideView;
        this.lender = lender;
        this.demand = demand;
        this.options = options;
        requests = new RequestFactory(demand, options.heldPaths(), related, options.keepsReservations());
        search = new CandidateSearch(demand, options, related, findings);
        survivor = search.needsPair() ? options.survivor() : null;

        CapacityDeficit.Problem problem = earlier.problem;
        boolean isSameProblem =
                problem != null && problem.requests().equals(requests) && problem.isForPair() == search.needsPair();
        this.earlier = isSameProblem ? earlier : CapacityDeficit.NONE;
        if (isSameProblem && problem != null) {
            search.hints.copyFrom(problem.hints());
        }
        assumePremises();
    }

    /** The premises are about two new paths. Only those that bound every path apply to the partner of a survivor. */
    private void assumePremises() {
        if (earlier.problem == null || hasAssumedPremises) {
            return;
        }
        hasAssumedPremises = survivor == null;
        ignoresCuts |= !earlier.premises.isEmpty();
        findings.addPremises(
                earlier.premises.stream()
                        .map(Premise::getWeakest)
                        .filter(premise -> survivor == null || premise.bounds().isUnconditional())
                        .toList(),
                survivor == null ? earlier.problem.srlgConflicts() : List.of());
    }

    /** Precedes the first advance. If a new path may be equal to the survivor, the lack of a pair proves the lack of a partner. */
    void omitSurvivorIfAdmitted(TopologyView view) {
        if (survivor != null && search.admitsPath(view, survivor)) {
            survivor = null;
            assumePremises();
        }
    }

    void discardHolds() {
        candidate = null;
        answered = null;
    }

    void addAnswer(int domain, LegAnswer answer) {

        DomainPlan plan = candidate == null ? null : candidate.findPlan(domain);
        if (plan != null) {
            plan.setAnswer(answer);
        }
    }

    Step advance(TopologyView view, long[] residualKbps, CutLedger.Snapshot newCuts, boolean isBrief) {
        cuts = newCuts;
        earlierNodeCount = search.getNodeCount();
        Step step = closeRound(view);
        if (step != null) {
            return step;
        }
        IntPredicate hasCapacity = createCapacityTest(residualKbps);
        Candidate held = isCandidateCompliant ? answered : null;
        if (held == null) {
            return searchCandidate(view, hasCapacity, isBrief);
        }
        Candidate shorter = findShorterCandidate(view, hasCapacity, held);
        return shorter == null ? createAgreement(held) : askDomains(view, shorter);
    }

    int getLastNodeCount() {
        return search.getNodeCount() - earlierNodeCount;
    }

    private Step searchCandidate(TopologyView view, IntPredicate hasCapacity, boolean isBrief) {
        Candidate next = null;
        if (survivor != null) {
            next = findWithinCuts(view, hasCapacity);
            next = next != null ? next : search.findPartner(view, hasCapacity, survivor, demand.boundUs());
            if (next == null) {
                discardSurvivor(survivor);
            }
        }
        if (next == null) {
            next = findWithinCuts(view, hasCapacity);
            if (next == null) {
                next = isBrief
                        ? search.findCandidateBriefly(view, hasCapacity)
                        : search.findCandidate(view, hasCapacity);
            }
            if (next == null && isBrief && search.isTruncated()) {
                return new Step.Deferred(() -> searchCandidate(view, hasCapacity, false));
            }
        }
        if (next == null) {
            return refuse(view, hasCapacity, isBrief);
        }
        if (addContradictingPremises(view, next, isBrief)) {
            return searchCandidate(view, hasCapacity, isBrief);
        }
        if (isDetour(next, hasCapacity)) {
            return new Step.Escalated();
        }
        if (askCount++ >= maxRoundCount) {
            String detail = "the domains agreed on no paths in " + maxRoundCount + " rounds";
            return new Step.Refused(
                    Refusals.createRefusal(RefusalReason.SEARCH_LIMIT, detail), CapacityDeficit.NONE, true);
        }
        return askDomains(view, next);
    }

    /**
     * Adds, for each domain of {@code next}, a known premise that rules it out, and returns whether there was one. The pool may
     * change during a deferred search, and its premises may count the flow's own holds.
     */
    private boolean addContradictingPremises(TopologyView view, Candidate next, boolean isBrief) {
        Lender usable = isBrief && lender != null && !lender.pool.isEmpty() ? lender : null;
        if (usable == null && earlier.premises.isEmpty()) {
            return false;
        }
        Predicate<Premise> isNews = premise -> premise.contradictsCandidate(next) && !findings.hasPremise(premise);
        List<Premise> added = new ArrayList<>(0);
        for (Premise premise : earlier.premises) {
            if (premise.reachability() != null && isNews.test(premise)) {
                added.add(premise.requireLatencies());
            }
        }
        BitSet domains = new BitSet();
        for (int index = 0; usable != null && index < next.paths.size(); index++) {
            AbstractPath path = next.paths.get(index);
            for (int leg = 0; leg < path.getLegCount(); leg++) {
                domains.set(path.getDomain(leg), usable.pool.hasDomain(path.getDomain(leg)));
            }
        }
        for (int domain = domains.nextSetBit(0);
                usable != null && domain >= 0;
                domain = domains.nextSetBit(domain + 1)) {
            DomainPlan plan = answered == null ? null : answered.findPlan(domain);
            PremiseScope scope = plan != null && plan.isHeld() ? null : PremiseScope.findScope(requests, view, domain);
            Premise premise = scope == null ? null : usable.pool.findPremise(scope, usable.rank, isNews);
            if (premise != null) {
                added.add(premise);
            }
        }
        if (added.isEmpty()) {
            return false;
        }
        findings.addPremises(added, List.of());
        ignoresCuts = true;
        return true;
    }

    /** Once this finds nothing, the flow asks for legs across full cuts, because only corrections prove that it does not fit. */
    private @Nullable Candidate findWithinCuts(TopologyView view, IntPredicate hasCapacity) {
        if (ignoresCuts || !cuts.hasFullCuts(demand.bandwidthKbps())) {
            return null;
        }
        Candidate found = search.findAlternative(
                new SearchGraph(view, hasCapacity, createFlowCuts(view)), survivor, 2 * demand.boundUs());
        ignoresCuts = found == null;
        return found;
    }

    private FlowCuts createFlowCuts(TopologyView view) {
        return new FlowCuts(
                cuts, demand.bandwidthKbps(), demand.spec().getBidirectional(), () -> listCreditedPaths(view));
    }

    /** A partner cannot use the survivor's links. */
    private List<AbstractPath> listCreditedPaths(TopologyView view) {
        List<AbstractPath> paths = new ArrayList<>();
        for (PathRecord held : options.heldPaths()) {
            if (!Objects.equals(held, survivor)) {
                paths.add(demand.resolvePath(view, held));
            }
        }
        if (answered != null && isCandidateCompliant) {
            paths.addAll(answered.paths);
        }
        return paths;
    }

    private boolean isDetour(Candidate inside, IntPredicate hasCapacity) {
        int maxTotalUs = (int) (inside.getTotalLatencyUs() * (100L - ESCALATION_PERCENT) / 100);
        return outsideView != null && search.hasOutsideCandidate(outsideView, hasCapacity, survivor, maxTotalUs);
    }

    /** Returns the number of rounds whose targets are within the tolerance, so that a detour causes a correction. */
    private int getImprovementRoundCount() {
        if (!search.needsPair()) {
            return 0;
        }
        return hasThirdTier() ? REGION_IMPROVEMENT_ROUND_COUNT : 1;
    }

    private boolean hasThirdTier() {
        return demand.topology().hasRegions() || demand.topology().getOutsideDomain() != BoundaryTopology.NO_DOMAIN;
    }

    private Step refuse(TopologyView view, IntPredicate hasCapacity, boolean isBrief) {
        return isBrief && search.needsLongExplanation(view)
                ? new Step.Deferred(() -> createRefusal(view, hasCapacity))
                : createRefusal(view, hasCapacity);
    }

    void recordContention(long[] residualKbps) {
        ignoresCuts = true;
        IntPredicate hasCapacity = createCapacityTest(residualKbps);
        for (int link = 0; link < residualKbps.length; link++) {
            if (Math.min(residualKbps[link], residualKbps[link ^ 1]) < demand.bandwidthKbps()
                    && !hasCapacity.test(link)) {
                contestedLinks.set(link);
            }
        }
    }

    boolean extendLimits() {
        if (maxRoundCount > MAX_ROUND_COUNT) {
            return false;
        }
        maxRoundCount = 2 * MAX_ROUND_COUNT;
        findings.restoreDroppedDomains();
        return true;
    }

    /** A retry that still lacks capacity keeps its reason, which costs another search and varies with what is full. */
    private Step createRefusal(TopologyView view, IntPredicate hasCapacity) {
        // The explanation runs further searches.
        Obstacles obstacles = search.obstacles;
        boolean isCapacityLimited = !obstacles.fullLinks.isEmpty() || !findings.fullDomains.isEmpty();
        boolean hasDroppedDomains = !findings.droppedDomains.isEmpty();
        boolean isComplete = !hasDroppedDomains && !findings.isInconclusive() && !search.isTruncated();
        Refusal refusal = earlier.refusal != null && isCapacityLimited && isComplete
                ? earlier.refusal
                : search.explainRefusal(view, hasCapacity, isCapacityLimited);
        return new Step.Refused(
                refusal, createShortage(view, obstacles, isComplete ? refusal : null), hasDroppedDomains);
    }

    /** Keeps only what the failed search has met. */
    private CapacityDeficit createShortage(TopologyView view, Obstacles obstacles, @Nullable Refusal refusal) {
        List<Premise> premises =
                findings.listPremises(obstacles, domain -> PremiseScope.findScope(requests, view, domain));
        List<Cut.ChildCondition> conditions = Stream.concat(
                        premises.stream()
                                .map(premise -> new Cut.ChildCondition(premise.getDomain(), premise.conditionId())),
                        findings.streamOtherConditions())
                .toList();
        return new CapacityDeficit(
                new CapacityDeficit.Problem(
                        requests, options, search.needsPair(), List.copyOf(findings.srlgConflicts), search.hints),
                new Cut(requests, obstacles.fullLinks, conditions),
                premises,
                findings.fullDomains,
                refusal);
    }

    /** Reads the answers, and returns the final step if no search is needed. */
    private @Nullable Step closeRound(TopologyView view) {
        answered = candidate != null && !candidate.lacksAnswers() ? candidate : null;
        Step step = answered == null ? null : readAnswers(answered, view);
        Refusal refusal = step == null ? search.checkEndDomains(view) : null;
        return refusal == null ? step : new Step.Refused(refusal, CapacityDeficit.NONE, false);
    }

    private @Nullable Candidate findShorterCandidate(TopologyView view, IntPredicate hasCapacity, Candidate held) {
        int maxTotalUs = held.computeTotalHeldLatencyUs() - computeToleranceUs(held) - 1;
        return search.findAlternative(new SearchGraph(view, hasCapacity, createFlowCuts(view)), survivor, maxTotalUs);
    }

    /** Returns the tolerance for all new paths of {@code proposal} together. */
    private int computeToleranceUs(Candidate proposal) {
        long pairLatencyUs = proposal.getTotalLatencyUs() + (survivor == null ? 0L : survivor.getLatencyUs());
        return (int) (pairLatencyUs * (survivor == null ? TOLERANCE_PERCENT : PARTNER_TOLERANCE_PERCENT) / 100);
    }

    private Step createAgreement(Candidate held) {
        return new Step.Agreed(
                held.createRecords(false),
                demand.spec().getBidirectional() ? held.createRecords(true) : List.of(),
                survivor != null);
    }

    /** Returns the final step, or null after adding what the answers show to the findings. */
    private @Nullable Step readAnswers(Candidate answered, TopologyView view) {
        answeredCount++;
        int domain = demand.sourceDomain();
        try {
            for (DomainPlan plan : answered.plans) {
                domain = plan.domain;
                if (plan.hasAnswer()) {
                    plan.readLegs();
                }
            }
            List<SrlgConflict> conflicts = answered.findSrlgConflicts();
            isCandidateCompliant = conflicts.isEmpty() && answered.isHeldWithinBound(view);
            if (isCandidateCompliant && (answeredCount > getImprovementRoundCount() || answered.isWithinTargets())) {
                return createAgreement(answered);
            }
            conflicts.forEach(findings::addSrlgConflict);
            for (DomainPlan plan : answered.plans) {
                domain = plan.domain;
                findings.reviewPlan(plan, demand.isEndDomain(domain));
            }
            findings.closeRound();
            return null;
        } catch (InvalidClaimException exception) {
            return new Step.Invalid(domain, exception.getKind(), exception.getDetail());
        }
    }

    /** The survivor has no partner. What its domains said was about legs disjoint from it, and no longer applies. */
    private void discardSurvivor(PathRecord discarded) {
        findings.discardAnswers(
                domain -> domain == demand.sourceDomain() || requests.entersDomain(List.of(discarded), domain));
        survivor = null;
        candidate = null;
        assumePremises();
    }

    private IntPredicate createCapacityTest(long[] residualKbps) {
        IntPredicate hasCapacity =
                requests.createCapacityTest(residualKbps, answered == null ? IntSets.EMPTY : answered.getLinks());
        return contestedLinks.isEmpty() ? hasCapacity : link -> !contestedLinks.get(link) && hasCapacity.test(link);
    }

    private Step askDomains(TopologyView view, Candidate next) {
        boolean mayImprove = answeredCount < getImprovementRoundCount();
        next.createPlans(mayImprove ? computeToleranceUs(next) / next.paths.size() : Latency.UNBOUNDED);
        if (candidate != null) {
            next.adoptHolds(candidate);
        }
        candidate = next;
        return requests.createAsk(
                next,
                survivor == null ? List.of() : List.of(survivor),
                findings,
                ignoresCuts ? CutLedger.Charge.NONE : createFlowCuts(view).createCharge(view, next));
    }

    boolean hasOmittedDomain() {
        return findings.findRegionWithFaultyDomain() != BoundaryTopology.NO_DOMAIN;
    }
}
