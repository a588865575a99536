package io.bulkhead.controller.domain;

import io.bulkhead.controller.Controller;
import io.bulkhead.controller.Environment;
import io.bulkhead.controller.MultipartHandler;
import io.bulkhead.controller.PeerHandler;
import io.bulkhead.controller.domain.allocation.LocalRouter;
import io.bulkhead.controller.domain.allocation.RoutingQueue;
import io.bulkhead.controller.domain.ingress.IngressTable;
import io.bulkhead.controller.domain.ingress.IngressUpdater;
import io.bulkhead.controller.domain.ingress.PathFailures;
import io.bulkhead.controller.domain.ingress.PathResources;
import io.bulkhead.controller.domain.plan.PlanActivator;
import io.bulkhead.controller.domain.plan.PlanTable;
import io.bulkhead.controller.domain.recovery.RuleAdopter;
import io.bulkhead.controller.domain.state.DomainContext;
import io.bulkhead.controller.domain.state.NetworkState;
import io.bulkhead.controller.domain.state.SwitchFences;
import io.bulkhead.controller.domain.transit.HopTable;
import io.bulkhead.controller.domain.verification.LegCounters;
import io.bulkhead.model.DomainInventory;
import io.bulkhead.openflow.DataPlane;
import io.bulkhead.protocol.ChildMessage;
import io.bulkhead.protocol.InteriorReply;
import io.bulkhead.protocol.InteriorRequest;
import io.bulkhead.protocol.ParentMessage;
import io.bulkhead.replication.StoreContents;
import java.util.Locale;
import java.util.function.ObjDoubleConsumer;

/** The state machine of a domain's leader: the child side of the parent's protocol, over the domain's switches. */
public final class DomainController implements Controller {

    private static final long NOTIFICATION_INTERVAL_NS = 250_000_000;
    private static final long SHORTAGE_CHECK_INTERVAL_NS = 100_000_000;

    private final DomainContext context;
    private final SwitchFences fences;
    private final HopTable hops;
    private final RoutingQueue routingQueue;
    private final IngressTable flows;
    private final PathFailures failures;
    private final IngressUpdater updater;
    private final LocalRouter localRouter;
    private final PlanTable plans;
    private final ParentClient parent;
    private final PeerHandler<ParentMessage, ChildMessage> parentHandler;
    private final RuleAdopter adopter;
    private final GatewayService gateways;
    private final LegCounters legCounters;
    private final SwitchListener switchListener;

    private boolean hasNetworkChange;
    private long cleanedAtNs;
    private long failedAtNs;
    private long notifiedAtNs;
    private long shortagesCheckedNs;

    /** Restores the desired state of {@code dataPlane} from {@code store}, and then starts it. */
    public DomainController(
            DomainInventory inventory, StoreContents store, Environment environment, DataPlane dataPlane) {
        context = new DomainContext(inventory, environment, dataPlane);
        routingQueue = new RoutingQueue(context);
        fences = new SwitchFences(context);
        hops = new HopTable(context);
        PathResources resources = new PathResources(context);
        flows = new IngressTable(context, resources, flow -> {
            routingQueue.reviewFlow(flow);
            context.holds.pinnedLegs.addPaths(flow);
        });
        updater = new IngressUpdater(context, flows, resources);
        localRouter = new LocalRouter(context, flows, updater, routingQueue);
        PlanActivator activator = new PlanActivator(context, hops, flows, resources, updater);
        plans = new PlanTable(context, hops, flows, resources, activator);
        parent = new ParentClient(
                context, hops, flows, new CommandProcessor(context, hops, flows, updater, localRouter, plans), plans);
        cleanedAtNs = environment.getTimeNs();

        notifiedAtNs = cleanedAtNs;
        failedAtNs = cleanedAtNs - context.settings.stormDurationNs();
        shortagesCheckedNs = cleanedAtNs;
        gateways = new GatewayService(context, plans.risks);
        context.generations.restore(store, environment.getWallTimeMs());
        fences.restore(store);
        context.drains.restore(store);
        context.holds.pinnedLegs.restore(store);
        context.linkVerifier.findingLog.restore(store);
        context.forwardingVerifier.restore(store);
        context.legs.restore(store);
        context.streams.restore(store);
        hops.restore(store);
        flows.restore(store);
        flows.drops.restore(store, dataPlane, context.generations);
        activator.restore(store);
        parent.restore(store);
        parentHandler = MultipartHandler.wrapUplink(parent.getUplink(), environment);
        failures = new PathFailures(context, resources, flows);
        context.switchResources.setFlowSource(flows::getFlowsAt);
        adopter = new RuleAdopter(context, fences, hops, flows, updater, activator);
        legCounters = new LegCounters(context, hops, flows);
        switchListener = new SwitchListener(
                context,
                flows,
                updater,
                adopter,
                failures,
                activator,
                new RejectedRules(context, hops, flows, failures),
                legCounters);
        dataPlane.start(context.generations.getGeneration(), switchListener);
    }

