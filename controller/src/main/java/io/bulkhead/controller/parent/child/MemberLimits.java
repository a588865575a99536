package io.bulkhead.controller.parent.child;

import io.bulkhead.controller.parent.state.FlowTable;
import io.bulkhead.model.EndpointEntry;
import io.bulkhead.protocol.MemberStatus;
import io.bulkhead.routing.BoundaryTopology;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import java.util.ArrayList;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** How many flows may start in each domain of a region. The region's word limits only the flows that start in it. */
public final class MemberLimits {
    public record Limit(String id, int maxFlowCount, List<EndpointEntry> endpoints) {}

    private final BoundaryTopology topology;
    private final FlowTable flows;
    private final int region;
    private final Map<String, Limit> limitsById = new LinkedHashMap<>();
    private final Int2ObjectMap<Limit> limitsByEndpoint = new Int2ObjectOpenHashMap<>();

    MemberLimits(BoundaryTopology topology, FlowTable flows, int region) {
        this.topology = topology;
        this.flows = flows;
        this.region = region;
    }

    /** Ignores the domains and endpoints that are not the region's, and their repetitions. */
    void replaceLimits(List<MemberStatus> members) {
        limitsById.clear();
        limitsByEndpoint.clear();
        for (MemberStatus member : members) {
            if (member.getEndpointsCount() > 0
                    && topology.findOwner(member.getId()) == region
                    && !limitsById.containsKey(member.getId())) {
                addLimit(member);
            }
        }
    }

    private void addLimit(MemberStatus member) {
        Limit limit = new Limit(member.getId(), Math.max(0, member.getMaxFlowCount()), new ArrayList<>());
        limitsById.put(limit.id(), limit);
        for (int number : member.getEndpointsList()) {
            EndpointEntry endpoint = topology.findEndpoint(number);
            if (endpoint != null && endpoint.getDomain() == region && !limitsByEndpoint.containsKey(number)) {
                limitsByEndpoint.put(number, limit);
                limit.endpoints().add(endpoint);
            }
        }
    }

    public Collection<Limit> getLimits() {
        return limitsById.values();
    }

    public @Nullable Limit findLimit(EndpointEntry source) {
        return limitsByEndpoint.get(source.getNumber());
    }

    public int countFlows(Limit limit) {
        return limit.endpoints().stream().mapToInt(flows::countIngressFlows).sum();
    }
}
