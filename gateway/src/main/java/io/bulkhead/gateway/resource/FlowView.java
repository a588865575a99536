package io.bulkhead.gateway.resource;

import io.bulkhead.gateway.parent.InventoryIndex;
import io.bulkhead.model.FlowSpec;
import io.bulkhead.model.FlowState;
import io.bulkhead.model.RefusalReason;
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
        @Nullable RefusalReason reason,
        @Nullable String detail,
        boolean forwarding,
        List<Path> paths,
        long changedAtMs) {

    record Path(String role, List<String> domains, List<String> boundaryLinks, int latencyUs) {
        /** {@code index} is the path's position among its flow's, of which the first is active. */
        static Path create(InventoryIndex inventory, String source, int index, List<Integer> links, int latencyUs) {
            return new Path(
                    getRole(index), inventory.listDomainIds(source, links), inventory.listLinkIds(links), latencyUs);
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
                    inventory, spec.getSource(), paths.size(), path.getRoute().getLinksList(), path.getLatencyUs()));
        }
        RefusalReason reason = findReason(flow);
        return new FlowView(
                spec.getId(),
                flow.getRevision(),
                spec,
                flow.getState(),
                reason,
                reason == null ? null : flow.getRefusal().getDetail(),
                isForwarding(flow),
                paths,
                flow.getChangedAtMs());
    }

    /** A bidirectional flow forwards only if both its directions do. */
    static boolean isForwarding(FlowRecord flow) {
        return flow.getPathsCount() > 0
                && (!flow.hasReverse() || flow.getReverse().getPathsCount() > 0);
    }

    static @Nullable RefusalReason findReason(FlowRecord flow) {
        return flow.getState() == FlowState.REFUSED ? flow.getRefusal().getReason() : null;
    }
}