    public PeerHandler<ParentMessage, ChildMessage> getParentHandler() {
        return parentHandler;
    }

    public DataPlane.Listener getSwitchListener() {
        return switchListener;
    }

    public PeerHandler<InteriorRequest, InteriorReply> getGatewayHandler() {
        return gateways;
    }

    @Override
    public boolean step() {
        long nowNs = context.environment.getTimeNs();

        if (adopter.replaceLoggedState(nowNs)) {
            parent.getUplink().markStateLost("the domain has replaced its logged state of a switch");
        }
        if (context.interior.network.update(nowNs)) {
            hasNetworkChange = true;
            if (plans.onNetworkChanged(nowNs)) {
                parent.sendPlanReports();
            }
        }
        if (plans.isAwaitingPortReports(nowNs)) {
            return false;
        }
        if (applyFailures(nowNs) || failures.hasQueuedPaths()) {
            failures.removeQueuedPaths(parent.isSessionOpen());
            context.neighbours.sendDueFrames(nowNs);
            if (failures.hasQueuedPaths()) {
                return true;
            }
            parent.sendReport(nowNs, false);
        }
        if (!plans.isActivationExpected(nowNs)) {
            localRouter.routeFlows(parent.isSessionOpen(), nowNs, context.settings.maxLocalSearchesPerStep());
        }
        boolean hasCommands = parent.processInput(nowNs);
        if (nowNs - shortagesCheckedNs >= SHORTAGE_CHECK_INTERVAL_NS) {
            shortagesCheckedNs = nowNs;
            hops.reviewOverbookedHops();
            if (context.admission.takeResolvedShortage()) {
                routingQueue.retryAllFlows();
            }
        }
        boolean hasUntestedConditions = !plans.isActivationExpected(nowNs) && context.conditions.testConditions(nowNs);
        context.neighbours.sendDueFrames(nowNs);
        parent.sendReport(nowNs, hasCommands);
        if (nowNs - notifiedAtNs >= NOTIFICATION_INTERVAL_NS) {
            notifiedAtNs = nowNs;
            context.routes.repeatNotifications(parent.isSessionOpen(), nowNs);
        }
        if (plans.isActivationExpected(nowNs) && !context.pipeline.isExpedited()) {
            return plans.activator.encodeEntries() || hasCommands || context.routes.hasNewFailure();
        }
        if (nowNs - cleanedAtNs >= context.settings.cleanupIntervalNs()) {
            cleanUp(nowNs, hasCommands);
        }
        context.pipeline.submitDueChanges(nowNs);
        plans.reviewPlans(nowNs);
        boolean isBusy = hasCommands || isBusy(nowNs);
        legCounters.advanceRounds(nowNs, isBusy);
        context.linkVerifier.advanceRounds(nowNs, isBusy);
        return hasCommands || context.routes.hasNewFailure() || localRouter.hasWork() || hasUntestedConditions;
    }

    private boolean isBusy(long nowNs) {
        return nowNs - failedAtNs < context.settings.stormDurationNs()
                || context.pipeline.isStormRecent(nowNs)
                || !context.pipeline.isIdle(nowNs);
    }

