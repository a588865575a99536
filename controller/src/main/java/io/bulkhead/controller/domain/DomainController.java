package io.bulkhead.controller.domain;

import io.bulkhead.controller.Controller;
import io.bulkhead.controller.Environment;
import io.bulkhead.controller.PeerHandler;
import io.bulkhead.model.DomainInventory;
import io.bulkhead.openflow.DataPlane;
import io.bulkhead.protocol.ChildMessage;
import io.bulkhead.protocol.ParentMessage;
import io.bulkhead.replication.StoreContents;
import java.util.Arrays;
import java.util.function.ObjDoubleConsumer;

/** The state machine of a domain's leader: the child side of the parent's protocol, over the domain's switches. */
public final class DomainController implements Controller {
    private static final int MAX_LOCAL_SEARCHES_PER_STEP = 128;
    private static final int MAX_LEG_REMOVALS_PER_STEP = 256;

    private final DomainContext context;
    private final HopTable hops;
    private final RoutingQueue routingQueue = new RoutingQueue();
    private final IngressTable flows;
    private final IngressUpdater updater;
    private final LocalRouter localRouter;
    private final ParentClient parent;

    /** Restores the desired state of {@code dataPlane} from {@code store}, and then starts it. */
    public DomainController(
            DomainInventory inventory, StoreContents store, Environment environment, DataPlane dataPlane) {
        context = new DomainContext(inventory, environment, dataPlane);
        hops = new HopTable(context);
        PathResources resources = new PathResources(context);
        flows = new IngressTable(context, resources, routingQueue::reviewFlow);
        updater = new IngressUpdater(context, flows, resources);
        localRouter = new LocalRouter(context, flows, updater, routingQueue);
        parent = new ParentClient(context, hops, flows, new CommandProcessor(context, hops, flows, updater));
        context.legs.restore(store);
        hops.restore(store);
        flows.restore(store);
        parent.restore(store);
        dataPlane.start(environment.getLog().getTerm(), new SwitchListener(context));
    }

    public PeerHandler<ParentMessage, ChildMessage> getParentHandler() {
        return parent;
    }

    @Override
    public boolean step() {
        long nowNs = context.environment.getTimeNs();
        if (applyFailures(nowNs)) {
            // Switchovers and bad news leave before any search starts.
            flushOutput(nowNs);
        }
        localRouter.routeFlows(nowNs, MAX_LOCAL_SEARCHES_PER_STEP);
        boolean hasCommands = parent.processInput(nowNs);
        context.legs.removeDrainedLegs(nowNs, MAX_LEG_REMOVALS_PER_STEP);
        context.routes.removeExpiredFailures(nowNs);
        flushOutput(nowNs);
        return hasCommands
                || context.pipeline.hasOpenWork()
                || context.routes.hasNewFailure()
                || flows.hasDirtyFlows()
                || localRouter.hasWork();
    }

    /** Returns whether the network changed or a route failed. */
    private boolean applyFailures(long nowNs) {
        boolean isNetworkChanged = context.interior.network.update(nowNs);
        if (isNetworkChanged) {
            parent.markNetworkChanged(context.interior.updateRouter());
            context.neighbours.updatePortStates(nowNs);
            hops.failBrokenHops(nowNs);
            routingQueue.retryRefusedFlows();
        }
        if (!isNetworkChanged && !context.routes.hasNewFailure()) {
            return false;
        }
        context.routes.clearNewFailure();
        flows.removeBrokenPaths(isNetworkChanged, nowNs);
        return true;
    }

    private void flushOutput(long nowNs) {
        context.neighbours.sendDueFrames(nowNs);
        flows.writeDirtyFlows();
        context.pipeline.submit();
        parent.sendReport(nowNs);
    }

    @Override
    public void collectMetrics(ObjDoubleConsumer<String> collector) {
        NetworkState network = context.interior.network;
        int meterCount =
                Arrays.stream(context.meterPools).mapToInt(IdPool::getUsedCount).sum();
        collector.accept("bulkhead_domain_parent_session_open", parent.isSessionOpen() ? 1 : 0);
        collector.accept("bulkhead_domain_unavailable_switches", network.countUnreadySwitches());
        collector.accept("bulkhead_domain_down_links", network.countDownLinks());
        collector.accept("bulkhead_domain_flows", flows.getFlowCount());
        collector.accept("bulkhead_domain_refused_flows", routingQueue.getRefusedCount());
        collector.accept("bulkhead_domain_legs", context.legs.getLegCount());
        collector.accept("bulkhead_domain_segments", context.legs.getSegmentCount());
        collector.accept("bulkhead_domain_labels", context.legs.countLabels());
        collector.accept("bulkhead_domain_meters", meterCount);
        collector.accept("bulkhead_domain_routes", context.routes.getRouteCount());
        collector.accept("bulkhead_domain_hops", hops.getHopCount());
        collector.accept("bulkhead_domain_holds", context.holds.getHoldCount());
        collector.accept("bulkhead_domain_reserved_kbps", (double) context.interior.getReservedKbps());
        collector.accept("bulkhead_domain_batches_in_flight", context.pipeline.getInFlightCount());
        collector.accept("bulkhead_domain_reserves_total", (double) context.holds.getRequestCount());
        collector.accept("bulkhead_domain_rejected_reserves_total", (double) context.holds.getRejectionCount());
        collector.accept("bulkhead_domain_adopted_updates_total", (double) updater.getAdoptedCount());
        collector.accept("bulkhead_domain_rejected_offers_total", (double) updater.getRejectedCount());
        collector.accept("bulkhead_domain_local_searches_total", (double) localRouter.getSearchCount());
        collector.accept("bulkhead_domain_failed_routes_total", (double) context.routes.getFailureCount());
        collector.accept("bulkhead_domain_switchovers_total", (double) flows.getSwitchoverCount());
        collector.accept(
                "bulkhead_domain_dropped_neighbour_frames_total", (double) context.neighbours.getDroppedFrameCount());
    }
}
