package io.bulkhead.allocation;

import com.google.common.primitives.Ints;
import io.bulkhead.protocol.CostCorrection;
import io.bulkhead.protocol.LegAnswer;
import io.bulkhead.protocol.SideRequest;
import io.bulkhead.protocol.SrlgList;
import io.bulkhead.routing.BoundaryTopology;
import io.bulkhead.routing.IntSets;
import io.bulkhead.routing.InvalidClaimException;
import io.bulkhead.routing.Latency;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.Objects;
import java.util.function.IntPredicate;
import java.util.function.ToIntFunction;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;

/**
 * A region's search for the legs that its parent requests, in rounds of requests to its own children. It may move
 * between threads, but only one may use it at a time.
 *
 * <p>Each round looks for a candidate within the targets, and failing that for one within the limits. A search that
 * finds none ends in leaves that cover every choice of legs, and those become the correction.
 */
public final class RegionNegotiation implements RoundSearch {
    /** A search for the legs of one side costs about as much as this many of the parent's. */
    private static final int NODE_COUNT = 16;

    private static final int MAX_ROUND_COUNT = 24;

    private static final Step.Answered NO_LEG_AT_ALL = createRejection(CostCorrection.newBuilder());
    private static final Step.Answered ENDPOINT_UNAVAILABLE =
            createRejection(CostCorrection.newBuilder().setEndpointUnavailable(true));

    private final RegionRequest request;
    private final Demand demand;
    private final BitSet excludedDomains;
    private final BitSet avoidedLinks;
    private final Findings findings = new Findings();
    private @Nullable Candidate candidate;
    private int answeredCount;
    private boolean omitsFaultyDomain;

    /** The directed links that the searches for the correction found full. */
    private BitSet fullLinks = new BitSet(0);

    /** {@code excludedDomains} may carry no transit leg. The caller must not change either set. */
    public RegionNegotiation(RegionRequest request, BitSet excludedDomains, BitSet avoidedLinks) {
        this.avoidedLinks = avoidedLinks;
        this.request = request;
        this.excludedDomains = excludedDomains;

        findings.needsConditions = request.message.getNeedsConditions();
        demand = request.demand;
    }

    private static Step.Answered createRejection(CostCorrection.Builder correction) {
        return new Step.Answered(
                LegAnswer.newBuilder().setCorrection(correction).build(), List.of(), List.of());
    }

    @Override
    public void addAnswer(int domain, LegAnswer answer) {
        DomainPlan plan = candidate == null ? null : candidate.findPlan(domain);
        if (plan != null) {
            plan.setAnswer(answer);
        }
    }

    @Override
    public void discardHolds() {
        candidate = null;
    }

    /** Returns the directed links that the searches for the final correction found full. Read-only. */
    public BitSet getFullLinks() {
        return fullLinks;
    }

    /** Goes on without a child that has failed the last {@link Step.Ask}. No hold of that Ask counts any more. */
    public void dropDomain(int domain) {
        findings.dropDomain(domain);
        omitsFaultyDomain = true;
        candidate = null;
    }

    /** Returns the directed links between the region's children that the last {@link Step.Ask} holds. */
    public int[] getHeldLinks() {
        return Arrays.stream(Objects.requireNonNull(candidate).getLinks())
                .filter(link -> !demand.topology().isOuterLink(link >> 1))
                .toArray();
    }

    @Override
    public Step advanceBriefly(TopologyView view, long[] residualKbps) {
        return request.message.getSidesCount() > 1
                ? new Step.Deferred(() -> advance(view, residualKbps))
                : advance(view, residualKbps);
    }

    @Override
    public Step createInconclusiveResult() {
        return createRejection(CostCorrection.newBuilder().setInconclusive(true));
    }

    @Override
    public int getLastNodeCount() {
        return NODE_COUNT;
    }

    /** Returns an Ask, an answer, or {@link Step.Invalid}, after which the search can go on with {@link #dropDomain}. */
    public Step advance(TopologyView view, long[] residualKbps) {
        if (request.isImpossible()) {
            return NO_LEG_AT_ALL;
        }
        if (!isUsableEnd(view, demand.sourceDomain()) || !isUsableEnd(view, demand.destinationDomain())) {
            return ENDPOINT_UNAVAILABLE;
        }
        Candidate answered = candidate != null && !candidate.lacksAnswers() ? candidate : null;
        Step.Invalid invalid = answered == null ? null : visitAnswers(answered, DomainPlan::readLegs);
        if (invalid != null) {
            return invalid;
        }
        Step.Answered offer = answered == null ? null : createOffer(answered, view);
        boolean mayImprove = answeredCount == 0 && answered != null && !answered.isWithinTargets();
        if (offer != null && !mayImprove && isWithin(offer.answer(), SideRequest::getTargetUs)) {
            return offer;
        }
        if (answered != null) {
            answeredCount++;
            answered.findSrlgConflicts().forEach(findings::addSrlgConflict);
            invalid = visitAnswers(answered, plan -> findings.reviewPlan(plan, demand.isEndDomain(plan.domain)));
            findings.closeRound();
        }
        if (invalid != null) {
            return invalid;
        }
        IntPredicate hasCapacity = request.requests.createCapacityTest(
                residualKbps, answered == null ? IntSets.EMPTY : answered.getLinks());
        return searchAgain(new RegionPathFinder(demand, view, hasCapacity), offer);
    }

