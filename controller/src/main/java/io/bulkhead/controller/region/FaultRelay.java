package io.bulkhead.controller.region;

import io.bulkhead.controller.parent.child.Child;
import io.bulkhead.controller.parent.state.Impairment;
import io.bulkhead.controller.parent.state.Route;
import io.bulkhead.controller.parent.state.RouteTable;
import io.bulkhead.controller.parent.state.Timing;
import io.bulkhead.protocol.FaultLocation;
import io.bulkhead.protocol.Report;
import io.bulkhead.routing.BoundaryTopology;
import java.util.LinkedHashSet;
import java.util.Objects;
import java.util.Set;

/** Reports impaired inherited routes, and the domains at their faults, to the region's parent, which alone can move their flows. */
final class FaultRelay implements RouteTable.Listener {
    private static final long REPEAT_INTERVAL_NS = 2_000 * Timing.MS;

    private final RegionContext context;
    private final UpwardReport report;
    private final Set<Route> impairedRoutes = new LinkedHashSet<>();
    private long repeatedNs;

    FaultRelay(RegionContext context, UpwardReport report) {
        this.context = context;
        this.report = report;
        repeatedNs = context.environment().getTimeNs();
        context.routes().addListener(this);
    }

    /** Of a child that is a region, the parent ignores the domains that are not on the route. Alone, it has located the fault itself. */
    @Override
    public void onFaultLocated(Route route, int fromIndex, int toIndex) {
        BoundaryTopology topology = context.topology();
        for (int index = fromIndex; route.isInherited && index <= toIndex; index++) {
            int child = route.domains[index];
            if (child != topology.getOutsideDomain() && (fromIndex < toIndex || !topology.isRegion(child))) {
                topology.listDomainIds(child).forEach(id -> report.addFaultLocation(route.label, id));
            }
        }
    }

    void onChildReport(Child child, Report childReport) {
        for (FaultLocation location : childReport.getFaultLocationsList()) {
            Route route = context.routes().findRoute(location.getRouteLabel());
            if (route != null && route.isInherited && route.findDomainIndex(child.number) >= 0) {
                location.getDomainsList().stream()
                        .filter(id -> context.topology().findOwner(id) == child.number)
                        .forEach(id -> report.addFaultLocation(route.label, id));
            }
        }
    }

    @Override
    public void onImpairmentChanged(Route route) {
        if (route.isInherited && route.getImpairment() != null) {
            impairedRoutes.add(route);
            reportRoute(route);
        }
    }

    void repeatReports(long nowNs) {
        if (nowNs - repeatedNs >= REPEAT_INTERVAL_NS) {
            repeatedNs = nowNs;
            impairedRoutes.removeIf(route -> !route.isInUse() || route.getImpairment() == null);
            impairedRoutes.forEach(this::reportRoute);
        }
    }

    private void reportRoute(Route route) {
        Impairment impairment = Objects.requireNonNull(route.getImpairment());
        if (!impairment.isFoundByChild()) {
            onFaultLocated(route, impairment.fromIndex(), impairment.toIndex());
        }
        report.editAwaited()
                .addImpairedRoutesBuilder()
                .setRouteLabel(route.label)
                .setCause(impairment.health().getCause());
    }
}
