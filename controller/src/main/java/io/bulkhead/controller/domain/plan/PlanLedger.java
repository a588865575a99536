package io.bulkhead.controller.domain.plan;

import io.bulkhead.controller.domain.state.DomainContext;
import io.bulkhead.controller.domain.state.Interior;
import io.bulkhead.controller.domain.state.InteriorSelection;
import io.bulkhead.protocol.CostCorrection;
import io.bulkhead.protocol.LegAnswer;
import io.bulkhead.protocol.allocation.ReserveRow;
import io.bulkhead.routing.CapacityLedger;
import io.bulkhead.routing.Condition;
import io.bulkhead.routing.Credits;
import io.bulkhead.routing.InteriorRouter;
import io.bulkhead.routing.Leg;
import io.bulkhead.routing.LegOffer;
import io.bulkhead.routing.RankedHolds;
import it.unimi.dsi.fastutil.HashCommon;
import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import java.util.BitSet;
import java.util.List;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * The searches and holds of one plan, in the domain without its part of the risk. A request may take the capacity of less
 * urgent holds, which are lost once the parent has agreed on it.
 */
final class PlanLedger {
    private static final class KnownLeg {
        final Leg leg;

        /** Its holds, and the bandwidth that the overlay has freed on it. */
        long weight;

        KnownLeg(Leg leg) {
            this.leg = leg;
        }
    }

    /** Once its plan has ended, it is tested on the real ledger, since the parent goes on watching the plan's refusals. */
    private static final class PlanCondition implements Condition {
        private @Nullable PlanLedger ledger;
        private Condition condition;

        PlanCondition(PlanLedger ledger, Condition condition) {
            this.ledger = ledger;
            this.condition = condition;
        }

        @Override
        public boolean isTrue() {
            if (ledger != null && ledger.isClosed) {
                condition = ledger.context.interior.router.adoptCondition(condition);
                ledger = null;
            }
            return condition.isTrue();
        }
    }

    /** The holds that have a slot. */
    final RankedHolds<PlanHold> entries;

    final RankedHolds<PlanHold> candidates;
    private final DomainContext context;
    private final InteriorSelection selection;
    private final long planId;
    private final InteriorRouter router;
    private final Long2ObjectMap<KnownLeg> legs = new Long2ObjectOpenHashMap<>();

    /** As {@link #router}, without the faulty links. Null while there are none. */
    private @Nullable InteriorRouter faultlessRouter;

    private boolean isRouterCurrent;
    private boolean isClosed;

    PlanLedger(DomainContext context, InteriorSelection selection, long planId) {
        this.context = context;
        this.selection = selection;
        this.planId = planId;
        router = new InteriorRouter(context.interior.graph);
        router.setConditionSink((id, condition) ->
                context.conditions.addCondition(saltConditionId(id), new PlanCondition(this, condition)));
        entries = new RankedHolds<>(2 * context.interior.graph.getLinkCount());
        candidates = new RankedHolds<>(2 * context.interior.graph.getLinkCount());
    }

    void close() {
        isClosed = true;
    }

    void onNetworkChanged() {
        isRouterCurrent = false;
    }

    /** Its ledger is the real one and the plan's changes. */
    InteriorRouter getRouter() {
        Interior interior = context.interior;
        if (!isRouterCurrent) {
            isRouterCurrent = true;
            updateRouter(router, new BitSet());
            faultlessRouter = null;
            if (interior.hasFaultyLinks()) {
                faultlessRouter = new InteriorRouter(interior.graph, router);
                updateRouter(faultlessRouter, interior.copyFaultyLinks());
            }
        }
        router.getLedger().followBase(interior.router.getLedger());
        return router;
    }

    private void updateRouter(InteriorRouter target, BitSet excludedLinks) {
        context.interior.updateRouter(target);
        excludedLinks.or(selection.links);
        excludedLinks.stream().forEach(link -> target.setLinkUsable(link, false));
        selection.switches.stream().forEach(switchNumber -> target.setSwitchUsable(switchNumber, false));
    }

