package io.bulkhead.controller.domain.allocation;

import io.bulkhead.controller.domain.ingress.IngressFlow;
import io.bulkhead.controller.domain.plan.PlanPart;
import io.bulkhead.controller.domain.state.Interior;
import io.bulkhead.controller.domain.state.LegTable;
import io.bulkhead.controller.domain.state.UpdatePipeline;
import io.bulkhead.protocol.CostCorrection;
import io.bulkhead.protocol.LegAnswer;
import io.bulkhead.protocol.Reserve;
import io.bulkhead.routing.CapacityLedger;
import io.bulkhead.routing.Leg;
import io.bulkhead.routing.LegOffer;
import it.unimi.dsi.fastutil.longs.Long2IntOpenHashMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import java.util.ArrayList;
import java.util.List;
import java.util.function.LongFunction;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The legs and capacity that are set aside, in memory only, for the parent's updates in progress. */
public final class HoldTable {
    private static final Logger LOGGER = LoggerFactory.getLogger(HoldTable.class);
    private static final int MAX_HOLD_COUNT = 1 << 20;

    /** {@code isOverbooked}: it fitted only with the credit for a path that it is to replace. */
    private record Hold(
            List<Leg> legs,
            long bandwidthKbps,
            boolean isOverbooked,
            @Nullable CapacityLedger overlay) {}

    public final PinnedLegs pinnedLegs;

    private final Interior interior;
    private final LegTable legTable;
    private final UpdatePipeline pipeline;
    private final SwitchAdmission admission;
    private final List<Leg> newLegs = new ArrayList<>();
    private final LongFunction<@Nullable Leg> legFinder = this::findLeg;
    private final Long2ObjectMap<Hold> holds = new Long2ObjectOpenHashMap<>();
    private final Long2ObjectMap<Leg> heldLegs = new Long2ObjectOpenHashMap<>();
    private final Long2IntOpenHashMap holdCounts = new Long2IntOpenHashMap();
    private final Long2IntOpenHashMap overbookedHoldCounts = new Long2IntOpenHashMap();
    private long requestCount;
    private long rejectionCount;

    public HoldTable(Interior interior, LegTable legTable, UpdatePipeline pipeline, SwitchAdmission admission) {
        this.admission = admission;
        this.pipeline = pipeline;
        this.interior = interior;
        this.legTable = legTable;
        pinnedLegs = new PinnedLegs(interior, pipeline);
    }

    /** Replaces the flow's hold. {@code flow} and {@code reverse} are its directions that have their ingress here. */
    public LegAnswer reserve(Reserve reserve, @Nullable IngressFlow flow, @Nullable IngressFlow reverse) {
        releaseDirections(reserve);
        requestCount++;
        LegOffer offer = interior.portLoads.checkRequest(interior.graph, reserve.getRequest());
        if (offer == null) {
            offer = admission.admitOffer(
                    reserve,
                    flow,
                    reverse,
                    () -> pinnedLegs.searchLegs(
                            reserve.getPinnedLegIdsList(), () -> findOffer(reserve, flow, reverse)));
        }
        if (offer.legs().isEmpty()) {
            rejectionCount++;
            return offer.answer();
        }
        int bandwidthKbps = reserve.getRequest().getBandwidthKbps();
        addHold(reserve.getFlowKey(), offer.legs(), bandwidthKbps);
        if (reserve.getIsPinned() && !reserve.getDryRun()) {
            offer.legs().forEach(pinnedLegs::addLeg);
        }
        if (!offer.reverseLegs().isEmpty()) {
            addHold(reserve.getReverseFlowKey(), offer.reverseLegs(), bandwidthKbps);
        }
        return offer.answer();
    }

    /** As {@link #reserve}, in the overlay of a plan. */
    public LegAnswer reserveForPlan(Reserve reserve, @Nullable PlanPart plan) {
        releaseDirections(reserve);
        if (plan == null) {
            return createRejection(false).answer();
        }
        LegOffer offer = plan.runSearch(
                router -> router.answerRequest(reserve.getRequest(), null, null, plan::findLeg),
                result -> reserve.getAvoidsFaultyLinks() || isComplete(result));
        for (Leg leg : offer.legs()) {
            if (!plan.isTrial && !admission.hasRoomForPlans(leg)) {
                return LegAnswer.newBuilder()
                        .setCorrection(CostCorrection.newBuilder().setInconclusive(true))
                        .build();
            }
        }
        int bandwidthKbps = reserve.getRequest().getBandwidthKbps();
        addOverlayHold(plan, reserve.getFlowKey(), offer.legs(), bandwidthKbps);
        addOverlayHold(plan, reserve.getReverseFlowKey(), offer.reverseLegs(), bandwidthKbps);
        return offer.answer();
    }

    private void addOverlayHold(PlanPart plan, long flowKey, List<Leg> legs, long bandwidthKbps) {
        if (!legs.isEmpty()) {
            CapacityLedger ledger = plan.getLedger();
            legs.forEach(leg -> ledger.reserve(leg, bandwidthKbps));
            putHold(flowKey, new Hold(legs, bandwidthKbps, false, ledger), !plan.isTrial);
        }
    }

