package io.bulkhead.controller.parent.api;

import io.bulkhead.controller.parent.state.DiversityGroup;
import io.bulkhead.controller.parent.state.Flow;
import io.bulkhead.controller.parent.state.FlowTable;
import io.bulkhead.model.FlowOverlay;
import io.bulkhead.model.FlowSpec;
import io.bulkhead.model.match.MatchRules;
import io.bulkhead.model.match.Selector;
import io.bulkhead.routing.BoundaryTopology;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** Presents the flow table as the base of a {@link FlowOverlay}. */
record StoredFlows(BoundaryTopology topology, FlowTable flows) implements FlowOverlay.Base {
    @Override
    public @Nullable FlowSpec findById(String id) {
        return findSpec(flows.findById(id));
    }

    @Override
    public @Nullable FlowSpec findOverlap(Selector selector, Predicate<FlowSpec> isAccepted) {
        return findSpec(flows.findOverlap(selector, flow -> isAccepted.test(flow.getSpec())));
    }

    @Override
    public String getPortGroup(String endpoint) {
        return MatchRules.getPortGroup(topology.getEndpoint(endpoint));
    }

    @Override
    public int countMembers(String name) {
        DiversityGroup group = flows.groups.findGroup(name);
        return group == null ? 0 : group.getMembers().size();
    }

    private static @Nullable FlowSpec findSpec(@Nullable Flow flow) {
        return flow == null || flow.isDeleteRequested() ? null : flow.getSpec();
    }
}