    Credits findCredits(ReserveRow row) {
        return Credits.resolveCredits(row.getShape(), null, null, this::findLeg);
    }

    LegOffer findOffer(ReserveRow row, Credits credits) {
        InteriorRouter lastResortRouter = getRouter();
        Supplier<LegOffer> search = () -> Interior.runSearch(
                faultlessRouter,
                lastResortRouter,
                candidate -> candidate.answerRequest(row, credits, this::findLeg),
                result -> row.template().getAvoidsFaultyLinks()
                        || (!result.legs().isEmpty() && !result.answer().hasCorrection()));
        LegOffer offer = search.get();
        if (offer.answer().getCorrection().getCapacityLimited()) {
            long[] extraKbps = new long[2 * context.interior.graph.getLinkCount()];
            entries.addLessUrgentKbps(RankedHolds.computeOrder(row.rank(), row.bandwidthKbps()), extraKbps);
            candidates.addLessUrgentKbps(RankedHolds.computeOrder(row.rank(), row.bandwidthKbps()), extraKbps);
            LegOffer byRank = router.getLedger().runWithExtra(extraKbps, search);
            // Legs that exceed their targets either way displace nothing.
            offer = offer.legs().isEmpty() || !byRank.answer().hasCorrection()
                    ? byRank
                    : new LegOffer(
                            offer.answer().toBuilder()
                                    .setCorrection(byRank.answer().getCorrection())
                                    .build(),
                            offer.legs(),
                            offer.reverseLegs());
        }
        if (offer.answer().getCorrection().getCutConditionId() == 0) {
            return offer;
        }
        LegAnswer.Builder answer = offer.answer().toBuilder();
        CostCorrection.Builder correction = answer.getCorrectionBuilder();
        correction
                .setBoundsConditionId(saltConditionId(correction.getBoundsConditionId()))
                .setCutConditionId(saltConditionId(correction.getCutConditionId()));
        return new LegOffer(answer.build(), offer.legs(), offer.reverseLegs());
    }

    /** Equal rows are different conditions in another ledger. */
    private long saltConditionId(long id) {
        return id ^ HashCommon.murmurHash3(planId);
    }

    void addHold(PlanHold hold) {
        candidates.add(hold);
        chargeHold(hold, 1);
    }

    void confirmHold(PlanHold hold) {
        candidates.remove(hold);
        entries.add(hold);
    }

    void removeHold(PlanHold hold) {
        if (entries.remove(hold) || candidates.remove(hold)) {
            chargeHold(hold, -1);
        }
    }

    private void chargeHold(PlanHold hold, int sign) {
        for (Leg leg : hold.legs) {
            chargeLeg(leg, sign * hold.getBandwidthKbps(), sign);
        }
        router.getLedger().changeRevocable(hold.unsharedLinks, hold.rank, sign * hold.getBandwidthKbps());
    }

    /** Frees a real reservation for a negative {@code changeKbps}, or takes that back. */
    void chargeRealLeg(long legId, long changeKbps) {
        Leg leg = findLeg(legId);
        if (leg != null) {
            chargeLeg(leg, changeKbps, -changeKbps);
        }
    }

    private void chargeLeg(Leg leg, long changeKbps, long weight) {
        router.getLedger().reserve(leg, changeKbps);
        KnownLeg known = legs.computeIfAbsent(leg.getId(), unused -> new KnownLeg(leg));
        known.weight += weight;
        if (known.weight == 0) {
            legs.remove(leg.getId());
        }
    }

    private @Nullable Leg findLeg(long legId) {
        KnownLeg known = legs.get(legId);
        return known == null ? context.holds.findLeg(legId) : known.leg;
    }

    /** Returns the entries whose capacity more urgent ones, or real reservations, have taken. */
    List<PlanHold> findDisplacedEntries() {
        CapacityLedger ledger = getRouter().getLedger();
        return entries.findExcess(
                link -> ledger.getResidualKbps(link) + entries.getHeldKbps(link) + candidates.getHeldKbps(link),
                context.environment.getTimeNs());
    }
}
