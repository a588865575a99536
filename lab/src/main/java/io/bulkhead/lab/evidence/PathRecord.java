package io.bulkhead.lab.evidence;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * What the switch tables do with a flow from {@code timeUs} on.
 *
 * @param isReverse whether the paths are those of a bidirectional flow's replies
 */
public record PathRecord(
        long timeUs,
        String flowId,
        boolean isReverse,
        @Nullable TablePath active,
        @Nullable TablePath standby) {
    /**
     * The links that the tables send packets over, whether or not those links are up.
     *
     * @param isComplete whether the walk ends at the destination's access port
     */
    public record TablePath(String pathId, List<String> links, boolean isComplete) {}
}
