package io.bulkhead.controller.domain.allocation;

import io.bulkhead.controller.domain.ingress.IngressFlow;
import io.bulkhead.controller.domain.ingress.IngressTable;
import io.bulkhead.controller.domain.plan.PlanTable;
import io.bulkhead.controller.domain.state.DomainContext;
import io.bulkhead.controller.domain.state.Interior;
import io.bulkhead.protocol.LegAnswer;
import io.bulkhead.protocol.LegRequest;
import io.bulkhead.protocol.Reserve;
import io.bulkhead.protocol.ReserveBatch;
import io.bulkhead.protocol.allocation.ReplyReader;
import io.bulkhead.protocol.allocation.ReserveReader;
import io.bulkhead.protocol.allocation.ReserveRow;
import io.bulkhead.routing.Credits;
import io.bulkhead.routing.Leg;
import io.bulkhead.routing.LegOffer;
import io.bulkhead.routing.Ranks;
import io.bulkhead.routing.Reservation;
import io.bulkhead.routing.Terminal;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Grants one batch of the parent's requests, and the domain's own queued flows, in one order of rank. */
public final class BatchGranter {

    private final DomainContext context;
    private final IngressTable flows;
    private final PlanTable plans;
    private final LocalRouter localRouter;
    private final List<ReserveRow> rows;
    private int answeredCount;

    /** Created for the first request that lacks capacity. */
    private @Nullable Displacements displacements;

    public BatchGranter(
            DomainContext context, IngressTable flows, PlanTable plans, LocalRouter localRouter, ReserveBatch batch) {
        this.context = context;
        this.flows = flows;
        this.plans = plans;
        this.localRouter = localRouter;
        rows = ReserveReader.readRowsByRank(batch);
    }

    /** Leaves out the retries, most of which fail. */
    public int countRealRequests() {
        return (int) rows.stream()
                .filter(row -> row.isReal() && row.rank() < Ranks.FIRST_BACKGROUND)
                .count();
    }

    public boolean isFinished() {
        return answeredCount == rows.size();
    }

    /** Runs one search: for the next request, or for a local flow that is at least as urgent. */
    public void grantNext() {
        ReserveRow row = rows.get(answeredCount);
        if (!row.isReal() || !localRouter.routeNextFlow(row.rank())) {
            answeredCount++;
            context.reports.addReply(row.requestId(), answerRequest(row));
        }
    }

    private LegAnswer answerRequest(ReserveRow row) {
        Reserve options = row.template();
        HoldTable holds = context.holds;
        IngressFlow flow = startsAtEndpoint(row.getShape()) ? flows.findFlow(row.flowKey()) : null;
        IngressFlow reverse = row.getShape().getBidirectional() ? flows.findFlow(options.getReverseFlowKey()) : null;
        LegAnswer answer = options.getPlan() == 0
                ? holds.reserve(row, flow, reverse)
                : holds.reserveForPlan(row, plans.findPlan(options.getPlan()));
        if (options.getDryRun()) {
            holds.releaseDirections(row);
        }
        boolean lacksCapacity = answer.getLegsCount() == 0
                && answer.getCorrection().getCapacityLimited()
                && !answer.getCorrection().getSwitchFull();
        return row.isReal() && lacksCapacity ? displaceHolds(row, flow, reverse, answer) : answer;
    }

    private static boolean startsAtEndpoint(LegRequest request) {
        return request.getSidesCount() > 0
                && request.getSides(0).getTerminalsCount() > 0
                && Terminal.isEndpoint(request.getSides(0).getTerminals(0));
    }

    /** Ends the less urgent local holds that are in the request's way, and names those that only the parent may end. */
    private LegAnswer displaceHolds(
            ReserveRow row, @Nullable IngressFlow flow, @Nullable IngressFlow reverse, LegAnswer rejection) {
        Displacements batch = getDisplacements(row.rank());
        long[] extraKbps = batch.findExtraKbps(row.rank());
        if (extraKbps == null) {
            return rejection;
        }
        LegOffer offer = context.holds.findOfferWithExtra(row, flow, reverse, extraKbps);
        if (offer.legs().isEmpty()) {
            // Its bounds leave the parent the other ports at which a displacement would help.
            return offer.answer();
        }
        Credits credits = context.holds.findCredits(row, flow, reverse);
        long releaseCount = context.interior.getReleaseCount();
        Set<Hold> victims = new LinkedHashSet<>();
        findVictims(batch, row, offer.legs(), credits.forward(), victims);
        findVictims(batch, row, offer.reverseLegs(), credits.reverse(), victims);
        if (victims.isEmpty()) {
            return context.interior.getReleaseCount() == releaseCount
                    ? rejection
                    : context.holds.reserve(row, flow, reverse);
        }
        batch.addClaim(offer.legs(), row.bandwidthKbps());
        batch.addClaim(offer.reverseLegs(), row.bandwidthKbps());
        LegAnswer.Builder answer = rejection.toBuilder();
        victims.stream()
                .limit(ReplyReader.MAX_VICTIM_COUNT)
                .forEach(victim -> answer.addDisplacedFlowKeys(victim.flowKey));
        return answer.build();
    }

    private void findVictims(
            Displacements batch, ReserveRow row, List<Leg> legs, List<Reservation> credits, Set<Hold> victims) {
        for (Leg leg : legs) {
            batch.findVictims(leg, row.bandwidthKbps(), link -> Interior.sumCredits(credits, link), victims);
        }
    }

    private Displacements getDisplacements(int rank) {
        if (displacements == null) {
            displacements = new Displacements(
                    Stream.concat(context.holds.streamHolds(), localRouter.queue.streamHolds())
                            .filter(hold -> hold.isRevocable && hold.rank > rank),
                    context.interior,
                    localRouter.queue::reviewFlow);
        }
        return displacements;
    }
}
