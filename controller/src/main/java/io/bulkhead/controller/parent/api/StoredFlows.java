package io.bulkhead.controller.parent.api;

import io.bulkhead.controller.parent.state.DiversityGroup;
import io.bulkhead.controller.parent.state.Flow;
import io.bulkhead.controller.parent.state.FlowTable;
import io.bulkhead.model.EndpointEntry;
import io.bulkhead.model.FlowOverlay;
import io.bulkhead.model.FlowSpec;
import io.bulkhead.model.FlowState;
import io.bulkhead.model.Receivers;
import io.bulkhead.model.match.MatchRules;
import io.bulkhead.model.match.Selector;
import io.bulkhead.routing.BoundaryTopology;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** Presents the flow table as the base of a {@link FlowOverlay}. */
record StoredFlows(BoundaryTopology topology, FlowTable flows) implements FlowOverlay.Base {
    private static final Comparator<Flow> LATEST_LAST = Comparator.comparingLong(Flow::getRevision)
            .thenComparing(flow -> !flow.isDeleteRequested())
            .thenComparing(flow -> flow.getState() != FlowState.DELETED);

    @Override
    public @Nullable FlowSpec findById(String id) {
        return findSpec(findLatest(flows, id));
    }

    /** Returns a flow of the latest put or delete of {@code id}. It has been deleted only if all of them have. */
    static @Nullable Flow findLatest(FlowTable flows, String id) {
        List<Flow> candidates = flows.listByRequestId(id);
        return candidates.isEmpty() ? null : Collections.max(candidates, LATEST_LAST);
    }

    @Override
    public @Nullable FlowSpec findOverlap(Selector selector, Predicate<FlowSpec> isAccepted) {
        return findSpec(flows.findOverlap(selector, flow -> isAccepted.test(Receivers.toRequest(flow.getSpec()))));
    }

    @Override
    public String getPortGroup(String endpoint) {
        // That of an invalid flow may have left the inventory.
        EndpointEntry entry = topology.findEndpoint(endpoint);
        return entry == null ? endpoint : MatchRules.getPortGroup(entry);
    }

    @Override
    public int countMembers(String name) {
        DiversityGroup group = flows.groups.findGroup(name);
        return group == null ? 0 : group.getMembers().size();
    }

    @Override
    public String getGroup(String id) {
        Flow flow = findLatest(flows, id);
        return flow == null || flow.getGroup() == null ? "" : flow.getSpec().getDiversityGroup();
    }

    static @Nullable FlowSpec findSpec(@Nullable Flow flow) {
        if (flow == null || flow.isDeleteRequested()) {
            return null;
        }
        FlowSpec request = Receivers.toRequest(flow.getSpec());
        return flow.getDescription().isEmpty()
                ? request
                : request.toBuilder().setDescription(flow.getDescription()).build();
    }
}
