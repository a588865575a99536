package io.bulkhead.lab.workload;

import io.bulkhead.model.FlowSpec;
import org.jspecify.annotations.Nullable;

/**
 * An operator request of a scenario.
 *
 * @param flow the flow to put, or null for a delete
 */
public record Change(long atMs, String flowId, @Nullable FlowSpec flow) {
    public static Change put(long atMs, FlowSpec flow) {
        return new Change(atMs, flow.getId(), flow);
    }

    public static Change delete(long atMs, String flowId) {
        return new Change(atMs, flowId, null);
    }
}
