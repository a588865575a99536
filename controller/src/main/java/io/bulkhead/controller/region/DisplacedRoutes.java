package io.bulkhead.controller.region;

import io.bulkhead.controller.DisplacedTraffic;
import io.bulkhead.controller.parent.child.Child;
import io.bulkhead.controller.parent.state.Flow;
import io.bulkhead.controller.parent.state.Path;
import io.bulkhead.controller.parent.state.Route;
import io.bulkhead.controller.parent.state.RouteTable;
import io.bulkhead.model.QueueClasses;
import io.bulkhead.protocol.BrokenPath;
import io.bulkhead.protocol.Report;

/** The parent's failed routes and paths in a region. The region's own repairs leave capacity for the more urgent of them. */
final class DisplacedRoutes implements RouteTable.Listener {
    final DisplacedTraffic traffic;

    private final RegionContext context;

    DisplacedRoutes(RegionContext context) {
        this.context = context;
        traffic = new DisplacedTraffic(context.environment().getSettings().deadlineNs());
        context.routes().addListener(this);
        context.engine().getAllocator().setOutsideDemand(traffic::sumMoreUrgent);
    }

    /** Relays the broken first legs of the parent's flows, whose repairs then start together with the region's own. */
    void onChildReport(Child child, Report childReport, UpwardReport report) {
        for (BrokenPath broken : childReport.getBrokenPathsList()) {
            Flow flow = context.flows().findByKey(broken.getFlowKey());
            Path path = flow == null || flow.source.getDomain() != child.number
                    ? null
                    : Path.findVersion(flow.getPaths(), broken.getVersion());
            if (path != null
                    && !path.isPlacedHere()
                    && !path.isPlacedByChild()
                    && report.addBrokenPath(path.flow.key, path.version)) {
                traffic.addBandwidth(
                        path.flow.getPriority(),
                        path.bandwidthKbps,
                        context.environment().getTimeNs());
            }
        }
    }

    /** The region knows the flows of a route only if it starts there. */
    @Override
    public void onRouteFailed(Route route) {
        long nowNs = context.environment().getTimeNs();
        if (route.isInherited && route.paths.isEmpty()) {
            traffic.addBandwidth(
                    QueueClasses.toHighestPriority(route.getRecord().getQueueClass()), route.getRateKbps(), nowNs);
        } else if (route.isInherited) {
            route.paths.forEach(path -> traffic.addBandwidth(path.flow.getPriority(), path.bandwidthKbps, nowNs));
        }
    }
}
