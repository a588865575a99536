package io.bulkhead.controller.parent.update;

import com.google.common.collect.LinkedHashMultimap;
import com.google.common.collect.SetMultimap;
import io.bulkhead.controller.parent.child.Child;
import io.bulkhead.controller.parent.child.ParentContext;
import io.bulkhead.controller.parent.state.Route;
import io.bulkhead.controller.parent.state.RouteTable;
import io.bulkhead.protocol.FlowHealth;
import java.util.List;
import java.util.function.BiConsumer;

/**
 * The broken routes whose source domain is absent. Nothing can give their flows other paths, so they keep their hops, and forward
 * again after a repair. They give up their capacity as soon as a search lacks any.
 */
final class DeferredFailures implements RouteTable.Listener {
    private final ParentContext parent;

    /** The children that have reported each route's failure. */
    private final SetMultimap<Route, Child> reporters = LinkedHashMultimap.create();

    private long shortageEndNs = Long.MIN_VALUE;

    DeferredFailures(ParentContext parent) {
        this.parent = parent;
        parent.routes().addListener(this);
    }

    @Override
    public void onRouteFailed(Route route) {
        onRouteRemoved(route);
    }

    @Override
    public void onRouteRemoved(Route route) {
        if (!reporters.isEmpty()) {
            reporters.removeAll(route);
        }
    }

    /** Returns false if {@code route} must fail now. */
    boolean tryDeferFailure(Child reporter, Route route, long nowNs) {
        boolean isDeferred = route.isVerified() && !hasShortage(nowNs) && needsRepair(route);
        if (isDeferred) {
            reporters.put(route, reporter);
        }
        return isDeferred;
    }

    boolean isDeferred(Route route) {
        return reporters.containsKey(route);
    }

    /** The hops of deleted flows would only keep a change of the network from removing a source that never returns. */
    private boolean needsRepair(Route route) {
        return isSourceAbsent(route)
                && (route.paths.isEmpty() || route.paths.stream().anyMatch(path -> !path.flow.isDeleteRequested()));
    }

    private boolean isSourceAbsent(Route route) {
        if (route.getSourceDomain() == parent.topology().getOutsideDomain()) {
            return false;
        }
        Child source = parent.children().getChild(route.getSourceDomain());
        return source.getSession() == null
                || (source.isRegion
                        && route.paths.stream()
                                .map(path -> FlowTask.of(path.direction).sourceHealth)
                                .anyMatch(health -> health != null
                                        && health.getCause() == FlowHealth.Cause.SOURCE_DOMAIN_UNREACHABLE));
    }

    /** No failure is deferred for one deadline. */
    void recordShortage(long nowNs) {
        shortageEndNs = nowNs + parent.getSettings().deadlineNs();
    }

    boolean hasShortage(long nowNs) {
        return nowNs < shortageEndNs;
    }

    /** Ends the deferrals, or only those whose source has returned or whose flows are deleted, and passes on each reporter and route. */
    void endDeferrals(boolean endsAll, BiConsumer<Child, Route> consumer) {
        for (Route route : List.copyOf(reporters.keySet())) {
            if (endsAll || !needsRepair(route)) {
                reporters.removeAll(route).forEach(reporter -> consumer.accept(reporter, route));
            }
        }
    }
}
