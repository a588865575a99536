package io.bulkhead.gateway.resource;

import io.bulkhead.gateway.parent.FlowHealths;
import io.bulkhead.gateway.parent.InventoryIndex;
import io.bulkhead.model.FlowSpec;
import io.bulkhead.model.FlowState;
import io.bulkhead.model.RefusalReason;
import io.bulkhead.protocol.FlowHealth;
import io.bulkhead.protocol.FlowRecord;
import io.bulkhead.protocol.PathRecord;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The {@code Flow} schema. */
record FlowView(
        String id,
        long revision,
        FlowSpec spec,
        FlowState state,
        boolean deleteRequested,
        @Nullable RefusalReason reason,
        @Nullable String detail,
        boolean forwarding,
        FlowHealth.Level health,
        @Nullable String healthCause,
        List<Path> paths,
        long changedAtMs) {

    record Path(String role, List<String> domains, List<String> boundaryLinks, int latencyUs) {
        /** {@code index} is the path's position among its flow's, of which the first is active. */
        static Path create(
                InventoryIndex inventory, String sourceDomainId, int index, List<Integer> links, int latencyUs) {
            return new Path(
                    getRole(index),
                    inventory.listDomainIds(sourceDomainId, links),
                    inventory.listLinkIds(links),
                    latencyUs);
        }

        static String getRole(int index) {
            return index == 0 ? "active" : "standby";
        }
    }

    static FlowView create(FlowRecord flow, InventoryIndex inventory) {
        FlowSpec spec = flow.getSpec();
        List<Path> paths = new ArrayList<>(flow.getPathsCount());
        for (PathRecord path : flow.getPathsList()) {
            paths.add(Path.create(
                    inventory,
                    inventory.getEndpointDomainId(spec.getSource()),
                    paths.size(),
                    path.getRoute().getLinksList(),
                    path.getLatencyUs()));
        }
        RefusalReason reason = findReason(flow);
        FlowHealth health = FlowHealths.computeHealth(flow);
        return new FlowView(
                spec.getId(),
                flow.getRevision(),
                spec,
                flow.getState(),
                flow.getDeleteRequested(),
                reason,
                reason == null ? null : flow.getRefusal().getDetail(),
                FlowHealths.isForwarding(health),
                health.getLevel(),
                FlowHealths.findCauseName(health),
                paths,
                flow.getChangedAtMs());
    }

    static @Nullable RefusalReason findReason(FlowRecord flow) {
        return flow.getState() == FlowState.REFUSED ? flow.getRefusal().getReason() : null;
    }
}
