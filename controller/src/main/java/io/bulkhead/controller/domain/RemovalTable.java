package io.bulkhead.controller.domain;

import static io.bulkhead.controller.domain.DomainTable.DOMAIN_TABLE_REMOVALS;

import io.bulkhead.replication.StoreContents;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.ArrayList;

/**
 * The removed flows that their ingress switch may still forward. The parent keeps such a flow's capacity reserved, so
 * the next leader must know of them too.
 */
final class RemovalTable {
    private final UpdatePipeline pipeline;
    private final ReportBuffer reports;
    private final NetworkState network;
    private final PathResources resources;
    private final LongSet pendingKeys = new LongOpenHashSet();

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
        StoredRemoval removal = StoredRemoval.newBuilder()
                .setFlowKey(flow.key)
                .setIngressSwitch(flow.getIngressSwitch())
                .addAllRetiringPaths(flow.retiringPaths)
                .build();
        pipeline.addWrite(StoreTables.createWrite(DOMAIN_TABLE_REMOVALS, flow.key, removal));
        awaitSwitch(removal);
    }

    private void awaitSwitch(StoredRemoval removal) {
        long flowKey = removal.getFlowKey();
        pendingKeys.add(flowKey);
        boolean requiresReady = PathResources.needsNoInteriorLink(removal.getRetiringPathsList());
        pipeline.onConfirmed(() -> network.runWhenSettled(removal.getIngressSwitch(), requiresReady, () -> {
            pendingKeys.remove(flowKey);
            pipeline.defer(() -> pipeline.addWrite(StoreTables.createWrite(DOMAIN_TABLE_REMOVALS, flowKey, null)));
            reports.addRemovedFlow(flowKey);
        }));
    }

    /** Confirms the removal of a flow that is in no table, unless its confirmation is still to come. */
    void confirmAbsentFlow(long flowKey) {
        if (!pendingKeys.contains(flowKey)) {
            pipeline.onConfirmed(() -> reports.addRemovedFlow(flowKey));
        }
    }
}
