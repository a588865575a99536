package io.bulkhead.lab.dataplane;

import io.bulkhead.lab.dataplane.replay.FlowDeclaration;
import io.bulkhead.lab.dataplane.replay.FlowHeaders;
import io.bulkhead.model.FlowSpec;
import io.bulkhead.model.match.PacketMatches;
import io.bulkhead.model.network.Network;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** The flows that the lab has declared, their matches over time, and the traffic that each should send. */
public final class FlowRegistry {

    /**
     * The traffic of one flow.
     *
     * @param flowIndex the argument of {@link #getFlowId}
     * @param headers null if the flow has been removed
     * @param isSampled whether it sends 20 packets a second instead of 1
     */
    public record Traffic(int flowIndex, @Nullable FlowHeaders headers, boolean isSampled) {}

    private final Network network;
    private final Map<String, Traffic> trafficById = new LinkedHashMap<>();
    private final List<String> flowIds = new ArrayList<>();
    private final List<FlowDeclaration> declarations = new ArrayList<>();

    public FlowRegistry(Network network) {
        this.network = network;
    }

    /** Returns the flow's new traffic, or null if that has not changed. */
    public @Nullable Traffic putFlow(FlowSpec flow, long nowNs) {
        FlowHeaders headers = FlowHeaders.of(flow, network);
        if (!trafficById.containsKey(flow.getId())) {
            trafficById.put(flow.getId(), new Traffic(flowIds.size(), null, false));
            flowIds.add(flow.getId());
        }
        Traffic traffic = setHeaders(flow.getId(), headers);
        if (traffic != null) {
            declarations.add(new FlowDeclaration(nowNs, flow.getId(), false, headers));
        }
        if (flow.getBidirectional()) {
            declarations.add(new FlowDeclaration(
                    nowNs, flow.getId(), true, FlowHeaders.of(PacketMatches.reverseSpec(flow), network)));
        }
        return traffic;
    }

    /** Returns the flow's new traffic, or null if that has not changed. */
    public @Nullable Traffic removeFlow(String flowId) {
        return setHeaders(flowId, null);
    }

    /** Marks the sampled flows, and returns the traffic of all present flows. */
    public List<Traffic> setSample(Set<String> sampledFlowIds) {
        List<Traffic> present = new ArrayList<>(trafficById.values());
        present.removeIf(traffic -> traffic.headers() == null);

        for (int index = 0; index < present.size(); index++) {
            Traffic traffic = present.get(index);
            present.set(
                    index,
                    new Traffic(
                            traffic.flowIndex(),
                            traffic.headers(),
                            sampledFlowIds.contains(getFlowId(traffic.flowIndex()))));
            trafficById.put(getFlowId(traffic.flowIndex()), present.get(index));
        }
        return present;
    }

    public String getFlowId(int flowIndex) {
        return flowIds.get(flowIndex);
    }

    public List<FlowDeclaration> getDeclarations() {
        return List.copyOf(declarations);
    }

    private @Nullable Traffic setHeaders(String flowId, @Nullable FlowHeaders headers) {
        Traffic previous = trafficById.get(flowId);
        if (previous == null || Objects.equals(previous.headers(), headers)) {
            return null;
        }
        Traffic traffic = new Traffic(previous.flowIndex(), headers, previous.isSampled());
        trafficById.put(flowId, traffic);
        return traffic;
    }
}
