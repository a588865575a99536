package io.bulkhead.controller.region;

import io.bulkhead.controller.parent.state.Impairment;
import io.bulkhead.controller.parent.state.Route;
import io.bulkhead.controller.parent.state.RouteTable;
import io.bulkhead.controller.parent.state.Timing;
import java.util.LinkedHashSet;
import java.util.Objects;
import java.util.Set;

/** Reports impaired inherited routes to the region's parent, which alone can move their flows. */
final class ImpairmentRelay implements RouteTable.Listener {
    private static final long REPEAT_INTERVAL_NS = 2_000 * Timing.MS;

    private final RegionContext context;
    private final UpwardReport report;
    private final Set<Route> impairedRoutes = new LinkedHashSet<>();
    private long repeatedNs;

    ImpairmentRelay(RegionContext context, UpwardReport report) {
        this.context = context;
        this.report = report;
        repeatedNs = context.environment().getTimeNs();
    }

    @Override
    public void onImpairmentChanged(Route route) {
        Impairment impairment = route.getImpairment();
        if (!route.isInherited || impairment == null) {
            return;
        }
        impairedRoutes.add(route);
        reportRoute(route);
        // The parent cannot name the children to avoid, so the region's next legs avoid them if they can.
        for (int index = impairment.fromIndex(); index <= impairment.toIndex(); index++) {
            if (route.domains[index] != context.topology().getOutsideDomain()) {
                context.trust()
                        .markSlow(route.domains[index], context.environment().getTimeNs());
            }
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
        report.editAwaited()
                .addImpairedRoutesBuilder()
                .setRouteLabel(route.label)
                .setCause(Objects.requireNonNull(route.getImpairment()).health().getCause());
    }
}
