package io.bulkhead.controller.domain.allocation;

import io.bulkhead.controller.DisplacedTraffic;
import io.bulkhead.controller.domain.ingress.FlowPath;
import io.bulkhead.controller.domain.ingress.IngressFlow;
import io.bulkhead.controller.domain.ingress.IngressTable;
import io.bulkhead.controller.domain.ingress.IngressUpdater;
import io.bulkhead.controller.domain.state.DomainContext;
import io.bulkhead.controller.domain.state.Interior;
import io.bulkhead.model.FlowSpec;
import io.bulkhead.model.Refusal;
import io.bulkhead.model.RefusalReason;
import io.bulkhead.routing.Leg;
import io.bulkhead.routing.LocalPlacement;
import io.bulkhead.routing.Ranks;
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

    final RoutingQueue queue;

    private final Interior interior;
    private final SwitchAdmission admission;
    private final IngressTable flows;
    private final IngressUpdater updater;

    private final DisplacedTraffic displacedTraffic;
    private long reviewedReleaseCount;
    private long reviewedDemandChangeCount;
    private long searchCount;

    public LocalRouter(DomainContext context, IngressTable flows, IngressUpdater updater, RoutingQueue queue) {
        this.interior = context.interior;
        this.admission = context.admission;
        this.flows = flows;
        this.updater = updater;
        this.queue = queue;
        displacedTraffic = context.displacedTraffic;
    }

    /** Routes at most {@code limit} flows. */
    public void routeFlows(boolean hasSession, long nowNs, int limit) {
        displacedTraffic.expireTraffic(hasSession, nowNs);
        wakeFlows();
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

    /** Queues the flows that a release has given room, and those whose holds no more urgent demand contests any longer. */
    public void wakeFlows() {
        if (displacedTraffic.getChangeCount() != reviewedDemandChangeCount) {
            reviewedDemandChangeCount = displacedTraffic.getChangeCount();
            queue.releaseHolds(hold -> !isContested(Objects.requireNonNull(hold.localFlow), hold.legs, 0));
        }
        if (interior.getReleaseCount() != reviewedReleaseCount) {
            reviewedReleaseCount = interior.getReleaseCount();
            queue.wakeRefusedFlows();
        }
    }

    public boolean hasWork() {
        return interior.network.isSynchronized() && queue.hasQueuedFlows();
    }

    private void routeFlow(IngressFlow flow) {
        searchCount++;
        LocalPlacement placement = admission.admitPlacement(flow, () -> findPlacement(flow));
        Refusal refusal = placement.refusal();
        int rank = RoutingQueue.computeRank(flow);
        if (refusal != null
                && queue.releaseHolds(
                        hold -> hold.rank > rank && hold.legs.stream().anyMatch(placement.fullLinks()::isCrossedBy))) {
            queue.reviewFlow(flow);
            return;
        }
        // A disconnected flow takes a single path too; its next search finds the refusal that goes with it.
        if (refusal == null || (flow.isDisconnected() && !placement.legs().isEmpty())) {
            List<Leg> newLegs = placement.legs().stream()
                    .filter(leg -> !hasReservation(flow, leg))
                    .toList();
            if (isContested(flow, newLegs, flow.getSpec().getBandwidthKbps())) {
                queue.addHold(flow, newLegs);
            } else {
                updater.stageLocalPaths(flow, placement.legs());
            }
            return;
        }
        queue.addRefusedFlow(flow, placement.fullLinks());
        if (!Objects.equals(refusal, flow.refusal)) {
            flow.refusal = refusal;
            flows.markDirty(flow);
        }
    }

    private static boolean hasReservation(IngressFlow flow, Leg leg) {
        return flow.paths.stream()
                .anyMatch(path -> path.getLeg().equals(leg)
                        && path.bandwidthKbps >= flow.getSpec().getBandwidthKbps());
    }

    /** Returns whether the parent's more urgent demand could fill a link of {@code legs}, beside {@code unheldKbps} of the flow. */
    private boolean isContested(IngressFlow flow, List<Leg> legs, long unheldKbps) {
        long urgentKbps = displacedTraffic.sumMoreUrgent(RoutingQueue.computeRank(flow));
        return urgentKbps > 0
                && !legs.stream()
                        .allMatch(leg -> interior.hasCapacity(leg, urgentKbps + unheldKbps, flow.getReservations()));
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