    /**
     * Returns the final {@code answer} with the IDs of its correction's conditions, if they are needed.
     *
     * @param addCondition returns the ID of the condition that the cut holds and the topology is unchanged
     */
    public LegAnswer addConditions(LegAnswer answer, ToLongFunction<Cut> addCondition) {
        CostCorrection correction = answer.getCorrection();
        boolean isPremise = correction.getAlternativesCount() > 0
                && !correction.getInconclusive()
                && findings.correctedRequests.stream().allMatch(Findings.CorrectedRequest::isPremise);
        if (!findings.needsConditions || !(isPremise || correction.getCapacityLimited())) {
            return answer;
        }
        return answer.toBuilder()
                .setCorrection(correction.toBuilder()
                        .setBoundsConditionId(addCondition.applyAsLong(createCut(CostCorrection::getBoundsConditionId)))
                        .setCutConditionId(
                                isPremise ? addCondition.applyAsLong(createCut(CostCorrection::getCutConditionId)) : 0))
                .build();
    }

    private Cut createCut(ToLongFunction<CostCorrection> getConditionId) {
        return new Cut(
                request.requests,
                fullLinks,
                findings.correctedRequests.stream()
                        .map(asked ->
                                new Cut.ChildCondition(asked.domain(), getConditionId.applyAsLong(asked.correction())))
                        .filter(condition -> condition.id() != 0)
                        .distinct()
                        .toList());
    }

    private boolean isUsableEnd(TopologyView view, int domain) {
        return view.isAvailable(domain) && !findings.droppedDomains.get(domain);
    }

    private interface PlanVisitor {
        void visitPlan(DomainPlan plan) throws InvalidClaimException;
    }

    private static Step.@Nullable Invalid visitAnswers(Candidate answered, PlanVisitor visitor) {
        for (DomainPlan plan : answered.plans) {
            try {
                if (plan.hasAnswer()) {
                    visitor.visitPlan(plan);
                }
            } catch (InvalidClaimException exception) {
                return new Step.Invalid(plan.domain, exception.getKind(), exception.getDetail());
            }
        }
        return null;
    }

    /** {@code offer} has the legs that are held, if they are within the limits. */
    private Step searchAgain(RegionPathFinder finder, Step.@Nullable Answered offer) {
        List<PairSearch.Leaf> leaves = new ArrayList<>();
        Candidate next = findCandidate(finder, SideRequest::getTargetUs, leaves);
        if (offer != null && isWithin(offer.answer(), SideRequest::getTargetUs)) {
            return next != null && isImprovement(next) ? askDomains(next) : offer;
        }
        if (next == null && offer == null) {
            leaves.clear();
            next = findCandidate(finder, SideRequest::getLimitUs, leaves);
        } else if (next == null && answeredCount == 1) {
            Candidate other = findCandidate(finder, SideRequest::getLimitUs, new ArrayList<>());
            next = other != null && isImprovement(other) ? other : null;
        }
        if (next != null && answeredCount < MAX_ROUND_COUNT) {
            return askDomains(next);
        }
        boolean hasDroppedDomains = !findings.droppedDomains.isEmpty();

        // The correction holds for all of the flow's candidates, so no exclusion may raise it.
        if (findings.discardExclusions() || next != null) {
            leaves = List.of(new PairSearch.Leaf(createConstraints(), 0));
        }
        CostCorrection.Builder correction = RegionCorrection.build(demand, finder, request.message, leaves);
        request.message.getSidesList().forEach(side -> correction.addAssumedSrlgs(listAssumedSrlgs(side)));
        correction
                .setCapacityLimited(finder.isCapacityLimited() || !findings.fullDomains.isEmpty())
                .setSwitchFull(findings.fullSwitchDomain != BoundaryTopology.NO_DOMAIN)
                .setEndpointUnavailable(demand.isEndDomain(findings.unavailableRegion))
                .setOmitsFaultyDomain(
                        omitsFaultyDomain || findings.findRegionWithFaultyDomain() != BoundaryTopology.NO_DOMAIN)
                .setInconclusive(findings.isInconclusive() || hasDroppedDomains);
        fullLinks = finder.fullLinks;
        Step.Answered result = offer == null ? NO_LEG_AT_ALL : offer;
        return new Step.Answered(
                result.answer().toBuilder().setCorrection(correction).build(), result.legs(), result.reverseLegs());
    }

