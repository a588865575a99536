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

    private final Demand demand;
    private final Options options;
    private final RequestFactory requests;
    private final CandidateSearch search;
    private final Findings findings = new Findings();

    /** The directed boundary links that the latest complete search skipped for their capacity. */
    private final BitSet fullLinks = new BitSet(0);

    /** The directed boundary links that count as full, whatever their residual. */
    private final BitSet contestedLinks = new BitSet(0);

    private final Shortage earlier;
    private final @Nullable TopologyView outsideView;

    /** All of {@link #earlier} applies. */
    private boolean hasAssumedPremises;

    private final @Nullable PathRecord initialSurvivor;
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
            Shortage earlier,
            boolean needsConditions,
            @Nullable TopologyView outsideView) {
        findings.needsConditions = needsConditions;
        this.outsideView = outsideView;
        this.demand = demand;
        this.options = options;
        requests = new RequestFactory(demand, options.heldPaths(), related, options.keepsReservations());
        search = new CandidateSearch(demand, options, related, findings);
        survivor = search.needsPair() ? options.survivor() : null;
        initialSurvivor = survivor;
        Shortage.Problem problem = earlier.problem;
        boolean isSameProblem =
                problem != null && problem.requests().equals(requests) && problem.isForPair() == search.needsPair();
        this.earlier = isSameProblem ? earlier : Shortage.NONE;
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
                        .filter(premise -> (survivor == null || premise.bounds().isUnconditional())
                                && !findings.premises.contains(premise))
                        .toList(),
                survivor == null ? earlier.problem.srlgConflicts() : List.of());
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
            fullLinks.clear();
            IntPredicate recordingTest = recordFullLinks(hasCapacity, fullLinks);
            if (askCount == 0 && hasAssumedPremises && isStillRefused(view, recordingTest)) {
                return refuse(view, hasCapacity, isBrief);
            }
            next = findWithinCuts(view, hasCapacity);
            if (next == null) {
                next = isBrief
                        ? search.findCandidateBriefly(view, recordingTest)
                        : search.findCandidate(view, recordingTest);
            }
            if (next == null && isBrief && search.isTruncated()) {
                return new Step.Deferred(() -> searchCandidate(view, hasCapacity, false));
            }
        }
        if (next == null && findings.admitLastResorts()) {
            restoreSurvivor();
            return searchCandidate(view, hasCapacity, isBrief);
        }
        if (next == null) {
            return refuse(view, hasCapacity, isBrief);
        }
        if (isDetour(next, hasCapacity)) {
            return new Step.Escalated();
        }
        if (askCount++ >= maxRoundCount) {
            String detail = "the domains agreed on no paths in " + maxRoundCount + " rounds";
            return new Step.Refused(
                    Refusals.createRefusal(RefusalReason.SEARCH_LIMIT, detail),
                    createShortage(findings.listPremises(Premise::ofBounds), fullLinks, null),
                    true);
        }
        return askDomains(view, next);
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

    /** Counts only the links of {@link #earlier} as full, so that a refusal watches fewer links after each recheck. */
    private boolean isStillRefused(TopologyView view, IntPredicate hasCapacity) {
        return search.findCandidateBriefly(view, link -> !earlier.hasDirectedLink(link) || hasCapacity.test(link))
                        == null
                && !search.isTruncated();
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
        boolean isCapacityLimited = !fullLinks.isEmpty() || !findings.fullDomains.isEmpty();
        boolean hasDroppedDomains = !findings.droppedDomains.isEmpty();
        boolean isComplete = !hasDroppedDomains && !findings.isInconclusive() && !search.isTruncated();
        Refusal refusal = earlier.refusal != null && isCapacityLimited && isComplete
                ? earlier.refusal
                : search.explainRefusal(view, hasCapacity, isCapacityLimited);
        return new Step.Refused(
                refusal, findShortage(view, hasCapacity, isComplete ? refusal : null), hasDroppedDomains);
    }

    /** Leaves out the latencies of the new corrections, if their unreachable legs alone leave no paths. */
    private Shortage findShortage(TopologyView view, IntPredicate hasCapacity, @Nullable Refusal refusal) {
        List<Premise> cuts = findings.listPremises(Premise::ofCut);
        if (cuts.size() > findings.premises.size()) {
            Findings cutFindings = new Findings();
            cutFindings.addPremises(cuts, findings.srlgConflicts);
            CandidateSearch cutSearch = new CandidateSearch(demand, options, requests.related(), cutFindings);
            BitSet cutLinks = new BitSet();
            if (cutSearch.findCandidateBriefly(view, recordFullLinks(hasCapacity, cutLinks)) == null
                    && !cutSearch.isTruncated()) {
                return createShortage(cuts, cutLinks, refusal);
            }
        }
        return createShortage(findings.listPremises(Premise::ofBounds), fullLinks, refusal);
    }

    private Shortage createShortage(List<Premise> premises, BitSet links, @Nullable Refusal refusal) {
        return new Shortage(
                new Shortage.Problem(requests, options, search.needsPair(), List.copyOf(findings.srlgConflicts)),
                links.stream().toArray(),
                premises,
                findings.findUnwatchedDomains(),
                refusal);
    }

    /** Returns {@code hasCapacity}, which also adds the links that fail it to {@code links}. */
    private static IntPredicate recordFullLinks(IntPredicate hasCapacity, BitSet links) {
        return link -> {
            boolean isFree = hasCapacity.test(link);
            if (!isFree) {
                links.set(link);
            }
            return isFree;
        };
    }

    /** Reads the answers, and returns the final step if no search is needed. */
    private @Nullable Step closeRound(TopologyView view) {
        answered = candidate != null && !candidate.lacksAnswers() ? candidate : null;
        Step step = answered == null ? null : readAnswers(answered, view);
        Refusal refusal = step == null ? search.checkEndDomains(view) : null;
        return refusal == null ? step : new Step.Refused(refusal, Shortage.NONE, false);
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

    /** Starts the search again from the survivor. */
    private void restoreSurvivor() {

        if (survivor == null && initialSurvivor != null) {
            findings.discardAnswers(domain -> true);
            survivor = initialSurvivor;
            candidate = null;
        }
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
}
