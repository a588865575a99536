package io.bulkhead.controller.domain;

import static io.bulkhead.controller.domain.DomainTable.DOMAIN_TABLE_REMOVALS;

import io.bulkhead.replication.StoreContents;
import it.unimi.dsi.fastutil.longs.Long2ObjectLinkedOpenHashMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import java.util.ArrayList;
import java.util.List;

/**
 * The removed flows that their ingress switch may still forward. The parent keeps such a flow's capacity reserved, so
 * the next leader must know of them too.
 */
final class RemovalTable {
    private final UpdatePipeline pipeline;
    private final ReportBuffer reports;
    private final NetworkState network;
    private final PathResources resources;
    private final Long2ObjectMap<StoredRemoval> pendingRemovals = new Long2ObjectLinkedOpenHashMap<>();

    RemovalTable(DomainContext context, PathResources resources) {
        network = context.interior.network;
        this.resources = resources;
        pipeline = context.pipeline;
        reports = context.reports;
    }

    void restore(StoreContents store) {
        for (StoredRemoval removal : StoreTables.readTable(store, DOMAIN_TABLE_REMOVALS, StoredRemoval.parser())) {
            resources.restoreRetiringPaths(removal.getRetiringPathsList(), new ArrayList<>());
            awaitSwitch(removal);
        }
    }

    /** Notes that the open batch removes the flow's ingress entries. */
    void addRemoval(IngressFlow flow) {
        StoredRemoval.Builder builder = StoredRemoval.newBuilder()
                .setFlowKey(flow.key)
                .setIngressSwitch(flow.getIngressSwitch())
                .addAllRetiringPaths(flow.retiringPaths);
        if (flow.destination != null && !flow.isWithinOneSwitch()) {
            builder.setDestinationSwitch(flow.destination.getSwitchNumber());
        }
        StoredRemoval removal = builder.build();
        pipeline.addWrite(StoreTables.createWrite(DOMAIN_TABLE_REMOVALS, flow.key, removal));
        awaitSwitch(removal);
    }

    /** Forgets the removals on a switch whose flows are adopted. The parent repeats them. */
    void cancelRemovalsAt(int switchNumber) {
        for (StoredRemoval removal : List.copyOf(pendingRemovals.values())) {
            if (removal.getIngressSwitch() == switchNumber) {
                pendingRemovals.remove(removal.getFlowKey());
                pipeline.addWrite(StoreTables.createWrite(DOMAIN_TABLE_REMOVALS, removal.getFlowKey(), null));
            }
        }
    }

    private void awaitSwitch(StoredRemoval removal) {
        pendingRemovals.put(removal.getFlowKey(), removal);
        boolean requiresReady = PathResources.needsNoInteriorLink(removal.getRetiringPathsList());
        Runnable awaitFence =
                () -> network.runWhenSettled(removal.getIngressSwitch(), requiresReady, () -> confirmRemoval(removal));
        pipeline.onConfirmed(() -> {
            if (removal.hasDestinationSwitch() && !network.isSwitchReady(removal.getIngressSwitch())) {
                // No fence lies between two switches that are cut off together.
                network.runWhenSettled(removal.getDestinationSwitch(), true, awaitFence);
                network.runWhenSettled(removal.getIngressSwitch(), true, () -> confirmRemoval(removal));
            } else {
                awaitFence.run();
            }
        });
    }

    @SuppressWarnings("ReferenceEquality") // A repeated removal may be equal, but has its own confirmation.
    private void confirmRemoval(StoredRemoval removal) {
        long flowKey = removal.getFlowKey();
        if (pendingRemovals.get(flowKey) == removal) {
            pendingRemovals.remove(flowKey);
            pipeline.defer(() -> pipeline.addWrite(StoreTables.createWrite(DOMAIN_TABLE_REMOVALS, flowKey, null)));
            reports.addRemovedFlow(flowKey);
        }
    }

    /** Confirms the removal of a flow that is in no table, unless its confirmation is still to come. */
    void confirmAbsentFlow(long flowKey) {
        if (!pendingRemovals.containsKey(flowKey)) {
            pipeline.onConfirmed(() -> reports.addRemovedFlow(flowKey));
        }
    }
}
