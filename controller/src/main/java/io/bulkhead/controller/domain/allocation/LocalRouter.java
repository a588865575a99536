package io.bulkhead.controller.domain.allocation;

import io.bulkhead.controller.DisplacedTraffic;
import io.bulkhead.controller.domain.ingress.FlowPath;
import io.bulkhead.controller.domain.ingress.IngressFlow;
import io.bulkhead.controller.domain.ingress.IngressTable;
import io.bulkhead.controller.domain.ingress.IngressUpdater;
import io.bulkhead.controller.domain.state.DomainContext;
import io.bulkhead.controller.domain.state.Interior;
import io.bulkhead.controller.domain.state.ReportBuffer;
import io.bulkhead.model.FlowSpec;
import io.bulkhead.model.Refusal;
import io.bulkhead.model.RefusalReason;
import io.bulkhead.routing.CapacityLedger;
import io.bulkhead.routing.Leg;
import io.bulkhead.routing.LocalPlacement;
import io.bulkhead.routing.Ranks;
import io.bulkhead.routing.Reservation;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Places and repairs the delegated flows, with no help from the parent. A flow whose legs the parent's more urgent repairs
 * could need only holds them, and is searched again and committed once that demand is resolved or has expired.
 */
public final class LocalRouter {

    private static final Logger LOGGER = LoggerFactory.getLogger(LocalRouter.class);
    private static final long RETRY_INTERVAL_NS = 100_000_000;

    private final RoutingQueue queue;

    private final Interior interior;
    private final SwitchAdmission admission;
    private final IngressTable flows;
    private final IngressUpdater updater;

    private final DisplacedTraffic displacedTraffic;
    private final HoldTable holds;
    private final CapacityLedger ledger;
    private final ReportBuffer reports;
    private long reviewedReleaseCount;
    private long retriedNs;
    private long reviewedDemandChangeCount;
    private long searchCount;

    public LocalRouter(DomainContext context, IngressTable flows, IngressUpdater updater, RoutingQueue queue) {
        this.interior = context.interior;
        this.admission = context.admission;
        this.flows = flows;
        this.updater = updater;
        this.queue = queue;
        retriedNs = context.environment.getTimeNs() - RETRY_INTERVAL_NS;
        holds = context.holds;
        ledger = interior.router.getLedger();
        reports = context.reports;
        displacedTraffic = context.displacedTraffic;
    }

    /** Routes at most {@code limit} flows. */
    public void routeFlows(boolean hasSession, long nowNs, int limit) {
        displacedTraffic.expireTraffic(hasSession, nowNs);
        wakeFlows();
        // The parent has the refused flows too, and gives freed capacity to them and to its own in one order.
        if (!hasSession
                && interior.getReleaseCount() != reviewedReleaseCount
                && nowNs - retriedNs >= RETRY_INTERVAL_NS) {
            reviewedReleaseCount = interior.getReleaseCount();
            retriedNs = nowNs;
            queue.retryAllFlows();
        }
        int count = 0;
        while (count < limit && routeNextFlow(Ranks.COUNT)) {
            count++;
        }
    }

    /** Routes the most urgent flow, or returns false if there is none of at most {@code maxRank}. */
    boolean routeNextFlow(int maxRank) {
        if (!interior.network.isSynchronized()) {
            return false;
        }
        IngressFlow flow = queue.pollFlow(maxRank);
        // The end of a staged update queues the flow again if it still needs routing.
        if (flow != null && flow.stagedCount == 0) {
            routeFlow(flow);
        }
        return flow != null;
    }

    /** Queues the flows whose holds no more urgent demand contests any longer. */
    public void wakeFlows() {
        if (displacedTraffic.getChangeCount() != reviewedDemandChangeCount) {
            reviewedDemandChangeCount = displacedTraffic.getChangeCount();
            queue.releaseHolds(hold -> !RoutingQueue.isStandbyHold(hold)
                    && !isContested(Objects.requireNonNull(hold.localFlow), hold.legs, hold.rank, 0));
        }
    }

    public boolean hasWork() {
        return interior.network.isSynchronized() && queue.hasQueuedFlows(Ranks.COUNT);
    }

    private void routeFlow(IngressFlow flow) {
        searchCount++;
        int rank = RoutingQueue.computeRank(flow);
        LocalPlacement placement = admission.admitPlacement(flow, () -> findPlacement(flow));
        if (placement.refusal() != null && !holds.revocable.isEmpty() && displaceHolds(flow, rank, placement)) {
            placement = admission.admitPlacement(flow, () -> findPlacement(flow));
        }
        Refusal refusal = placement.refusal();
        // A disconnected flow takes a single path too; its next search finds the refusal that goes with it.
        if (refusal == null || (flow.isDisconnected() && !placement.legs().isEmpty())) {
            placeFlow(flow, placement.legs(), rank);
            return;
        }
        queue.addRefusedFlow(flow);
        if (!Objects.equals(refusal, flow.refusal)) {
            flow.refusal = refusal;
            flows.markDirty(flow);
        }
    }

    /** Makes room for all paths of a {@code refused} flow, or else for its first. Returns false if neither would fit. */
    private boolean displaceHolds(IngressFlow flow, int rank, LocalPlacement refused) {
        int claimRank = Ranks.toStandbyRank(rank);
        LocalPlacement byRank = ledger.runByRank(claimRank, () -> findPlacement(flow));
        List<Leg> legs = byRank.refusal() == null ? byRank.legs() : List.of();
        if (legs.isEmpty() && refused.legs().isEmpty() && claimRank != rank) {
            claimRank = rank;
            legs = ledger.runByRank(rank, () -> findPlacement(flow)).legs().stream()
                    .limit(1)
                    .toList();
        }
        displaceHolds(legs, flow.getSpec().getBandwidthKbps(), claimRank, flow.getReservations());
        return !legs.isEmpty();
    }

