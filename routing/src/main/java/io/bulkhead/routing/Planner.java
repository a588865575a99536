package io.bulkhead.routing;

import com.google.common.primitives.Ints;
import io.bulkhead.model.RefusalReason;
import io.bulkhead.protocol.LegAnswer;
import io.bulkhead.protocol.LegCredit;
import io.bulkhead.protocol.LegRequest;
import io.bulkhead.protocol.PathRecord;
import io.bulkhead.protocol.RouteRecord;
import io.bulkhead.routing.Findings.SrlgConflict;
import io.bulkhead.routing.Negotiation.Options;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.function.IntPredicate;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/** The rounds of a {@link Negotiation}: read the answers, search again with what they showed, and ask. */
final class Planner {
    static final int MAX_ROUND_COUNT = 40;

    /** A transit domain is dropped after this many answers that missed their target. */
    static final int MAX_FAILURE_COUNT = 8;

    /** A full matrix costs a domain one search for each port, and saves rounds only if the domain keeps failing. */
    private static final int ALL_ROWS_FAILURE_COUNT = 3;

    /**
     * Advertised costs cannot show the detours by which two paths avoid each other in an end domain. If these exceed
     * this share of the pair's latency, one more round may choose better ports. See journal/abstraction.md.
     */
    private static final int TOLERANCE_PERCENT = 5;

    /** Partners are sought in a reroute storm, where a round costs the most. */
    private static final int PARTNER_TOLERANCE_PERCENT = 20;

    private final Demand demand;
    private final Options options;
    private final RelatedPaths related;
    private final CandidateSearch search;
    private final Findings findings = new Findings();

    /** The domain of each failed answer. */
    private final IntArrayList failures = new IntArrayList(0);

    private @Nullable PathRecord survivor;
    private @Nullable Candidate candidate;
    private int askCount;
    private int answeredCount;
    private boolean isCandidateCompliant;
    private boolean isRoundClosed;

    /** The candidate of the closed round, if all its requests were answered. */
    private @Nullable Candidate answered;

    private @Nullable Step finalStep;

    Planner(Demand demand, Options options, RelatedPaths related) {
        this.demand = demand;
        this.options = options;
        this.related = related;
        search = new CandidateSearch(demand, options, related, findings);
        survivor = search.needsPair() ? options.survivor() : null;
    }

    void addAnswer(int domain, LegAnswer answer) {
        DomainPlan plan = candidate == null ? null : candidate.findPlan(domain);
        if (plan != null) {
            plan.setAnswer(answer);
        }
    }

    int[] proposeLinks(TopologyView view, long[] residualKbps, long[] outlookKbps) {
        if (closeRound(view) != null || !acceptsProposals()) {
            return IntSets.EMPTY;
        }
        IntPredicate hasCapacity = createCapacityTest(outlookKbps).and(createCapacityTest(residualKbps));
        Candidate held = findCompliantCandidate();
        Candidate next = held != null ? findShorterCandidate(view, hasCapacity, held) : findPartner(view, hasCapacity);
        if (next == null && held == null) {
            next = search.findCandidateOnce(view, hasCapacity);
        }
        return next == null ? IntSets.EMPTY : next.getLinks();
    }

