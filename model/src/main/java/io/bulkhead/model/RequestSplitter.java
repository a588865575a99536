package io.bulkhead.model;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Tells an observer of a sequence of requests which flows each of them changes; see {@link Receivers}. */
public final class RequestSplitter {
    /** A null {@code spec} means a delete. */
    public record Part(String flowId, @Nullable FlowSpec spec) {}

    private record LatestRequest(List<String> flowIds, boolean isDelete) {}

    private final Map<String, LatestRequest> requestsById = new HashMap<>();

    /** A null {@code request} means a delete. */
    public List<Part> splitRequest(String id, @Nullable FlowSpec request) {
        LatestRequest previous = requestsById.getOrDefault(id, new LatestRequest(List.of(id), true));
        List<Part> parts = new ArrayList<>();
        List<FlowSpec> flows = request == null ? List.of() : Receivers.listFlows(request);
        List<String> flowIds = flows.stream().map(FlowSpec::getId).toList();
        for (String flowId : previous.flowIds) {
            if (request == null || (!previous.isDelete && !flowIds.contains(flowId))) {
                parts.add(new Part(flowId, null));
            }
        }
        flows.forEach(flow -> parts.add(new Part(flow.getId(), flow)));
        requestsById.put(id, new LatestRequest(request == null ? previous.flowIds : flowIds, request == null));
        return parts;
    }
}
