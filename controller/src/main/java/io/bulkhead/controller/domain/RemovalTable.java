package io.bulkhead.controller.domain;

import static io.bulkhead.controller.domain.DomainTable.DOMAIN_TABLE_REMOVALS;

import io.bulkhead.replication.StoreContents;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;

/**
 * The removed flows that their ingress switch may still forward. The parent keeps such a flow's capacity reserved, so
 * the next leader must know of them too.
 */
final class RemovalTable {
    private final UpdatePipeline pipeline;
    private final ReportBuffer reports;
    private final LongSet pendingKeys = new LongOpenHashSet();

    RemovalTable(DomainContext context) {
        pipeline = context.pipeline;
        reports = context.reports;
    }

    void restore(StoreContents store) {
        StoreTables.readTable(store, DOMAIN_TABLE_REMOVALS, StoredRemoval.parser())
                .forEach(this::awaitSwitch);
    }

    /** Notes that the open batch removes the flow's ingress entries. */
    void addRemoval(long flowKey, int ingressSwitch) {
        StoredRemoval removal = StoredRemoval.newBuilder()
                .setFlowKey(flowKey)
                .setIngressSwitch(ingressSwitch)
                .build();
        pipeline.addWrite(StoreTables.createWrite(DOMAIN_TABLE_REMOVALS, flowKey, removal));
        awaitSwitch(removal);
    }

    private void awaitSwitch(StoredRemoval removal) {
        long flowKey = removal.getFlowKey();
        pendingKeys.add(flowKey);
        pipeline.onSettled(removal.getIngressSwitch(), () -> {
            pendingKeys.remove(flowKey);
            pipeline.addWrite(StoreTables.createWrite(DOMAIN_TABLE_REMOVALS, flowKey, null));
            reports.addRemovedFlow(flowKey);
        });
    }

    /** Confirms the removal of a flow that is in no table, unless its confirmation is still to come. */
    void confirmAbsentFlow(long flowKey) {
        if (!pendingKeys.contains(flowKey)) {
            pipeline.onConfirmed(() -> reports.addRemovedFlow(flowKey));
        }
    }
}
