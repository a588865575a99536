package io.bulkhead.controller.parent.api;

import io.bulkhead.controller.parent.state.DiversityGroup;
import io.bulkhead.controller.parent.state.Flow;
import io.bulkhead.controller.parent.state.FlowTable;
import io.bulkhead.model.FlowOverlay;
import io.bulkhead.model.FlowSpec;
import io.bulkhead.routing.BoundaryTopology;
import org.jspecify.annotations.Nullable;

/** Presents the flow table as the base of a {@link FlowOverlay}. */
record StoredFlows(BoundaryTopology topology, FlowTable flows) implements FlowOverlay.Base {
    @Override
    public @Nullable FlowSpec findById(String id) {
        return findSpec(flows.findById(id));
    }

    @Override
    public @Nullable FlowSpec findByMatch(FlowOverlay.Match match) {
        return findSpec(flows.findByMatch(new FlowTable.Match(
                topology.getEndpoint(match.source()).getNumber(),
                topology.getEndpoint(match.destination()).getNumber(),
                match.protocol(),
                match.port())));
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
