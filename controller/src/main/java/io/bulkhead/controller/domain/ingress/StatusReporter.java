package io.bulkhead.controller.domain.ingress;

import io.bulkhead.controller.domain.state.DomainContext;
import io.bulkhead.controller.domain.state.NetworkState;
import io.bulkhead.controller.domain.state.ReportBuffer;
import io.bulkhead.protocol.IngressStatus;
import io.bulkhead.protocol.Report;
import it.unimi.dsi.fastutil.objects.ObjectLinkedOpenHashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;

/** Decides when the parent may have a flow's status. A status releases the paths that it omits, and confirms those that it lists. */
final class StatusReporter {
    private final NetworkState network;
    private final ReportBuffer reports;
    private final Consumer<IngressFlow> statusScheduler;

    /** They get another status when their ingress switch is ready. */
    private final Set<IngressFlow> unconfirmedFlows = new ObjectLinkedOpenHashSet<>();

    StatusReporter(DomainContext context, Consumer<IngressFlow> statusScheduler) {
        network = context.interior.network;
        reports = context.reports;
        this.statusScheduler = statusScheduler;
    }

    /** The change is logged, and its switch has confirmed it or is unavailable. */
    void confirmChange(IngressTable.FlowChange change) {
        IngressFlow flow = change.flow();
        if (flow.rollbackCount != change.rollbackCount()) {
            return;
        }
        flow.setLoggedStatus(
                change.status(),
                FlowPath.omitBrokenPaths(change.paths()).size() < change.paths().size());
        if (change.areEntriesChanged() || !flow.retiringPaths.isEmpty()) {
            deferStatusIfUnsettled(flow);
        }
        if (!confirmPaths(flow, change.paths()) || !change.isStatusDue() || flow.isRemoved) {
            return;
        }
        if (flow.getStatusState() == IngressFlow.StatusState.OBSOLETE) {
            statusScheduler.accept(flow);
        } else if (flow.getStatusState() == IngressFlow.StatusState.CURRENT) {
            reports.addStatus(change.status());
        }
    }

    /** For a Hello. A silent switch may have missed the last change that an earlier leader logged. */
    void addStatus(IngressFlow flow, Report.Builder report) {
        IngressStatus status = flow.getLoggedStatus();
        if (status != null && flow.undecidedEpoch != 0) {
            report.addIngresses(status.toBuilder().setEpoch(flow.undecidedEpoch).setUnconfirmed(true));
        } else if (status != null) {
            deferStatusIfUnsettled(flow);
            boolean isConfirmed = confirmPaths(flow, flow.programmedPaths)
                    && flow.getStatusState() == IngressFlow.StatusState.CURRENT;
            report.addIngresses(
                    isConfirmed
                            ? status
                            : status.toBuilder().setUnconfirmed(true).build());
        }
    }

    /** Returns whether the switch has had all of {@code paths}. A fence stops old paths, but confirms no new one. */
    private boolean confirmPaths(IngressFlow flow, List<FlowPath> paths) {
        boolean isReady = network.isSwitchReady(flow.getIngressSwitch());
        boolean areConfirmed = true;
        for (FlowPath path : paths) {
            if (isReady) {
                path.markConfirmed();
            }
            areConfirmed &= !path.isAwaitingSwitch();
        }
        if (!areConfirmed && unconfirmedFlows.add(flow)) {
            network.runWhenSettled(flow.getIngressSwitch(), true, () -> {
                unconfirmedFlows.remove(flow);
                statusScheduler.accept(flow);
            });
        }
        return areConfirmed;
    }

    private void deferStatusIfUnsettled(IngressFlow flow) {
        if (network.areAllSwitchesReady() || flow.getStatusState() == IngressFlow.StatusState.DEFERRED) {
            return;
        }
        boolean requiresReady = PathResources.needsNoInteriorLink(flow.retiringPaths);
        if (!network.isSwitchSettled(flow.getIngressSwitch(), requiresReady)) {
            flow.enterStatusState(IngressFlow.StatusState.DEFERRED);
            network.runWhenSettled(flow.getIngressSwitch(), requiresReady, () -> {
                flow.enterStatusState(IngressFlow.StatusState.OBSOLETE);
                statusScheduler.accept(flow);
            });
        }
    }
}