    /** Ends holds that are less urgent than {@code rank}, until {@code legs} have {@code bandwidthKbps} with the {@code credits}. */
    void displaceHolds(List<Leg> legs, long bandwidthKbps, int rank, List<Reservation> credits) {
        for (Leg leg : legs) {
            for (int link : leg.getLinks()) {
                long neededKbps = bandwidthKbps - Interior.sumCredits(credits, link);
                for (Hold victim = holds.revocable.findVictim(link, rank);
                        victim != null && neededKbps > 0 && ledger.getResidualKbps(link) < neededKbps;
                        victim = holds.revocable.findVictim(link, rank)) {
                    if (victim.localFlow != null) {
                        queue.releaseHold(victim);
                    } else {
                        holds.displaceHold(victim);
                        reports.addLostHold(victim.flowKey);
                    }
                }
            }
        }
    }

    /** Commits or holds {@code legs}. A disconnected flow's first path need not wait for its less urgent standby. */
    private void placeFlow(IngressFlow flow, List<Leg> legs, int rank) {
        int bandwidthKbps = flow.getSpec().getBandwidthKbps();
        int standbyRank = Ranks.toStandbyRank(rank);
        List<Leg> standby = standbyRank == rank ? List.of() : legs.subList(1, legs.size());
        List<Leg> urgentLegs = legs.subList(0, legs.size() - standby.size());
        List<Leg> newLegs =
                urgentLegs.stream().filter(leg -> !hasReservation(flow, leg)).toList();
        boolean isContested = isContested(flow, newLegs, rank, bandwidthKbps);
        boolean holdsStandby = !standby.isEmpty()
                && (isContested
                        || queue.hasQueuedFlows(standbyRank - 1)
                        || isContested(flow, standby, standbyRank, bandwidthKbps));
        holds.revocable.recordLegs(legs, rank);
        if (isContested) {
            queue.addHold(flow, newLegs, rank);
        } else {
            updater.stageLocalPaths(flow, holdsStandby ? urgentLegs : legs);
        }
        if (holdsStandby) {
            queue.addHold(flow, standby, standbyRank);
        }
    }

    private static boolean hasReservation(IngressFlow flow, Leg leg) {
        return flow.paths.stream()
                .anyMatch(path -> path.getLeg().equals(leg)
                        && path.bandwidthKbps >= flow.getSpec().getBandwidthKbps());
    }

    /** Returns whether the parent's more urgent demand could fill a link of {@code legs}, beside {@code unheldKbps} of the flow. */
    private boolean isContested(IngressFlow flow, List<Leg> legs, int rank, long unheldKbps) {
        long urgentKbps = displacedTraffic.sumMoreUrgent(rank);
        if (urgentKbps == 0) {
            return false;
        }
        long[] revocableKbps = ledger.getRevocableKbps(rank);
        for (Leg leg : legs) {
            for (int index = 0; index < leg.getLinkCount(); index++) {
                int link = leg.getLink(index);
                long missingKbps = urgentKbps + unheldKbps - ledger.getResidualKbps(link) - revocableKbps[link];
                if (missingKbps > 0 && missingKbps > Interior.sumCredits(flow.getReservations(), link)) {
                    return true;
                }
            }
        }
        return false;
    }

    private LocalPlacement findPlacement(IngressFlow flow) {
        FlowSpec spec = flow.getSpec();
        int destinationSwitch = Objects.requireNonNull(flow.destination).getSwitchNumber();
        String domainId = interior.inventory.getId();
        if (spec.getPinned() && flow.pathsRevision == flow.request.getRevision()) {
            return createRefusal(RefusalReason.PINNED, "the flow is pinned");
        }
        if (spec.getExcludeDomainsList().contains(domainId)) {
            return createRefusal(RefusalReason.NO_PATH, "exclude_domains has " + domainId + ", the endpoints' domain");
        }
        if (!interior.network.isSwitchReady(flow.getIngressSwitch())) {
            return refuseEndpoint(spec.getSource(), flow.getIngressSwitch());
        }
        if (!interior.network.isSwitchReady(destinationSwitch)) {
            return refuseEndpoint(spec.getDestination(), destinationSwitch);
        }
        try {
            return interior.runSearch(
                    router -> router.placeLocalFlow(
                            spec,
                            flow.getIngressSwitch(),
                            destinationSwitch,
                            flow.getReservations(),
                            findSurvivor(flow)),
                    placement -> placement.refusal() == null);
        } catch (RuntimeException e) {
            // A search changes no state, so the other flows can go on.
            LOGGER.error("Cannot route flow {}", spec.getId(), e);
            return createRefusal(RefusalReason.SEARCH_LIMIT, "the search in domain " + domainId + " failed");
        }
    }

    private @Nullable Leg findSurvivor(IngressFlow flow) {
        for (FlowPath path : flow.paths) {
            if (path.route == null && interior.isUsable(path.getLeg())) {
                return path.getLeg();
            }
        }
        return null;
    }

    private LocalPlacement refuseEndpoint(String endpointId, int switchNumber) {
        return interior.network.isSwitchDead(switchNumber)
                ? createRefusal(RefusalReason.NO_PATH, "the switch of endpoint " + endpointId + " is down")
                : createRefusal(
                        RefusalReason.DOMAIN_UNAVAILABLE,
                        "the switch of endpoint " + endpointId + " is not connected to its controller");
    }

    private static LocalPlacement createRefusal(RefusalReason reason, String detail) {
        Refusal refusal =
                Refusal.newBuilder().setReason(reason).setDetail(detail).build();
        return new LocalPlacement(List.of(), refusal);
    }

    public long getSearchCount() {
        return searchCount;
    }
}
