package io.bulkhead.node;

import io.bulkhead.protocol.Activate;
import io.bulkhead.protocol.Commands;
import io.bulkhead.protocol.Hop;
import io.bulkhead.protocol.IngressStatus;
import io.bulkhead.protocol.PlanCommand;
import io.bulkhead.protocol.PlannedIngress;
import io.bulkhead.protocol.PlannedPath;
import io.bulkhead.protocol.Risk;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntList;
import java.util.List;

/** The commands of one contingency plan of {@link WarmUpParent}. Each entry replaces its flow's active path. */
final class WarmUpPlan {
    private final long id;
    private final IntList slots = new IntArrayList();
    private final IntList failedLabels = new IntArrayList();

    WarmUpPlan(long id) {
        this.id = id;
    }

    PlanCommand.Builder createCommand() {
        return PlanCommand.newBuilder().setPlan(id);
    }

    PlanCommand.Builder createOpening(int port, int srlg) {
        return createCommand().setRisk(Risk.newBuilder().setSharedSrlg(srlg)).addFailedPorts(port);
    }

    PlanCommand.Builder addEntry(IngressStatus status, long legId, int label) {
        PlannedIngress.Builder ingress = PlannedIngress.newBuilder()
                .setSlot(slots.size())
                .setFlowKey(status.getFlowKey())
                .setEpoch(status.getEpoch() + 1)
                .setRevision(status.getRevision())
                .addPaths(PlannedPath.newBuilder()
                        .setVersion(label)
                        .setFirstLegId(legId)
                        .setRouteLabel(label));
        slots.add(slots.size());
        if (status.getPathsCount() > 0) {
            failedLabels.add(status.getPaths(0).getRouteLabel());
        }
        if (status.getPathsCount() > 1) {
            ingress.setSurvivingVersion(status.getPaths(1).getVersion()).setKeepsSurvivor(label % 4 != 0);
        }
        return createCommand().addIngresses(ingress).addLegIds(legId).addLegChangesKbps(WarmUpParent.BANDWIDTH_KBPS);
    }

    /** Raises the dormant {@code hops}, and shuts or lowers the others. */
    void addActivation(Commands.Builder commands, List<Hop> hops) {
        Activate.Builder activate = Activate.newBuilder().addAllSlots(slots);
        for (Hop hop : hops) {
            boolean isShut = !hop.getIsDormant() && hop.getRouteLabel() % 4 != 0;
            activate.addRouteLabels(isShut ? -hop.getRouteLabel() : hop.getRouteLabel())
                    .addEntryPorts(hop.getEntryPort())
                    .addChangesKbps(hop.getIsDormant() ? hop.getRateKbps() : -hop.getRateKbps())
                    .addFullPorts(hop.getEntryPort())
                    .addExcessKbps(2 * hop.getRateKbps());
        }
        commands.addAllFailedRoutes(failedLabels).addPlans(createCommand().setActivate(activate));
    }

    PlanCommand.Builder createGo() {
        return createCommand().addAllGoSlots(slots);
    }
}
