package io.bulkhead.routing;

import io.bulkhead.protocol.PathRecord;
import java.util.List;

/**
 * The paths other than a flow's own that its negotiation depends on.
 *
 * @param reversePaths the present reservations of the reverse direction of a bidirectional flow
 * @param groupPaths the paths of the other members of the flow's diversity group
 */
public record RelatedPaths(List<PathRecord> reversePaths, List<GroupPath> groupPaths) {
    public static final RelatedPaths NONE = new RelatedPaths(List.of(), List.of());

    /** {@code sourceDomain} is the number of the domain that has the path's first leg. */
    public record GroupPath(int sourceDomain, int sourceEndpoint, PathRecord record) {}
}