    Step advance(TopologyView view, long[] residualKbps, int @Nullable [] proposedLinks) {
        Step step = closeRound(view);
        isRoundClosed = false;
        if (step != null) {
            return step;
        }
        IntPredicate hasCapacity = createCapacityTest(residualKbps);
        IntPredicate isProposed = proposedLinks == null || !acceptsProposals()
                ? null
                : link -> Ints.contains(proposedLinks, link) && hasCapacity.test(link);
        Candidate held = findCompliantCandidate();
        if (held != null) {
            Candidate shorter = findShorterCandidate(view, isProposed == null ? hasCapacity : isProposed, held);
            return shorter == null ? createAgreement(held) : askDomains(shorter);
        }
        Candidate next = isProposed == null ? null : findPartner(view, isProposed);
        if (next == null && survivor != null) {
            next = findPartner(view, hasCapacity);
            if (next == null) {
                discardSurvivor(survivor);
            }
        }
        if (next == null && isProposed != null) {
            next = search.findCandidateOnce(view, isProposed);
        }
        if (next == null) {
            next = search.findCandidate(view, hasCapacity);
        }
        if (next == null) {
            return search.explainRefusal(view, hasCapacity);
        }
        if (askCount++ == MAX_ROUND_COUNT) {
            String detail = "the domains agreed on no paths in " + MAX_ROUND_COUNT + " rounds";
            return new Step.Refused(Refusals.createRefusal(RefusalReason.SEARCH_LIMIT, detail), true);
        }
        return askDomains(next);
    }

    /** Reads the answers, once in each round, and returns the final step if no search is needed. */
    private @Nullable Step closeRound(TopologyView view) {
        if (!isRoundClosed) {
            isRoundClosed = true;
            answered = candidate != null && !candidate.lacksAnswers() ? candidate : null;
            finalStep = answered == null ? null : readAnswers(answered, view);
            if (finalStep == null) {
                finalStep = search.checkEndDomains(view);
            }
        }
        return finalStep;
    }

    /** Bad proposals must not use up the rounds of the negotiation, or the failures that a domain is allowed. */
    private boolean acceptsProposals() {
        return askCount < MAX_ROUND_COUNT / 2 && answeredCount < MAX_FAILURE_COUNT / 2;
    }

    private @Nullable Candidate findCompliantCandidate() {
        return isCandidateCompliant ? answered : null;
    }

    private @Nullable Candidate findPartner(TopologyView view, IntPredicate hasCapacity) {
        return survivor == null ? null : search.findPartner(view, hasCapacity, survivor, demand.boundUs());
    }

