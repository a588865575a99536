package io.bulkhead.controller.parent.update;

import com.google.common.collect.Iterables;
import com.google.common.collect.LinkedHashMultimap;
import com.google.common.collect.SetMultimap;
import io.bulkhead.allocation.CapacityDeficit;
import io.bulkhead.allocation.Step;
import io.bulkhead.controller.parent.child.Child;
import io.bulkhead.controller.parent.state.Flow;
import io.bulkhead.controller.parent.state.Route;
import io.bulkhead.controller.parent.state.RouteTable;
import io.bulkhead.model.FlowState;
import io.bulkhead.model.QueueClasses;
import io.bulkhead.model.Refusal;
import io.bulkhead.model.RefusalReason;
import io.bulkhead.protocol.PathRecord;
import java.util.Iterator;

/** Limits the routes that enter each region to what its heap holds. The region cannot tell whether a leg will need a new route. */
final class RegionRouteLimits implements RouteTable.Listener {
    private final EngineContext context;

    /** By child number. */
    private final int[] routeCounts;

    private final SetMultimap<Integer, Flow> refusedFlowsByRegion = LinkedHashMultimap.create();

    RegionRouteLimits(EngineContext context) {
        this.context = context;
        routeCounts = new int[context.parent.topology().getDomainCount()];
    }

    @Override
    public void onRouteAdded(Route route) {
        for (int index = 1; index < route.domains.length; index++) {
            routeCounts[route.domains[index]]++;
        }
    }

    @Override
    public void onRouteRemoved(Route route) {
        for (int index = 1; index < route.domains.length; index++) {
            routeCounts[route.domains[index]]--;
            if (refusedFlowsByRegion.containsKey(route.domains[index])) {
                retryOldestFlow(route.domains[index]);
            }
        }
    }

    private void retryOldestFlow(int region) {
        for (Iterator<Flow> flows = refusedFlowsByRegion.get(region).iterator(); flows.hasNext(); ) {
            Flow flow = flows.next();
            flows.remove();
            if (flow.getState() == FlowState.REFUSED) {
                context.schedule.invalidateFlow(flow);
                return;
            }
        }
    }

    void onFlowChanged(Flow flow) {
        if (flow.isDeleteRequested() && !refusedFlowsByRegion.isEmpty()) {
            context.children.getAll().forEach(child -> refusedFlowsByRegion.remove(child.number, flow));
        }
    }

    /** Returns a directed link by which a new route of {@code agreed} enters a region that has no room for it, or -1. */
    int findFullEntry(Flow flow, Step.Agreed agreed) {
        int queueClass = QueueClasses.fromPriority(flow.getPriority());
        for (PathRecord path : Iterables.concat(agreed.newPaths(), agreed.reversePaths())) {
            for (int index = 0; index < path.getRoute().getLinksCount(); index++) {
                Child child = context.children.getChild(
                        context.parent.topology().getToDomain(path.getRoute().getLinks(index)));
                if (child.isRegion
                        && isFull(child, flow)
                        && context.parent.routes().findEqualRoute(path.getRoute(), queueClass) == null) {
                    return path.getRoute().getLinks(index);
                }
            }
        }
        return -1;
    }

    /** A flow that moves has both its routes for a time, so it may exceed the limit by half. */
    private boolean isFull(Child region, Flow flow) {
        long maxCount = region.getMaxRouteCount();
        return routeCounts[region.number] >= (flow.getPathsRevision() == 0 ? maxCount : maxCount * 3 / 2);
    }

    /** Returns the refusal of {@code flow}, which is tried again once a route has left {@code region}. */
    Step.Refused refuseFlow(Flow flow, Child region, CapacityDeficit shortage) {
        refusedFlowsByRegion.put(region.number, flow);
        return new Step.Refused(
                Refusal.newBuilder()
                        .setReason(RefusalReason.NO_CAPACITY)
                        .setDetail("the heap of region " + region.id + " holds no further route")
                        .build(),
                shortage,
                false);
    }
}
