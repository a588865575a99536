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

    boolean overlaps(long fromUs, long toUs) {
        return startUs <= toUs && endUs > fromUs;
    }
}
