package io.bulkhead.controller.domain.allocation;

import com.google.common.primitives.Ints;
import io.bulkhead.controller.domain.ingress.IngressFlow;
import io.bulkhead.controller.domain.state.Interior;
import io.bulkhead.controller.domain.state.LegTable;
import io.bulkhead.controller.domain.state.UpdatePipeline;
import io.bulkhead.protocol.CostCorrection;
import io.bulkhead.protocol.LegAnswer;
import io.bulkhead.protocol.Report;
import io.bulkhead.protocol.allocation.ReserveRow;
import io.bulkhead.routing.Credits;
import io.bulkhead.routing.Leg;
import io.bulkhead.routing.LegOffer;
import io.bulkhead.routing.Ranks;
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

    public final PinnedLegs pinnedLegs;

    final RevocableHolds revocable;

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
        revocable = new RevocableHolds(interior);
        pinnedLegs = new PinnedLegs(interior, pipeline);
    }

    /** Ends the flow's hold, and finds the legs for its next. {@code flow} and {@code reverse} are its directions that have their ingress here. */
    LegOffer findAdmittedOffer(ReserveRow reserve, @Nullable IngressFlow flow, @Nullable IngressFlow reverse) {
        releaseDirections(reserve);
        Credits credits = findCredits(reserve, flow, reverse);
        LegOffer offer =
                interior.portLoads.checkRequest(interior.graph, reserve.getShape(), reserve.bandwidthKbps(), credits);
        return offer != null
                ? offer
                : admission.admitOffer(reserve, flow, reverse, () -> findPinnedOffer(reserve, credits));
    }

    /** {@code offer} is the latest result of {@link #findAdmittedOffer}, with any answer. */
    LegAnswer holdOffer(ReserveRow reserve, LegOffer offer) {
        requestCount++;
        if (offer.legs().isEmpty()) {
            rejectionCount++;
            return offer.answer();
        }
        addHold(reserve.flowKey(), offer.legs(), reserve, offer.answer());
        if (reserve.template().getIsPinned() && !reserve.template().getDryRun()) {
            offer.legs().forEach(pinnedLegs::addLeg);
        }
        if (!offer.reverseLegs().isEmpty()) {
            addHold(reserve.template().getReverseFlowKey(), offer.reverseLegs(), reserve, offer.answer());
        }
        return offer.answer();
    }

    private void addHold(long flowKey, List<Leg> legs, ReserveRow reserve, LegAnswer answer) {
        Hold hold = new Hold(
                flowKey, legs, reserve.bandwidthKbps(), Ints.constrainToRange(reserve.rank(), 0, Ranks.COUNT - 1));
        hold.reportedFreeKbps = answer.hasFreeKbps() ? answer.getFreeKbps() : Integer.MAX_VALUE;
        for (Leg leg : legs) {
            interior.reserve(leg, hold.bandwidthKbps);
            hold.isOverbooked |= interior.isOverbooked(leg);
        }
        if (reserve.isReal()) {
            revocable.addHold(hold);
        }
        holds.put(hold.flowKey, hold);
        for (Leg leg : hold.legs) {
            if (hold.isOverbooked) {
                overbookedHoldCounts.addTo(leg.getId(), 1);
            }
            if (holdCounts.addTo(leg.getId(), 1) == 0) {
                heldLegs.put(leg.getId(), leg);
                scheduleSegments(leg);
            }
        }
    }

    /** Lets a new leg's segments share an earlier batch, so that its flows need not wait for them. */
    private void scheduleSegments(Leg leg) {
        if (legTable.findLeg(leg.getId()) == null) {
            if (newLegs.isEmpty()) {
                pipeline.addSpeculativeChange(this::putSegments);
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

    private LegOffer findOffer(ReserveRow reserve, Credits credits) {
        if (holds.size() >= MAX_HOLD_COUNT) {
            return createRejection(true);
        }
        try { // A correction for a search without the impaired links would hide legs that the flow may need.
            return interior.runSearch(
                    router -> router.answerRequest(reserve, credits, legFinder),
                    HoldTable::isComplete,
                    reserve.template());
        } catch (RuntimeException e) {
            // A search changes no state, so the other flows of the batch can go on.
            LOGGER.error("Cannot answer the Reserve of flow_key {}", reserve.flowKey(), e);
            return createRejection(false);
        }
    }

    Credits findCredits(ReserveRow reserve, @Nullable IngressFlow flow, @Nullable IngressFlow reverse) {
        return Credits.resolveCredits(
                reserve.getShape(),
                flow == null ? null : flow.getReservations(),
                reverse == null ? null : reverse.getReservations(),
                legFinder);
    }

    /** Returns the offer that {@code reserve} would get without the less urgent holds. It holds nothing. */
    LegOffer findOfferByRank(ReserveRow reserve, @Nullable IngressFlow flow, @Nullable IngressFlow reverse) {
        Credits credits = findCredits(reserve, flow, reverse);
        return interior.router.getLedger().runByRank(reserve.rank(), () -> findPinnedOffer(reserve, credits));
    }

    private LegOffer findPinnedOffer(ReserveRow reserve, Credits credits) {
        return reserve.template().getPinnedLegIdsCount() == 0
                ? findOffer(reserve, credits)
                : pinnedLegs.searchLegs(reserve.template().getPinnedLegIdsList(), () -> findOffer(reserve, credits));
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
        return hold != null && hold.bandwidthKbps >= bandwidthKbps && hold.legs.contains(leg);
    }

    /** Returns whether {@code leg} is held, and each of its holds fitted without a credit. */
    public boolean isHeldWithinCapacity(Leg leg) {
        return heldLegs.containsKey(leg.getId()) && !overbookedHoldCounts.containsKey(leg.getId());
    }

    /** The parent has granted the flow's hold, which lasts until its Ingress. */
    public void markPrepared(long flowKey) {
        Hold hold = holds.get(flowKey);
        if (hold != null) {
            revocable.removeHold(hold);
        }
    }

    /** Frees the hold's bandwidth. Its legs stay known until its release, since a hop that names them may be on its way. */
    void displaceHold(Hold hold) {
        revocable.removeHold(hold);
        hold.legs.forEach(leg -> interior.release(leg, hold.bandwidthKbps));
        hold.bandwidthKbps = 0;
    }

    public void release(long flowKey) {
        admission.releaseHold(flowKey);
        Hold hold = holds.remove(flowKey);
        if (hold == null) {
            return;
        }
        revocable.removeHold(hold);
        for (Leg leg : hold.legs) {
            interior.release(leg, hold.bandwidthKbps);
            if (hold.isOverbooked && overbookedHoldCounts.addTo(leg.getId(), -1) == 1) {
                overbookedHoldCounts.remove(leg.getId());
            }
            if (holdCounts.addTo(leg.getId(), -1) == 1) {
                holdCounts.remove(leg.getId());
                heldLegs.remove(leg.getId());
            }
        }
    }

    /** Releases the hold of each direction that {@code reserve} is for. */
    void releaseDirections(ReserveRow reserve) {
        release(reserve.flowKey());
        if (reserve.getShape().getBidirectional()) {
            release(reserve.template().getReverseFlowKey());
        }
    }

    public void releaseAll() {
        for (long flowKey : holds.keySet().toLongArray()) {
            release(flowKey);
        }
    }

    /** {@code report} must have the replies so far. */
    public void addLoweredFreeBandwidths(Report.Builder report) {
        revocable.addLoweredFreeBandwidths(report);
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