    private @Nullable Candidate findShorterCandidate(TopologyView view, IntPredicate hasCapacity, Candidate held) {
        int maxTotalUs = held.computeTotalHeldLatencyUs() - computeToleranceUs(held) - 1;
        return survivor == null
                ? search.findShorterPair(view, hasCapacity, maxTotalUs)
                : search.findPartner(view, hasCapacity, survivor, maxTotalUs);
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
            if (isCandidateCompliant && (!search.needsPair() || answeredCount > 1 || answered.isWithinTargets())) {
                return createAgreement(answered);
            }
            conflicts.forEach(findings::addSrlgConflict);
            for (DomainPlan plan : answered.plans) {
                domain = plan.domain;
                if (plan.hasAnswer() && !plan.isWithinTargets()) {
                    plan.addFindings(findings);
                    countFailure(domain);
                } else if (findings.countIncompatibleDomains(domain) > 1 && !demand.isEndDomain(domain)) {
                    findings.dropDomain(domain);
                }
            }
            return null;
        } catch (InvalidClaimException exception) {
            return new Step.Invalid(domain, exception.getKind(), exception.getDetail());
        }
    }

    private void countFailure(int domain) {
        failures.add(domain);
        if (!demand.isEndDomain(domain) && getFailureCount(domain) >= MAX_FAILURE_COUNT) {
            findings.dropDomain(domain);
        }
    }

    private int getFailureCount(int domain) {
        return failures.isEmpty() ? 0 : Collections.frequency(failures, domain);
    }

    /** The survivor has no partner. What its domains said was about legs disjoint from it, and no longer applies. */
    private void discardSurvivor(PathRecord discarded) {
        findings.corrections.removeIf(correction -> hasLegIn(discarded, correction.domain()));
        findings.inconclusive = false;
        survivor = null;
        candidate = null;
    }

    private IntPredicate createCapacityTest(long[] residualKbps) {
        int[] heldLinks = answered == null ? IntSets.EMPTY : answered.getLinks();
        long bandwidthKbps = demand.bandwidthKbps();
        if (demand.spec().getBidirectional()) {
            return RelatedPathRules.createBidirectionalCapacityTest(
                    bandwidthKbps, residualKbps, heldLinks, options.heldPaths(), related.reversePaths());
        }
        return link -> residualKbps[link] >= bandwidthKbps
                || Ints.contains(heldLinks, link)
                || residualKbps[link] + sumCreditsKbps(options.heldPaths(), link) >= bandwidthKbps;
    }

    static long sumCreditsKbps(List<PathRecord> paths, int directedLink) {
        long creditKbps = 0;
        for (PathRecord path : paths) {
            if (path.getRoute().getLinksList().contains(directedLink)) {
                creditKbps += Integer.toUnsignedLong(path.getBandwidthKbps());
            }
        }
        return creditKbps;
    }

    private Step askDomains(Candidate next) {
        boolean mayImprove = search.needsPair() && answeredCount == 0;
        next.createPlans(mayImprove ? computeToleranceUs(next) / next.paths.size() : Latency.UNBOUNDED);
        if (candidate != null) {
            next.adoptHolds(candidate);
        }
        candidate = next;
        List<Step.DomainRequest> requests = new ArrayList<>(next.plans.size());
        for (DomainPlan plan : next.plans) {
            if (!plan.isHeld()) {
                requests.add(createRequest(plan));
            }
        }
        if (requests.isEmpty()) {
            // Only the split of the slack changed. An Ask needs a request, so confirm one hold.
            DomainPlan plan = next.plans.get(0);
            plan.discardHold();
            requests.add(createRequest(plan));
        }
        return new Step.Ask(next.getLinks(), requests, next.getDomains());
    }

    private Step.DomainRequest createRequest(DomainPlan plan) {
        LegRequest.Builder request = LegRequest.newBuilder()
                .setBandwidthKbps(demand.spec().getBandwidthKbps())
                .setNodeDisjoint(demand.rules().node())
                .setSrlgDisjoint(demand.rules().srlg())
                .setBidirectional(demand.spec().getBidirectional())
                .setNeedsAllRows(getFailureCount(plan.domain) >= ALL_ROWS_FAILURE_COUNT);
        if (survivor != null) {
            visitLegs(survivor, plan.domain, request::addFixedLegIds);
        }
        for (PathRecord path : options.heldPaths()) {
            visitLegs(path, plan.domain, legId -> request.addCredits(createCredit(path, legId)));
        }
        RelatedPathRules.addLegs(request, demand, related, plan.domain);
        return new Step.DomainRequest(plan.domain, plan.createRequest(request));
    }

    static LegCredit.Builder createCredit(PathRecord path, long legId) {
        return LegCredit.newBuilder()
                .setLegId(legId)
                .setBandwidthKbps(path.getBandwidthKbps())
                .setFirstLeg(legId == path.getFirstLegId());
    }

    private void visitLegs(PathRecord path, int domain, LongConsumer visitor) {
        visitLegs(demand.topology(), demand.sourceDomain(), path, domain, visitor);
    }

    /** Visits the IDs of the legs in {@code domain} of a path that starts in {@code sourceDomain}. */
    static void visitLegs(
            BoundaryTopology topology, int sourceDomain, PathRecord path, int domain, LongConsumer visitor) {
        if (domain == sourceDomain) {
            visitor.accept(path.getFirstLegId());
        }
        RouteRecord route = path.getRoute();
        for (int index = 0; index < route.getLinksCount(); index++) {
            if (topology.getToDomain(route.getLinks(index)) == domain) {
                visitor.accept(route.getLegIds(index));
            }
        }
    }

    private boolean hasLegIn(PathRecord path, int domain) {
        return domain == demand.sourceDomain()
                || path.getRoute().getLinksList().stream()
                        .anyMatch(link -> demand.topology().getToDomain(link) == domain);
    }
}
