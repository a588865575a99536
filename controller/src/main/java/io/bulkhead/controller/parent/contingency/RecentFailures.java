package io.bulkhead.controller.parent.contingency;

import io.bulkhead.controller.parent.child.ParentContext;
import io.bulkhead.controller.parent.state.Route;
import io.bulkhead.controller.parent.state.RouteTable;
import java.util.ArrayDeque;
import java.util.List;

/**
 * The routes that have just failed. The ledger counts their capacity as free, but an activation overtakes the commands that
 * shut them.
 */
final class RecentFailures implements RouteTable.Listener {
    record Failure(Route route, long rateKbps, long timeNs) {}

    private final ParentContext parent;
    private final ArrayDeque<Failure> failures = new ArrayDeque<>();

    RecentFailures(ParentContext parent) {
        this.parent = parent;
        parent.routes().addListener(this);
    }

    @Override
    public void onRouteFailed(Route route) {
        removeOldFailures();
        failures.add(new Failure(route, route.getRateKbps(), parent.getTimeNs()));
    }

    /** Leaves out the routes that a commit still names, and which have kept their capacity. */
    List<Failure> listFailures() {
        removeOldFailures();
        return failures.stream()
                .filter(failure ->
                        failure.route().isRemoved() && parent.routes().findRoute(failure.route().label) == null)
                .toList();
    }

    private void removeOldFailures() {
        while (!failures.isEmpty()
                && parent.getTimeNs() - failures.element().timeNs()
                        > parent.getSettings().deadlineNs()) {
            failures.remove();
        }
    }
}
