package io.bulkhead.controller.parent.update;

import io.bulkhead.controller.parent.child.Child;
import io.bulkhead.controller.parent.state.PathState;
import io.bulkhead.controller.parent.state.Route;
import io.bulkhead.model.EndpointEntry;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;

/** Applies a child's word that it has acknowledged a hop which is not installed. Flows that are on the route stay. */
public final class HopReports {
    private final EngineContext context;
    private final ActiveUpdates updates;
    private final FailureHandler failures;
    private final Installer installer;

    HopReports(EngineContext context, ActiveUpdates updates, FailureHandler failures, Installer installer) {
        this.context = context;
        this.updates = updates;
        this.failures = failures;
        this.installer = installer;
    }

    /** A switch of {@code child} has not confirmed its hop. */
    public void onUnconfirmed(Route route, Child child, long nowNs) {
        int[] suspects = locateFault(route, child);
        for (Update update : listUpdates(route)) {
            FailureHistory.penalizeDomains(update.flow, suspects, nowNs);
            updates.restartUpdate(update, nowNs);
        }
    }

    /** A domain of {@code region} has yet to apply its hop. The updates wait for that, while {@link UpdateTimeouts} seeks other paths. */
    public void onLate(Route route, Child region) {
        int[] suspects = locateFault(route, region);
        for (Update update : listUpdates(route)) {
            if (update.getPhase() == Update.Phase.PREPARING) {
                update.addLateHop(
                        new Update.LateHop(route.label, region.number),
                        Arrays.stream(suspects)
                                .filter(leaf -> context.parent.topology().isMember(leaf) && !needsDomain(update, leaf))
                                .toArray());
            }
        }
    }

    public void onConfirmed(Route route, Child region) {
        for (Update update : listUpdates(route)) {
            if (update.removeLateHop(new Update.LateHop(route.label, region.number))) {
                installer.onHopsApplied(
                        update, region.number, context.parent.deadlines().getExcessWaitNs(update.getRoundStartNs()));
            }
        }
    }

    private int[] locateFault(Route route, Child child) {
        int index = route.findDomainIndex(child.number);
        context.parent.routes().locateFault(route, index, index);
        return failures.listLeaves(route).listSuspects(index, index);
    }

    private static List<Update> listUpdates(Route route) {
        return route.paths.stream()
                .filter(path -> path.getState() == PathState.PREPARING)
                .map(path -> Objects.requireNonNull(FlowTask.of(path.flow).update))
                .distinct()
                .toList();
    }

    private boolean needsDomain(Update update, int leaf) {
        return update.exclusions.isUnavoidableSuspect(leaf)
                || isEndpointIn(update.flow.source, leaf)
                || isEndpointIn(update.flow.destination, leaf);
    }

    private boolean isEndpointIn(EndpointEntry endpoint, int leaf) {
        return context.children.getChild(endpoint.getDomain()).memberLimits.findLeaf(endpoint) == leaf;
    }
}