    /** Returns whether the network changed or a route failed. */
    private boolean applyFailures(long nowNs) {
        NetworkState network = context.interior.network;
        boolean isNetworkChanged = hasNetworkChange;
        hasNetworkChange = false;
        if (!isNetworkChanged && !context.routes.hasNewFailure()) {
            return false;
        }
        if (isNetworkChanged) {
            fences.updateFences();
        }
        if (network.takeNewRepair()) {
            hops.repairRoutes();
        }
        boolean hasNetworkFailure = network.takeNewFailure();
        if (hasNetworkFailure) {
            context.legs.markBrokenLegs();
            hops.failBrokenHops(nowNs);
        }
        if (hasNetworkFailure || context.routes.hasNewFailure()) {
            failedAtNs = nowNs;
            // The upstream domains' switchovers wait for these frames, so they do not wait for this domain's.
            context.neighbours.sendDueFrames(nowNs);
            context.dataPlane.sendSwitchovers();
            if (hasNetworkFailure) {
                failures.findPathsWithBrokenLegs(nowNs);
            }
            context.routes.takeNewFailures().forEach(failures::findPathsOnRoute);
        }
        if (isNetworkChanged) {
            context.linkVerifier.updateLinkStates(nowNs);
            parent.markNetworkChanged(context.interior.updateRouters());
            context.neighbours.updatePortStates(nowNs);

            routingQueue.retryAllFlows();
        }
        return true;
    }

    /** Does the work that no flow waits for, in one batch, and not during a storm. */
    private void cleanUp(long nowNs, boolean hasCommands) {
        boolean isIdle = !hasCommands && !isBusy(nowNs) && !context.pipeline.hasOpenChanges();
        if (isIdle || nowNs - cleanedAtNs >= context.settings.maxCleanupIntervalNs()) {
            cleanedAtNs = nowNs;
            context.pipeline.runDeferredActions();
            context.legs.removeDrainedLegs(nowNs);
            context.streams.removeDrainedRules(nowNs);
            context.routes.removeExpiredFailures(nowNs);
            context.interior.network.logPortReports(nowNs);
            context.pipeline.markAwaited();
        }
    }

    @Override
    public void collectMetrics(ObjDoubleConsumer<String> collector) {
        NetworkState network = context.interior.network;
        collector.accept("bulkhead_domain_parent_session_open", parent.isSessionOpen() ? 1 : 0);
        collector.accept("bulkhead_domain_unavailable_switches", network.countUnreadySwitches());
        collector.accept("bulkhead_domain_down_links", network.countDownLinks());
        collector.accept("bulkhead_domain_flows", flows.getFlowCount());
        collector.accept("bulkhead_domain_refused_flows", routingQueue.getRefusedCount());
        collector.accept("bulkhead_domain_legs", context.legs.getLegCount());
        collector.accept("bulkhead_domain_segments", context.legs.getSegmentCount());
        collector.accept("bulkhead_domain_labels", context.legs.countLabels());
        collector.accept("bulkhead_domain_meters", (double) (hops.getHopCount() + flows.countMeters()));
        collector.accept("bulkhead_domain_routes", context.routes.getRouteCount());
        collector.accept("bulkhead_domain_hops", hops.getHopCount());
        collector.accept("bulkhead_domain_dormant_hops", context.switchResources.getHopCount() - hops.getHopCount());
        collector.accept("bulkhead_domain_holds", context.holds.getHoldCount());
        collector.accept("bulkhead_domain_reserved_kbps", (double) context.interior.getReservedKbps());
        collector.accept("bulkhead_domain_batches_in_flight", context.pipeline.getInFlightCount());
        collector.accept(
                "bulkhead_domain_batch_open",
                context.pipeline.hasOpenChanges() || context.pipeline.hasOpenMoves() ? 1 : 0);
        collector.accept("bulkhead_domain_batches_total", (double) context.pipeline.getBatchCount());
        collector.accept("bulkhead_domain_reserves_total", (double) context.holds.getRequestCount());
        collector.accept("bulkhead_domain_rejected_reserves_total", (double) context.holds.getRejectionCount());
        collector.accept("bulkhead_domain_adopted_updates_total", (double) updater.getAdoptedCount());
        for (IngressUpdater.Rejection reason : IngressUpdater.Rejection.values()) {
            String label = reason.name().toLowerCase(Locale.ROOT);
            collector.accept("bulkhead_domain_rejected_offers_total{reason=\"" + label + "\"}", (double)
                    updater.getRejectedCount(reason));
        }
        collector.accept("bulkhead_domain_planned_commits_total", (double) plans.activator.getCommitCount());
        collector.accept("bulkhead_domain_local_searches_total", (double) localRouter.getSearchCount());
        collector.accept("bulkhead_domain_failed_routes_total", (double) context.routes.getFailureCount());
        collector.accept("bulkhead_domain_switchovers_total", (double) failures.getSwitchoverCount());
        collector.accept(
                "bulkhead_domain_dropped_neighbour_frames_total", (double) context.neighbours.getDroppedFrameCount());
    }
}
