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
     * @param isDuplicate whether it is a second path that carries every packet too
     */
    public record TablePath(String pathId, List<String> links, boolean isComplete, boolean isDuplicate) {
        public TablePath(String pathId, List<String> links, boolean isComplete) {
            this(pathId, links, isComplete, false);
        }
    }

    /** Returns the paths that carry packets. */
    public List<TablePath> listActivePaths() {
        if (active == null) {
            return List.of();
        }
        return standby != null && standby.isDuplicate() ? List.of(active, standby) : List.of(active);
    }
}
