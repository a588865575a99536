package io.bulkhead.node;

import com.google.protobuf.ByteString;
import io.bulkhead.protocol.Activate;
import io.bulkhead.protocol.Commands;
import io.bulkhead.protocol.Hop;
import io.bulkhead.protocol.IngressStatus;
import io.bulkhead.protocol.PlanCommand;
import io.bulkhead.protocol.PlannedEntry;
import io.bulkhead.protocol.PlannedIngress;
import io.bulkhead.protocol.PlannedPath;
import io.bulkhead.protocol.Risk;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntList;
import java.util.BitSet;
import java.util.List;

/** The commands of one contingency plan of {@link WarmUpParent}. Each entry replaces its flow's active path. */
final class WarmUpPlan {
    private final long id;
    private final BitSet slots = new BitSet();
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

    PlanCommand.Builder addIngressEntry(int flowKey, IngressStatus status, long legId, int label) {
        PlannedIngress.Builder ingress = PlannedIngress.newBuilder()
                .setSlot(flowKey)
                .setFlowKey(status.getFlowKey())
                .setEpoch(status.getEpoch() + 1)
                .setRevision(status.getRevision())
                .addPaths(PlannedPath.newBuilder()
                        .setVersion(label)
                        .setFirstLegId(legId)
                        .setRouteLabel(label));
        if (status.getPathsCount() > 0) {
            failedLabels.add(status.getPaths(0).getRouteLabel());
        }
        if (status.getPathsCount() > 1) {
            ingress.setSurvivingVersion(status.getPaths(1).getVersion()).setKeepsSurvivor(label % 4 != 0);
        }
        return addEntry(flowKey, PlannedEntry.newBuilder().addIngresses(ingress))
                .addLegIds(legId)
                .addLegChangesKbps(-WarmUpParent.BANDWIDTH_KBPS);
    }

    PlanCommand.Builder addHopEntry(int flowKey, Hop hop) {
        return addEntry(
                flowKey,
                PlannedEntry.newBuilder().addRouteLabels(hop.getRouteLabel()).addEntryPorts(hop.getEntryPort()));
    }

    private PlanCommand.Builder addEntry(int flowKey, PlannedEntry.Builder entry) {
        slots.set(flowKey);
        return createCommand().addEntries(entry.setHoldKey(flowKey).setSlot(flowKey));
    }

    /** Activates every entry, and shuts or lowers those of {@code hops} that are not dormant. */
    void addActivation(Commands.Builder commands, List<Hop> hops) {
        Activate.Builder activate = Activate.newBuilder()
                .setSlots(ByteString.copyFrom(slots.toByteArray()))
                .setTightKbps(id % 2 * Integer.MAX_VALUE);
        for (Hop hop : hops) {
            if (!hop.getIsDormant()) {
                activate.addRouteLabels(hop.getRouteLabel() % 4 == 0 ? hop.getRouteLabel() : -hop.getRouteLabel())
                        .addEntryPorts(hop.getEntryPort())
                        .addDecreasesKbps(hop.getRateKbps())
                        .addFullPorts(hop.getEntryPort())
                        .addExcessKbps(2 * hop.getRateKbps());
            }
        }
        commands.addAllFailedRoutes(failedLabels).addPlans(createCommand().setActivate(activate));
    }

    PlanCommand.Builder createGo() {
        return createCommand().setGoSlots(ByteString.copyFrom(slots.toByteArray()));
    }
}