    private void addHold(long flowKey, List<Leg> legs, long bandwidthKbps) {
        boolean isOverbooked = false;
        for (Leg leg : legs) {
            interior.reserve(leg, bandwidthKbps);
            isOverbooked |= interior.isOverbooked(leg);
        }
        putHold(flowKey, new Hold(legs, bandwidthKbps, isOverbooked, null), true);
    }

    private void putHold(long flowKey, Hold hold, boolean installsSegments) {
        holds.put(flowKey, hold);
        for (Leg leg : hold.legs()) {
            if (hold.isOverbooked()) {
                overbookedHoldCounts.addTo(leg.getId(), 1);
            }
            if (holdCounts.addTo(leg.getId(), 1) == 0) {
                heldLegs.put(leg.getId(), leg);
                if (installsSegments) {
                    scheduleSegments(leg);
                }
            }
        }
    }

    /** Lets a new leg's segments share an earlier batch, so that its flows need not wait for them. */
    private void scheduleSegments(Leg leg) {
        if (legTable.findLeg(leg.getId()) == null) {
            if (newLegs.isEmpty()) {
                pipeline.addEarlyChange(this::putSegments);
            }
            newLegs.add(leg);
        }
    }

    private void putSegments() {
        for (Leg leg : newLegs) {
            if (heldLegs.containsKey(leg.getId())) {
                legTable.release(legTable.acquire(leg));
            }
        }
        newLegs.clear();
    }

    private LegOffer findOffer(Reserve reserve, @Nullable IngressFlow flow, @Nullable IngressFlow reverse) {
        if (holds.size() >= MAX_HOLD_COUNT) {
            return createRejection(true);
        }
        try {
            // A correction for a search without the impaired links would hide legs that the flow may need.
            return interior.runSearch(
                    router -> router.answerRequest(
                            reserve.getRequest(),
                            flow == null ? null : flow.getReservations(),
                            reverse == null ? null : reverse.getReservations(),
                            legFinder),
                    HoldTable::isComplete,
                    reserve);
        } catch (RuntimeException e) {
            // A search changes no state, so the other flows of the batch can go on.
            LOGGER.error("Cannot answer the Reserve of flow_key {}", reserve.getFlowKey(), e);
            return createRejection(false);
        }
    }

    private static boolean isComplete(LegOffer offer) {
        return !offer.legs().isEmpty() && !offer.answer().hasCorrection();
    }

    private static LegOffer createRejection(boolean isCapacityLimited) {
        CostCorrection.Builder correction = CostCorrection.newBuilder().setCapacityLimited(isCapacityLimited);
        return new LegOffer(LegAnswer.newBuilder().setCorrection(correction).build(), List.of());
    }

    /** Returns the installed or held leg with this ID. */
    public @Nullable Leg findLeg(long id) {
        Leg leg = heldLegs.get(id);
        return leg != null ? leg : legTable.findLeg(id);
    }

    public boolean isHeld(long flowKey, Leg leg, long bandwidthKbps) {
        Hold hold = holds.get(flowKey);
        return hold != null
                && hold.bandwidthKbps() >= bandwidthKbps
                && hold.legs().contains(leg);
    }

    /** Returns whether {@code leg} is held, and each of its holds fitted without a credit. */
    public boolean isHeldWithinCapacity(Leg leg) {
        return heldLegs.containsKey(leg.getId()) && !overbookedHoldCounts.containsKey(leg.getId());
    }

    public void release(long flowKey) {
        admission.releaseHold(flowKey);
        Hold hold = holds.remove(flowKey);
        if (hold == null) {
            return;
        }
        for (Leg leg : hold.legs()) {
            if (hold.overlay() == null) {
                interior.release(leg, hold.bandwidthKbps());
            } else {
                hold.overlay().release(leg, hold.bandwidthKbps());
            }
            if (hold.isOverbooked() && overbookedHoldCounts.addTo(leg.getId(), -1) == 1) {
                overbookedHoldCounts.remove(leg.getId());
            }
            if (holdCounts.addTo(leg.getId(), -1) == 1) {
                holdCounts.remove(leg.getId());
                heldLegs.remove(leg.getId());
            }
        }
    }

    /** Releases the hold of each direction that {@code reserve} is for. */
    public void releaseDirections(Reserve reserve) {
        release(reserve.getFlowKey());
        if (reserve.getRequest().getBidirectional()) {
            release(reserve.getReverseFlowKey());
        }
    }

    public void releaseAll() {
        for (long flowKey : holds.keySet().toLongArray()) {
            release(flowKey);
        }
    }

    public Stream<Leg> streamLegs() {
        return heldLegs.values().stream();
    }

    public int getHoldCount() {
        return holds.size();
    }

    public long getRequestCount() {
        return requestCount;
    }

    public long getRejectionCount() {
        return rejectionCount;
    }
}