    /** Returns whether {@code other} may be shorter than the held legs by enough to be worth a round. */
    private boolean isImprovement(Candidate other) {
        int heldUs = Objects.requireNonNull(candidate).computeTotalHeldLatencyUs();
        return other.getTotalLatencyUs() < heldUs - computeToleranceUs(heldUs);
    }

    private static int computeToleranceUs(int latencyUs) {
        return (int) ((long) latencyUs * Planner.TOLERANCE_PERCENT / 100);
    }

    private List<PathConstraints> createConstraints() {
        List<SideRequest> sides = request.message.getSidesList();
        PathConstraints common = findings.applyUnconditionalBounds(
                request.createConstraints()
                        .withoutLinks(avoidedLinks)
                        .withoutDomains(excludedDomains)
                        .withoutDomains(findings.droppedDomains),
                sides.size() == 1);
        return sides.stream()
                .map(side -> common.withoutSrlgs(Ints.toArray(side.getAvoidedSrlgsList())))
                .toList();
    }

    private @Nullable Candidate findCandidate(
            RegionPathFinder finder, ToIntFunction<SideRequest> getBoundUs, List<PairSearch.Leaf> leaves) {
        PairSearch.PathFinder sideFinder = (index, constraints, limitUs, penalized) -> {
            SideRequest side = request.message.getSides(index);
            return finder.findPath(side, constraints, Latency.clampBound(getBoundUs.applyAsInt(side)), penalized);
        };
        List<PathConstraints> constraints = createConstraints();
        if (constraints.size() == 2) {
            return new PairSearch(
                            demand,
                            sideFinder,
                            finder.risks,
                            findings,
                            PairSearch.NO_TOTAL_LIMIT,
                            PairSearch.MAX_NODE_COUNT)
                    .findPair(constraints.get(0), constraints.get(1), leaves);
        }
        leaves.add(new PairSearch.Leaf(constraints, 0));
        AbstractPath path = sideFinder.findPath(0, constraints.get(0), Latency.UNBOUNDED, null);
        return path == null ? null : new Candidate(demand, List.of(path), constraints);
    }

    /** Returns the avoided SRLGs that have a link between two children, or that a child's correction depends on. */
    private SrlgList listAssumedSrlgs(SideRequest side) {
        SrlgList.Builder assumed = SrlgList.newBuilder();
        for (int srlg : side.getAvoidedSrlgsList()) {
            if (demand.topology().srlgLinks[srlg].length > 0
                    || findings.corrections.stream().anyMatch(correction -> correction.assumesSrlg(srlg))) {
                assumed.addSrlgs(srlg);
            }
        }
        return assumed.build();
    }

    private Step askDomains(Candidate next) {
        for (int index = 0; index < next.paths.size(); index++) {
            SideRequest side = request.message.getSides(index);
            int lowerBoundUs = next.paths.get(index).latencyUs;
            int targetUs = Latency.clampBound(side.getTargetUs());
            int limitUs = Math.max(targetUs, Latency.clampBound(side.getLimitUs()));
            // Above its target, a side leaves half of the slack to the rest of the path.
            next.addSides(
                    index,
                    lowerBoundUs <= targetUs ? targetUs : (lowerBoundUs + limitUs) / 2,
                    limitUs,
                    answeredCount == 0 ? computeToleranceUs(lowerBoundUs) : Latency.UNBOUNDED);
        }
        if (candidate != null) {
            next.adoptHolds(candidate);
        }
        candidate = next;
        Step.Ask ask = request.requests.createAsk(next, request.fixedPaths, findings, CutLedger.Charge.NONE);
        return new Step.Ask(getHeldLinks(), ask.requests(), ask.domains(), ask.charge());
    }

    /** Returns the legs that {@code answered} holds, or null if they do not satisfy the request. */
    private Step.@Nullable Answered createOffer(Candidate answered, TopologyView view) {
        if (!answered.isHeldWithinBound(view) || !answered.findSrlgConflicts().isEmpty()) {
            return null;
        }
        Step.Answered offer = RegionOffer.describeCandidate(demand, answered);
        return isWithin(offer.answer(), SideRequest::getLimitUs) ? offer : null;
    }

    private boolean isWithin(LegAnswer answer, ToIntFunction<SideRequest> getBoundUs) {
        int position = 0;
        for (SideRequest side : request.message.getSidesList()) {
            long latencyUs = 0;
            for (int leg = 0; leg < side.getTerminalsCount() / 2; leg++) {
                latencyUs += answer.getLegs(position++).getLatencyUs();
            }
            if (latencyUs > Latency.clampBound(getBoundUs.applyAsInt(side))) {
                return false;
            }
        }
        return true;
    }
}
