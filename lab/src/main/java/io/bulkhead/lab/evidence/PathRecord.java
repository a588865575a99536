package io.bulkhead.lab.evidence;

import java.util.List;
import org.jspecify.annotations.Nullable;

/** What the switch tables do with a flow from {@code timeUs} on. */
public record PathRecord(
        long timeUs,
        String flowId,
        @Nullable TablePath active,
        @Nullable TablePath standby) {
    /**
     * The links that the tables send packets over, whether or not those links are up.
     *
     * @param isComplete whether the walk ends at the destination's access port
     */
    public record TablePath(String pathId, List<String> links, boolean isComplete) {}
}
