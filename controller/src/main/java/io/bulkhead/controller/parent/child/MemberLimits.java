package io.bulkhead.controller.parent.child;

import com.google.common.collect.Lists;
import io.bulkhead.controller.parent.state.FlowTable;
import io.bulkhead.controller.parent.state.Timing;
import io.bulkhead.model.EndpointEntry;
import io.bulkhead.protocol.MemberLimitRecord;
import io.bulkhead.protocol.MemberStatus;
import io.bulkhead.replication.TokenBucket;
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

    /** A lying region could change its limits in every report. */
    private final TokenBucket writeLimit = new TokenBucket(8, 1_000 * Timing.MS);

    private List<MemberLimitRecord> records = List.of();
    private boolean isDirty;

    MemberLimits(BoundaryTopology topology, FlowTable flows, int region) {
        this.topology = topology;
        this.flows = flows;
        this.region = region;
    }

    void replaceLimits(List<MemberStatus> members) {
        List<MemberLimitRecord> previousRecords = records;
        loadRecords(Lists.transform(
                members, member -> createRecord(member.getId(), member.getMaxFlowCount(), member.getEndpointsList())));
        isDirty |= !records.equals(previousRecords);
    }

    /** Ignores the domains and endpoints that are not the region's, and their repetitions. */
    public void loadRecords(List<MemberLimitRecord> members) {
        limitsById.clear();
        limitsByEndpoint.clear();
        for (MemberLimitRecord member : members) {
            if (member.getEndpointsCount() > 0
                    && topology.findOwner(member.getId()) == region
                    && !limitsById.containsKey(member.getId())) {
                addLimit(member);
            }
        }
        records = limitsById.values().stream()
                .map(limit -> createRecord(
                        limit.id(), limit.maxFlowCount(), Lists.transform(limit.endpoints(), EndpointEntry::getNumber)))
                .toList();
    }

    private static MemberLimitRecord createRecord(String id, int maxFlowCount, List<Integer> endpoints) {
        return MemberLimitRecord.newBuilder()
                .setId(id)
                .setMaxFlowCount(maxFlowCount)
                .addAllEndpoints(endpoints)
                .build();
    }

    /** Returns the records to store, or null if they are unchanged or {@link #writeLimit} defers the write. */
    public @Nullable List<MemberLimitRecord> takeChangedRecords(long nowNs) {
        if (!isDirty || !writeLimit.tryAcquire(nowNs)) {
            return null;
        }
        isDirty = false;
        return records;
    }

    private void addLimit(MemberLimitRecord member) {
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

    /** Returns the leaf number of the domain that has {@code endpoint}, or the child's own if that is unknown. */
    public int findLeaf(EndpointEntry endpoint) {
        Limit limit = findLimit(endpoint);
        return limit == null ? region : topology.findLeaf(limit.id());
    }

    public int computeWeight(Limit limit) {
        return limit.endpoints().stream()
                .mapToInt(flows.weights::getEndpointWeight)
                .sum();
    }
}
