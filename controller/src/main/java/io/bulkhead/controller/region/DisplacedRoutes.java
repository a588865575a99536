package io.bulkhead.controller.region;

import io.bulkhead.controller.DisplacedTraffic;
import io.bulkhead.controller.parent.state.Route;
import io.bulkhead.controller.parent.state.RouteTable;
import io.bulkhead.model.QueueClasses;
import io.bulkhead.routing.Ranks;

/** The parent's failed routes in a region. The region's own repairs leave capacity for the more urgent of them. */
final class DisplacedRoutes implements RouteTable.Listener {
    private final RegionContext context;
    private final DisplacedTraffic traffic = new DisplacedTraffic();

    DisplacedRoutes(RegionContext context) {
        this.context = context;
        context.routes().addListener(this);
        context.engine().getAllocator().setOutsideDemand(traffic::sumMoreUrgent);
    }

    /** The region knows the flows of a route only if it starts there. */
    @Override
    public void onRouteFailed(Route route) {
        long nowNs = context.environment().getTimeNs();
        if (route.isInherited && route.paths.isEmpty()) {
            traffic.addBandwidth(
                    QueueClasses.toHighestPriority(route.record.getQueueClass()), route.getRateKbps(), nowNs);
        } else if (route.isInherited) {
            route.paths.forEach(path -> traffic.addBandwidth(path.flow.getPriority(), path.bandwidthKbps, nowNs));
        }
    }

    void onParentRequest(int rank) {
        traffic.clearMoreUrgent(rank);
    }

    void expireTraffic(boolean hasSession, long nowNs) {
        traffic.clearIfExpired(nowNs);
        if (!hasSession) {
            traffic.clearMoreUrgent(Ranks.COUNT);
        }
    }
}
