package io.bulkhead.lab.judge;

import java.util.List;
import org.jspecify.annotations.Nullable;

/** What the switch tables do with a flow from {@code startUs} until just before {@code endUs}. */
record TableState(
        long startUs,
        long endUs,
        @Nullable TracedPath active,
        @Nullable TracedPath standby) {
    List<TracedPath> getPaths() {
        if (active == null) {
            return standby == null ? List.of() : List.of(standby);
        }
        return standby == null ? List.of(active) : List.of(active, standby);
    }

    /** Returns the paths that carry packets. */
    List<TracedPath> listActivePaths() {
        if (active == null) {
            return List.of();
        }
        return standby != null && standby.isDuplicate() ? List.of(active, standby) : List.of(active);
    }

    @Nullable
    TracedPath findActivePath(String pathId) {
        if (active != null && active.id().equals(pathId)) {
            return active;
        }
        return standby != null && standby.isDuplicate() && standby.id().equals(pathId) ? standby : null;
    }

    boolean overlaps(long fromUs, long toUs) {
        return startUs <= toUs && endUs > fromUs;
    }
}
