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
import io.bulkhead.routing.RepairRanks;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Places and repairs the delegated flows, with no help from the parent. */
public final class LocalRouter {

    private static final Logger LOGGER = LoggerFactory.getLogger(LocalRouter.class);

    private final Interior interior;
    private final SwitchAdmission admission;
    private final IngressTable flows;
    private final IngressUpdater updater;
    private final RoutingQueue queue;
    private final DisplacedTraffic displacedTraffic;
    private final long capacityRetryIntervalNs;
    private long releaseCountAtRetry;
    private long nextCapacityRetryAtNs;
    private long searchCount;

    public LocalRouter(DomainContext context, IngressTable flows, IngressUpdater updater, RoutingQueue queue) {
        this.interior = context.interior;
        this.admission = context.admission;
        this.flows = flows;
        this.updater = updater;
        this.queue = queue;
        displacedTraffic = context.displacedTraffic;
        capacityRetryIntervalNs = context.settings.capacityRetryIntervalNs();
        nextCapacityRetryAtNs = context.environment.getTimeNs();
    }

    /** Routes at most {@code limit} flows. */
    public void routeFlows(boolean hasSession, long nowNs, int limit) {
        if (!interior.network.isSynchronized()) {
            return;
        }
        if (interior.getReleaseCount() != releaseCountAtRetry && nowNs - nextCapacityRetryAtNs >= 0) {
            releaseCountAtRetry = interior.getReleaseCount();
            nextCapacityRetryAtNs = nowNs + capacityRetryIntervalNs;
            queue.retryCapacityLimitedFlows();
        }
        displacedTraffic.clearIfExpired(nowNs);
        if (!hasSession) {
            displacedTraffic.clearMoreUrgent(RepairRanks.COUNT);
        }
        queue.resumeYieldingFlows(rank -> displacedTraffic.sumMoreUrgent(rank) == 0);
        routeQueuedFlows(RepairRanks.COUNT, limit);
    }

    /** Routes the flows that have waited for the parent, and precede its repair of {@code parentRank}. */
    public void routeYieldingFlows(int parentRank) {
        displacedTraffic.clearMoreUrgent(parentRank);
        if (queue.resumeYieldingFlows(rank -> rank <= parentRank)) {
            routeQueuedFlows(parentRank, Integer.MAX_VALUE);
        }
    }

    /** A request or a retry of the parent is less urgent than every repair, and must not take a waiting one's capacity. */
    public void routeAllYieldingFlows() {
        if (queue.hasYieldingFlows()) {
            routeYieldingFlows(RepairRanks.COUNT);
        }
    }

    private void routeQueuedFlows(int maxRank, int limit) {
        for (int count = 0; count < limit; count++) {
            IngressFlow flow = queue.pollFlow(maxRank);
            if (flow == null) {
                return;
            }
            // The end of a staged update queues the flow again if it still needs routing.
            if (flow.stagedCount == 0) {
                routeFlow(flow);
            }
        }
    }

    public boolean hasWork() {
        return interior.network.isSynchronized() && queue.hasQueuedFlows();
    }

    private void routeFlow(IngressFlow flow) {
        searchCount++;
        LocalPlacement placement = admission.admitPlacement(flow, () -> findPlacement(flow));
        Refusal refusal = placement.refusal();
        // A disconnected flow takes a single path too; its next search finds the refusal that goes with it.
        if (refusal == null || (flow.isDisconnected() && !placement.legs().isEmpty())) {
            if (mustYield(flow, placement.legs())) {
                queue.addYieldingFlow(flow);
            } else {
                updater.stageLocalPaths(flow, placement.legs());
            }
            return;
        }
        queue.addRefusedFlow(flow, placement.capacityLimited());
        if (!Objects.equals(refusal, flow.refusal)) {
            flow.refusal = refusal;
            flows.markDirty(flow);
        }
    }

    /** Returns whether {@code legs} might take the capacity that a more urgent repair needs: the parent's, or one that waits for it. */
    private boolean mustYield(IngressFlow flow, List<Leg> legs) {
        int rank = RoutingQueue.computeRank(flow);
        long urgentKbps = displacedTraffic.sumMoreUrgent(rank) + queue.sumMoreUrgentYieldingKbps(rank);
        long neededKbps = urgentKbps + flow.getSpec().getBandwidthKbps();
        return urgentKbps > 0
                && !legs.stream().allMatch(leg -> interior.hasCapacity(leg, neededKbps, flow.getReservations()));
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
        return new LocalPlacement(List.of(), refusal, false);
    }

    public long getSearchCount() {
        return searchCount;
    }
}
