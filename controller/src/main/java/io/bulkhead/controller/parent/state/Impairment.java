package io.bulkhead.controller.parent.state;

import io.bulkhead.protocol.FlowHealth;
import io.bulkhead.protocol.PathRecord;
import java.util.Map;

/**
 * Evidence against a route or a path that does not justify shutting it.
 *
 * @param health what its flows show until they have left it
 * @param fromIndex the index in {@link Route#domains} of the first domain that may be at fault
 * @param toIndex the same for the last.
 * @param measuredLatencyUs if not 0, the route is only slow, and impairs the paths that exceed their bound with this latency after the first leg
 * @param excessUsByFirstLegId the excess latency that the source domain has found on first legs of a slow route
 */
public record Impairment(
        FlowHealth health, int fromIndex, int toIndex, long measuredLatencyUs, Map<Long, Long> excessUsByFirstLegId) {
    private static final int NO_INDEX = -1;

    public Impairment(FlowHealth health, int fromIndex, int toIndex) {
        this(health, fromIndex, toIndex, 0, Map.of());
    }

    /** For a fault that a child has found inside itself. That child avoids it, so searches need not avoid the child. */
    public static Impairment fromFinding(FlowHealth health) {
        return new Impairment(health, NO_INDEX, NO_INDEX);
    }

    public boolean affectsPath(PathRecord path, long maxLatencyUs) {
        return measuredLatencyUs == 0
                || path.getFirstLegLatencyUs()
                                + excessUsByFirstLegId.getOrDefault(path.getFirstLegId(), 0L)
                                + measuredLatencyUs
                        > maxLatencyUs;
    }

    public boolean isFoundByChild() {
        return fromIndex == NO_INDEX;
    }
}
