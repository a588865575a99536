package io.bulkhead.controller.region;

import io.bulkhead.controller.parent.state.Flow;
import io.bulkhead.controller.parent.state.InheritedFlow;
import io.bulkhead.controller.parent.state.PathState;
import io.bulkhead.model.FlowState;
import io.bulkhead.protocol.ChangeCause;
import it.unimi.dsi.fastutil.objects.ObjectLinkedOpenHashSet;
import java.util.Set;

/** Tells the parent which delegated flows a failure has left without a path, since it must route those that the region refuses. */
final class RepairAnnouncer {
    private final UpwardReport report;
    private final ObjectLinkedOpenHashSet<Flow> changedFlows = new ObjectLinkedOpenHashSet<>();
    private final Set<Flow> announcedFlows = new ObjectLinkedOpenHashSet<>();

    RepairAnnouncer(RegionContext context, UpwardReport report) {
        this.report = report;
        context.flows().addChangeListener(flow -> {
            if (isDelegatedRepair(flow)) {
                changedFlows.add(flow);
            }
        });
    }

    void announceChanges() {
        while (!changedFlows.isEmpty()) {
            Flow flow = changedFlows.removeFirst();
            if (lacksPath(flow) && announcedFlows.add(flow)) {
                report.editAwaited().addDisconnectedFlows(flow.key);
            }
        }
        announcedFlows.removeIf(flow -> {
            boolean hasEnded = !lacksPath(flow);
            // The status of a refused flow ends its announcement, so that the parent counts it throughout.
            if (hasEnded && flow.getState() != FlowState.REFUSED) {
                report.editAwaited().addReconnectedFlows(flow.key);
            }
            return hasEnded;
        });
    }

    private static boolean isDelegatedRepair(Flow flow) {
        InheritedFlow inherited = flow.getInherited();
        return inherited != null && inherited.isDelegated && flow.getCause() == ChangeCause.PATH_FAILURE;
    }

    private static boolean lacksPath(Flow flow) {
        return isDelegatedRepair(flow)
                && flow.isDisconnected()
                && flow.getState() != FlowState.REFUSED
                && !flow.isDeleteRequested()
                && flow.copyHeldPaths().stream()
                        .noneMatch(
                                path -> path.getState() == PathState.PREPARING || path.getState() == PathState.OFFERED);
    }
}
