package io.bulkhead.controller.domain.allocation;

import io.bulkhead.controller.domain.ingress.IngressFlow;
import io.bulkhead.controller.domain.ingress.IngressTable;
import io.bulkhead.controller.domain.plan.PlanTable;
import io.bulkhead.controller.domain.state.DomainContext;
import io.bulkhead.protocol.CostCorrection;
import io.bulkhead.protocol.LegAnswer;
import io.bulkhead.protocol.LegRequest;
import io.bulkhead.protocol.Reserve;
import io.bulkhead.protocol.ReserveBatch;
import io.bulkhead.protocol.allocation.ReserveReader;
import io.bulkhead.protocol.allocation.ReserveRow;
import io.bulkhead.routing.Credits;
import io.bulkhead.routing.LegOffer;
import io.bulkhead.routing.Ranks;
import io.bulkhead.routing.Terminal;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Grants one batch of the parent's requests, and the domain's own queued flows, in one order of rank. */
public final class BatchGranter {

    private final DomainContext context;
    private final IngressTable flows;
    private final PlanTable plans;
    private final LocalRouter localRouter;
    private final List<ReserveRow> rows;
    private int answeredCount;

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
        int count = 0;
        for (ReserveRow row : rows) {
            count += row.isReal() && row.rank() < Ranks.FIRST_BACKGROUND ? 1 : 0;
        }
        return count;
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
                ? holds.holdOffer(row, context.admission.addCondition(row, findOffer(row, flow, reverse)))
                : plans.reserve(row);
        if (options.getDryRun()) {
            holds.releaseDirections(row);
        }
        return answer;
    }

    private static boolean startsAtEndpoint(LegRequest request) {
        return request.getSidesCount() > 0
                && request.getSides(0).getTerminalsCount() > 0
                && Terminal.isEndpoint(request.getSides(0).getTerminals(0));
    }

    /** Displaces less urgent holds if the free capacity has no legs for the request, or none within targets that it could meet. */
    private LegOffer findOffer(ReserveRow row, @Nullable IngressFlow flow, @Nullable IngressFlow reverse) {
        HoldTable holds = context.holds;
        LegOffer offer = holds.findAdmittedOffer(row, flow, reverse);
        if (!lacksBandwidth(offer) || !holds.revocable.canDisplaceFor(row)) {
            return offer;
        }
        LegOffer byRank = holds.findOfferByRank(row, flow, reverse);
        if (!byRank.legs().isEmpty()
                && (offer.legs().isEmpty() || !byRank.answer().hasCorrection())) {
            if (!row.isReal()) {
                return byRank;
            }
            Credits credits = holds.findCredits(row, flow, reverse);
            localRouter.displaceHolds(byRank.legs(), row.bandwidthKbps(), row.rank(), credits.forward());
            localRouter.displaceHolds(byRank.reverseLegs(), row.bandwidthKbps(), row.rank(), credits.reverse());
            offer = holds.findAdmittedOffer(row, flow, reverse);
        }
        if (!lacksBandwidth(offer) || !byRank.answer().hasCorrection()) {
            return offer;
        }
        // These bounds leave the parent the other ports at which a displacement would help.
        LegAnswer.Builder answer =
                offer.answer().toBuilder().setCorrection(byRank.answer().getCorrection());
        return new LegOffer(answer.build(), offer.legs(), offer.reverseLegs());
    }

    private static boolean lacksBandwidth(LegOffer offer) {
        CostCorrection correction = offer.answer().getCorrection();
        return correction.getCapacityLimited() && !correction.getSwitchFull();
    }
}
