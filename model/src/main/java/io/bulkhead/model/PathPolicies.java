package io.bulkhead.model;

import java.util.List;
import java.util.stream.IntStream;

/** Returns shared instances of {@link PathPolicy}, of which there are few. */
public final class PathPolicies {
    private static final int DUPLICATED = 1;
    private static final int PREEMPTIBLE = 2;
    private static final int PRIORITY_SHIFT = 2;
    private static final List<PathPolicy> POLICIES = IntStream.range(0, (FlowSpecs.MAX_PRIORITY + 1) << PRIORITY_SHIFT)
            .mapToObj(index -> PathPolicy.newBuilder()
                    .setPriority(index >> PRIORITY_SHIFT)
                    .setIsDuplicated((index & DUPLICATED) != 0)
                    .setIsPreemptible((index & PREEMPTIBLE) != 0)
                    .build())
            .toList();

    private PathPolicies() {}

    /** Returns the policy of the paths that are placed for {@code spec}. */
    public static PathPolicy fromSpec(FlowSpec spec) {
        return getPolicy(spec.getPriority(), FlowSpecs.isDuplicated(spec), spec.getPreemptible());
    }

    /** Returns {@code policy}, which a child may have sent, with a valid priority and no other field. */
    public static PathPolicy normalize(PathPolicy policy) {
        return getPolicy(policy.getPriority(), policy.getIsDuplicated(), policy.getIsPreemptible());
    }

    private static PathPolicy getPolicy(int priority, boolean isDuplicated, boolean isPreemptible) {
        return POLICIES.get(Math.max(0, Math.min(priority, FlowSpecs.MAX_PRIORITY)) << PRIORITY_SHIFT
                | (isDuplicated ? DUPLICATED : 0)
                | (isPreemptible ? PREEMPTIBLE : 0));
    }
}
