package io.bulkhead.client;

import io.bulkhead.model.FlowSpec;
import org.jspecify.annotations.Nullable;

/**
 * One request of a batch.
 *
 * @param op {@code put} or {@code delete}
 * @param ifRevision apply only if this is the flow's revision; 0 means only if there is no such flow
 */
public record Change(
        String op,
        String id,
        @Nullable FlowSpec flow,
        @Nullable Long ifRevision) {
    public static Change createPut(FlowSpec spec) {
        return new Change("put", spec.getId(), spec, null);
    }

    public static Change createDelete(String id) {
        return new Change("delete", id, null, null);
    }

    public Change withExpectedRevision(@Nullable Long revision) {
        return new Change(op, id, flow, revision);
    }
}
