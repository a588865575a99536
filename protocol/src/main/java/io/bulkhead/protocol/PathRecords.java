package io.bulkhead.protocol;

import io.bulkhead.model.FlowSpec;
import io.bulkhead.model.PathPolicies;
import io.bulkhead.model.PathPolicy;
import java.util.List;

/** Reads the records of a flow's paths. */
public final class PathRecords {
    private PathRecords() {}

    /** Returns the policy that {@code paths} were committed with. That of {@code request} applies to candidates, and without paths. */
    public static PathPolicy getPolicy(List<PathRecord> paths, FlowSpec request) {
        return !paths.isEmpty() && paths.get(0).hasPolicy() ? paths.get(0).getPolicy() : PathPolicies.fromSpec(request);
    }
}
